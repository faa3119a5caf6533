package group

import (
	"bytes"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/leadership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

// A transfer waits until the successor has every entry, which takes seconds behind a slow link. A slow leader instead
// steps down to the next term and tells its followers to campaign. They elect one of themselves as after a failure,
// refuse the appends that are still on their way, and wait for nothing that the slow node sends.

// resignationContext marks the heartbeat response that announces a resignation. Raft reads only its term.
var resignationContext = []byte("resignation")

// detectSlowness runs once per tick.
func (h *Host) detectSlowness() {
	if !h.slowness.CloseSample(h.GetUptime(), TickInterval, h.ReplayPacer.IsReplaying(h.Now()), h.Peers.closeSamples()) {
		return
	}
	switch load, phase, _ := h.slowness.GetState(); phase {
	case leadership.Resigned:
		h.config.Logger.Warn("this node is far slower than its peers; resigning", "commit_latency", load.MaxLatency, "led_group_count", h.LedGroupCount.Load())
		h.postToGroups(func(g *Group) {
			if g.isServing() && !g.collection.frozen.Load() && !g.isThrottled() && g.leader.hasSuccessor(g.leader.listMembers(0)) {
				g.resign()
			}
		})
	case leadership.RolledBack:
		h.config.Logger.Warn("the resignation has overloaded a peer; leading again")
	case leadership.Leading:
		h.config.Logger.Info("this node is no longer slow")
	}
}

// IsResigned reports whether the node refuses to lead because it is slow.
func (h *Host) IsResigned() bool {
	_, phase, _ := h.slowness.GetState()
	return phase == leadership.Resigned
}

// GetCondition returns what the coordinator needs for its lasting moves.
func (h *Host) GetCondition() metapb.LogCondition {
	switch {
	case h.IsResigned():
		return metapb.LogCondition_LOG_CONDITION_RESIGNED
	case h.slowness.IsBusy():
		return metapb.LogCondition_LOG_CONDITION_BUSY
	default:
		return metapb.LogCondition_LOG_CONDITION_HEALTHY
	}
}

// describeLoad returns the report for the peer that has sent a probe.
func (h *Host) describeLoad(sender *Peer) *peerpb.LeaderLoad {
	load, phase, ownClaim := h.slowness.GetState()
	claim, hasOtherBacklog := h.Peers.describeOthers(sender)
	if phase != leadership.Leading {
		claim = ownClaim
	}
	follower := sender.followerSamples.getLast()
	return &peerpb.LeaderLoad{
		MaxLatencyNs: int64(load.MaxLatency), StandingLatencyNs: int64(load.StandingLatency), CommittedBytes: load.CommittedBytes,
		DelaysReturn: phase == leadership.Resigned, Claimant: claim.Node, ClaimLatencyNs: int64(claim.Latency), HasOtherBacklog: hasOtherBacklog,
		Follower: &peerpb.FollowerSample{MaxLatencyNs: int64(follower.MaxLatency), HasBacklog: follower.HasBacklog},
	}
}

func (p *Peer) isResigned() bool { return p.leaderLoad.Load().GetDelaysReturn() }

func (p *Peer) getReport() leadership.PeerReport {
	load := p.leaderLoad.Load()
	return leadership.PeerReport{
		Load: leadership.Load{
			MaxLatency: time.Duration(load.GetMaxLatencyNs()), StandingLatency: time.Duration(load.GetStandingLatencyNs()), CommittedBytes: load.GetCommittedBytes(),
		},
		Follower:        leadership.FollowerSample{MaxLatency: time.Duration(load.GetFollower().GetMaxLatencyNs()), HasBacklog: load.GetFollower().GetHasBacklog()},
		Claim:           leadership.Claim{Node: load.GetClaimant(), Latency: time.Duration(load.GetClaimLatencyNs())},
		HasOtherBacklog: load.GetHasOtherBacklog(),
	}
}

// closeSamples ends the interval of each peer's followerSamples, and returns the reports of the available peers.
func (s *PeerSet) closeSamples() (reports []leadership.PeerReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.peers {
		if p.followerSamples.closeSample(); p.IsAvailable() {
			reports = append(reports, p.getReport())
		}
	}
	return reports
}

// describeOthers returns the highest claim that a peer makes for itself, and whether a follower other than excluded
// lags. Passing these on reaches the nodes that share no group with that peer, but share its successors.
func (s *PeerSet) describeOthers(excluded *Peer) (highest leadership.Claim, hasBacklog bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.peers {
		if claim := p.getReport().Claim; p.IsAvailable() && claim.Node == p.name && claim.Outranks(highest) {
			highest = claim
		}
		hasBacklog = hasBacklog || p != excluded && p.followerSamples.getLast().HasBacklog
	}
	return highest, hasBacklog
}

// hasSuccessor reports whether the other voters that would act on a resignation are a majority.
func (l *leader) hasSuccessor(members []membership.Status) bool {
	voterCount, successorCount := 0, 0
	for _, member := range members {
		if member.Learner {
			continue
		}
		voterCount++
		if p := l.group.router.routes[member.ReplicaId]; !member.IsLeader && member.IsAvailable && !member.IsLost && p.getEligibleDuration() > 0 && p.leaderLoad.Load().GetFollower() != nil {
			successorCount++
		}
	}
	// A replica does not campaign until it has applied the last membership change.
	return 2*successorCount > voterCount && l.proposals.membershipIndex <= l.group.election.expectedMatch
}

// buildResignationNotice returns the message that ends the leadership of term.
func buildResignationNotice(from, to, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &from, To: &to, Term: new(term + 1), Context: resignationContext}
}

// resign ends the leadership of a serving leader.
func (g *Group) resign() {
	status := g.raft.BasicStatus()
	if status.RaftState != raft.StateLeader {
		return
	}
	voters := g.servingTerm.Load().otherVoters
	g.stepMessage(buildResignationNotice(voters[0].replicaID, g.replicaID, status.GetTerm()))
	if g.processReady(); g.isClosed() {
		return
	}
	for _, voter := range voters {
		g.router.transmitMessage(buildResignationNotice(g.replicaID, voter.replicaID, status.GetTerm()))
	}
	g.host.metrics.ResignedGroups.Inc()
}

// handleResignation reports whether message announces a resignation.
func (e *election) handleResignation(message *raftpb.Message) bool {
	if !bytes.Equal(message.Context, resignationContext) {
		return false
	}
	if g := e.group; message.GetTerm() > g.raft.BasicStatus().GetTerm() {
		g.stepMessage(message)
		// Observing the new term postpones the next campaign, so it must come first.
		if g.processReady(); !g.isClosed() {
			e.campaign()
		}
	}
	return true
}

// GetCommitLatency returns the longest time that a recent write has waited for its commit.
func (h *Host) GetCommitLatency() time.Duration {
	load, _, _ := h.slowness.GetState()
	return load.MaxLatency
}
