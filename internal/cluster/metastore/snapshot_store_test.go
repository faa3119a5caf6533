package metastore_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func beginSnapshot(t *testing.T, snapshotStore metastore.SnapshotStore, collectionID uint64, name string) *metapb.CollectionSnapshot {
	t.Helper()
	record, err := snapshotStore.BeginSnapshot(t.Context(), collectionID, &metapb.CollectionSnapshot{Name: name, RequestId: name, RetentionMs: time.Minute.Milliseconds()})
	require.NoError(t, err)
	return record
}

// expireAfter starts the timers and then deletes what has expired after duration.
func expireAfter(t *testing.T, snapshotStore metastore.SnapshotStore, duration time.Duration) {
	t.Helper()
	var now time.Duration
	expirer := metastore.NewExpirerWithClock(snapshotStore, func() time.Duration { return now })
	require.NoError(t, expirer.DeleteExpired(t.Context()))
	now = duration
	require.NoError(t, expirer.DeleteExpired(t.Context()))
}

func softDeleteCollection(t *testing.T, snapshotStore metastore.SnapshotStore, name string) {
	t.Helper()
	softDeleted, err := snapshotStore.SoftDeleteCollection(t.Context(), metastore.DropRequest{Name: name}, time.Hour)
	require.NoError(t, err)
	require.NoError(t, snapshotStore.ReleaseName(t.Context(), softDeleted))
}

func TestReplacedExpiredOrOrphanedSnapshotCannotBeCompleted(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, snapshotStore, id := t.Context(), metastore.SnapshotStore{Catalog: server.Catalog}, createCollection(t, server, "photos").Id
	replaced, expired := beginSnapshot(t, snapshotStore, id, "a"), beginSnapshot(t, snapshotStore, id, "a")
	require.ErrorIs(t, snapshotStore.CompleteSnapshot(ctx, replaced), metastore.ErrNotFound)
	expireAfter(t, snapshotStore, time.Hour)
	require.ErrorIs(t, snapshotStore.CompleteSnapshot(ctx, expired), metastore.ErrNotFound)

	orphaned := beginSnapshot(t, snapshotStore, id, "a")
	require.NoError(t, server.PurgeCollection(ctx, "photos", id))
	_, err := snapshotStore.ListManifests(ctx, id)
	require.ErrorIs(t, err, metastore.ErrNotFound)
	require.ErrorIs(t, snapshotStore.CompleteSnapshot(ctx, orphaned), metastore.ErrNotFound)
}

func TestClosedCollectionKeepsItsShardsButNotItsName(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, snapshotStore, softDeleted := t.Context(), metastore.SnapshotStore{Catalog: server.Catalog}, createCollection(t, server, "photos")
	server.PutPlacement(t, softDeleted.Id, &metapb.Placement{})
	_, err := snapshotStore.SoftDeleteCollection(ctx, metastore.DropRequest{Name: "photos"}, time.Hour)
	require.NoError(t, err)
	waitContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	_, err = server.Catalog.CreateCollection(waitContext, softDeleted, nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, snapshotStore.ReleaseName(ctx, softDeleted))
	successor := createCollection(t, server, "photos")
	require.NoError(t, snapshotStore.ReleaseName(ctx, softDeleted))
	require.ErrorIs(t, snapshotStore.ReplaceCollection(ctx, softDeleted, &metapb.Collection{Id: 1, Name: "photos"}), metastore.ErrConflict)
	require.Len(t, snapshotStore.GetState().Collections, 2)
	require.Contains(t, snapshotStore.GetState().Placements, softDeleted.Id)

	expireAfter(t, snapshotStore, 2*time.Hour)
	current := snapshotStore.GetState()
	require.Equal(t, map[uint64]bool{softDeleted.Id: true}, current.Dropped)
	require.Empty(t, current.Placements)
	require.Equal(t, successor.Id, current.CollectionsByName["photos"].Id)
}

