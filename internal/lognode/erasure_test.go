package lognode

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestExpiredQuarantineIsDeletedOnlyIfItsGroupsHaveAQuorum(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	c.appendWrite(c.createCollection(1, 1), newWrite(0, "a"))
	quarantineNodes := func(nodes ...*testNode) (path string) {
		for _, n := range nodes {
			c.killNode(n)
		}
		for _, n := range nodes {
			var err error
			path, err = quarantineWAL(n.directory, time.Now().Add(-quarantineRetention), isAnyGroup)
			require.NoError(t, err)
			c.startNode(n)
		}
		return path
	}
	path := quarantineNodes(c.nodes[0])
	c.waitUntil("the quarantined WAL is deleted", func() bool {
		_, err := os.Stat(path)
		return os.IsNotExist(err)
	})

	path = quarantineNodes(c.nodes[1:]...)
	time.Sleep(quarantineCheckInterval + 2*time.Second)
	require.DirExists(t, path)
}

// The coordinator also starts a move for a group without a quorum, such as after `veclog drain`.
func TestExpiredQuarantineOutlastsAnUnfinishedMove(t *testing.T) {
	c := startTestCluster(t, 4, nil)
	collection, source, target := c.createCollection(1, 1), c.nodes[0], c.nodes[3]
	c.appendWrite(collection, newWrite(0, "a"))
	for _, n := range c.nodes[:3] {
		c.killNode(n)
	}
	state, err := c.meta.Catalog.Sync(c.newContext())
	require.NoError(t, err)
	placement := state.Placements[collection.Id].CloneVT()
	placement.Groups[0].Nodes[0], placement.Groups[0].Move = target.name, &metapb.Move{Source: source.name, Target: target.name}
	c.meta.PutPlacement(t, collection.Id, placement)
	path, err := quarantineWAL(source.directory, time.Now().Add(-quarantineRetention), isAnyGroup)
	require.NoError(t, err)
	c.startNode(source)
	c.waitForDiskGeneration(source)
	time.Sleep(quarantineCheckInterval + 2*time.Second)
	require.DirExists(t, path)
}

func TestIdleNodeReplacesOverdueFilesAfterItsStart(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	n := c.nodes[0]
	c.waitForDiskGeneration(n)
	c.killNode(n)
	paths, err := filepath.Glob(filepath.Join(n.directory, walDirectoryName, "*.wal"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	erasureTime := time.Now().Add(-48 * time.Hour)
	require.NoError(t, os.Chtimes(filepath.Join(n.directory, erasureFileName), erasureTime, erasureTime))
	c.startNode(n)
	c.waitUntil("the first WAL file is deleted", func() bool {
		_, err := os.Stat(paths[0])
		return os.IsNotExist(err)
	})
}

func TestErasureKeepsItsAgeAfterTheWallClockIsSetBack(t *testing.T) {
	const age, step = 11 * time.Hour, 10 * time.Hour
	file := &erasureTimeFile{directory: t.TempDir(), logger: slog.Default()}
	file.setTime(time.Now().Add(-age))
	// To the next process, a clock that was set back looks like files whose times were advanced.
	for _, name := range []string{erasureFileName, clockFileName} {
		info, err := os.Stat(filepath.Join(file.directory, name))
		require.NoError(t, err)
		require.NoError(t, file.setModificationTime(name, info.ModTime().Add(step)))
	}
	for range 2 {
		require.InDelta(t, age, time.Since(file.loadTime()), float64(time.Hour))
	}
}
