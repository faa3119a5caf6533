package termfile

import (
	"math"
	"math/bits"
	"slices"
)

// wordEntry is the part of a dictionary entry that only a file of words has.
type wordEntry struct {
	// inlineFrequencies belongs to inline rows. It is empty if all are 1. The other fields belong to a posting list.
	inlineFrequencies []byte
	blocksWordIndex   int
	maxFrequency      uint8
	minCost           uint16
}

func (c *Cursor) readWordEntry() {
	if c.count <= maxInlineCount {
		c.word = wordEntry{inlineFrequencies: c.input.readBytes()}
	} else {
		c.word = wordEntry{nil, int(c.input.readInteger()), uint8(c.input.readInteger()), uint16(c.input.readInteger())}
	}
}

// getFrequencies returns the array of each frequency minus 1, which follows the blocks. Its width is 0 if all frequencies are 1.
func (c *Cursor) getFrequencies() packedArray {
	if rowCount := c.file.footer.RowCount; c.word.maxFrequency > 1 {
		return newPackedArray(c.word.blocksWordIndex+int((rowCount-1)>>getBlockShift(c.count, rowCount)+1), getBitCount(uint64(c.word.maxFrequency-1)))
	}
	return packedArray{}
}

// AppendFrequencies appends the frequency of each row of AppendRows, in a file of words.
func (c *Cursor) AppendFrequencies(frequencies []uint8) []uint8 {
	if len(c.word.inlineFrequencies) > 0 {
		return append(frequencies, c.word.inlineFrequencies...)
	}
	array := c.getFrequencies()
	return c.file.appendFrequencies(frequencies, &array, 0, c.count)
}

// appendFrequencies appends count frequencies from the posting with rank on. array may have width 0.
func (f *File) appendFrequencies(frequencies []uint8, array *packedArray, rank uint32, count int) []uint8 {
	frequencies = slices.Grow(frequencies, count)[:len(frequencies)+count]
	output := frequencies[len(frequencies)-count:]
	if array.width == 0 {
		for index := range output {
			output[index] = 1
		}
		return frequencies
	}
	wordOffset, shift := array.locateValue(rank)
	for wordIndex := array.firstWordIndex + int(wordOffset); len(output) > 0; wordIndex, shift = wordIndex+1, 0 {
		// A corrupt partition can have more rows than the array has values.
		data, mismatch := readWord(f.words, min(wordIndex, len(f.words)-1))
		for f.checkMismatch(mismatch); shift+array.width <= wordDataBitCount && len(output) > 0; shift += array.width {
			output[0], output = uint8(data>>(shift%64)&array.getValueMask())+1, output[1:]
		}
	}
	return frequencies
}

// HasWords reports whether the file has row lengths and frequencies.
func (f *File) HasWords() bool { return f.rowLengths.width != 0 }

// GetWordCount returns the sum of the lengths of the indexed rows.
func (f *File) GetWordCount() int64 { return int64(f.footer.WordCount) }

// ReadRowLengths sets lengths[i] to the number of words of rows[i], in a file of words.
func (f *File) ReadRowLengths(rows []uint32, lengths []uint16) {
	array, lastRow := f.rowLengths, f.footer.RowCount-1
	var mismatches uint64
	for index, row := range rows {
		wordOffset, shift := array.locateValue(min(row, lastRow))
		data, mismatch := readWord(f.words, array.firstWordIndex+int(wordOffset))
		lengths[index], mismatches = uint16(data>>(shift%64)&array.getValueMask()), mismatches|mismatch
	}
	f.checkMismatch(mismatches)
}

// WordList reads the postings of one word for a ranking. They are divided into blocks of consecutive row numbers, and a block's
// entry bounds the scores of its postings, so that a ranking need not decode it. A WordList is not safe for concurrent use.
type WordList struct {
	file  *File
	count int
	// entry.blocksWordIndex is 0 for inline rows, which form one block and are always decoded.
	entry             wordEntry
	list              postingList
	frequencies       packedArray
	shift, blockCount uint32
	// costFactor converts a stored cost to a lower bound of the cost under the mean length of the query.
	costFactor float32

	// decodedRows holds the inline rows, or those of the partition decodedBlock.
	decodedBlock       uint32
	decodedRows        []uint32
	decodedFrequencies []uint8
	partitionBuffer    []byte
}

