package grpcapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

// trustedMessageSize is the largest buffer that is allocated for a message before any of it has arrived.
const trustedMessageSize = 1 << 20

// methodPrefix precedes the name of an API call in its full gRPC name.
var methodPrefix = "/" + veclogv1.Veclog_ServiceDesc.ServiceName + "/"

// newUnaryHandler gives each call its reservation, and transfers its request and response under it.
func (s *server) newUnaryHandler(method *service.Method) grpc.MethodHandler {
	return func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		markCallStarted(ctx)
		ctx, reservation := method.Pool.AttachReservation(ctx)
		defer reservation.Release()
		request := method.NewRequest()
		var result service.Response
		err := s.receiveRequest(ctx, method, request, nil)
		if err == nil {
			result, err = method.Serve(ctx, request)
		}
		if err != nil {
			s.service.InsertWaiter.DelayRefusal(ctx, reservation, err)
			return nil, fitErrorToTrailer(ctx, err)
		}
		response := result.(transfer.Marshaler)
		size := response.SizeVT()
		if size <= transfer.MaxQueuedSize {
			data, err := response.MarshalVT()
			return codec.Encoded(data), err
		}
		if rows, hasRows := result.(encode.RowResponse); hasRows {
			size = rows.GetMemorySize()
		}
		reservation.HoldResponse(size)
		return nil, transfer.SendResponse(ctx, s.timeouts, response)
	}
}

// interceptStream is newUnaryHandler for the API's streaming calls.
func (s *server) interceptStream(implementation any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if call.FullMethod == grpc_health_v1.Health_Watch_FullMethodName {
		return s.serveHealthWatch(implementation, stream, handler)
	}
	name, isAPICall := strings.CutPrefix(call.FullMethod, methodPrefix)
	if !isAPICall {
		return handler(implementation, stream)
	}
	method := s.service.Methods[name]
	ctx, reservation := method.Pool.AttachReservation(stream.Context())
	// With many requests, the goroutine that receives them releases each.
	if !call.IsClientStream {
		defer reservation.Release()
	}
	return handler(implementation, &apiStream{ServerStream: stream, ctx: ctx, server: s, method: method})
}

// serveHealthWatch ends the call at a shutdown, which would otherwise wait for its client.
func (s *server) serveHealthWatch(implementation any, stream grpc.ServerStream, handler grpc.StreamHandler) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	go func() {
		select {
		case <-s.draining:
			cancel()
		case <-ctx.Done():
		}
	}()
	if err := handler(implementation, contextStream{stream, ctx}); ctx.Err() == nil || stream.Context().Err() != nil {
		return err
	}
	// The handler may have ended before it sent this status. A failure means that the client has disconnected.
	_ = stream.SendMsg(&grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING})
	return status.Error(codes.Unavailable, "the gateway is shutting down")
}

// contextStream replaces the context of a stream.
type contextStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s contextStream) Context() context.Context { return s.ctx }

type apiStream struct {
	grpc.ServerStream
	ctx    context.Context
	server *server
	method *service.Method
	frame  frameBuffer
}

func (s *apiStream) Context() context.Context { return s.ctx }

// RecvMsg invalidates the previous frame of a write stream.
func (s *apiStream) RecvMsg(request any) error {
	if frame, isFrame := request.(*veclogv1.WriteStreamRequest); isFrame {
		s.frame.release()
		return s.server.receiveRequest(s.ctx, s.method, frame, &s.frame)
	}
	return s.server.receiveRequest(s.ctx, s.method, request.(decode.Request), nil)
}

// SendMsg blocks while the client has not taken the previous message.
func (s *apiStream) SendMsg(response any) error {
	sending := transfer.New(s.ctx, s.server.timeouts)
	sending.Start()
	defer sending.Stop()
	return s.ServerStream.SendMsg(response)
}

// receiveRequest replaces RecvMsg, which buffers the whole message of every concurrent call before any limit can
// apply, and reports a decoding error as INTERNAL. It returns io.EOF after the call's last message. frame is nil except for a write stream.
func (s *server) receiveRequest(ctx context.Context, method *service.Method, request decode.Request, frame *frameBuffer) error {
	receiving := transfer.New(ctx, s.timeouts)
	defer receiving.Stop()
	// A write stream may be idle between its frames.
	if frame == nil {
		receiving.Start()
	}
	content, size, err := receiving.OpenMessage()
	if status.Code(err) == codes.InvalidArgument {
		return admission.ConvertBodyError(err, 0)
	} else if err != nil {
		return err
	}
	var collectionName string
	if _, isInsert := request.(*decode.Insert); isInsert {
		if collectionName, content, err = peekCollection(content); err != nil {
			return err
		}
		if err := s.service.AcquireInsertCredit(ctx, collectionName, size); err != nil {
			return method.RecordRefusal(collectionName, err)
		}
	}
	body, err := admission.ReadBody(content, size, trustedMessageSize, admission.GetReservation(ctx), func(capacity int) []byte {
		if frame != nil && size <= trustedMessageSize {
			return frame.allocate(capacity)
		}
		return admission.AllocateBody(capacity)
	})
	if receiving.Stop(); err != nil {
		return method.RecordRefusal(collectionName, err)
	}
	return unmarshalRequest(body, request)
}

// peekCollection reads so little of an insert that grpc-go grants its sender no further window. It returns a reader of the whole content.
func peekCollection(content io.Reader) (name string, _ io.Reader, _ error) {
	prefix := make([]byte, decode.InsertPrefixSize)
	byteCount, err := io.ReadFull(content, prefix)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return "", nil, admission.ConvertBodyError(err, byteCount)
	}
	return decode.PeekCollection(prefix[:byteCount]), io.MultiReader(bytes.NewReader(prefix[:byteCount]), content), nil
}

func unmarshalRequest(data []byte, request decode.Request) error {
	if err := decode.UnmarshalProtobuf(data, request); err != nil {
		return apierror.NewInvalid("%v", err)
	}
	return nil
}

// frameBuffer holds the current frame of a write stream, whose writes are copied out of it.
type frameBuffer struct{ data *[]byte }

func (b *frameBuffer) allocate(capacity int) []byte {
	b.data = codec.BufferPool.Get(capacity)
	return *b.data
}

func (b *frameBuffer) release() {
	if b.data != nil {
		codec.BufferPool.Put(b.data)
		b.data = nil
	}
}
