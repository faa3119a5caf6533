package termindex

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

func TestDeferredRowsOutlastASlowHolderAndNeedNoLookup(t *testing.T) {
	f := newFixture(t, 3, func(n *Node) { n.MemoryLimit = 1 << 30 })
	f.writeColors(0, 100, "blue")
	f.requireIndexed(colorFilter)
	f.waitUntilIdle()
	held := f.getColumn("color", termquery.KindValues)
	held.lock()
	// This would deadlock at the lowest limit.
	f.writeColors(0, 2*minDeferredByteLimit/deferredRowOverhead, strings.Repeat("red", 10))
	held.unlock()
	require.Eventually(t, func() bool { return held.lastDeferred.Load() == nil }, time.Minute, time.Millisecond)
	isComplete, err := f.checkCurrentLookup(colorFilter)
	require.NoError(t, err)
	require.True(t, isComplete)
}

func TestNextMemtableIsAllocatedAheadWhileRowsArriveAndMemorySuffices(t *testing.T) {
	f := newFixture(t, 1, useSmallFiles)
	f.requireIndexed(colorFilter)
	target := f.getColumn("color", termquery.KindValues)
	fillMemtable := func() (spare, active *termTable) {
		f.writeColors(0, f.node.memtableRowCount+1, "red")
		f.waitUntilIdle()
		target.lock()
		defer target.unlock()
		return target.spareTable, target.memtables[0].termTable
	}
	spare, _ := fillMemtable()
	require.NotNil(t, spare)
	nextSpare, active := fillMemtable()
	require.Same(t, spare, active)
	require.NotNil(t, nextSpare)
	require.Equal(t, active.getAllocatedByteCount()+nextSpare.getAllocatedByteCount(), f.node.memoryByteCount.Load())
	f.requireIndexed(colorFilter)

	f.collection.maintainColumns(time.Now().Add(2 * maxMemtableAge))
	f.waitUntilIdle()
	require.Zero(t, f.node.memoryByteCount.Load(), "an idle column keeps no spare table")

	f.collection.addMemoryBytes(f.node.MemoryLimit / 4)
	defer f.collection.addMemoryBytes(-f.node.MemoryLimit / 4)
	spare, _ = fillMemtable()
	require.Nil(t, spare)
}
