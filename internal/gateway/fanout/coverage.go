package fanout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const (
	// A call is slow after both minSlowDuration and slowFactor times the longest used call of the same read.
	minSlowDuration = 150 * time.Millisecond
	slowFactor      = 4
)

// replicaCall is one call of a read to one query node.
type replicaCall struct {
	// nodeName is empty for shards that have no replica.
	nodeName string
	// firstSet is that of the first shard.
	firstSet *mirrorSet
	// shards ascend.
	shards    []uint32
	startTime time.Time
	// isRepeat is true if the read has already made as many attempts for one of the shards as it has replicas.
	isRepeat bool
	// isHedge is true if an overdue call selects one of the shards too.
	isHedge bool
	// isOverdue is true once the read no longer relies on this call. Its response may still be used.
	isOverdue bool
	// noWait is described in querypb.Selection. Such a call does not count as an attempt.
	noWait bool
	// requiresLists is true if another replica of one of the shards may have the lists of the index.
	requiresLists bool
	// isCostly is true if the search, rather than the node, is the likely cause of a long duration or of a refusal.
	isCostly bool
	cancel   context.CancelFunc
	// The remaining fields are for a Trace. outcome is empty until the call has returned, and cost may be nil.
	outcome string
	endTime time.Time
	cost    *querypb.SearchCost
}

func (c *replicaCall) hasShard(shardIndex uint32) bool {
	_, exists := slices.BinarySearch(c.shards, shardIndex)
	return exists
}

type shardProgress struct {
	isCovered bool
	// isAwaited is true while a call in flight that is not overdue selects the shard. There is at most one.
	isAwaited        bool
	overdueCallCount uint16
	// refusalCount is the number of calls that a full queue refused.
	refusalCount     uint16
	nextReplicaIndex uint16
	attemptCount     uint32
}

// coverageTracker decides which replica a read asks for each shard, and which responses it uses, so that every
// shard is in exactly one used response. It performs no I/O and reads no clock.
type coverageTracker struct {
	// shards ascend.
	shards []uint32
	// progress, minimumPositions and appliedPositions are indexed by shard.
	progress            []shardProgress
	minimumPositions    []uint64
	appliedPositions    []uint64
	uncoveredCount      int
	activeCalls         []*replicaCall
	longestCallDuration time.Duration
	longestCallNodeName string
	// noWait applies to the calls of the next planCalls only.
	noWait bool
	// needsLists is true for a search of the index. failedNodes have not answered it, for another reason than load, and
	// nodesWithoutLists are those of them that lack the lists.
	needsLists                     bool
	failedNodes, nodesWithoutLists []string
	// lateNodes get no first attempt that another replica can take.
	lateNodes []string
	phase     searchPhase
}

// trackers recycles the 7 KiB of a tracker for 256 shards. No call refers to them.
var trackers = sync.Pool{New: func() any { return new(coverageTracker) }}

// reset discards all responses and calls. minimumPositions has an element for each shard of the collection.
func (t *coverageTracker) reset(shards []uint32, minimumPositions []uint64) {
	*t = coverageTracker{
		shards:           shards,
		progress:         resizeAndClear(t.progress, len(minimumPositions)),
		minimumPositions: minimumPositions,
		appliedPositions: resizeAndClear(t.appliedPositions, len(minimumPositions)),
		uncoveredCount:   len(shards),
	}
}

func resizeAndClear[Element any](values []Element, length int) []Element {
	values = slices.Grow(values[:0], length)[:length]
	clear(values)
	return values
}

// preferMirrors starts the rotation of routes.mirrorSets[i] at chosen[i]. With needsLists, the first uncovered shard of a set
// chooses the node for all its shards.
func (t *coverageTracker) preferMirrors(routes *routeTable, chosen []*mirrorNode) {
	for setIndex, node := range chosen {
		if node != nil {
			set := routes.mirrorSets[setIndex]
			if index := slices.IndexFunc(set.shards, func(shardIndex uint32) bool { return !t.isCovered(shardIndex) }); index >= 0 {
				t.progress[set.shards[index]].nextReplicaIndex = uint16(slices.Index(set.nodes, node))
			}
		}
	}
}

// isNeeded reports whether the phase reads a shard of set.
func (t *coverageTracker) isNeeded(set *mirrorSet) bool {
	if t.phase.planningSet != nil {
		return set == t.phase.planningSet
	}
	return slices.ContainsFunc(set.shards, func(shardIndex uint32) bool { return !t.isCovered(shardIndex) })
}

// isAwaitingAllShards reports whether planCalls would assign no shard.
func (t *coverageTracker) isAwaitingAllShards() bool {
	awaitedCount := 0
	for _, call := range t.activeCalls {
		if !call.isOverdue {
			awaitedCount += len(call.shards)
		}
	}
	return awaitedCount == t.uncoveredCount
}

