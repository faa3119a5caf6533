package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func countLedShards(collection *harness.Collection, node string) (count int) {
	for _, shard := range collection.ListShards() {
		if shard.LogLeader == node {
			count++
		}
	}
	return count
}

// TestLogLeadershipLeavesFaultyNodeAndReturns requires that no request fails and no answer is stale, also
// when a paused or partitioned leader resumes after its groups have been taken over.
func TestLogLeadershipLeavesFaultyNodeAndReturns(t *testing.T) {
	t.Parallel()
	const failedNode = "log-0"
	clearFaults := func(cluster *harness.Cluster) { cluster.ClearFaults() }
	for name, fault := range map[string]struct{ inject, repair func(*harness.Cluster) }{
		"pause": {
			func(cluster *harness.Cluster) { cluster.PauseNodes(failedNode) },
			func(cluster *harness.Cluster) { cluster.ResumeNodes(failedNode) },
		},
		"isolation":            {func(cluster *harness.Cluster) { cluster.IsolateNode(failedNode) }, clearFaults},
		"partition_from_peers": {func(cluster *harness.Cluster) { cluster.PartitionNodes(failedNode, "log") }, clearFaults},
		"cannot_send":          {func(cluster *harness.Cluster) { cluster.BlockTraffic(failedNode, "log") }, clearFaults},
		"cannot_receive":       {func(cluster *harness.Cluster) { cluster.BlockTraffic("log", failedNode) }, clearFaults},
		"slow_disk": {func(cluster *harness.Cluster) {
			cluster.AddFaults(failedNode, faults.Rule{Point: wal.FaultPointSync, Action: faults.Delay, Delay: 350 * time.Millisecond})
		}, clearFaults},
		"slow_link": {func(cluster *harness.Cluster) {
			cluster.AddFaults(failedNode, faults.Rule{Point: faults.NetworkSend, Action: faults.Delay, Delay: 150 * time.Millisecond})
		}, clearFaults},
		"hung_disk": {func(cluster *harness.Cluster) {
			cluster.AddFaults(failedNode, faults.Rule{Point: wal.FaultPointSync, Action: faults.Hang})
		}, clearFaults},
		"failed_sync": {func(cluster *harness.Cluster) {
			cluster.AddFaults(failedNode, faults.Rule{Point: wal.FaultPointSync, Action: faults.Fail})
			cluster.WaitForCrash(failedNode)
		}, func(cluster *harness.Cluster) { cluster.StartNodes(failedNode) }},
		"full_disk": {func(cluster *harness.Cluster) {
			cluster.AddFaults(failedNode, faults.Rule{Point: wal.FaultPointWrite, Action: faults.NoSpace})
			cluster.WaitForCrash(failedNode)
		}, func(cluster *harness.Cluster) { cluster.StartNodes(failedNode) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
			collection := cluster.CreateCollection(client.Collection{})
			background := collection.StartLoad(sparseLoad)
			harness.WaitUntil(t, failedNode+" leads", func() bool { return countLedShards(collection, failedNode) > 0 })
			background.WaitForProgress()

			fault.inject(cluster)
			harness.WaitUntil(t, "other nodes lead every shard", func() bool { return countLedShards(collection, failedNode) == 0 })
			background.WaitForProgress()

			fault.repair(cluster)
			harness.WaitUntil(t, failedNode+" leads again", func() bool { return countLedShards(collection, failedNode) > 0 })
			background.WaitForProgress()
			background.StopAndVerify()
			require.EqualValues(t, 1, cluster.SumMetric(failedNode, "veclog_log_disk_generation"), "an intact disk must not be replaced")
		})
	}
}

func TestLogServesWhileTwoNodesCannotReachEachOther(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	background := cluster.CreateCollection(client.Collection{}).StartLoad(sparseLoad)
	background.WaitForProgress()
	failureCount := cluster.SumMetric("log", "veclog_log_peer_failures_total")
	cluster.PartitionNodes("log-0", "log-1")
	harness.WaitUntil(t, "both nodes detect the partition", func() bool { return cluster.SumMetric("log", "veclog_log_peer_failures_total") >= failureCount+2 })
	background.WaitForProgress()
	cluster.ClearFaults()
	cluster.KillNodes("log-2")
	background.WaitForProgress()
	background.StopAndVerify()
}
