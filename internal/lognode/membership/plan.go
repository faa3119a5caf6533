// Package membership decides how the set of replicas of a Raft group changes, and assigns replica IDs.
package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

// Status is what a leader knows about one replica of its group.
type Status struct {
	*peerpb.Member
	IsLeader    bool
	IsAvailable bool
	IsCaughtUp  bool
	// IsLost means that the replica's node has replaced the disk that held it.
	IsLost bool
}

// Change adds, promotes or removes the replica on one node.
type Change struct {
	Type raftpb.ConfChangeType
	Node string
}

// PlanChange returns the next step from members towards desiredNodes, or nil. It never lowers
// the number of intact voters before their replacements vote, and never removes the leader.
func PlanChange(members []Status, desiredNodes []string, canJoin func(node string) bool) *Change {
	for _, member := range members {
		if member.IsLost || (member.Learner && !slices.Contains(desiredNodes, member.Node)) {
			// If the others cannot commit the removal, it would take effect just when the reinstated disk has restored the quorum.
			if !member.Learner && !hasQuorumWithout(members, member.Node) {
				return nil
			}
			return &Change{raftpb.ConfChangeRemoveNode, member.Node}
		}
	}
	votingCount := 0
	for _, node := range desiredNodes {
		switch index := slices.IndexFunc(members, func(member Status) bool { return member.Node == node }); {
		case index < 0:
			if canJoin(node) {
				return &Change{raftpb.ConfChangeAddLearnerNode, node}
			}
		case !members[index].Learner:
			votingCount++
		case members[index].IsAvailable && members[index].IsCaughtUp:
			return &Change{raftpb.ConfChangeAddNode, node}
		}
	}
	if votingCount == 0 || votingCount < len(desiredNodes) {
		return nil
	}
	for _, member := range members {
		if !member.IsLeader && !slices.Contains(desiredNodes, member.Node) && hasQuorumWithout(members, member.Node) {
			return &Change{raftpb.ConfChangeRemoveNode, member.Node}
		}
	}
	return nil
}

// FindReplacedVoter returns the failed voter that a promotion should remove in the same change, or nil. Beside it, the
// promoted replica would be needed for every quorum.
func FindReplacedVoter(members []Status, desiredNodes []string) *peerpb.Member {
	voters := slices.DeleteFunc(slices.Clone(members), func(member Status) bool { return member.Learner })
	index := slices.IndexFunc(voters, func(voter Status) bool { return !voter.IsAvailable && !slices.Contains(desiredNodes, voter.Node) })
	if index < 0 || len(voters) != len(desiredNodes) {
		return nil
	}
	return voters[index].Member
}

func hasQuorumWithout(members []Status, node string) bool {
	voterCount, currentCount := 0, 0
	for _, member := range members {
		if !member.Learner && member.Node != node {
			voterCount++
			if member.IsAvailable && member.IsCaughtUp {
				currentCount++
			}
		}
	}
	return currentCount > voterCount/2
}

// IsPlacementReached reports whether a leader has no follower to repair, no membership to change and no
// preferred leader to yield to.
func IsPlacementReached(members []Status, desiredNodes []string) bool {
	return len(members) == len(desiredNodes) && !slices.ContainsFunc(members, func(member Status) bool {
		rank := slices.Index(desiredNodes, member.Node)
		return rank < 0 || member.IsLeader != (rank == 0) || member.Learner || member.IsLost || !member.IsAvailable || !member.IsCaughtUp
	})
}

// IsRemovalComplete reports whether every voter of a membership without replicaID has applied its removal.
// A voter that has not may still need the replica's vote.
func IsRemovalComplete(replicaID uint64, remotes []*peerpb.ReplicaDescription) bool {
	hasApplied := map[uint64]bool{}
	for _, remote := range remotes {
		hasApplied[remote.ReplicaId] = remote.AppliedIndex > GetJoinIndex(replicaID) && FindMember(remote.Membership, replicaID) == nil
	}
	isUninformedVoter := func(member *peerpb.Member) bool { return !member.Learner && !hasApplied[member.ReplicaId] }
	return slices.ContainsFunc(remotes, func(remote *peerpb.ReplicaDescription) bool {
		return hasApplied[remote.ReplicaId] && !slices.ContainsFunc(remote.Membership.GetMembers(), isUninformedVoter)
	})
}
