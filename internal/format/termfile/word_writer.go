package termfile

import (
	"math"
	"slices"
)

const (
	// MaxRowLength and MaxFrequency are the values that a file of words stores for higher ones.
	MaxRowLength = math.MaxUint16
	MaxFrequency = math.MaxUint8
	// LengthInfluence is the parameter b of BM25. The stored costs depend on it.
	LengthInfluence = 0.75

	// The entry of a block holds, from its lowest bit: the lowest cost of its postings, whether one has a frequency above 1, and
	// the number of postings in earlier blocks. A cost is stored in units of 1/costScale, rounded down.
	costBitCount   = 16
	costScale      = 4096
	emptyBlockCost = 1<<costBitCount - 1
	hasRepeatsBit  = 1 << costBitCount
	rankShift      = costBitCount + 1
)

// ComputeCost returns the quantity with which the BM25 score of a posting decreases, whatever the weight of its word.
func ComputeCost(frequency uint8, length uint16, meanLength float32) float32 {
	return (1 - LengthInfluence + LengthInfluence*float32(length)/meanLength) / float32(frequency)
}

func encodeCost(cost float32) uint64 { return uint64(min(cost*costScale, emptyBlockCost-1)) }

func (f *footer) getMeanLength() float32 {
	return float32(max(f.WordCount, 1)) / float32(max(f.IndexedRowCount, 1))
}

// getBlockShift returns the shift of the blocks of a word on count rows. Unless the word has a bitmap, those are its partitions.
func getBlockShift(count int, rowCount uint32) uint32 {
	return getBitCount(uint64(rowCount) * minPartitionMean / uint64(count))
}

// AddRowLengths makes the file one of words. It follows the AddRun that has returned rows, which have lengths words each.
func (w *Writer) AddRowLengths(rows []uint32, lengths []uint16) {
	addedCount := int(w.footer.RowCount) - len(w.rowLengths)
	w.hasWords, w.rowLengths = true, append(w.rowLengths, make([]uint16, addedCount)...)
	for index, row := range rows {
		w.rowLengths[row] = lengths[index]
		w.footer.WordCount, w.footer.MaxRowLength = w.footer.WordCount+uint64(lengths[index]), max(w.footer.MaxRowLength, uint32(lengths[index]))
	}
}

// AddWord is AddTerm for a file of words. rows[i] has the word frequencies[i] times, and at least once. It may sort both together.
func (w *Writer) AddWord(word []byte, rows []uint32, frequencies []uint8) {
	if len(rows) == 0 {
		return
	}
	maxFrequency := slices.Max(frequencies)
	if maxFrequency == 1 {
		sortRows(rows, &w.sortedRows)
	} else if !slices.IsSorted(rows) {
		w.sortPostings(rows, frequencies)
	}
	switch w.AddTerm(word, rows); {
	case len(rows) > maxInlineCount:
		blocksOffset, minCost := w.writeBlocks(rows, frequencies)
		w.entries = appendIntegers(w.entries, blocksOffset/wordSize, uint64(maxFrequency), minCost)
		if maxFrequency > 1 {
			w.writeArray(getBitCount(uint64(maxFrequency-1)), len(rows), func(index int) uint64 { return uint64(frequencies[index] - 1) })
		}
	case maxFrequency > 1:
		w.entries = appendBytes(w.entries, frequencies)
	default:
		w.entries = appendBytes(w.entries, nil)
	}
}

func (w *Writer) sortPostings(rows []uint32, frequencies []uint8) {
	if w.frequenciesByRow == nil {
		w.frequenciesByRow = make([]uint8, w.footer.RowCount)
	}
	for index, row := range rows {
		w.frequenciesByRow[row] = frequencies[index]
	}
	sortRows(rows, &w.sortedRows)
	for index, row := range rows {
		frequencies[index] = w.frequenciesByRow[row]
	}
}

// writeBlocks writes one word for each block of rows, which ascend.
func (w *Writer) writeBlocks(rows []uint32, frequencies []uint8) (offset, minCost uint64) {
	shift, meanLength := getBlockShift(len(rows), w.footer.RowCount), w.footer.getMeanLength()
	entries, index := w.resetWords(int((w.footer.RowCount-1)>>shift+1)), 0
	minCost = emptyBlockCost
	for block := range entries {
		entry, cost := uint64(index)<<rankShift, uint64(emptyBlockCost)
		// Most postings have frequency 1, and among those the shortest row has the lowest cost.
		minLength := MaxRowLength + 1
		for ; index < len(rows) && rows[index]>>shift == uint32(block); index++ {
			if length := w.rowLengths[rows[index]]; frequencies[index] == 1 {
				minLength = min(minLength, int(length))
			} else {
				entry, cost = entry|hasRepeatsBit, min(cost, encodeCost(ComputeCost(frequencies[index], length, meanLength)))
			}
		}
		if minLength <= MaxRowLength {
			cost = min(cost, encodeCost(ComputeCost(1, uint16(minLength), meanLength)))
		}
		entries[block], minCost = entry|cost, min(minCost, cost)
	}
	return w.writeWords(entries), minCost
}

func (w *Writer) writeRowLengths() {
	w.footer.RowLengthsOffset = w.writeArray(getBitCount(uint64(w.footer.MaxRowLength)), len(w.rowLengths), func(row int) uint64 { return uint64(w.rowLengths[row]) })
}
