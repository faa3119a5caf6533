// Package segment writes and reads sealed segments: checksummed Arrow IPC files that hold the rows
// of one log range. docs/formats/segment.md specifies the layout.
package segment

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// ErrCorrupt is wrapped by every error that is caused by the content of a segment, not by I/O.
var ErrCorrupt = errors.New("corrupt segment")

// Header identifies the rows of a segment.
type Header struct {
	Shard      shard.ID
	Dimension  int
	VectorType vectortype.Type
	// The positions of the rows lie in (Start, End].
	Start, End uint64
}

func (h Header) getVectorSize() int { return h.VectorType.GetSize(h.Dimension) }

func (h Header) validate() error {
	if h.Dimension < 1 || h.Dimension > math.MaxUint16 || !h.VectorType.IsValid() || h.Start >= h.End {
		return fmt.Errorf("invalid header: dimension %d, vector type %v, range (%d, %d]", h.Dimension, h.VectorType, h.Start, h.End)
	}
	return nil
}

// Metadata describes a whole segment.
type Metadata struct {
	Header
	RowCount int64
	Size     int64
	Checksum uint64
	// HasVersions is set if the segment has a version column.
	HasVersions bool
}

// Describe returns the manifest entry of the segment as a seal.
func (m Metadata) Describe() manifest.Segment {
	return manifest.Segment{
		SegmentID: manifest.SegmentID{Start: m.Start, End: m.End},
		RowCount:  m.RowCount, Size: m.Size, Checksum: m.Checksum, HasVersions: m.HasVersions,
	}
}

// Verify checks that the segment is the one that entry, from the manifest of shardID, describes.
func (m Metadata) Verify(shardID shard.ID, dimension int, vectorType vectortype.Type, entry manifest.Segment) error {
	expected := Metadata{Header{shardID, dimension, vectorType, entry.Start, entry.End}, entry.RowCount, entry.Size, entry.Checksum, entry.HasVersions}
	if m != expected {
		return fmt.Errorf("%w: file is %+v, expected %+v", ErrCorrupt, m, expected)
	}
	return nil
}

// File is a verified segment in memory.
type File struct {
	Metadata
	// Batches is empty if the segment has no rows.
	Batches []Batch
	// Data is what the batches alias.
	Data []byte
}

// Decode verifies every byte of data and validates its structure, so that no method of the result
// can panic on a valid row index. The batches alias data if it is 8-byte aligned, as mappings and
// heap allocations are.
func Decode(data []byte) (*File, error) {
	if uintptr(unsafe.Pointer(unsafe.SliceData(data)))%alignment != 0 {
		data = bytes.Clone(data)
	}
	index, err := readIndex(func(offset, size int64) ([]byte, error) { return data[offset:][:size], nil }, int64(len(data)))
	if err != nil {
		return nil, err
	}
	digest := xxhash.New()
	_, _ = digest.Write(data[:index.checksumOffset])
	_, _ = digest.Write(data[index.checksumOffset+checksumSize:])
	if err := compareChecksum("file", digest.Sum64(), index.Checksum); err != nil {
		return nil, err
	}
	file := &File{Metadata: index.Metadata, Batches: make([]Batch, len(index.entries)), Data: data}
	lastPosition := index.Start
	for batchIndex, entry := range index.entries {
		batch, err := decodeBatch(data[entry.BodyOffset:], index.getLayout(entry), lastPosition, index.End)
		if err != nil {
			return nil, fmt.Errorf("batch %d: %w", batchIndex, err)
		}
		file.Batches[batchIndex], lastPosition = batch, batch.Positions[batch.RowCount()-1]
	}
	return file, nil
}
