package termindex

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// maxPendingOrdinalCount bounds the memory of a segment with very many terms.
const maxPendingOrdinalCount = 1 << 18

// ValueCounter counts rows by their terms in a column of KindValues. It reads one ordinal for each row, and the dictionary once for
// each distinct ordinal. It is not safe for concurrent use.
type ValueCounter struct {
	// matches retains the layout, and reports its corruption.
	matches  *Matches
	routes   *routeTable
	segments []segmentCounts
	addTerm  func(term []byte, rowCount uint64)
}

// segmentCounts holds the ordinals that have been read from one segment.
type segmentCounts struct {
	*segment
	// containerOrdinal is that of termquery.ContainerTerm, or 0.
	containerOrdinal uint32
	isOpen           bool
	// counts is indexed by ordinal. It replaces pending once that is as large.
	pending, counts []uint32
}

// NewValueCounter returns a counter that passes the terms of the counted rows to addTerm, the last of them in Finish. A term can be passed
// several times. The first call for a column starts to index it. The caller must call Release.
func (c *Collection) NewValueCounter(columnName string, addTerm func(term []byte, rowCount uint64)) *ValueCounter {
	counter := &ValueCounter{matches: &Matches{}, addTerm: addTerm}
	if target := c.useColumn(termquery.Column{Name: columnName, Kind: termquery.KindValues}); target != nil {
		target.lock()
		current := target.layout.retain()
		target.unlock()
		counter.matches.columns, counter.matches.layouts, counter.routes = []*column{target}, []*layout{current}, current.getRoutes()
		for _, s := range current.segments {
			counter.segments = append(counter.segments, segmentCounts{segment: s.segment})
		}
	}
	return counter
}

// CountRows counts those of rows that have a scalar or no value in a file of the index. rows ascend, and are live.
// It appends the ascending indexes of the others to skippedIndexes: those that are in no file, or have a list or an object.
func (c *ValueCounter) CountRows(rows []RowID, skippedIndexes []int) []int {
	scratch := acquireScratch()
	defer scratch.release()
	c.matches.guardReads(func() {
		for start := 0; start < len(rows); {
			r := c.findRoute(rows[start])
			if r == nil {
				skippedIndexes, start = append(skippedIndexes, start), start+1
				continue
			}
			rowCount, _ := slices.BinarySearch(rows[start:], NewRowID(rows[start].GetShardIndex(), r.end)+1)
			skippedIndexes, start = c.countRouteRows(r, rows[start:start+rowCount], start, skippedIndexes, scratch), start+rowCount
		}
	})
	return skippedIndexes
}

func (c *ValueCounter) findRoute(row RowID) *route {
	if c.routes == nil {
		return nil
	}
	return c.routes.findRoute(row)
}

// countRouteRows is CountRows for the rows of r, the first of which has firstIndex. It also skips a row that the run omits, because a
// merge has found it dead in a later view than the caller's.
func (c *ValueCounter) countRouteRows(r *route, rows []RowID, firstIndex int, skippedIndexes []int, scratch *scratch) []int {
	s := &c.segments[r.segmentIndex]
	if !s.isOpen {
		if cursor := s.NewCursor(string(termquery.ContainerTerm)); cursor.IsValid() && string(cursor.GetTerm()) == string(termquery.ContainerTerm) {
			s.containerOrdinal = cursor.GetOrdinal()
		}
		s.isOpen = true
	}
	scratch.rowNumbers = slices.Grow(scratch.rowNumbers[:0], len(rows))[:len(rows)]
	ordinals := scratch.rowNumbers
	if base := r.firstRow - uint32(r.start) - 1; r.isDense {
		for index, row := range rows {
			ordinals[index] = base + uint32(row)
		}
		s.ReadOrdinals(ordinals)
	} else {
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
	}
	for index, ordinal := range ordinals {
		switch {
		case ordinal == 0 || ordinal == s.containerOrdinal:
			skippedIndexes = append(skippedIndexes, firstIndex+index)
		case s.counts != nil:
			s.counts[ordinal]++
		default:
			s.pending = append(s.pending, ordinal)
		}
	}
	if s.counts == nil && 4*len(s.pending) >= int(s.GetTermCount()) {
		s.counts = make([]uint32, s.GetTermCount()+1)
		for _, ordinal := range s.pending {
			s.counts[ordinal]++
		}
		s.pending = nil
	} else if len(s.pending) >= maxPendingOrdinalCount {
		c.flushSegment(s, scratch, func() {})
	}
	return skippedIndexes
}

// flushSegment passes the counts of s to addTerm, and empties them.
func (c *ValueCounter) flushSegment(s *segmentCounts, scratch *scratch, yield func()) {
	cursor := s.NewCursor("")
	addOrdinal := func(ordinal uint32, rowCount int) {
		cursor.SeekOrdinal(ordinal)
		c.addTerm(cursor.GetTerm(), uint64(rowCount))
		yield()
	}
	for ordinal, rowCount := range s.counts {
		if rowCount > 0 {
			addOrdinal(uint32(ordinal), int(rowCount))
		}
	}
	scratch.SortOrdinals(s.pending)
	for start, end := 0, 0; start < len(s.pending); start = end {
		for end < len(s.pending) && s.pending[end] == s.pending[start] {
			end++
		}
		addOrdinal(s.pending[start], end-start)
	}
	s.pending, s.counts = s.pending[:0], nil
}

// GetMemorySize returns the bytes of the counts that addTerm has not received.
func (c *ValueCounter) GetMemorySize() (size int) {
	for _, s := range c.segments {
		size += 4 * (cap(s.pending) + len(s.counts))
	}
	return size
}

// Finish passes the remaining counts to addTerm, and calls yield between them. It returns ErrCorrupt if any count may have been wrong.
func (c *ValueCounter) Finish(yield func()) error {
	scratch := acquireScratch()
	defer scratch.release()
	c.matches.guardReads(func() {
		for index := range c.segments {
			if s := &c.segments[index]; s.isOpen {
				c.flushSegment(s, scratch, yield)
			}
		}
	})
	return c.matches.GetError()
}

// Release ends the use of c.
func (c *ValueCounter) Release() { c.matches.Release() }
