package lognode

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/waltest"
)

// startClusterOnFileSystems starts one node for each file system.
func startClusterOnFileSystems(t *testing.T, fileSize node.ByteSize, fileSystems ...*crashfs.FileSystem) *testCluster {
	c := startTestCluster(t, 0, func(config *Config) { config.FileSize, config.RetentionTime = fileSize, 0 })
	c.startNodesOnFileSystems(fileSystems...)
	return c
}

func (c *testCluster) startNodesOnFileSystems(fileSystems ...*crashfs.FileSystem) {
	t := c.t
	for index, fileSystem := range fileSystems {
		n := &testNode{name: fmt.Sprintf("log-%d", index), directory: t.TempDir(), fileSystem: fileSystem}
		c.nodes = append(c.nodes, n)
		t.Cleanup(func() { c.killNode(n) })
		c.startNode(n)
	}
	for _, n := range c.nodes {
		c.waitUntilReady(n)
	}
}

func TestPowerLossOnAllReplicasKeepsAcknowledgedRows(t *testing.T) {
	fileSystems := []*crashfs.FileSystem{crashfs.New(), crashfs.New(), crashfs.New()}
	c := startClusterOnFileSystems(t, 32<<10, fileSystems...)
	load := c.startWorkload(c.createCollection(6, 3))
	random := rand.New(rand.NewPCG(1, 0))
	for round := range 8 {
		// Slow syncs make it likely that the power loss finds unsynced writes, or an early acknowledgement.
		for _, n := range c.nodes {
			n.runtime.Faults.SetRules(faults.Rule{Point: wal.FaultPointSync, Action: faults.Delay, Delay: 5 * time.Millisecond})
		}
		load.waitForProgress()
		for _, fileSystem := range fileSystems {
			fileSystem.LosePowerAfter(round % 2 * random.IntN(10))
		}
		time.Sleep(time.Duration(random.IntN(30)) * time.Millisecond)
		for index, n := range c.nodes {
			fileSystems[index] = fileSystems[index].Crash(random, []float64{0, 0.5, 0.9}[round%3])
			n.fileSystem = fileSystems[index]
		}
		for _, n := range c.nodes {
			c.killNode(n)
		}
		for _, n := range c.nodes {
			c.startNode(n)
		}
	}
	load.verifyHistory()
}

// appendUntilRefused writes about 6 MB/s, so that a 16 MiB reserve lasts for many samples of the free space.
func (c *testCluster) appendUntilRefused(collection *metapb.Collection, shardIndex uint32) *logclient.AppendError {
	for ; ; time.Sleep(10 * time.Millisecond) {
		if err := c.tryAppend(collection, newLargeWrite(shardIndex, "key")).Err; err != nil {
			require.Equal(c.t, logpb.Code_CODE_OVERLOADED, err.Code, err.Message)
			return err
		}
	}
}

func requireFreeSpace(t *testing.T, fileSystem *crashfs.FileSystem, minFreeBytes int64) {
	space, err := fileSystem.GetSpace("")
	require.NoError(t, err)
	require.Greater(t, space.FreeBytes, minFreeBytes)
}

func TestStallOnSharedDiskEndsInRefusals(t *testing.T) {
	shared := crashfs.New()
	shared.SetCapacity(64 << 20)
	c := startClusterOnFileSystems(t, 256<<10, shared, shared, shared)
	collection := c.createCollection(2, 2)
	require.Contains(t, c.appendUntilRefused(collection, 0).Message, "disk-reserve")
	requireFreeSpace(t, shared, 8<<20)
	deletion := newWrite(0)
	deletion.Rows = []record.Row{{Key: []byte("key"), Deleted: true}}
	head := c.appendWrite(collection, deletion)
	require.Greater(t, head, uint64(150), "most of the disk must be usable")

	c.advanceCheckpoint(collection, 0, head)
	c.waitUntil("inserts are admitted", func() bool { return c.tryAppend(collection, newLargeWrite(0, "key")).Err == nil })
}

// The simulation has a test of the same name, but no WAL files and no probes over sockets.
func TestSmallDiskLosesLeadershipAndStopsOnlyAStalledShard(t *testing.T) {
	small := crashfs.New()
	small.SetCapacity(64 << 20)
	c := startClusterOnFileSystems(t, 256<<10, small, crashfs.New(), crashfs.New())
	collection := c.createCollection(1, 1)
	c.waitUntil("log-0 leads", func() bool { return c.findLeader(collection, 0) == c.nodes[0] })

	small.SetCapacity(15 << 20) // Another program has taken the rest. The reserve is 16 MiB.
	c.waitUntil("log-0 gives up leadership", func() bool { return c.findLeader(collection, 0) != c.nodes[0] })
	// After a probe timeout, which a loaded machine can cause, any voter may win the election. log-0 then refuses
	// inserts until it has transferred the group again.
	appendOnOtherLeader := func() (err *logclient.AppendError) {
		c.waitUntil("a leader other than log-0 answers", func() bool {
			if err = c.tryAppend(collection, newWrite(0, "key")).Err; err == nil || !strings.Contains(err.Message, "log node log-0") {
				return true
			}
			require.True(t, slices.ContainsFunc(c.nodes, func(n *testNode) bool { return c.getMetric(n, "veclog_log_peer_failures_total") > 0 }),
				"log-0 leads again although no peer has failed: %s", err.Message)
			return false
		})
		return err
	}
	require.Nil(t, appendOnOtherLeader())
	var refusal *logclient.AppendError
	c.waitUntil("the overdue checkpoint causes a refusal", func() bool {
		time.Sleep(100 * time.Millisecond)
		refusal = appendOnOtherLeader()
		return refusal != nil
	})
	require.Contains(t, refusal.Message, "free disk space of a log replica")
	requireFreeSpace(t, small, 8<<20)

	c.advanceCheckpoint(collection, 0, c.readHeads(collection)[0])
	c.waitUntil("inserts are admitted", func() bool { return c.tryAppend(collection, newWrite(0, "key")).Err == nil })
}

func TestCorruptEntryStopsTheNodeAndIsQuarantinedAtRestart(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection := c.createCollection(1, 1)
	leader, lagging := c.nodes[0], c.nodes[2]
	c.waitUntil("log-0 leads", func() bool { return c.findLeader(collection, 0) == leader })
	c.stopNode(lagging)
	c.appendWrite(collection, newWrite(0, "corrupted-key"))
	// These writes evict the first one from the cache.
	var head uint64
	for size := 0; size < 2*int(c.config.CacheSize); {
		write := newLargeWrite(0, "key")
		head, size = c.appendWrite(collection, write), size+write.EncodedSize()
	}
	waltest.CorruptBytes(t, filepath.Join(leader.directory, walDirectoryName), []byte("corrupted-key"))

	// Only log-0 can now win an election, and it must read the entry for its follower.
	c.stopNode(c.nodes[1])
	c.startNode(lagging)
	c.waitUntil("log-0 stops", func() bool { return len(leader.result) > 0 })
	require.ErrorIs(t, <-leader.result, wal.ErrCorrupt)
	leader.runtime.Close()
	c.startNode(c.nodes[1])
	c.startNode(leader)
	require.EqualValues(t, 2, c.waitForDiskGeneration(leader))
	require.Equal(t, []uint64{head}, c.readHeads(collection))
}
