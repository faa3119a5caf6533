package flushnode

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// manifestCheckConcurrency is the number of shards whose objects checkRebuiltManifests reads at once.
const manifestCheckConcurrency = 64

// checkMetadataIsCurrent refuses meta nodes that are behind the store, such as the former members of a recovered cluster.
// By their manifests, this node would delete segments that the current ones name. The error is retryable for former members,
// because they rejoin the later generation, at which this node restarts.
func (n *flushNode) checkMetadataIsCurrent(ctx context.Context) error {
	revisions, err := bucket.ListCatalogs(ctx, n.environment.Store)
	if err != nil || len(revisions) == 0 {
		return err
	}
	state, err := n.runtime.Catalog.Sync(ctx)
	if err != nil {
		return err
	}
	storeRevision := revisions[len(revisions)-1]
	if storeRevision <= state.Revision {
		return n.checkCollectionsAreKnown(ctx, storeRevision)
	}
	reservedGeneration, err := bucket.FindReservedGeneration(ctx, n.environment.Store)
	if err != nil {
		return err
	} else if reservedGeneration > state.Revision {
		return fmt.Errorf("the meta nodes are outdated at revision %d; waiting for those of a rebuild, whose catalog has revision %d", state.Revision, storeRevision)
	}
	return fmt.Errorf("%w: it has the catalog of revision %d, so the meta nodes are outdated at revision %d; if their current disks are lost, run `veclog declare-lost`",
		bucket.ErrUnusable, storeRevision, state.Revision)
}

// checkCollectionsAreKnown refuses metadata from an old disk whose revision has since passed that of the store's catalog.
// The next catalog would omit the collections that the disk lacks, and a restore would take them as dropped.
func (n *flushNode) checkCollectionsAreKnown(ctx context.Context, storeRevision int64) error {
	if storeRevision < n.runtime.Meta.GetRebuiltGeneration() {
		// The rebuild has reported the collections that it could not recover.
		return nil
	}
	stored, err := bucket.ReadCatalog(ctx, n.environment.Store, storeRevision)
	if errors.Is(err, bucket.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	state := n.runtime.Catalog.GetState()
	for _, entry := range stored.Collections {
		if state.Collections[entry.ID] != nil || state.Restores[entry.ID] != nil {
			continue
		}
		if extended, err := n.runtime.Meta.AddArchivedTombstones(ctx, state, []uint64{entry.ID}); err != nil {
			return err
		} else if !extended.Dropped[entry.ID] {
			return fmt.Errorf("%w: it has the collection %q, which the meta nodes do not know, so they are outdated; "+
				"if their current disks are lost, start them with empty directories and run `veclog declare-lost`", bucket.ErrUnusable, entry.Name)
		}
	}
	return nil
}

// checkRebuiltManifests refuses a rebuild of the metadata whose manifests the former meta nodes have outdated since. It checks
// those that have had no owner, whose version is still the generation. Otherwise:
//
//  1. `veclog declare-lost` reads the manifests, and installs them on meta node A. The log nodes are declared stopped, and do not hear of it.
//  2. B, C and those log nodes serve behind a partition, and their flush nodes replace the segments of those manifests.
//  3. A returns and supersedes them. The next owner deletes the replacements, which have an earlier epoch.
func (n *flushNode) checkRebuiltManifests(ctx context.Context) error {
	generation := n.runtime.Meta.GetRebuiltGeneration()
	if generation == 0 {
		return nil
	}
	checks, checkContext := errgroup.WithContext(ctx)
	checks.SetLimit(manifestCheckConcurrency)
	err := n.runtime.Meta.VisitManifests(ctx, func(id shard.ID, rebuilt manifest.Manifest) {
		if rebuilt.Version == uint64(generation) {
			checks.Go(func() error { return n.checkRebuiltManifest(checkContext, id, rebuilt) })
		}
	})
	if err != nil {
		return err
	}
	return checks.Wait()
}

func (n *flushNode) checkRebuiltManifest(ctx context.Context, id shard.ID, rebuilt manifest.Manifest) error {
	isOutdated, err := bucket.Shard{Store: n.environment.Store, ID: id}.HasCopyAfter(ctx, rebuilt)
	if err != nil || !isOutdated {
		return err
	}
	// Another flush node may have become the owner meanwhile.
	if current, err := n.runtime.Meta.GetManifest(ctx, id); err != nil || current.Version != rebuilt.Version {
		return err
	}
	return fmt.Errorf("%w: shard %s has changed since the metadata was rebuilt, so former meta nodes have served meanwhile; "+
		"stop all meta nodes, start them with empty directories, and run `veclog declare-lost` again", bucket.ErrUnusable, id)
}
