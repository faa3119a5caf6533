package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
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

func TestRestartedReplicaHelpsOnlyTheLongestLogToWin(t *testing.T) {
	g := newIdleGroup(t)
	admit := func(messageType raftpb.MessageType, term, lastIndex uint64) bool {
		return g.meetsRequirement(&raftpb.Message{Type: &messageType, Term: &term, LogTerm: &term, Index: &lastIndex})
	}
	// No time without a leader lifts a requirement.
	g.election.leaderlessTicks = 100 * fastElectionTicks
	g.SetRequirement(&peerpb.ReplicaRequirement{AwaitedNodes: []string{"other"}})
	for messageType := range raftpb.MessageType_name {
		require.False(t, admit(raftpb.MessageType(messageType), 2, 6), "the awaited node may hold an acknowledged entry")
	}

	g.SetRequirement(&peerpb.ReplicaRequirement{LogEnd: &peerpb.EntryID{Term: 2, Index: 6}})
	for _, messageType := range []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote} {
		require.False(t, admit(messageType, 2, 5))
		require.True(t, admit(messageType, 2, 6))
	}
	require.False(t, admit(raftpb.MsgApp, 1, 9), "the sender was deposed in term 2")
	require.True(t, admit(raftpb.MsgApp, 2, 1))
	require.False(t, admit(raftpb.MsgTimeoutNow, 2, 0))
	g.election.lastEntry = entryID{2, 5}
	require.False(t, admit(raftpb.MsgPreVoteResp, 3, 0))
	g.election.lastEntry = entryID{2, 6}
	require.True(t, admit(raftpb.MsgPreVoteResp, 3, 0))
}

func TestVoteRequestWaitsUntilItsTermIsDurable(t *testing.T) {
	g := newIdleGroup(t)
	g.worker.output = &Output{}
	request := &raftpb.Message{Type: raftpb.MsgVote.Enum(), From: new(uint64(1)), To: new(uint64(2))}
	require.NoError(t, g.routeMessage(request))
	require.Empty(t, g.worker.output.messages)
	require.Equal(t, []*raftpb.Message{request}, g.worker.output.responses[0].messages)
}

func TestRepeatedCampaignsBackOffWithTheNumberOfLeaderlessGroups(t *testing.T) {
	countTicksUntilCampaign := func(leaderlessCount int, preferredNode string) (tickCount int) {
		g := newIdleGroup(t)
		g.collection, g.worker.leaderlessCount = &Collection{}, leaderlessCount
		g.collection.placement.Store(&metapb.Placement{Groups: []*metapb.GroupPlacement{{Nodes: []string{preferredNode}}}})
		for g.election.delayTicks = 1; g.raft.BasicStatus().RaftState == raft.StateFollower; tickCount++ {
			g.election.tickWithoutLeader()
		}
		return tickCount
	}
	require.Equal(t, 1, countTicksUntilCampaign(1, "other"))
	require.Equal(t, 11, countTicksUntilCampaign(8000, "absent"))
	require.Equal(t, 81, countTicksUntilCampaign(8000, "other"))
}
