package replica

import (
	"io"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// WriteSegment encodes entry, a segment of a later manifest that ends at or before the applied position, from the view's rows.
// isStored reports whether entry has a position of its range. The bytes equal those of the stored object if its flush
// node has the same encoder and feature version, so the caller must verify them.
func (v View) WriteSegment(output io.Writer, shardID shard.ID, entry manifest.Segment, isStored func(position uint64) bool, version feature.Version) error {
	writer := segment.NewWriter(output, segment.Header{Shard: shardID, Dimension: v.space.Dimension, VectorType: v.space.Type, Start: entry.Start, End: entry.End}, version)
	if entry.HasVersions {
		writer.EnableVersions()
	}
	appendRow := func(position uint64, row record.Row) error {
		if position <= entry.Start || position > entry.End || !isStored(position) {
			return nil
		}
		return writer.Append(position, row)
	}
	err := v.GuardRead(func() error {
		if err := v.visitSealedWrites(entry.Start, entry.End, appendRow); err != nil {
			return err
		}
		return v.visitGrowingWrites(max(entry.Start, v.Manifest().Checkpoint), entry.End, appendRow)
	})
	if err == nil {
		_, err = writer.Close()
	}
	return err
}

// visitSealedWrites visits the rows and tombstones of the segments that overlap (start, end].
func (v View) visitSealedWrites(start, end uint64, visit func(uint64, record.Row) error) error {
	for _, input := range v.layout.segments {
		if input.description.End <= start || input.description.Start >= end {
			continue
		}
		for index, batch := range input.batches {
			for _, data := range batch.AppendFieldRanges([][]byte{batch.Vectors}, 0, batch.RowCount()) {
				vector.PrefetchMapping(data)
			}
			if err := input.verifyBatch(index); err != nil {
				v.reportCorruption(err)
				return err
			}
			for row, position := range batch.Positions {
				if err := visit(position, batch.GetRow(row)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// visitGrowingWrites visits the writes in (start, end].
func (v View) visitGrowingWrites(start, end uint64, visit func(uint64, record.Row) error) error {
	for index, c := range v.layout.chunks {
		lastPosition := end
		if index+1 < len(v.layout.chunks) {
			lastPosition = min(lastPosition, v.layout.chunks[index+1].firstPosition-1)
		}
		if lastPosition <= start {
			continue
		}
		for position, write := range c.iterateWrites(lastPosition) {
			if position <= start {
				continue
			}
			if err := visit(position, write); err != nil {
				return err
			}
		}
	}
	return nil
}
