package querynode

import (
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// registerService makes each response count against the limit until it is sent.
func (n *queryNode) registerService(server *grpc.Server) {
	description := querypb.Query_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		if method.MethodName == "Search" || method.MethodName == "Get" || method.MethodName == "Scan" {
			description.Methods[index].Handler = n.responses.WrapHandler(method.Handler)
		}
	}
	server.RegisterService(&description, n)
}

func (n *queryNode) refuseResponse() error {
	n.metrics.refusedReads.Inc()
	return status.Errorf(codes.ResourceExhausted, "the responses of query node %s would exceed %d bytes (1/16 of --memory-limit)", n.name, n.memory.responseLimit)
}
