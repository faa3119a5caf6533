package termindex

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func TestFilesOfAnotherLogHistoryAreNotUsed(t *testing.T) {
	var branchID atomic.Uint32
	branchID.Store(7)
	f := newFixture(t, 1, func(n *Node) {
		useSmallFiles(n)
		n.ReadBranches = func(context.Context, *metapb.Collection, map[uint32][]uint64) (map[uint32]logclient.Branches, error) {
			// A shard that did not wait for this answer would be read first.
			time.Sleep(50 * time.Millisecond)
			return map[uint32]logclient.Branches{0: {Head: 100, BranchIDs: []uint32{branchID.Load()}}}, nil
		}
	})
	f.requireIndexed(colorFilter)
	f.writeColors(0, 100, "red")
	f.saveState()

	// The cluster returns to an empty shard and writes other rows, while the node keeps its files.
	f.stopNode()
	directory := f.directory
	f.directory, f.shards[0] = t.TempDir(), &testShard{log: newLog(), objects: map[manifest.SegmentID][]byte{}}
	f.startNode()
	f.writeColors(0, 100, "blue")
	f.sealShard(f.shards[0], false)
	f.directory = directory
	branchID.Store(8)
	f.restartNode()
	isComplete, err := f.checkCurrentLookup(colorFilter)
	require.NoError(t, err)
	require.True(t, isComplete)
}
