// Package compaction chooses adjacent segments to merge, finds the rows that a merge must keep, and
// writes them, all within a fixed amount of memory. journal/compaction.md compares the alternatives.
package compaction

import (
	"context"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

// Window selects the adjacent segments [First, Limit) of a manifest.
type Window struct{ First, Limit int }

// Job describes one merge.
type Job struct {
	// Segments are all segments of a committed manifest. Window selects the inputs.
	Segments []manifest.Segment
	Window
	// Exhaustive makes the job read the keys of the other segments too. It then also drops rows that
	// later segments supersede, and tombstones whose key no earlier segment holds.
	Exhaustive bool
	// Unreadable lists other segments whose keys an exhaustive job does not read. It keeps the rows that they may need or supersede.
	Unreadable []manifest.SegmentID
	// MemoryLimit bounds the key table, in bytes. More keys take more passes.
	MemoryLimit int64
	Retained    RetainedTombstones
}

// RetainedTombstones selects the tombstones that stay unless a later write supersedes them. The zero value selects none.
type RetainedTombstones struct {
	HasRetention bool
	// ExpiredPosition is the last position that the retention no longer covers.
	ExpiredPosition uint64
}

// SelectRetainedTombstones returns the tombstones that retention, which is zero for none, covers according to ages.
func SelectRetainedTombstones(ages []manifest.PositionAge, retention time.Duration) RetainedTombstones {
	if retention == 0 {
		return RetainedTombstones{}
	}
	return RetainedTombstones{HasRetention: true, ExpiredPosition: manifest.FindExpiredPosition(ages, retention)}
}

// keepsEntry reports whether entry is a row or a retained tombstone.
func (r RetainedTombstones) keepsEntry(entry keyEntry) bool {
	return !entry.deleted || r.HasRetention && entry.position > r.ExpiredPosition
}

// CanDropTombstones reports whether the job can know that no earlier segment holds the key of a tombstone.
func (j Job) CanDropTombstones() bool {
	return (j.Exhaustive || j.First == 0) && !slices.ContainsFunc(j.Segments[:j.First], j.IsUnreadable)
}

// GetInputs returns the segments to merge.
func (j Job) GetInputs() []manifest.Segment { return j.Segments[j.First:j.Limit] }

// IsUnreadable reports whether Unreadable lists entry.
func (j Job) IsUnreadable(entry manifest.Segment) bool {
	return slices.Contains(j.Unreadable, entry.SegmentID)
}

// Selection is the set of input rows that a job keeps.
type Selection struct {
	inputs []manifest.Segment
	// rows is indexed by row number, counted through all inputs.
	rows *bitset.BitSet
	// DroppedTombstonePosition is the highest position of an omitted tombstone that is not known to be superseded, or 0.
	DroppedTombstonePosition uint64
}

// SelectRows keeps the last input row of each key, unless it is known to be superseded, or is a
// tombstone that is not retained and no earlier segment holds its key. It reads only keys.
func (j Job) SelectRows(ctx context.Context, store Store) (Selection, error) {
	selection := Selection{inputs: j.GetInputs(), rows: bitset.New(uint(SumRowCounts(j.GetInputs())))}
	table := newKeyTable(j.MemoryLimit, selection.inputs)
	for table.advancePartition() {
		if err := table.loadPartition(ctx, store, visitKeysWithoutSizes); err != nil {
			return Selection{}, err
		}
		if j.Exhaustive {
			if err := j.markKeysOfOtherSegments(ctx, store, table); err != nil {
				return Selection{}, err
			}
		}
		earlierKeysUnknown := !j.CanDropTombstones()
		for _, entry := range table.entries {
			switch {
			case entry.inLaterSegment:
			case j.Retained.keepsEntry(entry) || entry.inEarlierSegment || earlierKeysUnknown:
				selection.rows.Set(entry.rowNumber)
			default:
				selection.DroppedTombstonePosition = max(selection.DroppedTombstonePosition, entry.position)
			}
		}
	}
	return selection, nil
}

func (j Job) markKeysOfOtherSegments(ctx context.Context, store Store, table *keyTable) error {
	err := table.markKeys(ctx, store, slices.DeleteFunc(slices.Clone(j.Segments[j.Limit:]), j.IsUnreadable), func(entry *keyEntry) { entry.inLaterSegment = true })
	if err != nil || !table.hasDroppableTombstone(j.Retained) || !j.CanDropTombstones() {
		return err
	}
	return table.markKeys(ctx, store, j.Segments[:j.First], func(entry *keyEntry) { entry.inEarlierSegment = true })
}

// RowCount returns the number of selected rows.
func (s Selection) RowCount() int64 { return int64(s.rows.Count()) }

// SplitByInput returns the part of s in each of its inputs.
func (s Selection) SplitByInput() (parts []Selection) {
	var start uint
	for index, entry := range s.inputs {
		end := start + uint(entry.RowCount)
		part := Selection{inputs: s.inputs[index : index+1], rows: bitset.New(uint(entry.RowCount))}
		for row, found := s.rows.NextSet(start); found && row < end; row, found = s.rows.NextSet(row + 1) {
			part.rows.Set(row - start)
		}
		parts, start = append(parts, part), end
	}
	return parts
}

// VisitRows streams the selected rows in position order. A row is valid only during its call.
func (s Selection) VisitRows(ctx context.Context, store Store, visit func(position uint64, row record.Row) error) error {
	// An input without a selected row is not read.
	var inputs []manifest.Segment
	var rowNumbers []uint
	var end uint
	for _, entry := range s.inputs {
		start := end
		end += uint(entry.RowCount)
		if next, found := s.rows.NextSet(start); found && next < end {
			inputs, rowNumbers = append(inputs, entry), append(rowNumbers, start)
		}
	}
	return store.VisitBatches(ctx, inputs, func(index int, batch *segment.Batch) error {
		for row, position := range batch.Positions {
			if s.rows.Test(rowNumbers[index]) {
				if err := visit(position, batch.GetRow(row)); err != nil {
					return err
				}
			}
			rowNumbers[index]++
		}
		return nil
	})
}

// SumSizes returns the total size of segments in bytes.
func SumSizes(segments []manifest.Segment) (size int64) {
	for _, entry := range segments {
		size += entry.Size
	}
	return size
}

// SumRowCounts returns the total number of rows in segments.
func SumRowCounts(segments []manifest.Segment) (rowCount int64) {
	for _, entry := range segments {
		rowCount += entry.RowCount
	}
	return rowCount
}
