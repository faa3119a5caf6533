package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentRecordsExceedGrowingLimitByAtMostOne(t *testing.T) {
	budget := newMemoryBudget(1<<30, 1<<20)
	recordSize := budget.growingLimit * 2 / 3
	require.True(t, budget.tryReserve(recordSize))
	require.True(t, budget.tryReserve(recordSize))
	require.False(t, budget.tryReserve(1))
	require.False(t, budget.canApplyRecord())

	budget.releaseReservation(recordSize)
	require.True(t, budget.canApplyRecord())
	require.True(t, budget.tryReserve(10*budget.growingLimit), "a record above the limit must not wait for ever")
}
