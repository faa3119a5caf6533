package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const maxRestoreSourceSize = 256

// restoreStore holds the metadata that makes a collection restorable, and a restore resumable.
type restoreStore interface {
	GetRecordedCheckpoints(ctx context.Context, collectionID uint64) ([]uint64, error)
	GetRestoreState(ctx context.Context, collectionID uint64) (*metapb.RestoreState, error)
	PutRestoreState(ctx context.Context, collectionID uint64, state *metapb.RestoreState) error
}

type featureCatalog interface {
	RequireFeatureVersion(ctx context.Context, version feature.Version, subject string) error
}

// recordCheckpoints returns once the bucket records that heads, which were requested at headsTime, are sealed.
func (s *service) recordCheckpoints(ctx context.Context, target *collection, heads []uint64, headsTime time.Time) error {
	if s.catalog.Snapshot().FeatureVersion < feature.Version2 {
		return nil
	}
	request := &flushpb.RecordCheckpointsRequest{CollectionId: target.schema.Id, Checkpoints: heads, CompleteUnixMs: headsTime.UnixMilli()}
	for attempt, timeout := 0, sealAttemptTimeout; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		recordErr := s.requestRecord(attemptCtx, request, attempt)
		if attemptCtx.Err() != nil {
			// The owner is paused, or the store is slow and needs a longer attempt.
			timeout = min(timeout+timeout/2, maxTimeout)
		}
		cancel()
		if recordErr == nil || s.isRecorded(ctx, target, heads) {
			return nil
		}
		if err := s.collections.checkNotDropped(target); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return newError(convertError(err).code, "the rows are in object storage, but the record of their checkpoints is not: %v", recordErr)
		}
	}
}

// requestRecord asks another flush node in each attempt, starting with the owner of shard 0.
func (s *service) requestRecord(ctx context.Context, request *flushpb.RecordCheckpointsRequest, attempt int) error {
	var owners []string
	for _, placement := range s.catalog.Snapshot().Placements[request.CollectionId].GetShards() {
		if placement.FlushNode != "" && !slices.Contains(owners, placement.FlushNode) {
			owners = append(owners, placement.FlushNode)
		}
	}
	if len(owners) == 0 {
		return errors.New("no flush node is assigned")
	}
	owner := owners[attempt%len(owners)]
	connection, err := s.connect(owner)
	if err != nil {
		return err
	}
	if _, err := flushpb.NewFlushClient(connection).RecordCheckpoints(ctx, request); err != nil {
		return fmt.Errorf("flush node %q: %w", owner, err)
	}
	return nil
}

// isRecorded reports whether a periodic record covers heads, which flush nodes write even if this gateway cannot reach them.
func (s *service) isRecorded(ctx context.Context, target *collection, heads []uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, sealAttemptTimeout)
	defer cancel()
	checkpoints, err := s.restores.GetRecordedCheckpoints(ctx, target.schema.Id)
	return err == nil && shard.CoversPositions(checkpoints, heads)
}

func (s *service) GetRestoreState(ctx context.Context, request *veclogv1.GetRestoreStateRequest) (*veclogv1.RestoreState, error) {
	return serveCall(ctx, s, "GetRestoreState", request, s.getRestoreState)
}

func (s *service) SetRestoreState(ctx context.Context, request *veclogv1.SetRestoreStateRequest) (*veclogv1.SetRestoreStateResponse, error) {
	return serveCall(ctx, s, "SetRestoreState", request, s.setRestoreState)
}

func (s *service) getRestoreState(ctx context.Context, request *veclogv1.GetRestoreStateRequest) (*veclogv1.RestoreState, error) {
	collectionID, err := s.resolveRestoreTarget(ctx, request.CollectionId)
	if err != nil {
		return nil, err
	}
	state, err := s.restores.GetRestoreState(ctx, collectionID)
	return &veclogv1.RestoreState{Source: state.GetSource(), IsComplete: state.GetIsComplete()}, err
}

func (s *service) setRestoreState(ctx context.Context, request *veclogv1.SetRestoreStateRequest) (*veclogv1.SetRestoreStateResponse, error) {
	state := &metapb.RestoreState{Source: request.State.GetSource(), IsComplete: request.State.GetIsComplete()}
	if len(state.Source) < 1 || len(state.Source) > maxRestoreSourceSize {
		return nil, newInvalidError("state.source: value has %d bytes, expected 1 to %d", len(state.Source), maxRestoreSourceSize)
	}
	collectionID, err := s.resolveRestoreTarget(ctx, request.CollectionId)
	if err != nil {
		return nil, err
	}
	if err = s.features.RequireFeatureVersion(ctx, feature.Version2, "a restore"); err == nil {
		err = s.restores.PutRestoreState(ctx, collectionID, state)
	}
	if errors.Is(err, metastore.ErrConflict) {
		return nil, newError(codes.FailedPrecondition, "%v", err)
	}
	return &veclogv1.SetRestoreStateResponse{}, err
}

func (s *service) resolveRestoreTarget(ctx context.Context, formattedID string) (uint64, error) {
	collectionID, parseErr := parseExpectedID(formattedID)
	if parseErr != nil || collectionID == metastore.AnyCollectionID {
		return 0, newInvalidError("collection_id: value is %.64q, expected a nonzero collection ID of 16 hexadecimal digits", formattedID)
	}
	snapshot, err := s.collections.syncCatalog(ctx)
	if err != nil || snapshot.Collections[collectionID] == nil {
		return 0, cmp.Or[error](err, newError(codes.NotFound, "no collection has ID %s", formattedID))
	}
	return collectionID, nil
}
