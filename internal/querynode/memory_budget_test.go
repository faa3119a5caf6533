package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentRecordsExceedGrowingLimitByAtMostOne(t *testing.T) {
	budget := newMemoryBudget(1<<30, 1<<20)
	recordSize := budget.growingLimit * 2 / 3
	require.True(t, budget.tryReserve(1, recordSize))
	require.True(t, budget.tryReserve(1, recordSize))
	require.False(t, budget.tryReserve(1, 1))
	require.False(t, budget.canApplyRecord(1))

	budget.releaseReservation(recordSize)
	require.True(t, budget.canApplyRecord(1))
	require.True(t, budget.tryReserve(1, 10*budget.growingLimit), "a record above the limit must not wait for ever")
}

func TestKeyIndexMemoryRefusesAndPausesOnlyLargeCollections(t *testing.T) {
	const large, small = 1, 2
	budget := newMemoryBudget(1800, 1<<20)
	budget.addKeyIndexBytes(small, 1)
	budget.addKeyIndexBytes(large, 790)
	require.Empty(t, budget.getInsertRefusal("query-0", large))

	budget.addKeyIndexBytes(large, 20)
	require.Contains(t, budget.getInsertRefusal("query-0", large), "query-0")
	require.Empty(t, budget.getInsertRefusal("query-0", small))
	budget.addKeyIndexBytes(large, 100)
	require.True(t, budget.canApplyRecord(large), "rows that were accepted before the refusal are applied")

	budget.addKeyIndexBytes(large, 100)
	require.False(t, budget.canApplyRecord(large))
	require.True(t, budget.canApplyRecord(small))
	require.NoError(t, budget.checkKeyIndexLimit(small))

	budget.addKeyIndexBytes(large, -1010)
	require.Empty(t, budget.getInsertRefusal("query-0", large))
	require.NotContains(t, budget.collectionKeyIndexBytes, uint64(large))
}

func TestManyShardsLowerTheInsertLimitButPauseNothing(t *testing.T) {
	budget := newMemoryBudget(1<<30, 1<<20)
	budget.addKeyIndexBytes(1, 400<<20)
	budget.shardCount.Store(4096)
	require.Empty(t, budget.getInsertRefusal("query-0", 1))
	budget.shardCount.Store(30_000)
	require.NotEmpty(t, budget.getInsertRefusal("query-0", 1))
	require.True(t, budget.canApplyRecord(1))
}
