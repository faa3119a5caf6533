package termindex

import (
	"math/bits"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// maxChainedTermCount bounds the terms that one lookup finds in a memtable's hash table, with the column's mutex held.
const maxChainedTermCount = 64

// memtable holds the recently applied rows of a column. The column's mutex guards it.
type memtable struct {
	*termTable
	// spans is indexed by shard.
	spans []span
	// firstValidRows is nil, or indexed by shard. A shard's earlier rows have been discarded. It is replaced, never modified.
	firstValidRows []uint32
	creationTime   time.Time
	// byteCount is what the collection's memory includes for the memtable.
	byteCount int64
}

// span is the positions in (start, end].
type span struct{ start, end uint64 }

// extendSpan prepares for the rows in (start, end] of a shard.
func (m *memtable) extendSpan(shardIndex uint32, start, end uint64) {
	if m.spans[shardIndex].end != start {
		m.discardShard(shardIndex)
		m.spans[shardIndex].start = start
	}
	m.spans[shardIndex].end = end
}

func (m *memtable) discardShard(shardIndex uint32) {
	if current := m.spans[shardIndex]; current.start < current.end {
		firstValidRows := make([]uint32, len(m.spans))
		copy(firstValidRows, m.firstValidRows)
		firstValidRows[shardIndex] = uint32(len(m.rowIDs))
		m.spans[shardIndex], m.firstValidRows = span{}, firstValidRows
	}
}

func (m *memtable) listRanges() (ranges []Range) {
	for shardIndex, s := range m.spans {
		if s.start < s.end {
			ranges = append(ranges, Range{uint32(shardIndex), s.start, s.end})
		}
	}
	return ranges
}

// memtableMatches is the part of a conjunction of lookups that is in one memtable.
type memtableMatches struct {
	tableRows
	firstValidRows []uint32
	// lastLinks has the chains of each lookup, or nil for one that needs a scan.
	lastLinks [][]link
	// rowBits has a bit for each row, which selectRows sets if the row matches.
	rowBits []uint32
}

// startLookups copies what selectRows needs, so that no lookup delays the application of records for long.
func (m *memtable) startLookups(lookups []*termquery.Selector) memtableMatches {
	matches := memtableMatches{tableRows: m.tableRows, firstValidRows: m.firstValidRows, lastLinks: make([][]link, len(lookups))}
	for index, lookup := range lookups {
		if len(lookup.Bounds) <= 2*maxChainedTermCount && !m.prefersScan(lookup) && hasOnlySingleTerms(lookup.Bounds) {
			matches.lastLinks[index] = make([]link, len(lookup.Bounds)/2)
			for termIndex := range matches.lastLinks[index] {
				matches.lastLinks[index][termIndex] = m.findLastLink(lookup.Bounds[2*termIndex])
			}
		}
	}
	return matches
}

// prefersScan reports whether lookup has such a large share of an attribute's values that a scan of the rows costs less than their chains,
// each link of which is a dependent cache miss.
func (m *memtable) prefersScan(lookup *termquery.Selector) bool {
	const minTermCount, maxTermRatio = 4, 16
	termCount := len(lookup.Bounds) / 2
	return lookup.Column.IsSingleValued() && termCount >= minTermCount && termCount*maxTermRatio >= len(m.termPrefixes)
}

func hasOnlySingleTerms(bounds []string) bool {
	for pair := range slices.Chunk(bounds, 2) {
		if start, end := pair[0], pair[1]; len(end) != len(start)+1 || end[len(start)] != 0 || end[:len(start)] != start {
			return false
		}
	}
	return true
}

// selectRows returns the number of matching rows, including discarded ones.
func (m *memtableMatches) selectRows(lookups []*termquery.Selector) (count int) {
	for index, lookup := range lookups {
		rowBits := make([]uint32, (len(m.rowIDs)+rowsPerLink-1)/rowsPerLink)
		if m.lastLinks[index] == nil {
			m.scanRows(lookup, rowBits)
		}
		for _, current := range m.lastLinks[index] {
			for ; current.rowBits != 0; current = m.links[current.previousIndex] {
				rowBits[current.wordIndex] |= current.rowBits
			}
		}
		for wordIndex, word := range m.rowBits {
			rowBits[wordIndex] &= word
		}
		m.rowBits = rowBits
	}
	for _, word := range m.rowBits {
		count += bits.OnesCount32(word)
	}
	return count
}

func (m *memtableMatches) scanRows(lookup *termquery.Selector, rowBits []uint32) {
	isSelected := m.selectTerms(lookup)
	if lookup.Column.IsSingleValued() {
		for wordIndex := range rowBits {
			var word uint32
			for offset, termID := range m.termIDs[wordIndex*rowsPerLink : min((wordIndex+1)*rowsPerLink, len(m.termIDs))] {
				word |= uint32(isSelected[termID]) << (uint(offset) % rowsPerLink)
			}
			rowBits[wordIndex] = word
		}
		return
	}
	for row := range uint32(len(m.rowIDs)) {
		for _, termID := range m.getTermIDs(row) {
			rowBits[row/rowsPerLink] |= uint32(isSelected[termID]) << (row % rowsPerLink)
		}
	}
}

// selectTerms returns 1 for each term ID in the bounds of lookup. A few bounds are compared by their prefixes, without a branch.
func (m *memtableMatches) selectTerms(lookup *termquery.Selector) []uint8 {
	const comparedBoundCount = 4
	isSelected, prefixes := make([]uint8, len(m.termPrefixes)), [comparedBoundCount]uint64{}
	for index, bound := range lookup.Bounds[:min(len(lookup.Bounds), comparedBoundCount)] {
		prefixes[index] = getPrefix(bound)
	}
	first, second, third, fourth, hasManyBounds := prefixes[0], prefixes[1], prefixes[2], prefixes[3], len(lookup.Bounds) > comparedBoundCount
	for termID, prefix := range m.termPrefixes {
		if hasManyBounds || prefix == first || prefix == second || prefix == third || prefix == fourth {
			isSelected[termID] = convertBool(lookup.ContainsTerm(m.getTerm(uint32(termID))))
		} else {
			isSelected[termID] = convertBool(prefix > first) ^ convertBool(prefix > second) ^ convertBool(prefix > third) ^ convertBool(prefix > fourth)
		}
	}
	return isSelected
}

// appendRows appends the matching rows in the order of their application.
func (m *memtableMatches) appendRows(rows []RowID) []RowID {
	for wordIndex, word := range m.rowBits {
		for ; word != 0; word &= word - 1 {
			if row := uint32(wordIndex*rowsPerLink + bits.TrailingZeros32(word)); isRowValid(m.firstValidRows, row, m.rowIDs[row]) {
				rows = append(rows, m.rowIDs[row])
			}
		}
	}
	return rows
}

func convertBool(value bool) uint8 {
	if value {
		return 1
	}
	return 0
}
