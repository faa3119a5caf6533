package termindex

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// termCost is about the nanoseconds in which the term of an ordinal is found and counted in a table.
const termCost = 200

// ordinalCounts holds the counted rows of one segment of a single-valued column. After finishCounts it is a facet.Source.
type ordinalCounts struct {
	*segment
	reader *sourceReader
	// containerOrdinal and absentOrdinal are those of the terms that are no scalar's, or 0.
	containerOrdinal, absentOrdinal uint32
	isOpen                          bool
	// Until finishCounts, either ordinals has the ordinal of each row, or counts is indexed by ordinal.
	// Then counts[i] rows have ordinals[i], which ascend.
	ordinals, counts []uint32
	rowCount         uint64
}

// readOrdinals returns the ordinal of each of rows, which belong to r, or 0 for one that the file omits. The result is in the scratch.
func (s *ordinalCounts) readOrdinals(r *route, rows []RowID) []uint32 {
	if !s.isOpen {
		if s.reader.seekTerm(s.segment, termquery.ContainerTerm) {
			s.containerOrdinal = s.reader.cursor.GetOrdinal()
		}
		if s.isOpen = true; s.reader.seekTerm(s.segment, termquery.AbsentTerm) {
			s.absentOrdinal = s.reader.cursor.GetOrdinal()
		}
	}
	scratch := s.reader.scratch
	scratch.rowNumbers = slices.Grow(scratch.rowNumbers[:0], len(rows))[:len(rows)]
	ordinals := scratch.rowNumbers
	if base := r.firstRow - uint32(r.start) - 1; r.isDense {
		for index, row := range rows {
			ordinals[index] = base + uint32(row)
		}
		s.ReadOrdinals(ordinals)
		return ordinals
	}
	scratch.marks = resizeZeroed(scratch.marks, len(rows))
	for index, row := range rows {
		rowNumber, isFound := s.FindRow(&s.GetRuns()[r.runIndex], row.GetPosition())
		scratch.marks[index] = convertBool(isFound)
		ordinals[index] = rowNumber * uint32(scratch.marks[index])
	}
	s.ReadOrdinals(ordinals)
	for index, mark := range scratch.marks {
		ordinals[index] *= uint32(mark)
	}
	return ordinals
}

// switchToCounts replaces ordinals with counts once clearing and reading those costs less than a sort.
func (s *ordinalCounts) switchToCounts() {
	if s.counts == nil && 8*len(s.ordinals) >= int(s.GetTermCount()) {
		s.counts = make([]uint32, s.GetTermCount()+1)
		for _, ordinal := range s.ordinals {
			s.counts[ordinal]++
		}
		s.ordinals = s.ordinals[:0]
	}
}

// finishCounts reports whether any row has a scalar.
func (s *ordinalCounts) finishCounts() bool {
	ordinals, counts := s.ordinals[:0], s.counts[:0]
	addCount := func(ordinal, count uint32) {
		if count > 0 && ordinal != s.absentOrdinal {
			ordinals, counts, s.rowCount = append(ordinals, ordinal), append(counts, count), s.rowCount+uint64(count)
		}
	}
	for ordinal, count := range s.counts {
		addCount(uint32(ordinal), count)
	}
	s.reader.scratch.SortOrdinals(s.ordinals)
	for start, end := 0, 0; start < len(s.ordinals); start = end {
		for end < len(s.ordinals) && s.ordinals[end] == s.ordinals[start] {
			end++
		}
		addCount(s.ordinals[start], uint32(end-start))
	}
	s.ordinals, s.counts = ordinals, counts
	return s.rowCount > 0
}

// GetRowCount implements facet.Source.
func (s *ordinalCounts) GetRowCount() uint64 { return s.rowCount }

// EstimateCost implements facet.Source.
func (s *ordinalCounts) EstimateCost() int64 { return termCost * int64(len(s.ordinals)) }

// VisitTerms implements facet.Source.
func (s *ordinalCounts) VisitTerms(threshold uint64, visit func(term []byte, rowCount uint64)) {
	cursor := &s.reader.cursor
	cursor.Seek(s.File, "")
	for index, count := range s.counts {
		if uint64(count) > threshold {
			if cursor.SeekOrdinal(s.ordinals[index]); !s.reader.shouldContinue() {
				return
			}
			visit(cursor.GetTerm(), uint64(count))
		}
	}
}

// CountTerm implements facet.Source.
func (s *ordinalCounts) CountTerm(term termquery.Term) uint64 {
	if s.reader.shouldContinue() && s.reader.seekTerm(s.segment, term) {
		if index, isFound := slices.BinarySearch(s.ordinals, s.reader.cursor.GetOrdinal()); isFound {
			return uint64(s.counts[index])
		}
	}
	return 0
}
