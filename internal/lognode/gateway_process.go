package lognode

import (
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// gatewayProcess is the sender of an append stream's last request. It is safe for concurrent use.
type gatewayProcess struct {
	mutex     sync.Mutex
	processID uint64
	revision  int64
}

func (p *gatewayProcess) admitRequest(state *metastore.CatalogState, request *logpb.AppendRequest) error {
	p.mutex.Lock()
	p.processID, p.revision = request.GatewayProcessId, request.GatewayRevision
	p.mutex.Unlock()
	return p.checkAdmitted(state)
}

func (p *gatewayProcess) checkAdmitted(state *metastore.CatalogState) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state.AdmitsGateway(p.processID, p.revision) {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "gateway_process_id %x of gateway_revision %d is retired at revision %d", p.processID, p.revision, state.Revision)
}
