package metastore_test

import (
	"testing"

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
	require.ErrorIs(t, store.ReplaceCollection(ctx, corrupted, abandoned, nil), metastore.ErrConflict)

	require.NoError(t, server.PurgeCollection(ctx, "photos", corrupted.Id))
	require.ErrorIs(t, store.FenceCollection(ctx, corrupted, 3), metastore.ErrConflict)
	state, err := server.Catalog.Sync(ctx)
	require.NoError(t, err)
	require.Equal(t, map[uint64]bool{corrupted.Id: true, firstID: true, secondID: true}, state.Dropped)
	require.Empty(t, state.Fenced)
}
