package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// startSwitchedCluster returns a cluster whose alias "live" names "v2", and earlier named "v1", and a client of each of its two gateways.
func startSwitchedCluster(t *testing.T) (c *harness.Cluster, first, second *client.Client) {
	c = harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	first, second = c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[:1]}), c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[1:]})
	for _, name := range []string{"v1", "v2"} {
		createSmallCollection(t, first, name, 1)
		insertRows(t, first, name, client.Row{Key: name, Vector: []float32{1}})
		setAlias(t, first, "live", name)
	}
	return c, first, second
}

// startBlockedSwitch cuts gateway-1 and the log nodes off from the meta nodes, and starts a switch of "live" to "v1", which
// cannot succeed. It returns once the catalog shows a first change. The returned function ends the call.
func startBlockedSwitch(t *testing.T, c *harness.Cluster, caller *client.Client) (_ *metastore.Catalog, cancelSwitch func()) {
	_, catalog := c.OpenMetadata()
	before, err := catalog.Sync(harness.NewContext(t))
	require.NoError(t, err)
	c.PartitionNodes("gateway-1", "gateway-0")
	for _, node := range []string{"gateway-1", "log-0", "log-1", "log-2"} {
		c.PartitionNodes(node, "meta")
	}
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	t.Cleanup(cancel)
	result := make(chan error, 1)
	go func() {
		_, err := caller.SetAlias(ctx, "live", "v1")
		result <- err
	}()
	harness.WaitUntil(t, "the switch has begun", func() bool { return catalog.GetState().AliasesRevision > before.AliasesRevision })
	return catalog, func() {
		cancel()
		require.Error(t, <-result)
	}
}

func TestLaggingGatewayHonorsEveryTokenDuringASwitchBack(t *testing.T) {
	t.Parallel()
	c, connected, lagging := startSwitchedCluster(t)
	// The lagging gateway has seen every position of the former target.
	require.Len(t, getRows(t, connected, "v1", "v1"), 1)
	counted, err := connected.Count(harness.NewContext(t), "v1", client.WithStrongConsistency())
	require.NoError(t, err)
	_, err = lagging.Count(harness.NewContext(t), "live", client.WithPositions(counted.Position))
	require.NoError(t, err)

	_, cancelSwitch := startBlockedSwitch(t, c, connected)
	defer cancelSwitch()
	// A description reads the catalog, so the connected gateway then has the first change.
	_, err = connected.DescribeCollection(harness.NewContext(t), "live")
	require.NoError(t, err)
	keys := []string{"v1", "v2", "new"}
	earlier, err := connected.Get(harness.NewContext(t), "live", keys)
	require.NoError(t, err)
	later, err := lagging.Get(harness.NewContext(t), "live", keys, client.WithPositions(earlier.Position))
	require.NoError(t, err)
	require.Equal(t, earlier.Rows, later.Rows, "with the token of a read")

	written := insertRows(t, connected, "live", client.Row{Key: "new", Vector: []float32{1}})
	later, err = lagging.Get(harness.NewContext(t), "live", []string{"new"}, client.WithPositions(written.Position))
	require.NoError(t, err)
	require.Len(t, later.Rows, 1, "with the token of a write")
}

func TestReadWithATokenOfAFormerTargetNeedsNeitherMetaNodesNorOtherGateways(t *testing.T) {
	t.Parallel()
	c, api, _ := startSwitchedCluster(t)
	c.KillNodes("meta", "gateway-1")
	written := insertRows(t, api, "v1", client.Row{Key: "new", Vector: []float32{1}})
	result, err := api.Get(harness.NewContext(t), "live", []string{"v2"}, client.WithPositions(written.Position))
	require.NoError(t, err)
	require.Len(t, result.Rows, 1)
}

func TestGatewayWithOnlyTheAnnouncementDoesNotServeTheFormerTarget(t *testing.T) {
	t.Parallel()
	c, _, api := startSwitchedCluster(t)
	_, catalog := c.OpenMetadata()
	// The log nodes never learn of the switch, so they keep renewing the gateway's lease.
	for _, node := range []string{"log-0", "log-1", "log-2"} {
		c.PartitionNodes(node, "meta")
	}
	_, err := catalog.SetAlias(harness.NewContext(t), "live", "v1", func(ctx context.Context) error {
		_, err := api.ListAliases(ctx)
		c.PartitionNodes("gateway-1", "meta")
		return err
	})
	require.NoError(t, err)
	require.Len(t, getRows(t, api, "v1", "v1"), 1)
	_, err = api.Get(harness.NewContext(t), "live", []string{"v1", "v2"}, client.WithoutRetries())
	requireRetryable(t, err)
	require.ErrorContains(t, err, "the meta nodes are unavailable")
}

func TestAnnouncementOfAKilledGatewayIsWithdrawn(t *testing.T) {
	t.Parallel()
	c, caller, api := startSwitchedCluster(t)
	catalog, cancelSwitch := startBlockedSwitch(t, c, caller)
	c.KillNodes("gateway-0")
	cancelSwitch()
	c.ClearFaults()
	require.Len(t, getRows(t, api, "live", "v2"), 1)
	harness.WaitUntil(t, "the announcement is withdrawn", func() bool { return len(catalog.GetState().AliasAnnouncements) == 0 })
	// The listing brings the gateway's catalog up to date.
	_, err := api.ListAliases(harness.NewContext(t))
	require.NoError(t, err)
	c.KillNodes("meta")
	require.Len(t, getRows(t, api, "live", "v2"), 1)
}

func TestAliasResolvesIfTheMetaQuorumIsLostDuringItsSwitch(t *testing.T) {
	t.Parallel()
	c, api, _ := startSwitchedCluster(t)
	startTime := time.Now()
	_, cancelSwitch := startBlockedSwitch(t, c, api)
	_, err := api.ListAliases(harness.NewContext(t))
	require.NoError(t, err)
	c.KillNodes("meta")
	mayBeWithdrawn := time.Since(startTime) >= metastore.AliasAnnouncementTimeout
	cancelSwitch()
	if mayBeWithdrawn {
		t.Skip("the machine has stalled, so the meta node may have outlived the announcement")
	}
	c.ClearFaults()
	require.Len(t, getRows(t, api, "v2", "v2"), 1)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = api.Count(ctx, "live")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	requireRetryable(t, err)

	c.StartNodes("meta")
	result, err := api.Get(harness.NewContext(t), "live", []string{"v2"})
	require.NoError(t, err)
	require.Len(t, result.Rows, 1)
}