// planCalls assigns each shard of the phase that is neither covered nor awaited to its next replica, with one call per node.
// A search of the index assigns all such shards of a mirror set to the same node.
func (t *coverageTracker) planCalls(routes *routeTable, suspects []string, now time.Time) []*replicaCall {
	// assignments has the latest of each mirror set, whose shards usually share a call.
	type assignment struct {
		call             *replicaCall
		nextReplicaIndex uint16
	}
	calls, assignments := make([]*replicaCall, 0, len(routes.mirrorSets)), make([]assignment, len(routes.mirrorSets))
	shards := t.shards
	if t.phase.planningSet != nil {
		shards = t.phase.planningSet.shards
	}
	for _, shardIndex := range shards {
		progress := &t.progress[shardIndex]
		if progress.isCovered || progress.isAwaited {
			continue
		}
		set := routes.setsByShard[shardIndex]
		latest := &assignments[set.index]
		if latest.call == nil || !t.needsLists {
			nodeName, replicas := "", routes.replicas[shardIndex]
			if t.needsLists {
				replicas = set.nodeNames
			}
			if replicaIndex := t.chooseReplica(shardIndex, replicas, suspects); replicaIndex >= 0 {
				nodeName, latest.nextReplicaIndex = replicas[replicaIndex], uint16(replicaIndex+1)
			} else if progress.overdueCallCount > 0 {
				continue
			}
			if latest.call == nil || latest.call.nodeName != nodeName {
				callIndex := slices.IndexFunc(calls, func(call *replicaCall) bool { return call.nodeName == nodeName })
				if callIndex < 0 {
					added := &replicaCall{nodeName: nodeName, firstSet: set, shards: make([]uint32, 0, min(len(set.shards), len(shards))), startTime: now, noWait: t.noWait}
					callIndex, calls = len(calls), append(calls, added)
				}
				latest.call = calls[callIndex]
				latest.call.requiresLists = latest.call.requiresLists || t.mayFindListsElsewhere(nodeName, replicas, suspects)
			}
		}
		call := latest.call
		call.shards = append(call.shards, shardIndex)
		call.isRepeat = call.isRepeat || int(progress.attemptCount) >= len(set.nodes)
		call.isHedge = call.isHedge || progress.overdueCallCount > 0
		if !t.noWait {
			progress.attemptCount++
		}
		progress.isAwaited, progress.nextReplicaIndex = true, latest.nextReplicaIndex
	}
	t.noWait = false
	t.activeCalls = append(t.activeCalls, calls...)
	return calls
}

// chooseReplica returns the index of the next replica in rotation that is not already reading the shard, or -1.
// A first attempt prefers a node that is not suspected, and a hedge requires one. A retry takes suspects
// in their usual order, so a false positive of the failure detector cannot hide the only fresh replica.
func (t *coverageTracker) chooseReplica(shardIndex uint32, replicas, suspects []string) int {
	progress := &t.progress[shardIndex]
	isHedge := progress.overdueCallCount > 0
	for offset := range replicas {
		index := (int(progress.nextReplicaIndex) + offset) % len(replicas)
		isAvoided := (isHedge || progress.attemptCount == 0) && slices.Contains(suspects, replicas[index])
		isAvoided = isAvoided || !isHedge && progress.attemptCount == 0 && slices.Contains(t.lateNodes, replicas[index])
		isAvoided = isAvoided || slices.Contains(t.nodesWithoutLists, replicas[index]) && t.mayFindListsElsewhere(replicas[index], replicas, suspects)
		if !isAvoided && (!isHedge || !t.isReading(replicas[index], shardIndex)) {
			return index
		}
	}
	if isHedge || len(replicas) == 0 {
		return -1
	}
	return 0
}

// mayFindListsElsewhere reports whether one of replicas other than nodeName may answer from its lists, however busy it is.
func (t *coverageTracker) mayFindListsElsewhere(nodeName string, replicas, suspects []string) bool {
	return t.needsLists && slices.ContainsFunc(replicas, func(other string) bool {
		return other != nodeName && !slices.Contains(suspects, other) && !slices.Contains(t.failedNodes, other)
	})
}

// recordFailure notes a call that has failed for another reason than load. A node that lacks the lists counts as one that has refused it.
func (t *coverageTracker) recordFailure(call *replicaCall, lacksLists bool) {
	if !slices.Contains(t.failedNodes, call.nodeName) {
		t.failedNodes = append(t.failedNodes, call.nodeName)
	}
	if lacksLists && !slices.Contains(t.nodesWithoutLists, call.nodeName) {
		t.nodesWithoutLists = append(t.nodesWithoutLists, call.nodeName)
		for _, shardIndex := range call.shards {
			t.progress[shardIndex].refusalCount++
		}
	}
}

