package termfile

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// MaxTestedRowCount is the limit on the rows of one TestRows.
	MaxTestedRowCount = 64
	// A selection of more than maxListedTermCount terms uses the ordinals, if the file has them.
	maxListedTermCount = 4
	// Collecting one row from the postings of a range takes about as long as reading ordinalsPerPosting ordinals.
	ordinalsPerPosting = 12
)

// Selection is the rows of a file that have one of a set of terms. After Select it is safe for concurrent use.
type Selection struct {
	file   *File
	bounds []string
	count  int
	// values has width 0, or has a value for each row that decides whether it is selected: a bitmap or the ordinals.
	// valueBounds has the start and the end of each range of selected values.
	values      packedArray
	valueBounds []uint32
	// The selection is the union of lists and of rows, which ascend. If isWide is set there are no lists, and rows is collected on demand.
	lists  []postingList
	rows   []uint32
	isWide bool

	collectOnce     sync.Once
	scannedRowCount atomic.Int64
}

// Select overwrites s with the terms in [bounds[0], bounds[1]), [bounds[2], bounds[3]) and so on. bounds ascend.
// It reads only the dictionary, and in a file with ordinals only the two ends of a range.
func (f *File) Select(s *Selection, bounds []string, scratch *Scratch) {
	*s = Selection{file: f, bounds: bounds, valueBounds: s.valueBounds[:0], lists: s.lists[:0], rows: s.rows[:0]}
	listedTermCount := 0
	f.visitRanges(bounds, &scratch.cursor, func(c *Cursor, end string) {
		firstOrdinal, earlierPostingCount := c.ordinal, c.earlierPostingCount
		for ; !s.isWide && c.IsValid() && string(c.term) < end; c.Advance() {
			if listedTermCount++; listedTermCount > maxListedTermCount && f.hasOrdinals() {
				s.isWide, s.lists, s.rows = true, s.lists[:0], s.rows[:0]
			} else if c.count > maxInlineCount {
				s.lists = append(s.lists, c.getList())
			} else {
				s.rows = c.AppendRows(s.rows)
			}
		}
		c.seekTerm(end)
		s.count += int(c.earlierPostingCount - earlierPostingCount)
		if last := len(s.valueBounds) - 1; last > 0 && s.valueBounds[last] == firstOrdinal {
			s.valueBounds[last] = c.ordinal
		} else {
			s.valueBounds = append(s.valueBounds, firstOrdinal, c.ordinal)
		}
	})
	if listedTermCount > 1 {
		sortRows(s.rows, &scratch.sortedRows)
		s.rows = slices.Compact(s.rows)
	}
	s.count = max(min(s.count, int(f.footer.RowCount)), 0)
	if s.isBitmap() {
		s.values, s.valueBounds = newPackedArray(s.lists[0].getFirstWordIndex(), 1), append(s.valueBounds[:0], 1, 2)
	} else if s.count > 0 {
		s.values = f.ordinals
	}
}

func (f *File) hasOrdinals() bool { return f.ordinals.width != 0 }

// visitRanges calls visit with c at the first term of each range that has one. visit must move c to the range's end.
func (f *File) visitRanges(bounds []string, c *Cursor, visit func(c *Cursor, end string)) {
	if len(bounds) == 0 {
		return
	}
	for c.reset(f, bounds[0]); c.IsValid(); c.seekTerm(bounds[0]) {
		passedCount := sort.Search(len(bounds), func(index int) bool { return bounds[index] > string(c.term) })
		if passedCount%2 == 1 {
			visit(c, bounds[passedCount])
			passedCount++
		}
		if bounds = bounds[passedCount:]; len(bounds) == 0 {
			return
		}
	}
}

// GetCount returns the number of rows. A row counts once for each selected term, up to the file's row count in total.
func (s *Selection) GetCount() int { return s.count }

// GetMaxByteCount returns the memory of s. With isListed, that includes the rows that AppendRows may collect. It must precede AppendRows.
func (s *Selection) GetMaxByteCount(isListed bool) int {
	rowCount := cap(s.rows)
	if isListed && s.isWide && s.count*ordinalsPerPosting <= int(s.file.footer.RowCount) {
		rowCount += s.count
	}
	return int(unsafe.Sizeof(*s)) + 4*(rowCount+cap(s.valueBounds)) + int(unsafe.Sizeof(postingList{}))*cap(s.lists)
}

