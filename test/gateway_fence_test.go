package test

import (
	"context"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// drainWithoutLease drains the named nodes once their leases have ended, and gives the coordinator time to delete their records.
func drainWithoutLease(t *testing.T, cluster *harness.Cluster, names ...string) {
	t.Helper()
	_, catalog := cluster.OpenMetadata()
	for _, name := range names {
		harness.WaitUntil(t, name+" has no lease", func() bool { return !catalog.GetState().LiveNodes[name] })
		runOnFirstGateway(t, cluster, "drain", name)
	}
	time.Sleep(time.Second)
}

func TestAliasSwitchWaitsForDrainedNodesThatMayStillRun(t *testing.T) {
	t.Parallel()
	for role, drainedNodes := range map[string][]string{"gateway": {"gateway-1"}, "log": {"log-1", "log-2"}} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 5, GatewayCount: 2})
			operator := cluster.NewClient(client.Config{Addresses: []string{cluster.SelectNodes("gateway-0")[0].GRPCAddress}})
			for _, name := range drainedNodes {
				runOnFirstGateway(t, cluster, "drain", name)
			}
			for _, name := range []string{"former", "next"} {
				cluster.CreateCollection(client.Collection{Name: name, ShardCount: 1})
			}
			runOnFirstGateway(t, cluster, "alias", "set", "current", "former")
			// The two log nodes keep renewing the gateway's alias lease. Their liveness leases end before the gateway's.
			cluster.PartitionNodes("log-1", "meta")
			cluster.PartitionNodes("log-2", "meta")
			time.Sleep(metastore.LeaseTTL / 2)
			cluster.PartitionNodes("gateway-1", "meta")
			_, catalog := cluster.OpenMetadata()
			harness.WaitUntil(t, "gateway-1 has no lease", func() bool { return !catalog.GetState().LiveNodes["gateway-1"] })
			drainWithoutLease(t, cluster, drainedNodes...)

			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := operator.SetAlias(ctx, "current", "next")
			require.Error(t, err)
			cluster.ClearFaults()
			runOnFirstGateway(t, cluster, "alias", "set", "current", "next")
		})
	}
}

func TestDropKeepsTheNameWhileADrainedGatewayMayStillRun(t *testing.T) {
	t.Parallel()
	// A retirement keeps the name by itself, so only the first state depends on the gateway's missing confirmation.
	for _, recordState := range []string{"not drained", "drained", "deleted"} {
		t.Run(recordState, func(t *testing.T) { checkDropKeepsTheName(t, recordState) })
	}
}

func checkDropKeepsTheName(t *testing.T, recordState string) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	operator := cluster.NewClient(client.Config{Addresses: []string{cluster.SelectNodes("gateway-0")[0].GRPCAddress}})
	cluster.CreateCollection(client.Collection{ShardCount: 1})
	cluster.PartitionNodes("gateway-1", "meta")
	// Without a flush node, nothing closes the logs of the dropped collection.
	cluster.KillNodes("flush")
	if recordState != "not drained" {
		drainWithoutLease(t, cluster, "gateway-1")
	}
	if recordState == "deleted" {
		_, catalog := cluster.OpenMetadata()
		waitForGatewayCount(t, catalog, 1)
	}
	require.NoError(t, operator.DropCollection(t.Context(), "test"))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := operator.CreateCollection(ctx, client.Collection{Name: "test", Dimension: 1, Metric: "l2", ShardCount: 1})
	require.Error(t, err)
}

func TestRecoverRequiresADrainedGatewayUntilItIsDeclaredStopped(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	// To the recovery, killed nodes look like partitioned ones.
	cluster.KillNodes("gateway-1", "log-1", "log-2")
	drainWithoutLease(t, cluster, "gateway-1")
	_, err := runRecover(t, cluster, "--accept-data-loss")
	require.ErrorContains(t, err, "veclog drain gateway-1 --stopped")
	_, err = cluster.RunCommand("drain", "gateway-0", "--stopped")
	require.ErrorContains(t, err, "holds a lease")
	runOnFirstGateway(t, cluster, "drain", "gateway-1", "--stopped")
	_, err = runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
}

func TestDrainedGatewayIsUnregisteredAfterItsShutdown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	_, catalog := cluster.OpenMetadata()
	runOnFirstGateway(t, cluster, "drain", "gateway-1")
	cluster.StopNodes("gateway-1")
	harness.WaitUntil(t, "the record is deleted", func() bool { return catalog.GetState().Nodes["gateway-1"] == nil })
}

func TestGatewayServesOnlyOnceChangesOfTheCatalogFenceIt(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), t}
	cluster.StopNodes("gateway-0")
	// The alarm lets the gateway read the catalog, but not register.
	maintenance := etcdserverpb.NewMaintenanceClient(cluster.connectEtcd("meta-0").ActiveConnection())
	setAlarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		_, err := maintenance.Alarm(harness.NewContext(t), &etcdserverpb.AlarmRequest{Action: action, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE})
		require.NoError(t, err)
	}
	setAlarm(etcdserverpb.AlarmRequest_ACTIVATE)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	cluster.launchNodes("gateway-0")
	require.ErrorIs(t, cluster.WaitUntilReady(ctx, "gateway-0"), context.DeadlineExceeded)
	setAlarm(etcdserverpb.AlarmRequest_DEACTIVATE)
	cluster.CreateCollection(client.Collection{ShardCount: 1})
}

func TestReplacementOfAGatewayDoesNotConfirmFencesForIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	_, catalog := cluster.OpenMetadata()
	// A restart in the same directory leaves no predecessor.
	cluster.RestartNodes("gateway-0")
	cluster.KillNodes("gateway-1", "log-1", "log-2")
	replaced := cluster.SelectNodes("gateway-1")[0]
	replacement := exec.CommandContext(t.Context(), replaced.Command[0], slices.Concat(replaced.Command[1:], []string{"--data-dir", t.TempDir(), "--listen-address", "127.0.0.1:0"})...)
	require.NoError(t, replacement.Start())
	t.Cleanup(func() { _ = replacement.Wait() }) // Reports the kill.
	harness.WaitUntil(t, "the replacement is registered", func() bool { return catalog.GetState().Nodes["gateway-1"].Address != replaced.Address })

	_, err := runRecover(t, cluster, "--accept-data-loss")
	require.ErrorContains(t, err, "did not confirm the freeze")
	names := catalog.GetState().ListNodeNames("gateway")
	require.Len(t, names, 3)
	runOnFirstGateway(t, cluster, "drain", names[2], "--stopped")
	_, err = runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
}
