package metastore_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func beginSnapshot(t *testing.T, recovery metastore.Recovery, collectionID uint64, name string) *metapb.CollectionSnapshot {
	t.Helper()
	record, err := recovery.BeginSnapshot(t.Context(), collectionID, &metapb.CollectionSnapshot{Name: name, RequestId: name, RetentionMs: time.Minute.Milliseconds()})
	require.NoError(t, err)
	return record
}

// expireAfter starts the timers and then deletes what has expired after duration.
func expireAfter(t *testing.T, recovery metastore.Recovery, duration time.Duration) {
	t.Helper()
	var now time.Duration
	expirer := metastore.NewExpirerWithClock(recovery, func() time.Duration { return now })
	require.NoError(t, expirer.DeleteExpired(t.Context()))
	now = duration
	require.NoError(t, expirer.DeleteExpired(t.Context()))
}

func closeCollection(t *testing.T, recovery metastore.Recovery, name string) {
	t.Helper()
	closed, err := recovery.CloseCollection(t.Context(), metastore.DropRequest{Name: name}, time.Hour)
	require.NoError(t, err)
	require.NoError(t, recovery.ReleaseName(t.Context(), closed))
}

func TestRecoveryWritesNothingBeforeFeatureVersion2(t *testing.T) {
	t.Parallel()
	server := metatest.StartAtFeatureVersion(t, feature.Version1)
	createCollection(t, server, "photos")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := server.Catalog.CloseCollection(ctx, metastore.DropRequest{Name: "photos"}, time.Hour)
	require.Error(t, err)
	snapshot, err := server.Catalog.Sync(t.Context())
	require.NoError(t, err)
	require.Empty(t, snapshot.CollectionSnapshots)
}

func TestReplacedExpiredOrOrphanedSnapshotCannotBeCompleted(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, recovery, id := t.Context(), metastore.Recovery{Catalog: server.Catalog}, createCollection(t, server, "photos").Id
	replaced, expired := beginSnapshot(t, recovery, id, "a"), beginSnapshot(t, recovery, id, "a")
	require.ErrorIs(t, recovery.CompleteSnapshot(ctx, replaced), metastore.ErrNotFound)
	expireAfter(t, recovery, time.Hour)
	require.ErrorIs(t, recovery.CompleteSnapshot(ctx, expired), metastore.ErrNotFound)

	orphaned := beginSnapshot(t, recovery, id, "a")
	require.NoError(t, server.Store.DropCollection(ctx, "photos", id))
	_, err := recovery.ListManifests(ctx, id)
	require.ErrorIs(t, err, metastore.ErrNotFound)
	require.ErrorIs(t, recovery.CompleteSnapshot(ctx, orphaned), metastore.ErrNotFound)
}

func TestClosedCollectionKeepsItsShardsButNotItsName(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, recovery, closed := t.Context(), metastore.Recovery{Catalog: server.Catalog}, createCollection(t, server, "photos")
	server.PutPlacement(t, closed.Id, &metapb.Placement{})
	_, err := recovery.CloseCollection(ctx, metastore.DropRequest{Name: "photos"}, time.Hour)
	require.NoError(t, err)
	waitContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	_, err = server.Catalog.CreateCollection(waitContext, closed, nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, recovery.ReleaseName(ctx, closed))
	successor := createCollection(t, server, "photos")
	require.NoError(t, recovery.ReleaseName(ctx, closed))
	require.ErrorIs(t, server.Store.ReplaceCollection(ctx, closed, &metapb.Collection{Id: 1, Name: "photos"}, nil), metastore.ErrConflict)
	require.Len(t, recovery.Snapshot().Collections, 2)
	require.Contains(t, recovery.Snapshot().Placements, closed.Id)

	expireAfter(t, recovery, 2*time.Hour)
	current := recovery.Snapshot()
	require.Equal(t, map[uint64]bool{closed.Id: true}, current.Dropped)
	require.Empty(t, current.Placements)
	require.Equal(t, successor.Id, current.CollectionsByName["photos"].Id)
}

