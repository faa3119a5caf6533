package termfile

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"sort"
)

const (
	// A block of the dictionary ends after maxBlockTermCount terms, or once it has maxBlockSize bytes.
	maxBlockTermCount = 32
	maxBlockSize      = 768
	// blockEntrySize covers a block's offset and the offset of its separator.
	blockEntrySize = 12
	// blockHeaderSize covers a block's checksum and size.
	blockHeaderSize = 8
)

// Cursor reads the terms of a file in ascending order.
type Cursor struct {
	file *File
	// input holds the rest of the current block, which is copied to blockBuffer. endSeparator is the lower bound of the next block,
	// or empty in the last.
	blockIndex   uint32
	blockBuffer  []byte
	input        decoder
	endSeparator []byte

	term []byte
	// ordinal counts terms from 1. earlierPostingCount sums the rows of the earlier terms. Both are also valid at the end.
	ordinal             uint32
	earlierPostingCount uint64
	// count is 0 at the end.
	count      int
	inlineRows []byte
	listOffset uint64
	word       wordEntry
}

// NewCursor returns a cursor at the first term that is at least bound.
func (f *File) NewCursor(bound string) *Cursor {
	c := &Cursor{}
	c.reset(f, bound)
	return c
}

// IsValid is false after the last term.
func (c *Cursor) IsValid() bool { return c.count > 0 }

// GetTerm returns the current term, which is valid until the cursor moves.
func (c *Cursor) GetTerm() []byte { return c.term }

// getBlockEntry returns unverified offsets. The entry after the last block ends the separators.
func (f *File) getBlockEntry(blockIndex uint32) (blockOffset, separatorOffset uint64) {
	entry := f.data[f.footer.BlockIndexOffset+uint64(blockIndex)*blockEntrySize:]
	return binary.LittleEndian.Uint64(entry), f.footer.BlockIndexOffset + uint64(binary.LittleEndian.Uint32(entry[8:]))
}

// reset searches the block index without verifying it, because the block that it finds holds verified copies of its own bounds.
func (c *Cursor) reset(f *File, bound string) {
	*c = Cursor{file: f, blockBuffer: c.blockBuffer, term: c.term[:0], ordinal: 1}
	if f.footer.BlockCount == 0 {
		return
	}
	blockIndex := sort.Search(int(f.footer.BlockCount)-1, func(index int) bool {
		_, start := f.getBlockEntry(uint32(index + 1))
		_, end := f.getBlockEntry(uint32(index + 2))
		return string(f.getRange(start, end)) > bound
	})
	if c.loadBlock(uint32(blockIndex)); string(c.term) > bound || !c.isBlockBeyond(bound) {
		f.abortRead()
	}
	for c.Advance(); c.IsValid() && string(c.term) < bound; {
		c.Advance()
	}
}

func (c *Cursor) isBlockBeyond(bound string) bool {
	return len(c.endSeparator) == 0 || bound < string(c.endSeparator)
}

// seekTerm advances to the first term that is at least bound.
func (c *Cursor) seekTerm(bound string) {
	for c.IsValid() && string(c.term) < bound {
		if c.isBlockBeyond(bound) {
			c.Advance()
		} else {
			c.reset(c.file, bound)
		}
	}
}

// loadBlock leaves the cursor before the block's first term, with the block's separator as term.
func (c *Cursor) loadBlock(blockIndex uint32) {
	c.blockIndex, c.input, c.endSeparator, c.count = blockIndex, decoder{}, nil, 0
	offset, _ := c.file.getBlockEntry(blockIndex)
	header := c.file.getRange(offset, offset+blockHeaderSize)
	mapped := c.file.getRange(offset+blockHeaderSize, offset+blockHeaderSize+uint64(binary.LittleEndian.Uint32(header[crc32.Size:])))
	c.input.data = c.file.copyVerified(&c.blockBuffer, mapped, blockIndex, binary.LittleEndian.Uint32(header))
	c.ordinal, c.earlierPostingCount = uint32(c.input.readInteger()), c.input.readInteger()
	c.term = append(c.term[:0], c.input.readBytes()...)
	c.endSeparator = c.input.readBytes()
}

// Advance moves to the next term.
func (c *Cursor) Advance() {
	if c.count > 0 {
		c.ordinal, c.earlierPostingCount, c.count = c.ordinal+1, c.earlierPostingCount+uint64(c.count), 0
	}
	if c.input.offset == len(c.input.data) && len(c.endSeparator) > 0 {
		c.loadBlock(c.blockIndex + 1)
	}
	if c.input.offset == len(c.input.data) {
		return
	}
	sharedSize := min(c.input.readInteger(), uint64(len(c.term)))
	c.term = append(c.term[:sharedSize], c.input.readBytes()...)
	if c.count = int(c.input.readInteger()); c.count <= maxInlineCount {
		c.inlineRows = c.input.readBytes()
	} else {
		c.listOffset = c.input.readInteger()
	}
	if c.file.HasWords() {
		c.readWordEntry()
	}
}

func (c *Cursor) getList() postingList {
	return newPostingList(c.listOffset, c.count, c.file.footer.RowCount)
}

// AppendRows appends the row numbers of the current term, in ascending order.
func (c *Cursor) AppendRows(rows []uint32) []uint32 {
	if c.count > maxInlineCount {
		return c.file.appendListRows(rows, c.getList(), 0, c.file.footer.RowCount)
	}
	// The sizes of the deltas vary at random, so this decodes them without a branch. The block's buffer extends past its last byte.
	data, offset, row := c.inlineRows[:cap(c.inlineRows)], 0, uint32(0)
	for index := 0; index < c.count && offset < len(c.inlineRows); index++ {
		encoded := binary.LittleEndian.Uint32(data[offset:])
		lastBits := ^encoded&0x80808080 | 1<<31
		encoded, offset = encoded&(lastBits^(lastBits-1)), offset+1+bits.TrailingZeros32(lastBits)/8
		row = min(row+(encoded&0x7f|encoded>>1&(0x7f<<7)|encoded>>2&(0x7f<<14)|encoded>>3&(0x7f<<21)), c.file.footer.RowCount-1)
		rows = append(rows, row)
	}
	return rows
}