// FindWord overwrites l with the postings of word, which may be none. The costs of l are those under meanLength.
func (f *File) FindWord(l *WordList, word string, meanLength float32, scratch *Scratch) {
	*l = WordList{file: f, decodedRows: l.decodedRows[:0], decodedFrequencies: l.decodedFrequencies[:0], partitionBuffer: l.partitionBuffer}
	c := &scratch.cursor
	if c.reset(f, word); !c.IsValid() || string(c.term) != word {
		return
	}
	if l.count = c.count; c.count <= maxInlineCount {
		l.decodedRows, l.decodedFrequencies = c.AppendRows(l.decodedRows), c.AppendFrequencies(l.decodedFrequencies)
		l.entry.maxFrequency = slices.Max(l.decodedFrequencies)
		// No row is shorter than its frequency.
		l.entry.minCost, l.costFactor = uint16(encodeCost(ComputeCost(l.entry.maxFrequency, uint16(l.entry.maxFrequency), meanLength))), 1.0/costScale
		l.shift, l.blockCount = getBitCount(uint64(f.footer.RowCount)), 1
		return
	}
	l.entry, l.list, l.frequencies, l.shift = c.word, c.getList(), c.getFrequencies(), getBlockShift(c.count, f.footer.RowCount)
	l.blockCount, l.decodedBlock = (f.footer.RowCount-1)>>l.shift+1, math.MaxUint32
	l.costFactor = min(f.footer.getMeanLength()/meanLength, 1) / costScale
}

// Release makes l keep only its buffers.
func (l *WordList) Release() { l.file = nil }

// GetCount returns the number of postings.
func (l *WordList) GetCount() int { return l.count }

// GetBounds returns the highest frequency of the postings, and a lower bound of their costs.
func (l *WordList) GetBounds() (maxFrequency uint8, minCost float32) {
	return l.entry.maxFrequency, float32(l.entry.minCost) * l.costFactor
}

// ComputeMaxCost returns a maxCost with which AppendPostings keeps every posting with frequency in a row of at most length words, and
// as few others as the stored costs allow. It is at least the minCost of GetBounds if the list has such a posting.
func (l *WordList) ComputeMaxCost(frequency uint8, length uint16) float32 {
	if l.entry.blocksWordIndex == 0 {
		return math.MaxFloat32
	}
	return (float32(encodeCost(ComputeCost(frequency, length, l.file.footer.getMeanLength()))) + 0.5) * l.costFactor
}

func (l *WordList) readBlockEntry(block uint32) uint64 {
	entry, mismatch := readWord(l.file.words, l.entry.blocksWordIndex+int(block))
	l.file.checkMismatch(mismatch)
	return entry
}

// AppendPostings appends the postings of the blocks that overlap [start, end) and can have a cost of at most maxCost. It stops once
// rows has minCount elements, and returns the row number at which to continue. start must be 0, a result, or skip only unwanted rows.
func (l *WordList) AppendPostings(rows []uint32, frequencies []uint8, start, end uint32, maxCost float32, minCount int) (_ []uint32, _ []uint8, next uint32) {
	if l.entry.blocksWordIndex == 0 {
		return append(rows, l.decodedRows...), append(frequencies, l.decodedFrequencies...), math.MaxUint32
	}
	block, endBlock, limit := start>>l.shift, min((end-1)>>l.shift+1, l.blockCount), uint16(min(max(maxCost/l.costFactor, 0), emptyBlockCost-1))
	for ; block < endBlock && len(rows) < minCount; block++ {
		if entry := l.readBlockEntry(block); uint16(entry) <= limit {
			rows, frequencies = l.appendBlock(rows, frequencies, block, entry)
		}
	}
	return rows, frequencies, block << l.shift
}

