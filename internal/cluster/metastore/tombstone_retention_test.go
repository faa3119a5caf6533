package metastore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
)

func TestRecoveredCollectionInheritsAChangedTombstoneRetention(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, store, corrupted := t.Context(), metastore.SnapshotStore{Catalog: server.Catalog}, createCollection(t, server, "photos")
	require.NoError(t, store.SetTombstoneRetention(ctx, corrupted.Id, time.Hour))
	replacement := corrupted.CloneVT()
	replacement.Id = metastore.NewCollectionID()
	require.NoError(t, server.Store.FenceCollection(ctx, corrupted, replacement.Id))
	require.NoError(t, store.ReplaceCollection(ctx, corrupted, replacement))
	require.Equal(t, map[uint64]time.Duration{replacement.Id: time.Hour}, store.GetState().ChangedTombstoneRetentions)
	require.ErrorIs(t, store.SetTombstoneRetention(ctx, corrupted.Id, time.Minute), metastore.ErrNotFound)
}
