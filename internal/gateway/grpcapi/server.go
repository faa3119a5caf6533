// Package grpcapi serves package service over gRPC.
package grpcapi

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/goroutinepool"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

const (
	maxStreamsPerConnection = 1 << 16
	connectionWindowSize    = 16 << 20
	keepaliveInterval       = time.Minute
)

// server implements the streaming calls. newUnaryHandler replaces the generated handlers of all others.
type server struct {
	veclogv1.UnimplementedVeclogServer
	service  *service.Service
	timeouts transfer.Timeouts
	// draining is closed when the gateway starts to shut down.
	draining <-chan struct{}
	// blockingWrites runs the streamed writes that need a read.
	blockingWrites *goroutinepool.Pool
}

// NewServer returns the public gRPC server. Closing draining ends its write streams.
func NewServer(api *service.Service, healthServer *health.Server, policy security.Policy, timeouts transfer.Timeouts, draining <-chan struct{}) *grpc.Server {
	s := &server{service: api, timeouts: timeouts, draining: draining, blockingWrites: goroutinepool.NewWithIdleLimit(draining, maxIdleWriterCount)}
	permissions := indexPermissions(api)
	grpcServer := grpc.NewServer(
		screenCalls(api, policy, permissions),
		authorizeStreamMessages(policy, permissions),
		grpc.ForceServerCodecV2(codec.Codec{}),
		experimental.BufferPool(codec.BufferPool),
		grpc.MaxRecvMsgSize(admission.SmallBodySize), // This applies to health checks and reflection only.
		grpc.StreamInterceptor(s.interceptStream),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.MaxHeaderListSize(admission.MaxHeaderSize),
		grpc.StaticStreamWindowSize(admission.UnreadBodySize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	description := veclogv1.Veclog_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		description.Methods[index].Handler = s.newUnaryHandler(api.Methods[method.MethodName])
	}
	grpcServer.RegisterService(&description, s)
	healthServer.SetServingStatus(description.ServiceName, grpc_health_v1.HealthCheckResponse_SERVING)
	grpc_health_v1.RegisterHealthServer(grpcServer, healthServer)
	reflection.Register(grpcServer)
	return grpcServer
}

// screenCalls checks each call when its headers arrive, so that a denied or refused call gets no goroutine and no buffer.
func screenCalls(api *service.Service, policy security.Policy, permissions map[string]security.Permission) grpc.ServerOption {
	limits := map[string]*runQueueLimit{}
	for _, method := range veclogv1.Veclog_ServiceDesc.Methods {
		limits[methodPrefix+method.MethodName] = newRunQueueLimit(processors.GetComputeWorkerCount())
	}
	// An insert waits for its credit without using a core. A refusal in the reader could not be delayed.
	delete(limits, veclogv1.Veclog_Insert_FullMethodName)
	return grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
		ctx, err := authorizeCall(ctx, policy, permissions[call.FullMethodName], call.Header)
		if err != nil && permissions[call.FullMethodName] == security.Admin {
			api.Methods[call.FullMethodName[len(methodPrefix):]].LogDenial(security.GetGrant(ctx).KeyID)
		}
		limit, isLimited := limits[call.FullMethodName]
		if err != nil || !isLimited {
			return ctx, err
		}
		if ctx, err = limit.admitCall(ctx); err != nil {
			return ctx, api.Methods[call.FullMethodName[len(methodPrefix):]].RecordRefusal("", err)
		}
		return ctx, nil
	})
}
