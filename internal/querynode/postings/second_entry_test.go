package postings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

func TestSecondEntriesReachTheRecallWithFewerLists(t *testing.T) {
	t.Parallel()
	var probeCounts []int
	for _, hasSecondEntries := range []bool{false, true} {
		c := newCorpusWithEntries(t, synthetic.New(1, recallSpace.Dimension), recallSpace, recallRowCount, recallRowCount, hasSecondEntries)
		w := c.newWorkload(t, recallQueryCount, 10, "")
		probeCounts = append(probeCounts, c.requireRecall(t, w, defaultTarget, 1, "unfiltered").probeCount)
		c.requireRecall(t, w, defaultTarget, 8, "unfiltered")
		require.GreaterOrEqual(t, postings.EstimateSecondEntryByteCount(recallSpace.Dimension, c.codebook.ListCount(), recallRowCount), postings.EstimateByteCount(c.codebook, recallRowCount))
	}
	require.Less(t, probeCounts[1], probeCounts[0]*3/4)
}

func TestRecallHoldsWithSecondEntriesAndFilters(t *testing.T) {
	t.Parallel()
	c := newCorpusWithEntries(t, newClusteredSet(), recallSpace, recallRowCount, recallRowCount, true)
	for _, expression := range []string{"attributes.topic < 10", "attributes.random < 0.03"} {
		for _, topK := range []int{10, 100} {
			c.requireRecall(t, c.newWorkload(t, recallQueryCount, topK, expression), defaultTarget, 1, expression)
		}
	}
}