// IsWide reports whether the selection has so many terms that listing a row costs several times as much as in a posting list.
func (s *Selection) IsWide() bool { return s.isWide }

// CountDecodedLists returns the number of lists of which a test decodes a partition. Its other reads are single words.
func (s *Selection) CountDecodedLists() (count int) {
	for _, list := range s.lists {
		count += int(convertBool(!list.isBitmap() && !s.file.hasOrdinals()))
	}
	return count
}

func (s *Selection) containsValue(value uint32) bool {
	if bounds := s.valueBounds; len(bounds) == 2 {
		return value-bounds[0] < bounds[1]-bounds[0]
	}
	return isInRanges(s.valueBounds, value)
}

// isInRanges has no branch that depends on value.
func isInRanges(bounds []uint32, value uint32) bool {
	first := 0
	for count := len(bounds); count > 1; count -= count / 2 {
		first += count / 2 * int(convertBool(bounds[first+count/2] <= value))
	}
	return (first+int(convertBool(bounds[first] <= value)))%2 == 1
}

// locateWord returns the index of the word of s.values that has row, and the value's lowest bit.
func (s *Selection) locateWord(row uint32) (wordIndex int, shift uint32) {
	wordOffset, shift := s.values.locateValue(row)
	return s.values.firstWordIndex + int(wordOffset), shift
}

// TestRows returns a word whose bit i is set if selections[i] selects rows[i]. There are at most MaxTestedRowCount rows.
// It loads all of their words in a short loop, so that the cache misses overlap.
func TestRows(selections []*Selection, rows []uint32) (selected uint64) {
	var addresses [MaxTestedRowCount]*uint64
	var words [MaxTestedRowCount]uint64
	for index, row := range rows {
		wordIndex, _ := selections[index].locateWord(row)
		addresses[index] = &selections[index].file.words[wordIndex]
	}
	for index := range rows {
		words[index] = *addresses[index]
	}
	prefetchPartitions(selections, rows)
	buffer := partitionBuffers.Get().(*[]byte)
	defer partitionBuffers.Put(buffer)
	for index, row := range rows {
		var isSelected bool
		if s := selections[index]; s.values.width == 0 {
			isSelected = s.containsListedRow(row, buffer)
		} else {
			wordIndex, shift := s.locateWord(row)
			isSelected = s.containsValue(s.decodeValue(words[index], wordIndex, shift))
		}
		selected |= uint64(convertBool(isSelected)) << (uint(index) % MaxTestedRowCount)
	}
	return selected
}

// prefetchPartitions overlaps the cache misses of containsListedRow in the first list of each selection: the directory entry, and then the partition.
func prefetchPartitions(selections []*Selection, rows []uint32) {
	var ends [MaxTestedRowCount]uint32
	var indexes [MaxTestedRowCount]uint8
	count := 0
	for index, row := range rows {
		if s := selections[index]; s.values.width == 0 && len(s.lists) > 0 && !s.lists[0].isBitmap() {
			ends[count], indexes[count] = binary.LittleEndian.Uint32(s.file.data[s.lists[0].offset+uint64(row>>s.lists[0].shift)*partitionEntrySize:]), uint8(index)
			count++
		}
	}
	const lineSize = 64
	var sum byte
	for index, end := range ends[:count] {
		s := selections[indexes[index]]
		last := min(s.lists[0].offset+uint64(end), uint64(len(s.file.data))) - 1
		sum += s.file.data[last] + s.file.data[last-min(last, lineSize)]
	}
	runtime.KeepAlive(sum)
}

func (s *Selection) decodeValue(word uint64, wordIndex int, shift uint32) uint32 {
	s.file.checkMismatch((computeCheck(word&wordDataMask, wordIndex) ^ word) >> wordDataBitCount)
	return uint32(word >> (shift % 64) & s.values.getValueMask())
}

func (s *Selection) containsListedRow(row uint32, buffer *[]byte) bool {
	for _, list := range s.lists {
		if s.file.containsListRow(list, row, buffer) {
			return true
		}
	}
	_, isFound := slices.BinarySearch(s.rows, row)
	return isFound
}

