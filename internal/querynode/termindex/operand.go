package termindex

import (
	"cmp"
	"slices"
	"sort"
)

// operand is a node of a selector, bound to the state of its columns. Its results for an uncovered row have no meaning.
type operand interface {
	getStatistics() *statistics
	// appendRows appends the selected rows of w that are in the views, each once. They ascend if isOrdered is set.
	appendRows(rows []RowID, w window, isOrdered bool, scratch *scratch) []RowID
	// filterRows removes the rows that are not selected from rows, which ascend.
	filterRows(rows []RowID, scratch *scratch) []RowID
	// testRows returns the bits of candidates whose rows are selected.
	testRows(rows []RowID, candidates uint64) uint64
}

// window is the rows in (after, last].
type window struct{ after, last RowID }

type statistics struct {
	// About estimate of rowCount rows are selected, and at most maxCount.
	estimate, rowCount float64
	maxCount           int64
	// testCost is that of one row in testRows, and listingCost that of all rows in appendRows.
	testCost, listingCost float64
	// uncovered ascend, and do not overlap.
	uncovered []Range
}

func (s *statistics) getStatistics() *statistics { return s }

func (s *statistics) getShare() float64 { return min(s.estimate/max(s.rowCount, 1), 1) }

func (s *statistics) countUncoveredPositions() (count int64) {
	for _, r := range s.uncovered {
		count += int64(r.End - r.Start)
	}
	return count
}

func (s *statistics) isUncovered(row RowID) bool {
	index := sort.Search(len(s.uncovered), func(index int) bool { return NewRowID(s.uncovered[index].ShardIndex, s.uncovered[index].End) >= row })
	return index < len(s.uncovered) && NewRowID(s.uncovered[index].ShardIndex, s.uncovered[index].Start) < row
}

