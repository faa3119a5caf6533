package group

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/lognode/leadership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

const (
	// A transfer holds back proposals for at most transferTimeoutTicks more than twice the commit latency, up to maxTransferTicks.
	maxTransferTicks     = 30
	transferTimeoutTicks = 3
	// transferBackoffTicks follows a transfer to the preferred leader that timed out.
	transferBackoffTicks = 50
	// initialBackoffTicks keeps a new leader from returning the group before a probe has shown why the preferred
	// leader transferred it.
	initialBackoffTicks = 10
	// maxIdleTransfersPerTick paces a worker's returns of throttled groups. No call waits for those, but thousands of elections at
	// once would delay every write on the three nodes (journal/many-elections.md).
	maxIdleTransfersPerTick = 4
	// minSuccessorEligibleDuration is how long the successor of a leader with a slow or full disk must have been eligible.
	// If all disks are slow, each node seems healthy only for a moment after each write.
	minSuccessorEligibleDuration = time.Second

	// A leader's disk is slow relative to its followers' if they commit entries a tick before it has stored
	// them. Each such tick adds slowDiskPenalty to a score, and each other tick subtracts 1.
	slowDiskPenalty   = 4
	slowDiskThreshold = 16
	slowDiskDuration  = 2 * time.Second
)

type transferState struct {
	// remainingTicks is positive during a transfer.
	remainingTicks int
	backoffTicks   int
	// ageTicks counts the ticks of the leadership, up to initialBackoffTicks.
	ageTicks      int
	slowDiskScore int
	// previousCommit is the commit index at the previous tick.
	previousCommit uint64
	// blockedTicks counts the consecutive ticks at which one of moveTargets was unavailable. From blockedMoveTicks, blockingTargets lists those.
	blockedTicks                 int
	moveTargets, blockingTargets []string
}

func (l *leader) detectSlowDisk() {
	g := l.group
	state := &l.transfer
	if g.state.appliedIndex < state.previousCommit {
		state.slowDiskScore = min(state.slowDiskScore+slowDiskPenalty, slowDiskThreshold)
	} else {
		state.slowDiskScore = max(state.slowDiskScore-1, 0)
	}
	state.previousCommit = g.commitIndex
	if state.slowDiskScore == slowDiskThreshold {
		uptime := g.host.GetUptime()
		if time.Duration(g.host.slowDiskUntil.Swap(int64(uptime+slowDiskDuration))) < uptime {
			g.host.config.Logger.Warn("the disk is slower than the followers' disks; transferring leadership")
		}
	}
}

// startTransfer reports whether it found a reason and a successor.
func (l *leader) startTransfer(members []membership.Status) bool {
	g := l.group
	desiredNodes := g.GetPlacement().Nodes
	isIneligible := g.host.isLeaderIneligible()
	if l.transfer.backoffTicks > 0 && !isIneligible {
		return false
	}
	mustLeave := isIneligible || !slices.Contains(desiredNodes, g.host.config.Name)
	getEligibleDuration := func(node string) time.Duration {
		p := g.host.Peers.Get(node)
		eligibleDuration := p.getEligibleDuration()
		isReturnDelayed := p.leaderLoad.Load().GetDelaysReturn() || node == desiredNodes[0] && l.transfer.ageTicks < initialBackoffTicks
		if !isIneligible && l.transfer.blockedTicks == 0 && l.missesMoveTarget(p) {
			return 0
		}
		if (isIneligible && !g.host.isStopping.Load() && eligibleDuration < minSuccessorEligibleDuration) || (!mustLeave && isReturnDelayed) {
			return 0
		}
		return eligibleDuration
	}
	successor := leadership.ChooseSuccessor(members, desiredNodes, mustLeave, getEligibleDuration)
	if successor == raft.None && g.host.isStopping.Load() {
		// An ineligible or departing leader is better than none.
		successor = leadership.ChooseSuccessor(members, g.listRemainingVoters(), true, func(string) time.Duration { return leadership.MinEligibleDuration })
	}
	if successor == raft.None {
		successor = l.chooseSuccessorForMove(members)
	}
	// A replica ignores the request to campaign until it has applied the last membership change.
	if successor == raft.None || (l.proposals.membershipIndex > g.election.expectedMatch && !isIneligible) {
		return false
	}
	if !mustLeave && g.isThrottled() {
		if g.worker.idleTransferCount == maxIdleTransfersPerTick {
			return false
		}
		g.worker.idleTransferCount++
	}
	l.transfer.remainingTicks = transferTimeoutTicks
	if !mustLeave {
		l.transfer.remainingTicks = min(transferTimeoutTicks+int(2*g.host.GetCommitLatency()/TickInterval), maxTransferTicks)
	}
	l.transferLeadership(successor)
	return true
}

func (l *leader) transferLeadership(successor uint64) {
	g := l.group
	// A replica that was deposed in this round would forward the request to its new leader.
	if g.raft.BasicStatus().RaftState == raft.StateLeader {
		g.raft.TransferLeader(successor)
		g.activate()
		g.markDirty()
	}
}

// ContinueShutdown reports whether the shutdown must still wait for this replica. Having no successor now does
// not end the wait: a new leader's followers, or those of a leader under load, catch up a moment later.
func (g *Group) ContinueShutdown() bool {
	role := g.raft.BasicStatus().RaftState
	if (role != raft.StateLeader && role != raft.StateCandidate) || g.collection.frozen.Load() || len(g.listRemainingVoters()) == 0 {
		return false
	}
	if g.isServing() && g.leader.transfer.remainingTicks == 0 {
		g.leader.startTransfer(g.leader.listMembers(g.election.expectedMatch))
	}
	return true
}

// listRemainingVoters returns the nodes of the other voters that are available and are not shutting down.
func (g *Group) listRemainingVoters() (nodes []string) {
	for _, member := range g.state.membership.GetMembers() {
		if p := g.router.routes[member.ReplicaId]; !member.Learner && p.IsAvailable() && !p.isStopping.Load() {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}
