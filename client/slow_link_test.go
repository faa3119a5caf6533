package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// slowListener's connections receive 1 MB a second.
type slowListener struct{ net.Listener }

type slowConnection struct{ net.Conn }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(size) * time.Microsecond)
	return size, err
}

func TestCallWhoseMessageDelaysTheProbesCompletes(t *testing.T) {
	var addresses []string
	for range 2 {
		addresses = append(addresses, serveGateway(t, slowListener{listenOnLoopback(t)}, func(context.Context, any) (any, error) {
			return &veclogv1.WriteResponse{}, nil
		}))
	}
	c := newTestClient(t, Config{Addresses: addresses, ProbeTimeout: 50 * time.Millisecond})
	_, err := c.Delete(t.Context(), "photos", slices.Repeat([]string{strings.Repeat("a", 500)}, 6000))
	require.NoError(t, err)
}

func TestLargeMessageIsNotRestartedOnEveryGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 20)
		serveGateway(t, slowListener{listener}, func(context.Context, any) (any, error) { return &veclogv1.WriteResponse{}, nil })
		var addresses []string
		for index := range 12 {
			addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", index+1))
		}
		var attemptCount atomic.Int32
		c := newTestClient(t, Config{Addresses: addresses, ProbeTimeout: 50 * time.Millisecond, dialOptions: []grpc.DialOption{
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
			grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if strings.HasSuffix(method, "/Delete") {
					attemptCount.Add(1)
				}
				return invoke(ctx, method, request, response, connection, options...)
			}),
		}})
		// On a link of 1 MB/s, an import has time for only two attempts of its first batches.
		for _, maxAttemptCount := range []int32{2, 1, 1} {
			_, err := c.Delete(t.Context(), "photos", slices.Repeat([]string{strings.Repeat("a", 500)}, 6000))
			require.NoError(t, err)
			require.LessOrEqual(t, attemptCount.Swap(0), maxAttemptCount)
		}
		time.Sleep(time.Second) // The listener's reads sleep, and must end before the test does.
	})
}

func TestCallLeavesEachDeadConnection(t *testing.T) {
	// The order of the attempts is random.
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			serving := bufconn.Listen(1 << 20)
			serveGateway(t, serving, func(context.Context, any) (any, error) { return &veclogv1.ListAliasesResponse{}, nil })
			addresses := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
			var dialed sync.Map
			dial := func(ctx context.Context, address string) (net.Conn, error) {
				if _, isRepeated := dialed.LoadOrStore(address, nil); isRepeated || address == addresses[2] {
					return serving.DialContext(ctx)
				}
				silent, _ := net.Pipe()
				return silent, nil
			}
			c := newTestClient(t, Config{Addresses: addresses, dialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}})
			startTime := time.Now()
			_, err := c.ListAliases(t.Context())
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 2*time.Second)
		})
	}
}

func TestStallOfAllConnectionsIsNotTakenForASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 20)
		// The probes of the gateway and of its alternative time out, and the stall ends during that of the idle connection.
		stallEnd := time.Now().Add(monitorInterval + DefaultProbeTimeout*11/4)
		serveGateway(t, listener, func(context.Context, any) (any, error) { return &veclogv1.ListAliasesResponse{}, nil })
		c := newTestClient(t, Config{Addresses: []string{"127.0.0.1:1", "127.0.0.1:2"}, dialOptions: []grpc.DialOption{
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				time.Sleep(time.Until(stallEnd))
				return listener.DialContext(ctx)
			}),
		}})
		_, err := c.ListAliases(t.Context())
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.False(t, c.balancer.isLinkSlow())
	})
}
