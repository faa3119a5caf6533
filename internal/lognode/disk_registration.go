package lognode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/peer"
)

const (
	syncCounterInterval = 500 * time.Millisecond
	lateWitnessTimeout  = 2 * time.Second
	invalidationTimeout = 5 * time.Second
)

// checkDisk returns diskcheck.ErrOldDisk if the meta nodes or a peer know of a later state of this node's disk.
func (n *logNode) checkDisk(ctx context.Context, check *diskcheck.Check) error {
	if needsWitnesses, err := check.CompareRegistration(n.store.GetIdentity()); !needsWitnesses {
		return err
	}
	graceContext, cancel := context.WithTimeout(ctx, n.config.PeerGracePeriod)
	defer cancel()
	checks, graceContext := errgroup.WithContext(graceContext)
	state := n.runtime.Catalog.GetState()
	for _, name := range state.ListNodeNames(metapb.RoleLog) {
		// The catalog also lists this node's process at a former address, which has no counter of this node.
		if name != n.name && state.GetSuccessor(name).GetName() != n.name {
			checks.Go(func() error { return n.checkDiskWithPeer(graceContext, name, check) })
		}
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// checkDiskWithPeer returns nil if the peer has not answered when ctx ends.
func (n *logNode) checkDiskWithPeer(ctx context.Context, peerName string, check *diskcheck.Check) error {
	start := check.DescribeStart(n.store.GetIdentity())
	for ; ctx.Err() == nil; time.Sleep(peer.ReconnectDelay) {
		client, err := n.connectPeer(peerName)
		if err != nil {
			continue
		}
		recorded, err := client.GetSyncCounter(ctx, &peerpb.GetSyncCounterRequest{Node: n.name})
		if err != nil {
			continue
		}
		return cmp.Or(n.compareLateWitness(peerName, recorded), diskcheck.CompareWitness(start, peerName, recorded))
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		n.logger.Warn("a log peer did not answer the disk check", "peer", peerName)
		n.syncCounters.AddUnconfirmedStart(peerName, start)
	}
	return nil
}

// compareLateWitness returns diskcheck.ErrOldDisk if the disk was old at a start for which the peer was absent.
func (n *logNode) compareLateWitness(peerName string, recorded *peerpb.SyncCounter) error {
	if start := n.syncCounters.GetUnconfirmedStart(peerName); start != nil {
		if err := diskcheck.CompareWitness(start, peerName, recorded); err != nil {
			return fmt.Errorf("this disk may have lost acknowledged writes that %s saw, so the next start rebuilds its replicas from its peers: %w", peerName, err)
		}
	}
	return nil
}

// checkDiskWithLatePeer stops the node if compareLateWitness fails. One call must succeed before the node sends that peer a counter.
func (n *logNode) checkDiskWithLatePeer(ctx context.Context, peerName string, client peerpb.PeerClient) error {
	stored, _ := n.lateCheckMutexes.LoadOrStore(peerName, &sync.Mutex{})
	mutex := stored.(*sync.Mutex)
	mutex.Lock()
	defer mutex.Unlock()
	if n.syncCounters.GetUnconfirmedStart(peerName) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lateWitnessTimeout)
	defer cancel()
	recorded, err := client.GetSyncCounter(ctx, &peerpb.GetSyncCounterRequest{Node: n.name})
	if err != nil {
		return err
	}
	if err := n.compareLateWitness(peerName, recorded); err != nil {
		n.abort(err)
		return err
	}
	n.syncCounters.ConfirmStart(peerName)
	return n.store.Sync()
}

// registerDisk makes the store the node's registered disk, before it holds any replica.
func (n *logNode) registerDisk(ctx context.Context, check *diskcheck.Check) error {
	if n.disk = check.DescribeDisk(n.store); n.disk != check.Registered {
		if n.disk.Generation <= n.disk.HighestEarlierGeneration {
			n.logger.Warn("reinstating the disk that this node used before its last one", "generation", n.disk.Generation)
		} else if check.Registered != nil {
			n.logger.Warn("the disk is empty; this node rebuilds its replicas from its peers")
		}
		if err := n.runtime.Meta.RegisterLogDisk(ctx, n.runtime.Registration, check.Registered, n.disk, n.store.GetIdentity().SyncCounter); err != nil {
			return err
		}
	}
	n.syncCounters.Attach(n.store)
	// An unconfirmed start must be durable before any other write raises the counter.
	if n.syncCounters.HasUnconfirmedStarts() {
		if err := n.store.Sync(); err != nil {
			return err
		}
	}
	if n.store.GetIdentity().ClusterID != "" {
		return nil
	}
	return n.store.SetClusterID(n.runtime.Catalog.GetState().ClusterID)
}

// publishSyncCounters records in the metadata this node's counter, and the last counters of failed peers.
// A node that returns while its peers are down is checked against these.
func (n *logNode) publishSyncCounters() {
	published := map[string]*peerpb.SyncCounter{}
	n.runPeriodically(syncCounterInterval, func() {
		counters := n.syncCounters.List()
		counters[n.name] = diskcheck.GetOwnCounter(n.store)
		for name, counter := range counters {
			if counter.EqualVT(published[name]) || n.host.Peers.Find(name).IsAvailable() {
				continue
			}
			// The call retries until the node stops, and ignores a store that is not the registered one.
			for _, stored := range counter.ListStores() {
				if n.runtime.Meta.RaiseSyncCounter(n.ctx, name, stored.StoreId, stored.Value) != nil {
					return
				}
			}
			published[name] = counter
		}
	})
}

// invalidateOldDisk makes the next start quarantine the WAL, if cause is diskcheck.ErrOldDisk.
func (n *logNode) invalidateOldDisk(cause error) error {
	if !errors.Is(cause, diskcheck.ErrOldDisk) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), invalidationTimeout)
	defer cancel()
	return n.runtime.Meta.RaiseSyncCounter(ctx, n.name, n.disk.StoreId, diskcheck.InvalidSyncCounter)
}
