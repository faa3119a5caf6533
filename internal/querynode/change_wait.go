package querynode

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// maxChangeWaiterCount limits the WaitForChanges calls that select one shard.
const maxChangeWaiterCount = 1024

// WaitForChanges implements querypb.QueryServer. It uses no core and holds no view, so it does not count as a pending read.
func (n *queryNode) WaitForChanges(ctx context.Context, request *querypb.WaitForChangesRequest) (*querypb.WaitForChangesResponse, error) {
	selection := request.Selection
	if len(selection.GetMinimumPositions()) != len(selection.GetShards()) {
		return nil, status.Errorf(codes.InvalidArgument, "selection has %d minimum_positions, expected one for each of %d shards",
			len(selection.GetMinimumPositions()), len(selection.GetShards()))
	}
	response, collection := &querypb.WaitForChangesResponse{Coverage: newCoverage(1)}, n.getAssignment()[selection.GetCollectionId()]
	if collection == nil {
		return response, nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(selection.WaitTimeoutMs)*time.Millisecond)
	defer cancel()
	progressed, shards := wait.NewSignal(), make([]*servedShard, len(selection.Shards))
	defer func() {
		for _, served := range shards {
			if served != nil {
				served.removeChangeWaiter(progressed)
			}
		}
	}()
	for index, shardIndex := range selection.Shards {
		if loader := collection.getLoader(shardIndex); loader != nil {
			if shards[index] = loader.shard; !loader.shard.addChangeWaiter(progressed) {
				return nil, status.Errorf(codes.ResourceExhausted, "shard %d on query node %s already has %d waiting consumers", shardIndex, n.name, maxChangeWaiterCount)
			}
		}
	}
	for {
		for index, served := range shards {
			if served != nil && served.applied.Load() >= selection.MinimumPositions[index] {
				addCoverage(response.Coverage, served, served.applied.Load())
			}
		}
		if len(response.Coverage.Shards) > 0 || progressed.Wait(ctx) != nil {
			return response, nil //nolint:nilerr // The end of the wait is no failure.
		}
	}
}

func (s *servedShard) addChangeWaiter(progressed wait.Signal) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isAdded = len(s.changeWaiters) < maxChangeWaiterCount; isAdded {
		s.changeWaiters = append(s.changeWaiters, progressed)
	}
	return isAdded
}

func (s *servedShard) removeChangeWaiter(progressed wait.Signal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changeWaiters = slices.DeleteFunc(s.changeWaiters, func(other wait.Signal) bool { return other == progressed })
}