// mergeUncovered returns the union of the uncovered ranges of operands.
func mergeUncovered(operands []operand) (ranges []Range) {
	for _, o := range operands {
		ranges = append(ranges, o.getStatistics().uncovered...)
	}
	slices.SortFunc(ranges, func(left, right Range) int {
		return cmp.Compare(NewRowID(left.ShardIndex, left.Start), NewRowID(right.ShardIndex, right.Start))
	})
	merged := ranges[:0]
	for _, r := range ranges {
		if last := len(merged) - 1; last >= 0 && merged[last].ShardIndex == r.ShardIndex && merged[last].End >= r.Start {
			merged[last].End = max(merged[last].End, r.End)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// intersection lists the rows of its first operand, and tests them with the others. It thus costs what the rarest does.
type intersection struct {
	statistics
	operands []operand
}

func newIntersection(operands []operand) operand {
	if len(operands) == 1 {
		return operands[0]
	}
	slices.SortFunc(operands, func(left, right operand) int {
		return cmp.Compare(left.getStatistics().maxCount, right.getStatistics().maxCount)
	})
	result := &intersection{*operands[0].getStatistics(), operands}
	for _, o := range operands[1:] {
		result.testCost += result.getShare() * o.getStatistics().testCost
		result.listingCost += result.estimate * rowCombiningCost
		result.estimate *= o.getStatistics().getShare()
	}
	result.uncovered = mergeUncovered(operands)
	return result
}

func (i *intersection) appendRows(rows []RowID, w window, _ bool, scratch *scratch) []RowID {
	previousCount := len(rows)
	rows = i.operands[0].appendRows(rows, w, true, scratch)
	for _, o := range i.operands[1:] {
		rows = rows[:previousCount+len(o.filterRows(rows[previousCount:], scratch))]
	}
	return rows
}

func (i *intersection) filterRows(rows []RowID, scratch *scratch) []RowID {
	for _, o := range i.operands {
		rows = o.filterRows(rows, scratch)
	}
	return rows
}

func (i *intersection) testRows(rows []RowID, candidates uint64) uint64 {
	for index := 0; index < len(i.operands) && candidates != 0; index++ {
		candidates = i.operands[index].testRows(rows, candidates)
	}
	return candidates
}

type union struct {
	statistics
	operands []operand
}

func newUnion(operands []operand) operand {
	result, missedShare := &union{statistics{uncovered: mergeUncovered(operands)}, operands}, 1.0
	for _, o := range operands {
		added := o.getStatistics()
		result.rowCount, result.maxCount, result.testCost = max(result.rowCount, added.rowCount), result.maxCount+added.maxCount, result.testCost+missedShare*added.testCost
		result.listingCost += added.listingCost + added.estimate*rowCombiningCost
		missedShare *= 1 - added.getShare()
	}
	result.estimate = result.rowCount * (1 - missedShare)
	return result
}

func (u *union) appendRows(rows []RowID, w window, _ bool, scratch *scratch) []RowID {
	previousCount := len(rows)
	for _, o := range u.operands {
		rows = o.appendRows(rows, w, false, scratch)
	}
	scratch.sortRowIDs(rows[previousCount:])
	return rows[:previousCount+len(slices.Compact(rows[previousCount:]))]
}

func (u *union) filterRows(rows []RowID, scratch *scratch) []RowID {
	missed := slices.Clone(rows)
	for _, o := range u.operands {
		missed = subtractRows(missed, o.filterRows(slices.Clone(missed), scratch))
	}
	return subtractRows(rows, missed)
}

func (u *union) testRows(rows []RowID, candidates uint64) (selected uint64) {
	for _, o := range u.operands {
		selected |= o.testRows(rows, candidates&^selected)
	}
	return selected
}

// subtractRows removes subset from rows. Both ascend.
func subtractRows(rows, subset []RowID) []RowID {
	kept := rows[:0]
	for _, row := range rows {
		if len(subset) > 0 && subset[0] == row {
			subset = subset[1:]
		} else {
			kept = append(kept, row)
		}
	}
	return kept
}

type difference struct {
	statistics
	included, excluded operand
}

func newDifference(included, excluded operand) operand {
	result := &difference{*included.getStatistics(), included, excluded}
	result.testCost += result.getShare() * excluded.getStatistics().testCost
	result.listingCost += result.estimate * rowCombiningCost
	result.estimate *= 1 - excluded.getStatistics().getShare()
	result.uncovered = mergeUncovered([]operand{included, excluded})
	return result
}

func (d *difference) removeExcluded(rows []RowID, scratch *scratch) []RowID {
	return subtractRows(rows, d.excluded.filterRows(slices.Clone(rows), scratch))
}

func (d *difference) appendRows(rows []RowID, w window, _ bool, scratch *scratch) []RowID {
	previousCount := len(rows)
	rows = d.included.appendRows(rows, w, true, scratch)
	return rows[:previousCount+len(d.removeExcluded(rows[previousCount:], scratch))]
}

func (d *difference) filterRows(rows []RowID, scratch *scratch) []RowID {
	return d.removeExcluded(d.included.filterRows(rows, scratch), scratch)
}

func (d *difference) testRows(rows []RowID, candidates uint64) uint64 {
	candidates = d.included.testRows(rows, candidates)
	return candidates &^ d.excluded.testRows(rows, candidates)
}

// unindexed is the operand for a column that exceeds the limit on columns. It covers no row.
type unindexed struct{ statistics }

func newUnindexed(applied []uint64) operand {
	result := &unindexed{}
	for shardIndex, end := range applied {
		if end > 0 {
			result.uncovered = append(result.uncovered, Range{uint32(shardIndex), 0, end})
		}
	}
	return result
}

func (*unindexed) appendRows(rows []RowID, _ window, _ bool, _ *scratch) []RowID { return rows }
func (*unindexed) filterRows(rows []RowID, _ *scratch) []RowID                   { return rows[:0] }
func (*unindexed) testRows([]RowID, uint64) uint64                               { return 0 }
