package compaction

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func buildRow(key string, deleted bool) record.Row {
	if deleted {
		return record.Row{Key: []byte(key), Deleted: true}
	}
	return record.Row{Key: []byte(key), Vector: make([]byte, 4)}
}

func storeSeals(t require.TestingT, seals ...[]record.Row) (objects Store, m manifest.Manifest) {
	objects = NewStore(bucket.Shard{Store: objectstore.NewMemory(), Dimension: 1})
	return objects, appendSeals(t, objects, seals...)
}

func appendSeals(t require.TestingT, objects Store, seals ...[]record.Row) (m manifest.Manifest) {
	for _, rows := range seals {
		id := manifest.SegmentID{Start: m.Checkpoint, End: m.Checkpoint + uint64(len(rows))}
		entry, err := objects.CreateSegment(context.Background(), id, func(writer *segment.Writer) error {
			for index, row := range rows {
				require.NoError(t, writer.Append(id.Start+uint64(index)+1, row))
			}
			return nil
		})
		require.NoError(t, err)
		m = m.AppendSeal(entry)
	}
	return m
}

func TestSelectionMatchesNaiveRules(t *testing.T) {
	rowGenerator := rapid.Custom(func(t *rapid.T) record.Row {
		return buildRow(strings.Repeat("k", 1+20*rapid.IntRange(0, 15).Draw(t, "key")), rapid.Bool().Draw(t, "deleted"))
	})
	rapid.Check(t, func(t *rapid.T) {
		seals := rapid.SliceOfN(rapid.SliceOfN(rowGenerator, 1, 20), 1, 6).Draw(t, "seals")
		// The smaller disks hold no key file or only some.
		objects := newCountingStore(1, rapid.SampledFrom([]int64{0, 3000, 1 << 20}).Draw(t, "key_disk_size")).Store
		m := appendSeals(t, objects, seals...)
		if rapid.Bool().Draw(t, "is_new_owner") {
			objects.Keys.RemoveSegments(func(manifest.SegmentID) bool { return true })
		}
		job := Job{Segments: m.Segments, Exhaustive: rapid.Bool().Draw(t, "exhaustive"), MemoryLimit: rapid.Int64Range(100, 5000).Draw(t, "memory")}
		job.First = rapid.IntRange(0, len(seals)-1).Draw(t, "first")
		job.Limit = rapid.IntRange(job.First+1, len(seals)).Draw(t, "limit")

		rows, start, end := slices.Concat(seals...), m.Segments[job.First].Start, m.Segments[job.Limit-1].End
		if !job.Exhaustive {
			rows = rows[:end]
		}
		var expected, actual []uint64
		for index := start; index < end; index++ {
			hasKey := func(row record.Row) bool { return string(row.Key) == string(rows[index].Key) }
			needsTombstone := slices.ContainsFunc(rows[:start], hasKey) || !job.Exhaustive && start > 0
			if !slices.ContainsFunc(rows[index+1:], hasKey) && (!rows[index].Deleted || needsTombstone) {
				expected = append(expected, index+1)
			}
		}
		selection, err := job.SelectRows(t.Context(), objects)
		require.NoError(t, err)
		require.NoError(t, selection.VisitRows(t.Context(), objects, func(position uint64, row record.Row) error {
			require.Equal(t, rows[position-1].Key, row.Key)
			actual = append(actual, position)
			return nil
		}))
		require.Equal(t, expected, actual)
	})
}

func buildRows(format string, rowCount int) []record.Row {
	rows := make([]record.Row, rowCount)
	for index := range rows {
		rows[index] = buildRow(fmt.Sprintf(format, index), false)
	}
	return rows
}

func TestKeyTableStaysWithinItsLimitWithLongKeys(t *testing.T) {
	objects, m := storeSeals(t, buildRows("%0512d", 2000))
	table, keyCount := newKeyTable(100_000, m.Segments), 0
	for table.advancePartition() {
		require.NoError(t, table.loadPartition(t.Context(), objects, visitKeysWithoutSizes))
		require.LessOrEqual(t, table.getMemoryUsage(), int64(100_000))
		keyCount += len(table.entries)
	}
	require.Equal(t, 2000, keyCount)
}

func TestSpaceEstimateWeighsRowsBySize(t *testing.T) {
	const rowSize = 4 + 16 + 10
	large := buildRows("%010d", 200)
	for index := range large {
		large[index].Attributes = make([]byte, 16<<10)
	}
	objects, m := storeSeals(t, large, buildRows("%010d", 20_000))
	estimate, err := EstimateSpace(t.Context(), objects, m, RetainedTombstones{}, 1<<30)
	require.NoError(t, err)
	require.Equal(t, SpaceEstimate{LiveSize: 20_000 * rowSize, Expiry: m.Checkpoint + 4000, Rewrites: []Range{{0, 200}}}, estimate)

	sampled, err := EstimateSpace(t.Context(), objects, m, RetainedTombstones{}, 300_000)
	require.NoError(t, err)
	require.InEpsilon(t, estimate.LiveSize, sampled.LiveSize, 0.05)
	require.Equal(t, estimate.Rewrites, sampled.Rewrites)
}
