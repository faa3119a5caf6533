package segment

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// copyReadCount reads of a copy overlap, because the latency of one request is about as long as its transfer.
const copyReadCount = 4

// copyBatches writes the bytes before the index, in order.
func (r *StreamReader) copyBatches(output io.Writer) error {
	type pendingRead struct {
		buffer *[]byte
		result chan error
	}
	var pending []pendingRead
	defer func() {
		for _, abandoned := range pending {
			<-abandoned.result //nolint:errcheck // The copy has already failed.
		}
	}()
	for offset := int64(0); offset < r.indexOffset || len(pending) > 0; {
		for ; offset < r.indexOffset && len(pending) < copyReadCount; offset += TargetBatchSize {
			read, size := pendingRead{bodyPool.Get().(*[]byte), make(chan error, 1)}, int(min(TargetBatchSize, r.indexOffset-offset))
			*read.buffer, pending = slices.Grow((*read.buffer)[:0], size)[:size], append(pending, read)
			go func(offset int64) { read.result <- r.readRange(*read.buffer, offset) }(offset)
		}
		oldest := pending[0]
		pending = pending[1:]
		err := <-oldest.result
		if err == nil {
			_, err = output.Write(*oldest.buffer)
		}
		if bodyPool.Put(oldest.buffer); err != nil {
			return err
		}
	}
	return nil
}

// CopyTo writes the segment as one of the collection collectionID, and returns the copy's file checksum. Only the trailer
// changes. It verifies the file checksum of the source before it writes the trailer. It calls the ReadFunc concurrently.
func (r *StreamReader) CopyTo(output io.Writer, collectionID uint64) (checksum uint64, err error) {
	digest := xxhash.New()
	if err := r.copyBatches(io.MultiWriter(digest, output)); err != nil {
		return 0, err
	}
	tail, err := r.readTail(r.indexOffset, r.Size-r.indexOffset)
	if err != nil {
		return 0, err
	}
	indexSize := r.checksumOffset - r.indexOffset
	footer := tail[indexSize+checksumSize:]
	computeFileChecksum := func(encodedIndex []byte) uint64 {
		completed := *digest
		_, _ = completed.Write(encodedIndex)
		_, _ = completed.Write(footer)
		return completed.Sum64()
	}
	if err := compareChecksum("file", computeFileChecksum(tail[:indexSize]), r.Checksum); err != nil {
		return 0, err
	}
	header := r.Header
	header.Shard.Collection = collectionID
	encodedIndex, err := encodeIndex(header, r.format, r.entries)
	if err != nil {
		return 0, err
	}
	checksum = computeFileChecksum(encodedIndex)
	_, err = output.Write(append(binary.LittleEndian.AppendUint64(encodedIndex, checksum), footer...))
	return checksum, err
}
