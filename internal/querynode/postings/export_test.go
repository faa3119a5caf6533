package postings

import "github.com/gunnarsen-visual/veclog/internal/querynode/termindex"

func (s *Searcher) SetMaxBlockCount(count int) { s.finder.refiner.scanner.maxBlockCount = count }

func (s *Searcher) SetLongScanRowCount(count int) { s.longScanRowCount = count }

// CountEntriesWithSketch returns the number of entries, in any list, that have sketch.
func (l *Lists) CountEntriesWithSketch(sketch []byte) (count int) {
	for list := range uint32(l.codebook.ListCount()) {
		state := l.getList(list).state.Load()
		for index := range int(state.entryCount.Load()) {
			if string(l.layout.getSketch(l.layout.getListRecord(state, index))) == string(sketch) {
				count++
			}
		}
	}
	return count
}

func (s *Selection) AddPositions(slot Slot, positions []uint64) {
	for _, position := range positions {
		s.AddRows([]Slot{slot}, []termindex.RowID{termindex.NewRowID(0, position)})
	}
}

func (l *Lists) Defer(function func()) { l.readers.Defer(function) }

func (l *Lists) CountOutlierLists() int { return len(l.outliers.getLists()) }
