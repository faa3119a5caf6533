// Package indexfile stores the objects of a collection's approximate index: codebooks, and for each pair of a
// segment and a codebook an index file with the list and the entry of every row. All of them are derived data, which no
// manifest names. docs/formats/index-file.md specifies the layout.
package indexfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

const (
	magic         = "VECLOGIX"
	formatVersion = 1
	// maxBlockRowCount bounds the memory of a reader or a writer.
	maxBlockRowCount = 4096
	rowCountSize     = 8
	checksumSize     = 8
	// unitRowFlag is Block.HasUnitRows, in the field of the row count.
	unitRowFlag = 1 << 63
)

// ErrCorrupt is wrapped by every error that is caused by the content of an object, not by I/O.
var ErrCorrupt = errors.New("corrupt index object")

// Layout holds what the index files of one codebook have in common.
type Layout struct {
	CodebookID uint64
	// ListCount bounds the list numbers.
	ListCount uint32
	// EntrySize is the number of bytes of one entry.
	EntrySize int
}

// Header identifies an index file. A reader refuses a file with any other.
type Header struct {
	Layout
	Shard   shard.ID
	Segment manifest.Segment
}

func (h Header) encode() []byte {
	data := []byte(magic)
	for _, field := range []uint32{formatVersion, h.Shard.Index, h.ListCount, uint32(h.EntrySize)} {
		data = binary.LittleEndian.AppendUint32(data, field)
	}
	for _, field := range []uint64{h.Shard.Collection, h.CodebookID, h.Segment.Start, h.Segment.End, h.Segment.Checksum} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return data
}

// Block holds consecutive rows of an index file. Tombstones have no row.
type Block struct {
	// Positions ascend strictly, also from one block to the next.
	Positions []uint64
	Lists     []uint32
	// Entries is row-major.
	Entries []byte
	// HasUnitRows is set if the vector of every row is known to have a norm of 1.
	HasUnitRows bool
}

// GetEntry returns the entry of a row.
func (b *Block) GetEntry(row int) []byte {
	size := len(b.Entries) / len(b.Positions)
	return b.Entries[row*size : (row+1)*size : (row+1)*size]
}

// rowChecker validates the rows of one file in order.
type rowChecker struct {
	header       Header
	lastPosition uint64
}

func (c *rowChecker) checkRow(position uint64, list uint32) error {
	if start := max(c.lastPosition, c.header.Segment.Start); position <= start || position > c.header.Segment.End {
		return fmt.Errorf("position %d is outside (%d, %d]", position, start, c.header.Segment.End)
	}
	if list >= c.header.ListCount {
		return fmt.Errorf("position %d has list %d, expected less than %d", position, list, c.header.ListCount)
	}
	c.lastPosition = position
	return nil
}

// Writer streams one index file with the memory of one block.
type Writer struct {
	rowChecker
	output io.Writer
	// digest covers everything written so far, except for the checksums.
	digest *xxhash.Digest
	block  Block
	// pending holds the encoded bytes that output has not received.
	pending []byte
}

// NewWriter returns a writer that makes one write per block.
func NewWriter(output io.Writer, header Header) *Writer {
	return &Writer{rowChecker: rowChecker{header: header}, output: output, digest: xxhash.New(), pending: header.encode()}
}

// Append copies one row. Positions must ascend within the segment's range. isUnitRow needs feature version 5, because earlier
// readers refuse a block with HasUnitRows.
func (w *Writer) Append(position uint64, list uint32, entry []byte, isUnitRow bool) error {
	if len(entry) != w.header.EntrySize {
		return fmt.Errorf("position %d has an entry of %d bytes, expected %d", position, len(entry), w.header.EntrySize)
	}
	if err := w.checkRow(position, list); err != nil {
		return err
	}
	b := &w.block
	b.HasUnitRows = isUnitRow && (b.HasUnitRows || len(b.Positions) == 0)
	b.Positions, b.Lists, b.Entries = append(b.Positions, position), append(b.Lists, list), append(b.Entries, entry...)
	if len(b.Positions) < maxBlockRowCount {
		return nil
	}
	return w.writeBlock()
}

