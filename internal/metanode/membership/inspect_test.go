package membership

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestLatePeerReportsAnOldDiskAfterARestart(t *testing.T) {
	const memberID, startCounter, laterCounter = 1, 5, 9
	for _, recordedCounter := range []uint64{startCounter, startCounter + 1} {
		// The peer accepts no connection until its server starts.
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		var output strings.Builder
		directory := t.TempDir()
		startMember := func(syncCounter uint64) *Member {
			member := &Member{config: Config{Logger: slog.New(slog.NewTextHandler(&output, nil))}, peers: newPeerPool(nil), state: &stateFile{directory: directory}}
			t.Cleanup(member.peers.close)
			require.NoError(t, member.state.load())
			state, err := member.state.updateState(func(state *memberState) {
				state.MemberID, state.SyncCounter, state.PeerEndpoints = memberID, syncCounter, []string{listener.Addr().String()}
			})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			require.Zero(t, member.readAnnouncedCounter(ctx, state))
			return member
		}
		startMember(startCounter)
		member := startMember(laterCounter)

		peerState := &stateFile{directory: t.TempDir(), state: memberState{PeerCounters: map[uint64]uint64{memberID: recordedCounter}}}
		server := grpc.NewServer()
		metapb.RegisterMembershipServer(server, &service{state: peerState})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		for peerState.getState().PeerCounters[memberID] != laterCounter {
			member.announceCounter(t.Context())
			require.NoError(t, member.checkDiskWithLatePeers(t.Context()))
		}
		require.Equal(t, recordedCounter > startCounter, strings.Contains(output.String(), "metadata changes may be lost"), output.String())
	}
}
