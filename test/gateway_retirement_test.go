package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func waitForGatewayCount(t *testing.T, catalog *metastore.Catalog, expectedCount int) {
	t.Helper()
	harness.WaitUntil(t, "the record of the absent gateway is deleted", func() bool {
		state, err := catalog.Sync(harness.NewContext(t))
		return err == nil && len(state.ListNodeNames(metapb.RoleGateway)) == expectedCount
	})
}

// insertOneRow writes to a collection of dimension 1.
func insertOneRow(t *testing.T, gateway *client.Client, collectionName string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := gateway.Insert(ctx, collectionName, []client.Row{{Key: "key", Vector: []float32{1}}})
	return err
}

func TestKilledGatewayThatReturnsAtANewAddressNeedsNoOperator(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	_, catalog := cluster.OpenMetadata()
	cluster.KillNodes("gateway-1")
	startReplacement(t, cluster, "gateway-1", t.TempDir())
	waitForGatewayCount(t, catalog, 2)

	cluster.KillNodes("log-1", "log-2")
	_, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
}

func TestRetiredGatewayInAPartitionAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	operator := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
	predecessor := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]})
	for _, name := range []string{"former", "next"} {
		cluster.CreateCollection(client.Collection{Name: name, Dimension: 1, ShardCount: 1})
	}
	runOnFirstGateway(t, cluster, "alias", "set", "current", "former")
	_, catalog := cluster.OpenMetadata()
	require.NoError(t, insertOneRow(t, predecessor, "current", harness.Timeout))
	cluster.PartitionNodes("gateway-1", "meta")
	harness.WaitUntil(t, "gateway-1 has no lease", func() bool { return !catalog.GetState().LiveNodes["gateway-1"] })
	require.NoError(t, insertOneRow(t, predecessor, "former", harness.Timeout), "writes need no meta node")

	successor := startReplacement(t, cluster, "gateway-1", t.TempDir())
	successorID := catalog.GetState().Nodes["gateway-1"].ProcessId
	waitForGatewayCount(t, catalog, 2)
	require.Error(t, insertOneRow(t, predecessor, "former", 2*time.Second))
	runOnFirstGateway(t, cluster, "alias", "set", "current", "next")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := predecessor.DescribeCollection(ctx, "current")
	require.Error(t, err, "the predecessor resolves the alias")

	cluster.ClearFaults()
	ctx, cancel = context.WithTimeout(t.Context(), 2*metastore.LeaseTTL)
	defer cancel()
	harness.WaitUntil(t, "the predecessor refuses calls", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := predecessor.DescribeCollection(ctx, "former")
		return err != nil
	})
	<-ctx.Done()
	require.Equal(t, successorID, catalog.GetState().Nodes["gateway-1"].ProcessId, "the predecessor has taken its name back")

	require.NoError(t, successor.Kill())
	require.NoError(t, insertOneRow(t, predecessor, "current", harness.Timeout))
	waitForGatewayCount(t, catalog, 2)
	require.NoError(t, insertOneRow(t, operator, "current", harness.Timeout))
}

func TestDrainedGatewayIsDeletedOnlyOnceEveryLogNodeRefusesIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	drained := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 3})
	_, catalog := cluster.OpenMetadata()
	cluster.PartitionNodes("gateway-1", "meta")
	cluster.PartitionNodes("log-2", "meta")
	drainWithoutLease(t, cluster, "gateway-1")
	harness.WaitUntil(t, "gateway-1 is retired", func() bool { return catalog.GetState().Nodes["gateway-1"].GetIsRetired() })
	time.Sleep(metastore.ProcessLeaseDuration + metastore.AliasLeaseDuration)
	require.NotNil(t, catalog.GetState().Nodes["gateway-1"], "log-2 still admits the gateway")

	cluster.ClearFaults()
	require.NoError(t, insertOneRow(t, drained, "test", harness.Timeout), "the gateway has not registered again")
	cluster.KillNodes("gateway-1")
	waitForGatewayCount(t, catalog, 1)
}
