package replica

import (
	"io"

	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/record"
	"github.com/gunnarsen-visual/veclog/internal/segment"
	"github.com/gunnarsen-visual/veclog/internal/shard"
	"github.com/gunnarsen-visual/veclog/internal/vector"
)

// CanWriteSeal reports whether the view's growing rows are those of entry.
func (v View) CanWriteSeal(entry manifest.Segment) bool {
	return entry.Start >= v.Manifest().Checkpoint && entry.End <= v.applied && uint64(entry.RowCount) == entry.End-entry.Start
}

// WriteSeal encodes the segment entry from growing rows, which requires CanWriteSeal. The bytes equal
// those of the stored object if its flush node has the same encoder, so the caller must verify them.
func (v View) WriteSeal(output io.Writer, shardID shard.ID, entry manifest.Segment) error {
	writer := segment.NewWriter(output, segment.Header{Shard: shardID, Dimension: v.dimension, Start: entry.Start, End: entry.End})
	for position := entry.Start + 1; position <= entry.End; {
		p, row := v.layout.findRow(position)
		for endRow := p.getEndRow(v.applied); row < endRow && position <= entry.End; row, position = row+1, position+1 {
			err := writer.Append(position, record.Row{
				Key: p.fields.GetKey(row), Deleted: p.fields.IsDeleted(row), Attributes: p.fields.GetAttributes(row),
				Vector: vector.AsBytes(p.vectors[row*v.dimension:][:v.dimension]),
			})
			if err != nil {
				return err
			}
		}
	}
	_, err := writer.Close()
	return err
}