// MarkRows sets marks[i] to 1 if rows[i] is selected, and leaves it otherwise. rows ascend.
func (s *Selection) MarkRows(rows []uint32, marks []uint8, scratch *Scratch) {
	if s.values.width != 0 && !s.isBitmap() {
		var words [MaxTestedRowCount]uint64
		for group := range slices.Chunk(rows, len(words)) {
			for index, row := range group {
				wordIndex, _ := s.locateWord(row)
				words[index] = s.file.words[wordIndex]
			}
			for index, row := range group {
				wordIndex, shift := s.locateWord(row)
				marks[index] |= convertBool(s.containsValue(s.decodeValue(words[index], wordIndex, shift)))
			}
			marks = marks[len(group):]
		}
		return
	}
	for _, list := range s.lists {
		s.file.markListRows(list, rows, marks, scratch)
	}
	markSortedRows(s.rows, rows, marks)
}

// AppendRows appends the selected rows in [start, end), in ascending order.
func (s *Selection) AppendRows(rows []uint32, start, end uint32, scratch *Scratch) []uint32 {
	if s.count == 0 || start >= end {
		return rows
	}
	if s.isWide {
		// The ordinals serve until they have cost as much as the postings would. A first page therefore reads no more than it needs.
		if collectCost := int64(s.count) * ordinalsPerPosting; collectCost > int64(s.file.footer.RowCount) || s.scannedRowCount.Add(int64(end-start)) < collectCost {
			return s.appendScannedRows(rows, start, end)
		}
		s.collectOnce.Do(func() { s.collectRows(scratch) })
	}
	previousCount := len(rows)
	firstIndex, _ := slices.BinarySearch(s.rows, start)
	endIndex, _ := slices.BinarySearch(s.rows, end)
	rows = append(rows, s.rows[firstIndex:max(endIndex, firstIndex)]...)
	for _, list := range s.lists {
		rows = s.file.appendListRows(rows, list, start, end)
	}
	if len(s.lists)+min(len(s.rows), 1) > 1 {
		sortRows(rows[previousCount:], &scratch.sortedRows)
		rows = rows[:previousCount+len(slices.Compact(rows[previousCount:]))]
	}
	return rows
}

// AppendCommonRows is AppendRows of the first of selections, which belong to one file. If they start with several bitmaps it intersects
// those by words. It returns the selections that it has not applied.
func AppendCommonRows(selections []*Selection, rows []uint32, start, end uint32, scratch *Scratch) (_ []uint32, remaining []*Selection) {
	var buffer [4]int
	wordIndexes := buffer[:0]
	for _, s := range selections {
		if !s.isBitmap() {
			break
		}
		wordIndexes = append(wordIndexes, s.values.firstWordIndex)
	}
	if len(wordIndexes) < 2 || start >= end {
		return selections[0].AppendRows(rows, start, end, scratch), selections[1:]
	}
	return selections[0].file.appendBitmapRows(rows, start, end, wordIndexes[0], wordIndexes[1:]...), selections[len(wordIndexes):]
}

func (s *Selection) isBitmap() bool {
	return len(s.lists) == 1 && len(s.rows) == 0 && s.lists[0].isBitmap()
}

func (s *Selection) collectRows(scratch *Scratch) {
	rows := slices.Grow(s.rows, s.count)
	s.file.visitRanges(s.bounds, &scratch.cursor, func(c *Cursor, end string) {
		for ; c.IsValid() && string(c.term) < end; c.Advance() {
			rows = c.AppendRows(rows)
		}
	})
	sortRows(rows, &scratch.sortedRows)
	s.rows = rows
}

func (s *Selection) appendScannedRows(rows []uint32, start, end uint32) []uint32 {
	ordinals, previousCount := s.file.ordinals, len(rows)
	var mismatches uint64
	wordOffset, _ := ordinals.locateValue(start)
	for row := wordOffset * ordinals.valuesPerWord; row < end; wordOffset++ {
		data, mismatch := readWord(s.file.words, ordinals.firstWordIndex+int(wordOffset))
		mismatches |= mismatch
		rows = slices.Grow(rows, wordDataBitCount)
		output, count := rows[:cap(rows)], len(rows)
		for range ordinals.valuesPerWord {
			output[count] = row
			count += int(convertBool(s.containsValue(uint32(data & ordinals.getValueMask()))))
			row, data = row+1, data>>(ordinals.width%64)
		}
		rows = output[:count]
	}
	s.file.checkMismatch(mismatches)
	return clipAppendedRows(rows, previousCount, start, end)
}
