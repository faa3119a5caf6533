package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// pausableListener accepts connections that send nothing while pause is locked, like those of a stopped process.
type pausableListener struct {
	net.Listener
	pause sync.RWMutex
}

func (l *pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return pausableConnection{connection, &l.pause}, err
}

type pausableConnection struct {
	net.Conn
	pause *sync.RWMutex
}

func (c pausableConnection) Write(data []byte) (int, error) {
	c.pause.RLock()
	defer c.pause.RUnlock()
	return c.Conn.Write(data)
}

func TestCallsLeavePausedGatewayAndReturn(t *testing.T) {
	newHandler := func(gatewayIndex uint64) requestHandler {
		return func(context.Context, any) (any, error) { return &veclogv1.CountResponse{RowCount: gatewayIndex}, nil }
	}
	listener := &pausableListener{Listener: listenOnLoopback(t)}
	c := newTestClient(t, Config{Addresses: []string{serveGateway(t, listener, newHandler(0)), serveGateway(t, listenOnLoopback(t), newHandler(1))}})
	isFirstGatewayUsed := func() bool {
		result, err := c.Count(t.Context(), "photos")
		return err == nil && result.RowCount == 0
	}
	require.Eventually(t, isFirstGatewayUsed, time.Minute, time.Millisecond)
	func() {
		listener.pause.Lock()
		defer listener.pause.Unlock()
		for range 10 {
			result, err := c.Count(t.Context(), "photos")
			require.NoError(t, err)
			require.EqualValues(t, 1, result.RowCount)
		}
	}()
	require.Eventually(t, isFirstGatewayUsed, time.Minute, time.Millisecond)
}

func TestOneServingGatewayAmongFailedOnesIsAnAlternative(t *testing.T) {
	notServing := health.NewServer()
	notServing.Shutdown()
	b := &balancer{probeTimeout: time.Minute, stopMonitors: func() {}}
	for _, healthServer := range []*health.Server{notServing, notServing, notServing, health.NewServer()} {
		address := serveGatewayWithHealth(t, listenOnLoopback(t), healthServer, nil)
		idleConnection, err := dialGateway(address, Config{})
		require.NoError(t, err)
		connection, err := dialGateway(address, Config{})
		require.NoError(t, err)
		b.endpoints = append(b.endpoints, &endpoint{address: address, connection: connection, idleConnection: idleConnection, load: new(gatewayLoad)})
	}
	require.True(t, b.probeAlternative(t.Context(), func(e *endpoint) bool { return e != b.endpoints[0] }))
	require.NoError(t, b.close())
}

func TestCallsLeaveGatewayThatIsNotServing(t *testing.T) {
	notServing := health.NewServer()
	notServing.Shutdown()
	startGateway := func(healthServer *health.Server, responseDelay time.Duration) string {
		return serveGatewayWithHealth(t, listenOnLoopback(t), healthServer, func(ctx context.Context, _ any) (any, error) {
			wait.Sleep(ctx, responseDelay)
			return &veclogv1.CountResponse{}, ctx.Err()
		})
	}
	for name, addresses := range map[string][]string{
		"another gateway is serving": {startGateway(notServing, time.Hour), startGateway(health.NewServer(), 0)},
		"no gateway is serving":      {startGateway(notServing, 5*monitorInterval), startGateway(notServing, 5*monitorInterval)},
	} {
		c := newTestClient(t, Config{Addresses: addresses})
		for range addresses {
			_, err := c.Count(t.Context(), "photos")
			require.NoError(t, err, name)
		}
	}
}

func TestSlowCallStaysOnResponsiveGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 20)
		serveGateway(t, listener, func(ctx context.Context, _ any) (any, error) {
			return &veclogv1.CountResponse{}, wait.Sleep(ctx, 5*time.Second)
		})
		dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })
		c := newTestClient(t, Config{Addresses: []string{"127.0.0.1:1", "127.0.0.1:2"}, dialOptions: []grpc.DialOption{dialer}})
		_, err := c.Count(t.Context(), "photos", WithoutRetries())
		require.NoError(t, err)
	})
}

func TestLateAttemptsLeaveOnlyAGatewayThatIsSlowerThanAnother(t *testing.T) {
	const probeTimeout = time.Minute
	for name, test := range map[string]struct {
		age             time.Duration
		penalty         int64
		isMovable       bool
		otherLateCount  int
		expectedIsMoved bool
	}{
		"late on a slow gateway":  {probeTimeout, congestionPenalty, true, 0, true},
		"not late":                {0, congestionPenalty, true, 0, false},
		"long call":               {2 * maxMovedAgeFactor * probeTimeout, congestionPenalty, true, 0, false},
		"quick gateway":           {probeTimeout, 0, true, 0, false},
		"retry":                   {probeTimeout, congestionPenalty, false, 0, false},
		"late on every gateway":   {probeTimeout, congestionPenalty, true, 2, false},
		"one long call elsewhere": {probeTimeout, congestionPenalty, true, 1, true},
	} {
		b := newUnconnectedBalancer("slow", serveGateway(t, listenOnLoopback(t), nil))
		b.probeTimeout = probeTimeout
		slow, other := b.endpoints[0], b.endpoints[1]
		var err error
		other.connection, err = dialGateway(other.address, Config{})
		require.NoError(t, err)
		isMoved := false
		slow.load.penalty.Store(test.penalty)
		for range 4 {
			slow.load.addAttempt(&attempt{endpoint: slow, startTime: time.Now().Add(-test.age), isMovable: test.isMovable, cancel: func() { isMoved = true }})
		}
		for range test.otherLateCount {
			other.load.addAttempt(&attempt{endpoint: other, startTime: time.Now().Add(-probeTimeout)})
		}
		b.moveLateAttempts(t.Context(), slow.load)
		require.Equal(t, test.expectedIsMoved, isMoved, name)
		require.NoError(t, other.connection.Close())
	}
}

