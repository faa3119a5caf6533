package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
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

func TestDefaultBudgetServesAndRetrains167MillionRowsIn64GiB(t *testing.T) {
	// The sizes of a row of 768 dimensions are those of journal/large-nodes.md.
	const (
		rowCount, deadEntryShare = 167e6, 0.1
		keyIndexBytes            = 17.5 * rowCount
		listBytes                = 116*rowCount + 268_349*1024
		servingBytes             = (1 + deadEntryShare) * listBytes
	)
	budget := newMemoryBudget(int64(node.ChooseMemoryLimit(metapb.RoleQuery, 64<<30)), int64(DefaultConfig().GrowingMemoryLimit))
	budget.shardCount.Store(22)
	budget.addKeyIndexBytes(1, keyIndexBytes)
	limit := float64(budget.getListLimit())
	require.Empty(t, budget.getInsertRefusal("query-0", 1))
	require.Less(t, max(liveindex.MemoryMargin*listBytes, servingBytes), liveindex.ServingMemoryShare*limit, "the lists are built, and not evicted")
	require.Less(t, servingBytes+liveindex.MemoryMargin*listBytes, limit, "their successors are built")
	require.Less(t, servingBytes+listBytes, limit, "their successors are not evicted")
	require.Less(t, budget.computeUtilization(2*listBytes), 1.0)
}

func TestListsTakeOverHalfOfTheMemoryOnlyIfEveryOtherUseFits(t *testing.T) {
	for machineMemory := node.ByteSize(16 << 20); machineMemory <= 1<<40; machineMemory += machineMemory / 4 {
		memoryLimit := int64(node.ChooseMemoryLimit(metapb.RoleQuery, machineMemory))
		require.GreaterOrEqual(t, int64(machineMemory)-memoryLimit, min(int64(machineMemory)*3/10, 6<<30))
		for _, keyIndexBytes := range []int64{0, memoryLimit / 10, memoryLimit / 2} {
			budget := newMemoryBudget(memoryLimit, int64(DefaultConfig().GrowingMemoryLimit))
			budget.addKeyIndexBytes(1, keyIndexBytes)
			indexBytes := keyIndexBytes + budget.getListLimit()
			if indexBytes == memoryLimit/2 {
				continue
			}
			require.Greater(t, memoryLimit, int64(4<<30))
			otherBytes := budget.growingLimit + budget.retainedLimit + budget.segmentLimit + budget.responseLimit + memoryLimit/16 + baseHeapBytes
			require.Less(t, indexBytes+keyIndexBytes/10+otherBytes, memoryLimit)
		}
	}
}
