package lognode

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// putGroupPlacement changes the placement of the collection's first group, without waiting for its replicas.
func (c *testCluster) putGroupPlacement(collection *metapb.Collection, move *metapb.Move, nodes ...string) {
	state, err := c.meta.Catalog.Sync(c.newContext())
	require.NoError(c.t, err)
	placement := state.Placements[collection.Id].CloneVT()
	placement.Groups[0].Nodes, placement.Groups[0].Move = nodes, move
	c.meta.PutPlacement(c.t, collection.Id, placement)
}

func TestEmptiedSourceOfAMoveIsReadyOnlyAfterTheMove(t *testing.T) {
	c := startTestCluster(t, 4, nil)
	collection := c.createCollection(1, 1)
	c.appendWrite(collection, newWrite(0, "a"))
	source, target := c.nodes[2], c.nodes[3]
	target.runtime.Faults.SetRules(faults.Rule{Point: wal.FaultPointSync, Action: faults.Hang})
	defer target.runtime.Faults.SetRules()
	c.stopNode(source)
	c.putGroupPlacement(collection, &metapb.Move{Source: source.name, Target: target.name}, "log-0", "log-1", target.name)
	// With its disk, the source is still the group's third voter.
	c.startNode(source)
	c.waitUntilReady(source)

	c.stopNode(source)
	source.directory = t.TempDir()
	c.startNode(source)
	defer c.stopNode(source)
	require.EqualValues(t, 2, c.waitForDiskGeneration(source))
	for range 15 {
		response, err := http.Get("http://" + source.runtime.AdminAddress + "/readyz")
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "the group has only two copies")
		time.Sleep(group.TickInterval)
	}

	target.runtime.Faults.SetRules()
	c.placeGroup(collection, c.nodes[0], c.nodes[1], target)
	c.putGroupPlacement(collection, nil, "log-0", "log-1", target.name)
	c.waitUntilReady(source)
}

func TestReadinessDoesNotWaitForAProbeThatIsKnownToHang(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	n := c.nodes[0]
	n.runtime.Faults.SetRules(faults.Rule{Point: wal.FaultPointSync, Action: faults.Hang})
	defer n.runtime.Faults.SetRules()
	c.waitUntil("the node is not ready", func() bool { return !c.isReady(n) })
	c.waitUntil("an answer takes less than HungDiskDuration", func() bool {
		startTime := time.Now()
		require.False(t, c.isReady(n))
		return time.Since(startTime) < health.HungDiskDuration
	})
}
