package termindex

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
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

func TestMemtablesOfManyColumnsStayWithinTheMemoryLimit(t *testing.T) {
	const memoryLimit = 256 << 10
	f := newFixture(t, 2, func(n *Node) { n.MemoryLimit = memoryLimit })
	for index := range MaxColumnCount {
		f.requireIndexed(fmt.Sprintf("attributes.a%d < 100", index))
	}
	for row := range 500 {
		values := map[string]any{}
		for index := range MaxColumnCount {
			values[fmt.Sprint("a", index)] = row
		}
		f.writeRows(f.shards[row%2], f.newRow(fmt.Sprint(row), values))
		for _, target := range f.collection.getColumns()[:row%MaxColumnCount] {
			target.addDeferredRows()
		}
		require.Less(t, f.node.memoryByteCount.Load(), int64(2*memoryLimit))
	}
	_, err := f.checkCurrentLookup("attributes.a7 < 400")
	require.NoError(t, err)
	f.requireIndexed("attributes.a7 < 400")

	f.collection.maintainColumns(time.Now().Add(time.Second))
	f.waitUntilIdle()
	require.Zero(t, f.node.memtableByteCount.Load(), "young memtables are flushed while memory is short")
}

func TestColumnsCountAsBuiltDespiteFewSkippedRows(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.setTextIndex(testTextIndex)
	f.writeColors(0, 10, "red")
	f.requireIndexed(colorFilter)
	f.waitUntilIdle()

	// Other columns fill the memtables, and the builds do not keep up with the writes.
	f.node.memtableByteCount.Add(f.node.MemoryLimit)
	defer f.node.memtableByteCount.Add(-f.node.MemoryLimit)
	f.faults.SetRules(faults.Rule{Point: FaultWriteFile, Action: faults.Hang})
	defer f.faults.SetRules()
	const applied = 10 + MaxToleratedRowCount
	f.writeColors(10, applied, "red")
	f.lookUp(colorFilter).Release()
	require.Equal(t, testTextIndex.Id, f.collection.GetBuiltTextIndexID(0, applied))
	require.False(t, f.collection.LacksTerms(0, applied))

	f.writeColors(applied, applied+1, "red")
	require.Zero(t, f.collection.GetBuiltTextIndexID(0, applied+1))
	require.True(t, f.collection.LacksTerms(0, applied+1))
}
