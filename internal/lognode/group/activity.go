package group

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// An idle group gets only one slow tick in ticksPerIdleTick, which spreads out its heartbeats.
// It is never suspended entirely, so a missed activation only delays work (journal/idle-collections.md).
const (
	// ticksPerIdleTick is well below the election timeout of a follower that is still active.
	ticksPerIdleTick = 6 * ticksPerSlowTick
	// ticksPerIdleMaintenance delays only the end of the retention time and the expiry of retry entries.
	ticksPerIdleMaintenance = 4 * ticksPerIdleTick
	// activeTicks is the time from the last event until a group is idle.
	activeTicks = 20
	// A worker with minThrottledGroupCount groups throttles those without writes or elections. A peer's outage activates
	// all groups, and a write would otherwise wait behind a tick of all of them on each hop (journal/many-elections.md).
	minThrottledGroupCount = 500
	// peerChangeActiveDuration exceeds the longest election timeout, which backs up the failure detector.
	peerChangeActiveDuration = (2*electionTicks + 2) * ticksPerSlowTick * TickInterval
)

type activityState struct {
	isRequested    atomic.Bool
	remainingTicks int
	// appliedIndex, appliedBytes and placement are as of the previous tick.
	appliedIndex uint64
	appliedBytes int64
	placement    *metapb.Placement
	// applyTick and writeTick are the worker's ticks at which appliedIndex and appliedBytes last changed. The entry of an election
	// changes only the first.
	applyTick, writeTick uint64
}

// activate may be called from any goroutine.
func (g *Group) activate() { g.activity.isRequested.Store(true) }

// updateActivity runs on each worker tick, and reports whether the group is active.
func (g *Group) updateActivity() bool {
	state, placement := &g.activity, g.collection.placement.Load()
	if g.state.appliedIndex != state.appliedIndex {
		state.applyTick = g.worker.tickCount
	}
	if g.state.appliedBytes != state.appliedBytes {
		state.appliedBytes, state.writeTick = g.state.appliedBytes, g.worker.tickCount
	}
	// Most changes of a collection's placement move only query replicas or flush owners.
	isMoved := placement != state.placement && (state.placement == nil || !placement.Groups[g.id.Index].EqualVT(state.placement.Groups[g.id.Index]))
	if state.isRequested.Swap(false) || g.hasPendingWork() || g.state.appliedIndex != state.appliedIndex || isMoved {
		state.remainingTicks, state.appliedIndex = activeTicks, g.state.appliedIndex
	}
	state.remainingTicks, state.placement = max(state.remainingTicks-1, 0), placement
	return state.remainingTicks > 0
}

// hasPendingWork reports whether an election or a write is in progress.
func (g *Group) hasPendingWork() bool {
	return g.leaderID == raft.None || g.isServing() && len(g.leader.proposals.batches) > 0 || g.role == raft.StateLeader && !g.isServing()
}

func (w *Worker) hasManyGroups() bool { return len(w.orderedGroups) >= minThrottledGroupCount }

// isThrottled reports whether the group is one of many, and no call is likely to wait for its timers. It then gets only slow
// ticks, and keeps a leader whose node has resigned until it is written.
func (g *Group) isThrottled() bool {
	if !g.worker.hasManyGroups() {
		return false
	}
	// Such a replica ignores the responses to its pre-votes.
	if len(g.GetRequirement().GetAwaitedNodes()) > 0 {
		return true
	}
	isTransferring := g.isServing() && g.leader.transfer.remainingTicks > 0
	return !g.hasPendingWork() && !isTransferring && g.worker.tickCount-g.activity.writeTick >= activeTicks
}

// activateAllGroups follows a change of a peer's availability.
func (h *Host) activateAllGroups() {
	h.allGroupsActiveUntil.Store(int64(h.GetUptime() + peerChangeActiveDuration))
}

func (h *Host) areAllGroupsActive() bool {
	return h.GetUptime() < time.Duration(h.allGroupsActiveUntil.Load()) || h.isLeaderIneligible()
}
