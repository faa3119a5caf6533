package postings_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestSearchOfANewTopicScansOnlyItsBlocks(t *testing.T) {
	t.Parallel()
	const dimension, trainedRowCount, driftedRowCount, queryCount = 768, 60_000, 400, 200
	for _, metric := range []vector.Metric{vector.Cosine, vector.Dot} {
		set, space := driftingSet{synthetic.New(1, dimension), trainedRowCount}, vector.Space{Dimension: dimension, Metric: metric}
		c := newCorpusWithCodebook(t, set, space, trainCodebook(t, set, space, 20_000), trainedRowCount+driftedRowCount)
		w := c.newWorkload(t, queryCount, 10, "")
		var totals searchTotals
		for range queryCount {
			c.runSearch(t, w, defaultTarget, &totals)
		}
		t.Logf("%v: recall %.3f, %d entries", metric, totals.getRecall(), totals.scannedCount/queryCount)
		require.Less(t, totals.scannedCount/queryCount, trainedRowCount/4, metric)
		for _, nodeCount := range []int{1, 3} {
			c.requireRecall(t, w, defaultTarget, nodeCount, fmt.Sprint("new topic, ", metric))
		}

		// The keys of the topic are key-60000 to key-60399.
		for _, expression := range []string{"attributes.random < 0.5", `!key.matches("^key-60...$")`, `key.matches("^key-(6000|1...).$")`} {
			c.requireRecall(t, c.newWorkload(t, queryCount/2, 20, expression), defaultTarget, 1, expression)
		}

		few := c.newWorkload(t, 1, 10, `key.matches("^key-(600[0-4].|1.)$")`)
		query := few.queries[0]
		query.TargetRecall = defaultTarget
		result, err := c.searcher.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		require.True(t, result.IsExact)

		query = w.queries[0]
		query.TargetRecall = defaultTarget
		first, err := c.searcher.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		require.True(t, c.searcher.HasSkippedBlocks())
		// The second stage adds the other blocks, and the third starts again with all.
		for _, topK := range []int{2 * driftedRowCount, 3 * driftedRowCount} {
			query.TopK = topK
			deeper, err := c.searcher.Deepen(t.Context(), &query)
			require.NoError(t, err)
			require.Equal(t, topK == 2*driftedRowCount, c.searcher.HasSkippedBlocks())
			require.Len(t, deeper.Hits, topK)
			require.Greater(t, deeper.ProbeCount, first.ProbeCount)
		}
	}
}

// A query far from all rows has a long tail too. With over a 32nd of the entries in marked blocks, an attempt is not cheap.
func TestRemoteQueryMakesNoCostlyAttemptOnTheDriftedBlocks(t *testing.T) {
	t.Parallel()
	const dimension, trainedRowCount = 768, 30_000
	c := newDriftedCorpus(t, dimension, trainedRowCount, 1000)
	for index := range uint64(10) {
		remote := postings.Query{Vector: make([]float32, dimension), TopK: 10, TargetRecall: defaultTarget, MaxCandidateCount: trainedRowCount}
		addNoise(remote.Vector, 1, index, 1/math.Sqrt(dimension))
		result, err := c.searcher.Search(t.Context(), c.slots, &remote)
		require.NoError(t, err)
		require.Equal(t, c.searcher.GetExtent().ProbeCount, result.ProbeCount, "query %d", index)
	}
}

func TestSearchWithFewMatchesInANewTopicStopsEarlyAmongTheOtherRows(t *testing.T) {
	t.Parallel()
	c := newDriftedCorpus(t, 768, 30_000, 50)
	// The topic has about 15 matches, so the tenth is not far nearer than the other rows.
	w := c.newWorkload(t, 100, 10, "attributes.random < 0.3")
	// A search that may have to be exact scans all blocks instead.
	var allBlockTotals, otherBlockTotals searchTotals
	for index := range w.queries {
		c.runSearch(t, w, defaultTarget, &allBlockTotals)
		w.queries[index].HasManyMatches = true
		c.runSearch(t, w, defaultTarget, &otherBlockTotals)
	}
	t.Logf("%d entries, and %d in all blocks", otherBlockTotals.scannedCount, allBlockTotals.scannedCount)
	require.Less(t, otherBlockTotals.scannedCount, allBlockTotals.scannedCount/2)
	c.requireRecall(t, w, defaultTarget, 1, "few matches in the topic")
}
