package lognode

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/lognode/outlier"
)

const (
	// transferTimeoutTicks bounds the time for which a transfer holds back proposals.
	transferTimeoutTicks = 3
	// transferBackoffTicks follows a transfer to the preferred leader that timed out.
	transferBackoffTicks = 50
	// initialBackoffTicks keeps a new leader from returning the group before a probe has shown why the preferred
	// leader gave it away.
	initialBackoffTicks = 10
	// minFitDuration is how long the preferred leader must have been healthy before leadership returns to it.
	minFitDuration = 3 * time.Second
	// minSuccessorFitDuration is the same for the successor of a leader with a slow or full disk. If all
	// disks are slow, each node seems healthy only for a moment after each write.
	minSuccessorFitDuration = time.Second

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
	slowDiskScore  int
	// previousCommit is the commit index at the previous tick.
	previousCommit uint64
	// load covers the batches that were acknowledged since the previous tick.
	load outlier.Load
}

// isUnfitToLead reports whether the node should give its leaderships away.
func (n *logNode) isUnfitToLead() bool {
	return n.stopping.Load() || n.admission.isDiskLow() || n.getUptime() < time.Duration(n.slowDiskUntil.Load())
}

// acceptsLeadership reports whether other leaders may transfer their groups to this node.
func (n *logNode) acceptsLeadership() bool {
	return !n.isUnfitToLead() && n.store.GetUsage().WriteDuration < tickInterval
}

// chooseSuccessor returns the replica that the leader should transfer to, or raft.None. A leader that must
// leave takes the best fit voter; any other yields only to the preferred leader, desiredNodes[0].
// getFitDuration returns how long a node has accepted leadership, or 0 if it does not.
func chooseSuccessor(members []memberStatus, desiredNodes []string, mustLeave bool, getFitDuration func(node string) time.Duration) uint64 {
	for rank, node := range desiredNodes {
		for _, member := range members {
			if member.Node != node || member.isLeader || member.Learner || member.lost || !member.available || !member.caughtUp {
				continue
			}
			if fitDuration := getFitDuration(node); (mustLeave && fitDuration > 0) || (rank == 0 && fitDuration >= minFitDuration) {
				return member.ReplicaId
			}
		}
	}
	return raft.None
}

// tickLeadership runs on each tick of a serving leader.
func (g *group) tickLeadership() error {
	g.detectSlowDisk()
	g.reportLoad()
	g.transfer.backoffTicks = max(g.transfer.backoffTicks-1, 0)
	if g.transfer.remainingTicks > 0 {
		if g.transfer.remainingTicks--; g.transfer.remainingTicks == 0 {
			g.transferLeadership(g.replicaID) // This cancels the transfer.
			g.transfer.backoffTicks = transferBackoffTicks
		}
		return nil
	}
	members := g.listMembers(g.election.expectedMatch)
	if !isPlacementReached(members, g.getPlacement().Nodes) {
		g.activate()
	}
	if g.startTransfer(members) || g.startRelease() {
		return nil
	}
	return g.reconcileMembership(members)
}

func (g *group) detectSlowDisk() {
	state := &g.transfer
	if g.appliedIndex < state.previousCommit {
		state.slowDiskScore = min(state.slowDiskScore+slowDiskPenalty, slowDiskThreshold)
	} else {
		state.slowDiskScore = max(state.slowDiskScore-1, 0)
	}
	state.previousCommit = g.commitIndex
	if state.slowDiskScore == slowDiskThreshold {
		uptime := g.node.getUptime()
		if time.Duration(g.node.slowDiskUntil.Swap(int64(uptime+slowDiskDuration))) < uptime {
			g.node.logger.Warn("the disk is slower than the followers' disks; transferring leadership")
		}
	}
}

// startTransfer reports whether it found a reason and a successor.
func (g *group) startTransfer(members []memberStatus) bool {
	desiredNodes := g.getPlacement().Nodes
	unfit := g.node.isUnfitToLead()
	if g.transfer.backoffTicks > 0 && !unfit {
		return false
	}
	mustLeave := unfit || !slices.Contains(desiredNodes, g.node.name)
	getFitDuration := func(node string) time.Duration {
		p := g.node.getPeer(node)
		fitDuration := p.getFitDuration()
		if (unfit && !g.node.stopping.Load() && fitDuration < minSuccessorFitDuration) || (!mustLeave && p.leaderLoad.Load().GetDelaysReturn()) {
			return 0
		}
		return fitDuration
	}
	successor := chooseSuccessor(members, desiredNodes, mustLeave, getFitDuration)
	if successor == raft.None && g.node.stopping.Load() {
		// An unfit or departing leader is better than none.
		successor = chooseSuccessor(members, g.listRemainingVoters(), true, func(string) time.Duration { return minFitDuration })
	}
	// A replica ignores the request to campaign until it has applied the last membership change.
	if successor == raft.None || (g.proposals.membershipIndex > g.election.expectedMatch && !unfit) {
		return false
	}
	g.transfer.remainingTicks = transferTimeoutTicks
	g.transferLeadership(successor)
	return true
}

func (g *group) transferLeadership(successor uint64) {
	// A replica that was deposed in this round would forward the request to its new leader.
	if g.raft.BasicStatus().RaftState == raft.StateLeader {
		g.raft.TransferLeader(successor)
		g.activate()
		g.markDirty()
	}
}
