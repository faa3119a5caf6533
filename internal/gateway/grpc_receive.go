package gateway

import (
	"compress/gzip"
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	gzipencoding "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

const (
	// A request of at most smallRequestSize is not charged while it arrives, so large uploads cannot cause its refusal.
	smallRequestSize = 32 << 10
	// maxTransportReadSize bounds the flow control window that one read opens.
	maxTransportReadSize = 4 << 20
)

// transportStream is the part of grpc-go's server stream that returns a message's bytes as they arrive.
// grpc.ServerTransportStream does not declare these methods; every gRPC test fails if an upgrade removes them.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
	RecvCompress() string
}

// requestReceiver replaces RecvMsg for the public API. RecvMsg buffers the whole message of every
// concurrent call before any limit can apply, and reports a decoding error as INTERNAL.
type requestReceiver struct{ service *service }

func (r requestReceiver) wrapUnaryHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		return handler(server, ctx, func(message any) error { return r.receiveRequest(ctx, message.(decode.Request)) }, interceptor)
	}
}

func (r requestReceiver) interceptStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return handler(server, receivingStream{stream, r})
}

type receivingStream struct {
	grpc.ServerStream
	receiver requestReceiver
}

func (s receivingStream) RecvMsg(message any) error {
	if request, isAPIRequest := message.(decode.Request); isAPIRequest {
		return s.receiver.receiveRequest(s.Context(), request)
	}
	return s.ServerStream.RecvMsg(message)
}

// receiveRequest returns io.EOF after the call's last message.
func (r requestReceiver) receiveRequest(ctx context.Context, request decode.Request) error {
	message, size, err := openMessage(grpc.ServerTransportStreamFromContext(ctx).(transportStream))
	if err != nil {
		return err
	}
	limiter := r.service.limiters.body
	if size != unknownSize && size <= smallRequestSize {
		limiter = &byteLimiter{limit: smallRequestSize}
	}
	var buffer []byte
	body, err := readBody(message, size, streamWindowSize, limiter, func(capacity int) []byte {
		buffer = reuseOrAllocateBody(capacity)
		return buffer
	})
	if err != nil {
		return err
	}
	defer limiter.release(cap(body))
	if _, isInsert := request.(*veclogv1.InsertRequest); isInsert {
		if err := r.service.shedEncodedInsert(body, time.Now()); err != nil {
			refusedBodies.Put(new(buffer))
			return r.service.recordFailure("Insert", err)
		}
	}
	if err := decode.Wire(body, request); err != nil {
		return newInvalidError("%v", err)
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

// openMessage returns the uncompressed content of the stream's next message, and its size or unknownSize.
func openMessage(stream transportStream) (content io.Reader, size int64, err error) {
	message := &messageReader{stream: stream}
	if err := stream.ReadMessageHeader(message.header[:]); err != nil {
		return nil, 0, err
	}
	message.remainingSize = int(binary.BigEndian.Uint32(message.header[1:]))
	if message.header[0] == 0 {
		return message, int64(message.remainingSize), nil
	}
	if encoding := stream.RecvCompress(); encoding != gzipencoding.Name {
		return nil, 0, newInvalidError("grpc-encoding of a compressed request is %.64q, expected %q", encoding, gzipencoding.Name)
	}
	if content, err = gzip.NewReader(message); err != nil {
		return nil, 0, newInvalidError("decompress request: %v", err)
	}
	return content, unknownSize, nil
}

// messageReader reads the payload of one message.
type messageReader struct {
	stream transportStream
	// header is the compression flag and the big-endian payload size.
	header        [5]byte
	remainingSize int
}

func (r *messageReader) Read(buffer []byte) (int, error) {
	if r.remainingSize == 0 {
		return 0, io.EOF
	}
	data, err := r.stream.Read(min(len(buffer), r.remainingSize, maxTransportReadSize))
	if err != nil {
		return 0, newError(codes.Unavailable, "the call ended %d bytes before the end of its request: %v", r.remainingSize, err)
	}
	defer data.Free()
	r.remainingSize -= data.Len()
	return data.CopyTo(buffer), nil
}
