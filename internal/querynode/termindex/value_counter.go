package termindex

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/facet"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// ValueCounter counts rows by the values of one attribute, without reading the rows. For a scalar it reads the row's ordinal in the
// column of values. For a list it notes the row, and later intersects the noted rows with the postings of the elements.
// It is not safe for concurrent use.
type ValueCounter struct {
	collection *Collection
	name       string
	// applied is that of Collection.Lookup. It is nil if lists are skipped.
	applied []uint64
	// matches retains the layouts, and reports their corruption.
	matches Matches
	// valueRoutes and listRoutes are nil for a column that is not indexed. values and lists have an element for each of its segments.
	valueRoutes, listRoutes *routeTable
	values                  []ordinalCounts
	lists                   []listRows
	hasOpenedLists          bool
	reader                  sourceReader
}

// sourceReader is what the sources of a counter share.
type sourceReader struct {
	cursor  termfile.Cursor
	scratch *scratch
	// shouldContinue is called between the steps of a long read, which ends with an arbitrary result once it returns false.
	shouldContinue func() bool
}

// seekTerm reports whether s has term, at which it then leaves the cursor.
func (r *sourceReader) seekTerm(s *segment, term termquery.Term) bool {
	r.cursor.Seek(s.File, string(term))
	return r.cursor.IsValid() && string(r.cursor.GetTerm()) == string(term)
}

// NewValueCounter returns a counter of the attribute with columnName, in the views with applied. Counting lists costs a share of all
// their postings, so applied is nil for a read of few rows, which skips lists. The first count of an attribute starts to index it.
// The caller must call Release.
func (c *Collection) NewValueCounter(columnName string, applied []uint64) *ValueCounter {
	counter := &ValueCounter{collection: c, name: columnName, applied: applied, reader: sourceReader{scratch: acquireScratch()}}
	if current := counter.openColumn(termquery.KindValues); current != nil {
		counter.valueRoutes = current.getRoutes()
		for _, s := range current.segments {
			counter.values = append(counter.values, ordinalCounts{segment: s.segment, reader: &counter.reader})
		}
	}
	return counter
}

// openColumn returns nil if the column cannot be indexed.
func (c *ValueCounter) openColumn(kind termquery.ColumnKind) *layout {
	target := c.collection.useColumn(termquery.Column{Name: c.name, Kind: kind})
	if target == nil {
		return nil
	}
	target.lock()
	defer target.unlock()
	c.matches.columns, c.matches.layouts = append(c.matches.columns, target), append(c.matches.layouts, target.layout.retain())
	return target.layout
}

// CountRows counts those of rows that the files of the index have. rows ascend, and are live. It appends the ascending indexes
// of the others to skippedIndexes.
func (c *ValueCounter) CountRows(rows []RowID, skippedIndexes []int) []int {
	c.matches.guardReads(func() {
		for start := 0; start < len(rows); {
			r := findRouteIn(c.valueRoutes, rows[start])
			if r == nil {
				skippedIndexes, start = append(skippedIndexes, start), start+1
				continue
			}
			rowCount, _ := slices.BinarySearch(rows[start:], NewRowID(rows[start].GetShardIndex(), r.end)+1)
			skippedIndexes, start = c.countRouteRows(r, rows[start:start+rowCount], start, skippedIndexes), start+rowCount
		}
	})
	return skippedIndexes
}

// findRouteIn takes routes that may be nil.
func findRouteIn(routes *routeTable, row RowID) *route {
	if routes == nil {
		return nil
	}
	return routes.findRoute(row)
}

// countRouteRows is CountRows for the rows of r, the first of which has firstIndex. It also skips a row that the run omits, because a
// merge has found it dead in a later view than the caller's.
func (c *ValueCounter) countRouteRows(r *route, rows []RowID, firstIndex int, skippedIndexes []int) []int {
	s := &c.values[r.segmentIndex]
	ordinals := s.readOrdinals(r, rows)
	counts, containerOrdinal := s.counts, s.containerOrdinal
	for index, ordinal := range ordinals {
		switch {
		case ordinal == 0 || ordinal == containerOrdinal:
			if ordinal == 0 || !c.addList(rows[index]) {
				skippedIndexes = append(skippedIndexes, firstIndex+index)
			}
		case counts != nil:
			counts[ordinal]++
		default:
			s.ordinals = append(s.ordinals, ordinal)
		}
	}
	s.switchToCounts()
	return skippedIndexes
}

// addList reports whether a file of the elements has the row, which has a list or an object.
func (c *ValueCounter) addList(row RowID) bool {
	if !c.hasOpenedLists && c.applied != nil {
		if current := c.openColumn(termquery.KindElements); current != nil {
			c.listRoutes = current.getRoutes()
			for _, s := range current.segments {
				// The column has the names of an object like the elements of a list.
				c.lists = append(c.lists, listRows{attachedSegment: s, reader: &c.reader, hasObjects: c.reader.seekTerm(s.segment, termquery.ObjectTerm)})
			}
		}
	}
	c.hasOpenedLists = true
	r := findRouteIn(c.listRoutes, row)
	return r != nil && c.lists[r.segmentIndex].addRow(r, row.GetPosition(), c.applied[row.GetShardIndex()])
}

// GetMemorySize returns the bytes of the counts.
func (c *ValueCounter) GetMemorySize() (size int) {
	for _, s := range c.values {
		size += 4 * (2*cap(s.ordinals) + len(s.counts))
	}
	for _, s := range c.lists {
		if s.rows != nil {
			size += s.rows.GetSize()
		}
	}
	return size
}

// ReadSources ends the count, and calls read with the counted rows. shouldContinue is called often during the reads of the sources,
// whose results are arbitrary once it has returned false. It returns ErrCorrupt if any count may have been wrong.
func (c *ValueCounter) ReadSources(shouldContinue func() bool, read func([]facet.Source)) error {
	c.reader.shouldContinue = shouldContinue
	c.matches.guardReads(func() {
		var sources []facet.Source
		for index := range c.values {
			if s := &c.values[index]; s.finishCounts() {
				sources = append(sources, s)
			}
		}
		for index := range c.lists {
			if s := &c.lists[index]; s.rowCount > 0 {
				sources = append(sources, s)
			}
		}
		read(sources)
	})
	return c.matches.GetError()
}

// Release ends the use of c.
func (c *ValueCounter) Release() {
	c.matches.Release()
	c.reader.scratch.release()
}
