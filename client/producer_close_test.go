package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// connectInMemory returns a Client of a fake gateway whose closes get the result of handleClose.
func connectInMemory(t *testing.T, handle requestHandler, handleClose func(*veclogv1.CloseProducerRequest) error) *Client {
	listener := bufconn.Listen(1 << 20)
	serveGateway(t, listener, handle)
	return newTestClient(t, Config{Addresses: []string{"127.0.0.1:1"}, UnaryWrites: true, dialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if closeRequest, isClose := request.(*veclogv1.CloseProducerRequest); isClose {
				return handleClose(closeRequest)
			}
			return invoke(ctx, method, request, response, connection, options...)
		}),
	}})
}

func TestCloseRetriesOnlyForAWriteWithAnUnknownOutcome(t *testing.T) {
	unavailable := status.Error(codes.Unavailable, "injected")
	for name, test := range map[string]struct {
		filter                          string
		writeErr, closeErr, expectedErr error
		outageDuration                  time.Duration
		isRetried                       bool
	}{
		"successful write": {outageDuration: time.Hour},
		"delete by key":    {writeErr: unavailable, outageDuration: 100 * time.Millisecond, isRetried: true},
		"delete by filter": {filter: "true", writeErr: unavailable, outageDuration: 100 * time.Millisecond, isRetried: true},
		"denied close":     {writeErr: unavailable, closeErr: status.Error(codes.PermissionDenied, "injected"), expectedErr: ErrAccessDenied},
		"dropped target":   {writeErr: unavailable, closeErr: status.Error(codes.NotFound, "injected")},
		"lasting outage":   {writeErr: unavailable, outageDuration: time.Hour, isRetried: true, expectedErr: ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				closeCount, startTime := 0, time.Now()
				c := connectInMemory(t, func(context.Context, any) (any, error) { return &veclogv1.WriteResponse{}, test.writeErr },
					func(*veclogv1.CloseProducerRequest) error {
						if closeCount++; time.Since(startTime) < test.outageDuration {
							return unavailable
						}
						return test.closeErr
					})
				var err error
				if test.filter == "" {
					_, err = c.Delete(t.Context(), "photos", []string{"a"}, WithoutRetries())
				} else {
					_, err = c.DeleteByFilter(t.Context(), "photos", test.filter, WithoutRetries(), WithExpectedID(cachedCollectionID))
				}
				require.Equal(t, test.writeErr == nil, err == nil)
				err = c.Close()
				require.True(t, errors.Is(err, test.expectedErr), "%v", err)
				require.Equal(t, test.isRetried, closeCount > 1)
				require.LessOrEqual(t, time.Since(startTime), producerCloseTimeout)
			})
		})
	}
}

// A key for only an alias gets NOT_FOUND from a former target, to which the alias can return.
func TestAbandonedWriteIsClosedAfterNotFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures := make(chan codes.Code, 2)
		failures <- codes.Unavailable
		failures <- codes.NotFound
		var closes []*veclogv1.CloseProducerRequest
		c := connectInMemory(t, func(context.Context, any) (any, error) { return nil, status.Error(<-failures, "injected") },
			func(request *veclogv1.CloseProducerRequest) error {
				closes = append(closes, request)
				return nil
			})
		_, err := c.Delete(t.Context(), "photos", []string{"a"})
		require.ErrorIs(t, err, ErrNotFound)
		require.NoError(t, c.Close())
		require.Len(t, closes, 1)
		require.False(t, closes[0].HasNoAbandonedWrites)
	})
}
