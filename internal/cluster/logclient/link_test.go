package logclient

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

const (
	largeMessageSize = 64 << 20
	// gRPC writes bulk data 256 KiB at a time, so longQueueLength writes are 8 MiB.
	longQueueLength = 32
)

// slowConnection queues writes as a socket's send buffer does, and drains them at a fixed rate.
type slowConnection struct {
	net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
	queue    chan []byte
}

func newSlowConnection(connection net.Conn, bytesPerSecond, queueLength int, isBroken func() bool) *slowConnection {
	c := &slowConnection{Conn: connection, queue: make(chan []byte, queueLength)}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	go func() {
		for {
			select {
			case data := <-c.queue:
				_ = wait.Sleep(c.lifetime, time.Duration(len(data))*time.Second/time.Duration(bytesPerSecond))
				if isBroken() {
					return
				}
				_, _ = connection.Write(data)
			case <-c.lifetime.Done():
				return
			}
		}
	}()
	return c
}

func (c *slowConnection) Write(data []byte) (int, error) {
	select {
	case c.queue <- bytes.Clone(data):
		return len(data), nil
	case <-c.lifetime.Done():
		return 0, net.ErrClosed
	}
}

func (c *slowConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

type answeringLog struct{ logpb.UnimplementedLogServer }

func (answeringLog) Append(stream logpb.Log_AppendServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	return stream.Send(&logpb.AppendResponse{})
}

func appendOnce(ctx context.Context, log logpb.LogClient, request *logpb.AppendRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := log.Append(ctx)
	if err == nil {
		err = stream.Send(request)
	}
	if err == nil {
		_, err = stream.Recv()
	}
	return err
}

// slowLink is a link whose direct route and tunnels all have one rate. It needs a simulated clock.
type slowLink struct {
	*link
	tunnelCount atomic.Int64
	// hungTunnel is the number of a tunnel that delivers nothing, counted from 1.
	hungTunnel atomic.Int64
}

func startSlowLink(t *testing.T, bytesPerSecond, queueLength int, isDirectBroken bool) *slowLink {
	listener, server := bufconn.Listen(1<<20), grpc.NewServer(rpc.ServerOptions()...)
	logpb.RegisterLogServer(server, answeringLog{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	dial := func(isBroken func() bool) (*grpc.ClientConn, error) {
		return grpc.NewClient("passthrough:///log", append(rpc.DialOptions(), grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			connection, err := listener.DialContext(ctx)
			if err != nil {
				return nil, err
			}
			return newSlowConnection(connection, bytesPerSecond, queueLength, isBroken), nil
		}))...)
	}
	direct, err := dial(func() bool { return isDirectBroken })
	require.NoError(t, err)
	t.Cleanup(func() { _ = direct.Close() })
	l := &slowLink{}
	client := &Client{dependencies: dependencies{
		connect: func(string) (*grpc.ClientConn, error) { return direct, nil },
		connectThroughRelay: func(_, _ string) (*grpc.ClientConn, error) {
			number := l.tunnelCount.Add(1)
			return dial(func() bool { return l.hungTunnel.Load() == number })
		},
		logger: slog.New(slog.DiscardHandler),
	}}
	client.links.Store(newLink(client, "relay"), nil)
	l.link = newLink(client, "log")
	var monitor sync.WaitGroup
	t.Cleanup(monitor.Wait)
	monitor.Go(func() { l.monitorRoute(t.Context()) })
	return l
}

// appendWithRetries repeats request until it is answered or timeout has passed.
func (l *slowLink) appendWithRetries(t *testing.T, request *logpb.AppendRequest, timeout time.Duration) (err error) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for err == nil && appendOnce(ctx, logpb.NewLogClient(l.link), request) != nil {
		err = wait.Sleep(ctx, retryInterval)
	}
	t.Log(time.Since(startTime), "with", l.tunnelCount.Load(), "tunnels")
	return err
}

func newLargeRequest() *logpb.AppendRequest {
	return &logpb.AppendRequest{Records: [][]byte{make([]byte, largeMessageSize)}}
}

// Pings wait behind a large message on either route, and each change of route restarts the message.
func TestLargeMessageCrossesSlowLink(t *testing.T) {
	request := newLargeRequest()
	for _, isDirectBroken := range []bool{false, true} {
		for _, bytesPerSecond := range []int{2_000_000, 12_500_000, 20_000_000} {
			t.Run(fmt.Sprintf("broken=%t/%d", isDirectBroken, bytesPerSecond), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					l := startSlowLink(t, bytesPerSecond, longQueueLength, isDirectBroken)
					require.NoError(t, l.appendWithRetries(t, request, 3*largeMessageSize*time.Second/time.Duration(bytesPerSecond)))
					require.Positive(t, l.tunnelCount.Load())
				})
			})
		}
	}
}

// The direct route answers as soon as the message has left it for a relay.
func TestReturnToTheDirectRouteRestartsNoLargeMessage(t *testing.T) {
	// maxExtraTime covers the relays whose ping timeouts are shorter than the send queue.
	const maxExtraTime = 10 * time.Second
	request := newLargeRequest()
	for _, c := range []struct{ bytesPerSecond, queueLength int }{{2_000_000, longQueueLength}, {500_000, 1}, {500_000, 4}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := startSlowLink(t, c.bytesPerSecond, c.queueLength, false)
				require.NoError(t, l.appendWithRetries(t, request, largeMessageSize*time.Second/time.Duration(c.bytesPerSecond)+maxExtraTime))
				require.Positive(t, l.tunnelCount.Load())
				time.Sleep(maxRelayBackoff * returnPingCount * 2 * silenceInterval)
				require.Nil(t, l.route.Load().relayed)
			})
		})
	}
}

// A link cannot distinguish a hung relay from one whose ping waits behind a large message (journal/bugs/relay-restarts.md).
func TestSecondHungRelayIsLeftAsFastAsTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxFailoverTime = 2 * time.Second
		l := startSlowLink(t, 20_000_000, longQueueLength, true)
		failOver := func() error {
			l.hungTunnel.Store(l.tunnelCount.Load())
			return l.appendWithRetries(t, &logpb.AppendRequest{}, maxFailoverTime)
		}
		require.NoError(t, failOver(), "from the direct route")
		require.NoError(t, failOver(), "from the first relay")
		err := failOver()
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	})
}

// gRPC's keepalive ping waits behind the message.
func TestLargeMessageOutlastsTheKeepaliveInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSlowLink(t, 500_000, longQueueLength, false)
		require.NoError(t, l.appendWithRetries(t, &logpb.AppendRequest{}, time.Second))
		// The transfer takes 17 s.
		require.NoError(t, l.appendWithRetries(t, &logpb.AppendRequest{Records: [][]byte{make([]byte, 8<<20)}}, time.Minute))
	})
}

// A keepalive ping that waits over 20 s in the send queue closes the connection (journal/bugs/relay-restarts.md).
func TestLargeMessageOutlastsASendQueueOfThirtySeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSlowLink(t, 250_000, longQueueLength, false)
		require.NoError(t, l.appendWithRetries(t, &logpb.AppendRequest{}, time.Second))
		// The transfer takes 42 s.
		err := l.appendWithRetries(t, &logpb.AppendRequest{Records: [][]byte{make([]byte, 10<<20)}}, time.Minute)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	})
}
