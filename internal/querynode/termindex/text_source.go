package termindex

import (
	"slices"
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
)

// wordList is the postings of one word in a file or a memtable. termfile.WordList documents the methods. The methods after
// GetCount need a list that has postings.
type wordList interface {
	GetCount() int
	GetBounds() (maxFrequency uint8, minCost float32)
	ComputeMaxCost(frequency uint8, length uint16) float32
	AppendPostings(rows []uint32, frequencies []uint8, start, end uint32, maxCost float32, minCount int) (_ []uint32, _ []uint8, next uint32)
	ReadFrequencies(rows []uint32, frequencies []uint8)
}

// textSource is a segment or a memtable, with the postings of the terms of a query.
type textSource struct {
	// segment is nil for a memtable, which has the next two fields instead.
	segment        *attachedSegment
	rows           *tableRows
	firstValidRows []uint32
	// terms has an element for each term of the query, and an empty one after them.
	terms []sourceTerm
}

// sourceTerm has the postings of a term, and bounds for the sum of that term and of all later ones.
type sourceTerm struct {
	// list is nil if the source lacks the word, or another one that the query requires.
	list                   wordList
	maxScoreSum, weightSum float32
	maxFrequency           uint8
}

// getMaxScore bounds the sum for a row with norm.
func (t *sourceTerm) getMaxScore(norm float32) float32 {
	return min(t.maxScoreSum, textquery.ScoreTerm(t.weightSum, t.maxFrequency, norm))
}

// computeBounds follows the assignment of the lists.
func (s *textSource) computeBounds(query *textquery.Query) {
	for index, term := range slices.Backward(query.Terms) {
		sums := s.terms[index+1]
		if sums.list = s.terms[index].list; sums.list != nil {
			maxFrequency, minCost := sums.list.GetBounds()
			sums = sourceTerm{sums.list, sums.maxScoreSum + textquery.ScoreCost(term.Weight, minCost), sums.weightSum + term.Weight, max(sums.maxFrequency, maxFrequency)}
		}
		s.terms[index] = sums
	}
}

func (s *textSource) getRowCount() uint32 {
	if s.segment != nil {
		return s.segment.GetRowCount()
	}
	return uint32(len(s.rows.rowIDs))
}

func (s *textSource) readLengths(rows []uint32, lengths []uint16) {
	if s.segment != nil {
		s.segment.ReadRowLengths(rows, lengths)
		return
	}
	for index, row := range rows {
		lengths[index] = s.rows.lengths[row]
	}
}

func (s *attachedSegment) findRunOfRow(row uint32) int {
	runs := s.GetRuns()
	return sort.Search(len(runs), func(index int) bool { return row < runs[index].FirstRow+runs[index].RowCount })
}

// getRowID returns the ID of a row number, and whether the index uses that row for views with applied.
func (s *textSource) getRowID(row uint32, applied []uint64) (id RowID, isRead bool) {
	if s.segment == nil {
		id = s.rows.rowIDs[row]
		return id, id.GetPosition() <= getApplied(applied, id.GetShardIndex()) && isRowValid(s.firstValidRows, row, id)
	}
	runIndex := s.segment.findRunOfRow(row)
	if runIndex == len(s.segment.states) {
		return 0, false
	}
	run, state := &s.segment.GetRuns()[runIndex], s.segment.states[runIndex]
	position, end := s.segment.GetPosition(run, row), getApplied(applied, run.ShardIndex)
	// A run that does not cover the view is among the uncovered ranges, whose rows the caller scores.
	return NewRowID(run.ShardIndex, position), position <= min(state.End, end) && state.MinApplied <= end
}

// findReadRows returns the next range of row numbers from row on that a long list should read. A node reads only some of its shards
// while a mirror reads the others.
func (s *textSource) findReadRows(row uint32, postingCount int, applied []uint64) (start, end uint32) {
	const minPostingsPerRun = 128
	if s.segment == nil || postingCount < minPostingsPerRun*len(s.segment.states) {
		return row, s.getRowCount()
	}
	runs, index := s.segment.GetRuns(), s.segment.findRunOfRow(row)
	for index < len(runs) && getApplied(applied, runs[index].ShardIndex) <= runs[index].Start {
		index++
	}
	if index == len(runs) {
		return s.getRowCount(), s.getRowCount()
	}
	return max(row, runs[index].FirstRow), runs[index].FirstRow + runs[index].RowCount
}
