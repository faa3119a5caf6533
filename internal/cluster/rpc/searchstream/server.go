package searchstream

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/goroutinepool"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/responselimit"
)

// maxTimeoutMs applies to a call without a timeout.
const maxTimeoutMs = 24 * 3600 * 1000

// SearchFunc answers one search.
type SearchFunc func(context.Context, *querypb.SearchRequest) (*querypb.SearchResponse, error)

type serverStream struct {
	stream    querypb.Query_StreamSearchesServer
	search    SearchFunc
	responses *responselimit.Limiter
	// callSlots is a semaphore of the calls whose results are not yet sent.
	callSlots chan struct{}

	mutex sync.Mutex
	// cancelFuncs has an entry for the ID of each running call.
	cancelFuncs map[uint64]context.CancelFunc
	// unsent is empty unless isSending is set.
	unsent    []reservedResult
	isSending bool
}

type reservedResult struct {
	*querypb.SearchResult
	release func()
}

// ServeStream runs the calls of stream concurrently until it fails. Unsent responses count against responses.
func ServeStream(stream querypb.Query_StreamSearchesServer, search SearchFunc, responses *responselimit.Limiter) error {
	// Canceled calls still hold a slot for a moment after the client has replaced them.
	s := &serverStream{stream: stream, search: search, responses: responses, callSlots: make(chan struct{}, 2*maxPendingCalls), cancelFuncs: map[uint64]context.CancelFunc{}}
	// The calls send their own results, which gRPC forbids once the handler has returned.
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	goroutines := goroutinepool.New(ctx)
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, call := range batch.Calls {
			if call.Request == nil {
				s.cancelCall(call.Id)
				continue
			}
			select {
			case s.callSlots <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
			callContext := s.addCall(ctx, call)
			calls.Add(1)
			goroutines.Go(func() {
				defer calls.Done()
				result := s.runCall(callContext, call)
				s.cancelCall(call.Id)
				s.sendResult(result)
			})
		}
	}
}

func (s *serverStream) addCall(ctx context.Context, call *querypb.SearchCall) context.Context {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(min(cmp.Or(call.TimeoutMs, maxTimeoutMs), maxTimeoutMs))*time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancelFuncs[call.Id] = cancel
	return ctx
}

func (s *serverStream) cancelCall(id uint64) {
	s.mutex.Lock()
	cancel := s.cancelFuncs[id]
	delete(s.cancelFuncs, id)
	s.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (s *serverStream) runCall(ctx context.Context, call *querypb.SearchCall) reservedResult {
	if !isStreamable(call.Request) {
		return newFailedResult(call, status.Errorf(codes.InvalidArgument, "reserved_response_size is %d, expected 1 to %d in a stream",
			call.Request.GetSelection().GetReservedResponseSize(), maxStreamedSize))
	}
	response, err := s.search(ctx, call.Request)
	if err != nil {
		return newFailedResult(call, err)
	}
	release, err := s.responses.Reserve(response.SizeVT())
	if err != nil {
		return newFailedResult(call, err)
	}
	return reservedResult{&querypb.SearchResult{Id: call.Id, Response: response}, release}
}

func newFailedResult(call *querypb.SearchCall, err error) reservedResult {
	failure := status.Convert(err)
	return reservedResult{&querypb.SearchResult{Id: call.Id, Code: uint32(failure.Code()), Message: []byte(failure.Message())}, func() {}}
}

// sendResult sends result on the caller's goroutine, which saves waking another. If another call is sending, that call
// sends result too, in one message with the others that have ended meanwhile.
func (s *serverStream) sendResult(result reservedResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsent = append(s.unsent, result); s.isSending {
		return
	}
	for s.isSending = true; len(s.unsent) > 0; {
		results := s.unsent
		s.unsent = nil
		s.mutex.Unlock()
		for batch := range slices.Chunk(results, maxBatchSize) {
			s.sendBatch(batch)
		}
		s.mutex.Lock()
	}
	s.isSending = false
}

func (s *serverStream) sendBatch(results []reservedResult) {
	message := &querypb.SearchResults{Results: make([]*querypb.SearchResult, len(results))}
	for index, result := range results {
		message.Results[index] = result.SearchResult
	}
	_ = s.stream.Send(message) // An error ends the stream, so Recv fails too.
	for _, result := range results {
		result.release()
		<-s.callSlots
	}
}
