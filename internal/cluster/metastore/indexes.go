package metastore

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// CreateIndex adds an index to a collection, or sets the target recall of its index. It returns ErrNotFound if the
// collection is dropped.
func (c *Catalog) CreateIndex(ctx context.Context, collectionID uint64, targetRecall float64) error {
	newID := NewCollectionID()
	_, err := c.commitCall(ctx, func(next *change) error {
		if next.readState.Dropped[collectionID] {
			return fmt.Errorf("collection %s: %w", shard.FormatCollectionID(collectionID), ErrNotFound)
		}
		return c.changeIndexSetting(ctx, next, collectionID, func(index *metapb.Index) (*metapb.Index, bool) {
			if index == nil {
				index = &metapb.Index{Id: newID}
			}
			isChanged := index.TargetRecall != targetRecall
			index.TargetRecall = targetRecall
			return index, isChanged
		})
	})
	return err
}

// DropIndex deletes the index of a collection, if it has one.
func (c *Catalog) DropIndex(ctx context.Context, collectionID uint64) error {
	_, err := c.commitCall(ctx, func(next *change) error {
		return c.changeIndexSetting(ctx, next, collectionID, func(index *metapb.Index) (*metapb.Index, bool) { return nil, index != nil })
	})
	return err
}

// changeIndexSetting is replaceIndex for the call of a user.
func (c *Catalog) changeIndexSetting(ctx context.Context, next *change, collectionID uint64, replace func(*metapb.Index) (*metapb.Index, bool)) error {
	err := c.store.replaceIndex(ctx, next, collectionID, replace)
	if len(next.writes) > 0 {
		next.recordSettingChange(collectionID)
	}
	return err
}

// UpdateIndex calls update with a private copy of the collection's current index, and stores the copy if update
// reports a change. It does nothing if there is no index. After a concurrent write, which may be its own earlier
// attempt, it calls update again, so update must be idempotent and must check the IDs that its change is meant for.
func (s *Store) UpdateIndex(ctx context.Context, collectionID uint64, update func(*metapb.Index) (isChanged bool)) error {
	for {
		var next change
		err := s.replaceIndex(ctx, &next, collectionID, func(index *metapb.Index) (*metapb.Index, bool) { return index, index != nil && update(index) })
		if err != nil || len(next.writes) == 0 {
			return err
		}
		if response, err := s.etcd.commitTransaction(ctx, transaction{conditions: next.conditions, onSuccess: next.writes}); err != nil || response.Succeeded {
			return err
		}
	}
}

// replaceIndex adds a compare-and-swap to next. In the argument and the result of replace, nil stands for no index.
func (s *Store) replaceIndex(ctx context.Context, next *change, collectionID uint64, replace func(*metapb.Index) (replacement *metapb.Index, isChanged bool)) error {
	current, revision, err := s.readIndex(ctx, collectionID)
	if err != nil {
		return err
	}
	key := formatCollectionKey(indexPrefix, collectionID)
	next.conditions = append(next.conditions, clientv3.Compare(clientv3.ModRevision(key), "=", revision))
	switch replacement, isChanged := replace(current); {
	case !isChanged:
	case replacement == nil:
		next.deleteKey(key)
	default:
		replacement.ObsoleteSignatureKeys = nil
		next.putMessage(key, replacement)
	}
	return next.err
}

// readIndex returns nil and revision 0 if the collection has no index.
func (s *Store) readIndex(ctx context.Context, collectionID uint64) (index *metapb.Index, revision int64, err error) {
	stored, err := s.etcd.readRange(ctx, formatCollectionKey(indexPrefix, collectionID))
	if err != nil || stored.Count == 0 {
		return nil, 0, err
	}
	index = &metapb.Index{}
	if err := index.UnmarshalVT(stored.Kvs[0].Value); err != nil {
		return nil, 0, fmt.Errorf("decode the index of collection %s: %w", shard.FormatCollectionID(collectionID), err)
	}
	return index, stored.Kvs[0].ModRevision, nil
}
