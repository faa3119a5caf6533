// Package searchstream carries a gateway's concurrent searches to a query node in one gRPC stream, which
// spares each the headers, goroutines and system calls of its own call. journal/search-fan-out.md has the gain.
package searchstream

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	if search, isSearch := request.(*querypb.SearchRequest); isSearch && isStreamable(search) {
		stream := c.pool.getStream(c.ClientConn)
		if id, result := stream.startCall(ctx, search); result != nil {
			return stream.waitForResult(ctx, id, result, response.(*querypb.SearchResponse))
		}
	}
	return c.ClientConn.Invoke(ctx, method, request, response, options...)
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
	stream := &clientStream{
		calls: make(chan *querypb.SearchCall, maxPendingCalls), ended: make(chan struct{}), results: map[uint64]chan *querypb.SearchResult{},
	}
	p.streams[connection] = stream
	go func() {
		stream.err = stream.exchangeMessages(querypb.NewQueryClient(connection))
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.streams, connection)
		close(stream.ended)
	}()
	return stream
}

type clientStream struct {
	calls chan *querypb.SearchCall
	// err is set before ended is closed.
	err   error
	ended chan struct{}

	mutex  sync.Mutex
	lastID uint64
	// results has a channel of capacity 1 for each pending call.
	results map[uint64]chan *querypb.SearchResult
}

// startCall never blocks. It returns a nil channel if the stream is full.
func (s *clientStream) startCall(ctx context.Context, request *querypb.SearchRequest) (id uint64, result chan *querypb.SearchResult) {
	call, result := &querypb.SearchCall{Request: request}, make(chan *querypb.SearchResult, 1)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.TimeoutMs = uint64(max(time.Until(deadline).Milliseconds(), 0) + 1)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID++
	if call.Id = s.lastID; len(s.results) == maxPendingCalls || !s.tryQueueCall(call) {
		return 0, nil
	}
	s.results[s.lastID] = result
	return s.lastID, result
}

func (s *clientStream) tryQueueCall(call *querypb.SearchCall) bool {
	select {
	case s.calls <- call:
		return true
	default:
		return false
	}
}

// removeCall returns nil if the call is no longer pending.
func (s *clientStream) removeCall(id uint64) chan *querypb.SearchResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := s.results[id]
	delete(s.results, id)
	return result
}

func (s *clientStream) waitForResult(ctx context.Context, id uint64, results <-chan *querypb.SearchResult, response *querypb.SearchResponse) error {
	select {
	case result := <-results:
		response.Coverage, response.Hits, response.IsApproximate = result.Response.GetCoverage(), result.Response.GetHits(), result.Response.GetIsApproximate()
		if result.Code != 0 {
			return status.Error(codes.Code(result.Code), string(result.Message))
		}
		return nil
	case <-s.ended:
		return status.Errorf(codes.Unavailable, "search stream ended: %v", s.err)
	case <-ctx.Done():
		if s.removeCall(id) != nil {
			// If the queue is full, the search ends at its timeout instead.
			s.tryQueueCall(&querypb.SearchCall{Id: id})
		}
		return status.FromContextError(ctx.Err()).Err()
	}
}

// exchangeMessages returns once the stream fails, which includes the closing of its connection.
func (s *clientStream) exchangeMessages(client querypb.QueryClient) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream, err := client.StreamSearches(ctx)
	if err != nil {
		return err
	}
	go func() {
		err := sendBatches(ctx, s.calls, func(calls []*querypb.SearchCall) error { return stream.Send(&querypb.SearchCalls{Calls: calls}) })
		// After io.EOF, Recv returns the cause.
		if !errors.Is(err, io.EOF) {
			cancel()
		}
	}()
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, result := range batch.Results {
			if pending := s.removeCall(result.Id); pending != nil {
				pending <- result
			}
		}
	}
}
