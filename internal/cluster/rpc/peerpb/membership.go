package peerpb

import "slices"

// IsJoint reports whether one voter is replacing another.
func (x *Membership) IsJoint() bool { return x.GetLeavingReplicaId() != 0 }

// ListVoterSets returns the sets of voters in each of which a quorum has a majority: the voters or, for a joint membership,
// those after the replacement and those before it.
func (x *Membership) ListVoterSets() [][]*Member {
	listVotersExcept := func(replicaID uint64) []*Member {
		return slices.DeleteFunc(slices.Clone(x.GetMembers()), func(member *Member) bool { return member.Learner || member.ReplicaId == replicaID })
	}
	sets := [][]*Member{listVotersExcept(x.GetLeavingReplicaId())}
	if x.IsJoint() {
		sets = append(sets, listVotersExcept(x.JoiningReplicaId))
	}
	return sets
}
