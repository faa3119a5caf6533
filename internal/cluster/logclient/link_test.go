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

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// slowConnection queues writes as a socket's send buffer does, and drains them at a fixed rate.
type slowConnection struct {
	net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
	queue    chan []byte
}

func newSlowConnection(connection net.Conn, bytesPerSecond int, isBroken bool) *slowConnection {
	// gRPC writes bulk data 256 KiB at a time, so the queue holds 8 MiB.
	c := &slowConnection{Conn: connection, queue: make(chan []byte, 32)}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	go func() {
		for !isBroken {
			select {
			case data := <-c.queue:
				_ = wait.Sleep(c.lifetime, time.Duration(len(data))*time.Second/time.Duration(bytesPerSecond))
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

// Pings wait behind a large message on either route, and each change of route restarts the message.
func TestLargeMessageCrossesSlowLink(t *testing.T) {
	const messageSize = 64 << 20
	request := &logpb.AppendRequest{Records: [][]byte{make([]byte, messageSize)}}
	for _, isDirectBroken := range []bool{false, true} {
		for _, bytesPerSecond := range []int{2_000_000, 12_500_000, 20_000_000} {
			t.Run(fmt.Sprintf("broken=%t/%d", isDirectBroken, bytesPerSecond), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					listener, server := bufconn.Listen(1<<20), grpc.NewServer(rpc.ServerOptions()...)
					logpb.RegisterLogServer(server, answeringLog{})
					go func() { _ = server.Serve(listener) }()
					defer server.Stop()
					dial := func(isBroken bool) (*grpc.ClientConn, error) {
						return grpc.NewClient("passthrough:///log", append(rpc.DialOptions(), grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
							connection, err := listener.DialContext(ctx)
							if err != nil {
								return nil, err
							}
							return newSlowConnection(connection, bytesPerSecond, isBroken), nil
						}))...)
					}
					direct, err := dial(isDirectBroken)
					require.NoError(t, err)
					defer direct.Close()
					var relayCount atomic.Int64
					client := &Client{dependencies: dependencies{
						connect: func(string) (*grpc.ClientConn, error) { return direct, nil },
						connectThroughRelay: func(_, _ string) (*grpc.ClientConn, error) {
							relayCount.Add(1)
							return dial(false)
						},
						logger: slog.New(slog.DiscardHandler),
					}}
					client.links.Store(newLink(client, "relay"), nil)
					target := newLink(client, "log")
					var monitor sync.WaitGroup
					defer monitor.Wait()

					// The clock is simulated.
					transferTime, startTime := messageSize*time.Second/time.Duration(bytesPerSecond), time.Now()
					ctx, cancel := context.WithTimeout(t.Context(), 3*transferTime)
					defer cancel()
					monitor.Go(func() { target.monitorRoute(ctx) })
					for appendOnce(ctx, logpb.NewLogClient(target), request) != nil {
						require.NoError(t, wait.Sleep(ctx, retryInterval), "after %d tunnels", relayCount.Load())
					}
					t.Log(time.Since(startTime), "for a transfer of", transferTime, "with", relayCount.Load(), "tunnels")
					require.Positive(t, relayCount.Load())
				})
			})
		}
	}
}
