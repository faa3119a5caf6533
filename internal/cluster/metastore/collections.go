package metastore

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// Admission checks a new collection against the catalog that it is added to, and may complete its schema. Nil admits all.
type Admission func(catalog *CatalogState, schema *metapb.Collection) error

func (a Admission) admitSchema(catalog *CatalogState, schema *metapb.Collection) error {
	if a == nil {
		return nil
	}
	return a(catalog, schema)
}

// CreateCollection stores schema under a new ID and returns the stored collection. A LogGroupCount of zero means one group
// per shard. If a collection has the name, it returns that one when dimension, metric, vector type, shard count, seal interval
// and declarations are equal, and so is its initial or current tombstone retention. Otherwise, and for the name of an alias, it returns ErrConflict. If the name belongs to a dropped
// collection, it waits until that is freed.
func (c *Catalog) CreateCollection(ctx context.Context, schema *metapb.Collection, admission Admission) (*metapb.Collection, error) {
	return c.createCollection(ctx, schema, admission, false)
}

// CreateStandby is CreateCollection, but a new collection has the pending write state of a standby. It requires feature version 5.
func (c *Catalog) CreateStandby(ctx context.Context, schema *metapb.Collection, admission Admission) (*metapb.Collection, error) {
	return c.createCollection(ctx, schema, admission, true)
}

func (c *Catalog) createCollection(ctx context.Context, schema *metapb.Collection, admission Admission, isStandby bool) (stored *metapb.Collection, err error) {
	id := NewCollectionID()
	resultID, err := c.commitCall(ctx, func(next *change) error {
		if next.resultID = id; next.readState.Collections[id] != nil || next.readState.Dropped[id] {
			return nil
		}
		if existing := next.readState.CollectionsByName[schema.Name]; existing != nil {
			stored, next.resultID = existing, existing.Id
			current := next.readState.GetTombstoneRetention(existing.Id)
			if requested := schema.TombstoneRetentionNs; requested != existing.TombstoneRetentionNs && requested != int64(current) {
				return fmt.Errorf("%w: collection %q exists with tombstone_retention %s", ErrConflict, existing.Name, current)
			}
			return checkSameSchema(existing, schema)
		}
		if err := next.readState.CheckNotAlias(schema.Name); err != nil {
			return err
		}
		if next.readState.nameHolders[schema.Name] != 0 {
			return errNameReserved
		}
		stored = schema.CloneVT()
		stored.Id, stored.KeyHashSecret = id, generateKeyHashSecret()
		if err := admission.admitSchema(next.readState, stored); err != nil {
			return err
		}
		if stored.LogGroupCount == 0 || stored.LogGroupCount > stored.ShardCount {
			stored.LogGroupCount = stored.ShardCount
		}
		next.putMessage(collectionPrefix+schema.Name, stored)
		if isStandby {
			next.putPendingWriteState(id, &metapb.WriteState{Mode: metapb.WriteState_MODE_STANDBY})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if stored.GetId() != resultID {
		if stored = c.GetState().Collections[resultID]; stored == nil {
			return nil, fmt.Errorf("collection %q was created, and has since been dropped: %w", schema.Name, ErrNotFound)
		}
	}
	return stored.CloneVT(), nil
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

func requireNotSoftDeleted(collection *metapb.Collection) clientv3.Cmp {
	return requireAbsent(formatSnapshotKey(collection.Name, collection.Id))
}

// AnyCollectionID makes a drop unconditional. No collection has this ID.
const AnyCollectionID uint64 = 0

// buildDropOperations returns the write of a tombstone and the deletions that accompany it.
func buildDropOperations(collectionID uint64) []clientv3.Op {
	operations := []clientv3.Op{clientv3.OpPut(formatCollectionKey(tombstonePrefix, collectionID), "")}
	for _, prefix := range perCollectionPrefixes {
		operations = append(operations, clientv3.OpDelete(formatCollectionKey(prefix, collectionID), clientv3.WithPrefix()))
	}
	return operations
}

// generateKeyHashSecret returns the KeyHashSecret of a new collection.
func generateKeyHashSecret() uint64 {
	var secret [8]byte
	_, _ = rand.Read(secret[:]) // Never fails.
	return binary.LittleEndian.Uint64(secret[:])
}
