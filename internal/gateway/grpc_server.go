package gateway

import (
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/rpc/codec"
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
	receiver := requestReceiver{api}
	server := grpc.NewServer(append(authorization,
		grpc.ForceServerCodecV2(codec.Codec{}),
		grpc.MaxRecvMsgSize(smallRequestSize), // This applies to health checks and reflection only.
		grpc.StreamInterceptor(receiver.interceptStream),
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
	for index, method := range description.Methods {
		description.Methods[index].Handler = limitTrailerSize(receiver.wrapUnaryHandler(method.Handler))
		if method.MethodName == "Search" || method.MethodName == "Get" {
			description.Methods[index].Handler = api.limiters.response.WrapHandler(description.Methods[index].Handler)
		}
	}
	server.RegisterService(&description, api)
	healthServer.SetServingStatus(description.ServiceName, grpc_health_v1.HealthCheckResponse_SERVING)
	grpc_health_v1.RegisterHealthServer(server, healthServer)
	reflection.Register(server)
	return server
}
