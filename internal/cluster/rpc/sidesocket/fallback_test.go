package sidesocket

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// discardingConnection loses the bytes of a direction without an error, as a stalled proxy does.
type discardingConnection struct {
	net.Conn
	discardsWrites, discardsReads *atomic.Bool
}

func (c discardingConnection) Write(data []byte) (int, error) {
	if c.discardsWrites.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c discardingConnection) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.discardsReads.Load() {
			return size, err
		}
	}
}

func TestStalledSocketMovesAllStreamsToPlainGRPCAndBack(t *testing.T) {
	for _, direction := range []string{"outbound", "inbound"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, false)
			healthyCall := startCall(t.Context(), t, f.client)
			discards := map[string]*atomic.Bool{"outbound": {}, "inbound": {}}
			stalling := f.client
			stalling.Dial = func(ctx context.Context) (net.Conn, error) {
				connection, err := f.client.Dial(ctx)
				return discardingConnection{connection, discards["outbound"], discards["inbound"]}, err
			}
			call := startCall(t.Context(), t, stalling)
			discards[direction].Store(true)
			require.NoError(t, call.Send(&logpb.AppendRequest{}))
			for _, ended := range []logpb.Log_AppendClient{call, healthyCall} {
				_, err := ended.Recv()
				require.Equal(t, codes.Unavailable, status.Code(err), err)
			}

			plainCall := startCall(t.Context(), t, stalling)
			require.Len(t, f.sockets, 2)
			f.client.Fallback.endPeriod(f.client.Fallback.getPeriod())
			_, err := plainCall.Recv()
			require.Error(t, err)
			startCall(t.Context(), t, f.client)
			require.Len(t, f.sockets, 3)
		})
	}
}

func TestCallUsesPlainGRPCIfItsSocketCannotBeOpened(t *testing.T) {
	for name, dial := range map[string]func(context.Context) (net.Conn, error){
		"refused": func(context.Context) (net.Conn, error) { return nil, errors.New("no route") },
		"dropped": func(ctx context.Context) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := newFixture(t, false).client
			client.Dial = dial
			// On a starved machine, the dial can time out before enough polls have been answered.
			for {
				call, err := logpb.NewLogClient(client).Append(t.Context())
				if err == nil {
					require.NoError(t, call.Send(&logpb.AppendRequest{}))
					require.NoError(t, call.RecvMsg(&logpb.AppendRequest{}))
					return
				}
				require.True(t, client.Fallback.getPeriod().usesSockets, err)
			}
		})
	}
}

func TestIdleSocketAndSlowReceiverAreNoStall(t *testing.T) {
	t.Parallel()
	f := newFixture(t, false)
	idleCall, unreadCall := startCall(t.Context(), t, f.client), startCall(t.Context(), t, f.client)
	require.NoError(t, unreadCall.Send(&logpb.AppendRequest{}))
	time.Sleep(2 * stalledPollCount * pollInterval)
	require.NoError(t, idleCall.Send(&logpb.AppendRequest{}))
	for _, call := range []logpb.Log_AppendClient{idleCall, unreadCall} {
		require.NoError(t, call.RecvMsg(&logpb.AppendRequest{}))
	}
}

func TestSlowTransferIsNoStall(t *testing.T) {
	var detector stallDetector
	sender := &nodepb.SideSocketProgress{SentBytes: 1000}
	for poll := range uint64(100) {
		receiver := &nodepb.SideSocketProgress{ReceivedBytes: poll / (stalledPollCount - 1), IsReceiving: true}
		require.False(t, detector.recordPoll(sender, receiver))
	}
}