func (w *Writer) writeBlock() error {
	b, rowCountField := &w.block, uint64(len(w.block.Positions))
	if b.HasUnitRows {
		rowCountField |= unitRowFlag
	}
	data := binary.LittleEndian.AppendUint64(w.pending, rowCountField)
	data = append(append(append(data, arrow.GetBytes(b.Positions)...), arrow.GetBytes(b.Lists)...), b.Entries...)
	_, _ = w.digest.Write(data)
	data = binary.LittleEndian.AppendUint64(data, w.digest.Sum64())
	w.block, w.pending = Block{b.Positions[:0], b.Lists[:0], b.Entries[:0], false}, data[:0]
	_, err := w.output.Write(data)
	return err
}

// Close completes the file with an empty block. It does not close the output.
func (w *Writer) Close() error {
	if len(w.block.Positions) > 0 {
		if err := w.writeBlock(); err != nil {
			return err
		}
	}
	return w.writeBlock()
}

// Reader streams one index file with the memory of one block. It returns no row that it has not verified.
type Reader struct {
	rowChecker
	input  io.Reader
	digest *xxhash.Digest
	// buffer has 8-byte elements, so that the positions in it are aligned.
	buffer []uint64
	block  Block
}

// NewReader reads the file's header and compares it with expected.
func NewReader(input io.Reader, expected Header) (*Reader, error) {
	r := &Reader{rowChecker: rowChecker{header: expected}, input: input, digest: xxhash.New()}
	encoded := expected.encode()
	actual, err := r.readBytes(len(encoded))
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(actual, encoded) {
		return nil, fmt.Errorf("%w: header is %x, expected %x", ErrCorrupt, actual, encoded)
	}
	_, _ = r.digest.Write(encoded)
	return r, nil
}

// ReadBlock returns the next block, which has at least one row and is valid until the next call, or io.EOF after
// the last. After another error the earlier blocks stay correct, and the reader must not be used again.
func (r *Reader) ReadBlock() (*Block, error) {
	data, err := r.readBytes(rowCountSize)
	if err != nil {
		return nil, err
	}
	_, _ = r.digest.Write(data)
	rowCountField := binary.LittleEndian.Uint64(data)
	storedRowCount := rowCountField &^ unitRowFlag
	if storedRowCount > maxBlockRowCount {
		return nil, fmt.Errorf("%w: block has %d rows, expected at most %d", ErrCorrupt, storedRowCount, maxBlockRowCount)
	}
	rowCount := int(storedRowCount)
	bodySize := rowCount * (8 + 4 + r.header.EntrySize)
	if data, err = r.readBytes(bodySize + checksumSize); err != nil {
		return nil, err
	}
	_, _ = r.digest.Write(data[:bodySize])
	if actual, expected := r.digest.Sum64(), binary.LittleEndian.Uint64(data[bodySize:]); actual != expected {
		return nil, fmt.Errorf("%w: checksum of the block after position %d is %016x, expected %016x", ErrCorrupt, r.lastPosition, actual, expected)
	}
	if rowCount == 0 {
		return nil, io.EOF
	}
	r.block = Block{r.buffer[:rowCount], arrow.GetData[uint32](data[8*rowCount : 12*rowCount]), data[12*rowCount : bodySize], rowCountField&unitRowFlag != 0}
	for row, position := range r.block.Positions {
		if err := r.checkRow(position, r.block.Lists[row]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
	}
	return &r.block, nil
}

// readBytes fills the start of the buffer.
func (r *Reader) readBytes(size int) ([]byte, error) {
	if 8*len(r.buffer) < size {
		r.buffer = make([]uint64, (size+7)/8)
	}
	data := arrow.GetBytes(r.buffer)[:size]
	// io.ReadFull would report a truncated file and a broken connection with the same error.
	for rest := data; len(rest) > 0; {
		readSize, err := r.input.Read(rest)
		switch rest = rest[readSize:]; {
		case err == nil || len(rest) == 0:
		case errors.Is(err, io.EOF):
			return nil, fmt.Errorf("%w: file is truncated after position %d", ErrCorrupt, r.lastPosition)
		default:
			return nil, err
		}
	}
	return data, nil
}
