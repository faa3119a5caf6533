package bucket

import (
	"cmp"
	"slices"
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// SelectSalvagedSegments returns, in order, the disjoint segments that cover the most positions. Of two such sets it takes
// that with fewer rows, which is the result of the later compaction. It sorts intact.
func SelectSalvagedSegments(intact []manifest.Segment) (selected []manifest.Segment) {
	slices.SortStableFunc(intact, func(left, right manifest.Segment) int { return cmp.Compare(left.End, right.End) })
	countPreceding := func(entry manifest.Segment) int {
		return sort.Search(len(intact), func(index int) bool { return intact[index].End > entry.Start })
	}
	type coverage struct {
		positionCount uint64
		rowCount      int64
	}
	// best[count] is the optimum among intact[:count].
	best := make([]coverage, len(intact)+1)
	for index, entry := range intact {
		preceding := best[countPreceding(entry)]
		including := coverage{preceding.positionCount + entry.End - entry.Start, preceding.rowCount + entry.RowCount}
		if best[index+1] = best[index]; cmp.Or(cmp.Compare(including.positionCount, best[index].positionCount), cmp.Compare(best[index].rowCount, including.rowCount)) > 0 {
			best[index+1] = including
		}
	}
	for count := len(intact); count > 0; {
		if best[count] == best[count-1] {
			count--
		} else {
			selected, count = append(selected, intact[count-1]), countPreceding(intact[count-1])
		}
	}
	slices.Reverse(selected)
	return selected
}
