package gateway

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
)

const (
	// callWorkerCount goroutines are reused for calls, which saves growing a new stack for each. Further calls get their own.
	callWorkerCount = 1024

	maxStreamsPerConnection = 1 << 16
	streamWindowSize        = 1 << 20
	connectionWindowSize    = 16 << 20
	keepaliveInterval       = time.Minute
)

// newGRPCServer returns the public gRPC server.
func newGRPCServer(api *service, healthServer *health.Server, authorization ...grpc.ServerOption) *grpc.Server {
	server := grpc.NewServer(append(authorization,
		grpc.ForceServerCodecV2(codec.Codec{}),
		grpc.MaxRecvMsgSize(smallBodySize), // This applies to health checks and reflection only.
		grpc.StreamInterceptor(api.interceptStream),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.NumStreamWorkers(callWorkerCount),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)...)
	description := veclogv1.Veclog_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	rowHandlers := map[string]grpc.MethodHandler{"Search": newGRPCRowHandler(api.serveSearch), "Get": newGRPCRowHandler(api.serveGet)}
	for index, method := range description.Methods {
		if handler, returnsRows := rowHandlers[method.MethodName]; returnsRows {
			method.Handler = handler
		}
		description.Methods[index].Handler = limitTrailerSize(api.wrapUnaryHandler(method.MethodName, method.Handler))
	}
	server.RegisterService(&description, api)
	healthServer.SetServingStatus(description.ServiceName, grpc_health_v1.HealthCheckResponse_SERVING)
	grpc_health_v1.RegisterHealthServer(server, healthServer)
	reflection.Register(server)
	return server
}

func newGRPCRowHandler[Request any](serve func(context.Context, *Request) (*rowResponse, error)) grpc.MethodHandler {
	return func(_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(Request)
		if err := receive(request); err != nil {
			return nil, err
		}
		return serve(ctx, request)
	}
}
