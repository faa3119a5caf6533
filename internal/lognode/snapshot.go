package lognode

import (
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

// docs/formats/log-snapshot.md specifies the layout.
const snapshotFormatVersion = 1

// buildFoundingSnapshot returns the state from which every founding replica of a group starts.
func buildFoundingSnapshot(schema *metapb.Collection, groupIndex uint32, initialNodes []string) (*raftpb.Snapshot, error) {
	membership := &peerpb.Membership{}
	for index, name := range initialNodes {
		membership.Members = append(membership.Members, &peerpb.Member{ReplicaId: uint64(index + 1), Node: name})
	}
	state := &peerpb.GroupState{FormatVersion: snapshotFormatVersion, Membership: membership}
	for index := int(groupIndex); index < len(schema.InitialPositions); index += int(schema.LogGroupCount) {
		state.Shards = append(state.Shards, &peerpb.ShardState{Position: schema.InitialPositions[index]})
	}
	return buildInitialSnapshot(state)
}

func buildInitialSnapshot(state *peerpb.GroupState) (*raftpb.Snapshot, error) {
	data, err := state.MarshalVT()
	metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: buildConfState(state.Membership)}
	return &raftpb.Snapshot{Data: data, Metadata: metadata}, err
}

func buildConfState(membership *peerpb.Membership) *raftpb.ConfState {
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

// encodeState returns the snapshot data for a mark. The retry tables are newer than the mark, which is
// harmless: they hold only committed writes, and a replay skips the positions that they cover.
func (g *group) encodeState(at *mark) ([]byte, error) {
	state := &peerpb.GroupState{FormatVersion: snapshotFormatVersion, Membership: at.membership, LogTimeMs: g.getLogTime().Milliseconds()}
	for slot, s := range g.shards {
		maxPosition := uint64(math.MaxUint64)
		if g.isServing() {
			maxPosition = s.head
		}
		state.Shards = append(state.Shards, &peerpb.ShardState{Position: at.shards[slot].position, RetryTable: s.retries.Encode(maxPosition)})
	}
	return state.MarshalVT()
}

// decodeState accepts empty data, which is the state of a replica that awaits its first snapshot.
func decodeState(data []byte) (*peerpb.GroupState, error) {
	state := &peerpb.GroupState{}
	if err := state.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	if len(data) > 0 && state.FormatVersion != snapshotFormatVersion {
		return nil, fmt.Errorf("snapshot has unsupported format version %d", state.FormatVersion)
	}
	return state, nil
}

// restoreSnapshot replaces the applied state.
func (g *group) restoreSnapshot(snapshot *raftpb.Snapshot) error {
	state, err := decodeState(snapshot.GetData())
	if err != nil {
		return err
	}
	return g.restoreState(state, snapshot.GetMetadata().GetIndex())
}

func (g *group) restoreState(state *peerpb.GroupState, index uint64) (err error) {
	if len(state.Shards) == 0 {
		state.Shards = make([]*peerpb.ShardState, len(g.shards))
	}
	if len(state.Shards) != len(g.shards) {
		return fmt.Errorf("snapshot has %d shards, expected %d", len(state.Shards), len(g.shards))
	}
	for slot, s := range g.shards {
		s.head = state.Shards[slot].GetPosition()
		if s.retries, err = retrytable.Decode(state.Shards[slot].GetRetryTable()); err != nil {
			return fmt.Errorf("snapshot of shard %s: %w", s.id, err)
		}
		s.retries.SkipTo(s.head)
	}
	g.appliedIndex = index
	g.clock = logClock{logTime: time.Duration(state.LogTimeMs) * time.Millisecond, observedAt: g.worker.now}
	g.setMembership(state.Membership)
	g.marks = nil
	g.addMark()
	for _, s := range g.shards {
		g.reattachSubscriptions(s)
	}
	return nil
}
