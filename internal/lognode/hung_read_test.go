package lognode

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// hangingFileSystem blocks reads from the time that isHung is set until the end of hangContext.
type hangingFileSystem struct {
	wal.OSFileSystem
	isHung, hasBlockedRead atomic.Bool
	hangContext            context.Context
}

type hangingFile struct {
	wal.File
	fileSystem *hangingFileSystem
}

func (s *hangingFileSystem) OpenFile(path string) (wal.File, error) {
	file, err := s.OSFileSystem.OpenFile(path)
	return hangingFile{file, s}, err
}

func (f hangingFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.fileSystem.isHung.Load() {
		f.fileSystem.hasBlockedRead.Store(true)
		<-f.fileSystem.hangContext.Done()
	}
	return f.File.ReadAt(data, offset)
}

// The leader's worker blocks when it reads a follower's backlog, and can then give a restarted node no report.
func TestNodeRestartsBesideAPeerWhoseReadsHang(t *testing.T) {
	c := startTestCluster(t, 3, func(config *Config) { config.CacheSize = 1 << 20 })
	hung, restarted, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	hangContext, endHang := context.WithCancel(t.Context())
	defer endHang()
	fileSystem := &hangingFileSystem{hangContext: hangContext}
	c.stopNode(hung)
	hung.fileSystem = fileSystem
	c.startNode(hung)
	collection := c.createCollection(1, 1)
	c.appendWrite(collection, newWrite(0, "first"))
	c.stopNode(lagging)
	for range 100 {
		c.appendWrite(collection, newLargeWrite(0, "backlog"))
	}
	c.waitUntil("the preferred node leads", func() bool { return c.findLeader(collection, 0) == hung })
	c.stopNode(restarted)
	fileSystem.isHung.Store(true)
	c.startNode(lagging)
	c.waitUntil("the leader reads the backlog", fileSystem.hasBlockedRead.Load)
	c.startNode(restarted)
	c.waitUntil("the hung node is excluded", func() bool {
		records, _, err := c.meta.Store.RecordLogStart(c.newContext())
		require.NoError(t, err)
		return slices.Contains(records[restarted.name].GetExcludedNodes(), hung.name) && len(records[restarted.name].UncoveredGroups) == 0
	})

	// Without the meta nodes, the node records no clean stop.
	restarted.runtime.Faults.SetRules(faults.Rule{Point: faults.NetworkSend, Action: faults.Fail})
	c.stopNode(restarted)
	c.startNode(restarted)
	head := c.appendWrite(collection, newWrite(0, "last"))
	endHang()
	c.waitUntilReady(hung)
	c.stopNode(lagging)
	require.Equal(t, []uint64{head}, c.readHeads(collection))
}
