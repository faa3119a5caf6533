package service

import (
	"bytes"
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const (
	// maxImportRecordSize keeps the list of a collection's records near 1 MiB.
	maxImportRecordSize = 1 << 10
	// maxImportListingCount bounds the lists of records that the meta nodes build for one gateway at once.
	maxImportListingCount = 4
)

// importService serves the calls of `veclog import`.
type importService struct {
	*backend.Cluster
	// historyPermit serializes the gateway's updates of import histories, which would otherwise repeat each other's transactions.
	listingPermits, historyPermit *semaphore.Weighted
}

func newImportService(cluster *backend.Cluster) *importService {
	return &importService{cluster, semaphore.NewWeighted(maxImportListingCount), semaphore.NewWeighted(1)}
}

func validateImportRequest(request *veclogv1.RecordImportRequest) error {
	const producerIDSize = len(record.ProducerID{})
	own := request.Record
	switch {
	case own != nil && len(own.ProducerId) != producerIDSize:
		return apierror.NewInvalid("record.producer_id: value has %d bytes, expected %d", len(own.ProducerId), producerIDSize)
	case own.SizeVT() > maxImportRecordSize || own.GetSeenRevision() < 0:
		return apierror.NewInvalid("record: value has %d bytes and seen_revision %d, expected at most %d and at least 0", own.SizeVT(), own.SeenRevision, maxImportRecordSize)
	case len(request.EndedProducerId) != 0 && len(request.EndedProducerId) != producerIDSize:
		return apierror.NewInvalid("ended_producer_id: value has %d bytes, expected 0 or %d", len(request.EndedProducerId), producerIDSize)
	case own != nil && bytes.Equal(own.ProducerId, request.EndedProducerId):
		return apierror.NewInvalid("ended_producer_id: value equals record.producer_id, expected another import's")
	}
	return nil
}

func newImportRecordsError(cause error) error {
	return apierror.New(codes.Unavailable, "the records of imports are unavailable: %v", cause)
}

// resolveTarget returns the collection as of the current catalog.
func (s *importService) resolveTarget(ctx context.Context, name, expectedID string) (*backend.Collection, error) {
	if _, err := s.Collections.SyncCatalog(ctx); err != nil {
		return nil, newImportRecordsError(err)
	}
	return s.resolveCachedTarget(ctx, name, expectedID)
}

func (s *importService) resolveCachedTarget(ctx context.Context, name, expectedID string) (*backend.Collection, error) {
	target, err := s.Collections.ResolveWriteTarget(ctx, name, expectedID)
	if err != nil {
		return nil, err
	}
	if target.ScopeError != nil {
		return nil, target.ScopeError
	}
	return target, nil
}

func (s *importService) recordImport(ctx context.Context, request *veclogv1.RecordImportRequest) (*veclogv1.RecordImportResponse, error) {
	if err := validateImportRequest(request); err != nil {
		return nil, err
	}
	target, err := s.resolveTarget(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if request.ListsRecords {
		if err := s.listingPermits.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.listingPermits.Release(1)
	}
	update := metastore.ImportUpdate{
		CollectionID: target.Schema.Id, ProducerID: request.Record.GetProducerId(), SeenRevision: request.Record.GetSeenRevision(),
		EndedProducerID: request.EndedProducerId, ListsRecords: request.ListsRecords,
	}
	if update.Record, err = request.Record.MarshalVT(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, backend.CatalogSyncTimeout)
	defer cancel()
	state, err := s.Store.UpdateImports(ctx, update)
	if err != nil {
		return nil, newImportRecordsError(err)
	}
	response := &veclogv1.RecordImportResponse{Revision: state.Revision, IsStored: state.IsStored}
	for _, encoded := range state.Records {
		stored := &veclogv1.ImportRecord{}
		if err := stored.UnmarshalVT(encoded); err != nil {
			return nil, err
		}
		response.Records = append(response.Records, stored)
	}
	return response, nil
}
