package metastore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestLaterLogProcessKeepsTheName(t *testing.T) {
	t.Parallel()
	for name, successor := range map[string]*metapb.Node{
		"other directory": {Address: "localhost:1", DirectoryId: "b"},
		"other address":   {Address: "localhost:2", DirectoryId: "a"},
	} {
		t.Run(name, func(t *testing.T) {
			server := metatest.Start(t)
			store := server.Store
			earlierState := syncCatalog(t, server)
			earlier := store.RegisterNode(t.Context(), &metapb.Node{Name: "log-0", Role: metapb.RoleLog, Address: "localhost:1", DirectoryId: "a"})
			require.NoError(t, earlier.WaitUntilStored(t.Context()))
			require.NoError(t, earlier.RepeatRegistration(t.Context()))
			ownState := syncCatalog(t, server)
			require.NoError(t, earlier.CheckLogNodeName(t.Context(), ownState))

			successor.Name, successor.Role = "log-0", metapb.RoleLog
			later := store.RegisterNode(t.Context(), successor)
			require.NoError(t, later.WaitUntilStored(t.Context()))
			disk := &metapb.LogDisk{StoreId: 1, Generation: 1}
			require.ErrorIs(t, earlier.RepeatRegistration(t.Context()), metastore.ErrReplaced)
			require.ErrorIs(t, earlier.CheckLogNodeName(t.Context(), syncCatalog(t, server)), metastore.ErrReplaced)
			require.ErrorIs(t, store.RegisterLogDisk(t.Context(), earlier, nil, disk, 0), metastore.ErrReplaced)

			for _, state := range []*metastore.CatalogState{earlierState, ownState, syncCatalog(t, server)} {
				require.NoError(t, later.CheckLogNodeName(t.Context(), state))
			}
			require.NoError(t, store.RegisterLogDisk(t.Context(), later, nil, disk, 0))
			require.ErrorIs(t, store.RegisterLogDisk(t.Context(), later, nil, &metapb.LogDisk{StoreId: 2}, 0), metastore.ErrConflict)
		})
	}
}

// A process that was cut off lists the catalog again, and so never sees the record of a successor that was drained meanwhile.
func TestDeletedRecordHidesNoSuccessor(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	registerNode := func(directoryID string) *metastore.Registration {
		registration, err := server.Store.CreateRegistration(t.Context(), &metapb.Node{Name: "log-0", Role: metapb.RoleLog, DirectoryId: directoryID})
		require.NoError(t, err)
		return registration
	}
	deleteRecord := func() *metastore.CatalogState {
		require.NoError(t, server.Store.DeleteNodeKeys(t.Context(), "log-0"))
		return syncCatalog(t, server)
	}
	earlier := registerNode("a")
	require.NoError(t, earlier.CheckLogNodeName(t.Context(), deleteRecord()), "a drained node without a successor continues")
	require.NoError(t, earlier.RepeatRegistration(t.Context()))

	registerNode("b")
	require.ErrorIs(t, earlier.CheckLogNodeName(t.Context(), deleteRecord()), metastore.ErrReplaced)
	require.ErrorIs(t, earlier.RepeatRegistration(t.Context()), metastore.ErrReplaced)
}

func TestEarlierPlacementsEndAtTheFirstRegistration(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	placeCollection := func(name string) uint64 {
		collection, err := server.Catalog.CreateCollection(t.Context(), &metapb.Collection{Name: name, Dimension: 1, ShardCount: 1, LogGroupCount: 1}, nil)
		require.NoError(t, err)
		server.PutPlacement(t, collection.Id, &metapb.Placement{})
		return collection.Id
	}
	earlierID := placeCollection("earlier")
	registration := server.Store.RegisterNode(t.Context(), &metapb.Node{Name: "log-0", Role: metapb.RoleLog})
	require.NoError(t, registration.WaitUntilStored(t.Context()))
	placeCollection("later")
	server.PutPlacement(t, earlierID, &metapb.Placement{Shards: []*metapb.ShardPlacement{{}}})
	require.NoError(t, registration.RepeatRegistration(t.Context()))

	collectionIDs, err := registration.ListEarlierPlacements(t.Context())
	require.NoError(t, err)
	require.Equal(t, []uint64{earlierID}, collectionIDs)
}
