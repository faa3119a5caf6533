package lognode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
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

// A snapshot holds the retry tables, which here grow to three WAL files. The follower writes it, or receives it if it has missed that growth.
func TestFollowerOnAFullDiskContinuesAfterALargeSnapshot(t *testing.T) {
	const fileSize, volumeBytes = 64 << 10, 24 * 64 << 10
	for _, areTablesFilledFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("tables_first=", areTablesFilledFirst), func(t *testing.T) {
			small := crashfs.New()
			small.SetCapacity(volumeBytes)
			c := startClusterOnFileSystems(t, fileSize, crashfs.New(), crashfs.New(), small)
			collection, follower := c.createUnsealedCollection(), c.nodes[2]
			if areTablesFilledFirst {
				c.fillRetryTable(collection, 3*fileSize)
			}
			c.appendLargeRows(collection, volumeBytes)
			c.requireRunningWhileFull(follower)
			c.waitUntil("the full voter is not ready", func() bool { return !c.isReady(follower) })
			if !areTablesFilledFirst {
				c.fillRetryTable(collection, 3*fileSize)
			}

			head := c.readHeads(collection)[0]
			c.advanceCheckpoint(collection, 0, head)
			c.waitUntilFollowerIsReady(follower)
			c.killNode(c.nodes[1])
			require.Equal(t, head+1, c.appendWrite(collection, newWrite(0, "a")))
		})
	}
}

func (c *testCluster) appendLargeRows(collection *metapb.Collection, totalBytes int) (head uint64) {
	const rowSize = 20_000
	for range totalBytes / rowSize {
		write := newWrite(0, "key")
		write.Rows[0].Attributes = make([]byte, rowSize)
		head = c.appendWrite(collection, write)
	}
	return head
}

func (c *testCluster) fillRetryTable(collection *metapb.Collection, encodedBytes int) {
	const batchSize = 200
	for range encodedBytes / retrytable.EncodedEntrySize / batchSize {
		writes := make([]logclient.Write, batchSize)
		for index := range writes {
			writes[index] = newWrite(0, "key")
		}
		for _, result := range c.client.Append(c.newContext(), collection, writes) {
			require.Nil(c.t, result.Err)
		}
	}
}

// The volume of three files cannot hold the previous snapshot, the next one and any entries.
func TestFollowerOutlastsRetryTablesThatItsVolumeCannotHold(t *testing.T) {
	const fileSize = 64 << 10
	small := crashfs.New()
	small.SetCapacity(3*fileSize + fileSize/2)
	c := startClusterOnFileSystems(t, fileSize, crashfs.New(), crashfs.New(), small)
	collection, follower := c.createUnsealedCollection(), c.nodes[2]
	var head uint64
	for range 6 {
		c.fillRetryTable(collection, fileSize/2)
		// A truncation must free several times the size of the tables.
		head = c.appendLargeRows(collection, 24*fileSize)
		c.advanceCheckpoint(collection, 0, head)
		time.Sleep(group.MaintenanceInterval)
	}
	c.waitUntil("the full voter is not ready", func() bool { return !c.isReady(follower) })

	small.SetCapacity(24 * fileSize)
	c.waitUntilFollowerIsReady(follower)
	c.killNode(c.nodes[1])
	require.Equal(t, head+1, c.appendWrite(collection, newWrite(0, "a")))
}

func (c *testCluster) waitUntilFollowerIsReady(n *testNode) {
	c.waitUntil(n.name+" is ready", func() bool {
		require.Empty(c.t, n.result, "%s has exited", n.name)
		return c.isReady(n)
	})
}
