package postings

import (
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// MinMatchCount is the number of matches below which a search with Query.Accept is exact.
const MinMatchCount = minMatchCount

const (
	// maxTestedRowCount rows are tested with one call of Query.TestRows, which overlaps their cache misses.
	maxTestedRowCount = 64
	// A broad filter usually passes one of the first firstTestedMemberCount members of a group.
	firstTestedMemberCount = 8
)

// testRows returns a word with bit i set unless the views lack getRow(i), or Query.TestRows excludes it. count is at most maxTestedRowCount.
func (f *matchFinder) testRows(count int, getRow func(index int) reference) (included uint64) {
	for index := range count {
		if row := getRow(index); f.views.includes(row) {
			f.testedRows[index], included = termindex.NewRowID(f.views[row.getSlot()].ShardIndex, row.getPosition()), included|1<<index
		} else {
			f.testedRows[index] = 0
		}
	}
	if f.query.TestRows == nil || included == 0 {
		return included
	}
	return included & f.query.TestRows(f.testedRows[:count])
}

// selectRows removes the elements of rows that fail testRows.
func selectRows[Row any](f *matchFinder, rows []Row, getReference func(*Row) reference) []Row {
	kept := rows[:0]
	for batch := range slices.Chunk(rows, maxTestedRowCount) {
		for selected := f.testRows(len(batch), func(index int) reference { return getReference(&batch[index]) }); selected != 0; selected &= selected - 1 {
			kept = append(kept, batch[bits.TrailingZeros64(selected)])
		}
	}
	return kept
}

// appendNextMember appends to newMatches the first member from group.memberIndex on that may match, if there is one.
func (f *matchFinder) appendNextMember(group match) (exists bool) {
	members, batchSize := group.table.getMembers(), firstTestedMemberCount
	if f.query.TestRows == nil {
		batchSize = 1
	}
	for start := int(group.memberIndex); start < len(members); start, batchSize = start+batchSize, min(4*batchSize, maxTestedRowCount) {
		batch := members[start:min(start+batchSize, len(members))]
		for selected := f.testRows(len(batch), func(index int) reference { return batch[index].row }); selected != 0; selected &= selected - 1 {
			index := bits.TrailingZeros64(selected)
			if group.reference, group.memberIndex = batch[index].row, uint16(start+index); f.resolvedRows.addReference(group.reference) {
				f.newMatches = append(f.newMatches, group)
				return true
			}
		}
	}
	return false
}
