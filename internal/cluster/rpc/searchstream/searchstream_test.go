package searchstream

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/responselimit"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/sidesocket"
)

type testServer struct {
	querypb.UnimplementedQueryServer
	search                          SearchFunc
	responses                       *responselimit.Limiter
	unaryCallCount, sideSocketCount atomic.Int64
	// A value on failures ends a stream.
	failures chan error
}

func (s *testServer) Search(ctx context.Context, request *querypb.SearchRequest) (*querypb.SearchResponse, error) {
	s.unaryCallCount.Add(1)
	return s.search(ctx, request)
}

func (s *testServer) StreamSearches(stream querypb.Query_StreamSearchesServer) error {
	ended := make(chan error, 1)
	go func() { ended <- ServeStream(stream, s.search, s.responses) }()
	select {
	case err := <-ended:
		return err
	case err := <-s.failures:
		return err
	}
}

func startServer(t *testing.T, usesSideSockets bool, search SearchFunc) (*testServer, testClient) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	service := &testServer{search: search, failures: make(chan error)}
	service.responses = responselimit.New(200<<10, func() error { return status.Error(codes.ResourceExhausted, "response limit") })
	server := grpc.NewServer(append(rpc.ServerOptions(), rpc.RejectMisdirectedCalls(func() rpc.Identity { return rpc.Identity{} }, func() feature.Version { return feature.Latest })...)...)
	querypb.RegisterQueryServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(), rpc.DialOptions()...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	pool := &Pool{}
	if usesSideSockets {
		pool.AddSideSockets = func(_ string, connection *grpc.ClientConn) grpc.ClientConnInterface {
			return sidesocket.Client{ClientConnInterface: connection, MaxMessageSize: rpc.MaxMessageSize, Fallback: new(sidesocket.Fallback), Dial: func(ctx context.Context) (net.Conn, error) {
				service.sideSocketCount.Add(1)
				return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
			}}
		}
	}
	return service, testClient{pool.WrapConnection("query-0", connection)}
}

type testClient struct{ connection grpc.ClientConnInterface }

// Search uses the connection as a gateway does.
func (c testClient) Search(ctx context.Context, request *querypb.SearchRequest) (response *querypb.SearchResponse, err error) {
	ended := make(chan struct{})
	cancel := c.connection.(Starter).StartSearch(request, time.Time{}, func(result *querypb.SearchResponse, failure error) {
		response, err = result, failure
		close(ended)
	})
	if cancel == nil {
		return querypb.NewQueryClient(c.connection).Search(ctx, request)
	}
	// A second end of the call would panic.
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	<-ended
	return response, err
}

func newRequest(filter string) *querypb.SearchRequest {
	return &querypb.SearchRequest{Selection: &querypb.Selection{ReservedResponseSize: maxStreamedSize}, Filter: filter}
}

func echoFilter(_ context.Context, request *querypb.SearchRequest) (*querypb.SearchResponse, error) {
	return &querypb.SearchResponse{Hits: []*querypb.Hit{{Key: request.Filter}}}, nil
}

func TestConcurrentCallsGetTheirOwnResponsesAndOverflowToUnaryCalls(t *testing.T) {
	const overflowCount = 20
	var arrivals, callers sync.WaitGroup
	arrivals.Add(maxPendingCalls + overflowCount)
	server, client := startServer(t, true, func(ctx context.Context, request *querypb.SearchRequest) (*querypb.SearchResponse, error) {
		arrivals.Done()
		arrivals.Wait()
		return echoFilter(ctx, request)
	})
	for index := range maxPendingCalls + overflowCount {
		callers.Go(func() {
			response, err := client.Search(t.Context(), newRequest(strconv.Itoa(index)))
			if assert.NoError(t, err) {
				assert.Equal(t, strconv.Itoa(index), response.Hits[0].Key)
			}
		})
	}
	callers.Wait()
	require.EqualValues(t, overflowCount, server.unaryCallCount.Load())
}

func TestBlockedCallDelaysNoOtherAndEndsWithItsCallerOrStream(t *testing.T) {
	require.Zero(t, checkBlockedCalls(t, false).sideSocketCount.Load())
	// The second socket replaces that of the failed stream.
	require.EqualValues(t, 2, checkBlockedCalls(t, true).sideSocketCount.Load())
}

func checkBlockedCalls(t *testing.T, usesSideSockets bool) *testServer {
	started, ended := make(chan struct{}), make(chan struct{})
	server, client := startServer(t, usesSideSockets, func(ctx context.Context, request *querypb.SearchRequest) (*querypb.SearchResponse, error) {
		if request.Filter == "block" {
			started <- struct{}{}
			<-ctx.Done()
			ended <- struct{}{}
		}
		return nil, status.Error(codes.OutOfRange, request.Filter)
	})
	for _, expectedCode := range []codes.Code{codes.Canceled, codes.Unavailable, codes.Canceled} {
		ctx, cancel := context.WithCancel(t.Context())
		failures := make(chan error)
		go func() {
			_, err := client.Search(ctx, newRequest("block"))
			failures <- err
		}()
		<-started
		_, err := client.Search(t.Context(), newRequest("other"))
		require.ErrorIs(t, err, status.Error(codes.OutOfRange, "other"))
		if expectedCode == codes.Canceled {
			cancel()
		} else {
			server.failures <- status.Error(codes.InvalidArgument, "stream failure")
		}
		require.Equal(t, expectedCode, status.Code(<-failures))
		<-ended
		cancel()
	}
	require.Zero(t, server.unaryCallCount.Load())
	return server
}

func TestResponsesCountAgainstTheLimitUntilSent(t *testing.T) {
	server, client := startServer(t, true, echoFilter)
	request := newRequest(string(make([]byte, 80<<10)))
	_, err := client.Search(t.Context(), request)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := server.responses.Reserve(80 << 10)
		return err == nil
	}, time.Minute, time.Millisecond)
	_, err = client.Search(t.Context(), request)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
}
