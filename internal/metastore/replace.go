package metastore

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

// NewCollectionID returns a random nonzero ID.
func NewCollectionID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

// FreezeCollection adds a collection to Snapshot.Frozen until it is dropped or replaced.
func (s *Store) FreezeCollection(ctx context.Context, collectionID uint64) error {
	txn := buildPutIfAbsent(formatCollectionKey(freezePrefix, collectionID), nil)
	txn.conditions = append(txn.conditions, requireNotDropped(collectionID))
	_, err := s.commitTransaction(ctx, txn)
	return err
}

// ReplaceCollection drops replaced and gives its name to collection, whose segments are already in the object
// store. collection.Id must come from NewCollectionID and is used once. The manifests, by shard index, get new
// versions and epochs, and their checkpoints become collection.InitialPositions. The error is
// ErrConflict if replaced is already dropped.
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
	txn.conditions = []clientv3.Cmp{requireNotDropped(replaced.Id)}
	txn.onSuccess = append(txn.onSuccess,
		clientv3.OpPut(formatCollectionKey(tombstonePrefix, replaced.Id), ""),
		clientv3.OpDelete(formatCollectionKey(placementPrefix, replaced.Id)))
	txn.onSuccess = append(txn.onSuccess, buildDropDeletions(replaced.Id)...)
	response, err := s.commitTransaction(ctx, txn)
	if err == nil && !response.Succeeded && !bytes.Equal(getFirstValue(response), value) {
		return fmt.Errorf("%w: collection %q was dropped or replaced by another call", ErrConflict, collection.Name)
	}
	return err
}
