package segment

import (
	"encoding/binary"
	"fmt"

	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// The index lies between Arrow's end-of-stream marker and its footer, where Arrow readers never
// look. It holds the checksums that Arrow lacks, and locates every buffer, so that decoding never
// parses FlatBuffers, whose Go runtime does not validate its input.
const (
	arrowMagic = "ARROW1"
	// arrowSuffixSize covers the footer length and the closing magic.
	arrowSuffixSize = 4 + len(arrowMagic)
	// maxFooterSize is far above the 24 bytes per batch that an Arrow footer needs.
	maxFooterSize = 64 << 20
	maxBatchCount = 1 << 20

	indexEntrySize = 40
	trailerSize    = 64
	checksumSize   = 8
	alignment      = 8
)

var trailerMagic = [8]byte{'V', 'E', 'C', 'L', 'O', 'G', 'S', 'G'}

// indexEntry is the stored description of one batch.
type indexEntry struct {
	BodyOffset                         uint64
	RowCount, KeyBytes, AttributeBytes uint32
	// OmittedVectorCount is the number of rows without a vector.
	OmittedVectorCount uint32
	// KeyChecksum covers the key section of the body, and ValueChecksum the remainder.
	KeyChecksum, ValueChecksum uint64
}

// trailer follows the entries. It is followed by the index checksum and the file checksum.
type trailer struct {
	Collection, Start, End            uint64
	ShardIndex, Dimension, BatchCount uint32
	Format                            format
	VectorType                        vectortype.Type
	Reserved                          uint8
	Magic                             [8]byte
}

// batchLayout determines the offset of every buffer in a batch body.
type batchLayout struct {
	batchFormat
	rowCount, keyBytes, vectorBytes, attributeBytes int64
}

func padSize(size int64) int64 { return (size + alignment - 1) &^ (alignment - 1) }

// getKeySectionSize covers the columns key, position and deleted.
func (l batchLayout) getKeySectionSize() int64 {
	return padSize(4*(l.rowCount+1)) + padSize(l.keyBytes) + 8*l.rowCount + padSize(bitutil.BytesForBits(l.rowCount))
}

func (l batchLayout) getVectorOffsetsSize() int64 {
	if l.format == formatFixedList {
		return 0
	}
	return 4 * (l.rowCount + 1)
}

func (l batchLayout) getVersionsSize() int64 {
	if l.format != formatVersioned {
		return 0
	}
	return 8 * l.rowCount
}

func (l batchLayout) getAttributeColumnOffset() int64 {
	return l.getKeySectionSize() + padSize(l.getVectorOffsetsSize()) + padSize(l.vectorBytes)
}

func (l batchLayout) getBodySize() int64 {
	return l.getAttributeColumnOffset() + padSize(4*(l.rowCount+1)) + padSize(l.attributeBytes) + l.getVersionsSize()
}

// encodeIndex returns the index up to, but excluding, the file checksum.
func encodeIndex(header Header, f format, entries []indexEntry) ([]byte, error) {
	data, err := binary.Append(nil, binary.LittleEndian, entries)
	if err != nil {
		return nil, err
	}
	data, err = binary.Append(data, binary.LittleEndian, trailer{
		Collection: header.Shard.Collection, ShardIndex: header.Shard.Index, Start: header.Start, End: header.End,
		Dimension: uint32(header.Dimension), BatchCount: uint32(len(entries)), Format: f, VectorType: header.VectorType, Magic: trailerMagic,
	})
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)), err
}

// index is a validated index: its batches are disjoint, aligned and inside the file.
type index struct {
	Metadata
	format                      format
	entries                     []indexEntry
	indexOffset, checksumOffset int64
}

func (x *index) getLayout(e indexEntry) batchLayout {
	vectorBytes := int64(e.RowCount-e.OmittedVectorCount) * int64(x.getVectorSize())
	return batchLayout{x.getBatchFormat(x.format), int64(e.RowCount), int64(e.KeyBytes), vectorBytes, int64(e.AttributeBytes)}
}

// sliceFunc returns size bytes of a file, from offset. The range is inside the file.
type sliceFunc func(offset, size int64) ([]byte, error)

