package querynode

import (
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/rpc/querypb"
)

// Gateways allow every read a response of nearly maxUnreservedResponseSize, which few reach. Such a
// response is counted only once it is built.
const maxUnreservedResponseSize = 256 << 10

// registerService makes each response count against the limit until it is sent.
func (n *queryNode) registerService(server *grpc.Server) {
	description := querypb.Query_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		if method.MethodName == "Search" || method.MethodName == "Get" {
			description.Methods[index].Handler = n.responses.WrapHandler(method.Handler)
		}
	}
	server.RegisterService(&description, n)
}

// admitRowRead is admitRead for a read that returns rows. It also reserves the largest response that
// selection allows. After a nil error the caller must call finish.
func (n *queryNode) admitRowRead(selection *querypb.Selection) (finish func(), err error) {
	if err := n.admitRead(); err != nil {
		return nil, err
	}
	size := int(selection.GetReservedResponseSize())
	if size <= maxUnreservedResponseSize {
		return n.finishRead, nil
	}
	release, err := n.responses.Reserve(size)
	if err != nil {
		n.finishRead()
		return nil, err
	}
	return func() {
		release()
		n.finishRead()
	}, nil
}

func (n *queryNode) refuseResponse() error {
	n.metrics.refusedReads.Inc()
	return status.Errorf(codes.ResourceExhausted, "the responses of query node %s would exceed %d bytes (1/16 of --memory-limit)", n.name, n.memory.responseLimit)
}
