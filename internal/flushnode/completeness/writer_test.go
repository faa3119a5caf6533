package completeness

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func TestLaggingNodeCannotStoreARevertedAliasChange(t *testing.T) {
	t.Parallel()
	ctx, catalog, store := t.Context(), metatest.Start(t).Catalog, objectstore.NewMemory()
	for _, name := range []string{"first", "second"} {
		_, err := catalog.CreateCollection(ctx, &metapb.Collection{Name: name, ShardCount: 1}, nil)
		require.NoError(t, err)
	}
	skipPublication := func(context.Context) error { return nil }
	setAlias := func(alias, collection string) *metastore.CatalogState {
		_, err := catalog.SetAlias(ctx, alias, collection, skipPublication)
		require.NoError(t, err)
		return catalog.GetState()
	}
	current := NewWriter(store, nil, nil)
	requireCurrentAliases := func(reverted *metastore.CatalogState) {
		require.NoError(t, current.WriteAliases(ctx, catalog.GetState()))
		require.False(t, current.NeedsAliases(catalog.GetState()))
		require.NoError(t, NewWriter(store, nil, nil).WriteAliases(ctx, reverted))
		stored, err := bucket.ReadAliases(ctx, store)
		require.NoError(t, err)
		require.Equal(t, bucket.Aliases{"live": "first"}, stored)
	}
	require.NoError(t, current.WriteAliases(ctx, setAlias("live", "first")))
	switched := setAlias("live", "second")
	setAlias("live", "first")
	requireCurrentAliases(switched)

	added := setAlias("temporary", "second")
	require.NoError(t, catalog.DeleteAlias(ctx, "temporary", skipPublication))
	requireCurrentAliases(added)
}

func TestRecordsOfADroppedCollectionAreNotSuperseded(t *testing.T) {
	t.Parallel()
	server, store := metatest.Start(t), objectstore.NewMemory()
	collection, err := server.Catalog.CreateCollection(t.Context(), &metapb.Collection{Name: "photos", ShardCount: 1}, nil)
	require.NoError(t, err)
	for _, checkpoint := range []uint64{5, 7} {
		require.NoError(t, bucket.WriteCheckpointRecord(t.Context(), store, bucket.CheckpointRecord{CollectionID: collection.Id, Checkpoints: []uint64{checkpoint}}))
	}
	require.NoError(t, server.PurgeCollection(t.Context(), "photos", collection.Id))
	supersededKeys, err := NewWriter(store, server.Store, nil).SupersedeRecords(t.Context(), collection)
	require.NoError(t, err)
	require.Empty(t, supersededKeys)
}
