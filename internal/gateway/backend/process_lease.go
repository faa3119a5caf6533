package backend

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

const (
	processRenewalInterval = metastore.ProcessLeaseDuration / 4
	processRetryInterval   = 100 * time.Millisecond
)

// ProcessLease ends the reads of a retired gateway, which state no process ID. When the lease began, the meta nodes or the leader of
// a log group knew of no retirement. The coordinator deletes a record metastore.ProcessLeaseDuration after the log nodes have learned of it.
//
// Invariant: a gateway resolves a name from its cached catalog only while changes of the catalog fence it. Otherwise:
//
//  1. Gateway A is cut off from the meta nodes, and its record is deleted.
//  2. A log quorum and a query node are cut off too. A restore or a recovery replaces their collection, and acknowledges an insert.
//  3. A reads the replaced collection from those nodes, and misses the insert.
type ProcessLease struct {
	catalog *metastore.Catalog
	log     *logclient.Client
	// start is nil before the first lease.
	start atomic.Pointer[time.Time]
}

// NewProcessLease returns a lease that is invalid until RunRenewals has renewed it.
func NewProcessLease(catalog *metastore.Catalog, log *logclient.Client) *ProcessLease {
	return &ProcessLease{catalog: catalog, log: log}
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

// confirmWithLogNodes needs one log node that leads a group, and so no more answers than a call does. The coordinator waits until every
// node with replicas knows of a retirement. It does not wait for a node that has been removed, which may still run and admit this
// gateway, but which cannot confirm a head. The cached placement does not tell the two apart.
func (l *ProcessLease) confirmWithLogNodes(ctx context.Context) bool {
	requests := map[string]*logpb.ReadHeadsRequest{}
	for _, schema := range l.catalog.GetState().CollectionsByName {
		// The first shards belong to one group each.
		for shardIndex := range min(schema.LogGroupCount, schema.ShardCount) {
			if name := l.log.GetLeader(schema, shardIndex); name != "" && requests[name] == nil {
				requests[name] = &logpb.ReadHeadsRequest{CollectionId: schema.Id, Shards: []uint32{shardIndex}}
			}
		}
	}
	isConfirmedBy := func(ctx context.Context, nodeName string) bool {
		isLeader := false
		err := l.log.ReadNodeHeads(ctx, nodeName, requests[nodeName], func(response *logpb.ReadHeadsResponse) { isLeader = len(response.Shards) > 0 })
		return err == nil && isLeader && l.isAdmittedBy(ctx, nodeName)
	}
	return pollNodes(ctx, slices.Collect(maps.Keys(requests)), isConfirmedBy, func(accepted map[string]bool) bool { return len(accepted) > 0 })
}

func (l *ProcessLease) isAdmittedBy(ctx context.Context, nodeName string) bool {
	connection, err := l.log.GetConnection(nodeName)
	if err != nil {
		return false
	}
	request := &nodepb.GetAliasesRevisionRequest{}
	request.GatewayProcessId, request.GatewayRevision = l.catalog.GetGatewayProcess()
	response, err := nodepb.NewMonitorClient(connection).GetAliasesRevision(ctx, request)
	return err == nil && !response.IsGatewayRetired && l.catalog.CheckRevisionIsComparable(response.RefusesOldDisk) == nil
}

func (l *ProcessLease) confirmWithMetaNodes(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, processRenewalInterval)
	defer cancel()
	_, err := l.catalog.Sync(ctx)
	return err == nil && !l.catalog.IsGatewayRetired()
}
