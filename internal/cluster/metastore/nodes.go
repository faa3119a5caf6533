package metastore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// LeaseTTL is how long a node stays in CatalogState.LiveNodes after its last renewal.
	LeaseTTL           = 3 * time.Second
	leaseRenewInterval = time.Second
	// keyCheckInterval also bounds the time between two checks of the cluster ID and revision on an idle node.
	keyCheckInterval = 5 * time.Second
	// leaseRevokeTimeout bounds the delay of a shutdown while the meta nodes are down.
	leaseRevokeTimeout = 500 * time.Millisecond
)

// Registration holds the record of a registered node, and renews its lease.
type Registration struct {
	etcd   *etcdConnection
	record atomic.Pointer[metapb.Node]
	// firstRevision is that of the first write of the record, or 0.
	firstRevision atomic.Int64
	replaced      chan error
}

// WaitUntilStored returns once the catalog has the node's record.
func (r *Registration) WaitUntilStored(ctx context.Context) error {
	return wait.PollUntil(ctx, retryDelay/10, func() bool { return r.firstRevision.Load() != 0 })
}

func (r *Registration) buildRecord() *metapb.Node {
	record := r.record.Load().CloneVT()
	record.MetaEndpoints = r.etcd.endpoints.listEndpoints()
	if record.Role == metapb.RoleGateway {
		record.ProcessId = r.etcd.gatewayProcessID.Load()
	}
	return record
}

// SetStorageUnreachable changes that field of the record, which is stored after the next lease renewal.
func (r *Registration) SetStorageUnreachable(isUnreachable bool) {
	r.updateRecord(func(record *metapb.Node) { record.StorageUnreachable = isUnreachable })
}

// SetUnreachableLogNodeCount changes that field of the record, which is stored after the next lease renewal.
func (r *Registration) SetUnreachableLogNodeCount(count uint32) {
	r.updateRecord(func(record *metapb.Node) { record.UnreachableLogNodeCount = count })
}

// SetHasFailingShards changes that field of the record, which is stored after the next lease renewal.
func (r *Registration) SetHasFailingShards(hasFailingShards bool) {
	r.updateRecord(func(record *metapb.Node) { record.HasFailingShards = hasFailingShards })
}

// SetHistoryConflicts changes that field of the record, which is stored after the next lease renewal.
func (r *Registration) SetHistoryConflicts(descriptions map[uint64]string) {
	r.updateRecord(func(record *metapb.Node) { record.HistoryConflicts = descriptions })
}

// GetHistoryConflict returns the conflict that a live flush node reports for a collection, with its remedy, or "".
func (s *CatalogState) GetHistoryConflict(collectionID uint64) (description string) {
	for _, node := range s.conflictReporters {
		if s.LiveNodes[node.Name] {
			description = max(description, node.HistoryConflicts[collectionID])
		}
	}
	return description
}

func (r *Registration) updateRecord(update func(*metapb.Node)) {
	for {
		current := r.record.Load()
		next := current.CloneVT()
		if update(next); next.EqualVT(current) || r.record.CompareAndSwap(current, next) {
			return
		}
	}
}

// RegisterNode returns at once. In the background it stores the node's record and keeps the node in
// CatalogState.LiveNodes, with a new lease whenever one expires, until ctx ends or the Store is closed.
// Either declares that the node serves no more requests. A log node does not take its name back from a later process, nor a gateway
// from one with a lease.
func (s *Store) RegisterNode(ctx context.Context, node *metapb.Node) *Registration {
	registration := &Registration{etcd: &s.etcd, replaced: make(chan error, 1)}
	registration.record.Store(node)
	s.etcd.background.Go(func() {
		ctx, cancel := wait.JoinContexts(SkipConfirmation(ctx), s.etcd.lifetime)
		defer cancel()
		for {
			err := registration.holdLease(ctx)
			if errors.Is(err, ErrReplaced) {
				registration.replaced <- err
				return
			}
			if wait.Sleep(ctx, retryDelay) != nil {
				return
			}
			s.etcd.logger.Warn("lost the liveness lease; registering again", "error", err)
		}
	})
	return registration
}

func (c *etcdConnection) grantLease(ctx context.Context) (lease *clientv3.LeaseGrantResponse, err error) {
	err = c.callWithRetry(ctx, func(ctx context.Context, client *clientv3.Client) (err error) {
		lease, err = client.Grant(ctx, int64(LeaseTTL/time.Second))
		return err
	})
	return lease, err
}

// holdLease registers a node under one lease and renews it until it expires or ctx ends.
func (r *Registration) holdLease(ctx context.Context) error {
	if err := r.waitForGatewayName(ctx); err != nil {
		return err
	}
	lease, err := r.etcd.grantLease(ctx)
	if err != nil {
		return err
	}
	defer func() { r.revokeLease(lease.ID, ctx.Err() != nil || r.etcd.lifetime.Err() != nil) }()
	stored := r.buildRecord()
	err = r.putNode(ctx, stored, lease.ID)
	keyCheck := rate.Sometimes{Interval: keyCheckInterval}
	for err == nil && wait.Sleep(ctx, leaseRenewInterval) == nil {
		if err := r.renewLease(ctx, lease.ID); err != nil {
			return err
		}
		if current := r.buildRecord(); !current.EqualVT(stored) {
			if err = r.waitForGatewayName(ctx); err == nil {
				stored, err = current, r.putNode(ctx, current, lease.ID)
			}
		} else {
			keyCheck.Do(func() { err = r.checkLivenessKey(ctx, stored.Name) })
		}
	}
	return err
}

