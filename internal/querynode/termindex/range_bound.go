package termindex

import (
	"bytes"
	"cmp"

	"github.com/gunnarsen-visual/veclog/internal/base/topk"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// FindBound returns a term of a single-valued column that about rowCount rows of values precede or have, in a direction. The rows that only
// precede it are fewer than rowCount in each file and memtable. isFound is false if none of those has that many rows in values.
// The result is an estimate, because it counts dead rows and omits uncovered ones.
func (c *Collection) FindBound(key termquery.Column, values termquery.ValueRange, isDescending bool, rowCount int) (bound string, isFound bool) {
	target := c.useColumn(key)
	if target == nil {
		return "", false
	}
	current, tables := target.retainRows()
	m := &Matches{columns: []*column{target}, layouts: []*layout{current}}
	defer m.Release()
	m.guardReads(func() {
		if bound, isFound = findNearestBound(m, tables, values, isDescending, rowCount); !isFound {
			return
		}
		// Files with similar values have about rowCount rows each, so the second search asks each only for its share.
		earlier, _ := values.SplitAt(bound, isDescending)
		var earlierCount int64
		for s := range m.iterateSegments {
			start, end := s.findPostings(earlier)
			earlierCount += end - start
		}
		if share := float64(rowCount) / float64(max(earlierCount, 1)); share < 0.75 {
			bound, isFound = findNearestBound(m, tables, values, isDescending, 1+int(share*float64(rowCount)))
		}
	})
	return bound, isFound
}

// retainRows is retainLayout, with the rows that the memtables have at that time.
func (c *column) retainRows() (*layout, []tableRows) {
	c.lock()
	defer c.unlock()
	tables := make([]tableRows, len(c.memtables))
	for index, table := range c.memtables {
		tables[index] = table.tableRows
	}
	return c.layout.retain(), tables
}

// findNearestBound returns the nearest term at which any one file of m, or any of tables, has rowCount rows of values.
func findNearestBound(m *Matches, tables []tableRows, values termquery.ValueRange, isDescending bool, rowCount int) (bound string, isFound bool) {
	narrowValues := func(term []byte, exists bool) {
		// NewCursorAtPosting follows the unverified block index, so a corrupt file can yield a later term.
		if exists && values.Start <= string(term) && string(term) < values.End {
			bound, isFound = string(term), true
			values, _ = values.SplitAt(bound, isDescending)
		}
	}
	for s := range m.iterateSegments {
		narrowValues(s.findTermOfRow(values, isDescending, int64(rowCount)))
	}
	for index := range tables {
		narrowValues(tables[index].findTermOfRow(values, isDescending, rowCount))
	}
	return bound, isFound
}

// findPostings returns the indexes of the postings of values among those of the file.
func (s *segment) findPostings(values termquery.ValueRange) (start, end int64) {
	return s.NewCursor(values.Start).GetEarlierPostingCount(), s.NewCursor(values.End).GetEarlierPostingCount()
}

// findTermOfRow returns the term of row number rowCount among the rows in values, counted from 1 in a direction.
func (s *segment) findTermOfRow(values termquery.ValueRange, isDescending bool, rowCount int64) (term []byte, exists bool) {
	start, end := s.findPostings(values)
	if end-start < rowCount {
		return nil, false
	} else if isDescending {
		return s.NewCursorAtPosting(end - rowCount).GetTerm(), true
	}
	return s.NewCursorAtPosting(start + rowCount - 1).GetTerm(), true
}

// findTermOfRow is segment.findTermOfRow for a memtable.
func (t *tableRows) findTermOfRow(values termquery.ValueRange, isDescending bool, rowCount int) (term []byte, exists bool) {
	if len(t.termIDs) < rowCount {
		return nil, false
	}
	direction := 1 - 2*int(convertBool(isDescending))
	first := topk.Selector[uint32]{Count: rowCount, Compare: func(left, right uint32) int {
		if left == right || t.termPrefixes[left] != t.termPrefixes[right] {
			return direction * cmp.Compare(t.termPrefixes[left], t.termPrefixes[right])
		}
		return direction * bytes.Compare(t.getTerm(left), t.getTerm(right))
	}}
	startPrefix, endPrefix := getPrefix(values.Start), getPrefix(values.End)
	for index := range t.termIDs {
		// Times and counters tend to ascend with the rows, so this direction meets the selected rows first.
		if isDescending {
			index = len(t.termIDs) - 1 - index
		}
		termID := t.termIDs[index]
		if prefix := t.termPrefixes[termID]; startPrefix <= prefix && prefix <= endPrefix && first.Accepts(termID) &&
			values.Start <= string(t.getTerm(termID)) && string(t.getTerm(termID)) < values.End {
			first.Add(termID)
		}
	}
	if !first.IsFull() {
		return nil, false
	}
	return t.getTerm(first.GetSorted()[rowCount-1]), true
}
