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
	// A stream with minBusyCallCount calls yields before it sends a message, so that others can join that.
	minBusyCallCount = 8
)

// Pool holds a stream for each connection with searches. The zero value is ready for use.
type Pool struct {
	// AddSideSockets may be nil. It returns the connection on which a stream is opened.
	AddSideSockets func(nodeName string, connection *grpc.ClientConn) grpc.ClientConnInterface

	mutex   sync.Mutex
	streams map[*grpc.ClientConn]*clientStream
}

// Starter runs searches without a goroutine for each, of which a gateway would need one for every query node.
type Starter interface {
	// StartSearch returns nil if request needs a separate call. Otherwise it calls onEnd exactly once, on any goroutine, and at the
	// latest when cancel is called. onEnd must not block. deadline, which may be zero, only informs the query node.
	StartSearch(request *querypb.SearchRequest, deadline time.Time, onEnd func(*querypb.SearchResponse, error)) (cancel func())
}

// WrapConnection takes the connection to the node named nodeName, and returns one that is also a Starter.
func (p *Pool) WrapConnection(nodeName string, connection *grpc.ClientConn) grpc.ClientConnInterface {
	return streamingConnection{connection, nodeName, p}
}

type streamingConnection struct {
	*grpc.ClientConn
	nodeName string
	pool     *Pool
}

var (
	errCanceled = status.FromContextError(context.Canceled).Err()
	errUnsent   = status.Error(codes.Unavailable, "the search was not sent, because it was canceled or its stream has failed")
)

func (c streamingConnection) StartSearch(request *querypb.SearchRequest, deadline time.Time, onEnd func(*querypb.SearchResponse, error)) (cancel func()) {
	if !isStreamable(request) {
		return nil
	}
	stream := c.pool.getStream(c.nodeName, c.ClientConn)
	call := &multiplex.Call[querypb.SearchCall, *querypb.SearchResult]{Request: querypb.SearchCall{Request: request}, Deadline: deadline}
	isStarted := stream.StartCall(call, func() {
		switch {
		case !call.IsSent:
			onEnd(nil, errUnsent)
		case call.Err != nil:
			onEnd(nil, call.Err)
		default:
			onEnd(call.Result.Response, status.Error(codes.Code(call.Result.Code), string(call.Result.Message)))
		}
	})
	if !isStarted {
		return nil
	}
	return func() { stream.AbandonCall(call, errCanceled) }
}

func isStreamable(request *querypb.SearchRequest) bool {
	responseSize := request.GetSelection().GetReservedResponseSize()
	return responseSize > 0 && responseSize <= maxStreamedSize
}

func (p *Pool) getStream(nodeName string, connection *grpc.ClientConn) *clientStream {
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
		var streamConnection grpc.ClientConnInterface = connection
		if p.AddSideSockets != nil {
			streamConnection = p.AddSideSockets(nodeName, connection)
		}
		err := exchangeMessages(querypb.NewQueryClient(streamConnection), stream)
		p.mutex.Lock()
		delete(p.streams, connection)
		p.mutex.Unlock()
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
	for isBusy := false; calls.WaitForWork(); {
		// Searches that are runnable can still join. On a quiet stream there are none, and yielding would wake another thread.
		if isBusy {
			runtime.Gosched()
		}
		batch, message := calls.TakeBatch(maxBatchSize), &querypb.SearchCalls{}
		isBusy = batch.InFlightCount >= minBusyCallCount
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
