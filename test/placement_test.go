package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// loadedCluster is a cluster with one collection, on which every search of a background load checks every key.
type loadedCluster struct {
	*harness.Cluster
	t          *testing.T
	store      *metastore.Store
	catalog    *metastore.Catalog
	collection *harness.Collection
	load       *harness.Load
}

func startLoadedCluster(t *testing.T, config devcluster.Config) *loadedCluster {
	t.Helper()
	c := &loadedCluster{Cluster: harness.StartCluster(t, config), t: t}
	c.store, c.catalog = c.OpenMetadata()
	c.collection = c.CreateCollection(client.Collection{ShardCount: 12, LogGroupCount: 12})
	c.load = c.collection.StartLoad(load.Config{KeyCount: 300, TopK: 400, DeleteFraction: 0.05})
	c.load.WaitForProgress()
	return c
}

// stopAndVerify requires that sealing works, that no request failed and that no metadata was lost.
func (c *loadedCluster) stopAndVerify() {
	c.t.Helper()
	c.load.WaitForProgress()
	c.collection.Flush()
	c.load.StopAndVerify()
	require.False(c.t, c.store.GetHealth().RevisionRegressed)
}

// waitForAssignments waits until nothing moves and the named node has expectedCount log groups or shards.
func (c *loadedCluster) waitForAssignments(name string, expectedCount int) {
	c.t.Helper()
	harness.WaitUntil(c.t, fmt.Sprintf("%s has %d assignments", name, expectedCount), func() bool {
		placements := c.catalog.GetState().Placements
		for _, current := range placements {
			if logMoveCount, queryMoveCount := placement.CountMoves(current); logMoveCount+queryMoveCount > 0 {
				return false
			}
		}
		return placement.CountAssignments(placements)[name] == expectedCount
	})
}

func (c *loadedCluster) addNode(role string) string {
	c.t.Helper()
	added, err := c.AddNode(harness.NewContext(c.t), role)
	require.NoError(c.t, err)
	harness.WaitUntil(c.t, added.Name+" is live", func() bool { return c.catalog.GetState().LiveNodes[added.Name] })
	return added.Name
}

func (c *loadedCluster) runDrain(arguments ...string) {
	c.t.Helper()
	output, err := c.RunCommand(append([]string{"drain"}, arguments...)...)
	require.NoError(c.t, err, output)
}

// removeNode drains a node and destroys it at once.
func (c *loadedCluster) removeNode(name string) {
	c.t.Helper()
	c.runDrain(name)
	c.KillNodes(name)
	c.DeleteNodeData(name)
}

func TestEveryNodeOfARoleIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	for role, expectedShare := range map[string]int{"log": 9, "query": 8, "flush": 4, "meta": 0} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			cluster := startLoadedCluster(t, devcluster.Config{})
			for _, original := range cluster.Nodes(role) {
				cluster.waitForAssignments(cluster.addNode(role), expectedShare)
				cluster.load.WaitForProgress()
				cluster.removeNode(original.Name)
				cluster.collection.Flush()
			}
			harness.WaitUntil(t, "the first record is deleted", func() bool { return cluster.catalog.GetState().Nodes[role+"-0"] == nil })
			cluster.CreateCollection(client.Collection{Name: "later"})
			cluster.stopAndVerify()
		})
	}
}

func TestDrainRefusesTheLastNodesAndCanBeCanceled(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, devcluster.Config{GatewayCount: 2, MetaNodeCount: 4})
	drained := []string{"query-0", "flush-0", "gateway-0", "meta-0"}
	for _, name := range drained {
		cluster.runDrain(name)
	}
	waitForOutput(t, cluster.Cluster, " drained ", len(drained), "status")
	harness.WaitUntil(t, "status reports the missing query replica", func() bool {
		output, _ := cluster.RunCommand("status")
		return strings.Contains(output, "fewer query nodes than --query-replicas")
	})
	for _, name := range []string{"log-0", "query-1", "flush-1", "gateway-1"} {
		_, err := cluster.Client.DrainNode(t.Context(), name)
		require.ErrorContains(t, err, "add a node first")
	}
	_, err := cluster.Client.DrainNode(t.Context(), "log-9")
	require.ErrorIs(t, err, client.ErrNotFound)
	for _, node := range cluster.SelectNodes("gateway-0", "meta-0") {
		harness.WaitUntil(t, node.Name+" is not ready", func() bool {
			response, err := http.Get("http://" + node.AdminAddress + "/readyz")
			require.NoError(t, err)
			response.Body.Close()
			return response.StatusCode == http.StatusServiceUnavailable
		})
	}
	cluster.KillNodes("meta-0")
	require.NoError(t, cluster.LaunchNode("meta-0"))
	cluster.load.WaitForProgress()
	require.Len(t, cluster.listEtcdVoters(), 3)

	for _, name := range drained {
		cluster.runDrain("--cancel", name)
	}
	require.NoError(t, cluster.WaitUntilReady(harness.NewContext(t), drained...))
	cluster.waitForAssignments("query-0", 12)
	cluster.waitForAssignments("flush-0", 6)
	require.Len(t, cluster.listEtcdVoters(), 4)
	cluster.stopAndVerify()
}

func TestReplicasOfADeadNodeAreRebuiltOnSpareNodes(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"log", "query"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			cluster := startLoadedCluster(t, devcluster.Config{
				LogNodeCount: 4, QueryNodeCount: 3, ExtraFlags: map[string][]string{"meta": {"--replacement-delay=1s"}},
			})
			cluster.KillNodes(role + "-0")
			cluster.waitForAssignments(role+"-0", 0)
			// Without the rebuild, a second failure would stop the shards that had both nodes.
			cluster.KillNodes(role + "-1")
			cluster.stopAndVerify()
		})
	}
}

func TestShardsMoveBetweenQueryNodesOverDelayedLinks(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, devcluster.Config{GatewayCount: 2, ExtraFlags: map[string][]string{"meta": {"--query-replicas=1", "--max-moves-per-node=4"}}})
	cluster.AddFaults("query", faults.Rule{Point: faults.NetworkReceive, Action: faults.Delay, Delay: 20 * time.Millisecond})
	// One gateway and one query node learn of each move later than the others.
	for _, endpoint := range cluster.GetMetaEndpoints() {
		for _, name := range []string{"gateway-0", "query-0"} {
			cluster.AddFaults(name, faults.Rule{Point: faults.NetworkReceive, Subject: endpoint, Action: faults.Delay, Delay: 150 * time.Millisecond})
		}
	}
	for _, name := range []string{"query-0", "query-1"} {
		cluster.runDrain(name)
		cluster.runDrain("--cancel", name)
		cluster.waitForAssignments(name, 6)
	}
	cluster.stopAndVerify()
}

func TestLosingAZoneFailsNoRequest(t *testing.T) {
	t.Parallel()
	// Placement that ignored zones would put log-0 and log-1, or query-0 and query-1, together.
	cluster := startLoadedCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 4, QueryNodeCount: 3, Zones: []string{"a", "a", "b", "c"}})
	cluster.KillNodes("log-0", "log-1", "query-0", "query-1")
	cluster.stopAndVerify()
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, devcluster.Config{GatewayCount: 2})
	for _, node := range cluster.Nodes() {
		cluster.StopNodes(node.Name)
		cluster.load.WaitForProgress()
		cluster.StartNodes(node.Name)
	}
	cluster.stopAndVerify()
}