func (r *Registration) putNode(ctx context.Context, node *metapb.Node, lease clientv3.LeaseID) error {
	seen, err := r.etcd.history.getHistory()
	if err != nil {
		return err
	}
	takeover, err := r.planTakeover(ctx, node)
	if err != nil {
		return err
	}
	record, err := node.MarshalVT()
	if err != nil {
		return err
	}
	if node.Role == metapb.RoleLog {
		conditions, err := r.etcd.requireLogNodeName(ctx, r)
		if err != nil {
			return err
		}
		takeover.conditions = append(takeover.conditions, conditions...)
		if r.firstRevision.Load() == 0 {
			takeover.writes = append(takeover.writes, clientv3.OpPut(logProcessPrefix+node.Name, ""))
		}
	}
	// The coordinator can raise the version between a node's OpenCatalog and its first registration.
	response, err := r.etcd.commitTransaction(ctx, transaction{
		conditions: append(takeover.conditions, requireCluster(seen.clusterID, feature.Latest+1)...),
		onSuccess: append(takeover.writes,
			newDrainRelease(node.Name, node.DirectoryId),
			clientv3.OpPut(nodePrefix+node.Name, string(record)),
			clientv3.OpPut(livenessPrefix+node.Name, "", clientv3.WithLease(lease)),
		),
	})
	if err == nil && !response.Succeeded {
		if seen.clusterID == "" {
			return errors.New("no meta node had reported a cluster ID before this registration")
		}
		return fmt.Errorf("the cluster has a feature version above %d, the highest that this build supports, or the record changed meanwhile", feature.Latest)
	}
	if err == nil {
		r.firstRevision.CompareAndSwap(0, response.Header.Revision)
	}
	return err
}

func (r *Registration) renewLease(ctx context.Context, lease clientv3.LeaseID) error {
	return r.etcd.callWithRetry(ctx, func(ctx context.Context, client *clientv3.Client) error {
		// A member forwards renewals to the leader. Retry before the lease ends if that one is paused.
		ctx, cancel := context.WithTimeout(ctx, LeaseTTL/3)
		defer cancel()
		_, err := client.KeepAliveOnce(ctx, lease)
		if err == nil {
			r.etcd.endpoints.postponeProbe(leaseRenewInterval + probeHedgeDelay)
		}
		return err
	})
}

// checkLivenessKey fails if the key is absent although its lease is valid, which happens when a second
// process has registered under the same name and exited. It never delays a renewal for long.
func (r *Registration) checkLivenessKey(ctx context.Context, nodeName string) error {
	ctx, cancel := context.WithTimeout(ctx, leaseRenewInterval/4)
	defer cancel()
	if liveness, err := r.etcd.readRange(ctx, livenessPrefix+nodeName); err == nil && liveness.Count == 0 {
		return fmt.Errorf("another process used the node name %q", nodeName)
	}
	return nil
}

// revokeLease makes one attempt: a lease that is not revoked expires. With hasStopped, it first records the node's exit.
func (r *Registration) revokeLease(lease clientv3.LeaseID, hasStopped bool) {
	client := r.etcd.endpoints.selected.Load().client
	if hasStopped {
		if client = r.recordStopOnAnyEndpoint(client, lease); client == nil {
			return
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), leaseRevokeTimeout)
	defer cancel()
	if _, err := client.Revoke(clientv3.WithRequireLeader(ctx), lease); err != nil {
		r.etcd.logger.Debug("could not revoke the liveness lease", "error", err)
	}
}

// recordStopOnAnyEndpoint returns the client that answered, or nil. It cannot wait for monitorHealth to replace
// selected, because Store.Close ends that.
func (r *Registration) recordStopOnAnyEndpoint(selected *clientv3.Client, lease clientv3.LeaseID) (answered *clientv3.Client) {
	timeout := leaseRevokeTimeout
	if r.record.Load().Role == metapb.RoleGateway {
		// Without the record, changes of the catalog wait for this gateway until it is replaced or drained, so this outlasts an election.
		timeout = LeaseTTL
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if err := wait.PollUntil(ctx, retryDelay, func() bool {
		answered = r.etcd.endpoints.findHealthyClient(ctx, selected, func(ctx context.Context, client *clientv3.Client) error {
			return r.recordStop(clientv3.WithRequireLeader(ctx), client, lease)
		})
		return answered != nil
	}); err != nil {
		r.etcd.logger.Debug("could not record the node's exit", "error", err)
	}
	return answered
}

// recordStop changes the record of this process, and not that of another one with the same name.
func (r *Registration) recordStop(ctx context.Context, client *clientv3.Client, lease clientv3.LeaseID) error {
	node := r.buildRecord()
	stop, err := planStop(node, lease)
	if err != nil {
		return err
	}
	stop.onFailure = []clientv3.Op{clientv3.OpDelete(nodePrefix + formatReplacedName(node))}
	_, err = r.etcd.attemptTransaction(ctx, client, stop)
	return err
}

// ListNodeNames returns the sorted names of the registered nodes of role.
func (s *CatalogState) ListNodeNames(role string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Nodes)), func(name string) bool { return s.Nodes[name].Role != role })
}

// MayServeStaleCatalog reports whether the named node has no lease, but may be running in a partition where it lets a gateway
// acknowledge writes by an old catalog. Such a node keeps its record after a drain, so that changes of the catalog fence it.
func (s *CatalogState) MayServeStaleCatalog(name string) bool {
	node := s.Nodes[name]
	if s.LiveNodes[name] || node.HasStopped {
		return false
	}
	// A log node renews such a gateway's alias lease.
	return node.Role == metapb.RoleGateway || node.Role == metapb.RoleLog && slices.ContainsFunc(s.ListNodeNames(metapb.RoleGateway), s.MayServeStaleCatalog)
}
