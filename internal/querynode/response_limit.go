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

// registerService makes each response count against the limit until it is sent, and contains the panics of all calls, which only read.
func (n *queryNode) registerService(server *grpc.Server) {
	description := querypb.Query_ServiceDesc
	description.Methods, description.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range description.Methods {
		handler := method.Handler
		if slices.Contains([]string{"Search", "Get", "Scan", "Count", "ReadChanges"}, method.MethodName) {
			handler = n.wrapRowHandler(handler)
		}
		description.Methods[index].Handler = n.containPanics(handler)
	}
	for index, method := range description.Streams {
		description.Streams[index].Handler = func(server any, stream grpc.ServerStream) error {
			return n.panics.Contain(func() error { return method.Handler(server, stream) })
		}
	}
	server.RegisterService(&description, n)
}

func (n *queryNode) containPanics(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (response any, err error) {
		err = n.panics.Contain(func() (err error) {
			response, err = handler(server, ctx, receive, interceptor)
			return err
		})
		return response, err
	}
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