func TestRestoreKeepsItsSnapshotUntilItIsAbandoned(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, recovery := t.Context(), metastore.Recovery{Catalog: server.Catalog}
	record := beginSnapshot(t, recovery, createCollection(t, server, "photos").Id, "a")
	require.NoError(t, recovery.CompleteSnapshot(ctx, record))
	id, err := recovery.BeginRestore(ctx, metastore.RestoreRequest{RequestID: "1", CollectionName: "photos", SnapshotName: "a", TargetName: "copy"}, nil)
	require.NoError(t, err)
	settings := recovery.Snapshot().Restores[id].Settings

	expireAfter(t, recovery, time.Hour)
	require.Contains(t, recovery.Snapshot().CollectionSnapshots, record.Id)
	require.NoError(t, recovery.CommitRestoredShard(ctx, shard.ID{Collection: id}, manifest.Manifest{Version: 1, Epoch: 1}))

	expireAfter(t, recovery, 25*time.Hour)
	require.Empty(t, recovery.Snapshot().CollectionSnapshots)
	require.True(t, recovery.Snapshot().Dropped[id])
	require.ErrorIs(t, recovery.CommitRestoredShard(ctx, shard.ID{Collection: id}, manifest.Manifest{Version: 1, Epoch: 1}), metastore.ErrNotFound)
	require.ErrorIs(t, recovery.PublishRestore(ctx, settings), metastore.ErrNotFound)
	manifests, err := server.Store.ListManifests(ctx, id)
	require.NoError(t, err)
	require.Empty(t, manifests)
}

func TestRetentionContinuesOnAnotherNode(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	recovery, id := metastore.Recovery{Catalog: server.Catalog}, createCollection(t, server, "photos").Id
	closeCollection(t, recovery, "photos")
	for range 2 {
		expireAfter(t, recovery, 29*time.Minute)
		require.Contains(t, recovery.Snapshot().CollectionSnapshots, id)
	}
	expireAfter(t, recovery, 2*time.Minute)
	require.Empty(t, recovery.Snapshot().CollectionSnapshots)
}

func TestPurgeOfManyDropsSparesTheLiveCollectionOnRequest(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, recovery := t.Context(), metastore.Recovery{Catalog: server.Catalog}
	for _, keepLive := range []bool{true, false} {
		for range 8 {
			createCollection(t, server, "photos")
			closeCollection(t, recovery, "photos")
		}
		live := createCollection(t, server, "photos")
		record := beginSnapshot(t, recovery, live.Id, "kept")
		require.NoError(t, recovery.PurgeCollection(ctx, metastore.DropRequest{Name: "photos", KeepLive: keepLive}))
		if keepLive {
			require.Equal(t, []uint64{record.Id}, slices.Collect(maps.Keys(recovery.Snapshot().CollectionSnapshots)))
			require.Len(t, recovery.Snapshot().Collections, 1)
			require.NoError(t, recovery.DeleteSnapshot(ctx, record.Id))
		}
	}
	require.Empty(t, recovery.Snapshot().CollectionSnapshots)
	require.Empty(t, recovery.Snapshot().Collections)
}

// A frozen log cannot be sealed.
func TestRetainedDropAndFreezeExcludeEachOther(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, recovery := t.Context(), metastore.Recovery{Catalog: server.Catalog}
	frozen, closed := createCollection(t, server, "frozen"), createCollection(t, server, "closed")
	closeCollection(t, recovery, closed.Name)
	require.ErrorIs(t, server.Store.FreezeCollection(ctx, closed, 1), metastore.ErrConflict)
	require.NoError(t, server.Store.FreezeCollection(ctx, frozen, 2))
	_, err := recovery.CloseCollection(ctx, metastore.DropRequest{Name: frozen.Name}, time.Hour)
	require.ErrorIs(t, err, metastore.ErrInUse)
	require.NoError(t, recovery.PurgeCollection(ctx, metastore.DropRequest{Name: frozen.Name}))
	require.Equal(t, map[uint64]bool{frozen.Id: true, 2: true}, recovery.Snapshot().Dropped)
}
