package lognode

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

// newIdleGroup returns replica 1 of two voters, on a node that runs neither workers nor probes.
func newIdleGroup(t *testing.T) *group {
	c := startTestCluster(t, 0, nil)
	n := newLogNode(c.clientRuntime, &c.config)
	n.abort(nil)
	storage := raft.NewMemoryStorage()
	metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2}}}
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
	rawNode, err := raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: electionTicks, HeartbeatTick: 1, MaxInflightMsgs: 1, Storage: storage})
	require.NoError(t, err)
	return &group{node: n, worker: n.workers[0], replicaID: 1, raft: rawNode, routes: map[uint64]*peer{2: n.getPeer("other")}}
}

func TestPeerWithoutProbeResponseDoesNotCountAsFull(t *testing.T) {
	g := newIdleGroup(t)
	g.node.usage.freeDiskBytes.Store(1 << 30)
	require.EqualValues(t, 1<<30, (&admissionControl{usage: &g.node.usage}).findLeastDiskHeadroom(g))
}

func TestStoppingNodeIgnoresTransfer(t *testing.T) {
	g := newIdleGroup(t)
	for _, isStopping := range []bool{true, false} {
		g.node.stopping.Store(isStopping)
		g.receiveMessage(g.routes[2], &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(1))})
		require.Equal(t, !isStopping, g.raft.BasicStatus().RaftState == raft.StateCandidate)
	}
}

func TestShutdownDoesNotWaitForAFrozenGroup(t *testing.T) {
	g := newIdleGroup(t)
	g.collection, g.membership = &collection{}, &peerpb.Membership{Members: []*peerpb.Member{{ReplicaId: 2, Node: "other"}}}
	require.NoError(t, g.raft.Campaign())
	require.True(t, g.continueHandOver())
	g.collection.frozen.Store(true)
	require.False(t, g.continueHandOver())
}
