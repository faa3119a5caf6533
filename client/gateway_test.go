package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// cachedCollectionID is a fake gateway's answer to the lookup before a Client's first write.
const cachedCollectionID = "0000000000000001"

// requestHandler answers every other unary call to a fake gateway.
type requestHandler func(ctx context.Context, request any) (response any, err error)

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func serveGateway(t *testing.T, listener net.Listener, handle requestHandler) (address string) {
	return serveGatewayWithHealth(t, listener, health.NewServer(), handle)
}

func serveGatewayWithHealth(t *testing.T, listener net.Listener, healthServer *health.Server, handle requestHandler) (address string) {
	server := grpc.NewServer(grpc.MaxRecvMsgSize(MaxMessageSize), grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if info.Server == healthServer {
			return next(ctx, request)
		}
		if describe, isDescribe := request.(*veclogv1.DescribeCollectionRequest); isDescribe && describe.AllowStale {
			return &veclogv1.Collection{Id: cachedCollectionID}, nil
		}
		if _, isClose := request.(*veclogv1.CloseProducerRequest); isClose {
			return &veclogv1.CloseProducerResponse{}, nil
		}
		if _, isTicketRequest := request.(*veclogv1.GetWriteTicketRequest); isTicketRequest {
			return &veclogv1.GetWriteTicketResponse{WriteTicket: &veclogv1.WriteTicket{Value: []byte("issued")}}, nil
		}
		return handle(ctx, request)
	}))
	veclogv1.RegisterVeclogServer(server, veclogv1.UnimplementedVeclogServer{})
	grpc_health_v1.RegisterHealthServer(server, healthServer)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func newTestClient(t *testing.T, config Config) *Client {
	c, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func connectToFakeGateway(t *testing.T, handle requestHandler) *Client {
	return newTestClient(t, Config{Addresses: []string{serveGateway(t, listenOnLoopback(t), handle)}})
}

func newRetryableError(code codes.Code, retryDelay time.Duration, detail *veclogv1.ErrorDetail) error {
	detail.Retryable = true
	errorStatus, err := status.New(code, "injected").WithDetails(detail, &errdetails.RetryInfo{RetryDelay: durationpb.New(retryDelay)})
	if err != nil {
		panic(err)
	}
	return errorStatus.Err()
}

func encodeToken(collectionID uint64, positions ...uint64) string {
	return token.FromPositions(collectionID, positions).Encode()
}

func requireClientError(t *testing.T, err error) *Error {
	t.Helper()
	var failure *Error
	require.ErrorAs(t, err, &failure)
	return failure
}
