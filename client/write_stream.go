package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

const (
	// With at least minCoalescedWriteCount writes in flight, a stream sends one frame per coalescingInterval.
	// A caller with few writes in flight never waits.
	coalescingInterval     = time.Millisecond
	minCoalescedWriteCount = 8
	maxFrameWriteCount     = 512
)

// writeStream multiplexes writes on one WriteStream call.
type writeStream struct {
	stream  veclogv1.Veclog_WriteStreamClient
	gateway peer.Peer

	mutex   sync.Mutex
	hasWork sync.Cond
	// A write is in queued or inFlight only while its caller waits in runWrite, which bounds both.
	queued   []*streamedWrite
	inFlight map[uint64]*streamedWrite
	lastID   uint64
	// isClosed is true once the stream accepts no more writes.
	isClosed bool
}

// streamedWrite is one attempt of a write. The stream's mutex guards it until runWrite returns.
type streamedWrite struct {
	message  veclogv1.StreamedWrite
	deadline time.Time
	done     chan struct{}
	// If isSent is true after runWrite, exactly one of response and err is set.
	isSent   bool
	response *veclogv1.WriteResponse
	err      error
}

func newStreamedWrite(ctx context.Context, request encodableRequest, isInsert bool) (write *streamedWrite, err error) {
	write = &streamedWrite{done: make(chan struct{})}
	write.deadline, _ = ctx.Deadline() // runCall always sets one.
	if isInsert {
		write.message.InsertRequest, err = request.MarshalVT()
	} else {
		write.message.DeleteRequest, err = request.MarshalVT()
	}
	return write, err
}

// openWriteStream returns once the gateway has accepted the stream.
func openWriteStream(ctx context.Context, connection grpc.ClientConnInterface) (*writeStream, error) {
	stream, err := veclogv1.NewVeclogClient(connection).WriteStream(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := stream.Recv(); err != nil {
		return nil, err
	}
	gateway, _ := peer.FromContext(stream.Context())
	s := &writeStream{stream: stream, gateway: *gateway, inFlight: map[uint64]*streamedWrite{}}
	s.hasWork.L = &s.mutex
	return s, nil
}

// runWrite waits for the result of write, or until ctx ends. If write.isSent is then false, it will never be sent.
func (s *writeStream) runWrite(ctx context.Context, write *streamedWrite) {
	if !s.enqueueWrite(write) {
		return
	}
	select {
	case <-write.done:
	case <-ctx.Done():
		s.abandonWrite(write, status.FromContextError(ctx.Err()).Err())
	}
}

func (s *writeStream) enqueueWrite(write *streamedWrite) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.queued = append(s.queued, write)
		s.hasWork.Signal()
	}
	return !s.isClosed
}

func (s *writeStream) abandonWrite(write *streamedWrite, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.inFlight[write.message.Id] == write {
		delete(s.inFlight, write.message.Id)
		write.err = cause
	} else if index := slices.Index(s.queued, write); index >= 0 {
		s.queued = slices.Delete(s.queued, index, index+1)
	}
}

// sendWrites runs until the stream closes. A failed send also fails receiveResults, which reports it.
func (s *writeStream) sendWrites() {
	for {
		frame, inFlightCount := s.waitForFrame()
		if frame == nil {
			_ = s.stream.CloseSend()
			return
		}
		if s.stream.Send(frame) != nil {
			return
		}
		if inFlightCount >= minCoalescedWriteCount && len(frame.Writes) < maxFrameWriteCount {
			time.Sleep(coalescingInterval)
		}
	}
}

// waitForFrame moves queued writes into flight. It returns nil once the stream is closed.
func (s *writeStream) waitForFrame() (_ *veclogv1.WriteStreamRequest, inFlightCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queued) == 0 {
		if s.isClosed {
			return nil, 0
		}
		s.hasWork.Wait()
	}
	messages, now := make([]*veclogv1.StreamedWrite, min(len(s.queued), maxFrameWriteCount)), time.Now()
	for index, write := range s.queued[:len(messages)] {
		s.lastID++
		write.isSent, write.message.Id = true, s.lastID
		write.message.TimeoutMs = uint32(max(write.deadline.Sub(now).Milliseconds(), 1))
		s.inFlight[s.lastID], messages[index] = write, &write.message
	}
	s.queued = slices.Delete(s.queued, 0, len(messages))
	return &veclogv1.WriteStreamRequest{Writes: messages}, len(s.inFlight)
}

// receiveResults runs until the stream ends, and then fails the writes in flight.
func (s *writeStream) receiveResults() {
	for {
		frame, err := s.stream.Recv()
		if err != nil {
			s.failWrites(err)
			return
		}
		for _, write := range s.takeAnswered(frame) {
			close(write.done)
		}
	}
}

// takeAnswered sets the results of frame and returns their writes. Waking the callers takes far longer, and
// would keep new writes out of the queue if it were done with the mutex held.
func (s *writeStream) takeAnswered(frame *veclogv1.WriteStreamResponse) []*streamedWrite {
	answered := make([]*streamedWrite, 0, len(frame.Results))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, result := range frame.Results {
		if write := s.inFlight[result.Id]; write != nil {
			delete(s.inFlight, result.Id)
			write.response, write.err = convertStreamedResult(result)
			answered = append(answered, write)
		}
	}
	if frame.IsDraining {
		s.closeLocked()
	}
	return answered
}

func (s *writeStream) failWrites(cause error) {
	// A gateway answers every write that it started before it denies access. After any other end, the outcomes are unknown.
	if code := status.Code(cause); code != codes.Unauthenticated && code != codes.PermissionDenied {
		cause = status.Errorf(codes.Unavailable, "write stream to gateway %s ended: %s", s.gateway.Addr, status.Convert(cause).Message())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLocked()
	for _, write := range s.inFlight {
		write.err = cause
		close(write.done)
	}
	clear(s.inFlight)
}

// closeLocked returns the queued writes to their callers unsent.
func (s *writeStream) closeLocked() {
	for _, write := range s.queued {
		close(write.done)
	}
	s.queued, s.isClosed = nil, true
	s.hasWork.Signal()
}

// convertStreamedResult returns what the unary call would have.
func convertStreamedResult(result *veclogv1.StreamedResult) (*veclogv1.WriteResponse, error) {
	if response := result.Response; response != nil {
		// A token that the caller keeps must not retain the whole frame.
		response.Position = strings.Clone(response.Position)
		return response, nil
	}
	retryInfo := &errdetails.RetryInfo{RetryDelay: durationpb.New(time.Duration(result.RetryDelayMs) * time.Millisecond)}
	failure, err := status.New(codes.Code(result.Code), result.Error.GetMessage()).WithDetails(result.Error, retryInfo)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "streamed result has code %d and no response: %v", result.Code, err)
	}
	return nil, failure.Err()
}
