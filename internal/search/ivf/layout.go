package ivf

import "math/bits"

// BlockRowCount is the number of entries in a block.
const BlockRowCount = 16

const (
	// An entry is two factors, a code and a sketch. The first factor is the tail's norm and a scale, as bfloat16, and the
	// second a float32 bias. A block is 16 of each factor, and then byte i of each of the 16 codes for every i. It has no sketches.
	factorSize      = 4
	entryHeaderSize = 2 * factorSize
	blockHeaderSize = BlockRowCount * entryHeaderSize
	lineSize        = 64
	// laneCount divides the length of every vector that a kernel receives.
	laneCount = 32
	// minSketchSize is the size below which a sketch is too imprecise to be used.
	minSketchSize = 16
)

// layout is the shape of the entries of a codebook. A code is bitCount planes of componentCount bits, least significant first.
type layout struct {
	// componentCount is the length of a head. It makes a code a multiple of 8 bytes.
	componentCount int
	bitCount       int
	sketchSize     int
}

// newLayout returns the layout without a projection.
func newLayout(dimension int) layout {
	bitCount, multiple := 1, 2*laneCount
	if dimension <= 32 {
		bitCount, multiple = 4, laneCount
	} else if dimension < 256 {
		bitCount, multiple = 2, laneCount
	}
	return layout{(dimension + multiple - 1) / multiple * multiple, bitCount, 0}
}

// newHeadLayout returns a layout whose entries are shorter than those of l, which has no projection. A sketch and an
// 8-byte reference to its row take a power of two bytes together, so that they read as few cache lines as possible.
func (l layout) newHeadLayout(componentCount, bitCount int) (head layout, isValid bool) {
	head = layout{componentCount: componentCount, bitCount: bitCount}
	if l.bitCount != 1 || bitCount < 1 || bitCount > 2 || componentCount <= 0 || componentCount*bitCount%(2*laneCount) != 0 || 2*head.getCodeSize() > l.getCodeSize() {
		return head, false
	}
	head.sketchSize = 1<<(bits.Len(uint(l.getCodeSize()-head.getCodeSize()))-1) - 8
	return head, head.sketchSize >= minSketchSize
}

func (l layout) getCodeSize() int { return l.componentCount * l.bitCount / 8 }

// getMaxSharedRatio returns the ratio of a centroid's squared norm to its squared radius up to which the rounding
// error of the shared table stays below about half of the error of the codes.
func (l layout) getMaxSharedRatio() float64 { return float64(int(64) >> (2 * (l.bitCount - 1))) }

// getScannedSize returns the size of the part of an entry that a block holds.
func (l layout) getScannedSize() int { return entryHeaderSize + l.getCodeSize() }

func (l layout) getCode(entry []byte) []byte { return entry[entryHeaderSize:l.getScannedSize()] }

func (l layout) getFirstEntrySize() int { return l.getScannedSize() + l.sketchSize }

// SketchSize returns the size in bytes of a sketch. It is a multiple of 8, and 0 if estimates need no refinement.
func (l layout) SketchSize() int { return l.sketchSize }

// GetSketch returns the part of entry that a block does not hold.
func (l layout) GetSketch(entry []byte) []byte {
	return entry[l.getScannedSize():l.getFirstEntrySize()]
}

// BlockSize returns the size in bytes of a block. It is a multiple of 64.
func (l layout) BlockSize() int { return BlockRowCount * l.getScannedSize() }

func getBlockCount(rowCount int) int { return (rowCount + BlockRowCount - 1) / BlockRowCount }

// PutEntry stores entry, without its sketch, in a row of block. It writes no byte of another row, so other goroutines may scan the block meanwhile.
func (l layout) PutEntry(block []byte, row int, entry []byte) {
	copy(block[row*factorSize:], entry[:factorSize])
	copy(block[(BlockRowCount+row)*factorSize:], entry[factorSize:entryHeaderSize])
	column := block[blockHeaderSize+row : l.BlockSize()]
	for index, value := range entry[entryHeaderSize:l.getScannedSize()] {
		column[index*BlockRowCount] = value
	}
}

// GetEntry copies a row of block to entry.
func (l layout) GetEntry(block []byte, row int, entry []byte) {
	copy(entry[:factorSize], block[row*factorSize:])
	copy(entry[factorSize:entryHeaderSize], block[(BlockRowCount+row)*factorSize:])
	column, code := block[blockHeaderSize+row:l.BlockSize()], entry[entryHeaderSize:l.getScannedSize()]
	for index := range code {
		code[index] = column[index*BlockRowCount]
	}
}

// MatchEntry returns a mask of the rows of block that hold entry.
//
//go:norace
func (l layout) MatchEntry(block, entry []byte) (rows uint16) {
	for row := range BlockRowCount {
		isEqual := [factorSize]byte(block[row*factorSize:]) == [factorSize]byte(entry) &&
			[factorSize]byte(block[(BlockRowCount+row)*factorSize:]) == [factorSize]byte(entry[factorSize:])
		for index := entryHeaderSize; isEqual && index < l.getScannedSize(); index++ {
			isEqual = block[index*BlockRowCount+row] == entry[index]
		}
		if isEqual {
			rows |= 1 << row
		}
	}
	return rows
}
