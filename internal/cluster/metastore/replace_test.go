package metastore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
)

func TestUnpublishedReplacementIsDroppedByTheNextFenceOrDrop(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, store, corrupted := t.Context(), server.Store, createCollection(t, server, "photos")
	const firstID, secondID = 1, 2
	require.NoError(t, store.FenceCollection(ctx, corrupted, firstID))
	require.NoError(t, store.FenceCollection(ctx, corrupted, secondID))
	abandoned := corrupted.CloneVT()
	abandoned.Id = firstID
	require.ErrorIs(t, metastore.SnapshotStore{Catalog: server.Catalog}.ReplaceCollection(ctx, corrupted, abandoned), metastore.ErrConflict)

	require.NoError(t, server.PurgeCollection(ctx, "photos", corrupted.Id))
	require.ErrorIs(t, store.FenceCollection(ctx, corrupted, 3), metastore.ErrConflict)
	state, err := server.Catalog.Sync(ctx)
	require.NoError(t, err)
	require.Equal(t, map[uint64]bool{corrupted.Id: true, firstID: true, secondID: true}, state.Dropped)
	require.Empty(t, state.Fenced)
}

// A recovery deletes its copy after ErrConflict, so the repetition of a publication whose response was lost must not report one.
func TestRepeatedReplacementSucceedsAfterItsNameIsReleased(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, store, corrupted := t.Context(), metastore.SnapshotStore{Catalog: server.Catalog}, createCollection(t, server, "photos")
	replacement := corrupted.CloneVT()
	replacement.Id = metastore.NewCollectionID()
	require.NoError(t, server.Store.FenceCollection(ctx, corrupted, replacement.Id))
	require.NoError(t, store.ReplaceCollection(ctx, corrupted, replacement))
	_, err := store.SoftDeleteCollection(ctx, metastore.DropRequest{Name: "photos"}, time.Hour)
	require.NoError(t, err)
	require.NoError(t, store.ReleaseName(ctx, replacement))
	require.NoError(t, store.ReplaceCollection(ctx, corrupted, replacement))
	require.Empty(t, store.GetState().CollectionsByName)
}

func TestReplacementOfADroppedCollectionEndsItsDrop(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, store := t.Context(), metastore.SnapshotStore{Catalog: server.Catalog}
	createCollection(t, server, "live")
	_, err := store.SoftDeleteCollection(ctx, metastore.DropRequest{Name: createCollection(t, server, "reserved").Name}, time.Hour)
	require.NoError(t, err)
	for _, name := range []string{"photos", "renamed"} {
		dropped := createCollection(t, server, "photos")
		replacement := dropped.CloneVT()
		replacement.Id = metastore.NewCollectionID()
		require.ErrorIs(t, store.ReplaceDroppedCollection(ctx, dropped, replacement), metastore.ErrConflict)
		// The drop still holds its name.
		_, err := store.SoftDeleteCollection(ctx, metastore.DropRequest{Name: dropped.Name}, time.Hour)
		require.NoError(t, err)
		require.NoError(t, server.Store.FenceDroppedCollection(ctx, dropped.Id, replacement.Id))
		for _, replacement.Name = range []string{"live", "reserved"} {
			require.ErrorIs(t, store.ReplaceDroppedCollection(ctx, dropped, replacement), metastore.ErrConflict)
		}

		replacement.Name = name
		for range 2 {
			require.NoError(t, store.ReplaceDroppedCollection(ctx, dropped, replacement))
		}
		state := store.GetState()
		require.Equal(t, replacement.Id, state.CollectionsByName[name].GetId())
		require.True(t, state.Dropped[dropped.Id])
		require.Empty(t, state.ListSnapshotsByID(dropped.Id))
		require.Empty(t, state.PendingDrops)
		require.Empty(t, state.Fenced)
		softDeleteCollection(t, store, name)
	}
}
