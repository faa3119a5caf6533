package group

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

// An exclusion promises that no entry is committed on only the two nodes, but two followers form a majority without exchanging a
// message. A follower that may exclude another voter therefore makes its append responses conditional: the leader counts
// them only once its own copy is durable.

// conditionalResponseHint marks a conditional append response in RejectHint, which Raft reads only in a rejection.
const conditionalResponseHint uint64 = 1

// mayHaveUnavailableVoter is true from before the node begins to exclude one of the group's voters, until it readmits it.
func (m *messageRouter) mayHaveUnavailableVoter() bool {
	g := m.group
	return g.state.appliedIndex < g.maxMembershipIndex || slices.ContainsFunc(g.state.membership.GetMembers(), func(member *peerpb.Member) bool {
		return !member.Learner && member.Node != g.host.config.Name && !m.routes[member.ReplicaId].IsAvailable()
	})
}

// holdConditionalResponse reports whether response must wait for the leader's disk.
func (m *messageRouter) holdConditionalResponse(response *raftpb.Message) (isHeld bool) {
	g := m.group
	if response.GetRejectHint() != conditionalResponseHint || response.GetReject() || g.role != raft.StateLeader || response.GetTerm() != g.term.Load() {
		return false
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isHeld = isHeld || id == g.replicaID && progress.Match < response.GetIndex()
	})
	if isHeld && !slices.ContainsFunc(m.conditionalResponses, func(held *raftpb.Message) bool {
		return held.GetFrom() == response.GetFrom() && held.GetIndex() == response.GetIndex() && held.GetTerm() == response.GetTerm()
	}) {
		m.conditionalResponses = append(m.conditionalResponses, response)
	}
	return isHeld
}

// retryConditionalResponses follows a storage append.
func (m *messageRouter) retryConditionalResponses() {
	responses := m.conditionalResponses
	m.conditionalResponses = nil
	for _, response := range responses {
		if sender := m.routes[response.GetFrom()]; sender.IsAvailable() {
			m.receiveMessage(sender, response)
		}
	}
}
