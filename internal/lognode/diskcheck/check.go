// Package diskcheck decides whether a log node may resume the replicas on its disk. A disk that lacks a write that
// the node has announced could vote twice, or elect a leader without acknowledged rows. The package performs no I/O.
package diskcheck

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// ErrOldDisk means that a store lacks writes that its node has announced.
var ErrOldDisk = errors.New("the disk is older than one that this node has used")

// InvalidSyncCounter, when recorded for a store, makes every copy of that store fail the check.
const InvalidSyncCounter = math.MaxUint64

// Check verifies the store of one starting node. The caller runs CompareRegistration, then CompareWitness for each
// peer that answers, replaces the store after RejectStore if either fails, and registers the result of DescribeDisk.
type Check struct {
	// Registered is the node's disk according to the meta nodes, or nil before its first start.
	Registered *metapb.LogDisk
	// SyncCounter is the counter that the meta nodes hold for Registered.
	SyncCounter uint64
	// PlacedIDs lists the collections that were placed before the node registered its address.
	PlacedIDs []uint64
}

// isReplaced reports whether the store is the one that the registered disk replaced.
func (c *Check) isReplaced(identity logstore.Identity) bool {
	return identity.StoreID == c.Registered.GetReplaced().GetStoreId()
}

// CompareRegistration returns ErrOldDisk if the meta nodes know of a later state of the node's disk.
// A store that was never used needs no witnesses.
func (c *Check) CompareRegistration(identity logstore.Identity) (needsWitnesses bool, err error) {
	expected, syncCounter := c.Registered, c.SyncCounter
	if c.isReplaced(identity) {
		expected, syncCounter = expected.Replaced, expected.ReplacedSyncCounter
	}
	switch {
	case expected == nil || identity.StoreID != expected.StoreId && identity.ClusterID == "":
		return false, nil
	case identity.StoreID != expected.StoreId:
		return false, fmt.Errorf("%w: store ID is %016x, expected %016x", ErrOldDisk, identity.StoreID, expected.StoreId)
	case identity.SyncCounter < syncCounter:
		return false, fmt.Errorf("%w: sync counter is %d, and the meta nodes recorded %d", ErrOldDisk, identity.SyncCounter, syncCounter)
	}
	return true, nil
}

// DescribeStart returns the argument of CompareWitness.
func (c *Check) DescribeStart(identity logstore.Identity) *peerpb.DiskStart {
	start := &peerpb.DiskStart{Counter: &peerpb.SyncCounter{StoreId: identity.StoreID, Value: identity.SyncCounter}}
	if c.isReplaced(identity) {
		start.ReplacementStoreId = c.Registered.StoreId
	}
	return start
}

// CompareWitness returns ErrOldDisk if a counter that a peer has recorded shows a state of the node's disk after start.
// The node must not have sent the peer a counter since start.
func CompareWitness(start *peerpb.DiskStart, peerName string, record *peerpb.SyncCounter) error {
	for _, recorded := range record.ListStores() {
		if recorded.StoreId == start.Counter.StoreId && recorded.Value > start.Counter.Value {
			return fmt.Errorf("%w: sync counter is %d, and node %s recorded %d", ErrOldDisk, start.Counter.Value, peerName, recorded.Value)
		}
		// A record of any other store is from before this one: the peer may share no group with the node anymore.
		if start.ReplacementStoreId != 0 && recorded.StoreId == start.ReplacementStoreId {
			return fmt.Errorf("%w: node %s has since replicated to the disk with store ID %016x", ErrOldDisk, peerName, recorded.StoreId)
		}
	}
	return nil
}

// RejectStore notes that the store has failed the check.
func (c *Check) RejectStore(identity logstore.Identity) {
	// A peer may be the only witness, so no copy of the registered disk can be trusted later.
	if identity.StoreID == c.Registered.StoreId {
		c.SyncCounter = InvalidSyncCounter
	}
}

// DescribeDisk returns the record under which the node runs on store. Unless that is Registered, the caller must
// register it before the store holds any new replica.
func (c *Check) DescribeDisk(store *logstore.Store) *metapb.LogDisk {
	previous, disk := c.Registered, &metapb.LogDisk{StoreId: store.GetIdentity().StoreID, Generation: 1}
	if previous == nil {
		return disk
	}
	if previous.StoreId == disk.StoreId {
		return previous
	}
	disk.Replaced = &metapb.LogDisk{StoreId: previous.StoreId, Generation: previous.Generation, EarlierCollectionIds: previous.EarlierCollectionIds}
	disk.ReplacedSyncCounter = c.SyncCounter
	disk.HighestEarlierGeneration = max(previous.Generation, previous.HighestEarlierGeneration)
	disk.Generation, disk.EarlierCollectionIds = disk.HighestEarlierGeneration+1, c.PlacedIDs
	// A reinstated disk has forgotten nothing, so its replicas keep their IDs.
	if original := previous.Replaced; disk.StoreId == original.GetStoreId() {
		// The other disk cannot have created a replica of a collection that was placed before its registration.
		wasPlaced := map[uint64]bool{}
		for _, id := range previous.EarlierCollectionIds {
			wasPlaced[id] = true
		}
		for _, storage := range store.ListGroups() {
			wasPlaced[storage.ID().Collection] = true
		}
		disk.Generation = original.Generation
		disk.EarlierCollectionIds = slices.DeleteFunc(slices.Clone(c.PlacedIDs), func(id uint64) bool {
			return wasPlaced[id] && !slices.Contains(original.EarlierCollectionIds, id)
		})
	}
	return disk
}
