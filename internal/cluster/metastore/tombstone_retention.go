package metastore

import (
	"context"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A schema is immutable, and holds the tombstone retention with which its collection was created. A key under
// tombstoneRetentionPrefix overrides that value.

// GetTombstoneRetention returns for how long a collection keeps the key and version of a delete. Zero means no retention.
func (s *CatalogState) GetTombstoneRetention(collectionID uint64) time.Duration {
	if retention, isChanged := s.ChangedTombstoneRetentions[collectionID]; isChanged {
		return retention
	}
	return time.Duration(s.Collections[collectionID].GetTombstoneRetentionNs())
}

// ApplyTombstoneRetention returns schema, or a copy of it with the current tombstone retention if that has changed.
func (s *CatalogState) ApplyTombstoneRetention(schema *metapb.Collection) *metapb.Collection {
	if retention, isChanged := s.ChangedTombstoneRetentions[schema.GetId()]; isChanged {
		schema = schema.CloneVT()
		schema.TombstoneRetentionNs = int64(retention)
	}
	return schema
}

// SetTombstoneRetention requires feature version 5. It returns ErrNotFound if the collection is dropped.
func (c *Catalog) SetTombstoneRetention(ctx context.Context, collectionID uint64, retention time.Duration) error {
	_, err := c.commitCall(ctx, func(next *change) error {
		next.putTombstoneRetention(collectionID, retention)
		return next.readState.checkLive(collectionID)
	})
	return err
}

func (c *change) putTombstoneRetention(collectionID uint64, retention time.Duration) {
	c.writes = append(c.writes, clientv3.OpPut(formatCollectionKey(tombstoneRetentionPrefix, collectionID), strconv.FormatInt(int64(retention), 10)))
}

// inheritTombstoneRetention gives a new collection the current retention of the collection that it replaces.
func (c *change) inheritTombstoneRetention(schema *metapb.Collection, replacedID uint64) {
	if retention := c.readState.GetTombstoneRetention(replacedID); retention != time.Duration(schema.TombstoneRetentionNs) {
		c.putTombstoneRetention(schema.Id, retention)
	}
}
