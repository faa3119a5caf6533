package replicatest

import (
	"bytes"

	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/segment"
)

// EncodeSegment returns the segment id with those rows of its range for which isStored is true.
// A nil isStored selects every row.
func (l *Log) EncodeSegment(id manifest.SegmentID, isStored func(position uint64) bool) (manifest.Segment, []byte, error) {
	var buffer bytes.Buffer
	writer := segment.NewWriter(&buffer, segment.Header{Shard: l.ShardID, Dimension: l.Dimension, Start: id.Start, End: id.End})
	for position := id.Start + 1; position <= id.End; position++ {
		if isStored == nil || isStored(position) {
			if err := writer.Append(position, l.GetRow(position)); err != nil {
				return manifest.Segment{}, nil, err
			}
		}
	}
	entry, err := writer.Close()
	entry.SegmentID = id
	return entry, buffer.Bytes(), err
}