func TestRestoreKeepsItsSnapshotUntilItIsAbandoned(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, snapshotStore := t.Context(), metastore.SnapshotStore{Catalog: server.Catalog}
	record := beginSnapshot(t, snapshotStore, createCollection(t, server, "photos").Id, "a")
	require.NoError(t, snapshotStore.CompleteSnapshot(ctx, record))
	id, err := snapshotStore.BeginRestore(ctx, metastore.RestoreRequest{RequestID: "1", CollectionName: "photos", SnapshotName: "a", TargetName: "copy"}, nil)
	require.NoError(t, err)
	settings := snapshotStore.GetState().Restores[id].Settings

	expireAfter(t, snapshotStore, time.Hour)
	require.Contains(t, snapshotStore.GetState().CollectionSnapshots, record.Id)
	require.NoError(t, snapshotStore.CommitRestoredShard(ctx, shard.ID{Collection: id}, manifest.Manifest{Version: 1, Epoch: 1}))

	expireAfter(t, snapshotStore, 25*time.Hour)
	require.Empty(t, snapshotStore.GetState().CollectionSnapshots)
	require.True(t, snapshotStore.GetState().Dropped[id])
	require.ErrorIs(t, snapshotStore.CommitRestoredShard(ctx, shard.ID{Collection: id}, manifest.Manifest{Version: 1, Epoch: 1}), metastore.ErrNotFound)
	require.ErrorIs(t, snapshotStore.PublishRestore(ctx, settings), metastore.ErrNotFound)
	manifests, err := server.Store.ListManifests(ctx, id)
	require.NoError(t, err)
	require.Empty(t, manifests)
}

func TestRetentionContinuesOnAnotherNode(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	snapshotStore, id := metastore.SnapshotStore{Catalog: server.Catalog}, createCollection(t, server, "photos").Id
	softDeleteCollection(t, snapshotStore, "photos")
	for range 2 {
		expireAfter(t, snapshotStore, 29*time.Minute)
		require.Contains(t, snapshotStore.GetState().CollectionSnapshots, id)
	}
	expireAfter(t, snapshotStore, 2*time.Minute)
	require.Empty(t, snapshotStore.GetState().CollectionSnapshots)
}

func TestPurgeOfManyDropsSparesTheLiveCollectionOnRequest(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, snapshotStore := t.Context(), metastore.SnapshotStore{Catalog: server.Catalog}
	for _, keepLive := range []bool{true, false} {
		for range 8 {
			createCollection(t, server, "photos")
			softDeleteCollection(t, snapshotStore, "photos")
		}
		live := createCollection(t, server, "photos")
		record := beginSnapshot(t, snapshotStore, live.Id, "kept")
		require.NoError(t, snapshotStore.PurgeCollection(ctx, metastore.DropRequest{Name: "photos", KeepLive: keepLive}))
		if keepLive {
			require.Equal(t, []uint64{record.Id}, slices.Collect(maps.Keys(snapshotStore.GetState().CollectionSnapshots)))
			require.Len(t, snapshotStore.GetState().Collections, 1)
			require.NoError(t, snapshotStore.DeleteSnapshot(ctx, record.Id))
		}
	}
	require.Empty(t, snapshotStore.GetState().CollectionSnapshots)
	require.Empty(t, snapshotStore.GetState().Collections)
}

// A frozen log cannot be sealed.
func TestRetainedDropAndFenceExcludeEachOther(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, snapshotStore := t.Context(), metastore.SnapshotStore{Catalog: server.Catalog}
	fenced, softDeleted := createCollection(t, server, "fenced"), createCollection(t, server, "soft-deleted")
	softDeleteCollection(t, snapshotStore, softDeleted.Name)
	require.ErrorIs(t, server.Store.FenceCollection(ctx, softDeleted, 1), metastore.ErrConflict)
	require.NoError(t, server.Store.FenceCollection(ctx, fenced, 2))
	_, err := snapshotStore.SoftDeleteCollection(ctx, metastore.DropRequest{Name: fenced.Name}, time.Hour)
	require.ErrorIs(t, err, metastore.ErrInUse)
	require.NoError(t, snapshotStore.PurgeCollection(ctx, metastore.DropRequest{Name: fenced.Name}))
	require.Equal(t, map[uint64]bool{fenced.Id: true, 2: true}, snapshotStore.GetState().Dropped)
}
