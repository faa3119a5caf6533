package bucket

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

const schemaName = "schema.json"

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
}

// WriteSchema stores the schema of a collection that existed at revision, unless it is already stored.
func WriteSchema(ctx context.Context, store objectstore.Store, collection *metapb.Collection, revision int64) error {
	return createDocument(ctx, store, manifest.GetCollectionPrefix(collection.Id)+schemaName, Schema{
		documentHeader: documentHeader{formatVersion},
		ID:             collection.Id, Name: collection.Name, Revision: revision,
		Dimension: collection.Dimension, Metric: collection.Metric.String(),
		ShardCount: collection.ShardCount, SealIntervalNanos: collection.SealIntervalNs,
	})
}
