package replica

import (
	"cmp"
	"encoding/binary"
	"iter"
	"sort"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// slotSize covers the offset of a row's key, the key length, the attribute length and the offset of its position.
	slotSize = 12
	// keyLengthSize is what a tombstone occupies besides its key.
	keyLengthSize   = 2
	versionSize     = 8
	vectorAlignment = 64
)

// Chunk is an append-only run of growing writes with consecutive positions, in one slotted buffer:
//
//	| slots -> | quantized codes -> | vectors ->        <- keys and attributes |
//
// Only inserts are rows. A delete has no slot or vector: it is its key and the key's length, between the fields
// of the adjacent inserts. In a chunk with versions, the fields of each write end with its version. The buffer holds
// no pointers, so a byte-for-byte copy of it, such as a spill file, is the same chunk.
type Chunk struct {
	referenceCount
	space         vector.Space
	data          []byte
	firstPosition uint64
	vectorSize    int
	vectorsStart  int
	vectors       []byte
	codes         []byte
	block         *vector.Block
	isSpilled     bool
	// versionSize is 0 in a chunk without versions.
	versionSize int
	// checksums is nil unless the chunk is spilled.
	checksums *rowChecksums
	// fieldChecksum is the result of computeFieldChecksum for a spilled chunk.
	fieldChecksum uint32

	// The counts may include writes past the applied position of a view.
	rowCount, deleteCount atomic.Int64

	// Only the writer uses this field.
	fieldsStart int
}

func getChunkOffsets(space vector.Space, capacity int) (codesStart, vectorsStart, vectorsEnd int) {
	codesStart = (capacity*slotSize + vectorAlignment - 1) &^ (vectorAlignment - 1)
	vectorsStart = codesStart + space.GetCodeSize(capacity)
	return codesStart, vectorsStart, vectorsStart + capacity*space.GetVectorSize()
}

// getChunkCapacity returns how many rows fit in size bytes, without their keys and attributes.
func getChunkCapacity(space vector.Space, size int) int {
	return sort.Search(size/slotSize, func(capacity int) bool { return getChunkSize(space, capacity+1) > size })
}

func getChunkSize(space vector.Space, capacity int) int {
	_, _, vectorsEnd := getChunkOffsets(space, capacity)
	return vectorsEnd
}

// newChunk returns an empty chunk of at most capacity rows in data. The last Release calls freeData.
func newChunk(space vector.Space, firstPosition uint64, capacity int, data []byte, freeData func()) *Chunk {
	codesStart, vectorsStart, vectorsEnd := getChunkOffsets(space, capacity)
	c := &Chunk{
		space: space, data: data, firstPosition: firstPosition,
		vectorSize: space.GetVectorSize(), vectorsStart: vectorsStart, fieldsStart: len(data),
		codes: data[codesStart:vectorsStart], vectors: data[vectorsStart:vectorsEnd],
	}
	c.block = vector.NewBlock(space, c.vectors, c.codes)
	c.initialize(freeData)
	return c
}

// GetSize returns the size of the chunk's buffer in bytes.
func (c *Chunk) GetSize() int { return len(c.data) }

func (c *Chunk) getLastPosition() uint64 { return c.firstPosition + uint64(c.getWriteCount()) - 1 }

func (c *Chunk) getWriteCount() int64 { return c.rowCount.Load() + c.deleteCount.Load() }

func (c *Chunk) getRowCount() int { return int(c.rowCount.Load()) }

func (c *Chunk) getUsedSize() int {
	return getChunkSize(c.space, c.getRowCount()) + len(c.data) - c.fieldsStart
}

// getFieldSize returns the bytes that a write occupies at the end of the buffer of a chunk with the given versionSize.
func getFieldSize(write *record.Row, versionSize int) int {
	if write.Deleted {
		return len(write.Key) + keyLengthSize + versionSize
	}
	return len(write.Key) + len(write.Attributes) + versionSize
}

func (c *Chunk) hasCapacity(write *record.Row) bool {
	vectorBytes := c.getRowCount() * c.vectorSize
	if !write.Deleted {
		vectorBytes += c.vectorSize
	}
	return vectorBytes <= len(c.vectors) && c.vectorsStart+vectorBytes+getFieldSize(write, c.versionSize) <= c.fieldsStart &&
		(write.Version == 0 || c.versionSize > 0)
}

// appendWrite requires hasCapacity.
func (c *Chunk) appendWrite(write *record.Row) {
	if c.versionSize > 0 {
		binary.LittleEndian.PutUint64(c.data[c.fieldsStart-versionSize:], write.Version)
	}
	c.fieldsStart -= getFieldSize(write, c.versionSize)
	keyEnd := c.fieldsStart + copy(c.data[c.fieldsStart:], write.Key)
	if write.Deleted {
		binary.LittleEndian.PutUint16(c.data[keyEnd:], uint16(len(write.Key)))
		c.deleteCount.Add(1)
	} else {
		row := c.getRowCount()
		copy(c.data[keyEnd:], write.Attributes)
		copy(c.getVectorBytes(row), write.Vector)
		slot := c.data[row*slotSize:][:slotSize]
		binary.LittleEndian.PutUint32(slot, uint32(c.fieldsStart))
		binary.LittleEndian.PutUint16(slot[4:], uint16(len(write.Key)))
		binary.LittleEndian.PutUint16(slot[6:], uint16(len(write.Attributes)))
		binary.LittleEndian.PutUint32(slot[8:], uint32(c.getWriteCount()))
		c.rowCount.Add(1)
	}
}

func (c *Chunk) getVectorBytes(row int) []byte {
	return c.data[c.vectorsStart+row*c.vectorSize:][:c.vectorSize]
}

