package placement

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// alignShardsWithLogGroups permutes the query and flush assignments of a new collection so that the shards of
// a log group share their nodes. No node's load changes. A node then subscribes to, and polls heads from,
// a few log leaders instead of all of them (journal/scale-one-machine.md).
func alignShardsWithLogGroups(placement *metapb.Placement) {
	var flushNodes []string
	for _, shard := range placement.Shards {
		flushNodes = append(flushNodes, shard.FlushNode)
	}
	slices.Sort(flushNodes)
	sorted := slices.SortedStableFunc(slices.Values(placement.Shards), func(x, y *metapb.ShardPlacement) int {
		return slices.Compare(slices.Sorted(slices.Values(x.QueryNodes)), slices.Sorted(slices.Values(y.QueryNodes)))
	})
	shardIndexes := make([]int, len(sorted))
	for shardIndex := range shardIndexes {
		shardIndexes[shardIndex] = shardIndex
	}
	for index, shardIndex := range orderByLogGroup(shardIndexes, len(placement.Groups)) {
		placement.Shards[shardIndex] = sorted[index]
		placement.Shards[shardIndex].FlushNode = flushNodes[index]
	}
}

// orderByLogGroup returns the elements of shards, which is indexed by shard, with those of each log group together.
func orderByLogGroup[T any](shards []T, groupCount int) []T {
	ordered := make([]T, 0, len(shards))
	for groupIndex := range groupCount {
		for shardIndex := groupIndex; shardIndex < len(shards); shardIndex += groupCount {
			ordered = append(ordered, shards[shardIndex])
		}
	}
	return ordered
}
