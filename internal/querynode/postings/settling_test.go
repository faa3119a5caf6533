package postings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

func TestSettlingOfAnExtensionChangesNoResult(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	for step := range 12 {
		m.writeRows(step % modelShardCount)
	}
	m.changeExtensions(1, true)
	views, slots := m.acquireViews()
	defer replica.ReleaseAll(views)
	queries := make([]postings.Query, 300)
	for index := range queries {
		queries[index] = postings.Query{Vector: m.drawVector(), TopK: 10, TargetRecall: 0.01, MaxCandidateCount: 1 << 30}
	}
	runSearches := func() (results [][]keyedHit) {
		for _, query := range queries {
			hits, _ := m.searchLists(m.lists, slots, query)
			results = append(results, hits)
		}
		return results
	}
	unsettled := runSearches()
	require.NoError(t, m.lists.RemoveRows(t.Context(), m.moveRows(m.listUnsettledRows(), false), parallel.Workers{}))
	require.NoError(t, m.lists.FinishSettling(t.Context(), parallel.Workers{}))
	settled := runSearches()
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		for index := range settled {
			require.Equal(t, unsettled[index], settled[index], "query %d", index)
		}
	})
}
