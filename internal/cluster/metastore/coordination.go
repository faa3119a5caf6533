package metastore

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// MaxTombstoneCount bounds the catalog. A node that is away for more drops than this keeps the data of the oldest.
const MaxTombstoneCount = 10_000

// commitDecision applies a write that was decided from the snapshot basis. It returns ErrConflict if a
// condition fails or if an election or a drain followed basis. A deposed coordinator therefore changes
// nothing, and a node that was reported as drained receives nothing.
func (s *Store) commitDecision(ctx context.Context, basis *Snapshot, conditions []clientv3.Cmp, writes ...clientv3.Op) error {
	response, err := s.etcd.commitTransaction(ctx, transaction{
		conditions: append(conditions,
			requireNoWriteAfter(coordinatorKey, basis.Revision), requireNoWriteAfter(drainPrefix, basis.Revision).WithPrefix()),
		onSuccess: writes,
	})
	if err == nil && !response.Succeeded {
		return fmt.Errorf("%w: the catalog changed after revision %d", ErrConflict, basis.Revision)
	}
	return err
}

// ElectCoordinator makes nodeName the coordinator, provided that basis.Coordinator is still the
// coordinator and has no lease. It returns ErrConflict otherwise.
func (s *Store) ElectCoordinator(ctx context.Context, basis *Snapshot, nodeName string) error {
	conditions := []clientv3.Cmp{requireAbsent(livenessPrefix + basis.Coordinator)}
	return s.commitDecision(ctx, basis, conditions, clientv3.OpPut(coordinatorKey, nodeName))
}

// PutPlacement stores a collection's placement. It returns ErrConflict if the collection was dropped,
// or if its placement or the coordinator changed after basis.
func (s *Store) PutPlacement(ctx context.Context, basis *Snapshot, collectionID uint64, placement *metapb.Placement) error {
	value, err := encodePlacement(placement)
	if err != nil {
		return err
	}
	key := formatCollectionKey(placementPrefix, collectionID)
	conditions := []clientv3.Cmp{requireNoWriteAfter(key, basis.Revision), requireNotDropped(collectionID)}
	return s.commitDecision(ctx, basis, conditions, clientv3.OpPut(key, string(value)))
}

// CompleteDrop frees the name and deletes the placement of a collection in basis.PendingDrops.
func (s *Store) CompleteDrop(ctx context.Context, basis *Snapshot, collection *metapb.Collection) error {
	nameKey := collectionPrefix + collection.Name
	deletions := []clientv3.Op{clientv3.OpDelete(nameKey), clientv3.OpDelete(formatCollectionKey(placementPrefix, collection.Id))}
	if len(basis.Dropped) > MaxTombstoneCount {
		deletions = append(deletions, clientv3.OpDelete(formatCollectionKey(tombstonePrefix, basis.findOldestCompletedDrop())))
	}
	return s.commitDecision(ctx, basis, []clientv3.Cmp{requireNoWriteAfter(nameKey, basis.Revision)}, deletions...)
}

// DeleteNode deletes the record of a drained node. It returns ErrConflict if the node has registered
// again or is no longer marked as draining.
func (s *Store) DeleteNode(ctx context.Context, basis *Snapshot, name string) error {
	conditions := []clientv3.Cmp{requireAbsent(livenessPrefix + name), clientv3.Compare(clientv3.CreateRevision(drainPrefix+name), ">", 0)}
	return s.commitDecision(ctx, basis, conditions, clientv3.OpDelete(nodePrefix+name))
}