func readIndex(slice sliceFunc, fileSize int64) (index, error) {
	footerOffset, err := findFooter(slice, fileSize)
	if err != nil {
		return index{}, err
	}
	stored, err := readTrailer(slice, footerOffset-trailerSize)
	if err != nil {
		return index{}, err
	}
	indexOffset := footerOffset - trailerSize - int64(stored.BatchCount)*indexEntrySize
	if indexOffset < 0 || stored.BatchCount > maxBatchCount {
		return index{}, fmt.Errorf("%w: %d batches in %d bytes", ErrCorrupt, stored.BatchCount, fileSize)
	}
	data, err := slice(indexOffset, footerOffset-indexOffset)
	if err != nil {
		return index{}, err
	}
	data, checksums := data[:len(data)-2*checksumSize], data[len(data)-2*checksumSize:]
	if err := compareChecksum("index", xxhash.Sum64(data), binary.LittleEndian.Uint64(checksums)); err != nil {
		return index{}, err
	}
	result := index{format: stored.Format, entries: make([]indexEntry, stored.BatchCount), indexOffset: indexOffset, checksumOffset: footerOffset - checksumSize}
	result.Header = Header{shard.ID{Collection: stored.Collection, Index: stored.ShardIndex}, int(stored.Dimension), stored.VectorType, stored.Start, stored.End}
	result.Size, result.Checksum = fileSize, binary.LittleEndian.Uint64(checksums[checksumSize:])
	result.HasVersions = stored.Format == formatVersioned
	if err := result.validate(); err != nil {
		return index{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if _, err := binary.Decode(data, binary.LittleEndian, result.entries); err != nil {
		return index{}, err
	}
	result.RowCount, err = result.validateEntries(uint64(indexOffset))
	return result, err
}

// findFooter returns the offset of the Arrow footer, which is at least trailerSize.
func findFooter(slice sliceFunc, fileSize int64) (int64, error) {
	suffixOffset := fileSize - int64(arrowSuffixSize)
	if suffixOffset < trailerSize {
		return 0, fmt.Errorf("%w: file has only %d bytes", ErrCorrupt, fileSize)
	}
	suffix, err := slice(suffixOffset, int64(arrowSuffixSize))
	if err != nil {
		return 0, err
	}
	if string(suffix[4:]) != arrowMagic {
		return 0, fmt.Errorf("%w: file ends with %q, expected %q", ErrCorrupt, suffix[4:], arrowMagic)
	}
	footerSize := int64(binary.LittleEndian.Uint32(suffix))
	if footerSize > min(maxFooterSize, suffixOffset-trailerSize) {
		return 0, fmt.Errorf("%w: footer of %d bytes in a file of %d", ErrCorrupt, footerSize, fileSize)
	}
	return suffixOffset - footerSize, nil
}

func readTrailer(slice sliceFunc, offset int64) (stored trailer, err error) {
	data, err := slice(offset, trailerSize)
	if err != nil {
		return trailer{}, err
	}
	if _, err := binary.Decode(data, binary.LittleEndian, &stored); err != nil {
		return trailer{}, err
	}
	if stored.Magic != trailerMagic {
		return trailer{}, fmt.Errorf("%w: index magic is %q, expected %q", ErrCorrupt, stored.Magic, trailerMagic)
	}
	if stored.Reserved != 0 || stored.Format != formatVariableList && stored.Format != formatVersioned && (stored.Format != formatFixedList || stored.VectorType != vectortype.Float32) {
		return trailer{}, fmt.Errorf("%w: unsupported format version %d with vector type %v and reserved byte %d", ErrCorrupt, stored.Format, stored.VectorType, stored.Reserved)
	}
	return stored, nil
}

func (x *index) validateEntries(limit uint64) (rowCount int64, err error) {
	var end uint64
	for batchIndex, entry := range x.entries {
		if entry.OmittedVectorCount > entry.RowCount || entry.OmittedVectorCount > 0 && x.format == formatFixedList {
			return 0, fmt.Errorf("%w: batch %d omits the vectors of %d of %d rows in format version %d", ErrCorrupt, batchIndex, entry.OmittedVectorCount, entry.RowCount, x.format)
		}
		offset, size := entry.BodyOffset, uint64(x.getLayout(entry).getBodySize())
		if entry.RowCount == 0 || size > maxBodySize || offset%alignment != 0 || offset < end || offset > limit || size > limit-offset {
			return 0, fmt.Errorf("%w: batch %d has %d rows in %d bytes at offset %d", ErrCorrupt, batchIndex, entry.RowCount, size, offset)
		}
		end = offset + size
		rowCount += int64(entry.RowCount)
	}
	return rowCount, nil
}

func compareChecksum(subject string, actual, expected uint64) error {
	if actual != expected {
		return fmt.Errorf("%w: %s checksum is %016x, expected %016x", ErrCorrupt, subject, actual, expected)
	}
	return nil
}
