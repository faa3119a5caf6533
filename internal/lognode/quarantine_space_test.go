package lognode

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/waltest"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// smallVolume is the real file system, with the free space of a volume that holds only directory.
type smallVolume struct {
	wal.OSFileSystem
	directory     string
	capacityBytes atomic.Int64
}

func (v *smallVolume) getUsedBytes() (usedBytes int64) {
	// The node removes and renames files meanwhile, which are skipped.
	_ = filepath.Walk(v.directory, func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			usedBytes += info.Size()
		}
		return nil
	})
	return usedBytes
}

func (v *smallVolume) GetSpace(string) (disk.Space, error) {
	capacityBytes := v.capacityBytes.Load()
	return disk.Space{FreeBytes: max(0, capacityBytes-v.getUsedBytes()), CapacityBytes: capacityBytes}, nil
}

func TestNodeCatchesUpAfterTheQuarantineOfAWALThatFillsItsVolume(t *testing.T) {
	// The reserve is a quarter of the volume, which exceeds freeBytes.
	const freeBytes, backlogBytes = 2 << 20, 12 << 20
	c := startTestCluster(t, 3, func(config *Config) { config.FileSize, config.RetentionTime = 256<<10, 0 })
	collection, follower := c.createUnsealedCollection(), c.nodes[2]
	c.appendWrite(collection, newWrite(0, "corrupted-key"))
	head := c.appendLargeRows(collection, backlogBytes)
	c.waitUntil("the follower has stored the backlog", func() bool { return c.getMetric(follower, "veclog_log_backlog_bytes") >= backlogBytes })
	c.stopNode(follower)
	volume := &smallVolume{directory: follower.directory}
	volume.capacityBytes.Store(volume.getUsedBytes() + freeBytes)
	follower.fileSystem = volume
	waltest.CorruptBytes(t, filepath.Join(follower.directory, walDirectoryName), []byte("corrupted-key"))
	c.advanceCheckpoint(collection, 0, head)
	c.waitForTruncation(c.findLeader(collection, 0), collection, 0)
	c.startNode(follower)
	require.EqualValues(t, 2, c.waitForDiskGeneration(follower))

	isReady := c.isReady(follower)
	for deadline := time.Now().Add(10 * time.Second); !isReady && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		isReady = c.isReady(follower)
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, isReady, "the node has not caught up, although the log is truncated")
	})

	// Only the space was missing.
	volume.capacityBytes.Add(backlogBytes)
	c.waitUntilReady(follower)
}
