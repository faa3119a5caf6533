package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
	"github.com/gunnarsen-visual/veclog/internal/gateway/status"
)

const (
	defaultTargetRecall = 0.95
	// indexStatusTimeout bounds the wait for a query node that is paused or unreachable.
	indexStatusTimeout = time.Second
	// firstRecallTimeout bounds the wait for the first measurement of a ready index.
	firstRecallTimeout = 2 * time.Second
)

func validateTargetRecall(targetRecall *float64) error {
	if targetRecall == nil || *targetRecall > 0 && *targetRecall <= 1 {
		return nil
	}
	return apierror.NewInvalid("target_recall: value is %v, expected a number above 0 and at most 1", *targetRecall)
}

// resolveCurrentCollection is ResolveExpectedID on a linearizable catalog, so that no change goes to a dropped collection.
func (a *administrator) resolveCurrentCollection(ctx context.Context, name, expectedID string) (*backend.Collection, error) {
	if _, err := a.Collections.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	return a.Collections.ResolveExpectedID(ctx, name, expectedID)
}

func (a *administrator) createIndex(ctx context.Context, request *veclogv1.CreateIndexRequest) (*veclogv1.Index, error) {
	if err := validateTargetRecall(request.TargetRecall); err != nil {
		return nil, err
	}
	termColumns, err := metapb.ParseTermColumns(request.TermColumns, time.Now())
	if err != nil {
		return nil, apierror.NewInvalid("term_columns: %v", err)
	}
	target, err := a.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	targetRecall := cmp.Or(request.GetTargetRecall(), defaultTargetRecall)
	switch err := a.Catalog.CreateIndex(ctx, target.Schema.Id, targetRecall); {
	case errors.Is(err, metastore.ErrNotFound):
		return nil, apierror.NewCollectionNotFound(request.Collection)
	case err != nil:
		return nil, fmt.Errorf("create the index of collection %q: %w", request.Collection, err)
	}
	if len(termColumns) > 0 && a.Catalog.GetState().FeatureVersion >= feature.Version5 {
		err := a.Store.UpdateIndex(ctx, target.Schema.Id, func(index *metapb.Index) (isChanged bool) {
			index.AddTermColumns(termColumns)
			return true
		})
		if err != nil {
			return nil, fmt.Errorf("add the term_columns of collection %q: %w", request.Collection, err)
		}
	}
	state, err := a.Collections.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	description := a.inspectIndex(ctx, state, target.Schema.Id)
	// The catalog may show a later call.
	description.TargetRecall = targetRecall
	return description, nil
}

func (a *administrator) describeIndex(ctx context.Context, request *veclogv1.DescribeIndexRequest) (*veclogv1.Index, error) {
	if _, err := a.Collections.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	target, err := a.Collections.ResolveName(ctx, request.Collection)
	if err != nil {
		return nil, err
	}
	state := a.Catalog.GetState()
	if state.Indexes[target.Schema.Id] == nil {
		return nil, apierror.New(codes.NotFound, "collection %q has no index", request.Collection)
	}
	description := a.inspectIndex(ctx, state, target.Schema.Id)
	done := status.RequestFirstRecall(a.RecallMeter, description, target.Schema.Id)
	// A switch describes its fenced source and its standby while the writes of clients wait.
	if done != nil && a.Collections.IsWritable(target) {
		select {
		case <-done:
		case <-time.After(firstRecallTimeout):
		case <-ctx.Done():
		}
		recallmeter.SetRecall(description, target.Schema.Id, state.Indexes[target.Schema.Id], a.RecallMeter.ListTallies(target.Schema.Id))
	}
	return description, nil
}

func (a *administrator) dropIndex(ctx context.Context, request *veclogv1.DropIndexRequest) (*veclogv1.DropIndexResponse, error) {
	target, err := a.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if err := a.Catalog.DropIndex(ctx, target.Schema.Id); err != nil {
		return nil, fmt.Errorf("drop the index of collection %q: %w", request.Collection, err)
	}
	state, err := a.Collections.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	a.syncGateways(ctx, state)
	return &veclogv1.DropIndexResponse{}, nil
}

