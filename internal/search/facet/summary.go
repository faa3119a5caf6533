package facet

// Summary holds the most frequent values of some of a collection's rows.
type Summary struct {
	// Values are in no order.
	Values []Value
	// MaxOmittedRowCount is the most rows that any other value has. It is zero if there is no other.
	MaxOmittedRowCount uint64
	// CompleteSize is the maxSize with which Table.Summarize omits nothing.
	CompleteSize int
}

// MergeSummaries returns the limit most frequent values of summaries, which cover disjoint rows and were made with a minValueCount of limit.
//
// Invariant: with isExact, the values, their order and their counts equal those of a table of all rows. A sum of the reported counts alone does not:
//
//  1. One node has a: 5, b: 4, and another has c: 6, b: 3. With a limit of 1, they report a and c.
//  2. The sum of the reports makes c the most frequent value, but b has 7 rows.
//
// The result is therefore exact only if no summary may have omitted one of its values, and no other value could reach its last one
// with the most rows that each summary may have omitted.
func MergeSummaries(summaries []Summary, limit int) (values []Value, isExact bool) {
	if len(summaries) == 1 {
		return selectMostFrequent(summaries[0].Values, limit), true
	}
	var total Table
	// reportedBounds[i] sums the MaxOmittedRowCount of the summaries that have total.values[i], and totalBound that of all.
	var reportedBounds []uint64
	var totalBound uint64
	for _, summary := range summaries {
		totalBound += summary.MaxOmittedRowCount
		for _, value := range summary.Values {
			total.term = append(total.term[:0], value.Term...)
			index := total.findIndex(total.term)
			if int(index) == len(reportedBounds) {
				reportedBounds = append(reportedBounds, 0)
			}
			total.values[index].RowCount += value.RowCount
			reportedBounds[index] += summary.MaxOmittedRowCount
		}
	}
	if values = selectMostFrequent(total.values, limit); totalBound == 0 {
		return values, true
	} else if len(values) < limit || totalBound >= values[limit-1].RowCount {
		return nil, false
	}
	for index, value := range total.values {
		upperBound := Value{value.Term, value.RowCount + totalBound - reportedBounds[index]}
		if upperBound != value && compareValues(upperBound, values[limit-1]) < 0 {
			return nil, false
		}
	}
	return values, true
}
