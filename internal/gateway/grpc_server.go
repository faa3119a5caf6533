package gateway

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/reflection"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
	"github.com/gunnarsen-visual/veclog/internal/rpc/codec"
)

const (
	// transportMessageLimit is above maxMessageSize because grpc-go answers an oversized message itself,
	// with RESOURCE_EXHAUSTED. Between the two limits, the gateway can return INVALID_ARGUMENT.
	transportMessageLimit = 2 * maxMessageSize

	maxStreamsPerConnection = 1 << 16
	streamWindowSize        = 1 << 20
	connectionWindowSize    = 16 << 20
	keepaliveInterval       = time.Minute
)

// newGRPCServer returns the public gRPC server.
func newGRPCServer(api veclogv1.VeclogServer, healthServer *health.Server, authorization ...grpc.ServerOption) *grpc.Server {
	server := grpc.NewServer(append(authorization,
		grpc.ForceServerCodecV2(requestCodec{}),
		grpc.MaxRecvMsgSize(transportMessageLimit),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)...)
	description := veclogv1.Veclog_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		description.Methods[index].Handler = wrapWithStrictDecoding(method.Handler)
	}
	description.Streams = slices.Clone(description.Streams)
	for index, method := range description.Streams {
		description.Streams[index].Handler = func(server any, stream grpc.ServerStream) error { return method.Handler(server, strictStream{stream}) }
	}
	server.RegisterService(&description, api)
	healthServer.SetServingStatus(description.ServiceName, grpc_health_v1.HealthCheckResponse_SERVING)
	grpc_health_v1.RegisterHealthServer(server, healthServer)
	reflection.Register(server)
	return server
}

// strictRequest carries a decoding error past grpc-go, which would report a codec's error as INTERNAL.
type strictRequest struct {
	message decode.Request
	err     error
}

func wrapWithStrictDecoding(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		return handler(server, ctx, func(message any) error { return receiveStrictRequest(receive, message) }, interceptor)
	}
}

type strictStream struct{ grpc.ServerStream }

func (s strictStream) RecvMsg(message any) error {
	return receiveStrictRequest(s.ServerStream.RecvMsg, message)
}

func receiveStrictRequest(receive func(any) error, message any) error {
	request := strictRequest{message: message.(decode.Request)}
	if err := receive(&request); err != nil {
		return err
	}
	return request.err
}

type requestCodec struct{ codec.Codec }

func (c requestCodec) Unmarshal(data mem.BufferSlice, value any) error {
	request, isStrict := value.(*strictRequest)
	if !isStrict {
		return c.Codec.Unmarshal(data, value)
	}
	if size := data.Len(); size > maxMessageSize {
		request.err = newRequestSizeError(int64(size))
	} else if err := decode.Wire(data.Materialize(), request.message); err != nil {
		request.err = newInvalidError("%v", err)
	}
	return nil
}
