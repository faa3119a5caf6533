package gateway

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

func TestHealthFollowsIsolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, healthServer := newFakeCluster(), health.NewServer()
		go monitorIsolation(t.Context(), newTestService(cluster, defaultMaxInFlightBytes).Cluster, healthServer)
		isServingWithout := func(unreachable ...string) bool {
			cluster.setFaults(fakeFaults{interceptCall: func(ctx context.Context, nodeName string, _ any) error {
				if slices.Contains(unreachable, nodeName) {
					<-ctx.Done()
				}
				return ctx.Err()
			}})
			time.Sleep(501 * time.Millisecond)
			response, err := healthServer.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			require.NoError(t, err)
			return response.Status == grpc_health_v1.HealthCheckResponse_SERVING
		}
		require.True(t, isServingWithout("log-0"))
		require.True(t, isServingWithout("log-1"))
		require.False(t, isServingWithout("log-0", "log-1"))
		require.True(t, isServingWithout())

		isServingAfterTimeoutWithout := func(unreachable ...string) bool {
			isServingWithout(unreachable...)
			time.Sleep(2 * queryPingTimeout)
			return isServingWithout(unreachable...)
		}
		require.True(t, isServingAfterTimeoutWithout("query-0"))
		require.False(t, isServingAfterTimeoutWithout("query-0", "query-1"))
		require.False(t, isServingAfterTimeoutWithout("log-0", "log-1"))
		require.True(t, isServingAfterTimeoutWithout())
	})
}
