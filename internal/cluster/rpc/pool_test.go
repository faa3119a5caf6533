package rpc

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/tcp"
)

func startServer(t *testing.T, identity Identity) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(RejectMisdirectedCalls(func() Identity { return identity }, func() feature.Version { return feature.Latest })...)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestCallReachesOnlyTheNamedNode(t *testing.T) {
	address, pool := startServer(t, Identity{"a", "log-0"}), NewPool()
	defer pool.Close()
	for identity, expected := range map[Identity]codes.Code{{"a", "log-0"}: codes.OK, {"a", "log-1"}: codes.Unavailable, {"b", "log-0"}: codes.Unavailable} {
		connection, err := pool.Get(identity, address)
		require.NoError(t, err)
		_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
		require.Equal(t, expected, status.Code(err), identity)
	}
}

func TestMisdirectedConnectionLooksTheHostUpAgain(t *testing.T) {
	identity := Identity{"a", "log-0"}
	lookups := make(chan string, 2)
	lookups <- startServer(t, Identity{"a", "log-1"})
	lookups <- startServer(t, identity)
	pool := NewPool(grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return tcp.Dial(ctx, <-lookups) }))
	defer pool.Close()
	connection, err := pool.Get(identity, "log-0.test:7402")
	require.NoError(t, err)
	require.False(t, PingNode(t.Context(), connection))
	require.Eventually(t, func() bool { return PingNode(t.Context(), connection) }, time.Minute, 10*time.Millisecond)
}

func TestAddressChangeClosesThePreviousConnection(t *testing.T) {
	identity, pool := Identity{"a", "log-0"}, NewPool()
	defer pool.Close()
	previous, err := pool.Get(identity, startServer(t, identity))
	require.NoError(t, err)
	_, err = pool.Get(identity, startServer(t, identity))
	require.NoError(t, err)
	require.True(t, previous.WaitForStateChange(t.Context(), connectivity.Idle))
	require.Equal(t, connectivity.Shutdown, previous.GetState())
}

func TestDirectoryChangeClosesThePreviousConnection(t *testing.T) {
	identity, pool := Identity{"a", "log-0"}, NewPool()
	defer pool.Close()
	address := startServer(t, identity)
	connect := func(directoryID string) *grpc.ClientConn {
		connection, err := pool.GetForDirectory(identity, address, directoryID)
		require.NoError(t, err)
		return connection
	}
	previous := connect("")
	require.Same(t, previous, connect("replaced"))
	require.Same(t, previous, connect(""))
	require.NotSame(t, previous, connect("successor"))
	require.True(t, previous.WaitForStateChange(t.Context(), connectivity.Idle))
	require.Equal(t, connectivity.Shutdown, previous.GetState())
}
