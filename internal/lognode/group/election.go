package group

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

// Failures are detected per node (see Peer), so Raft's own timers are only a fallback. They advance on
// slow ticks, except for a leader with a follower that makes no progress.
const (
	// electionTicks counts calls of RawNode.Tick. The other constants count worker ticks.
	electionTicks = 10
	// startupDelayTicks lets the preferred leader win a group's first election.
	startupDelayTicks = 10
	// voteDelayTicks is the minimum time that a replica gives an election before it starts another.
	voteDelayTicks    = 5
	maxVoteDelayTicks = 100
	// fastElectionTicks is the time without a leader during which a replica repeats its pre-vote on every
	// tick and breaks ties by replica ID.
	fastElectionTicks = 20
	// A node repeats at most about maxCampaignsPerTick pre-votes, or maxRivalCampaignsPerTick in groups whose preferred leader is available.
	maxCampaignsPerTick      = 800
	maxRivalCampaignsPerTick = 100
)

type entryID struct{ term, index uint64 }

// compare orders the ends of two logs as an election does.
func (id entryID) compare(other entryID) int {
	return cmp.Or(cmp.Compare(id.term, other.term), cmp.Compare(id.index, other.index))
}

// election decides when a replica campaigns.
type election struct {
	group           *Group
	leaderlessTicks int
	// delayTicks is the time until a replica without a leader campaigns.
	delayTicks int
	// lastEntry is the end of the log as of this replica's last pre-vote.
	lastEntry entryID
	// expectedMatch is the leader's last durable index at the previous tick.
	expectedMatch uint64
}

func (e *election) scheduleFirstCampaign() {
	if nodes := e.group.GetPlacement().GetNodes(); len(nodes) > 0 && nodes[0] == e.group.host.config.Name {
		e.campaign()
	} else {
		e.delayTicks = startupDelayTicks
	}
}

func (e *election) tickWithoutLeader() {
	e.leaderlessTicks++
	if e.group.awaitsLastLeader() {
		e.delayTicks = reconnectionDelayTicks
		return
	}
	// The time that the local disk takes to store a vote does not count against the election.
	if e.group.pendingWriteCount > 0 {
		return
	}
	if e.delayTicks--; e.delayTicks <= 0 && e.delayTicks <= -e.getBackoffTicks() && !e.group.raft.HasReady() {
		e.campaign()
	}
}

// getBackoffTicks bounds the node's rate of repeated pre-votes, which with thousands of leaderless groups would leave no CPU time for
// their elections. It also lets the preferred leader win, which saves the election of a transfer (journal/many-elections.md).
func (e *election) getBackoffTicks() int {
	g := e.group
	leaderlessCount := g.worker.leaderlessCount * len(g.host.Workers)
	if nodes := g.GetPlacement().GetNodes(); leaderlessCount >= maxRivalCampaignsPerTick && len(nodes) > 0 {
		for _, p := range g.router.routes {
			if p.name == nodes[0] && p.IsAvailable() {
				return leaderlessCount / maxRivalCampaignsPerTick
			}
		}
	}
	return leaderlessCount / maxCampaignsPerTick
}

// needsHeartbeat reports whether an available follower is a tick behind, which a lost message can cause,
// or whether the quorum is unavailable, in which case CheckQuorum must depose this leader soon.
func (e *election) needsHeartbeat() bool {
	g := e.group
	expectedMatch := e.expectedMatch
	lagging, voterCount, availableCount := false, 0, 0
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		available := id == g.replicaID || g.router.routes[id].IsAvailable()
		if id == g.replicaID {
			e.expectedMatch = progress.Match
		} else if available && (progress.Match < expectedMatch || progress.State != tracker.StateReplicate) {
			lagging = true
		}
		if !progress.IsLearner {
			voterCount++
			if available {
				availableCount++
			}
		}
	})
	return lagging || availableCount <= voterCount/2
}

