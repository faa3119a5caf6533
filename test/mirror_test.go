package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestIndexedShardsRegroupAfterAQueryNodeDies(t *testing.T) {
	t.Parallel()
	const keyCount = 10_000
	cluster := harness.StartCluster(t, devcluster.Config{
		QueryNodeCount: 5, ExtraFlags: map[string][]string{"query": {"--index-training-rows=5000"}, "meta": {"--replacement-delay=3s"}},
	})
	collection := cluster.CreateIndexedCollection(client.Collection{Dimension: 32, ShardCount: 20})
	collection.InsertKeys(0, keyCount)
	background := collection.StartLoad(load.Config{KeyCount: keyCount, DeleteFraction: 0.1, ReaderCount: 2})
	collection.WaitUntilIndexReady()
	background.WaitForApproximateSearches(20)

	cluster.KillNodes("query-0")
	harness.WaitUntil(t, "the other nodes form two pairs", func() bool {
		shardCounts := map[string]int{}
		for _, shard := range collection.ListShards() {
			shardCounts[strings.Join(slices.Sorted(slices.Values(shard.QueryNodes)), ",")]++
		}
		for nodeNames, shardCount := range shardCounts {
			if strings.Contains(nodeNames, "query-0") || shardCount != 10 {
				return false
			}
		}
		return true
	})
	background.WaitForApproximateSearches(20)
	background.StopAndVerify()

	collection.WaitUntilIndexReady()
	const searchCount, searchMetric = 200, "veclog_query_list_searches_total"
	harness.WaitUntil(t, "each search scans the lists of one node of each pair", func() bool {
		previous := cluster.SumMetric("query", searchMetric)
		require.Greater(t, collection.MeasureRecall(searchCount, checker.Filter{}), 0.9)
		return cluster.SumMetric("query", searchMetric)-previous == 2*searchCount
	})
	collection.VerifyHistory()
}