func newUnconnectedBalancer(addresses ...string) *balancer {
	b := &balancer{}
	for _, address := range addresses {
		b.endpoints = append(b.endpoints, &endpoint{address: address, load: new(gatewayLoad), alternativeCount: 1})
	}
	return b
}

func TestGatewayWithMoreAttemptsInProgressIsNotPicked(t *testing.T) {
	b := newUnconnectedBalancer("a", "b", "c")
	require.NoError(t, b.endpoints[1].runAttempt(t.Context(), false, new(int), func(context.Context) error {
		for range 100 {
			require.NotEqual(t, "b", b.pickEndpoint("").address)
		}
		return nil
	}))
}

func TestSlowGatewayTakesOnlyTheExcessUntilItsProbesStayQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newUnconnectedBalancer("healthy", "slow")
		healthy, slow := b.endpoints[0].load, b.endpoints[1].load
		countSlowPicks := func() (pickCount int) {
			for range 100 {
				if b.pickEndpoint("").address == "slow" {
					pickCount++
				}
			}
			return pickCount
		}
		slow.recordProbe(time.Now().Add(-slowProbeLatency))
		healthy.attemptCount.Store(slowPenalty - 1)
		require.Zero(t, countSlowPicks())
		healthy.attemptCount.Store(slowPenalty + 1)
		require.Equal(t, 100, countSlowPicks())

		time.Sleep(congestionDuration)
		slow.recordProbe(time.Now().Add(-slowProbeLatency))
		healthy.attemptCount.Store(100 * slowPenalty)
		healthy.recordProbe(time.Now().Add(-time.Minute))
		require.Zero(t, countSlowPicks(), "a congested gateway takes no excess")
		healthy.attemptCount.Store(0)

		time.Sleep(penaltyDuration / 2)
		slow.recordProbe(time.Now())
		require.Zero(t, countSlowPicks())
		time.Sleep(penaltyDuration / 2)
		slow.recordProbe(time.Now())
		healthy.recordProbe(time.Now())
		require.Equal(t, 50, countSlowPicks())
	})
}

func TestResponsiveEndpointsShareCallsEqually(t *testing.T) {
	b := newUnconnectedBalancer("a", "b", "c")
	b.endpoints[1].state.RecordResult(false)
	callCounts := map[string]int{}
	for range 100 {
		callCounts[b.pickEndpoint("").address]++
	}
	require.Equal(t, map[string]int{"a": 50, "c": 50}, callCounts)
}

func TestAPIKeyIsSentOnlyOverLoopbackOrTLS(t *testing.T) {
	address := serveGateway(t, listenOnLoopback(t), func(ctx context.Context, _ any) (any, error) {
		return &veclogv1.Collection{Name: metadata.ValueFromIncomingContext(ctx, "authorization")[0]}, nil
	})
	collection, err := newTestClient(t, Config{Addresses: []string{address}, APIKey: "secret"}).DescribeCollection(t.Context(), "photos")
	require.NoError(t, err)
	require.Equal(t, "Bearer secret", collection.Name)

	// New does not resolve or connect.
	_, err = New(Config{Addresses: []string{"gateway.invalid:7401"}, APIKey: "secret"})
	require.ErrorContains(t, err, "requires TLS")
}

func TestProbeRateDoesNotGrowWithTheConnectionCount(t *testing.T) {
	const connectionCount = 20
	var probeCount atomic.Int64
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if _, isProbe := request.(*grpc_health_v1.HealthCheckRequest); isProbe {
			probeCount.Add(1)
			return next(ctx, request)
		}
		return &veclogv1.CountResponse{}, wait.Sleep(ctx, 10*monitorInterval)
	}))
	veclogv1.RegisterVeclogServer(server, veclogv1.UnimplementedVeclogServer{})
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	t.Cleanup(server.Stop)
	var addresses []string
	for range 2 {
		listener := listenOnLoopback(t)
		addresses = append(addresses, listener.Addr().String())
		go func() { _ = server.Serve(listener) }()
	}

	startTime := time.Now()
	c := newTestClient(t, Config{Addresses: addresses, ConnectionsPerGateway: connectionCount, ProbeTimeout: time.Minute})
	results := make(chan error, len(addresses)*connectionCount)
	for range cap(results) {
		go func() {
			_, err := c.Count(t.Context(), "photos")
			results <- err
		}()
	}
	for range cap(results) {
		require.NoError(t, <-results)
	}
	require.LessOrEqual(t, int(probeCount.Load()), len(addresses)*int(time.Since(startTime)/monitorInterval))
}
