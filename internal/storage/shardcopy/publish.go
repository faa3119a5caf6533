package shardcopy

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// CommitShard passes the first manifest of a copied shard to commit. It stores a copy of the manifest before, because the
// bucket alone does not link compaction outputs.
func CommitShard(ctx context.Context, objects bucket.Shard, first manifest.Manifest, commit func(context.Context, shard.ID, manifest.Manifest) error) error {
	if first.Checkpoint > 0 {
		if err := Retry(ctx, func() error { return objects.WriteManifestCopy(ctx, first) }); err != nil {
			return err
		}
	}
	return commit(ctx, objects.ID, first)
}

// CompleteSchema starts the log of each shard of schema after its checkpoint, and stores the result as of the revision after
// catalogRevision. It must precede the publication of the copy, which may delete the source.
func CompleteSchema(ctx context.Context, store objectstore.Store, schema *metapb.Collection, manifests map[uint32]manifest.Manifest, catalogRevision int64) error {
	schema.InitialPositions, schema.HasInitialVersions = make([]uint64, schema.ShardCount), false
	for index := range schema.ShardCount {
		schema.InitialPositions[index] = manifests[index].Checkpoint
		schema.HasInitialVersions = schema.HasInitialVersions || manifest.HaveVersions(manifests[index].Segments)
	}
	return bucket.WriteSchema(ctx, store, schema, catalogRevision+1)
}
