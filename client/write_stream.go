package client

import (
	"context"
	"math"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/multiplex"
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
	writes  *multiplex.Multiplexer[veclogv1.StreamedWrite, *veclogv1.StreamedResult]
}

// streamedWrite is one attempt of a write.
type streamedWrite = multiplex.Call[veclogv1.StreamedWrite, *veclogv1.StreamedResult]

func newStreamedWrite(request any) (write *streamedWrite, err error) {
	write = &streamedWrite{}
	switch request := request.(type) {
	case *veclogv1.InsertRequest:
		write.Request.InsertRequest, err = request.MarshalVT()
	case *veclogv1.UpdateRequest:
		write.Request.UpdateRequest, err = request.MarshalVT()
	case *veclogv1.DeleteRequest:
		write.Request.DeleteRequest, err = request.MarshalVT()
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
	return &writeStream{stream, *gateway, multiplex.New[veclogv1.StreamedWrite, *veclogv1.StreamedResult](math.MaxInt)}, nil
}

// sendWrites runs until the stream closes. A failed send also fails receiveResults, which reports it.
func (s *writeStream) sendWrites() {
	for s.writes.WaitForWork() {
		batch, now := s.writes.TakeBatch(maxFrameWriteCount), time.Now()
		if len(batch.Calls) == 0 {
			continue
		}
		frame := &veclogv1.WriteStreamRequest{Writes: make([]*veclogv1.StreamedWrite, len(batch.Calls))}
		for index, write := range batch.Calls {
			// runCall gives every write a deadline.
			write.Request.Id, write.Request.TimeoutMs = write.ID, uint32(max(write.Deadline.Sub(now).Milliseconds(), 1))
			frame.Writes[index] = &write.Request
		}
		if s.stream.Send(frame) != nil {
			return
		}
		if batch.InFlightCount >= minCoalescedWriteCount && len(frame.Writes) < maxFrameWriteCount {
			time.Sleep(coalescingInterval)
		}
	}
	_ = s.stream.CloseSend()
}

// receiveResults runs until the stream ends, and then fails the writes in flight.
func (s *writeStream) receiveResults() {
	frame, err := s.stream.Recv()
	for ; err == nil; frame, err = s.stream.Recv() {
		if frame.IsDraining {
			s.writes.Close()
		}
		s.writes.DeliverResults(frame.Results)
	}
	// A gateway answers every write that it started before it denies access. After any other end, the outcomes are unknown.
	if code := status.Code(err); code != codes.Unauthenticated && code != codes.PermissionDenied {
		err = status.Errorf(codes.Unavailable, "write stream to gateway %s ended: %s", s.gateway.Addr, status.Convert(err).Message())
	}
	s.writes.Fail(err)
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