// iterateWrites yields the inserts and deletes through lastPosition, which the chunk must hold. It ends early or
// yields wrong keys if a spill file is corrupt.
func (c *Chunk) iterateWrites(lastPosition uint64) iter.Seq2[uint64, record.Row] {
	return c.iterateWritesAfter(0, lastPosition)
}

// iterateWritesAfter is iterateWrites for the positions after start, which must be below lastPosition.
func (c *Chunk) iterateWritesAfter(start, lastPosition uint64) iter.Seq2[uint64, record.Row] {
	return func(yield func(uint64, record.Row) bool) {
		row, rowCount, fieldsEnd, position := 0, c.getRowCount(), len(c.data), c.firstPosition
		if start >= c.firstPosition {
			// Only an insert has a slot, so the iteration resumes after the last insert that it omits.
			if row, _ = c.findRow(start + 1); row > 0 {
				fieldsEnd, _, _ = c.getFieldOffsets(row - 1)
				position = c.getPosition(row-1) + 1
			}
		}
		for ; position <= lastPosition; position++ {
			write := record.Row{Deleted: true}
			if row < rowCount && c.getPosition(row) == position {
				write = record.Row{Key: c.GetKey(row), Attributes: c.GetAttributes(row), Vector: c.getVectorBytes(row)}
				row++
			} else if keyEnd := fieldsEnd - c.versionSize - keyLengthSize; keyEnd >= 0 {
				write.Key = c.data[max(0, keyEnd-int(binary.LittleEndian.Uint16(c.data[keyEnd:]))):keyEnd]
			}
			write.Version = c.readVersion(fieldsEnd)
			if fieldsEnd -= getFieldSize(&write, c.versionSize); fieldsEnd < 0 || position > start && !yield(position, write) {
				return
			}
		}
	}
}

func (c *Chunk) getPosition(row int) uint64 {
	return c.firstPosition + uint64(binary.LittleEndian.Uint32(c.data[row*slotSize+8:]))
}

// findRow implements rowFields. It searches at most one slot per delete in the chunk.
func (c *Chunk) findRow(position uint64) (row int, isStored bool) {
	offset, rowCount, deleteCount := int(position-c.firstPosition), c.getRowCount(), int(c.deleteCount.Load())
	if deleteCount == 0 {
		return min(offset, rowCount), offset < rowCount
	}
	start := min(max(offset-deleteCount, 0), rowCount)
	index, isStored := sort.Find(min(offset+1, rowCount)-start, func(index int) int { return cmp.Compare(position, c.getPosition(start+index)) })
	return start + index, isStored
}

// appendPositionAddresses appends that of a byte that findRow will read, if there is any.
func (c *Chunk) appendPositionAddresses(addresses []*byte, position uint64) []*byte {
	if rowCount := c.getRowCount(); rowCount > 0 && c.deleteCount.Load() > 0 {
		addresses = append(addresses, &c.data[min(int(position-c.firstPosition), rowCount-1)*slotSize])
	}
	return addresses
}

func (c *Chunk) getFieldOffsets(row int) (keyStart, keyEnd, attributesEnd int) {
	slot := c.data[row*slotSize:][:slotSize]
	keyStart = int(binary.LittleEndian.Uint32(slot))
	keyEnd = keyStart + int(binary.LittleEndian.Uint16(slot[4:]))
	return keyStart, keyEnd, keyEnd + int(binary.LittleEndian.Uint16(slot[6:]))
}

// GetKey returns the key of the row at index row, or nil if a corrupt slot points outside the buffer, which the result aliases.
func (c *Chunk) GetKey(row int) []byte {
	start, end, _ := c.getFieldOffsets(row)
	if end > len(c.data) {
		return nil
	}
	return c.data[start:end:end]
}

// GetAttributes returns the encoded attributes of the row at index row. Like GetKey, it accepts a corrupt slot.
func (c *Chunk) GetAttributes(row int) []byte {
	_, start, end := c.getFieldOffsets(row)
	if end > len(c.data) {
		return nil
	}
	return c.data[start:end:end]
}

// GetVersion returns the version of the row at index row, or 0. Like GetKey, it accepts a corrupt slot.
func (c *Chunk) GetVersion(row int) uint64 { return c.readVersion(c.getFieldsEnd(row)) }

func (c *Chunk) getFieldsEnd(row int) int {
	_, _, attributesEnd := c.getFieldOffsets(row)
	return attributesEnd + c.versionSize
}

// readVersion returns the version of the write whose fields end at the offset fieldsEnd.
func (c *Chunk) readVersion(fieldsEnd int) uint64 {
	if c.versionSize == 0 || fieldsEnd < versionSize || fieldsEnd > len(c.data) {
		return 0
	}
	return binary.LittleEndian.Uint64(c.data[fieldsEnd-versionSize:])
}

func (c *Chunk) readFields(row int) (position, version uint64, key, attributes []byte) {
	return c.getPosition(row), c.GetVersion(row), c.GetKey(row), c.GetAttributes(row)
}

// AppendFieldRanges implements rowFields. It accepts corrupt slots.
func (c *Chunk) AppendFieldRanges(ranges [][]byte, start, end int) [][]byte {
	ranges = append(ranges, c.data[start*slotSize:end*slotSize])
	fieldsStart, _, _ := c.getFieldOffsets(end - 1)
	if fieldsEnd := c.getFieldsEnd(start); fieldsStart <= fieldsEnd && fieldsEnd <= len(c.data) {
		ranges = append(ranges, c.data[fieldsStart:fieldsEnd])
	}
	return ranges
}

// PrefetchRow implements rowFields. It accepts a corrupt slot.
func (c *Chunk) PrefetchRow(row int) byte {
	keyStart, _, _ := c.getFieldOffsets(row)
	return c.data[min(keyStart, len(c.data)-1)]
}
