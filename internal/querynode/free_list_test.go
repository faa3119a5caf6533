package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFreeListFitsTheMemoryLimit(t *testing.T) {
	const memoryLimit = 64 << 20
	budget := newMemoryBudget(memoryLimit, memoryLimit)
	for index := range 400 {
		budget.allocator.Free(budget.allocator.Allocate(minMappedChunkSize + index<<12))
	}
	require.Positive(t, budget.allocator.freeBytes)
	require.LessOrEqual(t, budget.heapLimit+budget.growingLimit+int64(budget.allocator.freeBytes), int64(memoryLimit))
}
