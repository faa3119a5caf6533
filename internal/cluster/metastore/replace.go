package metastore

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// NewCollectionID returns a random nonzero ID.
func NewCollectionID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

// FenceCollection adds a collection to CatalogState.Fenced until it is dropped or replaced, and records the ID under
// which it is being copied. It returns ErrConflict if the collection is already dropped.
func (s *Store) FenceCollection(ctx context.Context, collection *metapb.Collection, replacementID uint64) error {
	return s.commitRecoveryFence(ctx, collection.Id, replacementID, requireNotSoftDeleted(collection))
}

// FenceDroppedCollection is FenceCollection for a collection in CatalogState.SoftDeleted.
func (s *Store) FenceDroppedCollection(ctx context.Context, collectionID, replacementID uint64) error {
	return s.commitRecoveryFence(ctx, collectionID, replacementID)
}

func (s *Store) commitRecoveryFence(ctx context.Context, collectionID, replacementID uint64, conditions ...clientv3.Cmp) error {
	key, value := formatCollectionKey(recoveryFencePrefix, collectionID), shard.FormatCollectionID(replacementID)
	abandonment, revision, err := s.buildAbandonment(ctx, collectionID)
	if err != nil {
		return err
	}
	response, err := s.etcd.commitTransaction(ctx, transaction{
		conditions: append(conditions, requireNoWriteAfter(key, revision), requireNotDropped(collectionID)),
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

// CommitReplacementShard is CommitRestoredShard for a shard of the replacement of a fenced collection. It returns ErrConflict
// if that collection is no longer fenced.
func (r SnapshotStore) CommitReplacementShard(ctx context.Context, replacedID uint64, id shard.ID, first manifest.Manifest) error {
	isFenced, err := r.commitFirstManifest(ctx, formatCollectionKey(recoveryFencePrefix, replacedID), id, first)
	if err == nil && !isFenced {
		return newReplacedError(replacedID)
	}
	return err
}

func newReplacedError(collectionID uint64) error {
	return fmt.Errorf("%w: collection %s was dropped or replaced by another call", ErrConflict, shard.FormatCollectionID(collectionID))
}

// newUntrainedIndex returns the successor of the index of a replaced collection, whose objects it cannot use, or nil for nil.
func newUntrainedIndex(replaced *metapb.Index) *metapb.Index {
	if replaced == nil {
		return nil
	}
	return &metapb.Index{Id: NewCollectionID(), TargetRecall: replaced.TargetRecall}
}

// ReplaceCollection drops replaced and gives its name and settings to collection, whose shards are committed. collection.Id
// must come from NewCollectionID and is used once. The error is ErrConflict if replaced is already dropped, or if a later
// FenceCollection has abandoned collection.
func (r SnapshotStore) ReplaceCollection(ctx context.Context, replaced, collection *metapb.Collection) error {
	return r.commitChange(ctx, func(next *change) error {
		switch state := next.readState; {
		case state.Collections[collection.Id] != nil:
			return nil
		case state.CollectionsByName[replaced.Name].GetId() != replaced.Id || state.Dropped[collection.Id]:
			return newReplacedError(replaced.Id)
		}
		next.putReplacement(replaced.Id, collection)
		if inherited := writestate.Replace(next.readState.WriteStates[replaced.Id]); inherited != nil {
			// While the state is pending, gateways refuse the writes that the new logs would accept.
			next.putPendingWriteState(collection.Id, inherited)
		}
		return nil
	})
}

// ReplaceDroppedCollection is ReplaceCollection for a collection in CatalogState.SoftDeleted, and ends its drop as an undrop does.
// collection may have another name. The error is also ErrConflict if that name is taken.
func (r SnapshotStore) ReplaceDroppedCollection(ctx context.Context, replaced, collection *metapb.Collection) error {
	return r.commitChange(ctx, func(next *change) error {
		state := next.readState
		switch holderID := state.nameHolders[collection.Name]; {
		case state.Collections[collection.Id] != nil:
			return nil
		case !state.SoftDeleted[replaced.Id] || state.Dropped[collection.Id]:
			return newReplacedError(replaced.Id)
		case state.CheckNameIsFree(collection.Name) != nil:
			return state.CheckNameIsFree(collection.Name)
		case holderID != 0 && holderID != replaced.Id:
			return fmt.Errorf("%w: name %q is reserved for another dropped collection; choose another name", ErrConflict, collection.Name)
		}
		next.putReplacement(replaced.Id, collection)
		next.deleteKey(formatSnapshotKey(replaced.Name, replaced.Id))
		if collection.Name != replaced.Name && state.nameHolders[replaced.Name] == replaced.Id {
			next.deleteKey(collectionPrefix + replaced.Name)
		}
		return nil
	})
}

func (c *change) putReplacement(replacedID uint64, collection *metapb.Collection) {
	settings := c.readState.GetSettings(replacedID)
	settings.Schema, settings.Index = collection, newUntrainedIndex(settings.Index)
	c.writes = buildDropOperations(replacedID)
	c.deleteKey(formatCollectionKey(placementPrefix, replacedID))
	c.putCollection(settings)
	c.inheritTombstoneRetention(collection, replacedID)
}