func (l *WordList) appendBlock(rows []uint32, frequencies []uint8, block uint32, entry uint64) ([]uint32, []uint8) {
	previousCount := len(rows)
	if l.list.isBitmap() {
		rows = l.file.appendBitmapRows(rows, block<<l.shift, min((block+1)<<l.shift, l.file.footer.RowCount), l.list.getFirstWordIndex())
	} else {
		rows = l.file.appendPartitionRows(rows, l.list, block, &l.partitionBuffer)
	}
	array := &l.frequencies
	if entry&hasRepeatsBit == 0 {
		array = &packedArray{}
	}
	return rows, l.file.appendFrequencies(frequencies, array, uint32(entry>>rankShift), len(rows)-previousCount)
}

// ReadFrequencies sets frequencies[i] to the frequency of the word in rows[i], which is 0 without a posting. rows ascend.
func (l *WordList) ReadFrequencies(rows []uint32, frequencies []uint8) {
	isInline := l.entry.blocksWordIndex == 0
	if !isInline && l.list.isBitmap() {
		l.readBitmapFrequencies(rows, frequencies)
		return
	}
	for index, row := range rows {
		if block := min(row>>l.shift, l.blockCount-1); !isInline && block != l.decodedBlock {
			l.decodedRows, l.decodedBlock = l.file.appendPartitionRows(l.decodedRows[:0], l.list, block, &l.partitionBuffer), block
		}
		decoded := l.decodedRows
		switch decodedIndex := findLastNotAbove(decoded, row); {
		case len(decoded) == 0 || decoded[decodedIndex] != row:
			frequencies[index] = 0
		case isInline:
			frequencies[index] = l.decodedFrequencies[decodedIndex]
		default:
			frequencies[index] = l.readFrequency(l.decodedBlock, func() uint32 { return uint32(decodedIndex) })
		}
	}
}

// findLastNotAbove returns the index of the last of rows, which ascend, that is at most row, or else 0. No branch depends on row.
func findLastNotAbove(rows []uint32, row uint32) (index int) {
	for count := len(rows); count > 1; count -= count / 2 {
		index += count / 2 * int(convertBool(rows[index+count/2] <= row))
	}
	return index
}

// readFrequency returns that of the posting in block that countEarlier postings of block precede.
func (l *WordList) readFrequency(block uint32, countEarlier func() uint32) uint8 {
	if l.frequencies.width != 0 {
		if entry := l.readBlockEntry(block); entry&hasRepeatsBit != 0 {
			return uint8(l.file.readValue(&l.frequencies, min(uint32(entry>>rankShift)+countEarlier(), uint32(l.count-1)))) + 1
		}
	}
	return 1
}

func (l *WordList) readBitmapFrequencies(rows []uint32, frequencies []uint8) {
	words, firstWordIndex, lastRow := l.file.words, l.list.getFirstWordIndex(), l.file.footer.RowCount-1
	var mismatches uint64
	for index, row := range rows {
		bit, mismatch := readBit(words, firstWordIndex, min(row, lastRow))
		frequencies[index], mismatches = uint8(bit), mismatches|mismatch
	}
	l.file.checkMismatch(mismatches)
	for index := 0; index < len(rows) && l.frequencies.width != 0; index++ {
		if row := min(rows[index], lastRow); frequencies[index] != 0 {
			frequencies[index] = l.readFrequency(row>>l.shift, func() uint32 { return l.file.countBits(firstWordIndex, row>>l.shift<<l.shift, row) })
		}
	}
}

// countBits returns the number of rows in [start, end) that the bitmap at firstWordIndex has. end must be a row number.
func (f *File) countBits(firstWordIndex int, start, end uint32) (count uint32) {
	mask, lastOffset := ^uint64(0)<<(start%wordDataBitCount), end/wordDataBitCount
	for wordOffset := start / wordDataBitCount; wordOffset <= lastOffset; wordOffset, mask = wordOffset+1, ^uint64(0) {
		data, mismatch := readWord(f.words, firstWordIndex+int(wordOffset))
		if f.checkMismatch(mismatch); wordOffset == lastOffset {
			mask &= 1<<(end%wordDataBitCount) - 1
		}
		count += uint32(bits.OnesCount64(data & mask))
	}
	return count
}
