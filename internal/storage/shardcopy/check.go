package shardcopy

import (
	"context"
	"fmt"
	"iter"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// checkConcurrency is the number of shards that are listed at once.
const checkConcurrency = 32

// CheckSegmentsStored is the last step before a copy is published. It fails with objectstore.ErrNotFound unless a listing of
// each shard has every segment of its manifest. manifests is indexed by shard.
func CheckSegmentsStored[Index int | uint32](ctx context.Context, store objectstore.Store, schema *metapb.Collection, manifests iter.Seq2[Index, manifest.Manifest]) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(checkConcurrency)
	for index, expected := range manifests {
		checks.Go(func() error {
			return Retry(ctx, func() error {
				return bucket.NewShard(store, schema, uint32(index)).CheckSegmentsListed(ctx, expected.Segments)
			})
		})
	}
	if err := checks.Wait(); err != nil {
		return fmt.Errorf("check the copy: %w", err)
	}
	return nil
}

// CheckCollectionStored is CheckSegmentsStored for a copy whose schema must be stored too, and whose shards are all committed.
func CheckCollectionStored(ctx context.Context, store objectstore.Store, collectionID uint64, manifests map[uint32]manifest.Manifest) error {
	stored, err := RetryWithResult(ctx, func() (bucket.Schema, error) { return bucket.ReadSchema(ctx, store, collectionID) })
	if err != nil {
		return fmt.Errorf("check the copy: %w", err)
	}
	if len(manifests) != int(stored.ShardCount) {
		return fmt.Errorf("check the copy: %d of %d shards are committed", len(manifests), stored.ShardCount)
	}
	schema, err := stored.GetCollection()
	if err != nil {
		return err
	}
	return CheckSegmentsStored(ctx, store, schema, maps.All(manifests))
}
