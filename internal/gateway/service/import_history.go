package service

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// maxImportHistorySize is small because a history is part of the catalog, which every node holds, and of each snapshot.
const maxImportHistorySize = 256 << 10

// minRunFingerprintCount fingerprints stay in a run until it is removed. Its first ones are those of its inputs.
const minRunFingerprintCount = 16

func decodeImportHistory(catalog *metastore.CatalogState, collectionID uint64) (*veclogv1.ImportHistory, error) {
	// A gateway of an earlier release returns the same code.
	if err := feature.Require(catalog.FeatureVersion, feature.Version6); err != nil {
		return nil, apierror.New(codes.Unimplemented, "import history: %v", err)
	}
	history := &veclogv1.ImportHistory{}
	return history, history.UnmarshalVT(catalog.ImportHistories[collectionID])
}

func (s *importService) getImportHistory(ctx context.Context, request *veclogv1.GetImportHistoryRequest) (*veclogv1.ImportHistory, error) {
	target, err := s.resolveTarget(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	history, err := decodeImportHistory(s.Catalog.GetState(), target.Schema.Id)
	if runs := history.GetRuns(); len(runs) > 0 && runs[len(runs)-1].Id == request.KnownRunId {
		history.Runs = nil
	}
	return history, err
}

func validateImportHistoryUpdate(request *veclogv1.UpdateImportHistoryRequest) error {
	run, replacement := request.GetAddedRun(), request.GetReplacement()
	switch fingerprintCount := len(run.GetFingerprints()); {
	case replacement.SizeVT() > maxImportHistorySize:
		return apierror.NewInvalid("replacement: value has %d bytes, expected at most %d", replacement.SizeVT(), maxImportHistorySize)
	case replacement == nil && (run.GetId() == 0 || fingerprintCount == 0 || fingerprintCount > limits.MaxImportFingerprintCount):
		return apierror.NewInvalid("added_run: value has id %d and %d fingerprints, expected a nonzero id and 1 to %d",
			run.GetId(), fingerprintCount, limits.MaxImportFingerprintCount)
	}
	return nil
}

func (s *importService) updateImportHistory(ctx context.Context, request *veclogv1.UpdateImportHistoryRequest) (*veclogv1.UpdateImportHistoryResponse, error) {
	if err := validateImportHistoryUpdate(request); err != nil {
		return nil, err
	}
	// UpdateImportHistory reads the current catalog itself.
	target, err := s.resolveCachedTarget(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if err := s.historyPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.historyPermit.Release(1)
	err = s.SnapshotStore.UpdateImportHistory(ctx, target.Schema.Id, func(catalog *metastore.CatalogState) ([]byte, error) {
		history, err := decodeImportHistory(catalog, target.Schema.Id)
		switch isStandby := catalog.WriteStates[target.Schema.Id].GetMode() == metapb.WriteState_MODE_STANDBY; {
		case err != nil:
			return nil, err
		case request.GetReplacement() != nil && isStandby:
			return request.GetReplacement().MarshalVT()
		case request.GetReplacement() != nil:
			return nil, apierror.New(codes.FailedPrecondition, "replacement: collection %q is not a standby", request.Collection)
		case isStandby:
			return nil, apierror.New(codes.FailedPrecondition, "collection %q is a standby, which accepts only the writes of its mirror", request.Collection)
		}
		if err := addImportRun(history, request.GetAddedRun()); err != nil {
			return nil, err
		}
		return history.MarshalVT()
	})
	return &veclogv1.UpdateImportHistoryResponse{}, convertMetadataError(err)
}

// addImportRun moves the fingerprints of added from the earlier runs to it. It does nothing if history has that run.
func addImportRun(history *veclogv1.ImportHistory, added *veclogv1.ImportRun) error {
	if slices.ContainsFunc(history.Runs, func(run *veclogv1.ImportRun) bool { return run.Id == added.Id }) {
		return nil
	}
	isAdded, lastSequence := map[uint64]bool{}, uint64(0)
	for _, fingerprint := range added.Fingerprints {
		isAdded[fingerprint] = true
	}
	for _, run := range history.Runs {
		previousCount := len(run.Fingerprints)
		run.Fingerprints, lastSequence = slices.DeleteFunc(run.Fingerprints, func(fingerprint uint64) bool { return isAdded[fingerprint] }), run.Sequence
		if len(run.Fingerprints) < previousCount && run.Sequence >= added.Sequence {
			return apierror.New(codes.AlreadyExists, "another import of this input has started meanwhile; repeat the command after it has ended")
		}
	}
	history.Runs = slices.DeleteFunc(history.Runs, func(run *veclogv1.ImportRun) bool { return len(run.Fingerprints) == 0 })
	history.Runs = append(history.Runs, &veclogv1.ImportRun{Id: added.Id, Sequence: lastSequence + 1, Fingerprints: added.Fingerprints})
	truncateImportHistory(history)
	return nil
}

// truncateImportHistory enforces maxImportHistorySize. It shortens the earlier runs before it removes any, because one
// fingerprint of an input suffices to continue its run.
func truncateImportHistory(history *veclogv1.ImportHistory) {
	const fingerprintSize = 8
	excessSize := history.SizeVT() - maxImportHistorySize
	for _, run := range history.Runs[:len(history.Runs)-1] {
		removedCount := max(0, min((excessSize+fingerprintSize-1)/fingerprintSize, len(run.Fingerprints)-minRunFingerprintCount))
		run.Fingerprints = run.Fingerprints[:len(run.Fingerprints)-removedCount]
		excessSize -= removedCount * fingerprintSize
	}
	// SizeVT of a run omits its tag and length, so the loop can remove slightly more than necessary.
	for ; excessSize > 0; history.Runs = history.Runs[1:] {
		excessSize -= history.Runs[0].SizeVT()
	}
}
