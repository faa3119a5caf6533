package querynode

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
)

// registerService makes each response count against the limit until it is sent.
func (n *queryNode) registerService(server *grpc.Server) {
	description := querypb.Query_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		if slices.Contains([]string{"Search", "Get", "Scan", "Count", "ReadChanges"}, method.MethodName) {
			description.Methods[index].Handler = n.wrapRowHandler(method.Handler)
		}
	}
	server.RegisterService(&description, n)
}

// wrapRowHandler gives each call of handler a deferredRows.
func (n *queryNode) wrapRowHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	sendResponse := n.responses.WrapHandler(func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		response, err := handler(server, ctx, receive, interceptor)
		return getDeferredRows(ctx).completeResponse(response), err
	})
	return func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		// sendResponse would leave a response of up to MaxQueuedSize to its caller, after the release of the views.
		rows := &deferredRows{maxCopiedSize: max(n.memory.getMaxCopiedSize(), transfer.MaxQueuedSize), groups: map[any][]rowGroup{}}
		defer rows.releaseViews()
		return sendResponse(server, context.WithValue(ctx, deferredRowsKey{}, rows), receive, interceptor)
	}
}

func (n *queryNode) refuseResponse() error {
	n.metrics.refusedReads.Inc()
	return status.Errorf(codes.ResourceExhausted, "the responses of query node %s would exceed %d bytes (1/16 of --memory-limit)", n.name, n.memory.responseLimit)
}
