package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

func TestGRPCRequestsCountAgainstTheLimitWhileTheyArrive(t *testing.T) {
	const limit = 8 << 20
	gateway := startGateway(t, limit)
	_, otherReservation := gateway.service.Methods["Get"].Pool.AttachReservation(t.Context())
	for _, options := range [][]grpc.CallOption{nil, {grpc.UseCompressor(gzip.Name)}} {
		sendKey := func(keySize int) *status.Status {
			_, err := gateway.client.Get(t.Context(), &veclogv1.GetRequest{Collection: "items", Keys: []string{strings.Repeat("k", keySize)}}, options...)
			return status.Convert(err)
		}
		require.NoError(t, otherReservation.GrowTo(limit))
		require.NoError(t, sendKey(1).Err())
		refusal := sendKey(limit)
		require.Equal(t, codes.ResourceExhausted, refusal.Code())
		require.Len(t, refusal.Details(), 2, "a retryable refusal has ErrorDetail and RetryInfo")
		otherReservation.Release()

		require.Contains(t, sendKey(limit).Message(), "keys[0]", "a lone request is decoded whatever the limit")
		oversized := sendKey(2*limits.MaxMessageSize + 1)
		require.Equal(t, codes.InvalidArgument, oversized.Code(), oversized.Message())
		require.Contains(t, oversized.Message(), "64 MiB")
		require.Zero(t, gateway.GetUsedBytes("Get"))
	}
}
