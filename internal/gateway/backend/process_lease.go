package backend

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

const (
	processRenewalInterval = metastore.ProcessLeaseDuration / 4
	processRetryInterval   = 100 * time.Millisecond
)

// ProcessLease ends the reads of a retired gateway, which state no process ID. When the lease began, the meta nodes or a quorum of log
// nodes knew of no retirement. The coordinator deletes a record metastore.ProcessLeaseDuration after the log nodes have learned of it.
//
// Invariant: a gateway resolves a name from its cached catalog only while changes of the catalog fence it. Otherwise:
//
//  1. Gateway A is cut off from the meta nodes, and its record is deleted.
//  2. A log quorum and a query node are cut off too. A restore or a recovery replaces their collection, and acknowledges an insert.
//  3. A reads the replaced collection from those nodes, and misses the insert.
type ProcessLease struct {
	catalog *metastore.Catalog
	connect func(nodeName string) (grpc.ClientConnInterface, error)
	// start is nil before the first lease.
	start atomic.Pointer[time.Time]
}

// NewProcessLease returns a lease that is invalid until RunRenewals has renewed it.
func NewProcessLease(catalog *metastore.Catalog, connect func(nodeName string) (grpc.ClientConnInterface, error)) *ProcessLease {
	return &ProcessLease{catalog: catalog, connect: connect}
}

func (l *ProcessLease) isValid() bool {
	return isLeaseValid(l.start.Load(), metastore.ProcessLeaseDuration) && !l.catalog.IsGatewayRetired()
}

// RunRenewals renews the lease until ctx ends.
func (l *ProcessLease) RunRenewals(ctx context.Context) {
	for {
		delay := processRetryInterval
		if start := time.Now(); !l.catalog.IsGatewayRetired() && (l.confirmWithLogNodes(ctx) || l.confirmWithMetaNodes(ctx)) {
			l.start.Store(&start)
			delay = processRenewalInterval - time.Since(start)
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// confirmWithLogNodes asks the nodes with replicas, all of which must confirm a retirement. It needs no more answers than a call does.
func (l *ProcessLease) confirmWithLogNodes(ctx context.Context) bool {
	grantors, requiredCount := map[string]bool{}, metastore.AliasGrantorCount
	for _, placement := range l.catalog.GetState().Placements {
		for _, group := range placement.Groups {
			requiredCount = min(requiredCount, len(group.Nodes)/2+1)
			for _, name := range slices.Concat(group.Nodes, group.Move.ListSources()) {
				grantors[name] = true
			}
		}
	}
	return pollNodes(ctx, slices.Collect(maps.Keys(grantors)), l.isAdmittedBy, func(accepted map[string]bool) bool { return len(accepted) >= requiredCount })
}

func (l *ProcessLease) isAdmittedBy(ctx context.Context, nodeName string) bool {
	connection, err := l.connect(nodeName)
	if err != nil {
		return false
	}
	request := &nodepb.GetAliasesRevisionRequest{}
	request.GatewayProcessId, request.GatewayRevision = l.catalog.GetGatewayProcess()
	response, err := nodepb.NewMonitorClient(connection).GetAliasesRevision(ctx, request)
	return err == nil && !response.IsGatewayRetired
}

func (l *ProcessLease) confirmWithMetaNodes(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, processRenewalInterval)
	defer cancel()
	_, err := l.catalog.Sync(ctx)
	return err == nil && !l.catalog.IsGatewayRetired()
}
