package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// hedgeFixture is a service without sockets, on the fake clock of synctest.
type hedgeFixture struct {
	*fakeCluster
	t       *testing.T
	service *service
}

func runHedgeTest(t *testing.T, run func(*testing.T, hedgeFixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		api := newTestService(cluster, defaultMaxInFlightBytes)
		createTestCollection(t, api)
		_, err := api.Insert(t.Context(), buildInsertRequest(100))
		require.NoError(t, err)
		run(t, hedgeFixture{cluster, t, api})
		time.Sleep(2 * probeTimeout) // Lets the last probes end.
	})
}

// measureCount checks that a count covers each shard once, and returns its duration.
func (f hedgeFixture) measureCount() time.Duration {
	startTime := time.Now()
	response, err := f.service.Count(f.t.Context(), &veclogv1.CountRequest{Collection: "items"})
	require.NoError(f.t, err)
	require.EqualValues(f.t, 100, response.RowCount)
	return time.Since(startTime)
}

func delayCalls(getDelay func(nodeName string, isProbe bool) time.Duration) fakeFaults {
	return fakeFaults{interceptCall: func(ctx context.Context, nodeName string, request any) error {
		return wait.Sleep(ctx, getDelay(nodeName, len(request.(*querypb.CountRequest).Selection.Shards) == 0))
	}}
}

func TestPausedNodeDelaysOnlyFirstRead(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		var isResumed, isUsedAgain atomic.Bool
		fixture.setFaults(delayCalls(func(nodeName string, isProbe bool) time.Duration {
			if nodeName == "query-0" && !isResumed.Load() {
				return time.Hour
			}
			isUsedAgain.CompareAndSwap(false, nodeName == "query-0" && !isProbe)
			return time.Millisecond
		}))
		require.Less(t, fixture.measureCount(), 150*time.Millisecond)
		for range 3000 {
			require.Equal(t, time.Millisecond, fixture.measureCount())
		}
		isResumed.Store(true)
		for range 1100 {
			fixture.measureCount()
		}
		require.True(t, isUsedAgain.Load())
	})
}

func TestBusyNodesCauseFewHedges(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		const readCount = 200
		countHedges := func(scanDurations map[string]time.Duration) float64 {
			fixture.setFaults(delayCalls(func(nodeName string, isProbe bool) time.Duration {
				if isProbe {
					return 50 * time.Millisecond
				}
				return scanDurations[nodeName]
			}))
			for range readCount {
				fixture.measureCount()
			}
			return testutil.ToFloat64(fixture.service.metrics.hedges)
		}
		require.Zero(t, countHedges(map[string]time.Duration{"query-0": time.Second, "query-1": 3 * time.Second}))
		require.InDelta(t, maxHedgeBurst+readCount/readsPerHedge, countHedges(map[string]time.Duration{"query-1": time.Second}), 1)
	})
}

func TestSuspectServesWhenOtherReplicaIsStale(t *testing.T) {
	runHedgeTest(t, func(_ *testing.T, fixture hedgeFixture) {
		faults := delayCalls(func(nodeName string, _ bool) time.Duration {
			return map[string]time.Duration{"query-0": 2 * probeTimeout}[nodeName]
		})
		faults.isStale = func(nodeName string, _ uint32) bool { return nodeName == "query-1" }
		fixture.setFaults(faults)
		for range 3 {
			fixture.measureCount()
		}
	})
}

// TestTrackerCoversEachShardOnce runs random failures, hedges and partial responses, and then requires progress.
func TestTrackerCoversEachShardOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeNames := rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"a", "b", "c", "d"}), 1, 3, rapid.ID)
		placement := &metapb.Placement{}
		for range testShardCount {
			placement.Shards = append(placement.Shards, &metapb.ShardPlacement{QueryNodes: nodeNames.Draw(t, "replicas")})
		}
		routes := buildRouteTable(placement, testShardCount)
		tracker := newCoverageTracker(listIndexes(testShardCount), make([]uint64, testShardCount))
		var covered []uint32
		answerCall := func(call *replicaCall, shards []uint32) {
			require.True(t, tracker.removeCall(call))
			_, err := tracker.acceptCoverage(call, &querypb.Coverage{Shards: shards, AppliedPositions: make([]uint64, len(shards))}, time.Time{})
			require.Equal(t, len(shards) > 0, err == nil)
			covered = append(covered, shards...)
		}
		for step := 0; step < 30 && tracker.uncoveredCount > 0; step++ {
			tracker.planCalls(routes, nodeNames.Draw(t, "suspects")[1:], time.Time{})
			call := tracker.activeCalls[rapid.IntRange(0, len(tracker.activeCalls)-1).Draw(t, "call")]
			if !call.isOverdue && rapid.Bool().Draw(t, "isOverdue") {
				tracker.markOverdue(call)
			} else {
				answerCall(call, slices.DeleteFunc(slices.Clone(call.shards), func(uint32) bool { return rapid.Bool().Draw(t, "isStale") }))
			}
		}
		for tracker.uncoveredCount > 0 {
			tracker.planCalls(routes, nil, time.Time{})
			answerCall(tracker.activeCalls[0], tracker.activeCalls[0].shards)
		}
		require.ElementsMatch(t, tracker.shards, covered)
	})
}

func TestTrackerRejectsInvalidCoverage(t *testing.T) {
	tracker, call := newCoverageTracker([]uint32{0, 1}, []uint64{0, 5, 0}), &replicaCall{shards: []uint32{0, 1}}
	for _, coverage := range []*querypb.Coverage{
		{Shards: []uint32{0, 0}, AppliedPositions: []uint64{9, 9}},
		{Shards: []uint32{0, 2}, AppliedPositions: []uint64{9, 9}},
		{Shards: []uint32{0, 1}, AppliedPositions: []uint64{9, 4}},
		{Shards: []uint32{0}},
	} {
		_, err := tracker.acceptCoverage(call, coverage, time.Time{})
		require.Error(t, err)
		require.Equal(t, call.shards, tracker.listUncovered(call.shards))
	}
}
