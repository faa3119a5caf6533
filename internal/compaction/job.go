// Package compaction chooses adjacent segments to merge, finds the rows that a merge must keep, and
// writes them, all within a fixed amount of memory. journal/compaction.md compares the alternatives.
package compaction

import (
	"context"
	"errors"
	"fmt"

	"github.com/bits-and-blooms/bitset"

	"github.com/gunnarsen-visual/veclog/internal/bucket"
	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/record"
	"github.com/gunnarsen-visual/veclog/internal/segment"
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
	// MemoryLimit bounds the key table, in bytes. More keys take more passes.
	MemoryLimit int64
}

// GetInputs returns the segments to merge.
func (j Job) GetInputs() []manifest.Segment { return j.Segments[j.First:j.Limit] }

// DamagedSegmentError reports that a segment is absent or corrupt.
type DamagedSegmentError struct {
	Segment manifest.SegmentID
	Err     error
}

func (e *DamagedSegmentError) Error() string {
	return fmt.Sprintf("%s: %v", e.Segment.GetName(), e.Err)
}

func (e *DamagedSegmentError) Unwrap() error { return e.Err }

// Selection is the set of input rows that a job keeps.
type Selection struct {
	inputs []manifest.Segment
	// rows is indexed by row number, counted through all inputs.
	rows *bitset.BitSet
}

// SelectRows keeps the last input row of each key, unless it is known to be superseded, or is a
// tombstone and no earlier segment holds its key. It reads only keys.
func (j Job) SelectRows(ctx context.Context, objects bucket.Shard) (Selection, error) {
	selection := Selection{inputs: j.GetInputs(), rows: bitset.New(uint(SumRowCounts(j.GetInputs())))}
	table := newKeyTable(j.MemoryLimit, selection.inputs)
	for table.advancePartition() {
		if err := table.loadPartition(ctx, objects, visitKeysWithoutSizes); err != nil {
			return Selection{}, err
		}
		if j.Exhaustive {
			if err := j.markKeysOfOtherSegments(ctx, objects, table); err != nil {
				return Selection{}, err
			}
		}
		earlierKeysUnknown := !j.Exhaustive && j.First > 0
		for _, entry := range table.entries {
			if !entry.inLaterSegment && (!entry.deleted || entry.inEarlierSegment || earlierKeysUnknown) {
				selection.rows.Set(entry.rowNumber)
			}
		}
	}
	return selection, nil
}

func (j Job) markKeysOfOtherSegments(ctx context.Context, objects bucket.Shard, table *keyTable) error {
	err := table.markKeys(ctx, objects, j.Segments[j.Limit:], func(entry *keyEntry) { entry.inLaterSegment = true })
	if err != nil || !table.hasCurrentTombstone() {
		return err
	}
	return table.markKeys(ctx, objects, j.Segments[:j.First], func(entry *keyEntry) { entry.inEarlierSegment = true })
}

// RowCount returns the number of selected rows.
func (s Selection) RowCount() int64 { return int64(s.rows.Count()) }

// VisitRows streams the selected rows in position order. A row is valid only during its call.
func (s Selection) VisitRows(ctx context.Context, objects bucket.Shard, visit func(position uint64, row record.Row) error) error {
	var rowNumber uint
	return visitSegments(ctx, objects, s.inputs, func(_ int, reader *segment.StreamReader) error {
		return reader.VisitBatches(func(batch *segment.Batch) error {
			for row, position := range batch.Positions {
				if s.rows.Test(rowNumber) {
					if err := visit(position, batch.GetRow(row)); err != nil {
						return err
					}
				}
				rowNumber++
			}
			return nil
		})
	})
}

func visitSegments(ctx context.Context, objects bucket.Shard, segments []manifest.Segment, visit func(int, *segment.StreamReader) error) error {
	for index, entry := range segments {
		reader, err := objects.OpenSegment(ctx, entry)
		if err == nil {
			err = visit(index, reader)
		}
		if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound) {
			return &DamagedSegmentError{entry.SegmentID, err}
		} else if err != nil {
			return err
		}
	}
	return nil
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
