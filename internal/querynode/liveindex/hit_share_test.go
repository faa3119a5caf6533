package liveindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestHitShareGivesTheExpectedHitsOfTheShards(t *testing.T) {
	const totalShardCount = 256
	lists := &codebookLists{collection: &Collection{schema: &metapb.Collection{ShardCount: totalShardCount}}}
	for _, shardCount := range []int{1, 5, 28, 85, 128, 171, totalShardCount} {
		search, share := Search{layers: &layerSet{codebookLists: lists}, shardCount: shardCount}, float64(shardCount)/totalShardCount
		for _, mergedTopK := range []int{1, 10, 24, 100, 1000, 16384} {
			topK := vector.ComputeSampleCapacity(mergedTopK, share)
			hitShare := search.GetHitShare(topK)
			require.InDelta(t, share*float64(mergedTopK), hitShare*float64(topK), 1, "%d shards, top %d", shardCount, mergedTopK)
			require.Positive(t, hitShare)
			require.Equal(t, shardCount == totalShardCount, hitShare >= 1)
		}
	}
}
