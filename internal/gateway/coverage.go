package gateway

import (
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/rpc/querypb"
)

// replicaCall is one call of a read to one query node.
type replicaCall struct {
	// nodeName is empty for shards that have no replica.
	nodeName string
	// shards ascend.
	shards []uint32
	// isRepeat is true if the read has already tried every replica of one of the shards.
	isRepeat bool
}

type shardProgress struct {
	isCovered bool
	// activeCallCount is the number of calls in flight that select the shard.
	activeCallCount int32
	attemptCount    int32
	// refusalCount is the number of calls that a full queue refused.
	refusalCount int32
}

// coverageTracker decides which replica a read asks for each shard, and which responses it uses, so that every
// shard is in exactly one used response. It performs no I/O.
type coverageTracker struct {
	// shards ascend.
	shards []uint32
	// progress and appliedPositions are indexed by shard.
	progress         []shardProgress
	minimumPositions []uint64
	appliedPositions []uint64
	uncoveredCount   int
	activeCalls      []*replicaCall
}

func newCoverageTracker(shards []uint32, minimumPositions []uint64) *coverageTracker {
	return &coverageTracker{
		shards:           shards,
		progress:         make([]shardProgress, len(minimumPositions)),
		minimumPositions: minimumPositions,
		appliedPositions: make([]uint64, len(minimumPositions)),
		uncoveredCount:   len(shards),
	}
}

// planCalls assigns each uncovered shard that has no call in flight to its next replica, with one call per node.
func (t *coverageTracker) planCalls(routes *routeTable) []*replicaCall {
	var calls []*replicaCall
	for _, shardIndex := range t.shards {
		progress, replicas := &t.progress[shardIndex], routes.replicas[shardIndex]
		if progress.isCovered || progress.activeCallCount > 0 {
			continue
		}
		nodeName := ""
		if len(replicas) > 0 {
			nodeName = replicas[int(progress.attemptCount)%len(replicas)]
		}
		callIndex := slices.IndexFunc(calls, func(call *replicaCall) bool { return call.nodeName == nodeName })
		if callIndex < 0 {
			callIndex, calls = len(calls), append(calls, &replicaCall{nodeName: nodeName})
		}
		call := calls[callIndex]
		call.shards = append(call.shards, shardIndex)
		call.isRepeat = call.isRepeat || int(progress.attemptCount) >= len(replicas)
		progress.attemptCount++
		progress.activeCallCount++
	}
	t.activeCalls = append(t.activeCalls, calls...)
	return calls
}

// finishCall records that call is no longer in flight.
func (t *coverageTracker) finishCall(call *replicaCall) {
	t.activeCalls = slices.DeleteFunc(t.activeCalls, func(active *replicaCall) bool { return active == call })
	for _, shardIndex := range call.shards {
		t.progress[shardIndex].activeCallCount--
	}
}

// acceptCoverage marks the shards of a response to call as covered. After an error, nothing is marked and the
// response must not be used: its hits or count cannot be split by shard.
func (t *coverageTracker) acceptCoverage(call *replicaCall, coverage *querypb.Coverage) error {
	shards, positions := coverage.GetShards(), coverage.GetAppliedPositions()
	if len(shards) != len(positions) {
		return fmt.Errorf("response has %d shards and %d applied positions", len(shards), len(positions))
	}
	for index, shardIndex := range shards {
		_, isSelected := slices.BinarySearch(call.shards, shardIndex)
		if !isSelected || t.progress[shardIndex].isCovered || positions[index] < t.minimumPositions[shardIndex] {
			for _, markedShard := range shards[:index] {
				t.progress[markedShard].isCovered = false
			}
			return fmt.Errorf("shard %d at position %d is not selected, already covered or below its minimum position", shardIndex, positions[index])
		}
		t.progress[shardIndex].isCovered = true
		t.appliedPositions[shardIndex] = positions[index]
	}
	t.uncoveredCount -= len(shards)
	return nil
}

// recordRefusal counts a call that a full queue refused. It reports whether all replicas of a shard have now refused.
func (t *coverageTracker) recordRefusal(call *replicaCall, routes *routeTable) (isOverloaded bool) {
	for _, shardIndex := range call.shards {
		progress := &t.progress[shardIndex]
		progress.refusalCount++
		if !progress.isCovered && progress.activeCallCount == 0 && int(progress.refusalCount) >= len(routes.replicas[shardIndex]) {
			isOverloaded = true
		}
	}
	return isOverloaded
}

// listUncovered returns the uncovered ones among shards.
func (t *coverageTracker) listUncovered(shards []uint32) []uint32 {
	var uncovered []uint32
	for _, shardIndex := range shards {
		if !t.progress[shardIndex].isCovered {
			uncovered = append(uncovered, shardIndex)
		}
	}
	return uncovered
}
