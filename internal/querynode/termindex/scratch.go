package termindex

import (
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
)

// scratch holds the buffers of one call.
type scratch struct {
	termfile.Scratch
	spans                  []span
	rowNumbers, shardEnds  []uint32
	marks                  []uint8
	windowRows, sortedRows []RowID
}

var scratchPool = sync.Pool{New: func() any { return &scratch{} }}

func acquireScratch() *scratch { return scratchPool.Get().(*scratch) }

func (s *scratch) release() { scratchPool.Put(s) }

// resizeZeroed returns length zeros, in the memory of buffer if that suffices.
func resizeZeroed[Element any](buffer []Element, length int) []Element {
	buffer = slices.Grow(buffer[:0], length)[:length]
	clear(buffer)
	return buffer
}

// filterRowNumbers keeps those of s.rowNumbers that all selections select, and returns them.
func (s *scratch) filterRowNumbers(selections []*termfile.Selection) []uint32 {
	rows := s.rowNumbers
	for _, selection := range selections {
		s.marks = resizeZeroed(s.marks, len(rows))
		selection.MarkRows(rows, s.marks, &s.Scratch)
		keptCount := 0
		for index, mark := range s.marks {
			rows[keptCount] = rows[index]
			keptCount += int(mark)
		}
		rows = rows[:keptCount]
	}
	return rows
}

// sortRowIDs is fastest if the rows of each shard already ascend, as they do when older segments come first.
func (s *scratch) sortRowIDs(rows []RowID) {
	const minCountingSortCount = 32
	if len(rows) < minCountingSortCount || slices.IsSorted(rows) {
		slices.Sort(rows)
		return
	}
	ends := resizeZeroed(s.shardEnds, int(slices.Max(rows).GetShardIndex())+2)
	for _, row := range rows {
		ends[row.GetShardIndex()+1]++
	}
	for index := 1; index < len(ends); index++ {
		ends[index] += ends[index-1]
	}
	s.shardEnds, s.sortedRows = ends, append(s.sortedRows[:0], rows...)
	for _, row := range s.sortedRows {
		rows[ends[row.GetShardIndex()]] = row
		ends[row.GetShardIndex()]++
	}
	var start uint32
	for _, end := range ends {
		if !slices.IsSorted(rows[start:end]) {
			slices.Sort(rows[start:end])
		}
		start = end
	}
}

// clipRowIDs returns the part of rows, which ascend, in (after, last].
func clipRowIDs(rows []RowID, after, last RowID) []RowID {
	start, _ := slices.BinarySearch(rows, after+1)
	end, isFound := slices.BinarySearch(rows, last)
	return rows[start:max(end+int(convertBool(isFound)), start)]
}
