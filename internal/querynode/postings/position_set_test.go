package postings_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

func TestPrefilteredSearchReadsOnlySelectedRowsAndKeepsTheResult(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, recallRowCount, recallRowCount)
	const expression = "attributes.random < 0.02"
	for _, query := range c.newWorkload(t, 20, 10, expression).queries {
		query.TargetRecall, query.MaxCandidateCount = defaultTarget, 1000
		expected, err := c.searcher.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		expectedHits := slices.Clone(expected.Hits)

		query.Signatures = nil
		_, err = c.searcher.Search(t.Context(), c.slots, &query)
		require.ErrorIs(t, err, postings.ErrTooManyRejections)

		query.IsPrefiltered = true
		views, selectionCount := slices.Clone(c.slots), 0
		query.SelectRows = func() error {
			selectionCount++
			for slot, shard := range views {
				views[slot].SelectedRows = postings.NewPositionSet(shard.View.LiveRowCount())
				for row := range shard.View.IterateLiveRows(0, shard.MaxPosition) {
					if query.Accept(row) {
						views[slot].SelectedRows.AddPosition(row.GetPosition())
					}
				}
			}
			return nil
		}
		actual, err := c.searcher.Search(t.Context(), views, &query)
		require.NoError(t, err)
		require.True(t, slices.Equal(expectedHits, actual.Hits))
		require.Equal(t, expected.ProbeCount, actual.ProbeCount)
		require.Equal(t, 1, selectionCount)
		require.Less(t, actual.RejectedRowCount, 2*query.MaxCandidateCount)
	}
}

func TestPrefilteredSearchSelectsAmongLittleMoreThanItsScannedRows(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, recallRowCount, recallRowCount)
	for _, expression := range []string{"attributes.random < 0.05", "attributes.random < 0.002"} {
		for _, query := range c.newWorkload(t, 20, 10, expression).queries {
			query.TargetRecall, query.Signatures, query.MaxCandidateCount = defaultTarget, nil, recallRowCount
			expected, err := c.searcher.Search(t.Context(), c.slots, &query)
			require.NoError(t, err)
			expectedHits := slices.Clone(expected.Hits)

			views, selectionCount, testedCount := slices.Clone(c.slots), 0, 0
			for slot, shard := range views {
				views[slot].ScannedRows = postings.NewPositionSet(shard.View.LiveRowCount())
			}
			query.IsPrefiltered, query.SelectScannedRows = true, func() error {
				selectionCount, testedCount = selectionCount+1, 0
				for slot, shard := range views {
					views[slot].SelectedRows = postings.NewPositionSet(shard.View.LiveRowCount())
					for row := range shard.View.IterateLiveRows(0, shard.MaxPosition) {
						isScanned := shard.ScannedRows.MayContain(row.GetPosition())
						if isScanned {
							testedCount++
						}
						if !isScanned || query.Accept(row) {
							views[slot].SelectedRows.AddPosition(row.GetPosition())
						}
					}
				}
				return nil
			}
			actual, err := c.searcher.Search(t.Context(), views, &query)
			require.NoError(t, err)
			require.True(t, slices.Equal(expectedHits, actual.Hits))
			require.Zero(t, actual.RejectedRowCount, "a scanned row was not passed to SelectScannedRows")
			require.LessOrEqual(t, selectionCount, 9)
			require.Less(t, testedCount, 2*expected.ScannedRowCount)
		}
	}
}
