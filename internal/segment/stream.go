package segment

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// ReadFunc fills buffer with the bytes of a segment at offset. Calls may be concurrent.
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

func (r *StreamReader) reserveBuffer(size int64) []byte {
	if int64(len(r.buffer)) < size {
		r.buffer = make([]byte, size)
	}
	return r.buffer[:size]
}

func (r *StreamReader) readRange(offset, size int64) ([]byte, error) {
	buffer := r.reserveBuffer(size)
	return buffer, r.read(buffer, offset)
}

// VerifyFile makes the checks of Decode, which also cover the Arrow metadata that the Visit methods skip.
func (r *StreamReader) VerifyFile() error {
	digest := xxhash.New()
	for _, span := range [][2]int64{{0, r.checksumOffset}, {r.checksumOffset + checksumSize, r.Size}} {
		for offset := span[0]; offset < span[1]; offset += TargetBatchSize {
			data, err := r.readRange(offset, min(TargetBatchSize, span[1]-offset))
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

// VisitBatches calls visit for each batch, which is valid only during the call.
func (r *StreamReader) VisitBatches(visit func(*Batch) error) error {
	lastPosition := r.Start
	for batchIndex, entry := range r.entries {
		batch, err := r.readBatch(entry, lastPosition)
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

func (r *StreamReader) readBatch(entry indexEntry, lastPosition uint64) (Batch, error) {
	layout := r.getLayout(entry)
	body, err := r.readRange(int64(entry.BodyOffset), layout.getBodySize())
	if err != nil {
		return Batch{}, err
	}
	if err := compareChecksum("key section", xxhash.Sum64(body[:layout.getKeySectionSize()]), entry.KeyChecksum); err != nil {
		return Batch{}, err
	}
	if err := compareChecksum("value section", xxhash.Sum64(body[layout.getKeySectionSize():]), entry.ValueChecksum); err != nil {
		return Batch{}, err
	}
	return decodeBatch(body, layout, r.Dimension, lastPosition, r.End)
}
