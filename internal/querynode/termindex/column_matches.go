package termindex

import (
	"cmp"
	"math/bits"
	"runtime"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// The costs are in about nanoseconds.
const (
	// directTestCost applies to one word of a file, and decodingTestCost to a partition of a posting list.
	directTestCost   = 25
	decodingTestCost = 100
	// rowListingCost applies to each row of the most selective lookup, once for each lookup of its column.
	rowListingCost = 6
	// wideListingCost adds to that if the lookup has many terms in a file.
	wideListingCost = 15
	// rowCombiningCost applies to each listed row that another operand tests, or that a union sorts.
	rowCombiningCost = 40
)

// columnMatches is the operand for a conjunction of lookups in one column. It intersects them by the row numbers of each file.
type columnMatches struct {
	statistics
	layout  *layout
	routes  *routeTable
	applied []uint64
	// selections has those of all lookups for each segment, the most selective first.
	selections [][]*termfile.Selection
	memtables  []memtableMatches
	// recentRows holds the matches of memtables in ascending order, once recentOnce is done.
	recentOnce sync.Once
	recentRows []RowID
	// recentCount is at least their number.
	recentCount int
}

// startLookups reads no file. The caller releases the result's layout.
func (c *column) startLookups(lookups []*termquery.Selector, applied []uint64, scratch *scratch) *columnMatches {
	m := &columnMatches{applied: applied}
	m.readColumn(c, lookups, scratch)
	m.routes = m.layout.getRoutes()
	for shardIndex, end := range applied {
		if end > 0 {
			m.uncovered = m.layout.appendGaps(m.uncovered, scratch.spans, uint32(shardIndex), end, end)
		}
	}
	return m
}

// readColumn is the part of startLookups that holds the column's lock.
func (m *columnMatches) readColumn(c *column, lookups []*termquery.Selector, scratch *scratch) {
	c.lock()
	defer c.unlock()
	for _, table := range c.memtables {
		m.memtables = append(m.memtables, table.startLookups(lookups))
	}
	m.layout, scratch.spans = c.layout.retain(), c.appendRecentSpansLocked(scratch.spans[:0])
}

// selectRows reads the dictionaries.
func (m *columnMatches) selectRows(lookups []*termquery.Selector, scratch *scratch) {
	storage := make([]termfile.Selection, len(m.layout.segments)*len(lookups))
	pointers := make([]*termfile.Selection, len(storage))
	m.selections = slices.AppendSeq(make([][]*termfile.Selection, 0, len(m.layout.segments)), slices.Chunk(pointers, len(lookups)))
	var count, totalTestCost float64
	for segmentIndex, s := range m.layout.segments {
		selections, share, rowCount := m.selections[segmentIndex], 1.0, float64(max(s.GetIndexedRowCount(), 1))
		for index, lookup := range lookups {
			selections[index] = &storage[segmentIndex*len(lookups)+index]
			s.Select(selections[index], lookup.Bounds, &scratch.Scratch)
			share *= min(float64(selections[index].GetCount())/rowCount, 1)
		}
		slices.SortFunc(selections, func(left, right *termfile.Selection) int { return cmp.Compare(left.GetCount(), right.GetCount()) })
		m.maxCount, count = m.maxCount+int64(selections[0].GetCount()), count+share*rowCount
		m.listingCost += float64(selections[0].GetCount() * (rowListingCost*len(lookups) + wideListingCost*int(convertBool(selections[0].IsWide()))))
		totalTestCost += rowCount * float64(directTestCost+decodingTestCost*selections[0].CountDecodedLists())
	}
	// The files also hold the rows of shards that the lookup does not read.
	var readRowCount int64
	for shardIndex, end := range m.applied {
		if end > 0 {
			readRowCount += m.routes.shards[shardIndex].rowCount
		}
	}
	readShare := float64(readRowCount) / float64(max(m.routes.rowCount, 1))
	m.estimate, m.rowCount = count*readShare, float64(m.routes.indexedRowCount)*readShare
	m.listingCost *= readShare
	m.testCost = max(totalTestCost/float64(max(m.routes.indexedRowCount, 1)), directTestCost)
	if m.routes.rowCount == 0 {
		readShare = 1
	}
	for index := range m.memtables {
		matchCount := m.memtables[index].selectRows(lookups)
		m.recentCount += matchCount
		m.maxCount, m.listingCost = m.maxCount+int64(matchCount), m.listingCost+float64(matchCount*rowListingCost)
		m.estimate, m.rowCount = m.estimate+float64(matchCount)*readShare, m.rowCount+float64(len(m.memtables[index].rowIDs))*readShare
	}
}

// getMaxByteCount follows selectRows.
func (m *columnMatches) getMaxByteCount() int64 {
	byteCount := int(unsafe.Sizeof(*m)) + m.recentCount*int(unsafe.Sizeof(RowID(0)))
	for _, selections := range m.selections {
		for index, selection := range selections {
			// Only the most selective one is listed.
			byteCount += selection.GetMaxByteCount(index == 0)
		}
	}
	for index := range m.memtables {
		byteCount += int(unsafe.Sizeof(m.memtables[index])) + 4*len(m.memtables[index].rowBits)
	}
	return int64(byteCount)
}

func (m *columnMatches) getRecentRows(scratch *scratch) []RowID {
	m.recentOnce.Do(func() {
		m.recentRows = make([]RowID, 0, m.recentCount)
		for index := range m.memtables {
			m.recentRows = m.memtables[index].appendRows(m.recentRows)
		}
		m.recentRows = slices.DeleteFunc(m.recentRows, func(row RowID) bool { return row.GetPosition() > getApplied(m.applied, row.GetShardIndex()) })
		scratch.sortRowIDs(m.recentRows)
	})
	return m.recentRows
}

func (m *columnMatches) appendRows(rows []RowID, w window, isOrdered bool, scratch *scratch) []RowID {
	previousCount := len(rows)
	for segmentIndex := range m.selections {
		rows = m.appendSegmentRows(rows, segmentIndex, w.after, w.last, scratch)
	}
	rows = append(rows, clipRowIDs(m.getRecentRows(scratch), w.after, w.last)...)
	if isOrdered {
		scratch.sortRowIDs(rows[previousCount:])
	}
	return rows
}

func (m *columnMatches) appendSegmentRows(rows []RowID, segmentIndex int, after, last RowID, scratch *scratch) []RowID {
	s, selections := &m.layout.segments[segmentIndex], m.selections[segmentIndex]
	if selections[0].GetCount() == 0 {
		return rows
	}
	scratch.rowNumbers, selections = termfile.AppendCommonRows(selections, scratch.rowNumbers[:0], s.findRowAfter(after), s.findRowAfter(last), &scratch.Scratch)
	return s.appendRowIDs(rows, scratch.filterRowNumbers(selections), m.applied)
}

func getApplied(applied []uint64, shardIndex uint32) uint64 {
	if int(shardIndex) >= len(applied) {
		return 0
	}
	return applied[shardIndex]
}

// appendRowIDs converts those of rowNumbers, which ascend, that are in attached runs and at most at their shard's applied position.
func (s *attachedSegment) appendRowIDs(rows []RowID, rowNumbers []uint32, applied []uint64) []RowID {
	rows = slices.Grow(rows, len(rowNumbers))
	for runs, states := s.GetRuns(), s.states; len(rowNumbers) > 0; runs, states = runs[1:], states[1:] {
		if row := rowNumbers[0]; len(runs) > 0 && row >= runs[0].FirstRow+runs[0].RowCount {
			skippedCount := sort.Search(len(runs), func(index int) bool { return row < runs[index].FirstRow+runs[index].RowCount })
			runs, states = runs[skippedCount:], states[skippedCount:]
		}
		if len(runs) == 0 {
			break
		}
		var count int
		rows, count = s.appendRunRowIDs(rows, &runs[0], min(states[0].End, getApplied(applied, runs[0].ShardIndex)), rowNumbers)
		rowNumbers = rowNumbers[count:]
	}
	return rows
}

// appendRunRowIDs converts the first count of rowNumbers, which are those in run, and omits the positions above end.
// rows has the capacity for all of rowNumbers.
func (s *segment) appendRunRowIDs(rows []RowID, run *termfile.Run, end uint64, rowNumbers []uint32) (_ []RowID, count int) {
	output, endRow := rows[len(rows):][:len(rowNumbers)], run.FirstRow+run.RowCount
	if base := NewRowID(run.ShardIndex, run.Start+1) - RowID(run.FirstRow); run.IsDense() {
		for ; count < len(rowNumbers) && rowNumbers[count] < endRow; count++ {
			output[count] = base + RowID(rowNumbers[count])
		}
	} else {
		for ; count < len(rowNumbers) && rowNumbers[count] < endRow; count++ {
			output[count] = NewRowID(run.ShardIndex, min(s.GetPosition(run, rowNumbers[count]), run.End))
		}
	}
	keptCount := count
	for keptCount > 0 && output[keptCount-1].GetPosition() > end {
		keptCount--
	}
	return rows[:len(rows)+keptCount], count
}

// findRowNumber takes a position of r.
func (l *layout) findRowNumber(r *route, position uint64) (row uint32, isFound bool) {
	if r.isDense {
		return r.firstRow + uint32(position-r.start-1), true
	}
	return l.findSparseRowNumber(r, position)
}

func (l *layout) findSparseRowNumber(r *route, position uint64) (row uint32, isFound bool) {
	s := l.segments[r.segmentIndex].segment
	return s.FindRow(&s.GetRuns()[r.runIndex], position)
}

func (m *columnMatches) filterRows(rows []RowID, scratch *scratch) []RowID {
	kept := rows[:0]
	for len(rows) > 0 {
		r := m.routes.findRoute(rows[0])
		if r == nil {
			if _, isFound := slices.BinarySearch(m.getRecentRows(scratch), rows[0]); isFound {
				kept = append(kept, rows[0])
			}
			rows = rows[1:]
			continue
		}
		scratch.rowNumbers = scratch.rowNumbers[:0]
		for last := NewRowID(rows[0].GetShardIndex(), r.end); len(rows) > 0 && rows[0] <= last; rows = rows[1:] {
			if row, isFound := m.layout.findRowNumber(r, rows[0].GetPosition()); isFound {
				scratch.rowNumbers = append(scratch.rowNumbers, row)
			}
		}
		s := m.layout.segments[r.segmentIndex].segment
		kept, _ = s.appendRunRowIDs(kept, &s.GetRuns()[r.runIndex], r.end, scratch.filterRowNumbers(m.selections[r.segmentIndex]))
	}
	return kept
}

func (m *columnMatches) testRows(rows []RowID, candidates uint64) (selected uint64) {
	// The first count elements describe the rows that are in files, and that no lookup has rejected.
	var rowNumbers, segmentIndexes [maxTestedRowCount]uint32
	var indexes [maxTestedRowCount]uint8
	// This loop has no branch that depends on a load, so the CPU overlaps the cache misses of the routes.
	var routeIndexes [maxTestedRowCount]uint32
	var prefetchSum uint64
	for remaining := candidates; remaining != 0 && len(m.routes.routes) > 0; remaining &= remaining - 1 {
		index := bits.TrailingZeros64(remaining) % maxTestedRowCount
		routeIndexes[index] = m.routes.getFirstRouteIndex(rows[index])
		prefetchSum += m.routes.routes[min(int(routeIndexes[index]), len(m.routes.routes)-1)].end
	}
	runtime.KeepAlive(prefetchSum)
	count := 0
	for ; candidates != 0; candidates &= candidates - 1 {
		index := bits.TrailingZeros64(candidates) % maxTestedRowCount
		if r := m.routes.findRouteFrom(routeIndexes[index], rows[index]); r == nil {
			selected |= uint64(convertBool(m.containsRecentRow(rows[index]))) << index
		} else if row, isFound := m.layout.findRowNumber(r, rows[index].GetPosition()); isFound {
			rowNumbers[count], segmentIndexes[count], indexes[count] = row, r.segmentIndex, uint8(index)
			count++
		}
	}
	for lookupIndex := 0; count > 0 && lookupIndex < len(m.selections[0]); lookupIndex++ {
		var selections [maxTestedRowCount]*termfile.Selection
		for index, segmentIndex := range segmentIndexes[:count] {
			selections[index] = m.selections[segmentIndex][lookupIndex]
		}
		kept := termfile.TestRows(selections[:count], rowNumbers[:count])
		for count = 0; kept != 0; kept, count = kept&(kept-1), count+1 {
			index := bits.TrailingZeros64(kept) % maxTestedRowCount
			rowNumbers[count], segmentIndexes[count], indexes[count] = rowNumbers[index], segmentIndexes[index], indexes[index]
		}
	}
	for _, index := range indexes[:count] {
		selected |= 1 << (index % maxTestedRowCount)
	}
	return selected
}

func (m *columnMatches) containsRecentRow(row RowID) bool {
	scratch := acquireScratch()
	defer scratch.release()
	_, isFound := slices.BinarySearch(m.getRecentRows(scratch), row)
	return isFound
}
