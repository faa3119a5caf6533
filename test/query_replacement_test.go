package test

import (
	"slices"
	"testing"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestShardWithoutReplicasDoesNotWaitForTheReplacementDelay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 3, ExtraFlags: map[string][]string{"meta": {"--replacement-delay=1h"}}})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 6})
	collection.InsertKeys(0, 100)
	collection.Flush()
	cluster.KillNodes("query-0", "query-1")
	harness.WaitUntil(t, "the remaining node serves every shard", func() bool {
		return !slices.ContainsFunc(collection.ListShards(), func(shard client.Shard) bool { return !slices.Contains(shard.QueryNodes, "query-2") })
	})
	collection.VerifyHistory()
}
