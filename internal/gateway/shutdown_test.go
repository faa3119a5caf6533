package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"
)

func TestShutdownEndsAHealthWatch(t *testing.T) {
	g := startGateway(t, defaultMaxInFlightBytes)
	watch, err := grpc_health_v1.NewHealthClient(g.connection).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	response, err := watch.Recv()
	require.NoError(t, err)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, response.Status)
	g.stop()
	response, err = watch.Recv()
	require.NoError(t, err)
	for ; err == nil; response, err = watch.Recv() {
		require.Equal(t, grpc_health_v1.HealthCheckResponse_NOT_SERVING, response.Status)
	}
	// After the timeout of the shutdown, the call would end with a transport error.
	require.ErrorContains(t, err, "the gateway is shutting down")
}
