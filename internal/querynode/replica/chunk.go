package replica

import (
	"encoding/binary"
	"hash/crc32"
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/record"
	"github.com/gunnarsen-visual/veclog/internal/vector"
)

const (
	// slotSize covers the offset of a row's key, the key length and the attribute length.
	slotSize = 8
	// tombstoneFlag is set in the offset of a delete.
	tombstoneFlag   = 1 << 31
	vectorAlignment = 64
)

// Chunk is an append-only run of growing rows with consecutive positions, in one slotted buffer:
//
//	| slots -> | quantized codes -> | vectors ->        <- keys and attributes |
//
// The buffer holds no pointers, so a byte-for-byte copy of it, such as a spill file, is the same chunk.
type Chunk struct {
	referenceCount
	space          vector.Space
	data           []byte
	firstPosition  uint64
	vectorSize     int
	vectorsStart   int
	vectors        []float32
	codes          []byte
	block          *vector.Block
	attributeIndex *attributeindex.Index
	isSpilled      bool
	// checksums is nil unless the chunk is spilled.
	checksums *rowChecksums

	// Only the writer uses these fields. A view derives its row count from its applied position.
	rowCount    int
	fieldsStart int
}

func getChunkOffsets(space vector.Space, capacity int) (codesStart, vectorsStart, vectorsEnd int) {
	codesStart = (capacity*slotSize + vectorAlignment - 1) &^ (vectorAlignment - 1)
	vectorsStart = codesStart + space.GetCodeSize(capacity)
	return codesStart, vectorsStart, vectorsStart + capacity*4*space.Dimension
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
		vectorSize: 4 * space.Dimension, vectorsStart: vectorsStart, fieldsStart: len(data),
		codes: data[codesStart:vectorsStart], vectors: vector.AsFloats(data[vectorsStart:vectorsEnd]),
	}
	c.block = vector.NewBlock(space, c.vectors, c.codes)
	c.attributeIndex = attributeindex.New(capacity)
	c.initialize(func() {
		c.attributeIndex.Release()
		freeData()
	})
	return c
}

// GetSize returns the size of the chunk's buffer in bytes.
func (c *Chunk) GetSize() int { return len(c.data) }

func (c *Chunk) getLastPosition() uint64 { return c.firstPosition + uint64(c.rowCount) - 1 }

func (c *Chunk) getUsedSize() int {
	return getChunkSize(c.space, c.rowCount) + len(c.data) - c.fieldsStart
}

func (c *Chunk) hasCapacity(row *record.Row) bool {
	vectorBytes := (c.rowCount + 1) * c.vectorSize
	return vectorBytes <= 4*len(c.vectors) && c.vectorsStart+vectorBytes+len(row.Key)+len(row.Attributes) <= c.fieldsStart
}

// appendRow requires hasCapacity. A tombstone gets a zero vector, as in a sealed segment.
func (c *Chunk) appendRow(row *record.Row) {
	c.fieldsStart -= len(row.Key) + len(row.Attributes)
	copy(c.data[c.fieldsStart:], row.Key)
	copy(c.data[c.fieldsStart+len(row.Key):], row.Attributes)

	slot := c.data[c.rowCount*slotSize:][:slotSize]
	offset := uint32(c.fieldsStart)
	if row.Deleted {
		offset |= tombstoneFlag
	}
	binary.LittleEndian.PutUint32(slot, offset)
	binary.LittleEndian.PutUint16(slot[4:], uint16(len(row.Key)))
	binary.LittleEndian.PutUint16(slot[6:], uint16(len(row.Attributes)))

	destination := c.data[c.vectorsStart+c.rowCount*c.vectorSize:][:c.vectorSize]
	clear(destination[copy(destination, row.Vector):])
	c.rowCount++
}

func (c *Chunk) getFieldOffsets(row int) (keyStart, keyEnd, attributesEnd int) {
	slot := c.data[row*slotSize:][:slotSize]
	keyStart = int(binary.LittleEndian.Uint32(slot) &^ tombstoneFlag)
	keyEnd = keyStart + int(binary.LittleEndian.Uint16(slot[4:]))
	return keyStart, keyEnd, keyEnd + int(binary.LittleEndian.Uint16(slot[6:]))
}

// IsDeleted reports whether the row at index row is a tombstone.
func (c *Chunk) IsDeleted(row int) bool {
	return binary.LittleEndian.Uint32(c.data[row*slotSize:])&tombstoneFlag != 0
}

// GetKey returns the key of the row at index row, or nil if a damaged slot points outside the buffer, which the result aliases.
func (c *Chunk) GetKey(row int) []byte {
	start, end, _ := c.getFieldOffsets(row)
	if end > len(c.data) {
		return nil
	}
	return c.data[start:end:end]
}

// GetAttributes returns the encoded attributes of the row at index row. Like GetKey, it accepts a damaged slot.
func (c *Chunk) GetAttributes(row int) []byte {
	_, start, end := c.getFieldOffsets(row)
	if end > len(c.data) {
		return nil
	}
	return c.data[start:end:end]
}

// ChecksumRows returns a checksum of the slots, keys and attributes of the rows [start, end). It accepts damaged slots.
func (c *Chunk) ChecksumRows(table *crc32.Table, start, end int) uint32 {
	checksum := crc32.Checksum(c.data[start*slotSize:end*slotSize], table)
	fieldsStart, _, _ := c.getFieldOffsets(end - 1)
	if _, _, fieldsEnd := c.getFieldOffsets(start); fieldsStart <= fieldsEnd && fieldsEnd <= len(c.data) {
		checksum = crc32.Update(checksum, table, c.data[fieldsStart:fieldsEnd])
	}
	return checksum
}

// PrefetchRow implements rowFields. It accepts a damaged slot.
func (c *Chunk) PrefetchRow(row int) byte {
	keyStart, _, _ := c.getFieldOffsets(row)
	return c.data[min(keyStart, len(c.data)-1)]
}
