package postings_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

func TestPrefilteredSearchReadsOnlySelectedRowsAndKeepsTheResult(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, recallRowCount, recallRowCount)
	const expression = "attributes.random < 0.02"
	cache := attributeindex.NewCache(1 << 30)
	for slot := range c.slots {
		c.slots[slot].SelectedRows = postings.SelectPositions(t.Context(), c.slots[slot].View, compileFilter(t, expression).GetSelector(), cache, func() {})
	}
	for _, query := range c.newWorkload(t, 20, 10, expression).queries {
		query.TargetRecall, query.MaxCandidateCount = defaultTarget, 1000
		expected, err := c.searcher.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		expectedHits := slices.Clone(expected.Hits)

		query.Signatures = nil
		_, err = c.searcher.Search(t.Context(), c.slots, &query)
		require.ErrorIs(t, err, postings.ErrTooManyRejections)

		acceptRow, evaluationCount := query.Accept, 0
		query.IsPrefiltered, query.Accept = true, func(row replica.StoredRow) bool { evaluationCount++; return acceptRow(row) }
		actual, err := c.searcher.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		require.True(t, slices.Equal(expectedHits, actual.Hits))
		require.Equal(t, expected.ProbeCount, actual.ProbeCount)
		require.Less(t, evaluationCount, recallRowCount/20)
	}
}
