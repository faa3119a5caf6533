package test

import (
	"testing"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// Each overwrite draws a new rank, so keys move in and out of the filter.
func TestFilteredSearchesAreExactThroughReencodedSeals(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"query": {"--seal-source=reencode"}}})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 2})
	collection.Session = load.NewSession(cluster.Client, collection.Name, checker.Config{
		Dimension: collection.Dimension, ShardCount: collection.ShardCount, MinRank: checker.RankCount * 95 / 100,
	})
	collection.InsertKeys(0, 10_000)
	background := collection.StartLoad(load.Config{KeyCount: 10_000, TopK: 1000, DeleteFraction: 0.2})
	cluster.WaitForMetricIncrease("flush", "veclog_flush_compactions_total", 2)
	cluster.WaitForMetricIncrease("query", "veclog_query_reencoded_seals_total", 20)
	background.WaitForProgress()
	background.StopAndVerify()
}
