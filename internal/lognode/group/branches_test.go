package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
)

func restoreSingleShard(t *testing.T, state *peerpb.GroupState, index uint64) *stateMachine {
	m := &stateMachine{
		host: NewHost(Config{WorkerCount: 1}, idleEnvironment{}), worker: &Worker{now: time.Now()},
		collection: &Collection{schema: &metapb.Collection{LogGroupCount: 1}}, shards: []*shardLog{{}},
	}
	require.NoError(t, m.restore(state, index))
	return m
}

// applyOneRowEach applies one entry for each of branchIDs.
func applyOneRowEach(t *testing.T, m *stateMachine, branchIDs ...uint32) {
	for _, id := range branchIDs {
		m.appliedIndex++
		write := record.Write{WriteHeader: record.WriteHeader{Producer: record.ProducerID{1}, Sequence: m.appliedIndex}, Rows: []record.Row{{Key: []byte("a"), Deleted: true}}}
		records := []logentry.Record{{Record: record.Format{Dimension: 1}.Build([]record.Write{write}), FirstPosition: m.shards[0].head + 1}}
		require.NoError(t, m.applyRecords(logentry.Append(nil, 0, id, records), false))
	}
}

func TestBranchesOutlastASnapshotAndItsReplay(t *testing.T) {
	m := restoreSingleShard(t, &peerpb.GroupState{}, 1)
	applyOneRowEach(t, m, 0, 7, 7, 8)
	m.addIndexEntry()
	applyOneRowEach(t, m, 8, 7)
	data, err := m.encodeState(m.getLastIndexEntry(), false)
	require.NoError(t, err)
	state, err := DecodeState(data)
	require.NoError(t, err)
	restored := restoreSingleShard(t, state, m.getLastIndexEntry().index)
	require.Empty(t, restored.findBranches(0, 6, []uint64{5}).BranchIds, "the position is not applied")
	applyOneRowEach(t, restored, 8, 7)
	for _, replica := range []*stateMachine{m, restored} {
		require.Equal(t, []uint32{0, 0, 7, 7, 8, 8, 7, 0}, replica.findBranches(0, 6, []uint64{0, 1, 2, 3, 4, 5, 6, 7}).BranchIds)
	}
}

func TestOldestBranchesBecomeUnknown(t *testing.T) {
	m := restoreSingleShard(t, &peerpb.GroupState{}, 1)
	for id := range uint32(maxBranchCount + 1) {
		applyOneRowEach(t, m, id+1)
	}
	require.Equal(t, []uint32{0, 2}, m.findBranches(0, maxBranchCount, []uint64{1, 2}).BranchIds)
}
