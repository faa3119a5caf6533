package lognode

import (
	"slices"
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
	// peerChangeActiveDuration exceeds the longest election timeout, which backs up the failure detector.
	peerChangeActiveDuration = (2*electionTicks + 2) * ticksPerSlowTick * tickInterval
)

type activityState struct {
	isRequested    atomic.Bool
	remainingTicks int
	// appliedIndex and placement are as of the previous tick.
	appliedIndex uint64
	placement    *metapb.Placement
}

// activate may be called from any goroutine.
func (g *group) activate() { g.activity.isRequested.Store(true) }

// updateActivity runs on each worker tick, and reports whether the group is active.
func (g *group) updateActivity() bool {
	state, placement := &g.activity, g.collection.placement.Load()
	hasWork := g.leaderID == raft.None || len(g.proposals.batches) > 0 || g.role == raft.StateLeader && !g.isServing()
	if state.isRequested.Swap(false) || hasWork || g.appliedIndex != state.appliedIndex || placement != state.placement {
		state.remainingTicks, state.appliedIndex, state.placement = activeTicks, g.appliedIndex, placement
	}
	state.remainingTicks = max(state.remainingTicks-1, 0)
	return state.remainingTicks > 0
}

// activateAllGroups follows a change of a peer's availability.
func (n *logNode) activateAllGroups() {
	n.allGroupsActiveUntil.Store(int64(n.getUptime() + peerChangeActiveDuration))
}

func (n *logNode) areAllGroupsActive() bool {
	return n.getUptime() < time.Duration(n.allGroupsActiveUntil.Load()) || n.isUnfitToLead()
}

// isPlacementReached reports whether a leader has no follower to repair, no membership to change and no
// preferred leader to yield to.
func isPlacementReached(members []memberStatus, desiredNodes []string) bool {
	return len(members) == len(desiredNodes) && !slices.ContainsFunc(members, func(member memberStatus) bool {
		rank := slices.Index(desiredNodes, member.Node)
		return rank < 0 || member.isLeader != (rank == 0) || member.Learner || member.lost || !member.available || !member.caughtUp
	})
}
