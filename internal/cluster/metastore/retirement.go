package metastore

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Nothing distinguishes a killed gateway from one that serves in a partition. Retirement lets the coordinator delete the record of a
// replaced or drained one without that knowledge: it revokes the record's process ID, which each append states, and deletes the
// record once the log nodes know that (journal/gateway-retirement.md).
//
// Invariant: a gateway acknowledges a write only while the catalog has a record through which changes fence it. Otherwise:
//
//  1. Gateway A is cut off from the meta nodes. Another process takes its name, and A's record is deleted.
//  2. A restore finds a collection empty, after every registered gateway has confirmed its fence.
//  3. A acknowledges an insert into that collection, which the restore then replaces.

// ProcessLeaseDuration is how long a gateway serves from its catalog after it has begun a check that found it not retired.
const ProcessLeaseDuration = 6 * time.Second

// AdmitsGateway reports whether a log node may acknowledge the appends of a gateway that has sent a result of
// Catalog.GetGatewayProcess. Without a processID, the gateway is of an earlier release and is never retired.
func (s *CatalogState) AdmitsGateway(processID uint64, revision int64) bool {
	// An earlier state than the gateway's may precede its registration.
	return processID == 0 || revision != 0 && (s.Revision < revision || s.gatewayProcesses[processID])
}

// GetGatewayProcess returns the process ID of this gateway, and the revision of a state that has its record. The revision is zero
// from when the gateway reads its retirement until it reads its next registration. Both are zero on another node.
func (c *Catalog) GetGatewayProcess() (processID uint64, revision int64) {
	processID = c.store.etcd.gatewayProcessID.Load()
	if state := c.GetState(); state.gatewayProcesses[processID] {
		revision = state.Revision
	}
	return processID, revision
}

// IsGatewayRetired reports whether this node is a gateway that must serve no collection, because changes do not fence it.
func (c *Catalog) IsGatewayRetired() bool {
	processID, revision := c.GetGatewayProcess()
	return processID != 0 && revision == 0
}

// RetireGateway sets metapb.Node.IsRetired and ends the alias leases. It returns ErrConflict if the node has a lease,
// or if its record has changed after readState.
func (s *Store) RetireGateway(ctx context.Context, readState *CatalogState, name string) error {
	node := readState.Nodes[name].CloneVT()
	node.IsRetired = true
	record, err := node.MarshalVT()
	if err != nil {
		return err
	}
	return s.commitDecision(ctx, readState, []clientv3.Cmp{requireNoWriteAfter(nodePrefix+name, readState.Revision), requireAbsent(livenessPrefix + name)},
		clientv3.OpPut(nodePrefix+name, string(record)), clientv3.OpPut(aliasDeletionKey, ""), clientv3.OpPut(retirementKey, ""))
}

// chooseProcessID sets the process ID of a gateway's record, which is about to replace stored. A revoked ID is never valid
// again, so a gateway resumes its writes only with a catalog that has the changes which have not fenced it.
func (r *Registration) chooseProcessID(node, stored *metapb.Node) {
	if node.Role != metapb.RoleGateway {
		return
	}
	if node.ProcessId == 0 || stored.ProcessId != node.ProcessId || !isAdmittedGateway(stored) {
		node.ProcessId = 1 + rand.Uint64N(math.MaxUint64)
		r.etcd.gatewayProcessID.Store(node.ProcessId)
	}
}

func isAdmittedGateway(node *metapb.Node) bool {
	return node.ProcessId != 0 && !node.IsRetired && !node.HasStopped
}

// waitForGatewayName keeps a gateway from taking its name back from a successor with a lease, which would retire that.
func (r *Registration) waitForGatewayName(ctx context.Context) error {
	own := r.record.Load()
	if own.Role != metapb.RoleGateway || r.firstRevision.Load() == 0 {
		return nil
	}
	for hasLogged := false; ; hasLogged = true {
		response, err := r.etcd.commitTransaction(ctx, transaction{
			conditions: []clientv3.Cmp{requireAbsent(livenessPrefix + own.Name)}, onFailure: []clientv3.Op{clientv3.OpGet(nodePrefix + own.Name)},
		})
		if err != nil || response.Succeeded {
			return err
		}
		stored := &metapb.Node{}
		for _, pair := range response.Responses[0].GetResponseRange().Kvs {
			err = stored.UnmarshalVT(pair.Value)
		}
		if err != nil || stored.ProcessId == 0 || stored.ProcessId == r.etcd.gatewayProcessID.Load() {
			return err
		}
		if !hasLogged {
			r.etcd.logger.Error("another gateway has taken this name; this one serves no collection until that has no lease", "address", stored.Address)
		}
		if err := wait.Sleep(ctx, leaseRenewInterval); err != nil {
			return err
		}
	}
}
