package group

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// newStoredGroup returns voter 1 of three, which has stored the entries 2 and 3 of term 2 and knows of no commit.
func newStoredGroup(t *testing.T) (*Group, *logstore.Store) {
	store, err := logstore.Open(logstore.Config{Directory: t.TempDir(), FileSize: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	members := &peerpb.Membership{Members: []*peerpb.Member{{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}}}
	snapshot, err := buildInitialSnapshot(&peerpb.GroupState{Membership: members})
	require.NoError(t, err)
	g := newIdleGroup(t)
	g.state.membership, g.election.group = members, g
	g.storage, err = store.CreateGroup(shard.GroupID{}, 1, snapshot)
	require.NoError(t, err)
	entries := []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(2))}, {Index: new(uint64(3)), Term: new(uint64(2))}}
	store.Append([]logstore.Update{{Group: g.storage, Entries: entries, HardState: logstore.HardState{Term: 2, Commit: 1}}}, nil)
	require.NoError(t, store.Sync())
	g.raft, err = raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: electionTicks, HeartbeatTick: 1, MaxInflightMsgs: 1, Storage: g.storage})
	require.NoError(t, err)
	return g, store
}

func TestStalledElectionCommitsWhatAPeerHasApplied(t *testing.T) {
	sender, _ := newStoredGroup(t)
	g, _ := newStoredGroup(t)
	applyHint := func(appliedIndex, termOffset uint64) (commitIndex uint64) {
		message := &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(2)), To: new(uint64(1))}
		sender.state.appliedIndex = appliedIndex
		sender.election.addCommitHint(message)
		*message.RejectHint += termOffset
		g.election.applyCommitHint(message)
		require.Equal(t, raft.None, g.raft.BasicStatus().Lead)
		return g.raft.BasicStatus().GetCommit()
	}
	require.EqualValues(t, 1, applyHint(2, 0), "an election that has just begun is not interrupted")
	g.election.leaderlessTicks = fastElectionTicks + 1
	require.EqualValues(t, 1, applyHint(2, 1), "another entry was committed at that index")
	require.EqualValues(t, 2, applyHint(2, 0))
	require.NoError(t, g.raft.Campaign())
	applyHint(2, 0)
	require.Equal(t, raft.StateCandidate, g.raft.BasicStatus().RaftState, "a known commit interrupts no campaign")
	g.election.leaderlessTicks, g.state.membership.Members[0].Learner = 0, true
	require.EqualValues(t, 3, applyHint(3, 0), "a learner has no campaign to interrupt")
}

func TestCommitHintIgnoresAStoredEntryThatRaftHasReplaced(t *testing.T) {
	// The first index replaces the hinted entry, and the second truncates the log before it.
	for _, replacedIndex := range []uint64{3, 2} {
		g, _ := newStoredGroup(t)
		g.election.leaderlessTicks = fastElectionTicks + 1
		previousTerm, err := g.storage.Term(replacedIndex - 1)
		require.NoError(t, err)
		// No round follows, so the storage keeps its entries of term 2, as on a stalled disk.
		g.stepMessage(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(uint64(3)), Index: new(replacedIndex - 1), LogTerm: &previousTerm,
			Entries: []*raftpb.Entry{{Index: &replacedIndex, Term: new(uint64(3))}},
		})
		g.election.applyCommitHint(&raftpb.Message{
			Type: raftpb.MsgPreVote.Enum(), From: new(uint64(2)), To: new(uint64(1)), Commit: new(uint64(3)), RejectHint: new(uint64(2)),
		})
		require.EqualValues(t, 1, g.raft.BasicStatus().GetCommit(), "replaced index %d", replacedIndex)
	}
}
