package responselimit

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

type testServer struct {
	querypb.UnimplementedQueryServer
	builtCount atomic.Int64
}

func (s *testServer) Get(_ context.Context, request *querypb.GetRequest) (*querypb.GetResponse, error) {
	s.builtCount.Add(1)
	return &querypb.GetResponse{Rows: []*querypb.Row{{Attributes: make([]byte, request.Selection.ReservedResponseSize)}}}, nil
}

func newRequest(responseSize uint32) *querypb.GetRequest {
	return &querypb.GetRequest{Selection: &querypb.Selection{ReservedResponseSize: responseSize}}
}

func TestLargeReadWaitsUnbuiltUntilAnUnreadResponseIsReleased(t *testing.T) {
	const largeResponseSize = 20 << 20
	limiter := New(8<<20, func() error { return status.Error(codes.ResourceExhausted, "response limit") })
	description, service := querypb.Query_ServiceDesc, &testServer{}
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		description.Methods[index].Handler = limiter.WrapHandler(method.Handler)
	}
	server := grpc.NewServer(rpc.ServerOptions()...)
	server.RegisterService(&description, service)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connect := func() *grpc.ClientConn {
		connection, err := grpc.NewClient(listener.Addr().String(), rpc.DialOptions()...)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}

	stalled, client := connect(), querypb.NewQueryClient(connect())
	stream, err := stalled.NewStream(t.Context(), &grpc.StreamDesc{}, querypb.Query_Get_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(newRequest(largeResponseSize)))
	_, err = stream.Header()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = client.Get(ctx, newRequest(largeResponseSize))
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))
	require.EqualValues(t, 1, service.builtCount.Load())

	requireServed := func(responseSizes ...uint32) {
		for _, size := range responseSizes {
			response, err := client.Get(t.Context(), newRequest(size))
			require.NoError(t, err)
			require.Len(t, response.Rows[0].Attributes, int(size))
		}
	}
	requireServed(1, maxUnreservedSize, largeSize)
	require.NoError(t, stalled.Close())
	requireServed(largeResponseSize, largeResponseSize)
}
