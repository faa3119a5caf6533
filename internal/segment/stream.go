package segment

import (
	"fmt"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/record"
)

// ReadFunc fills buffer with the bytes of a segment at offset.
type ReadFunc func(buffer []byte, offset int64) error

// StreamReader reads a segment of any size with the memory of one batch. It verifies what it reads.
type StreamReader struct {
	index
	read   ReadFunc
	buffer []byte
}

// NewStreamReader reads the index of a segment of size bytes.
func NewStreamReader(read ReadFunc, size int64) (*StreamReader, error) {
	r := &StreamReader{read: read}
	var err error
	if r.index, err = readIndex(r.readRange, size); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *StreamReader) readRange(offset, size int64) ([]byte, error) {
	if int64(len(r.buffer)) < size {
		r.buffer = make([]byte, size)
	}
	return r.buffer[:size], r.read(r.buffer[:size], offset)
}

// VerifyFile makes the checks of Decode, which also cover the Arrow metadata that the Visit methods skip.
func (r *StreamReader) VerifyFile() error {
	digest := xxhash.New()
	for _, span := range [][2]int64{{0, r.checksumOffset}, {r.checksumOffset + checksumSize, r.Size}} {
		for offset := span[0]; offset < span[1]; offset += targetBodySize {
			data, err := r.readRange(offset, min(targetBodySize, span[1]-offset))
			if err != nil {
				return err
			}
			_, _ = digest.Write(data)
		}
	}
	if err := compareChecksum("file", digest.Sum64(), r.Checksum); err != nil {
		return err
	}
	return r.VisitBatches(func(*Batch) error { return nil })
}

// VisitKeys calls visit for each batch, without reading vectors or attributes.
// The columns are valid only during the call.
func (r *StreamReader) VisitKeys(visit func(*KeyColumns) error) error {
	return r.visitBatches(r.readKeyColumns, func(batch *Batch) error { return visit(&batch.KeyColumns) })
}

// VisitRowSizes is VisitKeys with the number of bytes that each row occupies. The sizes are only
// estimates, because they depend on attribute offsets that it reads without their section's checksum.
func (r *StreamReader) VisitRowSizes(visit func(columns *KeyColumns, sizes []int32) error) error {
	// A row also has a position and two offsets.
	fixedSize := int32(4*r.Dimension + 16)
	entries := r.entries
	return r.VisitKeys(func(columns *KeyColumns) error {
		layout, bodyOffset := entries[0].getLayout(), int64(entries[0].BodyOffset)
		entries = entries[1:]
		offsets, sizes := make([]int32, layout.rowCount+1), make([]int32, layout.rowCount)
		if layout.attributeBytes > 0 {
			if err := r.read(arrow.GetBytes(offsets), bodyOffset+layout.getAttributeColumnOffset(r.Dimension)); err != nil {
				return err
			}
		}
		for row := range sizes {
			sizes[row] = fixedSize + int32(len(columns.GetKey(row))) + min(max(offsets[row+1]-offsets[row], 0), record.MaxFieldSize)
		}
		return visit(columns, sizes)
	})
}

// VisitBatches calls visit for each batch, which is valid only during the call.
func (r *StreamReader) VisitBatches(visit func(*Batch) error) error {
	return r.visitBatches(r.readBatch, visit)
}

func (r *StreamReader) visitBatches(read func(indexEntry, uint64) (Batch, error), visit func(*Batch) error) error {
	lastPosition := r.Start
	for batchIndex, entry := range r.entries {
		batch, err := read(entry, lastPosition)
		if err != nil {
			return fmt.Errorf("batch %d: %w", batchIndex, err)
		}
		lastPosition = batch.Positions[batch.RowCount()-1]
		if err := visit(&batch); err != nil {
			return err
		}
	}
	return nil
}

// readBody returns the first size bytes of a batch body, after verifying its key section.
func (r *StreamReader) readBody(entry indexEntry, size int64) ([]byte, error) {
	body, err := r.readRange(int64(entry.BodyOffset), size)
	if err != nil {
		return nil, err
	}
	return body, compareChecksum("key section", xxhash.Sum64(body[:entry.getLayout().getKeySectionSize()]), entry.KeyChecksum)
}

func (r *StreamReader) readKeyColumns(entry indexEntry, lastPosition uint64) (Batch, error) {
	body, err := r.readBody(entry, entry.getLayout().getKeySectionSize())
	if err != nil {
		return Batch{}, err
	}
	columns, err := decodeKeyColumns(body, entry.getLayout(), lastPosition, r.End)
	return Batch{KeyColumns: columns}, err
}

func (r *StreamReader) readBatch(entry indexEntry, lastPosition uint64) (Batch, error) {
	layout := entry.getLayout()
	body, err := r.readBody(entry, layout.getBodySize(r.Dimension))
	if err != nil {
		return Batch{}, err
	}
	if err := compareChecksum("value section", xxhash.Sum64(body[layout.getKeySectionSize():]), entry.ValueChecksum); err != nil {
		return Batch{}, err
	}
	return decodeBatch(body, layout, r.Dimension, lastPosition, r.End)
}
