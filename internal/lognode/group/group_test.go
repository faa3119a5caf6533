package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

// idleEnvironment runs neither workers nor probes.
type idleEnvironment struct{ Environment }

func (idleEnvironment) Now() time.Time     { return time.Time{} }
func (idleEnvironment) Connect(*Peer) Link { return nil }

// newIdleGroup returns replica 1 of two voters.
func newIdleGroup(t *testing.T) *Group {
	h := NewHost(Config{WorkerCount: 1}, idleEnvironment{})
	storage := raft.NewMemoryStorage()
	metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2}}}
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
	rawNode, err := raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: electionTicks, HeartbeatTick: 1, MaxInflightMsgs: 1, Storage: storage})
	require.NoError(t, err)
	g := &Group{host: h, worker: h.Workers[0], replicaID: 1, raft: rawNode}
	g.election.group = g
	g.router = messageRouter{group: g, routes: map[uint64]*Peer{2: h.Peers.Get("other")}}
	return g
}

func TestPeerWithoutProbeResponseDoesNotCountAsFull(t *testing.T) {
	g := newIdleGroup(t)
	g.host.Usage.FreeDiskBytes.Store(1 << 30)
	require.EqualValues(t, 1<<30, (&admissionControl{usage: &g.host.Usage}).findLeastDiskHeadroom(g))
}

func TestStoppingNodeIgnoresTransfer(t *testing.T) {
	g := newIdleGroup(t)
	for _, isStopping := range []bool{true, false} {
		g.host.isStopping.Store(isStopping)
		g.router.receiveMessage(g.router.routes[2], &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(1))})
		require.Equal(t, !isStopping, g.raft.BasicStatus().RaftState == raft.StateCandidate)
	}
}

func TestLeaderCampaignsAtOnceIfACandidateWithAShorterLogDeposesIt(t *testing.T) {
	for candidateIndex, expectedRole := range map[uint64]raft.StateType{1: raft.StateCandidate, 2: raft.StateFollower} {
		g := newIdleGroup(t)
		g.collection = &Collection{}
		require.NoError(t, g.raft.Campaign())
		g.raft.Advance(g.raft.Ready())
		g.stepMessage(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(1))})
		require.Equal(t, raft.StateLeader, g.raft.BasicStatus().RaftState)
		g.router.receiveMessage(g.router.routes[2], &raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(2)), LogTerm: new(uint64(1)), Index: &candidateIndex,
		})
		require.Equal(t, expectedRole, g.raft.BasicStatus().RaftState)
	}
}

func TestShutdownDoesNotWaitForAFrozenGroup(t *testing.T) {
	g := newIdleGroup(t)
	g.collection, g.state.membership = &Collection{}, &peerpb.Membership{Members: []*peerpb.Member{{ReplicaId: 2, Node: "other"}}}
	require.NoError(t, g.raft.Campaign())
	require.True(t, g.ContinueShutdown())
	g.collection.frozen.Store(true)
	require.False(t, g.ContinueShutdown())
}

func TestRestartedLeaderHelpsOnlyTheLongestLogToWin(t *testing.T) {
	g := newIdleGroup(t)
	g.state.membership = &peerpb.Membership{Members: []*peerpb.Member{{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}, {ReplicaId: 4, Learner: true}}}
	restart := func() { g.election = election{group: g, lastEntry: entryID{1, 5}, voterLogs: map[uint64]entryID{}} }
	admit := func(messageType raftpb.MessageType, from, lastIndex uint64) bool {
		return g.election.admitAfterLeadership(&raftpb.Message{Type: &messageType, From: &from, LogTerm: new(uint64(1)), Index: &lastIndex})
	}
	restart()
	require.False(t, admit(raftpb.MsgPreVoteResp, 2, 0), "replica 3 may hold an acknowledged entry")
	require.True(t, admit(raftpb.MsgPreVoteResp, 3, 0))

	restart()
	require.False(t, admit(raftpb.MsgPreVote, 2, 5))
	require.True(t, admit(raftpb.MsgPreVote, 3, 6))
	require.False(t, admit(raftpb.MsgVote, 2, 5))
	require.False(t, admit(raftpb.MsgPreVoteResp, 2, 0))
	require.True(t, admit(raftpb.MsgVote, 3, 6))
	g.election.leaderlessTicks = fastElectionTicks + 1
	require.True(t, admit(raftpb.MsgVote, 2, 5), "replica 3 is absent")
}

func TestVoteRequestWaitsUntilItsTermIsDurable(t *testing.T) {
	g := newIdleGroup(t)
	g.worker.output = &Output{}
	request := &raftpb.Message{Type: raftpb.MsgVote.Enum(), From: new(uint64(1)), To: new(uint64(2))}
	require.NoError(t, g.routeMessage(request))
	require.Empty(t, g.worker.output.messages)
	require.Equal(t, []*raftpb.Message{request}, g.worker.output.responses[0].messages)
}
