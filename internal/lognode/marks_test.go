package lognode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// buildTestMarks returns marks of one shard at positions 10, 20, 30 and 40, with 100 bytes per position.
func buildTestMarks() []mark {
	var marks []mark
	for index := range int64(4) {
		marks = append(marks, mark{appliedBytes: 1000 * index, shards: []shardMark{{position: uint64(10 + 10*index), appliedBytes: 1000 * index}}})
	}
	return marks
}

func TestEstimateBacklog(t *testing.T) {
	for checkpoint, expected := range map[uint64]int64{0: 3000, 10: 3000, 25: 1500, 30: 1000, 40: 0, 99: 0} {
		require.Equal(t, expected, estimateBacklog(buildTestMarks(), 0, checkpoint), "checkpoint %d", checkpoint)
	}
}

func TestChooseTruncation(t *testing.T) {
	marks, now := buildTestMarks(), time.Now()
	require.Equal(t, 0, chooseTruncation(marks, now, 0, 0), "nothing is flushed")
	marks[1].flushedAt, marks[2].flushedAt = now.Add(-time.Minute), now
	require.Equal(t, 0, chooseTruncation(marks, now, 2000, time.Hour), "the margin covers all flushed entries")
	require.Equal(t, 1, chooseTruncation(marks, now, 1000, time.Hour), "the margin is limited by size")
	require.Equal(t, 1, chooseTruncation(marks, now, 2000, time.Minute), "the margin is limited by time")
	require.Equal(t, 2, chooseTruncation(marks, now, 0, 0), "unflushed entries stay")
}

func TestMarkIsFlushedOnlyWhenEveryShardIs(t *testing.T) {
	g := &group{worker: &worker{now: time.Now()}, shards: []*shardLog{{checkpoint: 9}, {checkpoint: 1}}}
	for _, heads := range [][2]uint64{{0, 0}, {5, 1}, {5, 2}, {9, 2}} {
		g.shards[0].head, g.shards[1].head = heads[0], heads[1]
		g.addMark()
	}
	g.stampFlushedMarks()
	require.Equal(t, 1, chooseTruncation(g.marks, g.worker.now, 0, 0))
}

func TestMarkCountFollowsBytesAndNotTime(t *testing.T) {
	const markBytes = 1000
	rapid.Check(t, func(t *rapid.T) {
		marks := []mark{{}}
		steps := rapid.SliceOfN(rapid.OneOf(rapid.Int64Range(0, 3), rapid.Int64Range(0, markBytes)), 1, 20).Draw(t, "steps")
		for index := range uint64(2000) {
			appliedBytes := marks[len(marks)-1].appliedBytes + steps[index%uint64(len(steps))]
			marks = thinMarks(append(marks, mark{index: index + 1, appliedBytes: appliedBytes}), markBytes)
		}
		count := len(marks)
		require.LessOrEqual(t, int64(count), spareMarkCount+2*marks[count-1].appliedBytes/markBytes)
		require.Equal(t, []uint64{0, 1999, 2000}, []uint64{marks[0].index, marks[count-2].index, marks[count-1].index})
		for index := range count - 1 {
			require.LessOrEqual(t, marks[index+1].appliedBytes-marks[index].appliedBytes, int64(markBytes))
		}
	})
}
