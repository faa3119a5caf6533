package segment

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// CopyTo writes the segment as one of the collection collectionID, and returns the copy's file checksum. Only the trailer
// changes. It verifies the file checksum of the source before it writes the trailer.
func (r *StreamReader) CopyTo(output io.Writer, collectionID uint64) (checksum uint64, err error) {
	buffer := bodyPool.Get().(*[]byte)
	defer bodyPool.Put(buffer)
	digest := xxhash.New()
	for offset := int64(0); offset < r.indexOffset; offset += TargetBatchSize {
		size := int(min(TargetBatchSize, r.indexOffset-offset))
		*buffer = slices.Grow((*buffer)[:0], size)[:size]
		if err := r.readRange(*buffer, offset); err != nil {
			return 0, err
		}
		_, _ = digest.Write(*buffer)
		if _, err := output.Write(*buffer); err != nil {
			return 0, err
		}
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
