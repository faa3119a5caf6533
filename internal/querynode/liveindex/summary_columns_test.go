package liveindex

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

func TestOnlySelectiveAndExcessSearchesWaitForANewColumn(t *testing.T) {
	compiled, err := filter.Compile("attributes.rank < 5")
	require.NoError(t, err)
	query := postings.Query{TopK: 10, Summaries: compiled.GetSelector().NewSummaryFilter()}
	synctest.Test(t, func(t *testing.T) {
		c := &Collection{Node: &Node{unsummarizedSlots: make(chan struct{}, 1)}}
		g := &generation{ctx: t.Context(), summariesRequested: wait.NewSignal()}
		building := &summaryProgress{0, make(chan struct{})}
		g.summaryProgress.Store(building)
		c.serving.Store(g)
		// Each attempt reports whether it is limited, and then returns the next of outcomes.
		attempts, outcomes, results := make(chan bool, 10), make(chan error), make(chan error, 10)
		startSearch := func() {
			go func() {
				results <- c.RunWithSummaries(t.Context(), query, func(attempt postings.Query) error {
					attempts <- attempt.MaxFilteredRowCount > 0
					return <-outcomes
				})
			}()
			synctest.Wait()
		}
		startSearch()
		startSearch()
		require.Len(t, attempts, 1)
		require.True(t, <-attempts)
		outcomes <- nil
		require.NoError(t, <-results)

		require.True(t, <-attempts)
		outcomes <- errNeedsSummaries
		synctest.Wait()
		require.Empty(t, attempts)
		require.Empty(t, c.unsummarizedSlots)
		g.summaryProgress.Store(&summaryProgress{version: 1})
		close(building.superseded)
		require.False(t, <-attempts)
		outcomes <- nil
		require.NoError(t, <-results)
	})
}
