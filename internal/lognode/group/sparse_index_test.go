package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// buildTestIndex returns index entries of one shard at positions 10, 20, 30 and 40, with 100 bytes per position.
func buildTestIndex() []sparseIndexEntry {
	var sparseIndex []sparseIndexEntry
	for index := range int64(4) {
		sparseIndex = append(sparseIndex, sparseIndexEntry{appliedBytes: 1000 * index, shards: []shardOffset{{position: uint64(10 + 10*index), appliedBytes: 1000 * index}}})
	}
	return sparseIndex
}

func TestEstimateBacklog(t *testing.T) {
	for checkpoint, expected := range map[uint64]int64{0: 3000, 10: 3000, 25: 1500, 30: 1000, 40: 0, 99: 0} {
		require.Equal(t, expected, estimateBacklog(buildTestIndex(), 0, checkpoint), "checkpoint %d", checkpoint)
	}
}

func TestChooseTruncation(t *testing.T) {
	sparseIndex, now := buildTestIndex(), time.Now()
	require.Equal(t, 0, chooseTruncation(sparseIndex, now, 0, 0), "nothing is flushed")
	sparseIndex[1].flushedAt, sparseIndex[2].flushedAt = now.Add(-time.Minute), now
	require.Equal(t, 0, chooseTruncation(sparseIndex, now, 2000, time.Hour), "the margin covers all flushed entries")
	require.Equal(t, 1, chooseTruncation(sparseIndex, now, 1000, time.Hour), "the margin is limited by size")
	require.Equal(t, 1, chooseTruncation(sparseIndex, now, 2000, time.Minute), "the margin is limited by time")
	require.Equal(t, 2, chooseTruncation(sparseIndex, now, 0, 0), "unflushed entries stay")
}

func TestIndexEntryIsFlushedOnlyWhenEveryShardIs(t *testing.T) {
	m := &stateMachine{worker: &Worker{now: time.Now()}, shards: []*shardLog{{checkpoint: 9}, {checkpoint: 1}}}
	for _, heads := range [][2]uint64{{0, 0}, {5, 1}, {5, 2}, {9, 2}} {
		m.shards[0].head, m.shards[1].head = heads[0], heads[1]
		m.addIndexEntry()
	}
	m.stampFlushedEntries()
	require.Equal(t, 1, chooseTruncation(m.sparseIndex, m.worker.now, 0, 0))
}

func TestSparseIndexSizeFollowsBytesAndNotTime(t *testing.T) {
	const intervalBytes = 1000
	rapid.Check(t, func(t *rapid.T) {
		sparseIndex := []sparseIndexEntry{{}}
		steps := rapid.SliceOfN(rapid.OneOf(rapid.Int64Range(0, 3), rapid.Int64Range(0, intervalBytes)), 1, 20).Draw(t, "steps")
		for index := range uint64(2000) {
			appliedBytes := sparseIndex[len(sparseIndex)-1].appliedBytes + steps[index%uint64(len(steps))]
			sparseIndex = thinSparseIndex(append(sparseIndex, sparseIndexEntry{index: index + 1, appliedBytes: appliedBytes}), intervalBytes)
		}
		count := len(sparseIndex)
		require.LessOrEqual(t, int64(count), spareIndexEntryCount+2*sparseIndex[count-1].appliedBytes/intervalBytes)
		require.Equal(t, []uint64{0, 1999, 2000}, []uint64{sparseIndex[0].index, sparseIndex[count-2].index, sparseIndex[count-1].index})
		for index := range count - 1 {
			require.LessOrEqual(t, sparseIndex[index+1].appliedBytes-sparseIndex[index].appliedBytes, int64(intervalBytes))
		}
	})
}