// inspectIndex describes the index of a collection in state.
func (a *administrator) inspectIndex(ctx context.Context, state *metastore.CatalogState, collectionID uint64) *veclogv1.Index {
	index := state.Indexes[collectionID]
	var responses map[string]*querypb.GetStatusResponse
	var tallies []*gatewaypb.RecallTally
	var calls sync.WaitGroup
	calls.Go(func() { responses = readQueryStatuses(ctx, a.Cluster, collectionID, state.Placements[collectionID]) })
	if index.GetCodebook() != nil {
		tallies = status.ReadRecallTallies(ctx, a.Cluster, state, collectionID)
	}
	calls.Wait()
	description := status.SummarizeIndex(index, listIndexStatuses(collectionID, responses))
	if termColumns := index.FormatTermColumns(time.Now()); termColumns != "" {
		description.TermColumns = &termColumns
		if isBuildingTerms(collectionID, index, responses) {
			description.IsBuildingTerms = new(true)
		}
	}
	recallmeter.SetRecall(description, collectionID, index, tallies)
	return description
}

// isBuildingTerms also counts a query node that has not seen the term columns of index yet.
func isBuildingTerms(collectionID uint64, index *metapb.Index, responses map[string]*querypb.GetStatusResponse) bool {
	for _, response := range responses {
		adoptedSum := status.FindIndexStatus(response, collectionID).TermUseTimeSum
		isOutdated := len(response.Indexes) == 0 || adoptedSum != nil && *adoptedSum != index.SumTermUseTimes()
		if isOutdated || slices.ContainsFunc(response.Shards, (*querypb.ShardStatus).GetLacksTerms) {
			return true
		}
	}
	return false
}

// listIndexStatuses returns one status for each of responses, which are keyed by node name.
func listIndexStatuses(collectionID uint64, responses map[string]*querypb.GetStatusResponse) (statuses []*querypb.IndexStatus) {
	for _, nodeName := range slices.Sorted(maps.Keys(responses)) {
		if reported := status.FindIndexStatus(responses[nodeName], collectionID); reported != nil {
			statuses = append(statuses, reported)
		}
	}
	return statuses
}

// readIndexStatus returns nil if the node does not answer.
func (a *administrator) readIndexStatus(ctx context.Context, collectionID uint64, nodeName string) *querypb.IndexStatus {
	if response := readQueryStatus(ctx, a.Cluster, collectionID, nodeName); response != nil {
		return status.FindIndexStatus(response, collectionID)
	}
	return nil
}

// readQueryStatuses returns, by node name, the responses of the serving query nodes that answer in time.
func readQueryStatuses(ctx context.Context, cluster *backend.Cluster, collectionID uint64, placement *metapb.Placement) map[string]*querypb.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, indexStatusTimeout)
	defer cancel()
	var nodeNames []string
	for _, shardPlacement := range placement.GetShards() {
		nodeNames = append(nodeNames, shardPlacement.QueryNodes...)
	}
	slices.Sort(nodeNames)
	responses := map[string]*querypb.GetStatusResponse{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, nodeName := range slices.Compact(nodeNames) {
		calls.Go(func() {
			if response := readQueryStatus(ctx, cluster, collectionID, nodeName); response != nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[nodeName] = response
			}
		})
	}
	calls.Wait()
	return responses
}

// readQueryStatus returns nil if the node does not answer.
func readQueryStatus(ctx context.Context, cluster *backend.Cluster, collectionID uint64, nodeName string) *querypb.GetStatusResponse {
	connection, err := cluster.Connect(nodeName)
	if err != nil {
		return nil
	}
	response, _ := querypb.NewQueryClient(connection).GetStatus(ctx, &querypb.GetStatusRequest{CollectionId: collectionID})
	return response
}
