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
