package lognode

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// rollBackDisk leaves n stopped, with a disk that lacks a write that it acknowledged. The meta nodes do not
// learn of that write.
func (c *testCluster) rollBackDisk(n *testNode, write func()) {
	backup := c.t.TempDir()
	c.stopNode(n)
	require.NoError(c.t, os.CopyFS(backup, os.DirFS(n.directory)))
	c.startNode(n)
	c.waitUntilReady(n)
	for _, other := range c.nodes {
		other.runtime.Faults.SetRules(faults.Rule{Point: faults.NetworkSend, Subject: c.meta.Endpoints[0], Action: faults.Hang})
	}
	write()
	c.waitUntil(n.name+" applies the write", func() bool { return c.getMetric(n, "veclog_log_backlog_bytes") > 0 })
	c.stopNode(n)
	n.directory = backup
}

func TestPeerDetectsOldDisk(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection := c.createCollection(1, 1)
	c.readHeads(collection)
	n := c.nodes[2]
	c.rollBackDisk(n, func() { c.appendWrite(collection, newWrite(0, "a")) })
	c.startNode(n)
	require.EqualValues(t, 2, c.waitForDiskGeneration(n))

	// The peers need the metadata to learn the restarted node's port.
	for _, other := range c.nodes {
		other.runtime.Faults.SetRules()
	}
	c.waitUntilReady(n)
	require.EqualValues(t, 2, c.getMetric(n, "veclog_log_disk_generation"))
	require.Positive(t, c.getMetric(n, "veclog_log_backlog_bytes"))
}

// startOldDiskWithoutWitnesses returns the only running node, which has accepted a disk that lacks a write.
func startOldDiskWithoutWitnesses(t *testing.T) (*testCluster, *testNode) {
	c := startTestCluster(t, 3, func(config *Config) { config.PeerGracePeriod = time.Second })
	collection := c.createCollection(1, 1)
	c.readHeads(collection)
	n := c.nodes[2]
	var registration *metastore.Registration
	c.rollBackDisk(n, func() {
		registration = n.runtime.Registration
		c.appendWrite(collection, newWrite(0, "a"))
	})
	// A recorded counter becomes durable with the peer's next write.
	c.appendWrite(collection, newWrite(0, "b"))
	c.killNode(c.nodes[0])
	c.killNode(c.nodes[1])
	// The peers can publish the counter while they stop.
	disk, _, err := c.meta.Store.GetLogDisk(t.Context(), n.name)
	require.NoError(t, err)
	require.NoError(t, c.meta.Store.RegisterLogDisk(t.Context(), registration, disk, disk, 0))
	c.startNode(n)
	require.EqualValues(t, 1, c.waitForDiskGeneration(n))
	return c, n
}

func TestReturningPeerReportsAnOldDisk(t *testing.T) {
	c, n := startOldDiskWithoutWitnesses(t)
	c.requireExitWhenPeersReturn(n)
}

func TestReturningPeerReportsAnOldDiskAfterARestart(t *testing.T) {
	c, n := startOldDiskWithoutWitnesses(t)
	c.stopNode(n)
	// These writes take the disk's counter past any that a peer has recorded.
	store, err := logstore.Open(logstore.Config{Directory: filepath.Join(n.directory, walDirectoryName), FileSize: int64(c.config.FileSize), CacheBytes: int64(c.config.CacheSize)})
	require.NoError(t, err)
	for range 100 {
		store.SetMetadata(store.GetMetadata())
		require.NoError(t, store.Sync())
	}
	require.NoError(t, store.Close())
	c.startNode(n)
	require.EqualValues(t, 1, c.waitForDiskGeneration(n))
	c.requireExitWhenPeersReturn(n)
}

func TestConfirmedStartIsNotCheckedAgain(t *testing.T) {
	c := startTestCluster(t, 3, func(config *Config) { config.PeerGracePeriod = time.Second })
	collection := c.createCollection(1, 1)
	c.appendWrite(collection, newWrite(0, "a"))
	n := c.nodes[2]
	for _, other := range c.nodes {
		c.killNode(other)
	}
	c.startNode(n)
	require.EqualValues(t, 1, c.waitForDiskGeneration(n))
	c.startNode(c.nodes[0])
	c.appendWrite(collection, newWrite(0, "b"))
	c.appendWrite(collection, newWrite(0, "c"))
	c.killNode(n)
	c.startNode(n)
	require.EqualValues(t, 1, c.waitForDiskGeneration(n))
	c.appendWrite(collection, newWrite(0, "d"))
}

func (c *testCluster) requireExitWhenPeersReturn(n *testNode) {
	c.startNode(c.nodes[0])
	c.startNode(c.nodes[1])
	c.waitUntil(n.name+" exits", func() bool { return len(n.result) > 0 })
	err := <-n.result
	n.result <- nil // The cleanup reads the result too.
	require.ErrorContains(c.t, err, "may have lost acknowledged writes")
}

func TestDiskOfAnotherNodeIsRefused(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	c.appendWrite(c.createCollection(1, 1), newWrite(0, "a"))
	c.stopNode(c.nodes[0])
	runtime := c.openRuntime("other", "log", c.nodes[0].directory)
	defer runtime.Close()
	require.ErrorContains(t, Run(c.newContext(), runtime, c.config), `belongs to node "log-0"`)
}

func isAnyGroup(shard.GroupID) bool { return true }

