package test

import (
	"testing"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestOnlyTheRegisteredProcessOfAFlushNodeOwnsItsShards(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 2})
	collection.InsertKeys(0, 100)
	collection.Flush()
	_, catalog := cluster.OpenMetadata()
	firstAddress := cluster.SelectNodes("flush-0")[0].Address

	// The end of the subtest kills the second process.
	t.Run("second process", func(t *testing.T) {
		startReplacement(t, cluster, "flush-0", t.TempDir())
		harness.WaitUntil(t, "the first process has no shard, unless it has lost its lease and registered again", func() bool {
			return cluster.SumMetric("flush-0", "veclog_flush_shards") == 0 || catalog.GetState().Nodes["flush-0"].Address == firstAddress
		})
		collection.InsertKeys(100, 200)
		collection.Flush()
	})
	collection.InsertKeys(200, 300)
	collection.Flush()
	collection.VerifyHistory()
}
