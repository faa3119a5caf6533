package bucket

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

// CopySegment writes the rows of a segment of source to s, with the same range and positions, and returns
// the copy's manifest entry. It encodes them again, because a segment names its collection.
func (s Shard) CopySegment(ctx context.Context, source Shard, entry manifest.Segment) (manifest.Segment, error) {
	reader, err := source.OpenSegment(ctx, entry)
	if err != nil {
		return manifest.Segment{}, err
	}
	if !entry.IsSeal() {
		// The installation of the first manifest takes epoch 1, so no flush node can reuse this name.
		entry.Epoch = 1
	}
	return s.CreateSegment(ctx, entry.SegmentID, func(writer *segment.Writer) error {
		return reader.VisitBatches(func(batch *segment.Batch) error {
			for row, position := range batch.Positions {
				if err := writer.Append(position, batch.GetRow(row)); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
