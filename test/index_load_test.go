package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestCheckedLoadOnIndexKeepsInvariantsAndRecall(t *testing.T) {
	t.Parallel()
	const keyCount = 10_000
	cluster := harness.StartCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"query": {"--index-training-rows=5000"}}})
	collection := cluster.CreateIndexedCollection(client.Collection{Dimension: 32, ShardCount: 4})
	collection.InsertKeys(0, keyCount)
	background := collection.StartLoad(load.Config{KeyCount: keyCount, DeleteFraction: 0.1, ReaderCount: 2})
	collection.WaitUntilIndexReady()
	background.WaitForApproximateSearches(50)
	background.StopAndVerify()
	for _, filter := range []checker.Filter{{}, {EndRank: checker.RankCount / 2, IsCorrelated: true}} {
		require.Greater(t, collection.MeasureRecall(200, filter), 0.9, "filter %q", filter.FormatExpression())
	}
	collection.VerifyHistory()
}
