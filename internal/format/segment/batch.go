package segment

import (
	"errors"
	"fmt"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/bitutil"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// KeyColumns holds the columns of a batch that identify its rows.
type KeyColumns struct {
	// Positions ascend strictly, also from one batch to the next.
	Positions []uint64
	keys      binaryColumn
	// deleted is a bitmap with one bit per row.
	deleted []byte
}

// batchFormat is what all batches of a segment share.
type batchFormat struct {
	format format
	// A vector is an Arrow list of listLength elements, each of elementSize bytes.
	listLength, elementSize int
}

func (h Header) getBatchFormat(f format) batchFormat {
	elementSize := h.VectorType.GetComponentSize()
	return batchFormat{f, h.getVectorSize() / elementSize, elementSize}
}

// Batch is one Arrow record batch of at least one row. It aliases the bytes that it was decoded from.
type Batch struct {
	KeyColumns
	batchFormat
	// Vectors holds, in order, the stored vectors of the rows for which HasVector is true.
	Vectors []byte
	// vectorOffsets counts list elements, and has one more element than the batch has rows. It is empty in formatFixedList.
	vectorOffsets []int32
	attributes    binaryColumn
	// versions is empty except in formatVersioned.
	versions []uint64
}

// RowCount returns the number of rows, tombstones included.
func (c *KeyColumns) RowCount() int { return len(c.Positions) }

// GetKey returns the key of a row, or nil if corruption of a mapped file has made its offsets invalid.
func (c *KeyColumns) GetKey(row int) []byte { return c.keys.getValue(row) }

// IsDeleted reports whether a row is a tombstone.
func (c *KeyColumns) IsDeleted(row int) bool { return bitutil.BitIsSet(c.deleted, row) }

// GetAttributes returns the encoded attributes of a row, or nil if their offsets are invalid.
func (b *Batch) GetAttributes(row int) []byte { return b.attributes.getValue(row) }

// GetVersion returns the version of a row or a tombstone, or 0 if it has none.
func (b *Batch) GetVersion(row int) uint64 {
	if len(b.versions) == 0 {
		return 0
	}
	return b.versions[row]
}

// HasVector reports whether Vectors includes a row. Only in format version 1 does it include tombstones, as zeros.
func (b *Batch) HasVector(row int) bool { return b.format.storesVector(b.IsDeleted(row)) }

// GetRow returns a row as it was in the log.
func (b *Batch) GetRow(row int) record.Row {
	if b.IsDeleted(row) {
		return record.Row{Key: b.GetKey(row), Deleted: true, Version: b.GetVersion(row)}
	}
	return record.Row{Key: b.GetKey(row), Attributes: b.GetAttributes(row), Vector: b.getVector(row), Version: b.GetVersion(row)}
}

// GetVectorCount returns the number of vectors in Vectors.
func (b *Batch) GetVectorCount() int { return b.getElementCount() / b.listLength }

func (b *Batch) getElementCount() int { return len(b.Vectors) / b.elementSize }

func (b *Batch) getVector(row int) []byte {
	start := row * b.listLength
	if b.format != formatFixedList {
		start = int(b.vectorOffsets[row])
	}
	return b.Vectors[start*b.elementSize : (start+b.listLength)*b.elementSize]
}

func (b *Batch) reset(f batchFormat) {
	b.batchFormat, b.Positions, b.deleted, b.Vectors, b.vectorOffsets = f, b.Positions[:0], b.deleted[:0], b.Vectors[:0], b.vectorOffsets[:0]
	if f.format != formatFixedList {
		b.vectorOffsets = append(b.vectorOffsets, 0)
	}
	b.versions = b.versions[:0]
	b.keys.reset()
	b.attributes.reset()
}

func (b *Batch) appendRow(position uint64, row record.Row) {
	if b.RowCount()%8 == 0 {
		b.deleted = append(b.deleted, 0)
	}
	bitutil.SetBitTo(b.deleted, b.RowCount(), row.Deleted)
	if !row.Deleted {
		b.Vectors = append(b.Vectors, row.Vector...)
	} else if b.format.storesVector(true) {
		b.Vectors = append(b.Vectors, make([]byte, b.listLength*b.elementSize)...)
	}
	if b.format != formatFixedList {
		b.vectorOffsets = append(b.vectorOffsets, int32(b.getElementCount()))
	}
	if b.format == formatVersioned {
		b.versions = append(b.versions, row.Version)
	}
	b.Positions = append(b.Positions, position)
	b.keys.appendValue(row.Key)
	b.attributes.appendValue(row.Attributes)
}

func (c *KeyColumns) getKeyBuffers() [][]byte {
	return [][]byte{arrow.GetBytes(c.keys.offsets), c.keys.data, arrow.GetBytes(c.Positions), c.deleted}
}

func (b *Batch) getLayout() batchLayout {
	return batchLayout{b.batchFormat, int64(b.RowCount()), int64(len(b.keys.data)), int64(len(b.Vectors)), int64(len(b.attributes.data))}
}

// validateVectorOffsets requires one vector for each insert, and none for a tombstone.
func (b *Batch) validateVectorOffsets() error {
	expected := 0
	for row, offset := range b.vectorOffsets {
		if int(offset) != expected || row == b.RowCount() && expected != b.getElementCount() {
			return fmt.Errorf("%w: vector offset of row %d is %d, expected %d of %d elements", ErrCorrupt, row, offset, expected, b.getElementCount())
		}
		if row < b.RowCount() && !b.IsDeleted(row) {
			expected += b.listLength
		}
	}
	return nil
}

// binaryColumn is an Arrow variable-size binary array.
type binaryColumn struct {
	// offsets has one more element than the column has rows.
	offsets []int32
	data    []byte
}

func (c *binaryColumn) getValue(row int) []byte {
	start, end := uint(c.offsets[row]), uint(c.offsets[row+1])
	if start > end || end > uint(len(c.data)) {
		return nil
	}
	return c.data[start:end:end]
}

func (c *binaryColumn) appendValue(value []byte) {
	c.data = append(c.data, value...)
	c.offsets = append(c.offsets, int32(len(c.data)))
}

func (c *binaryColumn) reset() {
	c.offsets, c.data = append(c.offsets[:0], 0), c.data[:0]
}

func (c *binaryColumn) validate(name string) error {
	if first, last := c.offsets[0], c.offsets[len(c.offsets)-1]; first != 0 || int(last) != len(c.data) {
		return fmt.Errorf("%w: %s offsets span [%d, %d), expected [0, %d)", ErrCorrupt, name, first, last, len(c.data))
	}
	for row := range len(c.offsets) - 1 {
		if size := int64(c.offsets[row+1]) - int64(c.offsets[row]); size < 0 || size > record.MaxFieldSize {
			return fmt.Errorf("%w: %s of row %d has size %d", ErrCorrupt, name, row, size)
		}
	}
	return nil
}

// bufferCursor splits a batch body into its padded buffers.
type bufferCursor []byte

func (c *bufferCursor) takeBuffer(size int64) []byte {
	buffer := (*c)[:size:size]
	*c = (*c)[padSize(size):]
	return buffer
}

func (c *bufferCursor) takeBinaryColumn(rowCount, dataSize int64) binaryColumn {
	return binaryColumn{offsets: arrow.GetData[int32](c.takeBuffer(4 * (rowCount + 1))), data: c.takeBuffer(dataSize)}
}

// decodeKeyColumns requires the positions to ascend within (start, end].
func decodeKeyColumns(cursor bufferCursor, layout batchLayout, start, end uint64) (KeyColumns, error) {
	columns := KeyColumns{
		keys:      cursor.takeBinaryColumn(layout.rowCount, layout.keyBytes),
		Positions: arrow.GetData[uint64](cursor.takeBuffer(8 * layout.rowCount)),
		deleted:   cursor.takeBuffer(bitutil.BytesForBits(layout.rowCount)),
	}
	for row, position := range columns.Positions {
		if position <= start || position > end {
			return KeyColumns{}, fmt.Errorf("%w: position %d of row %d is outside (%d, %d]", ErrCorrupt, position, row, start, end)
		}
		start = position
	}
	return columns, columns.keys.validate("key")
}

func decodeBatch(body []byte, layout batchLayout, start, end uint64) (Batch, error) {
	columns, err := decodeKeyColumns(body, layout, start, end)
	if err != nil {
		return Batch{}, err
	}
	cursor := bufferCursor(body[layout.getKeySectionSize():])
	batch := Batch{
		KeyColumns:    columns,
		batchFormat:   layout.batchFormat,
		vectorOffsets: arrow.GetData[int32](cursor.takeBuffer(layout.getVectorOffsetsSize())),
		Vectors:       cursor.takeBuffer(layout.vectorBytes),
		attributes:    cursor.takeBinaryColumn(layout.rowCount, layout.attributeBytes),
		versions:      arrow.GetData[uint64](cursor.takeBuffer(layout.getVersionsSize())),
	}
	return batch, errors.Join(batch.validateVectorOffsets(), batch.attributes.validate("attributes"))
}
