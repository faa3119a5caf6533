package postings_test

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

func TestDroppingBlocksSavesMemoryAndChangesNoResult(t *testing.T) {
	t.Parallel()
	c := newDriftedCorpus(t, 768, 30_000, 100)
	var smallerCount, rescannedCount int
	// With a bound on the distance, a search of the topic scans all blocks of its lists.
	bounded := c.newWorkload(t, 30, 10, "")
	for index := range bounded.queries {
		bounded.queries[index].MaxDistance = new(float32(2))
	}
	for _, w := range []workload{bounded, c.newWorkload(t, 30, 10, ""), c.newWorkload(t, 30, 200, ""), c.newWorkload(t, 30, 10, "attributes.random < 0.1")} {
		for index, query := range w.queries {
			query.TargetRecall = 0.95
			unlimited, limited := c.lists.NewSearcher(c.space.ComputeDistances), c.lists.NewSearcher(c.space.ComputeDistances)
			unlimited.SetMaxBlockCount(math.MaxInt)
			limited.SetMaxBlockCount(32 << (index % 6))
			expected, err := unlimited.Search(t.Context(), c.slots, &query)
			require.NoError(t, err)
			actual, err := limited.Search(t.Context(), c.slots, &query)
			require.NoError(t, err)
			require.Equal(t, copyHits(expected.Hits), copyHits(actual.Hits))
			require.Equal(t, unlimited.GetExtent(), limited.GetExtent())
			if actual.ScannedRowCount > expected.ScannedRowCount {
				rescannedCount++
			} else if limited.GetByteCount() < unlimited.GetByteCount()*3/4 {
				smallerCount++
			}
		}
	}
	require.Positive(t, smallerCount)
	require.Positive(t, rescannedCount)
}

func TestCanceledSearchStopsWithinAScan(t *testing.T) {
	t.Parallel()
	c := newDriftedCorpus(t, 64, 30_000, 100)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	query, yieldCount := c.newWorkload(t, 1, 10, "").queries[0], 0
	query.Extent = &postings.Extent{ProbeCount: c.codebook.ListCount() / 3}
	query.Yield = func() {
		yieldCount++
		cancel()
	}
	_, err := c.searcher.Search(ctx, c.slots, &query)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, yieldCount)
}

// Without rows of the topic, its searches scan all blocks of their lists.
func TestDroppingBlocksSavesMemoryWithoutABoundOnTheDistance(t *testing.T) {
	t.Parallel()
	c, smallerCount := newDriftedCorpus(t, 768, 30_000, 0), 0
	for index, query := range c.newWorkload(t, 30, 10, "").queries {
		query.TargetRecall = 0.95
		unlimited, limited := c.lists.NewSearcher(c.space.ComputeDistances), c.lists.NewSearcher(c.space.ComputeDistances)
		unlimited.SetMaxBlockCount(math.MaxInt)
		limited.SetMaxBlockCount(32 << (index % 6))
		expected, err := unlimited.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		actual, err := limited.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		require.Equal(t, copyHits(expected.Hits), copyHits(actual.Hits))
		if actual.ScannedRowCount <= expected.ScannedRowCount && limited.GetByteCount() < unlimited.GetByteCount()*3/4 {
			smallerCount++
		}
	}
	require.Positive(t, smallerCount)
}
