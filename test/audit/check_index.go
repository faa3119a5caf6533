package audit

import "slices"

const (
	// minRecall is the default target_recall, less the sampling error at minNeighborCount.
	minRecall        = 0.93
	minNeighborCount = 2000
)

// recallCounts sums over the approximate searches of a history.
type recallCounts struct {
	expectedCount, missCount int
}

func (r recallCounts) getRecall() float64 {
	return 1 - float64(r.missCount)/float64(max(r.expectedCount, 1))
}

// checkApproximateSearch takes the rows that an exact search would have returned before the last hit.
func (c *checker) checkApproximateSearch(read *call, omitted []Row) {
	search, hits := &read.Request, read.Response.Rows
	if len(omitted) > 0 && len(hits) < search.TopK && search.MaxDistance == nil {
		c.report(RuleContent, read, "there are only %d hits for top_k %d, and key %q matches too", len(hits), search.TopK, omitted[0].Key)
	}
	expected := slices.SortedFunc(slices.Values(slices.Concat(hits, omitted)), compareHits)
	expected = expected[:min(len(expected), search.TopK)]
	c.recall.expectedCount += len(expected)
	for _, row := range expected {
		if !slices.Contains(omitted, row) {
			continue
		}
		if c.recall.missCount++; row.Distance == 0 {
			c.report(RuleFindable, read, "the vector of key %q with version %d does not find it", row.Key, row.Version)
		}
	}
}

func (c *checker) checkRecall() {
	if c.recall.expectedCount >= minNeighborCount && c.recall.getRecall() < minRecall {
		c.report(RuleRecall, c.calls[len(c.calls)-1], "the recall of %d neighbors is %.3f, expected at least %g", c.recall.expectedCount, c.recall.getRecall(), minRecall)
	}
}
