package searchstream

import (
	"cmp"
	"context"
	"runtime"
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
	search    SearchFunc
	responses *responselimit.Limiter
	// callSlots is a semaphore of the calls whose results are not yet sent. results has the same capacity.
	callSlots chan struct{}
	results   chan reservedResult
	// cancelFuncs maps the ID of a running call to its context.CancelFunc.
	cancelFuncs sync.Map
}

type reservedResult struct {
	*querypb.SearchResult
	release func()
}

// ServeStream runs the calls of stream concurrently until it fails. Unsent responses count against responses.
func ServeStream(stream querypb.Query_StreamSearchesServer, search SearchFunc, responses *responselimit.Limiter) error {
	// Canceled calls still hold a slot for a moment after the client has replaced them.
	const slotCount = 2 * maxPendingCalls
	s := &serverStream{search: search, responses: responses, callSlots: make(chan struct{}, slotCount), results: make(chan reservedResult, slotCount)}
	ctx, fail := context.WithCancelCause(stream.Context())
	defer fail(nil)
	go func() {
		var calls sync.WaitGroup
		fail(s.receiveCalls(ctx, stream, &calls))
		calls.Wait()
		s.releaseResults(receiveQueued(nil, s.results, slotCount))
	}()
	return sendBatches(ctx, s.results, func(results []reservedResult) error {
		defer s.releaseResults(results)
		batch := &querypb.SearchResults{Results: make([]*querypb.SearchResult, len(results))}
		for index, result := range results {
			batch.Results[index] = result.SearchResult
		}
		return stream.Send(batch)
	})
}

func (s *serverStream) receiveCalls(ctx context.Context, stream querypb.Query_StreamSearchesServer, calls *sync.WaitGroup) error {
	goroutines := goroutinepool.New(ctx)
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, call := range batch.Calls {
			if call.Request == nil {
				if cancel, isRunning := s.cancelFuncs.Load(call.Id); isRunning {
					cancel.(context.CancelFunc)()
				}
				continue
			}
			select {
			case s.callSlots <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
			timeout := time.Duration(min(cmp.Or(call.TimeoutMs, maxTimeoutMs), maxTimeoutMs)) * time.Millisecond
			callContext, cancel := context.WithTimeout(ctx, timeout)
			s.cancelFuncs.Store(call.Id, cancel)
			calls.Add(1)
			goroutines.Go(func() {
				defer calls.Done()
				defer cancel()
				defer s.cancelFuncs.Delete(call.Id)
				s.results <- s.runCall(callContext, call)
			})
		}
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

func (s *serverStream) releaseResults(results []reservedResult) {
	for _, result := range results {
		result.release()
		<-s.callSlots
	}
}

// sendBatches passes the elements of queue to send until it fails or ctx ends. It never waits to fill a batch.
func sendBatches[T any](ctx context.Context, queue <-chan T, send func([]T) error) error {
	for {
		select {
		case first := <-queue:
			// The searches of one scan end together, and those that are runnable can still join.
			runtime.Gosched()
			if err := send(receiveQueued([]T{first}, queue, maxBatchSize)); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// receiveQueued appends elements of queue to batch without blocking, up to a length of maxLength.
func receiveQueued[T any](batch []T, queue <-chan T, maxLength int) []T {
	for len(batch) < maxLength {
		select {
		case element := <-queue:
			batch = append(batch, element)
		default:
			return batch
		}
	}
	return batch
}
