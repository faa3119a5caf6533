package flushnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

func TestBudgetReservesAShareForEachShard(t *testing.T) {
	budget := newMemoryBudget(8000)
	budget.setShardCount(10)
	budget.addUsage(5999)
	require.Empty(t, budget.pressure)
	budget.addUsage(1000)
	require.Len(t, budget.pressure, 1)
	require.True(t, budget.admitRecord(6999))

	budget.addUsage(1)
	require.False(t, budget.admitRecord(100))
	require.True(t, budget.admitRecord(99))
	budget.addUsage(1000)
	require.False(t, budget.admitRecord(0))
}

func TestBudgetWakesPausedShardsWhenTheyMayRead(t *testing.T) {
	budget := newMemoryBudget(8000)
	budget.setShardCount(10)
	budget.addUsage(8000)
	small, large := wait.NewSignal(), wait.NewSignal()
	require.False(t, budget.admitResume(0, small))
	require.False(t, budget.admitResume(500, large))

	budget.addUsage(-2000)
	require.Len(t, small, 1)
	require.Empty(t, large)
	budget.addUsage(-1)
	require.Len(t, large, 1)
	require.True(t, budget.admitResume(500, large))
}

func TestLargestBuffersSealFirst(t *testing.T) {
	buffers := []unsealedBuffer{{size: 30}, {size: 10}, {size: 50}, {size: 20}}
	require.Empty(t, selectBuffersToSeal(buffers, 110))
	require.Equal(t, []unsealedBuffer{{size: 30}, {size: 50}}, selectBuffersToSeal(buffers, 59))
}
