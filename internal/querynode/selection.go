package querynode

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// selectShards returns those selected shards whose every later view qualifies, in the order of the
// selection. It waits for the others until the wait timeout. collection is nil if the node holds none.
func (n *queryNode) selectShards(ctx context.Context, selection *querypb.Selection) (collection *assignedCollection, shards []*servedShard, err error) {
	shardIndexes, minimumPositions := selection.GetShards(), selection.GetMinimumPositions()
	if len(minimumPositions) != len(shardIndexes) {
		return nil, nil, status.Errorf(codes.InvalidArgument, "selection has %d minimum_positions, expected one for each of %d shards",
			len(minimumPositions), len(shardIndexes))
	}
	collection = n.getAssignment()[selection.GetCollectionId()]
	if collection == nil {
		return nil, nil, nil
	}
	freshTime := n.readClock() - maxStaleness
	// Most reads wait for no shard, and need no timer.
	var waitContext context.Context
	shards = make([]*servedShard, 0, min(len(shardIndexes), len(collection.shardIndexes)))
	isSelected := make([]bool, len(collection.loaders))
	for index, shardIndex := range shardIndexes {
		loader := collection.getLoader(shardIndex)
		required := requirement{position: minimumPositions[index], freshTime: freshTime}
		isReady := loader != nil && loader.shard.meetsRequirement(required)
		if !isReady && selection.IsTentative {
			return collection, nil, nil
		}
		if loader == nil {
			continue
		}
		if isSelected[shardIndex] {
			return nil, nil, status.Errorf(codes.InvalidArgument, "selection lists shard %d twice", shardIndex)
		}
		isSelected[shardIndex] = true
		if !isReady {
			if waitContext == nil {
				var cancel context.CancelFunc
				waitContext, cancel = context.WithTimeout(ctx, time.Duration(selection.WaitTimeoutMs)*time.Millisecond)
				defer cancel()
				defer prometheus.NewTimer(n.metrics.viewWaits).ObserveDuration()
			}
			if !loader.shard.waitForRequirement(waitContext, required) {
				continue
			}
		}
		shards = append(shards, loader.shard)
	}
	return collection, shards, nil
}

func newCoverage(capacity int) *querypb.Coverage {
	return &querypb.Coverage{Shards: make([]uint32, 0, capacity), AppliedPositions: make([]uint64, 0, capacity)}
}

func addCoverage(coverage *querypb.Coverage, served *servedShard, applied uint64) {
	coverage.Shards = append(coverage.Shards, served.id.Index)
	coverage.AppliedPositions = append(coverage.AppliedPositions, applied)
}
