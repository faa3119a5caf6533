package group

import "go.etcd.io/raft/v3"

// A partition between all zones would depose every leader, and its end would start all elections at once, which with thousands of
// groups takes longer than the partition. So an idle leader that reaches no other replica keeps its term, and an idle follower lets
// it return before it campaigns (journal/many-elections.md).
//
// Invariant: isolation only postpones Raft's timeouts. An isolated leader confirms no head and commits nothing, a waiting write makes
// it step down as usual, and it is not reported as a leader. Otherwise:
//
//  1. Leader A is cut off from B and C, which elect B.
//  2. A gateway that reaches all three asks for their health.
//  3. A reports a group without a quorum, although B serves it.

// reconnectionDelayTicks exceeds the time between the returns of a node's links after a partition, plus a heartbeat interval.
const reconnectionDelayTicks = 25

type isolationState struct {
	// tickCount counts the consecutive ticks at which no other replica was available.
	tickCount int
	// wasIdle is true if the replica had applied nothing for activeTicks at the first of those ticks.
	wasIdle bool
	// reconnectionTicks is positive until reconnectionDelayTicks after an isolation of an idle replica.
	reconnectionTicks int
	// lastLeaderID is the last leader that the replica has known.
	lastLeaderID uint64
}

// updateIsolation runs on each tick.
func (g *Group) updateIsolation() {
	state := &g.isolation
	for _, p := range g.router.routes {
		if p.IsAvailable() {
			state.tickCount, state.reconnectionTicks = 0, max(state.reconnectionTicks-1, 0)
			return
		}
	}
	if state.tickCount == 0 {
		state.wasIdle = g.worker.tickCount-g.activity.applyTick >= activeTicks
	}
	if state.tickCount += min(len(g.router.routes), 1); g.isIdleAndIsolated() {
		state.reconnectionTicks = reconnectionDelayTicks
	}
}

func (g *Group) isIdleAndIsolated() bool { return g.isolation.tickCount > 0 && g.isolation.wasIdle }

// skipsTick reports whether the replica is an idle leader whose Raft clock must not advance. Just after an isolation it takes only slow
// ticks, because CheckQuorum would otherwise give the heartbeats of all groups one second.
func (g *Group) skipsTick(slow bool) bool {
	return g.isolation.reconnectionTicks > 0 && g.isServing() && len(g.leader.proposals.batches) == 0 && (g.isIdleAndIsolated() || !slow)
}

// awaitsLastLeader reports whether a replica without a leader must postpone its campaign. A former leader that has stepped down does not.
func (g *Group) awaitsLastLeader() bool {
	return g.isIdleAndIsolated() && g.isolation.lastLeaderID != raft.None && g.isolation.lastLeaderID != g.replicaID
}

// hasOutlastedQuorum reports whether the replica is a leader that CheckQuorum would have deposed.
func (g *Group) hasOutlastedQuorum() bool {
	return g.isServing() && g.isolation.tickCount > electionTicks
}
