package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// The log nodes reach each other throughout, so no election repairs the fault.
func TestNodesCutOffFromOneLogLeaderReachItThroughAnother(t *testing.T) {
	t.Parallel()
	const leader, metricName = "log-0", "veclog_relayed_log_links"
	roles := []string{"gateway", "query", "flush"}
	for name, breakLink := range map[string]func(cluster *harness.Cluster, role string){
		"cannot_send":    func(cluster *harness.Cluster, role string) { cluster.BlockTraffic(role, leader) },
		"cannot_receive": func(cluster *harness.Cluster, role string) { cluster.BlockTraffic(leader, role) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
			collection := cluster.CreateCollection(client.Collection{})
			background := collection.StartLoad(sparseLoad)
			harness.WaitUntil(t, leader+" leads", func() bool { return countLedShards(collection, leader) > 0 })
			for _, role := range roles {
				breakLink(cluster, role)
			}
			background.WaitForProgress()
			collection.Flush()
			harness.WaitUntil(t, "the gateway reports its relay", func() bool { return cluster.SumMetric("gateway", metricName) > 0 })

			for _, relay := range []string{"log-1", "log-2"} {
				cluster.KillNodes(relay)
				background.WaitForProgress()
				cluster.StartNodes(relay)
			}
			cluster.ClearFaults()
			for _, role := range roles {
				harness.WaitUntil(t, role+" connects directly", func() bool { return cluster.SumMetric(role, metricName) == 0 })
			}
			background.WaitForProgress()
			background.StopAndVerify()
		})
	}
}

func TestFlushCallSucceedsWhileGatewayCannotReachFlushNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{})
	cluster.PartitionNodes("gateway", "flush")
	collection.InsertKeys(0, 100)
	collection.Flush()
	for _, shard := range collection.ListShards() {
		require.Equal(t, shard.Head, shard.Checkpoint)
	}
}
