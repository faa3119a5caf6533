package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestDrainPassesOverAQueryNodeWithoutDiskSpace(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 3, ExtraFlags: map[string][]string{"meta": {"--query-replicas=1"}}})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 12})
	collection.InsertKeys(0, 100)
	cluster.AddFaults("query-1", faults.Rule{Point: diskcache.FaultReserveSpace, Action: faults.NoSpace})
	runOnFirstGateway(t, cluster, "drain", "query-0")

	shards, err := cluster.Client.ListShards(t.Context(), collection.Name)
	require.NoError(t, err)
	shardCounts := map[string]int{}
	for _, shard := range shards {
		shardCounts[shard.QueryNodes[0]]++
	}
	require.Equal(t, map[string]int{"query-1": 4, "query-2": 8}, shardCounts)
	require.Positive(t, cluster.SumMetric("query-1", "veclog_query_load_failures_total"))
}

func TestShardWithoutALiveReplicaUsesTheSpaceThatOtherMovesLeave(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{"meta": {"--query-replicas=1"}}})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 4})
	collection.InsertKeys(0, 100)
	collection.Flush()
	cluster.AddFaults("query-1", faults.Rule{Point: diskcache.FaultReserveSpace, Action: faults.NoSpace})
	cluster.KillNodes("query-0")
	harness.WaitUntil(t, "query-1 serves every shard", func() bool {
		result, err := cluster.Client.CountByQuery(t.Context(), collection.Name, client.CountQuery{})
		return err == nil && result.RowCount == 100
	})
	collection.VerifyHistory()
}
