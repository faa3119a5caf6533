package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// gRPC has this code for a stream that a proxy resets with ENHANCE_YOUR_CALM, which can follow the request's delivery.
func TestResourceExhaustedWithoutDetailsLeavesRowsUnknown(t *testing.T) {
	c := connectToFakeGateway(t, func(context.Context, any) (any, error) {
		return nil, status.Error(codes.ResourceExhausted, "stream terminated by RST_STREAM with error code: ENHANCE_YOUR_CALM")
	})
	_, err := c.Delete(t.Context(), "photos", []string{"a"}, WithoutRetries())
	require.ErrorIs(t, err, ErrUnavailable)
	require.Equal(t, []int{0}, requireClientError(t, err).UnknownRows)
}
