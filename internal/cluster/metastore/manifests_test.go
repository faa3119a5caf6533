package metastore_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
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

	require.NoError(t, server.PurgeCollection(ctx, "photos", metastore.AnyCollectionID))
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
	requireEachCommitDeliveredOnce(t, metatest.Start(t).Store, func() {})
}

func TestWatchManifestsDoesNotListAgainAfterAChangeOfEndpoint(t *testing.T) {
	t.Parallel()
	store := metatest.Start(t).Store
	requireEachCommitDeliveredOnce(t, store, store.CancelCalls)
}

func TestWatchListsAgainIfItsRevisionIsCompacted(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	createCollection(t, server, "before")
	etcd := openEtcdClient(t, server)
	var revision int64
	for range 3 {
		response, err := etcd.Put(t.Context(), "/unwatched", "")
		require.NoError(t, err)
		revision = response.Header.Revision
	}
	_, err := etcd.Compact(t.Context(), revision)
	require.NoError(t, err)
	server.Store.CancelCalls()
	createCollection(t, server, "after")
	require.Len(t, syncCatalog(t, server).Collections, 2)
}

// A Store probes its endpoint as soon as it opens, and that answer can be processed after later ones.
func TestLateAnswerFromBeforeBootstrapEndsNoWatch(t *testing.T) {
	t.Parallel()
	var isFirstCallAnswered atomic.Bool
	release := make(chan struct{})
	delayFirstAnswer := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if err == nil && !isFirstCallAnswered.Swap(true) {
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		return err
	}
	store, err := metastore.Open(t.Context(), metastore.Config{
		Endpoints: metatest.StartEtcd(t), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(delayFirstAnswer)},
	})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	require.Eventually(t, isFirstCallAnswered.Load, time.Minute, time.Millisecond)
	_, err = store.InitializeCluster(t.Context(), feature.Latest)
	require.NoError(t, err)
	requireEachCommitDeliveredOnce(t, store, sync.OnceFunc(func() {
		close(release)
		waitForHealth(t, store, metastore.Health{Reachable: true})
	}))
}

func requireEachCommitDeliveredOnce(t *testing.T, store *metastore.Store, afterDelivery func()) {
	const shardCount = 8
	delivered := make(chan uint32, shardCount*shardCount)
	go store.WatchManifests(t.Context(), func(id shard.ID, _ manifest.Manifest) { delivered <- id.Index })
	for index := range uint32(shardCount) {
		id := shard.ID{Collection: 1, Index: index}
		current, err := store.FenceShard(t.Context(), id, "flush-0")
		require.NoError(t, err)
		require.NoError(t, store.CommitManifest(t.Context(), id, appendSeal(current, 1)))
		require.Equal(t, index, <-delivered)
		afterDelivery()
	}
}
