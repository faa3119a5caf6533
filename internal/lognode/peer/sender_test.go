package peer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

// recordingPeer passes the header of each frame of a Replicate call to batches.
type recordingPeer struct {
	peerpb.PeerClient
	batches chan *peerpb.MessageBatch
}

type recordingCall struct {
	peerpb.Peer_ReplicateClient
	ctx     context.Context
	batches chan *peerpb.MessageBatch
}

func (p recordingPeer) Replicate(ctx context.Context, _ ...grpc.CallOption) (peerpb.Peer_ReplicateClient, error) {
	return recordingCall{ctx: ctx, batches: p.batches}, nil
}

func (c recordingCall) SendMsg(frame any) error {
	c.batches <- frame.(*codec.PayloadMessage).Header.(*peerpb.MessageBatch)
	return nil
}

func (c recordingCall) RecvMsg(any) error {
	<-c.ctx.Done()
	return c.ctx.Err()
}

// A new stream can reach a new disk, which must have the revocations before it votes.
func TestRevocationsPrecedeEachStreamAndFollowEachChange(t *testing.T) {
	counters := &diskcheck.Counters{}
	loadRevocation := func(version uint64) map[string]uint64 {
		state := &peerpb.NodeState{RevokedExclusions: map[string]uint64{"log-0/log-1": version}}
		data, err := state.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, counters.Load(data, "log-0"))
		return state.RevokedExclusions
	}
	s := newSender(Config{Runtime: &node.Runtime{}, Counters: counters, GetSyncCounter: func() *peerpb.SyncCounter { return nil }})
	recipient := recordingPeer{batches: make(chan *peerpb.MessageBatch, 1)}
	sendMessage := func() (revocations map[string]uint64) {
		s.queueMessages([]group.Message{{Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum()}}}, true)
		return (<-recipient.batches).RevokedExclusions
	}
	expected := loadRevocation(1)
	for _, nextVersion := range []uint64{2, 3} {
		result := make(chan error, 1)
		go func() { result <- s.sendQueuedMessages(t.Context(), recipient) }()
		require.Equal(t, expected, sendMessage())
		require.Empty(t, sendMessage())
		expected = loadRevocation(nextVersion)
		require.Equal(t, expected, sendMessage())
		s.cancelCall()
		require.ErrorIs(t, <-result, context.Canceled)
	}
}
