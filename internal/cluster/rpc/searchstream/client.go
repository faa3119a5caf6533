// Package searchstream carries a gateway's concurrent searches to a query node in one gRPC stream, which
// avoids the headers, goroutines and system calls of one call per search. journal/search-fan-out.md has the gain.
package searchstream

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/multiplex"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const (
	// maxStreamedSize excludes the responses that would delay the others of a stream.
	maxStreamedSize = 256 << 10
	// maxPendingCalls limits the searches of a stream. A client sends further ones as separate calls.
	maxPendingCalls = 1024
	maxBatchSize    = 64
)

// Pool holds a stream for each connection with searches. The zero value is ready for use.
type Pool struct {
	mutex   sync.Mutex
	streams map[*grpc.ClientConn]*clientStream
}

// WrapConnection returns a connection whose searches share a stream.
func (p *Pool) WrapConnection(connection *grpc.ClientConn) grpc.ClientConnInterface {
	return streamingConnection{connection, p}
}

type streamingConnection struct {
	*grpc.ClientConn
	pool *Pool
}

func (c streamingConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	search, isSearch := request.(*querypb.SearchRequest)
	if !isSearch || !isStreamable(search) {
		return c.ClientConn.Invoke(ctx, method, request, response, options...)
	}
	call := &multiplex.Call[querypb.SearchCall, *querypb.SearchResult]{Request: querypb.SearchCall{Request: search}}
	switch c.pool.getStream(c.ClientConn).RunCall(ctx, call); {
	case !call.IsSent:
		return c.ClientConn.Invoke(ctx, method, request, response, options...)
	case call.Err != nil:
		return call.Err
	}
	result, target := call.Result, response.(*querypb.SearchResponse)
	target.Coverage, target.Hits, target.IsApproximate = result.Response.GetCoverage(), result.Response.GetHits(), result.Response.GetIsApproximate()
	target.QueueWaitNs, target.IsQueryVectorOutdated = result.Response.GetQueueWaitNs(), result.Response.GetIsQueryVectorOutdated()
	target.Cost = result.Response.GetCost()
	return status.Error(codes.Code(result.Code), string(result.Message))
}

func isStreamable(request *querypb.SearchRequest) bool {
	responseSize := request.GetSelection().GetReservedResponseSize()
	return responseSize > 0 && responseSize <= maxStreamedSize
}

func (p *Pool) getStream(connection *grpc.ClientConn) *clientStream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stream := p.streams[connection]; stream != nil {
		return stream
	}
	if p.streams == nil {
		p.streams = map[*grpc.ClientConn]*clientStream{}
	}
	stream := multiplex.New[querypb.SearchCall, *querypb.SearchResult](maxPendingCalls)
	p.streams[connection] = stream
	go func() {
		err := exchangeMessages(querypb.NewQueryClient(connection), stream)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.streams, connection)
		stream.Fail(status.Errorf(codes.Unavailable, "search stream ended: %v", err))
	}()
	return stream
}

type clientStream = multiplex.Multiplexer[querypb.SearchCall, *querypb.SearchResult]

// exchangeMessages returns once the stream fails, which includes the closing of its connection.
func exchangeMessages(client querypb.QueryClient, calls *clientStream) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream, err := client.StreamSearches(ctx)
	if err != nil {
		return err
	}
	go func() {
		// After io.EOF, Recv returns the cause.
		if err := sendCalls(stream, calls); !errors.Is(err, io.EOF) {
			cancel()
		}
	}()
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		calls.DeliverResults(batch.Results)
	}
}

func sendCalls(stream querypb.Query_StreamSearchesClient, calls *clientStream) error {
	for calls.WaitForWork() {
		// Searches that are runnable can still join.
		runtime.Gosched()
		batch, message := calls.TakeBatch(maxBatchSize), &querypb.SearchCalls{}
		// A call without a request cancels the one with its ID.
		for _, id := range batch.AbandonedIDs {
			message.Calls = append(message.Calls, &querypb.SearchCall{Id: id})
		}
		for _, call := range batch.Calls {
			if call.Request.Id = call.ID; !call.Deadline.IsZero() {
				call.Request.TimeoutMs = uint64(max(time.Until(call.Deadline).Milliseconds(), 0) + 1)
			}
			message.Calls = append(message.Calls, &call.Request)
		}
		if err := stream.Send(message); err != nil {
			return err
		}
	}
	return nil
}
