package querynode

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// backlogRowCount rows take four times the spill threshold of newSmallMemoryFixture.
const backlogRowCount = 4096

var spillDiskFull = faults.Rule{Point: diskcache.FaultWriteSpill, Action: faults.NoSpace}

func newSmallMemoryFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.memoryLimit = 4 << 20
	return f
}

func (f *fixture) insertBacklog(shardIndex uint32) {
	for index := range backlogRowCount {
		f.insertRow(makeKey(shardIndex, index%3000), float32(index))
	}
}

func (f *fixture) requireGrowingMemoryBounded() {
	memory := f.node.memory
	require.LessOrEqual(f.t, memory.getGrowingBytes(), memory.growingLimit+2*int64(memory.getMaxChunkSize(testShardCount)))
}

func (f *fixture) waitForPause() {
	f.waitUntil("a subscription pauses", func() bool { return testutil.ToFloat64(f.node.metrics.pauses) > 0 })
}

func TestReplayOfBacklogSpills(t *testing.T) {
	f := newSmallMemoryFixture(t)
	f.insertBacklog(0)
	f.insertBacklog(1)
	f.startNode().requireCurrentRows()
	f.requireGrowingMemoryBounded()
	require.True(t, f.locateKey(makeKey(0, 1500)).IsSpilled)

	for shardIndex := range uint32(testShardCount) {
		f.sealShard(shardIndex)
		f.waitForHandoff(shardIndex)
	}
	f.requireCurrentRows()
	f.waitUntil("only the segments are mapped", func() bool { return f.node.cache.GetMappingCount() == testShardCount })
}

func TestLongScanDoesNotStopLogConsumption(t *testing.T) {
	f := newSmallMemoryFixture(t)
	f.insertBacklog(0)
	f.startNode().requireCurrentRows()
	f.waitUntil("spilling has caught up", func() bool { return f.node.memory.getGrowingBytes() <= f.node.memory.spillThreshold })
	view, _, isReadable := f.getShard(0).acquireView(nil)
	require.True(t, isReadable)
	defer view.Release()

	f.insertBacklog(0)
	f.requireCurrentRows()
	f.requireGrowingMemoryBounded()
	require.NoError(t, f.log.shards[0].CheckView(view))
}

func TestChunksOfAnOldViewCauseNoSpill(t *testing.T) {
	f := newFixture(t)
	f.config.GrowingMemoryLimit = 1 << 20
	f.startNode()
	memory := f.node.memory
	insertRows := func(shardIndex uint32) {
		for index := 0; f.getShard(shardIndex).getStatistics().ResidentBytes < memory.spillThreshold/4*3; index++ {
			if f.insertRow(makeKey(shardIndex, index), float32(index)); index%32 == 0 {
				f.requireCurrentRows()
			}
		}
	}
	insertRows(0)
	view, _, isReadable := f.getShard(0).acquireView(nil)
	require.True(t, isReadable)
	defer view.Release()
	f.sealShard(0)
	f.waitForHandoff(0)

	insertRows(1)
	f.waitUntil("a spill pass has started", func() bool { return memory.retainedBytes.Load() > 0 })
	require.Greater(t, memory.getGrowingBytes(), memory.growingLimit)
	require.Zero(t, f.getShard(1).getStatistics().SpilledBytes)
}

func TestFullSpillDiskPausesUntilSpaceReturns(t *testing.T) {
	f := newSmallMemoryFixture(t)
	f.faults.SetRules(spillDiskFull)
	f.insertBacklog(0)
	f.startNode().waitForPause()
	f.requireGrowingMemoryBounded()
	require.False(t, f.getShardStatus(0).IsFresh)
	f.faults.SetRules()
	f.requireCurrentRows()
}

func TestPausedShardRebuildsAtCheckpoint(t *testing.T) {
	f := newSmallMemoryFixture(t)
	f.faults.SetRules(spillDiskFull)
	f.insertBacklog(0)
	f.startNode().waitForPause()
	f.sealShard(0)
	f.insertRow(makeKey(0, 0), 1)
	f.requireCurrentRows()
}

func TestShardThatCannotLoadOrSpillIsDiscarded(t *testing.T) {
	f := newSmallMemoryFixture(t).startNode()
	f.insertRow(makeKey(0, 0), 1)
	f.requireCurrentRows()
	f.faults.SetRules(spillDiskFull, faults.Rule{Point: objectstore.FaultGet, Action: faults.Fail})
	f.sealShard(0)
	f.insertBacklog(0)
	f.insertRow(makeKey(1, 0), 1)
	f.waitUntil("the other shard continues", func() bool { return f.getShardStatus(1).Applied == 1 })
	require.False(t, f.getShard(0).isReadable())

	f.waitUntil("the discarded replica's subscription is closed", func() (isClosed bool) {
		f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped, isClosed = true, s.subscription == nil })
		return isClosed
	})
	f.faults.SetRules()
	f.waitForHandoff(0)
	require.False(t, f.getShard(0).isReadable(), "the new replica is behind views that were already served")
	f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = false })
	f.requireCurrentRows()
}

func TestHandoffsContinueWithFailingCacheDisk(t *testing.T) {
	f := newFixture(t).startNode()
	f.faults.SetRules(faults.Rule{Point: diskcache.FaultWriteSegment, Action: faults.Fail})
	f.insertRow(makeKey(0, 0), 1)
	f.sealShard(0)
	f.waitForHandoff(0)
	f.requireCurrentRows()
	require.Greater(t, f.node.cache.GetMemoryBytes(), f.manifests[0].Segments[0].Size)
}

func TestIndexLimitPausesSubscription(t *testing.T) {
	f := newFixture(t)
	f.memoryLimit = 64 << 10
	f.insertBacklog(0)
	f.sealShard(0)
	f.insertRow(makeKey(0, 0), 1)
	f.startNode().waitForPause()
	status := f.getShardStatus(0)
	require.EqualValues(t, backlogRowCount, status.Applied)
	require.Contains(t, status.LoadError, "--memory-limit")
}

func TestSealedDeletesEndAKeyIndexOverrun(t *testing.T) {
	const rowCount = 5000
	f := newFixture(t)
	f.memoryLimit = 64 << 10
	for index := range rowCount {
		f.insertRow(makeKey(0, index), 1)
	}
	f.sealShard(0)
	f.startNode().waitForHandoff(0)
	require.Error(t, f.node.memory.checkKeyIndexLimit(f.schema.Id))

	for index := range rowCount - 1 {
		f.deleteRow(makeKey(0, index))
	}
	f.sealShard(0)
	f.compactShard(0)
	f.waitUntil("both shards serve their heads", func() bool { return len(f.getCoveredShards(f.selectHeads(0))) == testShardCount })
	require.NoError(t, f.node.memory.checkKeyIndexLimit(f.schema.Id))
	require.EqualValues(t, 1, f.getShardStatus(0).LiveRowCount)
}
