package metastore

import (
	"context"
	"fmt"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// MaxTombstoneCount bounds the catalog. Older tombstones are archived.
const MaxTombstoneCount = 10_000

// commitDecision applies a write that was decided from readState. It returns ErrConflict if a
// condition fails or if an election or a drain followed readState. A deposed coordinator therefore changes
// nothing, and a node that was reported as drained receives nothing.
func (s *Store) commitDecision(ctx context.Context, readState *CatalogState, conditions []clientv3.Cmp, writes ...clientv3.Op) error {
	response, err := s.etcd.commitTransaction(ctx, transaction{
		conditions: append(conditions,
			requireNoWriteAfter(coordinatorKey, readState.Revision), requireNoWriteAfter(drainPrefix, readState.Revision).WithPrefix()),
		onSuccess: writes,
	})
	if err == nil && !response.Succeeded {
		return fmt.Errorf("%w: the catalog changed after revision %d", ErrConflict, readState.Revision)
	}
	return err
}

// ElectCoordinator makes nodeName the coordinator, provided that readState.Coordinator is still the
// coordinator and has no lease. It returns ErrConflict otherwise.
func (s *Store) ElectCoordinator(ctx context.Context, readState *CatalogState, nodeName string) error {
	conditions := []clientv3.Cmp{requireAbsent(livenessPrefix + readState.Coordinator)}
	return s.commitDecision(ctx, readState, conditions, clientv3.OpPut(coordinatorKey, nodeName))
}

// HandOverCoordinator makes successor the coordinator. It returns ErrConflict if the coordinator changed after readState.
func (s *Store) HandOverCoordinator(ctx context.Context, readState *CatalogState, successor string) error {
	return s.commitDecision(ctx, readState, nil, clientv3.OpPut(coordinatorKey, successor))
}

// A transaction has two conditions for each placement. etcd allows 128 conditions and 1.5 MiB.
const (
	maxPlacementBatchCount = 48
	maxPlacementBatchBytes = 256 << 10
)

// PutPlacements stores placements by collection ID, in few transactions, because every node rebuilds its state for each. It stops
// with ErrConflict if a collection was dropped, or if its placement or the coordinator changed after readState.
func (s *Store) PutPlacements(ctx context.Context, readState *CatalogState, placements map[uint64]*metapb.Placement) (storedCount int, _ error) {
	var batch transaction
	var batchBytes int
	for collectionID, placement := range placements {
		value, err := encodePlacement(placement)
		if err != nil {
			return storedCount, err
		}
		key := formatCollectionKey(placementPrefix, collectionID)
		batch.conditions = append(batch.conditions, requireNoWriteAfter(key, readState.Revision), requireNotDropped(collectionID))
		batch.onSuccess, batchBytes = append(batch.onSuccess, clientv3.OpPut(key, string(value))), batchBytes+len(value)
		if count := len(batch.onSuccess); count == maxPlacementBatchCount || batchBytes >= maxPlacementBatchBytes || storedCount+count == len(placements) {
			if err := s.commitDecision(ctx, readState, batch.conditions, batch.onSuccess...); err != nil {
				return storedCount, err
			}
			storedCount, batch, batchBytes = storedCount+count, transaction{}, 0
		}
	}
	return storedCount, nil
}

// CompleteDrop frees the name and deletes the placement of a collection in readState.PendingDrops.
func (s *Store) CompleteDrop(ctx context.Context, readState *CatalogState, collection *metapb.Collection) error {
	nameKey := collectionPrefix + collection.Name
	writes := []clientv3.Op{clientv3.OpDelete(nameKey), clientv3.OpDelete(formatCollectionKey(placementPrefix, collection.Id))}
	if len(readState.Dropped) > MaxTombstoneCount {
		oldestID := readState.findOldestCompletedDrop()
		writes = append(writes, clientv3.OpDelete(formatCollectionKey(tombstonePrefix, oldestID)), clientv3.OpPut(formatCollectionKey(archivedTombstonePrefix, oldestID), ""))
	}
	return s.commitDecision(ctx, readState, []clientv3.Cmp{requireNoWriteAfter(nameKey, readState.Revision)}, writes...)
}

// AddArchivedTombstones returns state, or a copy whose Dropped also holds those of collectionIDs that have an archived
// tombstone. It makes one request for each ID that state does not know.
func (s *Store) AddArchivedTombstones(ctx context.Context, state *CatalogState, collectionIDs []uint64) (*CatalogState, error) {
	archived := map[uint64]bool{}
	for _, id := range collectionIDs {
		if state.Collections[id] != nil || state.Dropped[id] || state.Restores[id] != nil {
			continue
		}
		response, err := s.etcd.commitTransaction(ctx, transaction{onSuccess: []clientv3.Op{clientv3.OpGet(formatCollectionKey(archivedTombstonePrefix, id))}})
		if err != nil {
			return state, err
		}
		if response.Responses[0].GetResponseRange().Count > 0 {
			archived[id] = true
		}
	}
	if len(archived) == 0 {
		return state, nil
	}
	maps.Copy(archived, state.Dropped)
	extended := *state
	extended.Dropped = archived
	return &extended, nil
}

// DeleteNode deletes the record of a drained node, and limits its drain mark to its data directory. It returns ErrConflict if the node has registered
// again or is no longer marked as draining.
func (s *Store) DeleteNode(ctx context.Context, readState *CatalogState, name string) error {
	conditions := []clientv3.Cmp{
		requireNoWriteAfter(nodePrefix+name, readState.Revision), requireAbsent(livenessPrefix + name), clientv3.Compare(clientv3.CreateRevision(drainPrefix+name), ">", 0),
	}
	return s.commitDecision(ctx, readState, conditions, clientv3.OpDelete(nodePrefix+name), clientv3.OpPut(drainPrefix+name, readState.Nodes[name].GetDirectoryId()))
}
