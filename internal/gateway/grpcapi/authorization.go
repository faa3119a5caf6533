package grpcapi

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

// indexPermissions returns the permission of each full method name. With API keys enabled, any other call is denied.
func indexPermissions(api *service.Service) map[string]security.Permission {
	permissions := map[string]security.Permission{
		"/grpc.health.v1.Health/Check":                                   security.Public,
		"/grpc.health.v1.Health/List":                                    security.Read,
		"/grpc.health.v1.Health/Watch":                                   security.Read,
		"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo":      security.Read,
		"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": security.Read,
	}
	for name, method := range api.Methods {
		permissions[methodPrefix+name] = method.Permission
	}
	return permissions
}

// authorizeCall attaches the grant of the call's API key to ctx, also if that is insufficient.
func authorizeCall(ctx context.Context, policy security.Policy, permission security.Permission, header metadata.MD) (context.Context, error) {
	if !policy.IsEnabled() {
		return ctx, nil
	}
	grant, err := policy.Authorize(strings.Join(header["authorization"], ","), permission)
	if err != nil {
		return security.AttachGrant(ctx, grant), apierror.New(status.Code(err), "%s", status.Convert(err).Message())
	}
	return security.AttachGrant(ctx, grant), nil
}

// authorizeStreamMessages repeats the check for each message, so that a stream does not outlive its key.
func authorizeStreamMessages(policy security.Policy, permissions map[string]security.Permission) grpc.ServerOption {
	if !policy.IsEnabled() {
		return grpc.EmptyServerOption{}
	}
	return grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		header := strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), ",")
		return handler(server, authorizedStream{stream, func() error {
			grant, err := policy.Authorize(header, permissions[call.FullMethod])
			if err == nil && !slices.Equal(grant.Collections, security.GetGrant(stream.Context()).Collections) {
				return apierror.New(codes.Unavailable, "the collections of API key %s have changed; open a new stream", grant.KeyID)
			}
			return err
		}})
	})
}

type authorizedStream struct {
	grpc.ServerStream
	authorize func() error
}

func (s authorizedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.authorize()
}
