package metastore_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func readIndexes(t *testing.T, server *metatest.Server) map[uint64]*metapb.Index {
	t.Helper()
	state, err := server.Catalog.Sync(t.Context())
	require.NoError(t, err)
	return state.Indexes
}

func TestIndexLifecycle(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, id := t.Context(), createCollection(t, server, "photos").Id
	failUpdate := func(*metapb.Index) bool { t.Error("update was called without an index"); return true }
	require.NoError(t, server.Store.UpdateIndex(ctx, id, failUpdate))
	require.NoError(t, server.Catalog.DropIndex(ctx, id))

	require.NoError(t, server.Catalog.CreateIndex(ctx, id, 0.9))
	require.NoError(t, server.Store.UpdateIndex(ctx, id, func(index *metapb.Index) bool { index.Codebook = &metapb.Codebook{Id: 5}; return true }))
	require.NoError(t, server.Store.UpdateIndex(ctx, id, func(index *metapb.Index) bool { index.Codebook = nil; return false }))
	first := readIndexes(t, server)[id]
	require.NoError(t, server.Catalog.CreateIndex(ctx, id, 0.99))
	require.True(t, readIndexes(t, server)[id].EqualVT(&metapb.Index{Id: first.Id, TargetRecall: 0.99, Codebook: &metapb.Codebook{Id: 5}}))

	require.NoError(t, server.Catalog.DropIndex(ctx, id))
	require.Empty(t, readIndexes(t, server))
	require.NoError(t, server.Catalog.CreateIndex(ctx, id, 0.99))
	require.NotEqual(t, first.Id, readIndexes(t, server)[id].Id)

	require.NoError(t, server.PurgeCollection(ctx, "photos", id))
	require.ErrorIs(t, server.Catalog.CreateIndex(ctx, id, 0.9), metastore.ErrNotFound)
	require.NoError(t, server.Store.UpdateIndex(ctx, id, failUpdate))
	require.Empty(t, readIndexes(t, server))
}

func TestConcurrentIndexUpdatesLoseNothing(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, id := t.Context(), createCollection(t, server, "photos").Id
	require.NoError(t, server.Catalog.CreateIndex(ctx, id, 0.9))
	var updates errgroup.Group
	for bit := range 8 {
		updates.Go(func() error {
			return server.Store.UpdateIndex(ctx, id, func(index *metapb.Index) bool {
				index.Codebook = &metapb.Codebook{Id: index.Codebook.GetId() | 1<<bit}
				return true
			})
		})
	}
	require.NoError(t, updates.Wait())
	require.EqualValues(t, 0xff, readIndexes(t, server)[id].Codebook.Id)
}

func TestReplacementInheritsTheIndexSettingWithoutItsCodebook(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, corrupted := t.Context(), createCollection(t, server, "photos")
	require.NoError(t, server.Catalog.CreateIndex(ctx, corrupted.Id, 0.9))
	require.NoError(t, server.Store.UpdateIndex(ctx, corrupted.Id, func(index *metapb.Index) bool { index.Codebook = &metapb.Codebook{Id: 5}; return true }))
	replacement := corrupted.CloneVT()
	replacement.Id = metastore.NewCollectionID()
	require.NoError(t, metastore.SnapshotStore{Catalog: server.Catalog}.ReplaceCollection(ctx, corrupted, replacement))
	indexes := readIndexes(t, server)
	require.Len(t, indexes, 1)
	require.Equal(t, 0.9, indexes[replacement.Id].GetTargetRecall())
	require.Nil(t, indexes[replacement.Id].Codebook)
}