func (t *coverageTracker) isReading(nodeName string, shardIndex uint32) bool {
	return slices.ContainsFunc(t.activeCalls, func(call *replicaCall) bool { return call.nodeName == nodeName && call.hasShard(shardIndex) })
}

// isSlow reports whether call takes much longer than the other calls of the read. While all of several
// calls are still running, none is slow: the read is expensive, or every node is busy.
func (t *coverageTracker) isSlow(call *replicaCall, now time.Time) bool {
	isComparable := t.uncoveredCount < len(t.shards) || len(t.activeCalls) == 1
	return isComparable && now.Sub(call.startTime) >= max(minSlowDuration, slowFactor*t.longestCallDuration)
}

// markOverdue lets planCalls hedge the shards of call, which must not be overdue yet.
func (t *coverageTracker) markOverdue(call *replicaCall) {
	call.isOverdue = true
	for _, shardIndex := range call.shards {
		t.progress[shardIndex].isAwaited = false
		t.progress[shardIndex].overdueCallCount++
	}
}

// removeCall records that call is no longer in flight. It returns false if call was removed before.
func (t *coverageTracker) removeCall(call *replicaCall) bool {
	index := slices.Index(t.activeCalls, call)
	if index < 0 {
		return false
	}
	t.activeCalls = slices.Delete(t.activeCalls, index, index+1)
	for _, shardIndex := range call.shards {
		if call.isOverdue {
			t.progress[shardIndex].overdueCallCount--
		} else {
			t.progress[shardIndex].isAwaited = false
		}
	}
	return true
}

// acceptCoverage marks the shards of a response to call, which has been removed, as covered. It removes and
// returns the calls that select one of these shards too: their hits or counts cannot be split by shard.
// After an error, nothing is marked and the response must not be used.
func (t *coverageTracker) acceptCoverage(call *replicaCall, coverage *querypb.Coverage, now time.Time) (overlapping []*replicaCall, err error) {
	shards, positions := coverage.GetShards(), coverage.GetAppliedPositions()
	if len(shards) != len(positions) {
		return nil, fmt.Errorf("response has %d shards and %d applied positions", len(shards), len(positions))
	}
	if cause := coverage.GetOmissionCause(); cause != "" {
		return nil, errors.New(cause)
	}
	if len(shards) == 0 && coverage.GetLacksLists() {
		return nil, errNoLists
	} else if len(shards) == 0 {
		return nil, errShardOmitted
	}
	for index, shardIndex := range shards {
		// A complete response lists the shards in the order of the call.
		isSelected := index < len(call.shards) && call.shards[index] == shardIndex || call.hasShard(shardIndex)
		if !isSelected || t.isCovered(shardIndex) || positions[index] < t.minimumPositions[shardIndex] {
			err := t.newCoverageError(shardIndex, positions[index], isSelected)
			for _, markedShard := range shards[:index] {
				t.progress[markedShard].isCovered = false
			}
			return nil, err
		}
		t.progress[shardIndex].isCovered = true
		t.appliedPositions[shardIndex] = positions[index]
	}
	t.uncoveredCount -= len(shards)
	if duration := now.Sub(call.startTime); duration > t.longestCallDuration {
		t.longestCallDuration, t.longestCallNodeName = duration, call.nodeName
	}
	for _, other := range t.activeCalls {
		if (call.isOverdue || other.isOverdue) && slices.ContainsFunc(other.shards, t.isCovered) {
			overlapping = append(overlapping, other)
		}
	}
	for _, other := range overlapping {
		t.removeCall(other)
	}
	return overlapping, nil
}

// recordRefusal counts a call that a full queue refused. It reports whether all replicas of a shard have now refused.
func (t *coverageTracker) recordRefusal(call *replicaCall, routes *routeTable) (isOverloaded bool) {
	for _, shardIndex := range call.shards {
		progress := &t.progress[shardIndex]
		progress.refusalCount++
		isOverloaded = isOverloaded || int(progress.refusalCount) >= len(routes.replicas[shardIndex])
	}
	return isOverloaded
}

func (t *coverageTracker) isCovered(shardIndex uint32) bool { return t.progress[shardIndex].isCovered }

// listUncovered returns the uncovered ones among shards.
func (t *coverageTracker) listUncovered(shards []uint32) []uint32 {
	var uncovered []uint32
	for _, shardIndex := range shards {
		if !t.isCovered(shardIndex) {
			uncovered = append(uncovered, shardIndex)
		}
	}
	return uncovered
}

func (t *coverageTracker) newCoverageError(shardIndex uint32, position uint64, isSelected bool) error {
	switch {
	case !isSelected:
		return fmt.Errorf("response has shard %d, which the call did not select", shardIndex)
	case t.isCovered(shardIndex):
		return fmt.Errorf("response has shard %d, which is already covered", shardIndex)
	default:
		return fmt.Errorf("response has shard %d at position %d, expected at least %d", shardIndex, position, t.minimumPositions[shardIndex])
	}
}
