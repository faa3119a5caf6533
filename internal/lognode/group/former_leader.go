package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

// A follower's acknowledgement carries its sync counter, so the disk check notices if the follower loses the entry.
// A leader sends an entry before it has stored it, and counts its own copy towards the commit without notifying its peers.
// If its disk then loses that copy, the disk check passes, and the entry is left on one follower.
//
// A replica that was the leader before a restart therefore helps only the longest log to win, which it learns from
// the pre-votes of all other voters. That ends with the next leader or, if a voter is silent, after fastElectionTicks.
// journal/log-simulation.md has the history that showed the need.

// admitAfterLeadership reports whether Raft should see a message that could help a replica to win an election.
func (e *election) admitAfterLeadership(message *raftpb.Message) bool {
	if e.voterLogs == nil || e.leaderlessTicks > fastElectionTicks {
		return true
	}
	g, candidate := e.group, entryID{term: message.GetLogTerm(), index: message.GetIndex()}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
	case raftpb.MsgPreVoteResp:
		if message.GetReject() {
			return true
		}
		// The sender's log is at most as long as this replica's.
		candidate = e.lastEntry
	default:
		return true
	}
	e.voterLogs[message.GetFrom()] = candidate
	// The membership must include the changes that the replica has stored as committed.
	if g.processReady(); g.isClosed() {
		return false
	}
	return !slices.ContainsFunc(g.state.membership.GetMembers(), func(member *peerpb.Member) bool {
		last, isKnown := e.voterLogs[member.ReplicaId]
		return !member.Learner && member.ReplicaId != g.replicaID && (!isKnown || last.compare(candidate) > 0)
	})
}
