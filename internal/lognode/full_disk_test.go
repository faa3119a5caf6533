package lognode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
)

// smallVolumeBytes holds half of the log that appendBacklog writes.
const smallVolumeBytes = 6 << 20

// createUnsealedCollection returns a collection whose checkpoint is never overdue, so that no leader refuses a write for a replica's disk.
func (c *testCluster) createUnsealedCollection() *metapb.Collection {
	collection, err := c.meta.Catalog.CreateCollection(c.newContext(), &metapb.Collection{
		Name: "unsealed", Dimension: testDimension, Metric: metapb.Metric_METRIC_L2, ShardCount: 1, LogGroupCount: 1, SealIntervalNs: int64(10 * testTimeout),
	}, nil)
	require.NoError(c.t, err)
	c.placeCollection(collection)
	return collection
}

func (c *testCluster) appendBacklog(collection *metapb.Collection) (head uint64) {
	for size := 0; size < 2*smallVolumeBytes; {
		write := newLargeWrite(0, "key")
		head, size = c.appendWrite(collection, write), size+write.EncodedSize()
	}
	return head
}

// requireRunningWhileFull returns once the node's backlog has stopped growing.
func (c *testCluster) requireRunningWhileFull(n *testNode) {
	const minStablePollCount = 200
	backlogBytes, stablePollCount := 0.0, 0
	c.waitUntil(n.name+" stops taking entries", func() bool {
		require.Empty(c.t, n.result, "%s has exited", n.name)
		if current := c.getMetric(n, "veclog_log_backlog_bytes"); current != backlogBytes || current == 0 {
			backlogBytes, stablePollCount = current, 0
		}
		stablePollCount++
		return stablePollCount > minStablePollCount
	})
}

func TestRepairWaitsForDiskSpace(t *testing.T) {
	small := crashfs.New()
	small.SetCapacity(smallVolumeBytes)
	c := startClusterOnFileSystems(t, 256<<10, crashfs.New(), crashfs.New(), crashfs.New(), small)
	collection, target := c.createUnsealedCollection(), c.nodes[3]
	head := c.appendBacklog(collection)
	c.killNode(c.nodes[2])
	c.putGroupPlacement(collection, nil, "log-0", "log-1", target.name)
	c.requireRunningWhileFull(target)

	c.advanceCheckpoint(collection, 0, head)
	c.placeGroup(collection, c.nodes[0], c.nodes[1], target)
}

func TestVoterWithAFullDiskRestartsAndCatchesUp(t *testing.T) {
	small := crashfs.New()
	small.SetCapacity(smallVolumeBytes)
	c := startClusterOnFileSystems(t, 256<<10, crashfs.New(), crashfs.New(), small)
	collection, follower := c.createUnsealedCollection(), c.nodes[2]
	head := c.appendBacklog(collection)
	c.requireRunningWhileFull(follower)
	c.waitUntil("the full voter is not ready", func() bool { return !c.isReady(follower) })
	c.killNode(follower)
	c.startNode(follower)
	c.requireRunningWhileFull(follower)

	c.advanceCheckpoint(collection, 0, head)
	c.waitUntilReady(follower)
	c.killNode(c.nodes[1])
	require.Equal(t, head+1, c.appendWrite(collection, newWrite(0, "a")))
}
