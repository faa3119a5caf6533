package termindex

import (
	"math"
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
)

// wordRows is the part of tableRows that only a column of words fills.
type wordRows struct {
	// frequencies[i] belongs to termIDs[i], and lengths[i] to rowIDs[i]. wordCount sums lengths.
	frequencies []uint8
	lengths     []uint16
	wordCount   int64
}

// wordCounters is the part of a termTable that only a column of words uses.
type wordCounters struct {
	hasWords bool
	// repeatedIDs has a term ID for each occurrence in the current row after the first.
	repeatedIDs []uint32
	// Both are indexed by term ID, and count occurrences after the first: in the current row, and the most in any row.
	repeatCounts, maxRepeatCounts []uint8
}

// addFrequencies completes the latest row, which has length words.
func (t *termTable) addFrequencies(length int) {
	length = min(length, termfile.MaxRowLength)
	t.lengths, t.wordCount = append(t.lengths, uint16(length)), t.wordCount+int64(length)
	if addedCount := len(t.termPrefixes) - len(t.repeatCounts); addedCount > 0 {
		t.repeatCounts, t.maxRepeatCounts = append(t.repeatCounts, make([]uint8, addedCount)...), append(t.maxRepeatCounts, make([]uint8, addedCount)...)
	}
	for _, termID := range t.repeatedIDs {
		t.repeatCounts[termID] = min(t.repeatCounts[termID]+1, termfile.MaxFrequency-1)
	}
	for _, termID := range t.termIDs[len(t.frequencies):] {
		t.frequencies = append(t.frequencies, 1+t.repeatCounts[termID])
	}
	for _, termID := range t.repeatedIDs {
		t.maxRepeatCounts[termID], t.repeatCounts[termID] = max(t.maxRepeatCounts[termID], t.repeatCounts[termID]), 0
	}
	t.repeatedIDs = t.repeatedIDs[:0]
}

// sortFrequencies gives output the lengths of rows, and returns their frequencies in the order of a counting sort by term from starts.
func (t *tableRows) sortFrequencies(output *termfile.Writer, rows, rowNumbers, starts []uint32) []uint8 {
	lengths, frequencies, ends := make([]uint16, len(rows)), make([]uint8, len(t.frequencies)), slices.Clone(starts)
	for index, row := range rows {
		lengths[index] = t.lengths[row]
		for offset := t.termIDEnds[row]; offset < t.termIDEnds[row+1]; offset++ {
			frequencies[ends[t.termIDs[offset]]] = t.frequencies[offset]
			ends[t.termIDs[offset]]++
		}
	}
	output.AddRowLengths(rowNumbers, lengths)
	return frequencies
}

// memtableWordList is the wordList of a memtable. Its row numbers are the indexes of the memtable's rows.
type memtableWordList struct {
	rows         *tableRows
	termID       uint32
	lastLink     link
	maxFrequency uint8
	// The fields below are set by readLinks. rowBits has a bit for each row.
	rowBits             []uint32
	count               int
	minCost, meanLength float32
}

// findWord needs the column's mutex. rows is a copy of m.tableRows.
func (m *memtable) findWord(l *memtableWordList, word string, rows *tableRows) {
	padded := append(make([]byte, 0, 64), word...)
	found := m.findSlot(computeKey(slices.Grow(padded, termKeySize)), padded)
	if *l = (memtableWordList{rows: rows, termID: found.termID, lastLink: found.lastLink, rowBits: l.rowBits[:0]}); found.lastLink.rowBits != 0 {
		l.maxFrequency = 1 + m.maxRepeatCounts[found.termID]
	}
}

func (l *memtableWordList) readLinks(meanLength float32) {
	if l.lastLink.rowBits == 0 {
		return
	}
	l.rowBits = resizeZeroed(l.rowBits, (len(l.rows.rowIDs)+rowsPerLink-1)/rowsPerLink)
	for current := l.lastLink; current.rowBits != 0; current = l.rows.links[current.previousIndex] {
		l.rowBits[current.wordIndex], l.count = current.rowBits, l.count+bits.OnesCount32(current.rowBits)
	}
	l.minCost, l.meanLength = termfile.ComputeCost(l.maxFrequency, uint16(l.maxFrequency), meanLength), meanLength
}

func (l *memtableWordList) GetCount() int { return l.count }

func (l *memtableWordList) GetBounds() (maxFrequency uint8, minCost float32) {
	return l.maxFrequency, l.minCost
}

// ComputeMaxCost adds half a word to length, which covers the rounding errors of AppendPostings.
func (l *memtableWordList) ComputeMaxCost(frequency uint8, length uint16) float32 {
	return termfile.ComputeCost(frequency, length, l.meanLength) + termfile.LengthInfluence/(2*l.meanLength*float32(frequency))
}

func (l *memtableWordList) readFrequency(row uint32) uint8 {
	if l.maxFrequency == 1 {
		return 1
	}
	return l.rows.frequencies[int(l.rows.termIDEnds[row])+slices.Index(l.rows.getTermIDs(row), l.termID)]
}

// AppendPostings omits the rows that are too long even for the highest frequency, because finding a frequency costs more than that test.
func (l *memtableWordList) AppendPostings(rows []uint32, frequencies []uint8, start, _ uint32, maxCost float32, minCount int) (_ []uint32, _ []uint8, next uint32) {
	maxLength := (maxCost*float32(l.maxFrequency) - (1 - termfile.LengthInfluence)) * l.meanLength / termfile.LengthInfluence
	for wordIndex := start / rowsPerLink; int(wordIndex) < len(l.rowBits); wordIndex++ {
		if len(rows) >= minCount {
			return rows, frequencies, wordIndex * rowsPerLink
		}
		for word := l.rowBits[wordIndex]; word != 0; word &= word - 1 {
			if row := wordIndex*rowsPerLink + uint32(bits.TrailingZeros32(word)); float32(l.rows.lengths[row]) <= maxLength {
				rows, frequencies = append(rows, row), append(frequencies, l.readFrequency(row))
			}
		}
	}
	return rows, frequencies, math.MaxUint32
}

func (l *memtableWordList) ReadFrequencies(rows []uint32, frequencies []uint8) {
	for index, row := range rows {
		if frequencies[index] = 0; l.rowBits[row/rowsPerLink]>>(row%rowsPerLink)&1 != 0 {
			frequencies[index] = l.readFrequency(row)
		}
	}
}
