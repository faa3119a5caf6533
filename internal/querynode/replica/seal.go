package replica

import (
	"io"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

// CanWriteSeal reports whether the view's growing rows are those of entry.
func (v View) CanWriteSeal(entry manifest.Segment) bool {
	return entry.Start >= v.Manifest().Checkpoint && entry.End <= v.applied && uint64(entry.RowCount) == entry.End-entry.Start
}

// WriteSeal encodes the segment entry from growing rows, which requires CanWriteSeal. The bytes equal
// those of the stored object if its flush node has the same encoder and feature version,
// so the caller must verify them.
func (v View) WriteSeal(output io.Writer, shardID shard.ID, entry manifest.Segment, version feature.Version) error {
	return v.GuardRead(func() error { return v.encodeSeal(output, shardID, entry, version) })
}

func (v View) encodeSeal(output io.Writer, shardID shard.ID, entry manifest.Segment, version feature.Version) error {
	writer := segment.NewWriter(output, segment.Header{Shard: shardID, Dimension: v.space.Dimension, VectorType: v.space.Type, Start: entry.Start, End: entry.End}, version)
	for index, c := range v.layout.chunks {
		lastPosition := entry.End
		if index+1 < len(v.layout.chunks) {
			lastPosition = min(lastPosition, v.layout.chunks[index+1].firstPosition-1)
		}
		if lastPosition <= entry.Start {
			continue
		}
		for position, write := range c.iterateWrites(lastPosition) {
			if position <= entry.Start {
				continue
			}
			if err := writer.Append(position, write); err != nil {
				return err
			}
		}
	}
	_, err := writer.Close()
	return err
}
