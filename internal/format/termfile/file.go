// Package termfile encodes an immutable inverted index of one attribute over position ranges of any shards, and reads it in place.
// docs/formats/term-file.md specifies the layout.
//
// The pages of a mapped file can be evicted and read back changed, so every read verifies the bytes that it uses. A read of corrupt
// bytes returns nothing: it sets File.IsCorrupt, and ends like a read of an unreadable page. Every read other than Open and VerifyBody
// must therefore run inside pagefault.Catch, and no caller ever holds a row number or a position that has failed its check.
//
// Invariant: a read copies its bytes from the file once, and then verifies and decodes only that copy. Otherwise:
//
//  1. The cursor of a merge verifies a block of the dictionary, and starts to decode it from the mapping.
//  2. The file is truncated, which zeroes the rest of its last page, or the page is evicted and read back changed.
//  3. The merge writes the changed terms under valid checksums, and filters miss their rows from then on.
package termfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/base/pagefault"
)

// MaxRowCount is the limit on the row numbers of a file. A run takes at most twice as many as it has rows.
const MaxRowCount = 1 << 25

const (
	magic         = 0x46544c56 // "VLTF"
	formatVersion = 1
)

// ErrCorrupt is wrapped by every error about the content of a file.
var ErrCorrupt = errors.New("corrupt term file")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// footer ends a file. Its offsets count bytes from the file's start.
type footer struct {
	Magic, Version             uint32
	RowCount, IndexedRowCount  uint32
	TermCount                  uint32
	RunCount, BlockCount       uint32
	PostingCount               uint64
	PresenceOffset             uint64
	OrdinalsOffset             uint64
	BlockIndexOffset           uint64
	RunsOffset                 uint64
	RowLengthsOffset           uint64
	WordCount                  uint64
	MaxRowLength               uint32
	BodyChecksum, TailChecksum uint32
}

var footerSize = binary.Size(footer{})

// File is a decoded file. It is safe for concurrent use.
type File struct {
	data   []byte
	words  []uint64
	footer footer
	runs   []Run
	// ordinals holds the ordinal of each row's term. Its width is 0 if a row can have several terms.
	ordinals packedArray
	// rowLengths holds the number of words of each row. Its width is 0 unless the file is one of words.
	rowLengths packedArray
	isCorrupt  atomic.Bool
}

// Open verifies and decodes the footer and the runs. The result aliases data.
func Open(data []byte) (*File, error) {
	f := &File{data: data, words: cast.Slice[uint64](data)}
	if len(data) < footerSize {
		return nil, fmt.Errorf("%w: %d bytes are fewer than a footer's %d", ErrCorrupt, len(data), footerSize)
	}
	footerOffset := len(data) - footerSize
	encodedFooter := slices.Clone(data[footerOffset:])
	_, _ = binary.Decode(encodedFooter, binary.LittleEndian, &f.footer) // The size was checked.
	if f.footer.Magic != magic || f.footer.Version != formatVersion || f.footer.RunsOffset > uint64(footerOffset) {
		return nil, fmt.Errorf("%w: magic %08x, version %d and runs at offset %d of %d", ErrCorrupt, f.footer.Magic, f.footer.Version, f.footer.RunsOffset, len(data))
	}
	tail := slices.Concat(data[f.footer.RunsOffset:footerOffset], encodedFooter[:footerSize-crc32.Size])
	if actual := crc32.Checksum(tail, checksumTable); actual != f.footer.TailChecksum {
		return nil, fmt.Errorf("%w: the runs and footer have checksum %08x, expected %08x", ErrCorrupt, actual, f.footer.TailChecksum)
	}
	input := decoder{data: tail}
	for f.runs = make([]Run, 0, f.footer.RunCount); len(f.runs) < cap(f.runs); {
		f.runs = append(f.runs, decodeRun(&input))
	}
	if f.footer.OrdinalsOffset != 0 {
		f.ordinals = newPackedArray(int(f.footer.OrdinalsOffset/wordSize), getBitCount(uint64(f.footer.TermCount)))
	}
	if f.footer.RowLengthsOffset != 0 {
		f.rowLengths = newPackedArray(int(f.footer.RowLengthsOffset/wordSize), getBitCount(uint64(f.footer.MaxRowLength)))
	}
	return f, nil
}

