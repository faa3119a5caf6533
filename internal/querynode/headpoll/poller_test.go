package headpoll

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const manyCollectionCount = 1000

var callFailures = map[string]func(context.Context) error{"timeouts": timeOutCall, "refused connections": refuseCall}

func (f *fixture) failAllNodes(failCall func(context.Context) error) {
	f.runLocked(func() {
		for index := range uint32(logNodeCount) {
			f.failures[getNodeName(index)] = failCall
		}
	})
}

func TestOutageMakesNoIdleCollectionBusy(t *testing.T) {
	for name, failCall := range callFailures {
		t.Run(name, func(t *testing.T) {
			runFixture(t, manyCollectionCount, func(t *testing.T, f *fixture) {
				f.failAllNodes(failCall)
				f.advanceClock(5 * time.Second)
				require.Zero(t, f.readCount)
				require.LessOrEqual(t, f.maximumRunningCallCount, logNodeCount*maxConfirmationsInFlight)
				require.Equal(t, len(f.shards), f.countStaleShards())
				require.Greater(t, f.lag, 4*time.Second)
				wakeCount := f.getShard(0).wakeCount

				f.failAllNodes(nil)
				f.advanceClock(callTimeout + confirmationInterval)
				require.Zero(t, f.readCount)
				f.requireIdle()
				require.Equal(t, wakeCount+1, f.getShard(0).wakeCount, "only the renewal of a stale proof wakes readers")
			})
		})
	}
}

func TestElectionOfAllLeadersCostsBoundedReads(t *testing.T) {
	runFixture(t, manyCollectionCount, func(t *testing.T, f *fixture) {
		// At this latency, one pass over the collections outlasts the timeout of a call.
		f.runLocked(func() { f.latency = 150 * time.Millisecond })
		f.electLeaders(func(groupIndex uint32) string { return getNodeName(groupIndex + 1) })
		f.advanceClock(6 * time.Second)
		require.LessOrEqual(t, f.maximumRunningCallCount, logNodeCount*(maxReadsInFlight+maxConfirmationsInFlight))
		require.LessOrEqual(t, f.readCount, 3*logNodeCount*manyCollectionCount)
		f.requireIdle()
	})
}

func TestUnreachableLeaderOfBusyCollectionsGetsOneReadForEachPoll(t *testing.T) {
	for name, failCall := range callFailures {
		t.Run(name, func(t *testing.T) {
			runFixture(t, manyCollectionCount, func(t *testing.T, f *fixture) {
				f.runLocked(func() { f.failures["log-0"] = failCall })
				f.electLeaders(getNodeName)
				f.advanceClock(callTimeout + time.Second)
				f.advanceClock(3 * time.Second)
				require.LessOrEqual(t, f.readCount, int(3*time.Second/ReadInterval))
				require.Equal(t, len(f.shards)/logNodeCount, f.countStaleShards(), "the other log nodes' shards stay fresh")

				f.failAllNodes(nil)
				f.advanceClock(time.Second)
				f.requireIdle()
			})
		})
	}
}

func TestNewLeaderIsAskedAtOnce(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		f.runLocked(func() { f.failures["log-0"] = timeOutCall })
		f.advanceClock(time.Second + ReadInterval/4)
		require.Equal(t, shardCount/logNodeCount, f.countStaleShards())
		f.electLeaders(func(uint32) string { return "log-1" })
		f.advanceClock(2 * retryDelay)
		require.Zero(t, f.countStaleShards())
	})
}

func TestGroupWithoutAQuorumBacksOffAndDelaysNoOther(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		f.runLocked(func() { f.getShard(0).lacksQuorum = true })
		for range 100 {
			f.advanceClock(ReadInterval)
			require.LessOrEqual(t, f.countStaleShards(), 1)
		}
		f.advanceClock(5 * maxBackoff)
		require.LessOrEqual(t, f.readCount, 5)
		require.Equal(t, 1, f.countStaleShards())

		f.runLocked(func() { f.getShard(0).lacksQuorum = false })
		f.advanceClock(maxBackoff + 3*ReadInterval)
		f.requireIdle()
	})
}

func TestShardIsNotFreshUntilItHasAppliedAWrite(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		writeTime := f.readClock()
		f.runLocked(func() { f.getShard(0).head++ })
		f.advanceClock(3 * time.Second)
		require.LessOrEqual(t, f.getShard(0).GetProgress().FreshTime, writeTime)
		require.Equal(t, 1, f.countStaleShards())

		f.runLocked(func() { f.getShard(0).applied++ })
		f.advanceClock(3 * ReadInterval)
		f.requireIdle()
	})
}

func TestShardsStayFreshOverASlowLink(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		f.runLocked(func() { f.latency = 600 * time.Millisecond })
		writeShard := func() {
			f.getShard(0).head++
			f.getShard(0).applied++
		}
		// The first write of an idle group takes two round trips: one outdates its proof, and the other reads its heads.
		for step := range 200 {
			f.runLocked(writeShard)
			if f.advanceClock(25 * time.Millisecond); step >= 60 {
				require.Zero(t, f.countStaleShards())
			}
		}
	})
}

func TestInsertRefusalReachesTheLeadersOfAnIdleCollection(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		f.runLocked(func() { f.insertRefusal = "the key index is full" })
		f.advanceClock(time.Second)
		require.Equal(t, logNodeCount*int(time.Second/ReadInterval), f.refusalCount)
		f.runLocked(func() { f.insertRefusal = "" })
		f.requireIdle()
	})
}
