package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const (
	defaultTargetRecall = 0.95
	// indexStatusTimeout bounds the wait for a query node that is paused or unreachable.
	indexStatusTimeout = time.Second

	indexStateUntrained = "untrained"
	indexStateBuilding  = "building"
	indexStateReady     = "ready"

	// The shares of the progress that the stages of a build have. Calibration has the rest.
	trainingProgressShare = 0.2
	backfillProgressShare = 0.5
	listProgressShare     = 0.25
)

type indexStore interface {
	CreateIndex(ctx context.Context, collectionID uint64, targetRecall float64) error
	DropIndex(ctx context.Context, collectionID uint64) error
}

func (s *service) CreateIndex(ctx context.Context, request *veclogv1.CreateIndexRequest) (*veclogv1.Index, error) {
	return serveCall(ctx, s, "CreateIndex", request, s.createIndex)
}

func (s *service) DescribeIndex(ctx context.Context, request *veclogv1.DescribeIndexRequest) (*veclogv1.Index, error) {
	return serveCall(ctx, s, "DescribeIndex", request, s.describeIndex)
}

func (s *service) DropIndex(ctx context.Context, request *veclogv1.DropIndexRequest) (*veclogv1.DropIndexResponse, error) {
	return serveCall(ctx, s, "DropIndex", request, s.dropIndex)
}

func validateTargetRecall(targetRecall *float64) error {
	if targetRecall == nil || *targetRecall > 0 && *targetRecall <= 1 {
		return nil
	}
	return newInvalidError("target_recall: value is %v, expected a number above 0 and at most 1", *targetRecall)
}

// resolveCurrentCollection is resolveExpectedID on a linearizable catalog, so that no change goes to a dropped collection.
func (s *service) resolveCurrentCollection(ctx context.Context, name, expectedID string) (*collection, error) {
	if _, err := s.collections.syncCatalog(ctx); err != nil {
		return nil, err
	}
	return s.collections.resolveExpectedID(ctx, name, expectedID)
}

func (s *service) createIndex(ctx context.Context, request *veclogv1.CreateIndexRequest) (*veclogv1.Index, error) {
	if err := validateTargetRecall(request.TargetRecall); err != nil {
		return nil, err
	}
	target, err := s.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	targetRecall := cmp.Or(request.GetTargetRecall(), defaultTargetRecall)
	switch err := s.indexes.CreateIndex(ctx, target.schema.Id, targetRecall); {
	case errors.Is(err, metastore.ErrNotFound):
		return nil, newCollectionNotFoundError(request.Collection)
	case errors.Is(err, metastore.ErrConflict):
		return nil, newError(codes.FailedPrecondition, "%v", err)
	case err != nil:
		return nil, fmt.Errorf("create the index of collection %q: %w", request.Collection, err)
	}
	description := s.inspectIndex(ctx, s.collections.getLatestSnapshot(ctx), target.schema.Id)
	// The snapshot may be stale, or may show a later call.
	description.TargetRecall = targetRecall
	return description, nil
}

func (s *service) describeIndex(ctx context.Context, request *veclogv1.DescribeIndexRequest) (*veclogv1.Index, error) {
	s.collections.getLatestSnapshot(ctx)
	target, err := s.collections.resolveName(ctx, request.Collection)
	if err != nil {
		return nil, err
	}
	snapshot := s.catalog.Snapshot()
	if snapshot.Indexes[target.schema.Id] == nil {
		return nil, newError(codes.NotFound, "collection %q has no index", request.Collection)
	}
	return s.inspectIndex(ctx, snapshot, target.schema.Id), nil
}

func (s *service) dropIndex(ctx context.Context, request *veclogv1.DropIndexRequest) (*veclogv1.DropIndexResponse, error) {
	target, err := s.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if err := s.indexes.DropIndex(ctx, target.schema.Id); err != nil {
		return nil, fmt.Errorf("drop the index of collection %q: %w", request.Collection, err)
	}
	s.syncGateways(ctx, s.collections.getLatestSnapshot(ctx))
	return &veclogv1.DropIndexResponse{}, nil
}

// inspectIndex describes the index of a collection in snapshot. It asks the query nodes only once there is a codebook.
func (s *service) inspectIndex(ctx context.Context, snapshot *metastore.Snapshot, collectionID uint64) *veclogv1.Index {
	index := snapshot.Indexes[collectionID]
	var statuses []*querypb.IndexStatus
	if index.GetCodebook() != nil {
		statuses = s.readIndexStatuses(ctx, collectionID, snapshot.Placements[collectionID])
	}
	return summarizeIndex(index, statuses)
}

// readIndexStatuses returns one status for each serving query node that answers.
func (s *service) readIndexStatuses(ctx context.Context, collectionID uint64, placement *metapb.Placement) []*querypb.IndexStatus {
	ctx, cancel := context.WithTimeout(ctx, indexStatusTimeout)
	defer cancel()
	var nodeNames []string
	for _, shardPlacement := range placement.GetShards() {
		nodeNames = append(nodeNames, shardPlacement.QueryNodes...)
	}
	slices.Sort(nodeNames)
	nodeNames = slices.Compact(nodeNames)
	statuses := make([]*querypb.IndexStatus, len(nodeNames))
	var calls sync.WaitGroup
	for nodeIndex, nodeName := range nodeNames {
		calls.Go(func() { statuses[nodeIndex] = s.readIndexStatus(ctx, collectionID, nodeName) })
	}
	calls.Wait()
	return slices.DeleteFunc(statuses, func(status *querypb.IndexStatus) bool { return status == nil })
}

// readIndexStatus returns nil if the node does not answer, and an empty status if it does not know the index yet.
func (s *service) readIndexStatus(ctx context.Context, collectionID uint64, nodeName string) *querypb.IndexStatus {
	connection, err := s.connect(nodeName)
	if err != nil {
		return nil
	}
	response, err := querypb.NewQueryClient(connection).GetStatus(ctx, &querypb.GetStatusRequest{CollectionId: collectionID})
	if err != nil {
		return nil
	}
	for _, status := range response.Indexes {
		if status.CollectionId == collectionID {
			return status
		}
	}
	return &querypb.IndexStatus{}
}

// summarizeIndex derives the public state of index, which may be nil, from the statuses of the query nodes.
func summarizeIndex(index *metapb.Index, statuses []*querypb.IndexStatus) *veclogv1.Index {
	description := &veclogv1.Index{
		State:          indexStateBuilding,
		TargetRecall:   index.GetTargetRecall(),
		MeasuredRecall: index.GetCalibration().GetMeasuredRecall(),
		ListCount:      index.GetCodebook().GetListCount(),
	}
	var builtNodeCount int
	var listProgress float64
	for _, status := range statuses {
		description.Error = cmp.Or(description.Error, status.Error)
		listProgress += status.Progress / float64(len(statuses))
		if status.CodebookId == index.GetCodebook().GetId() {
			builtNodeCount++
		}
	}
	switch {
	case index.GetNextCodebook() != nil:
		description.Progress = trainingProgressShare + backfillProgressShare*index.BackfillProgress
	case index.GetTrainingRequest() != nil:
	case index.GetCodebook() == nil:
		description.State = indexStateUntrained
	case builtNodeCount > 0 && builtNodeCount == len(statuses) && index.Calibration.GetCodebookId() == index.Codebook.Id:
		description.State, description.Progress = indexStateReady, 1
	default:
		description.Progress = trainingProgressShare + backfillProgressShare + listProgressShare*listProgress
	}
	return description
}
