package shardowner

import (
	"encoding/binary"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

const (
	maxChunkSize     = 256 << 10
	recordLengthSize = 4
)

// writeBuffer holds the records of the log range (start, end], each after its length.
type writeBuffer struct {
	start, end uint64
	// lastEntry is the Raft entry of the last record.
	lastEntry shard.EntryID
	chunks    [][]byte
	// size is the total capacity of chunks.
	size int64
	// segmentSize is the size of the rows in a segment, where a row with a short key is larger than in a record.
	segmentSize int64
	hasVersions bool
}

func (b *writeBuffer) isEmpty() bool { return b.start == b.end }

func (b *writeBuffer) getSealSize() int64 { return max(b.size, b.segmentSize) }

func (b *writeBuffer) appendRecord(r record.Record, version feature.Version) {
	requiredSize := recordLengthSize + len(r.Bytes())
	last := len(b.chunks) - 1
	if last < 0 || cap(b.chunks[last])-len(b.chunks[last]) < requiredSize {
		// Chunks grow with the buffer, so that a nearly idle shard holds little memory.
		capacity := max(requiredSize, int(min(b.size/2, maxChunkSize)))
		b.chunks, last = append(b.chunks, make([]byte, 0, capacity)), last+1
		b.size += int64(capacity)
	}
	b.chunks[last] = append(binary.LittleEndian.AppendUint32(b.chunks[last], uint32(len(r.Bytes()))), r.Bytes()...)
	b.end += uint64(r.RowCount())
	b.hasVersions = b.hasVersions || r.HasVersions()
	for _, row := range r.Rows() {
		b.segmentSize += int64(segment.GetRowSize(version, r.Format(), row))
	}
}

func (b *writeBuffer) writeRows(writer *segment.Writer) error {
	if b.hasVersions {
		writer.EnableVersions()
	}
	return b.visitRows(writer.Append)
}

func (b *writeBuffer) visitRows(visit func(position uint64, row record.Row) error) error {
	position := b.start
	for _, chunk := range b.chunks {
		for len(chunk) > 0 {
			end := recordLengthSize + int(binary.LittleEndian.Uint32(chunk))
			decoded, err := record.Decode(chunk[recordLengthSize:end])
			if err != nil {
				return err
			}
			for _, row := range decoded.Rows() {
				position++
				if err := visit(position, row); err != nil {
					return err
				}
			}
			chunk = chunk[end:]
		}
	}
	return nil
}
