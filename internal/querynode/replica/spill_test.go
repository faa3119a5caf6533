package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// newChunkedModel returns a model whose replica has a frozen chunk for each of rowCounts.
func newChunkedModel(t *testing.T, rowCounts ...int) *model {
	m := newModel(2, 6, 0)
	for _, rowCount := range rowCounts {
		for range rowCount {
			index := int(m.log.Head())
			m.log.Append(m.newInsert(index, index, index))
		}
		m.applyRecords(t, rowCount)
		m.replica.FreezeActiveChunk()
	}
	return m
}

func (m *model) countSources() int {
	views := []replica.View{m.replica.AcquireView()}
	defer replica.ReleaseAll(views)
	var sources replica.SourceList
	sources.Reset(views)
	return len(sources.Sources)
}

func TestSpillMergesChunksAcrossAnyHandoff(t *testing.T) {
	for sealedCount, expectedSourceCount := range []int{1, 2, 2, 2, 2, 2, 1} {
		m := newChunkedModel(t, 2, 2, 2)
		chunks := m.replica.RetainFrozenChunks(1 << 20)
		if m.sealRecords(t, sealedCount); sealedCount > 0 {
			require.NoError(t, m.installManifest(t, m.getLatestManifest()))
		}
		m.allocator.SpillChunks(m.replica, chunks)
		m.checkReplica(t)
		require.Zero(t, m.replica.GetStatistics().ResidentBytes)
		require.Equal(t, expectedSourceCount, m.countSources(), "%d rows are sealed", sealedCount)
	}
}

func TestSpillOfEarlierReplicaNeedsMatchingBoundaries(t *testing.T) {
	for _, test := range []struct {
		rowCounts []int
		isSpilled bool
	}{{[]int{2, 1, 1, 2}, true}, {[]int{1, 3, 2}, false}, {[]int{2, 3, 1}, false}, {[]int{2, 1}, false}} {
		earlier, current := newChunkedModel(t, 2, 2), newChunkedModel(t, test.rowCounts...)
		current.allocator.SpillChunks(current.replica, earlier.replica.RetainFrozenChunks(1 << 20)[1:])
		require.Equal(t, test.isSpilled, current.replica.IsSpilled(3), "row counts %v", test.rowCounts)
		// The next spill must not merge the chunks on both sides of a spilled one.
		current.allocator.SpillChunks(current.replica, current.replica.RetainFrozenChunks(1<<20))
		current.checkReplica(t)
	}
}
