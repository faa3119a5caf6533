package checker

import (
	"cmp"
	"slices"
	"strings"
)

// OrderAttribute is the attribute by which the checked scans are ordered.
const OrderAttribute = rankAttribute

// FacetValue is one value of the facet of GroupAttribute.
type FacetValue struct {
	Category string
	RowCount uint64
}

// CheckFacet checks the response to a count with filter and the facet of GroupAttribute. Each category has its own bounds, and
// the categories add up to rowCount, because the response comes from one view of each shard.
func (r *Read) CheckFacet(filter Filter, rowCount uint64, values []FacetValue) {
	c := r.checker
	minimums, maximums := map[string]uint64{}, map[string]uint64{}
	r.visitCandidates(func(_ uint64, candidates []version) {
		var possible []string
		isCertain := true
		for _, v := range candidates {
			if !c.passesFilter(v, filter) {
				isCertain = false
			} else if category := c.computeCategory(versionID{v.key, v.sequence}); !slices.Contains(possible, category) {
				possible = append(possible, category)
				maximums[category]++
			}
		}
		if isCertain && len(possible) == 1 {
			minimums[possible[0]]++
		}
	})
	counts, sum := map[string]uint64{}, uint64(0)
	for _, value := range values {
		counts[value.Category], sum = value.RowCount, sum+value.RowCount
	}
	for _, category := range categories {
		if count := counts[category]; count < minimums[category] || count > maximums[category] && !c.config.SharedCollection {
			c.ReportViolation(WrongCount, "category %q with filter %q has %d rows, expected %d to %d; %v", category, filter.FormatExpression(), count, minimums[category], maximums[category], r)
		}
	}
	if sum != rowCount && !c.config.SharedCollection || len(counts) < len(values) {
		c.ReportViolation(WrongCount, "the facet %v repeats a value, or does not add up to row_count %d", values, rowCount)
	}
	if !slices.IsSortedFunc(values, func(left, right FacetValue) int {
		return cmp.Or(cmp.Compare(right.RowCount, left.RowCount), strings.Compare(left.Category, right.Category))
	}) {
		c.ReportViolation(WrongOrder, "the facet %v is not ordered by descending count and then by value", values)
	}
}

// OrderedRow is a row of a scan by OrderAttribute, whose value is Rank.
type OrderedRow struct {
	Row
	Rank int
}

// OrderedPage is one page of a scan by OrderAttribute.
type OrderedPage struct {
	Filter       Filter
	IsDescending bool
	// Start is nil, or the last row of the previous page.
	Start  *OrderedRow
	Rows   []OrderedRow
	IsLast bool
}

func (p *OrderedPage) compareRows(left, right OrderedRow) int {
	if p.IsDescending {
		left.Rank, right.Rank = right.Rank, left.Rank
	}
	return cmp.Or(cmp.Compare(left.Rank, right.Rank), strings.Compare(left.Key, right.Key))
}

// coversRow reports whether row belongs between the start and the end of the page.
func (p *OrderedPage) coversRow(row OrderedRow) bool {
	return (p.Start == nil || p.compareRows(row, *p.Start) > 0) && (p.IsLast || len(p.Rows) > 0 && p.compareRows(row, p.Rows[len(p.Rows)-1]) <= 0)
}

// CheckOrderedPage checks a page that was read during r. A key may be absent only if a permitted version of it is deleted,
// fails the filter, or lies outside the page.
func (r *Read) CheckOrderedPage(page OrderedPage) {
	c := r.checker
	rowsByKey, previous := make(map[uint64]OrderedRow, len(page.Rows)), page.Start
	for _, row := range page.Rows {
		if previous != nil && page.compareRows(*previous, row) >= 0 {
			c.ReportViolation(WrongOrder, "an ordered scan returned key %q with rank %d after key %q with rank %d", row.Key, row.Rank, previous.Key, previous.Rank)
		}
		previous = &row
		key, isOwn := c.ParseKey(row.Key)
		switch _, isRepeated := rowsByKey[key]; {
		case !isOwn && c.config.SharedCollection:
		case !isOwn || key >= c.GetKeyCount():
			c.ReportViolation(UnexpectedKey, "an ordered scan returned key %q, which was never written", row.Key)
		case isRepeated:
			r.reportKey(DuplicateKey, key, "repeated in an ordered page", nil)
		default:
			rowsByKey[key] = row
		}
	}
	buffer := make([]float32, c.dimension)
	r.visitCandidates(func(key uint64, candidates []version) {
		row, isReturned := rowsByKey[key]
		if slices.ContainsFunc(candidates, func(v version) bool {
			if !c.passesFilter(v, page.Filter) {
				return !isReturned
			}
			rank := c.computeRank(versionID{v.key, v.sequence})
			if isReturned {
				return rank == row.Rank && c.hasVector(&v, row.Vector, buffer)
			}
			return !page.coversRow(OrderedRow{Row{Key: c.FormatKey(key)}, rank})
		}) {
			return
		} else if isReturned {
			r.reportKey(WrongVersion, key, "an ordered scan returned a stale row, or one that fails its filter", candidates)
		} else {
			r.reportKey(MissingRow, key, "absent from an ordered page", candidates)
		}
	})
}
