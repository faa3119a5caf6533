package membership

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

// IsChange reports whether entry changes the configuration.
func IsChange(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryConfChange || entry.GetType() == raftpb.EntryConfChangeV2
}

// DecodeChange returns the change in a configuration entry and the membership that results from it.
func DecodeChange(entry *raftpb.Entry) (raftpb.ConfChangeI, *peerpb.Membership, error) {
	var change interface {
		raftpb.ConfChangeI
		proto.Message
		GetContext() []byte
	} = &raftpb.ConfChange{}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change = &raftpb.ConfChangeV2{}
	}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return nil, nil, fmt.Errorf("decode configuration change: %w", err)
	}
	next := &peerpb.Membership{}
	if err := next.UnmarshalVT(change.GetContext()); err != nil {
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
		}
	}
	voterIDs := []*[]uint64{&confState.Voters, &confState.VotersOutgoing}
	for index, voters := range membership.ListVoterSets() {
		for _, voter := range voters {
			*voterIDs[index] = append(*voterIDs[index], voter.ReplicaId)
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
