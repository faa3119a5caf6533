package facet

import (
	"cmp"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/topk"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// valueOverheadSize is what a value takes in a Summary besides its term.
const valueOverheadSize = 8

// Value is the number of rows that have a term.
type Value struct {
	Term     termquery.Term
	RowCount uint64
}

// compareValues puts the most frequent first.
func compareValues(left, right Value) int {
	if left.RowCount != right.RowCount {
		return cmp.Compare(right.RowCount, left.RowCount)
	}
	return termquery.CompareScalars(left.Term, right.Term)
}

func selectMostFrequent(values []Value, count int) []Value {
	selector := topk.Selector[Value]{Count: count, Compare: compareValues}
	for _, value := range values {
		if selector.Accepts(value) {
			selector.Add(value)
		}
	}
	return selector.GetSorted()
}

// Summary holds the most frequent values of some of a collection's rows.
type Summary struct {
	// Values are in no order.
	Values []Value
	// MaxOmittedRowCount is the most rows that any other value has. It is zero if there is no other.
	MaxOmittedRowCount uint64
	// CompleteSize is the maxSize with which Table.Summarize omits nothing.
	CompleteSize int
}

// Summarize returns at least the minValueCount most frequent values, and further ones up to about maxSize bytes.
func (t *Table) Summarize(minValueCount, maxSize int) Summary {
	values := t.ListValues()
	summary := Summary{Values: values, CompleteSize: len(t.termBytes) + valueOverheadSize*len(values)}
	if summary.CompleteSize <= maxSize || len(values) <= minValueCount {
		return summary
	}
	// Omitting all values of one count needs no order among them, and keeps MaxOmittedRowCount below every reported count.
	if valueCount := len(values) * maxSize / summary.CompleteSize; valueCount > minValueCount {
		summary.Values, summary.MaxOmittedRowCount = nil, findRowCountOfRank(values, valueCount)
		size := 0
		for _, value := range values {
			if value.RowCount > summary.MaxOmittedRowCount {
				summary.Values, size = append(summary.Values, value), size+len(value.Term)
			}
		}
		if len(summary.Values) >= minValueCount && size <= maxSize {
			return summary
		}
	}
	values = selectMostFrequent(values, minValueCount+1)
	summary.Values, summary.MaxOmittedRowCount = values[:minValueCount], values[minValueCount].RowCount
	return summary
}

// findRowCountOfRank returns the count of the value that rank others precede. Most values have small counts, which it need not sort.
func findRowCountOfRank(values []Value, rank int) uint64 {
	var valueCounts [64]int
	var largeCounts []uint64
	for _, value := range values {
		if value.RowCount < uint64(len(valueCounts)) {
			valueCounts[value.RowCount]++
		} else {
			largeCounts = append(largeCounts, value.RowCount)
		}
	}
	if rank -= len(largeCounts); rank < 0 {
		slices.Sort(largeCounts)
		return largeCounts[-rank-1]
	}
	rowCount := len(valueCounts) - 1
	for ; rank >= valueCounts[rowCount]; rowCount-- {
		rank -= valueCounts[rowCount]
	}
	return uint64(rowCount)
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
	var rowCounts Table
	var totalBound uint64
	for _, summary := range summaries {
		rowCounts.AddValues(summary.Values)
		totalBound += summary.MaxOmittedRowCount
	}
	allValues := rowCounts.ListValues()
	if values = selectMostFrequent(allValues, limit); totalBound == 0 {
		return values, true
	} else if len(values) < limit || totalBound >= values[limit-1].RowCount {
		return nil, false
	}
	// For each value, this sums the MaxOmittedRowCount of the summaries that have it. Its values have the order of allValues.
	var reportedBounds Table
	var term []byte
	for _, summary := range summaries {
		for _, value := range summary.Values {
			term = append(term[:0], value.Term...)
			reportedBounds.AddTerm(term, summary.MaxOmittedRowCount)
		}
	}
	for index, reported := range reportedBounds.ListValues() {
		upperBound := Value{reported.Term, allValues[index].RowCount + totalBound - reported.RowCount}
		if reported.RowCount < totalBound && compareValues(upperBound, values[limit-1]) < 0 {
			return nil, false
		}
	}
	return values, true
}
