package gateway

import (
	"context"
	"path"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// wrapUnaryHandler gives each call its reservation, and transfers its request and response under it.
func (s *service) wrapUnaryHandler(method string, handler grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		ctx, reservation := s.attachReservation(ctx, method)
		defer reservation.release()
		result, err := handler(server, ctx, func(request any) error { return s.receiveRequest(ctx, method, request.(decode.Request)) }, interceptor)
		if err != nil {
			return nil, err
		}
		response := result.(transfer.Marshaler)
		size := response.SizeVT()
		if size <= transfer.MaxQueuedSize {
			data, err := response.MarshalVT()
			return codec.Encoded(data), err
		}
		if rows, hasRows := result.(*rowResponse); hasRows {
			size = rows.memorySize
		}
		reservation.holdResponse(size)
		return nil, transfer.SendResponse(ctx, s.transferTimeouts, response)
	}
}

// interceptStream is wrapUnaryHandler for the API's streaming calls.
func (s *service) interceptStream(server any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if !strings.HasPrefix(call.FullMethod, "/"+veclogv1.Veclog_ServiceDesc.ServiceName+"/") {
		return handler(server, stream)
	}
	method := path.Base(call.FullMethod)
	ctx, reservation := s.attachReservation(stream.Context(), method)
	// With many requests, the goroutine that receives them releases each.
	if !call.IsClientStream {
		defer reservation.release()
	}
	return handler(server, &apiStream{stream, ctx, s, method})
}

type apiStream struct {
	grpc.ServerStream
	ctx     context.Context
	service *service
	method  string
}

func (s *apiStream) Context() context.Context { return s.ctx }

func (s *apiStream) RecvMsg(request any) error {
	return s.service.receiveRequest(s.ctx, s.method, request.(decode.Request))
}

// SendMsg blocks while the client has not taken the previous message.
func (s *apiStream) SendMsg(response any) error {
	sending := transfer.New(s.ctx, s.service.transferTimeouts)
	sending.Start()
	defer sending.Stop()
	return s.ServerStream.SendMsg(response)
}

// receiveRequest replaces RecvMsg, which buffers the whole message of every concurrent call before any limit can
// apply, and reports a decoding error as INTERNAL. It returns io.EOF after the call's last message.
func (s *service) receiveRequest(ctx context.Context, method string, request decode.Request) error {
	receiving := transfer.New(ctx, s.transferTimeouts)
	// A write stream may be idle between its frames.
	if _, isFrame := request.(*veclogv1.WriteStreamRequest); !isFrame {
		receiving.Start()
	}
	content, size, err := receiving.OpenMessage()
	if err != nil {
		receiving.Stop()
		if status.Code(err) == codes.InvalidArgument {
			return convertBodyError(err, 0)
		}
		return err
	}
	var buffer []byte
	body, err := readBody(content, size, streamWindowSize, getReservation(ctx), func(capacity int) []byte {
		buffer = reuseOrAllocateBody(capacity)
		return buffer
	})
	receiving.Stop()
	if err != nil {
		return s.recordRefusal(method, err)
	}
	if err := s.decodeWire(body, request, time.Now()); err != nil {
		refusedBodies.Put(new(buffer))
		return s.recordRefusal(method, err)
	}
	return nil
}

// refusedBodies holds the buffers of shed inserts, which would otherwise be most of the garbage under overload.
var refusedBodies sync.Pool

func reuseOrAllocateBody(capacity int) []byte {
	if buffer, _ := refusedBodies.Get().(*[]byte); buffer != nil && cap(*buffer) >= capacity && cap(*buffer) <= capacity+capacity/4 {
		return *buffer
	}
	return allocateBody(capacity)
}
