package lognode

import (
	"cmp"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Failures are detected per node (see peer), so Raft's own timers are only a backstop. They advance on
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
)

type entryID struct{ term, index uint64 }

type electionState struct {
	leaderlessTicks int
	// delayTicks is the time until a replica without a leader campaigns.
	delayTicks int
	// lastEntry is the end of the log as of this replica's last pre-vote.
	lastEntry entryID
	// expectedMatch is the leader's last durable index at the previous tick.
	expectedMatch uint64
}

func (g *group) scheduleFirstCampaign() {
	if nodes := g.getPlacement().GetNodes(); len(nodes) > 0 && nodes[0] == g.node.name {
		g.campaign()
	} else {
		g.election.delayTicks = startupDelayTicks
	}
}

func (g *group) tick(slow bool) {
	if g.leaderID == raft.None {
		g.tickWithoutLeader()
		return
	}
	g.election.leaderlessTicks = 0
	if g.isServing() {
		if err := g.tickLeadership(); err != nil {
			g.abort(err)
			return
		}
	}
	if (g.role == raft.StateLeader && g.needsHeartbeat()) || slow {
		g.raft.Tick()
		g.markDirty()
	}
	g.replaceUnavailableLeader()
}

func (g *group) tickWithoutLeader() {
	g.election.leaderlessTicks++
	// The time that the local disk takes to store a vote does not count against the election.
	if g.pendingWriteCount > 0 {
		return
	}
	if g.election.delayTicks--; g.election.delayTicks <= 0 && !g.raft.HasReady() {
		g.campaign()
	}
}

// needsHeartbeat reports whether an available follower is a tick behind, which a lost message can cause,
// or whether the quorum is unavailable, in which case CheckQuorum must depose this leader soon.
func (g *group) needsHeartbeat() bool {
	expectedMatch := g.election.expectedMatch
	lagging, voterCount, availableCount := false, 0, 0
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		available := id == g.replicaID || g.routes[id].isAvailable()
		if id == g.replicaID {
			g.election.expectedMatch = progress.Match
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

// replaceUnavailableLeader starts an election if the failure detector suspects the leader's node.
func (g *group) replaceUnavailableLeader() {
	if g.leaderID == raft.None || g.leaderID == g.replicaID || g.routes[g.leaderID].isAvailable() {
		return
	}
	// A message of this round may already have started another replica's election.
	if g.raft.BasicStatus().Lead == g.leaderID {
		_ = g.raft.ForgetLeader() // A follower returns no error.
		g.markDirty()
		g.campaign()
	}
}

// campaign starts a pre-vote, which disturbs no group that has a working leader.
func (g *group) campaign() {
	if g.node.stopping.Load() || g.collection.frozen.Load() {
		return
	}
	g.election.delayTicks = 1
	if g.election.leaderlessTicks > fastElectionTicks {
		g.election.delayTicks = 1 + rand.IntN(voteDelayTicks)
	}
	_ = g.raft.Campaign() // Raft ignores the call on a learner and returns no error.
	g.markDirty()
}

// awaitElectionResult postpones this replica's campaign. The delay grows with the time without a leader,
// so that an election also completes over slow disks and links.
func (g *group) awaitElectionResult() {
	g.election.delayTicks = min(voteDelayTicks+g.election.leaderlessTicks/4, maxVoteDelayTicks) + rand.IntN(voteDelayTicks)
}

// admitPreVote reports whether Raft should see a pre-vote request. The survivors of a failure campaign at
// the same moment; if each granted the other's pre-vote, they would split the vote.
func (g *group) admitPreVote(request *raftpb.Message) bool {
	// A campaign of this round has not yet set election.lastEntry.
	if g.processReady(); g.isClosed() {
		return false
	}
	status := g.raft.BasicStatus()
	if request.GetFrom() == status.Lead && request.GetTerm() > status.GetTerm() {
		// The leader has restarted or stepped down.
		_ = g.raft.ForgetLeader() // A follower returns no error.
		g.awaitElectionResult()
		return true
	}
	if status.RaftState != raft.StatePreCandidate || request.GetTerm() != status.GetTerm()+1 || g.election.leaderlessTicks > fastElectionTicks {
		return true
	}
	precedence := cmp.Or(
		cmp.Compare(g.election.lastEntry.term, request.GetLogTerm()),
		cmp.Compare(g.election.lastEntry.index, request.GetIndex()),
		cmp.Compare(request.GetFrom(), g.replicaID),
	)
	if precedence < 0 {
		return true
	}
	// The sender may have ignored this replica's pre-vote while it still followed the old leader.
	g.campaign()
	return false
}
