package shardcopy

import (
	"context"
	"fmt"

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
func CheckSegmentsStored(ctx context.Context, store objectstore.Store, schema *metapb.Collection, manifests []manifest.Manifest) error {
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