// replaceUnavailableLeader starts an election if the failure detector suspects the leader's node, or if that has resigned.
// A slow link can lose the notice of a resignation, but not also the probes without raising the suspicion.
func (e *election) replaceUnavailableLeader() {
	g := e.group
	if p := g.router.routes[g.leaderID]; g.leaderID == raft.None || g.leaderID == g.replicaID || p.IsAvailable() && (!p.isResigned() || g.isThrottled()) {
		return
	}
	// A message of this round may already have started another replica's election.
	if g.raft.BasicStatus().Lead == g.leaderID {
		_ = g.raft.ForgetLeader() // A follower returns no error.
		g.markDirty()
		e.campaign()
	}
}

// campaign starts a pre-vote, which disturbs no group that has a working leader.
func (e *election) campaign() {
	g := e.group
	if g.host.isStopping.Load() || g.collection.frozen.Load() {
		return
	}
	e.delayTicks = 1
	if e.leaderlessTicks > fastElectionTicks {
		e.delayTicks = 1 + g.worker.random.IntN(voteDelayTicks)
	}
	_ = g.raft.Campaign() // Raft ignores the call on a learner and returns no error.
	g.markDirty()
}

// awaitElectionResult postpones this replica's campaign. The delay grows with the time without a leader,
// so that an election also completes over slow disks and links.
func (e *election) awaitElectionResult() {
	e.delayTicks = min(voteDelayTicks+e.leaderlessTicks/4, maxVoteDelayTicks) + e.group.worker.random.IntN(voteDelayTicks)
}

// handleVoteRequest makes a leader campaign at once if a candidate with a shorter log deposes it. That follows a
// transfer whose request arrives after its timeout, and would leave the group without a leader for voteDelayTicks.
func (e *election) handleVoteRequest(request *raftpb.Message) {
	g := e.group
	wasLeader := g.raft.BasicStatus().RaftState == raft.StateLeader
	g.stepMessage(request)
	if status := g.raft.BasicStatus(); wasLeader && status.RaftState == raft.StateFollower && status.GetVote() == raft.None {
		e.campaign()
	}
}

// admitPreVote reports whether Raft should see a pre-vote request. The survivors of a failure campaign at
// the same moment; if each granted the other's pre-vote, they would split the vote.
func (e *election) admitPreVote(request *raftpb.Message) bool {
	g := e.group
	// A campaign of this round has not yet set election.lastEntry.
	if g.processReady(); g.isClosed() {
		return false
	}
	status := g.raft.BasicStatus()
	if request.GetFrom() == status.Lead && request.GetTerm() > status.GetTerm() {
		// The leader has restarted or stepped down.
		_ = g.raft.ForgetLeader() // A follower returns no error.
		e.awaitElectionResult()
		return true
	}
	// The appends that a resigned leader has queued end each of this replica's pre-votes, and its notice can be late. The request shows
	// that another voter has no leader, so this replica ends the term itself.
	if p := g.router.routes[status.Lead]; status.RaftState == raft.StateFollower && p != nil && p.isResigned() && g.host.acceptsLeadership() &&
		request.GetTerm() > status.GetTerm() && e.isVoter(request.GetFrom()) && e.isVoter(g.replicaID) {
		e.handleResignation(buildResignationNotice(status.Lead, g.replicaID, status.GetTerm()))
		return false
	}
	// A leader with a hung disk commits nothing with one follower, and has no evidence of a better leader. The request shows
	// that another voter reaches this replica, but not the leader.
	if status.RaftState == raft.StateFollower && g.router.routes[status.Lead].hasRefusedLeadership(slowDiskDuration) && g.host.acceptsLeadership() {
		_ = g.raft.ForgetLeader() // A follower returns no error.
		e.campaign()
		return false
	}
	if status.RaftState != raft.StatePreCandidate || request.GetTerm() != status.GetTerm()+1 || e.leaderlessTicks > fastElectionTicks {
		return true
	}
	precedence := cmp.Or(
		e.lastEntry.compare(entryID{term: request.GetLogTerm(), index: request.GetIndex()}),
		cmp.Compare(request.GetFrom(), g.replicaID),
	)
	if precedence < 0 {
		return true
	}
	// The sender may have ignored this replica's pre-vote while it still followed the old leader.
	e.campaign()
	return false
}

func (e *election) isVoter(replicaID uint64) bool {
	member := membership.FindMember(e.group.state.membership, replicaID)
	return member != nil && !member.Learner
}
