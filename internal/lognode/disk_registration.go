package lognode

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

var errOldDisk = errors.New("the disk is older than one that this node has used")

// checkDisk returns errOldDisk if the meta nodes or a peer know of a later state of this node's disk.
func (n *logNode) checkDisk(ctx context.Context, registered *metapb.LogDisk, syncCounter uint64) error {
	identity := n.store.GetIdentity()
	wasReplaced := identity.StoreID == registered.Replaced.GetStoreId()
	if wasReplaced {
		registered, syncCounter = registered.Replaced, registered.ReplacedSyncCounter
	}
	switch {
	case identity.StoreID != registered.StoreId && identity.ClusterID == "":
		n.logger.Warn("the disk is empty; this node rebuilds its replicas from its peers")
		return nil
	case identity.StoreID != registered.StoreId:
		return fmt.Errorf("%w: store ID is %016x, expected %016x", errOldDisk, identity.StoreID, registered.StoreId)
	case identity.SyncCounter < syncCounter:
		return fmt.Errorf("%w: sync counter is %d, and the meta nodes recorded %d", errOldDisk, identity.SyncCounter, syncCounter)
	}
	graceContext, cancel := context.WithTimeout(ctx, n.config.PeerGracePeriod)
	defer cancel()
	checks, graceContext := errgroup.WithContext(graceContext)
	for name, registration := range n.runtime.Catalog.Snapshot().Nodes {
		if registration.Role == metapb.RoleLog && name != n.name {
			checks.Go(func() error { return n.checkDiskWithPeer(graceContext, name, identity, wasReplaced) })
		}
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// checkDiskWithPeer returns nil if the peer has not answered when ctx ends.
func (n *logNode) checkDiskWithPeer(ctx context.Context, peerName string, identity logstore.Identity, wasReplaced bool) error {
	for ; ctx.Err() == nil; time.Sleep(reconnectDelay) {
		client, err := n.connectPeer(peerName)
		if err != nil {
			continue
		}
		recorded, err := client.GetSyncCounter(ctx, &peerpb.GetSyncCounterRequest{Node: n.name})
		if err != nil {
			continue
		}
		if recorded.StoreId == identity.StoreID && recorded.Value > identity.SyncCounter {
			return fmt.Errorf("%w: sync counter is %d, and node %s recorded %d", errOldDisk, identity.SyncCounter, peerName, recorded.Value)
		}
		if wasReplaced && recorded.StoreId != 0 && recorded.StoreId != identity.StoreID {
			return fmt.Errorf("%w: node %s has since replicated to the disk with store ID %016x", errOldDisk, peerName, recorded.StoreId)
		}
		return nil
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		n.logger.Warn("a log peer did not answer the disk check", "peer", peerName)
	}
	return nil
}

// registerDisk makes the store the node's registered disk, before it holds any replica.
func (n *logNode) registerDisk(ctx context.Context, registered *metapb.LogDisk, syncCounter uint64, placedIDs []uint64) error {
	n.disk = registered
	if identity := n.store.GetIdentity(); identity.StoreID != registered.GetStoreId() {
		n.disk = n.describeDisk(registered, syncCounter, placedIDs)
		if err := n.runtime.Meta.RegisterLogDisk(ctx, n.name, registered, n.disk, identity.SyncCounter); err != nil {
			return err
		}
	}
	n.state.attach(n.store)
	if n.store.GetIdentity().ClusterID != "" {
		return nil
	}
	return n.store.SetClusterID(n.runtime.Catalog.Snapshot().ClusterID)
}

// describeDisk returns the record of the store as the successor of previous, which is nil for a first disk.
func (n *logNode) describeDisk(previous *metapb.LogDisk, previousSyncCounter uint64, placedIDs []uint64) *metapb.LogDisk {
	disk := &metapb.LogDisk{StoreId: n.store.GetIdentity().StoreID, Generation: 1}
	if previous == nil {
		return disk
	}
	disk.Replaced = &metapb.LogDisk{StoreId: previous.StoreId, Generation: previous.Generation, EarlierCollectionIds: previous.EarlierCollectionIds}
	disk.ReplacedSyncCounter = previousSyncCounter
	disk.HighestEarlierGeneration = max(previous.Generation, previous.HighestEarlierGeneration)
	disk.Generation, disk.EarlierCollectionIds = disk.HighestEarlierGeneration+1, placedIDs
	// A reinstated disk has forgotten nothing, so its replicas keep their IDs.
	if original := previous.Replaced; disk.StoreId == original.GetStoreId() {
		isStored := map[uint64]bool{}
		for _, storage := range n.store.ListGroups() {
			isStored[storage.ID().Collection] = true
		}
		disk.Generation = original.Generation
		disk.EarlierCollectionIds = slices.DeleteFunc(placedIDs, func(id uint64) bool { return isStored[id] && !slices.Contains(original.EarlierCollectionIds, id) })
		n.logger.Warn("reinstating the disk that this node used before its last one", "generation", disk.Generation)
	}
	return disk
}
