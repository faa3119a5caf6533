package ivf

// BlockRowCount is the number of entries in a block.
const BlockRowCount = 16

const (
	// An entry is a float32 scale, a float32 bias and a code. A block is 16 scales, 16 biases, and then byte i of
	// each of the 16 codes for every i.
	factorSize      = 4
	entryHeaderSize = 2 * factorSize
	blockHeaderSize = BlockRowCount * entryHeaderSize
	lineSize        = 64
	// laneCount divides the length of every vector that a kernel receives.
	laneCount = 32
)

// layout is the shape of the codes of one dimension. A code is bitCount planes of componentCount bits, least significant first.
type layout struct {
	// componentCount is the dimension, padded so that a code is a multiple of 8 bytes.
	componentCount int
	bitCount       int
}

func newLayout(dimension int) layout {
	bitCount, multiple := 1, 2*laneCount
	if dimension <= 32 {
		bitCount, multiple = 4, laneCount
	} else if dimension < 256 {
		bitCount, multiple = 2, laneCount
	}
	return layout{(dimension + multiple - 1) / multiple * multiple, bitCount}
}

func (l layout) getCodeSize() int { return l.componentCount * l.bitCount / 8 }

// getMaxSharedRatio returns the ratio of a centroid's squared norm to its squared radius up to which the rounding
// error of the shared table stays below about half of the error of the codes.
func (l layout) getMaxSharedRatio() float64 { return float64(int(64) >> (2 * (l.bitCount - 1))) }

// EntrySize returns the size in bytes of the factors and code of one row.
func (l layout) EntrySize() int { return entryHeaderSize + l.getCodeSize() }

// BlockSize returns the size in bytes of a block. It is a multiple of 64.
func (l layout) BlockSize() int { return BlockRowCount * l.EntrySize() }

func getBlockCount(rowCount int) int { return (rowCount + BlockRowCount - 1) / BlockRowCount }

// PutEntry stores entry in a row of block. It writes no byte of another row, so other goroutines may scan the block meanwhile.
func (l layout) PutEntry(block []byte, row int, entry []byte) {
	copy(block[row*factorSize:], entry[:factorSize])
	copy(block[(BlockRowCount+row)*factorSize:], entry[factorSize:entryHeaderSize])
	column := block[blockHeaderSize+row : l.BlockSize()]
	for index, value := range entry[entryHeaderSize:l.EntrySize()] {
		column[index*BlockRowCount] = value
	}
}

// GetEntry copies a row of block to entry.
func (l layout) GetEntry(block []byte, row int, entry []byte) {
	copy(entry[:factorSize], block[row*factorSize:])
	copy(entry[factorSize:entryHeaderSize], block[(BlockRowCount+row)*factorSize:])
	column, code := block[blockHeaderSize+row:l.BlockSize()], entry[entryHeaderSize:l.EntrySize()]
	for index := range code {
		code[index] = column[index*BlockRowCount]
	}
}

// matchEntry returns a mask of the rows of block that hold entry.
//
//go:norace
func (l layout) matchEntry(block, entry []byte) (rows uint16) {
	for row := range BlockRowCount {
		isEqual := [factorSize]byte(block[row*factorSize:]) == [factorSize]byte(entry) &&
			[factorSize]byte(block[(BlockRowCount+row)*factorSize:]) == [factorSize]byte(entry[factorSize:])
		for index := entryHeaderSize; isEqual && index < len(entry); index++ {
			isEqual = block[index*BlockRowCount+row] == entry[index]
		}
		if isEqual {
			rows |= 1 << row
		}
	}
	return rows
}

// TouchLines loads a byte of each cache line of data, in place of the prefetch instruction that Go lacks: its loop
// is short enough for the CPU to overlap many cache misses. The result only keeps the loads from being removed.
//
//go:norace
//go:noinline
func TouchLines(data []byte) byte {
	if len(data) == 0 {
		return 0
	}
	sum := data[len(data)-1]
	for ; len(data) > 4*lineSize; data = data[4*lineSize:] {
		sum += data[0] + data[lineSize] + data[2*lineSize] + data[3*lineSize]
	}
	for index := 0; index < len(data); index += lineSize {
		sum += data[index]
	}
	return sum
}
