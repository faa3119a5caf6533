package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// GetSchemaKey returns the object key of a collection's schema.
func GetSchemaKey(collectionID uint64) string {
	return manifest.GetCollectionPrefix(collectionID) + "schema.json"
}

// Schema is the stored description of a collection.
type Schema struct {
	documentHeader
	ID   uint64 `json:"id,string"`
	Name string `json:"name"`
	// Revision is a metadata revision at which the collection existed. It orders collections that reuse a name.
	Revision          int64  `json:"revision"`
	Dimension         uint32 `json:"dimension"`
	Metric            string `json:"metric"`
	ShardCount        uint32 `json:"shard_count"`
	SealIntervalNanos int64  `json:"seal_interval_ns"`
	// LogGroupCount is zero if the document lacks it, which selects the default in a restore.
	LogGroupCount uint32 `json:"log_group_count"`
	// Definition is the whole encoded metapb.Collection, so a new field of that needs none here. The first release wrote none.
	Definition []byte `json:"definition,omitempty"`
}

// GetCollection returns the collection that s describes.
func (s Schema) GetCollection() (*metapb.Collection, error) {
	collection := &metapb.Collection{
		Id: s.ID, Name: s.Name, Dimension: s.Dimension, Metric: metapb.Metric(metapb.Metric_value[s.Metric]),
		ShardCount: s.ShardCount, SealIntervalNs: s.SealIntervalNanos, LogGroupCount: s.LogGroupCount,
	}
	if err := collection.UnmarshalVT(s.Definition); err != nil {
		return nil, fmt.Errorf("%w: definition in %s: %w", ErrCorrupt, GetSchemaKey(s.ID), err)
	}
	if collection.ShardCount != s.ShardCount {
		return nil, fmt.Errorf("%w: definition in %s has %d shards, expected shard_count %d", ErrCorrupt, GetSchemaKey(s.ID), collection.ShardCount, s.ShardCount)
	}
	return collection, nil
}

// WriteSchema stores the schema of a collection that existed at revision, unless it is already stored.
func WriteSchema(ctx context.Context, store objectstore.Store, collection *metapb.Collection, revision int64) error {
	if _, err := store.GetSize(ctx, GetSchemaKey(collection.Id)); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	definition, err := collection.MarshalVT()
	if err != nil {
		return err
	}
	schema := DescribeCollection(collection)
	schema.Revision, schema.Definition = revision, definition
	return createDocument(ctx, store, GetSchemaKey(collection.Id), schema)
}

// DescribeCollection returns the schema of a collection, without Revision and Definition.
func DescribeCollection(collection *metapb.Collection) Schema {
	return Schema{
		documentHeader: documentHeader{FormatVersion: formatVersion},
		ID:             collection.Id, Name: collection.Name, Dimension: collection.Dimension, Metric: collection.Metric.String(),
		ShardCount: collection.ShardCount, SealIntervalNanos: collection.SealIntervalNs, LogGroupCount: collection.LogGroupCount,
	}
}

// ReadSchema returns objectstore.ErrNotFound for a collection whose deletion has begun.
func ReadSchema(ctx context.Context, store objectstore.Store, collectionID uint64) (schema Schema, err error) {
	err = readDocument(ctx, store, GetSchemaKey(collectionID), &schema)
	if err == nil && (schema.ID != collectionID || schema.ShardCount < 1 || schema.ShardCount > limits.MaxShardCount) {
		err = fmt.Errorf("%w: %s has id %d and shard_count %d, expected %d and 1 to %d",
			ErrCorrupt, GetSchemaKey(collectionID), schema.ID, schema.ShardCount, collectionID, limits.MaxShardCount)
	}
	return schema, err
}

// ListCollections returns, in ascending order, the IDs of the collections that have objects or checkpoint records.
func ListCollections(ctx context.Context, store objectstore.Store) (collectionIDs []uint64, err error) {
	for _, root := range []string{checkpointsPrefix, manifest.CollectionsPrefix} {
		prefixes, err := store.List(ctx, root)
		if err != nil {
			return nil, err
		}
		for _, prefix := range prefixes {
			if id, _ := strconv.ParseUint(path.Base(prefix), 16, 64); prefix == root+shard.FormatCollectionID(id)+"/" {
				collectionIDs = append(collectionIDs, id)
			}
		}
	}
	slices.Sort(collectionIDs)
	return slices.Compact(collectionIDs), nil
}

// DeleteCollection deletes the schema first, so that a restore never loads a partly deleted collection.
func DeleteCollection(ctx context.Context, store objectstore.Store, collectionID uint64) error {
	if err := store.Delete(ctx, GetSchemaKey(collectionID)); err != nil {
		return err
	}
	if err := store.DeleteAll(ctx, manifest.GetCollectionPrefix(collectionID)); err != nil {
		return err
	}
	return store.DeleteAll(ctx, GetCheckpointsPrefix(collectionID))
}

// PruneCollection is DeleteCollection, but keeps the objects with keptKeys, which belong to the collection. It handles
// concurrency entries of each listing at once. With 1 it starts no goroutine, as the simulation requires.
func PruneCollection(ctx context.Context, store objectstore.Store, collectionID uint64, keptKeys map[string]bool, concurrency int) error {
	isKept := map[string]bool{}
	for key := range keptKeys {
		for isKept[key] = true; strings.Contains(key, "/"); isKept[key+"/"] = true {
			key = path.Dir(key)
		}
	}
	if err := store.Delete(ctx, GetSchemaKey(collectionID)); err != nil {
		return err
	}
	if err := deleteOtherKeys(ctx, store, manifest.GetCollectionPrefix(collectionID), isKept, concurrency); err != nil {
		return err
	}
	return store.DeleteAll(ctx, GetCheckpointsPrefix(collectionID))
}

// deleteOtherKeys deletes the objects and prefixes under prefix that are not kept, and descends into the prefixes that are.
// A failure stops no other entry, so that repeated calls converge however many shards there are.
func deleteOtherKeys(ctx context.Context, store objectstore.Store, prefix string, isKept map[string]bool, concurrency int) error {
	keys, err := store.List(ctx, prefix)
	var deletions errgroup.Group
	deletions.SetLimit(concurrency - 1)
	for _, key := range keys {
		deleteEntry := func() error {
			switch isPrefix := strings.HasSuffix(key, "/"); {
			case isPrefix && isKept[key]:
				return deleteOtherKeys(ctx, store, key, isKept, concurrency)
			case isPrefix:
				return store.DeleteAll(ctx, key)
			case !isKept[key]:
				return store.Delete(ctx, key)
			}
			return nil
		}
		if concurrency == 1 || !deletions.TryGo(deleteEntry) {
			err = cmp.Or(err, deleteEntry())
		}
	}
	return cmp.Or(deletions.Wait(), err)
}
