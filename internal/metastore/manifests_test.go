package metastore_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/metastore"
	"github.com/gunnarsen-visual/veclog/internal/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

func appendSeal(current manifest.Manifest, end uint64) manifest.Manifest {
	return current.AppendSeal(manifest.Segment{SegmentID: manifest.SegmentID{Start: current.Checkpoint, End: end}, RowCount: 1, Size: 1})
}

func TestCommitManifestRequiresTheCurrentEpochAndVersion(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, store := t.Context(), server.Store
	id := shard.ID{Collection: createCollection(t, server, "photos").Id, Index: 1}

	empty, err := store.FenceShard(ctx, id, "flush-0")
	require.NoError(t, err)
	first := appendSeal(empty, 10)
	require.NoError(t, store.CommitManifest(ctx, id, first))
	require.NoError(t, store.CommitManifest(ctx, id, first), "a repetition")
	require.ErrorIs(t, store.CommitManifest(ctx, id, appendSeal(empty, 5)), metastore.ErrFenced, "an old version")

	adopted, err := store.FenceShard(ctx, id, "flush-1")
	require.NoError(t, err)
	require.Equal(t, first.Segments, adopted.Segments)
	require.Equal(t, first.Epoch+1, adopted.Epoch)
	require.ErrorIs(t, store.CommitManifest(ctx, id, appendSeal(first, 20)), metastore.ErrFenced, "an old epoch")
	second := appendSeal(adopted, 30)
	require.NoError(t, store.CommitManifest(ctx, id, second))
	listed, err := store.ListManifests(ctx, id.Collection)
	require.NoError(t, err)
	require.Equal(t, map[uint32]manifest.Manifest{1: second}, listed)

	require.NoError(t, store.DropCollection(ctx, "photos", metastore.AnyCollectionID))
	require.ErrorIs(t, store.CommitManifest(ctx, id, appendSeal(second, 40)), metastore.ErrFenced)
	_, err = store.FenceShard(ctx, id, "flush-0")
	require.ErrorIs(t, err, metastore.ErrFenced)
	stored, err := store.GetManifest(ctx, id)
	require.NoError(t, err)
	require.Zero(t, stored)
}

func TestConcurrentFencesTakeDistinctEpochs(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	manifests := make([]manifest.Manifest, 8)
	var fences errgroup.Group
	for index := range manifests {
		fences.Go(func() (err error) {
			manifests[index], err = server.Store.FenceShard(t.Context(), shard.ID{Collection: 1}, "flush-0")
			return err
		})
	}
	require.NoError(t, fences.Wait())
	epochs := map[uint64]bool{}
	for _, fenced := range manifests {
		epochs[fenced.Epoch] = true
	}
	require.Len(t, epochs, len(manifests))
}

func TestWatchManifestsDeliversTheListingAndThenCommits(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	id := shard.ID{Collection: 1, Index: 300}
	current, err := server.Store.FenceShard(t.Context(), id, "flush-0")
	require.NoError(t, err)
	current = appendSeal(current, 1)
	require.NoError(t, server.Store.CommitManifest(t.Context(), id, current))

	checkpoints := make(chan map[shard.ID]uint64, 2)
	go server.Store.WatchManifests(t.Context(), func(id shard.ID, committed manifest.Manifest) {
		checkpoints <- map[shard.ID]uint64{id: committed.Checkpoint}
	})
	require.Equal(t, map[shard.ID]uint64{id: 1}, <-checkpoints)
	require.NoError(t, server.Store.CommitManifest(t.Context(), id, appendSeal(current, 2)))
	require.Equal(t, map[shard.ID]uint64{id: 2}, <-checkpoints)
}

func TestWatchManifestsDoesNotListAgainAfterCommit(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	const shardCount = 8
	delivered, repeatCount := make(chan uint32, shardCount*shardCount), 0
	go server.Store.WatchManifests(t.Context(), func(id shard.ID, _ manifest.Manifest) { delivered <- id.Index })
	for index := range uint32(shardCount) {
		id := shard.ID{Collection: 1, Index: index}
		current, err := server.Store.FenceShard(t.Context(), id, "flush-0")
		require.NoError(t, err)
		require.NoError(t, server.Store.CommitManifest(t.Context(), id, appendSeal(current, 1)))
		for <-delivered != index {
			repeatCount++
		}
	}
	// One reconnection may repeat every manifest. A listing after each commit would repeat at least 21.
	require.Less(t, repeatCount, shardCount)
}
