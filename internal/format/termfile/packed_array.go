package termfile

// A checked word holds wordDataBitCount bits of data, below a check of those bits and of the word's index in the file.
// A read of one value therefore verifies one word, and needs no other cache line.
const (
	wordSize         = 8
	wordDataBitCount = 48
	wordDataMask     = 1<<wordDataBitCount - 1
)

// computeCheck returns the check in the bits above wordDataMask. No 15 consecutive bits of the first multiplier are equal,
// so a change of any one data bit changes the check. The highest bit is always set, so a zeroed word fails at every index.
func computeCheck(data uint64, wordIndex int) uint64 {
	return data*0x9e3779b97f4a7c15 + uint64(wordIndex+1)*0xc2b2ae3d27d4eb4f | 1<<63
}

// readWord returns the data of a checked word, and a nonzero mismatch if the word is corrupt.
func readWord(words []uint64, wordIndex int) (data, mismatch uint64) {
	word := words[wordIndex]
	data = word & wordDataMask
	return data, (computeCheck(data, wordIndex) ^ word) >> wordDataBitCount
}

// packedArray locates fewer than 2^26 integers of one width in consecutive checked words. No value spans two words.
type packedArray struct {
	firstWordIndex       int
	width, valuesPerWord uint32
	// reciprocal replaces the division by valuesPerWord.
	reciprocal uint64
}

func newPackedArray(firstWordIndex int, width uint32) packedArray {
	valuesPerWord := wordDataBitCount / width
	return packedArray{firstWordIndex, width, valuesPerWord, 1<<32/uint64(valuesPerWord) + 1}
}

func (a *packedArray) getWordCount(valueCount int) int {
	return (valueCount + int(a.valuesPerWord) - 1) / int(a.valuesPerWord)
}

// locateValue returns the word of a value, counted from the array's first, and the value's lowest bit.
func (a *packedArray) locateValue(index uint32) (wordOffset, shift uint32) {
	wordOffset = uint32(uint64(index) * a.reciprocal >> 32)
	return wordOffset, (index - wordOffset*a.valuesPerWord) * a.width
}

func (a *packedArray) getValueMask() uint64 { return 1<<(a.width%64) - 1 }

func (f *File) readValue(array *packedArray, index uint32) uint64 {
	wordOffset, shift := array.locateValue(index)
	data, mismatch := readWord(f.words, array.firstWordIndex+int(wordOffset))
	f.checkMismatch(mismatch)
	return data >> (shift % 64) & array.getValueMask()
}

// readBit is readValue for a bitmap, which is a packed array of width 1.
func readBit(words []uint64, firstWordIndex int, row uint32) (bit, mismatch uint64) {
	data, mismatch := readWord(words, firstWordIndex+int(row/wordDataBitCount))
	return data >> (row % wordDataBitCount) & 1, mismatch
}
