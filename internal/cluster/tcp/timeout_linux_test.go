package tcp_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/cluster/tcp"
)

type recordingListener struct {
	net.Listener
	record func(net.Conn, error) (net.Conn, error)
}

func (l recordingListener) Accept() (net.Conn, error) { return l.record(l.Listener.Accept()) }

// gRPC overwrites the option of a bare TCP connection, and sets none on a wrapped one, such as TLS.
func TestBothEndsOfANodeConnectionHaveTheUserTimeout(t *testing.T) {
	for _, isWrapped := range []bool{false, true} {
		sockets := make(chan *net.TCPConn, 16)
		record := func(connection net.Conn, err error) (net.Conn, error) {
			if err != nil {
				return nil, err
			}
			sockets <- connection.(*net.TCPConn)
			if isWrapped {
				return struct{ net.Conn }{connection}, nil
			}
			return connection, nil
		}
		var policy security.Policy
		listener, err := policy.ListenInternal("127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer(rpc.ServerOptions()...)
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
		go func() { _ = server.Serve(recordingListener{listener, record}) }()
		t.Cleanup(server.Stop)

		dial := func(ctx context.Context, address string) (net.Conn, error) {
			return record(policy.DialNode(ctx, address))
		}
		connection, err := grpc.NewClient(listener.Addr().String(), append(rpc.DialOptions(), grpc.WithContextDialer(dial))...)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)

		for range 2 {
			socket, err := (<-sockets).SyscallConn()
			require.NoError(t, err)
			require.NoError(t, socket.Control(func(descriptor uintptr) {
				timeoutMs, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
				require.NoError(t, err)
				require.Equal(t, tcp.UserTimeout, time.Duration(timeoutMs)*time.Millisecond, "isWrapped is %t", isWrapped)
			}))
		}
	}
}
