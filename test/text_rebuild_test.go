package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestTextIndexIsRebuiltAfterAnUpgradeWhileItServes(t *testing.T) {
	t.Parallel()
	// With more rows than a search analyzes by itself, a node that lacked the index would fail each search.
	const rowCount = 20_000
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 1, QueryNodeCount: 2, GatewayCount: 2})
	holdEmptyClusterAtVersion(t, cluster, feature.Version5)
	_, err := cluster.Client.CreateCollection(t.Context(), client.Collection{Name: "photos", Dimension: 2, Metric: "l2", ShardCount: 4})
	require.NoError(t, err)
	insertNumberedPhotos(t, cluster.Client, rowCount, func(index int) map[string]any {
		return map[string]any{"title": fmt.Sprint("photo ", []string{"แมวดำ", "ทะเลสวย", "plage\u202f!", "plage"}[index%4])}
	})
	createTextIndex(t, cluster.Client, "photos", client.TextIndexOptions{Attributes: []string{"title"}})
	countMatches := func(text string) int {
		result, err := cluster.Client.CountByQuery(t.Context(), "photos", client.CountQuery{Text: text})
		require.NoError(t, err)
		require.Len(t, searchHits(t, cluster.Client, "photos", client.Query{Text: text}), 10)
		return int(result.RowCount)
	}
	// The original words find the cat in "beautiful sea" too.
	const cat, originalCatCount, latestCatCount = "แมว", rowCount / 2, rowCount / 4
	require.Equal(t, originalCatCount, countMatches(cat))

	cluster.AddFaults("query-1", faults.Rule{Point: termindex.FaultWriteFile, Action: faults.Hang})
	holdEmptyClusterAtVersion(t, cluster, feature.Version6)
	harness.WaitUntil(t, "only one node is still rebuilding", func() bool {
		require.Equal(t, originalCatCount, countMatches(cat))
		return cluster.SumMetric("query", "veclog_query_term_columns") >= 4 && cluster.SumMetric("query-0", "veclog_query_term_building_columns") == 0
	})
	for range 50 {
		require.Equal(t, originalCatCount, countMatches(cat))
	}

	cluster.ClearFaults("query-1")
	harness.WaitUntil(t, "searches use the latest words", func() bool {
		count := countMatches(cat)
		require.Contains(t, []int{originalCatCount, latestCatCount}, count)
		return count == latestCatCount
	})
	harness.WaitUntil(t, "the word beside a narrow space is found", func() bool { return countMatches("plage") == rowCount/2 })
}
