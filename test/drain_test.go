package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func runOnFirstGateway(t *testing.T, cluster *harness.Cluster, arguments ...string) {
	t.Helper()
	output, err := harness.RunCommand(t, append(arguments, "--address", cluster.SelectNodes("gateway-0")[0].GRPCAddress)...)
	require.NoError(t, err, output)
}

func TestDrainCountsTheVotersOfEtcd(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	// The node keeps its lease for 3 s.
	cluster.KillNodes("meta-2")
	_, err := cluster.Client.DrainNode(t.Context(), "meta-0")
	require.ErrorContains(t, err, "add a node first")
	cluster.StartNodes("meta-2")

	runOnFirstGateway(t, cluster.Cluster, "drain", "meta-2", "meta-1")
	cluster.PauseNodes("meta-1")
	require.NoError(t, cluster.Client.CancelDrain(t.Context(), "meta-1"))
	_, err = cluster.Client.DrainNode(t.Context(), "meta-0")
	require.ErrorContains(t, err, "add a node first")

	// A gateway of an earlier release, or a late request, skips that check.
	etcd := cluster.connectEtcd("meta-0")
	list, err := etcd.MemberList(harness.NewContext(t))
	require.NoError(t, err)
	_, err = etcd.MemberRemove(harness.NewContext(t), list.Header.MemberId)
	require.ErrorContains(t, err, "only voter")

	cluster.ResumeNodes("meta-1")
	harness.WaitUntil(t, "meta-0 is drained", func() bool {
		_, err := cluster.Client.DrainNode(t.Context(), "meta-0")
		return err == nil
	})
	cluster.CreateCollection(client.Collection{ShardCount: 1}).Flush()
}

func TestNoDrainLeavesTwoMetaVoters(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, devcluster.Config{})
	for _, arguments := range [][]string{{"meta-1"}, {"meta-1", "meta-1"}, {"meta-1", "query-0"}, {"meta-1", "meta-9"}} {
		output, err := cluster.RunCommand(append([]string{"drain"}, arguments...)...)
		require.Error(t, err, output)
	}
	cluster.KillNodes("meta-1")
	_, err := cluster.Client.DrainNode(t.Context(), "meta-1")
	require.ErrorContains(t, err, "would leave two meta voters")
	require.Len(t, cluster.listEtcdVoters(), 3)
	require.Empty(t, cluster.catalog.GetState().Draining)

	// The running node is named first, although it can leave only after the dead one.
	cluster.runDrain("meta-0", "meta-1")
	require.Len(t, cluster.listEtcdVoters(), 1)
	cluster.runDrain("--cancel", "meta-0")
	waitForOutput(t, cluster.Cluster, "the metadata has exactly two voters", 1, "status")
	cluster.stopAndVerify()
}

func TestDrainKeepsTheLogNodesOfTheFirstCollection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	_, err := cluster.Client.DrainNode(t.Context(), "log-1")
	require.ErrorContains(t, err, "fewer than the required 3")
}

func TestNodesFollowAMoveOfTheOnlyMetaNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, FlushNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1})
	// The flush node renews its lease, but learns of the new meta node later than the gateway.
	cluster.AddFaults("flush-0", faults.Rule{Point: faults.NetworkReceive, Subject: cluster.GetMetaEndpoints()[0], Action: faults.Delay, Delay: 300 * time.Millisecond})
	_, err := cluster.AddNode(harness.NewContext(t), "meta")
	require.NoError(t, err)
	runOnFirstGateway(t, cluster, "drain", "meta-0")
	cluster.KillNodes("meta-0")
	collection.InsertKeys(0, 10)
	collection.Flush()
}

func TestMetaNodeRejoinsThroughDiscoveredPeers(t *testing.T) {
	t.Parallel()
	extraFlags := map[string][]string{}
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 2, ExtraFlags: extraFlags}), t}
	cluster.putIntactValue()
	harness.WaitUntil(t, "meta-0 has recorded its peer", func() bool { return len(cluster.readMemberState("meta-0")["peer_endpoints"]) > len("null") })
	cluster.StopNodes("meta-0")
	cluster.startWithoutOtherEndpoints(extraFlags)
	runOnFirstGateway(t, cluster.Cluster, "drain", "meta-0")
	harness.WaitUntil(t, "meta-0 has left", func() bool { return !isNodeReady(t, cluster.Cluster, "meta-0") })
	_, catalog := cluster.OpenMetadata()
	require.NoError(t, catalog.CancelDrain(harness.NewContext(t), "meta-0"))
	cluster.requireIntactValue("meta-0")
}
