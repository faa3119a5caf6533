package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

// A membership change takes effect on each replica when that learns of its commit, which only a leader announces.
// If the leader fails meanwhile, the longest log can be on a replica that does not campaign, because it has applied its
// removal or not yet its promotion, while the others need its vote. Pre-votes and their responses therefore carry the
// sender's last applied entry, in two fields that Raft does not read there.

func isPreVoteOrResponse(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVote || message.GetType() == raftpb.MsgPreVoteResp
}

func (e *election) addCommitHint(message *raftpb.Message) {
	if !isPreVoteOrResponse(message) {
		return
	}
	index := e.group.state.appliedIndex
	if term, err := e.group.storage.Term(index); err == nil {
		message.Commit, message.RejectHint = &index, &term
	}
}

// applyCommitHint interrupts the replica's own campaign, so a voter waits until its election has stalled.
func (e *election) applyCommitHint(message *raftpb.Message) {
	g := e.group
	if !isPreVoteOrResponse(message) || message.GetCommit() <= g.raft.BasicStatus().GetCommit() {
		return
	}
	if member := membership.FindMember(g.state.membership, g.replicaID); member != nil && !member.Learner && e.leaderlessTicks <= fastElectionTicks {
		return
	}
	if term, err := g.storage.Term(message.GetCommit()); err != nil || term != message.GetRejectHint() {
		return
	}
	// The storage can hold an entry that a pending write replaces. For an append, unlike a heartbeat, Raft compares
	// Index and LogTerm with its own log before it commits. The sender is not the leader.
	g.stepMessage(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: message.From, To: message.To, Term: new(g.raft.BasicStatus().GetTerm()),
		Index: message.Commit, LogTerm: message.RejectHint, Commit: message.Commit,
	})
	_ = g.raft.ForgetLeader() // No role returns an error.
}