func TestQuarantineKeepsTheOnlyCopyOfAGroup(t *testing.T) {
	directory, isFirstGroupPlaced := t.TempDir(), true
	var paths []string
	// commitIndexes is indexed by group.
	quarantine := func(commitIndexes ...uint64) (remaining []string) {
		store, err := logstore.Open(logstore.Config{Directory: filepath.Join(directory, walDirectoryName), FileSize: 1 << 20})
		require.NoError(t, err)
		for index, commitIndex := range commitIndexes {
			storage, err := store.CreateGroup(shard.GroupID{Collection: 1, Index: uint32(index)}, 1, nil)
			require.NoError(t, err)
			store.Append([]logstore.Update{{Group: storage, HardState: logstore.HardState{Term: 1, Commit: commitIndex}}}, nil)
		}
		require.NoError(t, store.Close())
		path, err := quarantineWAL(directory, time.Unix(int64(len(paths)), 0), func(id shard.GroupID) bool { return id.Index > 0 || isFirstGroupPlaced })
		require.NoError(t, err)
		paths = append(paths, path)
		remaining, err = filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		return remaining
	}
	quarantine(5, 5)
	quarantine(0, 6)
	remaining := quarantine(0, 7)
	require.Equal(t, []string{paths[0], paths[2]}, remaining)
	remaining = quarantine()
	require.Equal(t, []string{paths[0], paths[2], paths[3]}, remaining)
	isFirstGroupPlaced = false
	remaining = quarantine(0, 8)
	require.Equal(t, paths[3:], remaining)
}

func TestRestartedLeaderKnowsTheCheckpointBeforeItsFirstWrite(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	collection, n := c.createCollection(1, 1), c.nodes[0]
	c.appendWrite(collection, newWrite(0, "a"))
	c.stopNode(n)
	c.advanceCheckpoint(collection, 0, 2)
	// The delay lets a write precede the first response to the watch of the manifests.
	c.startNode(n, faults.Rule{Point: faults.NetworkSend, Subject: c.meta.Endpoints[0], Action: faults.Delay, Delay: 300 * time.Millisecond})
	ctx, cancel := context.WithCancel(c.newContext())
	defer cancel()
	results := make(chan logclient.AppendResult, 1)
	go func() { results <- c.client.Append(ctx, collection, []logclient.Write{newWrite(0, "b")})[0] }()
	c.waitUntilReady(n)
	time.Sleep(time.Second)
	cancel()
	require.NotNil(t, (<-results).Err, "position 2 was assigned despite checkpoint 2")
}

func TestQuarantineKeepsNewestDirectories(t *testing.T) {
	directory := t.TempDir()
	var paths []string
	for index := range int64(4) {
		require.NoError(t, os.Mkdir(filepath.Join(directory, walDirectoryName), 0o700))
		path, err := quarantineWAL(directory, time.Unix(index, 0), isAnyGroup)
		require.NoError(t, err)
		paths = append(paths, path)
	}
	remaining, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Equal(t, paths[2:], remaining)
}

// A collection that is created or recovered while log nodes are down is placed only after they return.
func TestNewDisksFoundACollectionThatWasNotYetPlaced(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection := c.createUnplacedCollection(1, 1)
	for _, n := range c.nodes[1:] {
		c.killNode(n)
		n.directory = filepath.Join(n.directory, "empty")
		c.startNode(n)
		c.waitUntilReady(n)
	}
	c.placeCollection(collection)
	require.EqualValues(t, 1, c.appendWrite(collection, newWrite(0, "a")))
}

// After a power loss, every node may start before its volume is mounted.
func TestDisksAreReinstatedAfterAStartWithoutThem(t *testing.T) {
	c := startTestCluster(t, 3, func(config *Config) { config.PeerGracePeriod = time.Second })
	collection := c.createCollection(1, 1)
	c.appendWrite(collection, newWrite(0, "a"))
	restartNodes := func(expectedGeneration float64, getDirectory func(current string) string) {
		for _, n := range c.nodes {
			c.killNode(n)
		}
		for _, n := range c.nodes {
			n.directory = getDirectory(n.directory)
			c.startNode(n)
		}
		for _, n := range c.nodes {
			require.Equal(t, expectedGeneration, c.waitForDiskGeneration(n))
		}
	}
	for round, name := range []string{"first", "second"} {
		restartNodes(float64(2+round), func(current string) string { return filepath.Join(current, name) })
		restartNodes(1, filepath.Dir)
		require.EqualValues(t, 2+round, c.appendWrite(collection, newWrite(0, name)))
	}
	c.requireKeys(c.subscribe(collection, 0, 0), "a", "first", "second")
}

func TestOldCopyOfAReplacedDiskIsNotReinstated(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection := c.createCollection(1, 1)
	c.readHeads(collection)
	n := c.nodes[2]
	c.rollBackDisk(n, func() { c.appendWrite(collection, newWrite(0, "a")) })
	oldCopy := n.directory
	for index, directory := range []string{filepath.Join(oldCopy, "empty"), oldCopy} {
		n.directory = directory
		c.startNode(n)
		require.EqualValues(t, 2+index, c.waitForDiskGeneration(n))
		c.stopNode(n)
	}
}

func (c *testCluster) waitForDiskGeneration(n *testNode) float64 {
	c.waitUntil("the disk check ends", func() bool { return c.getMetric(n, "veclog_log_disk_generation") > 0 })
	return c.getMetric(n, "veclog_log_disk_generation")
}
