package gateway

import (
	"context"
	"net/http"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

// requiredPermissions is keyed by gRPC method and by HTTP route. With API keys enabled, any other call is denied.
var requiredPermissions = indexPermissions(publicCalls)

var publicCalls = []callPermission{
	{security.Public, "/grpc.health.v1.Health/Check", ""},
	{security.Read, "/grpc.health.v1.Health/List", ""},
	{security.Read, "/grpc.health.v1.Health/Watch", ""},
	{security.Read, "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", ""},
	{security.Read, "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo", ""},
	{security.Read, veclogv1.Veclog_ListCollections_FullMethodName, "GET /v1/collections"},
	{security.Read, veclogv1.Veclog_DescribeCollection_FullMethodName, "GET /v1/collections/{name=*}"},
	{security.Read, veclogv1.Veclog_ListShards_FullMethodName, "GET /v1/collections/{collection=*}/shards"},
	{security.Read, veclogv1.Veclog_Search_FullMethodName, "POST /v1/collections/{collection=*}/search"},
	{security.Read, veclogv1.Veclog_Get_FullMethodName, "POST /v1/collections/{collection=*}/get"},
	{security.Read, veclogv1.Veclog_Count_FullMethodName, "POST /v1/collections/{collection=*}/count"},
	{security.Read, veclogv1.Veclog_ExportShard_FullMethodName, ""},
	{security.Read, veclogv1.Veclog_Explain_FullMethodName, "POST /v1/collections/{collection=*}/explain"},
	{security.Read, veclogv1.Veclog_GetStatus_FullMethodName, "GET /v1/status"},
	{security.Read, veclogv1.Veclog_DescribeIndex_FullMethodName, "GET /v1/collections/{collection=*}/index"},
	{security.Write, veclogv1.Veclog_Insert_FullMethodName, "POST /v1/collections/{collection=*}/insert"},
	{security.Write, veclogv1.Veclog_Delete_FullMethodName, "POST /v1/collections/{collection=*}/delete"},
	{security.Write, veclogv1.Veclog_WriteStream_FullMethodName, ""},
	{security.Write, veclogv1.Veclog_CloseProducer_FullMethodName, "POST /v1/collections/{collection=*}/close-producer"},
	{security.Write, veclogv1.Veclog_Flush_FullMethodName, "POST /v1/collections/{collection=*}/flush"},
	{security.Admin, veclogv1.Veclog_CreateCollection_FullMethodName, "POST /v1/collections"},
	{security.Admin, veclogv1.Veclog_DropCollection_FullMethodName, "DELETE /v1/collections/{name=*}"},
	{security.Admin, veclogv1.Veclog_DropCollection_FullMethodName, "POST /v1/collections/{name=*}/drop"},
	{security.Admin, veclogv1.Veclog_CreateIndex_FullMethodName, "POST /v1/collections/{collection=*}/index"},
	{security.Admin, veclogv1.Veclog_DropIndex_FullMethodName, "DELETE /v1/collections/{collection=*}/index"},
	{security.Admin, veclogv1.Veclog_DrainNode_FullMethodName, "POST /v1/nodes/{node=*}/drain"},
	{security.Admin, veclogv1.Veclog_GetRestoreState_FullMethodName, "GET /v1/restores/{collection_id=*}"},
	{security.Admin, veclogv1.Veclog_SetRestoreState_FullMethodName, "POST /v1/restores/{collection_id=*}"},
}

type callPermission struct {
	permission security.Permission
	// httpRoute is empty for a call without an HTTP form.
	grpcMethod, httpRoute string
}

func indexPermissions(calls []callPermission) map[string]security.Permission {
	permissions := map[string]security.Permission{}
	for _, call := range calls {
		permissions[call.grpcMethod], permissions[call.httpRoute] = call.permission, call.permission
	}
	delete(permissions, "")
	return permissions
}

// authorizeGRPCCalls checks each call when its headers arrive, so that a denied call's message is never buffered.
func authorizeGRPCCalls(policy security.Policy) grpc.ServerOption {
	if !policy.IsEnabled() {
		return grpc.EmptyServerOption{}
	}
	return grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
		if err := policy.Authorize(strings.Join(call.Header["authorization"], ","), requiredPermissions[call.FullMethodName]); err != nil {
			return ctx, newError(status.Code(err), "%s", status.Convert(err).Message())
		}
		return ctx, nil
	})
}

// authorizeStreamMessages repeats the check for each message, so that a stream does not outlive its key.
func authorizeStreamMessages(policy security.Policy) grpc.ServerOption {
	if !policy.IsEnabled() {
		return grpc.EmptyServerOption{}
	}
	return grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		header := strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), ",")
		return handler(server, authorizedStream{stream, func() error { return policy.Authorize(header, requiredPermissions[call.FullMethod]) }})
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

// requireAPIKey refuses a request without a valid key before its body can occupy the gateway's memory.
func requireAPIKey(policy security.Policy, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := policy.Authorize(request.Header.Get("Authorization"), security.Read); err != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			refuseBody(writer, request, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// authorizeHTTPRoutes checks the route that the router has matched, so that no path is interpreted in two ways.
func authorizeHTTPRoutes(policy security.Policy) runtime.ServeMuxOption {
	return runtime.WithMiddlewares(func(next runtime.HandlerFunc) runtime.HandlerFunc {
		if !policy.IsEnabled() {
			return next
		}
		return func(writer http.ResponseWriter, request *http.Request, parameters map[string]string) {
			if err := policy.Authorize(request.Header.Get("Authorization"), requiredPermissions[getHTTPRoute(request)]); err != nil {
				refuseBody(writer, request, err)
				return
			}
			next(writer, request, parameters)
		}
	})
}