// VerifyBody reads the whole file. It calls yield after each step, and returns the first error of that.
func (f *File) VerifyBody(yield func() error) error {
	const stepSize = 1 << 20
	var actual uint32
	for step := range slices.Chunk(f.data[:f.footer.RunsOffset], stepSize) {
		actual = crc32.Update(actual, checksumTable, step)
		if err := yield(); err != nil {
			return err
		}
	}
	if actual != f.footer.BodyChecksum {
		f.MarkCorrupt()
		return fmt.Errorf("%w: the body has checksum %08x, expected %08x", ErrCorrupt, actual, f.footer.BodyChecksum)
	}
	return nil
}

// GetBytes returns the data that Open was given.
func (f *File) GetBytes() []byte { return f.data }

// GetChecksum identifies the content.
func (f *File) GetChecksum() uint32 { return f.footer.TailChecksum }

// GetRowCount returns the end of the row numbers.
func (f *File) GetRowCount() uint32 { return f.footer.RowCount }

// GetIndexedRowCount returns the number of rows that were given to Writer.AddRun.
func (f *File) GetIndexedRowCount() int64 { return int64(f.footer.IndexedRowCount) }

// GetPostingCount returns the number of pairs of a term and a row.
func (f *File) GetPostingCount() int64 { return int64(f.footer.PostingCount) }

// GetRuns returns the runs, which ascend by shard, position and row number.
func (f *File) GetRuns() []Run { return f.runs }

// IsCorrupt reports whether any read has met corrupt bytes.
func (f *File) IsCorrupt() bool { return f.isCorrupt.Load() }

// MarkCorrupt sets IsCorrupt, as for an unreadable page.
func (f *File) MarkCorrupt() { f.isCorrupt.Store(true) }

// abortRead ends a read that has met corrupt bytes. It does not return.
//
//go:noinline
func (f *File) abortRead() {
	f.MarkCorrupt()
	pagefault.Raise(f.data)
}

func (f *File) checkMismatch(mismatch uint64) {
	if mismatch != 0 {
		f.abortRead()
	}
}

// getRange takes unverified offsets.
func (f *File) getRange(start, end uint64) []byte {
	if start > end || end > f.footer.RunsOffset {
		f.abortRead()
	}
	return f.data[start:end]
}

// copyVerified returns a copy of mapped in *buffer, whose capacity extends at least wordSize bytes past it. It aborts the read if mapped
// is empty, or if its CRC from seed is not expectedChecksum.
func (f *File) copyVerified(buffer *[]byte, mapped []byte, seed, expectedChecksum uint32) []byte {
	// The size is not verified yet, and a corrupt one must not cause an allocation as large as the file.
	isTooLarge := len(mapped)+wordSize > cap(*buffer)
	if len(mapped) == 0 || isTooLarge && crc32.Update(seed, checksumTable, mapped) != expectedChecksum {
		f.abortRead()
	}
	*buffer = append(slices.Grow((*buffer)[:0], len(mapped)+wordSize), mapped...)
	if crc32.Update(seed, checksumTable, *buffer) != expectedChecksum {
		f.abortRead()
	}
	return *buffer
}

// decoder reads varints and byte strings. Past the end of data it returns zeros and empty strings.
type decoder struct {
	data   []byte
	offset int
}

func (d *decoder) readInteger() uint64 {
	if d.offset < len(d.data) && d.data[d.offset] < 0x80 {
		d.offset++
		return uint64(d.data[d.offset-1])
	}
	return d.readLongInteger()
}

func (d *decoder) readLongInteger() uint64 {
	value, size := binary.Uvarint(d.data[d.offset:])
	if size <= 0 {
		size = len(d.data) - d.offset
	}
	d.offset += size
	return value
}

func (d *decoder) readBytes() []byte {
	size := min(d.readInteger(), uint64(len(d.data)-d.offset))
	d.offset += int(size)
	return d.data[d.offset-int(size) : d.offset]
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}
