package segment

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

var bodyPool = sync.Pool{New: func() any { return new([]byte) }}

// ReadFunc fills buffer with the bytes of a segment at offset. Calls may be concurrent.
type ReadFunc func(buffer []byte, offset int64) error

// StreamReader reads a segment of any size with the memory of one batch. It verifies what it reads.
type StreamReader struct{ KeyReader }

// NewStreamReader reads the index of a segment of size bytes.
func NewStreamReader(read ReadFunc, size int64) (*StreamReader, error) {
	r := &StreamReader{KeyReader{read: read, fileSize: size}}
	var err error
	if r.index, err = readIndex(r.readTail, size); err != nil {
		return nil, err
	}
	return r, nil
}

// VerifyFile makes the checks of Decode, which also cover the Arrow metadata that the Visit methods skip.
func (r *StreamReader) VerifyFile() error {
	digest := xxhash.New()
	for _, span := range [][2]int64{{0, r.checksumOffset}, {r.checksumOffset + checksumSize, r.Size}} {
		for offset := span[0]; offset < span[1]; offset += TargetBatchSize {
			data := r.reserveBuffer(min(TargetBatchSize, span[1]-offset))
			if err := r.readRange(data, offset); err != nil {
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
	return r.visitBatches(r.readRange, visit)
}

// StreamBatches is StreamReader.VisitBatches with the bytes of the segment from input, which it reads once, in order.
// If input fails, it reads the remaining batches through fallback.
func (r *KeyReader) StreamBatches(input io.Reader, fallback ReadFunc, visit func(*Batch) error) error {
	var inputOffset int64
	var inputErr error
	return r.visitBatches(func(buffer []byte, offset int64) error {
		if inputErr == nil {
			_, inputErr = io.CopyN(io.Discard, input, offset-inputOffset)
		}
		if inputErr == nil {
			_, inputErr = io.ReadFull(input, buffer)
		}
		if inputOffset = offset + int64(len(buffer)); inputErr != nil {
			return fallback(buffer, offset)
		}
		return nil
	}, visit)
}

func (x *index) visitBatches(read ReadFunc, visit func(*Batch) error) error {
	buffer := bodyPool.Get().(*[]byte)
	defer bodyPool.Put(buffer)
	lastPosition := x.Start
	for batchIndex, entry := range x.entries {
		batch, err := x.readBatch(read, buffer, entry, lastPosition)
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

func (x *index) readBatch(read ReadFunc, buffer *[]byte, entry indexEntry, lastPosition uint64) (Batch, error) {
	layout := x.getLayout(entry)
	*buffer = slices.Grow((*buffer)[:0], int(layout.getBodySize()))
	body := (*buffer)[:layout.getBodySize()]
	if err := read(body, int64(entry.BodyOffset)); err != nil {
		return Batch{}, err
	}
	if err := compareChecksum("key section", xxhash.Sum64(body[:layout.getKeySectionSize()]), entry.KeyChecksum); err != nil {
		return Batch{}, err
	}
	if err := compareChecksum("value section", xxhash.Sum64(body[layout.getKeySectionSize():]), entry.ValueChecksum); err != nil {
		return Batch{}, err
	}
	return decodeBatch(body, layout, lastPosition, x.End)
}
