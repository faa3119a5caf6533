package metastore_test

import (
	"context"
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
	record, err := recovery.BeginSnapshot(t.Context(), collectionID, &metapb.CollectionSnapshot{Name: name, RequestId: name})
	require.NoError(t, err)
	return record
}

func TestRecoveryWritesNothingBeforeFeatureVersion2(t *testing.T) {
	t.Parallel()
	server := metatest.StartAtFeatureVersion(t, feature.Version1)
	id := createCollection(t, server, "photos").Id
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.Error(t, server.Catalog.CloseCollection(ctx, id, time.Hour))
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
	require.NoError(t, recovery.DeleteExpired(ctx, time.Now().Add(time.Hour)))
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
	require.NoError(t, recovery.CloseCollection(ctx, closed.Id, time.Hour))
	waitContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	_, err := server.Store.CreateCollection(waitContext, closed)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, recovery.ReleaseName(ctx, closed))
	successor := createCollection(t, server, "photos")
	require.NoError(t, recovery.ReleaseName(ctx, closed))
	require.ErrorIs(t, server.Store.ReplaceCollection(ctx, closed, &metapb.Collection{Id: 1, Name: "photos"}, nil), metastore.ErrConflict)
	require.Len(t, recovery.Snapshot().Collections, 2)
	require.Contains(t, recovery.Snapshot().Placements, closed.Id)

	require.NoError(t, recovery.DeleteExpired(ctx, time.Now().Add(2*time.Hour)))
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
	requested := &metapb.Restore{Settings: record.Settings.CloneVT(), SnapshotId: record.Id}
	requested.GetSchema().Name = "copy"
	id, err := recovery.BeginRestore(ctx, requested)
	require.NoError(t, err)
	settings := recovery.Snapshot().Restores[id].Settings

	require.NoError(t, recovery.DeleteExpired(ctx, time.Now().Add(time.Hour)))
	require.Contains(t, recovery.Snapshot().CollectionSnapshots, record.Id)
	require.NoError(t, recovery.CommitRestoredShard(ctx, shard.ID{Collection: id}, manifest.Manifest{Version: 1, Epoch: 1}))

	require.NoError(t, recovery.DeleteExpired(ctx, time.Now().Add(25*time.Hour)))
	require.Empty(t, recovery.Snapshot().CollectionSnapshots)
	require.True(t, recovery.Snapshot().Dropped[id])
	require.ErrorIs(t, recovery.CommitRestoredShard(ctx, shard.ID{Collection: id}, manifest.Manifest{Version: 1, Epoch: 1}), metastore.ErrNotFound)
	require.ErrorIs(t, recovery.PublishRestore(ctx, settings), metastore.ErrNotFound)
	manifests, err := server.Store.ListManifests(ctx, id)
	require.NoError(t, err)
	require.Empty(t, manifests)
}
