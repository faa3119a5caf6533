package lognode

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// memberStatus is what a leader knows about one replica of its group.
type memberStatus struct {
	*peerpb.Member
	isLeader  bool
	available bool
	caughtUp  bool
	// lost means that the replica's node has replaced the disk that held it.
	lost bool
}

// membershipChange adds, promotes or removes the replica on one node.
type membershipChange struct {
	changeType raftpb.ConfChangeType
	node       string
}

// planMembershipChange returns the next step from members towards desiredNodes, or nil. It never lowers
// the number of intact voters before their replacements vote, and never removes the leader.
func planMembershipChange(members []memberStatus, desiredNodes []string, canJoin func(node string) bool) *membershipChange {
	for _, member := range members {
		if member.lost || (member.Learner && !slices.Contains(desiredNodes, member.Node)) {
			return &membershipChange{raftpb.ConfChangeRemoveNode, member.Node}
		}
	}
	votingCount := 0
	for _, node := range desiredNodes {
		switch index := slices.IndexFunc(members, func(member memberStatus) bool { return member.Node == node }); {
		case index < 0:
			if canJoin(node) {
				return &membershipChange{raftpb.ConfChangeAddLearnerNode, node}
			}
		case !members[index].Learner:
			votingCount++
		case members[index].available && members[index].caughtUp:
			return &membershipChange{raftpb.ConfChangeAddNode, node}
		}
	}
	if votingCount == 0 || votingCount < len(desiredNodes) {
		return nil
	}
	for _, member := range members {
		if !member.isLeader && !slices.Contains(desiredNodes, member.Node) && hasQuorumWithout(members, member.Node) {
			return &membershipChange{raftpb.ConfChangeRemoveNode, member.Node}
		}
	}
	return nil
}

func hasQuorumWithout(members []memberStatus, node string) bool {
	voterCount, currentCount := 0, 0
	for _, member := range members {
		if !member.Learner && member.Node != node {
			voterCount++
			if member.available && member.caughtUp {
				currentCount++
			}
		}
	}
	return currentCount > voterCount/2
}

// listMembers must be called on a serving leader. A replica is caught up if it has stored expectedIndex.
func (g *group) listMembers(expectedIndex uint64) []memberStatus {
	members := make([]memberStatus, len(g.membership.Members))
	for index, member := range g.membership.Members {
		status := memberStatus{Member: member, isLeader: member.ReplicaId == g.replicaID}
		status.available, status.caughtUp = status.isLeader, status.isLeader
		if disk := g.routes[member.ReplicaId].getDisk(); disk != nil {
			status.available, status.lost = true, !belongsToDisk(g.id.Collection, member.ReplicaId, disk)
		}
		members[index] = status
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		for index := range members {
			if members[index].ReplicaId == id && progress.State == tracker.StateReplicate && progress.Match >= expectedIndex {
				members[index].caughtUp = true
			}
		}
	})
	return members
}

// reconcileMembership proposes the next membership change, unless one is still unapplied.
func (g *group) reconcileMembership(members []memberStatus) error {
	if g.proposals.membershipIndex > g.appliedIndex {
		return nil
	}
	canJoin := func(node string) bool { return g.node.getPeer(node).getDisk() != nil }
	if change := planMembershipChange(members, g.getPlacement().Nodes, canJoin); change != nil {
		return g.proposeMembershipChange(change)
	}
	return nil
}

func (g *group) proposeMembershipChange(change *membershipChange) error {
	next := g.membership.CloneVT()
	if change.changeType == raftpb.ConfChangeAddLearnerNode {
		replicaID := buildReplicaID(g.proposals.lastIndex+1, g.node.getPeer(change.node).disk.Load())
		next.Members = append(next.Members, &peerpb.Member{ReplicaId: replicaID, Node: change.node})
	}
	index := slices.IndexFunc(next.Members, func(member *peerpb.Member) bool { return member.Node == change.node })
	member := next.Members[index]
	member.Learner = change.changeType == raftpb.ConfChangeAddLearnerNode
	if change.changeType == raftpb.ConfChangeRemoveNode {
		next.Members = slices.Delete(next.Members, index, index+1)
	}
	data, err := next.MarshalVT()
	if err != nil {
		return err
	}
	// Raft drops the proposal during a leadership transfer. A later tick plans the change again.
	if g.raft.ProposeConfChange(&raftpb.ConfChange{Type: &change.changeType, NodeId: &member.ReplicaId, Context: data}) == nil {
		g.proposals.lastIndex++
		g.proposals.membershipIndex = g.proposals.lastIndex
		g.node.metrics.membershipChanges.Inc()
		g.markDirty()
	}
	return nil
}

func decodeMembershipChange(data []byte) (*raftpb.ConfChange, *peerpb.Membership, error) {
	change, next := &raftpb.ConfChange{}, &peerpb.Membership{}
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, nil, fmt.Errorf("decode configuration change: %w", err)
	}
	if err := next.UnmarshalVT(change.Context); err != nil {
		return nil, nil, fmt.Errorf("decode membership: %w", err)
	}
	return change, next, nil
}

func (g *group) applyMembershipChange(data []byte) error {
	change, next, err := decodeMembershipChange(data)
	if err != nil {
		return err
	}
	g.raft.ApplyConfChange(change)
	g.setMembership(next)
	// With a lower commit index, a restarted replica would count the votes of the previous membership.
	g.worker.output.updates = append(g.worker.output.updates, logstore.Update{Group: g.storage, SyncsCommit: true})
	if g.isServing() {
		g.publishLeadership()
	}
	return nil
}

func (g *group) setMembership(membership *peerpb.Membership) {
	routes := map[uint64]*peer{}
	// The leader can be newer than the membership of a replica that is catching up.
	if leader := g.routes[g.leaderID]; leader != nil {
		routes[g.leaderID] = leader
	}
	for _, member := range membership.GetMembers() {
		if member.Node != g.node.name {
			routes[member.ReplicaId] = g.node.getPeer(member.Node)
		}
	}
	g.membership, g.routes = membership, routes
}

// findMember returns nil if membership does not list replicaID.
func findMember(membership *peerpb.Membership, replicaID uint64) *peerpb.Member {
	for _, member := range membership.GetMembers() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}

// includeRecipient adds this replica, as a learner, to a snapshot from before it joined. A leader's
// snapshot is at its truncation point, and Raft ignores a snapshot that does not list its recipient.
func (g *group) includeRecipient(snapshot *raftpb.Snapshot) {
	confState := raftpb.EnsureSnapshot(snapshot).Metadata.ConfState
	if !slices.Contains(confState.Voters, g.replicaID) && !slices.Contains(confState.Learners, g.replicaID) {
		confState.Learners = append(confState.Learners, g.replicaID)
	}
}
