package group

import (
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

// docs/formats/log-snapshot.md specifies the layout.
const snapshotFormatVersion = 1

// buildBootstrapSnapshot returns the state from which every initial voter of a group starts.
func buildBootstrapSnapshot(schema *metapb.Collection, groupIndex uint32, initialNodes []string) (*raftpb.Snapshot, error) {
	initial := &peerpb.Membership{}
	for index, name := range initialNodes {
		initial.Members = append(initial.Members, &peerpb.Member{ReplicaId: uint64(index + 1), Node: name})
	}
	state := &peerpb.GroupState{FormatVersion: snapshotFormatVersion, Membership: initial}
	for index := int(groupIndex); index < len(schema.InitialPositions); index += int(schema.LogGroupCount) {
		state.Shards = append(state.Shards, &peerpb.ShardState{Position: schema.InitialPositions[index], HasVersions: schema.HasInitialVersions})
	}
	return buildInitialSnapshot(state)
}

func buildInitialSnapshot(state *peerpb.GroupState) (*raftpb.Snapshot, error) {
	data, err := state.MarshalVT()
	metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: membership.BuildConfState(state.Membership)}
	return &raftpb.Snapshot{Data: data, Metadata: metadata}, err
}

// encodeState returns the snapshot data for an index entry. The retry tables are newer than the index entry, which is
// harmless: they hold only committed writes, and a replay skips the positions that they cover.
func (m *stateMachine) encodeState(at *sparseIndexEntry, isServing bool) ([]byte, error) {
	state := &peerpb.GroupState{FormatVersion: snapshotFormatVersion, Membership: at.membership, LogTimeMs: m.getLogTime().Milliseconds()}
	state.Branches = m.listBranchesThrough(at.index)
	if m.fence.Epoch != 0 {
		state.FenceEpoch, state.FenceWriter = m.fence.Epoch, m.fence.Writer[:]
		state.ReplacementLogTimeMs = m.replacementTime.Milliseconds()
	}
	for slot, s := range m.shards {
		maxPosition := uint64(math.MaxUint64)
		if isServing {
			maxPosition = s.head
		}
		state.Shards = append(state.Shards, &peerpb.ShardState{Position: at.shards[slot].position, RetryTable: s.retries.Encode(maxPosition), HasVersions: s.hasVersions})
	}
	return state.MarshalVT()
}

// DecodeState accepts empty data, which is the state of a replica that awaits its first snapshot.
func DecodeState(data []byte) (*peerpb.GroupState, error) {
	state := &peerpb.GroupState{}
	if err := state.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	if len(data) > 0 && state.FormatVersion != snapshotFormatVersion {
		return nil, fmt.Errorf("snapshot has unsupported format version %d", state.FormatVersion)
	}
	return state, nil
}

func (m *stateMachine) restore(state *peerpb.GroupState, index uint64) (err error) {
	if len(state.Shards) == 0 {
		state.Shards = make([]*peerpb.ShardState, len(m.shards))
	}
	if len(state.Shards) != len(m.shards) {
		return fmt.Errorf("snapshot has %d shards, expected %d", len(state.Shards), len(m.shards))
	}
	m.branches.Store(new(state.Branches))
	for slot, s := range m.shards {
		s.head, s.hasVersions = state.Shards[slot].GetPosition(), state.Shards[slot].GetHasVersions()
		s.appliedHead.Store(s.head)
		if s.retries, err = retrytable.Decode(state.Shards[slot].GetRetryTable()); err != nil {
			return fmt.Errorf("snapshot of shard %s: %w", s.id, err)
		}
		s.retries.SkipTo(s.head)
	}
	m.appliedIndex, m.fence = index, record.Fence{Epoch: state.FenceEpoch}
	copy(m.fence.Writer[:], state.FenceWriter)
	m.replacementTime = time.Duration(state.ReplacementLogTimeMs) * time.Millisecond
	m.publishedFence.Store(new(m.fence))
	m.clock = logClock{logTime: time.Duration(state.LogTimeMs) * time.Millisecond, observedAt: m.worker.now}
	m.membership = state.Membership
	m.sparseIndex = nil
	m.addIndexEntry()
	return nil
}
