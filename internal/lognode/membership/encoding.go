package membership

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

// DecodeChange returns the change in a configuration entry and the membership that results from it.
func DecodeChange(data []byte) (*raftpb.ConfChange, *peerpb.Membership, error) {
	change, next := &raftpb.ConfChange{}, &peerpb.Membership{}
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, nil, fmt.Errorf("decode configuration change: %w", err)
	}
	if err := next.UnmarshalVT(change.Context); err != nil {
		return nil, nil, fmt.Errorf("decode membership: %w", err)
	}
	return change, next, nil
}

// BuildConfState converts a membership to the form that Raft stores.
func BuildConfState(membership *peerpb.Membership) *raftpb.ConfState {
	confState := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.GetMembers() {
		if member.Learner {
			confState.Learners = append(confState.Learners, member.ReplicaId)
		} else {
			confState.Voters = append(confState.Voters, member.ReplicaId)
		}
	}
	return confState
}

// FindMember returns nil if membership does not list replicaID.
func FindMember(membership *peerpb.Membership, replicaID uint64) *peerpb.Member {
	for _, member := range membership.GetMembers() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}
