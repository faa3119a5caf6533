package metastore

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// CreateCollection stores schema under a new ID and returns the stored collection. A LogGroupCount of
// zero means one group per shard. If the name exists, it returns that collection when dimension, metric,
// vector type, shard count and seal interval are equal, and ErrConflict otherwise. If the name belongs to a dropped
// collection, it waits until the coordinator has freed it.
func (s *Store) CreateCollection(ctx context.Context, schema *metapb.Collection) (*metapb.Collection, error) {
	collection := schema.CloneVT()
	collection.Id = NewCollectionID()
	if collection.LogGroupCount == 0 || collection.LogGroupCount > collection.ShardCount {
		collection.LogGroupCount = collection.ShardCount
	}
	for {
		stored, err := s.putCollectionIfAbsent(ctx, collection)
		if err != nil || stored.Id == collection.Id {
			return stored, err
		}
		dropCheck, err := s.etcd.commitTransaction(ctx, transaction{conditions: []clientv3.Cmp{requireNotDropped(stored.Id), requireNotClosed(stored)}})
		if err != nil {
			return nil, err
		}
		if dropCheck.Succeeded {
			if err := checkSameSchema(stored, collection); err != nil {
				return nil, err
			}
			return stored, nil
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return nil, fmt.Errorf("collection %q is still being dropped: %w", collection.Name, ctx.Err())
		}
	}
}

// putCollectionIfAbsent returns the collection that holds the name.
func (s *Store) putCollectionIfAbsent(ctx context.Context, collection *metapb.Collection) (*metapb.Collection, error) {
	value, err := collection.MarshalVT()
	if err != nil {
		return nil, err
	}
	txn := buildPutIfAbsent(collectionPrefix+collection.Name, value)
	// A repeated attempt must not store an ID again that was dropped in between.
	txn.conditions = append(txn.conditions, requireNotDropped(collection.Id))
	response, err := s.etcd.commitTransaction(ctx, txn)
	if err != nil {
		return nil, err
	}
	if response.Succeeded || getFirstValue(response) == nil {
		return collection, nil
	}
	stored := &metapb.Collection{}
	return stored, stored.UnmarshalVT(getFirstValue(response))
}

func checkSameSchema(stored, requested *metapb.Collection) error {
	if !slices.EqualFunc(stored.AttributeDeclarations, requested.AttributeDeclarations, (*metapb.AttributeDeclaration).EqualVT) {
		return fmt.Errorf("%w: collection %q exists with other attribute_types, of %d attributes", ErrConflict, stored.Name, len(stored.AttributeDeclarations))
	}
	if stored.Dimension == requested.Dimension && stored.Metric == requested.Metric && stored.VectorType == requested.VectorType &&
		stored.ShardCount == requested.ShardCount && stored.SealIntervalNs == requested.SealIntervalNs {
		return nil
	}
	return fmt.Errorf("%w: collection %q exists with dimension %d, metric %s, vector_type %v, shard_count %d and seal_interval %s",
		ErrConflict, stored.Name, stored.Dimension, stored.Metric, vectortype.Type(stored.VectorType), stored.ShardCount, time.Duration(stored.SealIntervalNs))
}

func requireNotDropped(collectionID uint64) clientv3.Cmp {
	return requireAbsent(formatCollectionKey(tombstonePrefix, collectionID))
}

func requireNotClosed(collection *metapb.Collection) clientv3.Cmp {
	return requireAbsent(formatSnapshotKey(collection.Name, collection.Id))
}

// AnyCollectionID makes DropCollection unconditional. No collection has this ID.
const AnyCollectionID uint64 = 0

// DropCollection writes the tombstone of the named collection and deletes its manifests. It returns
// ErrNotFound if there is none, or if its ID is not expectedID. The name stays reserved until the
// coordinator calls CompleteDrop.
func (s *Store) DropCollection(ctx context.Context, name string, expectedID uint64) error {
	notFound := fmt.Errorf("collection %q: %w", name, ErrNotFound)
	stored, err := s.etcd.readRange(ctx, collectionPrefix+name)
	if err != nil {
		return err
	}
	if stored.Count == 0 {
		return notFound
	}
	collection := &metapb.Collection{}
	if err := collection.UnmarshalVT(stored.Kvs[0].Value); err != nil {
		return fmt.Errorf("decode collection %q: %w", name, err)
	}
	if expectedID != AnyCollectionID && collection.Id != expectedID {
		return notFound
	}
	abandonment, _, err := s.buildAbandonment(ctx, collection.Id)
	if err != nil {
		return err
	}
	// No key below contains the name, so the transaction cannot affect a successor, however late it commits.
	response, err := s.etcd.commitTransaction(ctx, transaction{
		conditions: []clientv3.Cmp{requireNotDropped(collection.Id)},
		onSuccess:  append(abandonment, buildDropOperations(collection.Id)...),
		onFailure:  []clientv3.Op{clientv3.OpGet(formatCollectionKey(tombstonePrefix, collection.Id))},
	})
	if err != nil {
		return err
	}
	// A tombstone newer than the read above comes from an earlier attempt or a concurrent call.
	if !response.Succeeded && response.Responses[0].GetResponseRange().Kvs[0].CreateRevision <= stored.Header.Revision {
		return notFound
	}
	return nil
}

// buildDropOperations returns the write of a tombstone and the deletions that accompany it.
func buildDropOperations(collectionID uint64) []clientv3.Op {
	operations := []clientv3.Op{clientv3.OpPut(formatCollectionKey(tombstonePrefix, collectionID), "")}
	for _, prefix := range []string{manifestPrefix, fencePrefix, freezePrefix, indexPrefix, recordedPrefix, schedulePrefix, restorePrefix, restoreSourcePrefix} {
		operations = append(operations, clientv3.OpDelete(formatCollectionKey(prefix, collectionID), clientv3.WithPrefix()))
	}
	return operations
}
