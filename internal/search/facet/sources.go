package facet

import (
	"hash/maphash"
	"math"

	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// The costs are in about nanoseconds.
const (
	// Sources that cost less than minPrunedCost are read whole. lookupCost applies to Source.CountTerm.
	minPrunedCost, lookupCost = 500_000, 1500
	// Each byte of a complete summary accounts for about costPerByte of the cost of its sources.
	costPerByte = 8
	// The first threshold is one in firstThresholdRatio rows. Each further one is at most thresholdStep times lower.
	firstThresholdRatio, thresholdStep = 8, 2
	minThreshold                       = 12
	// minSourceThreshold keeps a source with few rows from reporting all its values.
	minSourceThreshold = 2
)

// Source holds the counts of some rows, which no other source of a facet has. Finding the term of a count can cost far more than the count.
type Source interface {
	// GetRowCount returns the number of the rows, and EstimateCost the cost of VisitTerms with a threshold of 0.
	GetRowCount() uint64
	EstimateCost() int64
	// VisitTerms passes each term that more than threshold rows have to visit, which must not keep the term.
	VisitTerms(threshold uint64, visit func(term []byte, rowCount uint64))
	// CountTerm returns the number of rows with term.
	CountTerm(term termquery.Term) uint64
}

// SummarizeFrequentValues is Summarize of the rows of t and of sources together. It omits the values that are rare in every source
// without finding their terms, so its cost depends little on their number. It fails if no values stand out enough for that.
//
// Invariant: each reported count is exact. A value that no source has above its own threshold has at most the sum of the thresholds.
func (t *Table) SummarizeFrequentValues(sources []Source, minValueCount, maxSize int) (_ Summary, isFound bool) {
	var rowCount uint64
	var fullCost int64
	for _, source := range sources {
		rowCount, fullCost = rowCount+source.GetRowCount(), fullCost+source.EstimateCost()
	}
	if fullCost < minPrunedCost {
		return Summary{}, false
	}
	sources, rowCount = append(sources[:len(sources):len(sources)], t), rowCount+t.GetRowCount()
	// exact has the totals of the values that have exceeded a threshold.
	var exact Table
	baseThreshold := minSourceThreshold * uint64(len(sources))
	for threshold := rowCount / firstThresholdRatio; threshold >= max(minThreshold, baseThreshold); {
		var candidates Table
		for _, source := range sources {
			// By its rows alone, a large file with few of them would get a threshold that excludes none of its postings.
			share := (float64(source.GetRowCount())/float64(rowCount) + float64(source.EstimateCost())/float64(fullCost)) / 2
			source.VisitTerms(minSourceThreshold+uint64(share*float64(threshold-baseThreshold)), candidates.AddTerm)
		}
		values := candidates.ListValues()
		if int64(len(values)*len(sources))*lookupCost > fullCost {
			return Summary{}, false
		}
		for _, value := range values {
			if exact.CountTerm(value.Term) == 0 {
				for _, source := range sources {
					exact.AddValues([]Value{{value.Term, source.CountTerm(value.Term)}})
				}
			}
		}
		var lastRowCount uint64
		if mostFrequent := selectMostFrequent(exact.ListValues(), minValueCount); len(mostFrequent) == minValueCount {
			lastRowCount = mostFrequent[minValueCount-1].RowCount
		}
		if computeMaxThreshold(lastRowCount) >= threshold {
			summary := exact.Summarize(minValueCount, maxSize)
			summary.MaxOmittedRowCount, summary.CompleteSize = max(summary.MaxOmittedRowCount, threshold), int(fullCost/costPerByte)
			return summary, true
		}
		threshold = max(computeMaxThreshold(lastRowCount), threshold/thresholdStep)
	}
	return Summary{}, false
}

// computeMaxThreshold takes the count of the last value that a summary needs. Keys are hashed, so the count of a value on another node
// differs by about its square root. The value is thus almost surely above the threshold on every node, which MergeSummaries needs.
func computeMaxThreshold(lastRowCount uint64) uint64 {
	count := float64(lastRowCount)
	return uint64(max(count/3, count-10*math.Sqrt(count)))
}

// GetRowCount implements Source.
func (t *Table) GetRowCount() uint64 { return t.rowCount }

// EstimateCost implements Source.
func (t *Table) EstimateCost() int64 { return 0 }

// VisitTerms implements Source.
func (t *Table) VisitTerms(threshold uint64, visit func(term []byte, rowCount uint64)) {
	t.applyPendingTerms()
	for index := range t.slots {
		if s := &t.slots[index]; s.rowCount > threshold {
			visit(t.getTerm(s.index), s.rowCount)
		}
	}
}

// CountTerm implements Source.
func (t *Table) CountTerm(term termquery.Term) uint64 {
	t.applyPendingTerms()
	return t.findSlot([]byte(term), maphash.String(seed, string(term))).rowCount
}
