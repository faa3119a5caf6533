package metastore

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// NewCollectionID returns a random nonzero ID.
func NewCollectionID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

// FenceCollection adds a collection to CatalogState.Fenced until it is dropped or replaced, and records the ID under
// which it is being copied. It returns ErrConflict if the collection is already dropped.
func (s *Store) FenceCollection(ctx context.Context, collection *metapb.Collection, replacementID uint64) error {
	collectionID := collection.Id
	key, value := formatCollectionKey(recoveryFencePrefix, collectionID), shard.FormatCollectionID(replacementID)
	abandonment, revision, err := s.buildAbandonment(ctx, collectionID)
	if err != nil {
		return err
	}
	response, err := s.etcd.commitTransaction(ctx, transaction{
		conditions: []clientv3.Cmp{requireNoWriteAfter(key, revision), requireNotDropped(collectionID), requireNotSoftDeleted(collection)},
		onSuccess:  append(abandonment, clientv3.OpPut(key, value)),
		onFailure:  []clientv3.Op{clientv3.OpGet(key)},
	})
	if err == nil && !response.Succeeded && string(getFirstValue(response)) != value {
		return fmt.Errorf("%w: collection %s was dropped or fenced by another call", ErrConflict, shard.FormatCollectionID(collectionID))
	}
	return err
}

// buildAbandonment returns the operations that drop the unpublished replacement, if any, that a collection has at revision.
// Flush nodes then delete its objects.
func (s *Store) buildAbandonment(ctx context.Context, collectionID uint64) (operations []clientv3.Op, revision int64, err error) {
	stored, err := s.etcd.readRange(ctx, formatCollectionKey(recoveryFencePrefix, collectionID))
	if err != nil {
		return nil, 0, err
	}
	if stored.Count == 0 {
		return nil, stored.Header.Revision, nil
	}
	replacementID, err := parseCollectionID(string(stored.Kvs[0].Value))
	return buildDropOperations(replacementID), stored.Header.Revision, err
}

// ReplaceCollection drops replaced and gives its name to collection, whose segments are already in the object
// store. collection.Id must come from NewCollectionID and is used once. The manifests, by shard index, get new
// versions and epochs, and their checkpoints become collection.InitialPositions. The error is
// ErrConflict if replaced is already dropped, or if a later FenceCollection has abandoned collection.
func (s *Store) ReplaceCollection(ctx context.Context, replaced, collection *metapb.Collection, manifests map[uint32]manifest.Manifest) error {
	collection.InitialPositions = make([]uint64, collection.ShardCount)
	for index, source := range manifests {
		if source.Checkpoint == 0 {
			continue
		}
		id := shard.ID{Collection: collection.Id, Index: index}
		first, err := s.FenceShard(ctx, id, "")
		if err != nil {
			return err
		}
		first.Version, first.Checkpoint, first.Segments, first.Statistics = 1, source.Checkpoint, source.Segments, source.Statistics
		if err := s.CommitManifest(ctx, id, first); err != nil {
			return err
		}
		collection.InitialPositions[index] = source.Checkpoint
	}
	return s.publishCollection(ctx, collection, replaced)
}

func (s *Store) publishCollection(ctx context.Context, collection, replaced *metapb.Collection) error {
	value, err := collection.MarshalVT()
	if err != nil {
		return err
	}
	nameKey := collectionPrefix + collection.Name
	txn := buildPutIfAbsent(nameKey, value)
	// A collection holds its name until it has a tombstone.
	txn.conditions = []clientv3.Cmp{requireNotDropped(replaced.Id), requireNotSoftDeleted(replaced), requireNotDropped(collection.Id)}
	txn.onSuccess = append(slices.Concat(txn.onSuccess, buildDropOperations(replaced.Id)), clientv3.OpDelete(formatCollectionKey(placementPrefix, replaced.Id)))
	index, _, err := s.readIndex(ctx, replaced.Id)
	if err != nil {
		return err
	}
	if index != nil {
		// The index objects belong to the replaced collection, so the new index trains again.
		put, err := buildIndexPut(collection.Id, &metapb.Index{Id: NewCollectionID(), TargetRecall: index.TargetRecall})
		if err != nil {
			return err
		}
		txn.onSuccess = append(txn.onSuccess, put)
	}
	schedule, err := s.etcd.readRange(ctx, formatCollectionKey(schedulePrefix, replaced.Id))
	if err != nil {
		return err
	}
	for _, pair := range schedule.Kvs {
		txn.onSuccess = append(txn.onSuccess, clientv3.OpPut(formatCollectionKey(schedulePrefix, collection.Id), string(pair.Value)))
	}
	response, err := s.etcd.commitTransaction(ctx, txn)
	if err == nil && !response.Succeeded && !bytes.Equal(getFirstValue(response), value) {
		return fmt.Errorf("%w: collection %q was dropped or replaced by another call", ErrConflict, collection.Name)
	}
	return err
}
