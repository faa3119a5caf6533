package flushnode

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// sweepPauseFactor limits the share of time for the sweeps of a bucket whose delete markers never expire.
const sweepPauseFactor = 20

// sweepHiddenVersions erases the rows that delete markers hide in a versioned bucket, until ctx ends. The first usable node does so.
func (n *flushNode) sweepHiddenVersions(ctx context.Context) {
	for duration := time.Duration(0); wait.Sleep(ctx, max(n.config.getIdleCollectionInterval(), sweepPauseFactor*duration)) == nil; {
		if duration = 0; slices.Index(n.runtime.Catalog.GetState().ListUsableFlushNodes(), n.runtime.Name) != 0 {
			continue
		}
		startTime := time.Now()
		isGarbage := func(key string) (bool, error) { return n.isHiddenGarbage(ctx, key) }
		isOfDeletedSnapshot := func(key string) (bool, error) { return n.isOfDeletedSnapshot(ctx, key) }
		if err := errors.Join(
			objectstore.EraseHiddenVersions(ctx, n.storage.store, manifest.CollectionsPrefix, isGarbage),
			objectstore.EraseHiddenVersions(ctx, n.storage.store, manifest.SnapshotSegmentsPrefix, isOfDeletedSnapshot),
		); err != nil {
			n.reportFailure(ctx, "erase_hidden_versions", "", err)
			continue
		}
		duration = time.Since(startTime)
	}
}

// isHiddenGarbage accepts index objects, and the segments that no manifest or snapshot can name again. Any other hidden
// version may be the only copy of an object that someone has deleted by mistake.
func (n *flushNode) isHiddenGarbage(ctx context.Context, key string) (bool, error) {
	var id shard.ID
	_, _ = fmt.Sscanf(key, manifest.CollectionsPrefix+"%x/%d/", &id.Collection, &id.Index) // The comparisons below detect another layout.
	if strings.HasPrefix(key, indexfile.GetPrefix(id.Collection)) {
		return true, nil
	}
	segments := manifest.ParseListing([]string{key}).Segments
	if len(segments) != 1 || key != segments[0].GetObjectKey(id) {
		return false, nil
	}
	state, err := n.runtime.Meta.AddArchivedTombstones(ctx, n.runtime.Catalog.GetState(), []uint64{id.Collection})
	if err != nil {
		return false, err
	}
	if !state.Dropped[id.Collection] {
		if committed, err := n.runtime.Meta.GetManifest(ctx, id); err != nil || !shardowner.IsReplaced(committed, segments[0]) {
			return false, err
		}
	}
	// As in garbage collection, the pins are read after the manifest.
	pinned, isKnown, err := n.snapshots.ListPinnedSegments(ctx, id)
	return isKnown && !pinned[segments[0]], err
}

// isOfDeletedSnapshot takes a key below manifest.SnapshotSegmentsPrefix. A snapshot's record precedes its segments.
func (n *flushNode) isOfDeletedSnapshot(ctx context.Context, key string) (bool, error) {
	segments := manifest.ParseListing([]string{key}).Segments
	if len(segments) != 1 || !strings.HasPrefix(key, manifest.GetSnapshotSegmentsPrefix(segments[0].Sequence)) {
		return false, nil
	}
	state, err := n.runtime.Catalog.Sync(ctx)
	return err == nil && state.CollectionSnapshots[segments[0].Sequence] == nil, err
}
