package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// TestTrackerCoversEachShardOnce runs random failures, hedges and partial responses, and then requires progress.
func TestTrackerCoversEachShardOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeNames := rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"a", "b", "c", "d"}), 1, 3, rapid.ID)
		placement := &metapb.Placement{}
		for range testShardCount {
			placement.Shards = append(placement.Shards, &metapb.ShardPlacement{QueryNodes: nodeNames.Draw(t, "replicas")})
		}
		routes := buildRouteTable(placement, testShardCount, getRemoteLocality)
		tracker := newCoverageTracker(backend.ListIndexes(testShardCount), make([]uint64, testShardCount))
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

const testShardCount = 8

func TestRouteTableSplitsShardsEvenly(t *testing.T) {
	placement := &metapb.Placement{Shards: slices.Repeat([]*metapb.ShardPlacement{
		{QueryNodes: []string{"a", "b"}}, {QueryNodes: []string{"a", "c"}}, {QueryNodes: []string{"c", "b"}},
	}, 100)}
	shardCounts := map[string]int{}
	for _, replicas := range buildRouteTable(placement, 300, getRemoteLocality).replicas {
		shardCounts[replicas[0]]++
	}
	require.InDeltaMapValues(t, map[string]int{"a": 100, "b": 100, "c": 100}, shardCounts, 1)
}

func newCoverageTracker(shards []uint32, minimumPositions []uint64) *coverageTracker {
	tracker := new(coverageTracker)
	tracker.reset(shards, minimumPositions)
	return tracker
}
