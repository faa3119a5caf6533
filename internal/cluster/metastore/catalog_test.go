package metastore_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func createCollection(t *testing.T, server *metatest.Server, name string) *metapb.Collection {
	t.Helper()
	collection, err := server.Catalog.CreateCollection(t.Context(), &metapb.Collection{Name: name, Dimension: 4, ShardCount: 8}, nil)
	require.NoError(t, err)
	return collection
}

func putPlacement(t *testing.T, server *metatest.Server, readState *metastore.CatalogState, collectionID uint64, placement *metapb.Placement) error {
	_, err := server.Store.PutPlacements(t.Context(), readState, map[uint64]*metapb.Placement{collectionID: placement})
	return err
}

func syncCatalog(t *testing.T, server *metatest.Server) *metastore.CatalogState {
	t.Helper()
	state, err := server.Catalog.Sync(t.Context())
	require.NoError(t, err)
	return state
}

func waitForCatalog(t *testing.T, catalog *metastore.Catalog, condition func(*metastore.CatalogState) bool) *metastore.CatalogState {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	state, err := catalog.WaitUntil(ctx, condition)
	require.NoError(t, err)
	return state
}

func openEtcdClient(t *testing.T, server *metatest.Server) *clientv3.Client {
	t.Helper()
	client, err := metastore.NewEtcdClient(server.Endpoints[0], nil)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func TestCreateCollectionIsIdempotentAndDetectsConflicts(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	first := createCollection(t, server, "photos")
	require.NotZero(t, first.Id)
	require.EqualValues(t, 8, first.LogGroupCount)
	require.Equal(t, first.Id, createCollection(t, server, "photos").Id)

	_, err := server.Catalog.CreateCollection(t.Context(), &metapb.Collection{Name: "photos", Dimension: 5, ShardCount: 8}, nil)
	require.ErrorIs(t, err, metastore.ErrConflict)
	require.ErrorContains(t, err, "dimension 4")
}

// With a secret that is zero or shared, a caller could choose keys that collide in the scan order.
func TestEachCreatedOrRestoredCollectionHasItsOwnKeyHashSecret(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	first, second := createCollection(t, server, "first"), createCollection(t, server, "second")
	settings := &metapb.CollectionSettings{Schema: first.CloneVT()}
	settings.Schema.Name = "copy"
	id, err := metastore.SnapshotStore{Catalog: server.Catalog}.BeginUpload(t.Context(), settings, "source", nil)
	require.NoError(t, err)
	secrets := []uint64{0, first.KeyHashSecret, second.KeyHashSecret, syncCatalog(t, server).Restores[id].GetSchema().KeyHashSecret}
	slices.Sort(secrets)
	require.Len(t, slices.Compact(secrets), 4)
}

func TestDropReservesTheNameUntilCompleted(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	dropped := createCollection(t, server, "photos")
	server.PutPlacement(t, dropped.Id, &metapb.Placement{})
	require.NoError(t, server.PurgeCollection(t.Context(), "photos", metastore.AnyCollectionID))
	require.ErrorIs(t, server.PurgeCollection(t.Context(), "photos", metastore.AnyCollectionID), metastore.ErrNotFound)

	pending := syncCatalog(t, server)
	require.Empty(t, pending.Collections)
	require.Empty(t, pending.CollectionsByName)
	require.Empty(t, pending.Placements)
	require.NotNil(t, pending.PendingDrops[dropped.Id].Placement)
	require.ErrorIs(t, putPlacement(t, server, pending, dropped.Id, &metapb.Placement{}), metastore.ErrConflict)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := server.Catalog.CreateCollection(ctx, dropped, nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, server.Store.CompleteDrop(t.Context(), pending, dropped))
	recreated := createCollection(t, server, "photos")
	require.NotEqual(t, dropped.Id, recreated.Id)
	require.ErrorIs(t, server.Store.CompleteDrop(t.Context(), pending, dropped), metastore.ErrConflict, "a late repetition")
	state := syncCatalog(t, server)
	require.Equal(t, recreated.Id, state.CollectionsByName["photos"].Id)
	require.True(t, state.Dropped[dropped.Id])
}

func TestSyncSeesWritesAndDeletionsFollowedByOtherRevisions(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	client := openEtcdClient(t, server)
	for round := range 60 {
		expectedLive := round%2 == 0
		operation := clientv3.OpDelete("/veclog/catalog/live/a")
		if expectedLive {
			operation = clientv3.OpPut("/veclog/catalog/live/a", "")
		}
		_, err := client.Do(t.Context(), operation)
		require.NoError(t, err)
		if round%3 == 0 {
			_, err = client.Put(t.Context(), "/outside-the-catalog", "")
			require.NoError(t, err)
		}
		require.Equal(t, expectedLive, syncCatalog(t, server).LiveNodes["a"])
	}
}

func TestRegisterNodeReplacesALostLease(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	store := server.OpenStore(t)
	store.RegisterNode(t.Context(), &metapb.Node{Name: "log-0", Address: "127.0.0.1:1"})
	waitForCatalog(t, server.Catalog, func(s *metastore.CatalogState) bool { return s.LiveNodes["log-0"] })

	client := openEtcdClient(t, server)
	var revocation *clientv3.LeaseRevokeResponse
	// The lease may expire by itself before either call.
	for revocation == nil {
		leases, err := client.Leases(t.Context())
		require.NoError(t, err)
		if len(leases.Leases) == 1 {
			if revocation, err = client.Revoke(t.Context(), leases.Leases[0].ID); err != nil {
				require.ErrorContains(t, err, "lease not found")
			}
		}
	}
	waitForCatalog(t, server.Catalog, func(s *metastore.CatalogState) bool {
		return s.LiveNodes["log-0"] && s.Revision > revocation.Header.Revision
	})

	store.Close()
	state := waitForCatalog(t, server.Catalog, func(s *metastore.CatalogState) bool { return !s.LiveNodes["log-0"] })
	require.Equal(t, "127.0.0.1:1", state.Nodes["log-0"].Address)
}

func TestRegisterNodeRestoresItsRecordAfterADuplicateExits(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	waitForAddress := func(address string) {
		waitForCatalog(t, server.Catalog, func(s *metastore.CatalogState) bool { return s.LiveNodes["a"] && s.Nodes["a"].Address == address })
	}
	server.Store.RegisterNode(t.Context(), &metapb.Node{Name: "a", Address: "original"})
	waitForAddress("original")
	duplicate := server.OpenStore(t)
	duplicate.RegisterNode(t.Context(), &metapb.Node{Name: "a", Address: "duplicate"})
	waitForAddress("duplicate")
	duplicate.Close()
	waitForAddress("original")
}

func TestElectionFencesThePreviousCoordinator(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	collection := createCollection(t, server, "photos")
	require.NoError(t, server.Store.RegisterNodeWithoutLease(t.Context(), &metapb.Node{Name: "meta-0"}))
	readState := waitForCatalog(t, server.Catalog, func(s *metastore.CatalogState) bool { return s.LiveNodes["meta-0"] })
	require.NoError(t, server.Store.ElectCoordinator(t.Context(), readState, "meta-0"))
	readState = syncCatalog(t, server)
	require.ErrorIs(t, server.Store.ElectCoordinator(t.Context(), readState, "meta-1"), metastore.ErrConflict, "meta-0 is live")

	_, err := openEtcdClient(t, server).Delete(t.Context(), "/veclog/catalog/live/meta-0")
	require.NoError(t, err)
	readState = waitForCatalog(t, server.Catalog, func(s *metastore.CatalogState) bool { return !s.LiveNodes["meta-0"] })
	require.NoError(t, server.Store.ElectCoordinator(t.Context(), readState, "meta-1"))
	require.ErrorIs(t, server.Store.ElectCoordinator(t.Context(), readState, "meta-2"), metastore.ErrConflict)
	require.ErrorIs(t, putPlacement(t, server, readState, collection.Id, &metapb.Placement{}), metastore.ErrConflict)
}

func TestPutPlacementStoresTheLargestCollectionAndRefusesAStaleReadState(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	collection := createCollection(t, server, "photos")
	placement := &metapb.Placement{}
	for index := range 4096 {
		var names []string
		for replica := range 3 {
			names = append(names, fmt.Sprintf("%s-%d", strings.Repeat("n", 120), (index*7+replica*31)%100))
		}
		placement.Groups = append(placement.Groups, &metapb.GroupPlacement{InitialNodes: names, Nodes: names})
		placement.Shards = append(placement.Shards, &metapb.ShardPlacement{FlushNode: names[0], QueryNodes: names[1:]})
	}
	readState := syncCatalog(t, server)
	require.NoError(t, putPlacement(t, server, readState, collection.Id, placement))
	require.ErrorIs(t, putPlacement(t, server, readState, collection.Id, &metapb.Placement{}), metastore.ErrConflict)
	require.True(t, placement.EqualVT(syncCatalog(t, server).Placements[collection.Id]))
}

func TestPutPlacementsSharesTransactions(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	placements := map[uint64]*metapb.Placement{}
	for index := range 100 {
		placements[createCollection(t, server, fmt.Sprint("photos", index)).Id] = &metapb.Placement{}
	}
	storedCount, err := server.Store.PutPlacements(t.Context(), syncCatalog(t, server), placements)
	require.NoError(t, err)
	require.Equal(t, len(placements), storedCount)
	revisions := slices.Sorted(maps.Values(syncCatalog(t, server).PlacementRevisions))
	require.Len(t, revisions, len(placements))
	require.Len(t, slices.Compact(revisions), 3)
}

func TestConcurrentSyncsSeeTheirOwnWrites(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	client := openEtcdClient(t, server)
	var writers errgroup.Group
	for writer := range 16 {
		writers.Go(func() error {
			name := fmt.Sprint("node-", writer)
			for round := range 20 {
				operation := []clientv3.Op{clientv3.OpPut("/veclog/catalog/live/"+name, ""), clientv3.OpDelete("/veclog/catalog/live/" + name)}[round%2]
				if _, err := client.Do(t.Context(), operation); err != nil {
					return err
				}
				if state, err := server.Catalog.Sync(t.Context()); err != nil {
					return err
				} else if state.LiveNodes[name] != (round%2 == 0) {
					return fmt.Errorf("snapshot at revision %d lacks write %d of %s", state.Revision, round, name)
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
}

// A flush node that takes over shards calls Sync for each. With -v this prints the time for all.
func TestConcurrentSyncsShareTheirReads(t *testing.T) {
	t.Parallel()
	const tombstoneCount, batchSize, shardCount = 10_000, 100, 256
	server := metatest.Start(t)
	client := openEtcdClient(t, server)
	for first := 1; first <= tombstoneCount; first += batchSize {
		operations := make([]clientv3.Op, batchSize)
		for index := range operations {
			operations[index] = clientv3.OpPut(fmt.Sprintf("/veclog/catalog/dropped/%016x", first+index), "")
		}
		_, err := client.Txn(t.Context()).Then(operations...).Commit()
		require.NoError(t, err)
	}
	require.Len(t, syncCatalog(t, server).Dropped, tombstoneCount)

	var callers errgroup.Group
	startTime, startCount := time.Now(), server.Catalog.GetSyncReadCount()
	for range shardCount {
		callers.Go(func() error {
			_, err := server.Catalog.Sync(t.Context())
			return err
		})
	}
	require.NoError(t, callers.Wait())
	readCount := int(server.Catalog.GetSyncReadCount() - startCount)
	t.Logf("%d calls made %d reads in %s", shardCount, readCount, time.Since(startTime))
	require.Less(t, readCount, shardCount/4)
}

func TestOldestTombstoneIsArchived(t *testing.T) {
	server := metatest.Start(t)
	dropped := createCollection(t, server, "photos")
	const batchSize, absentID = 100, metastore.MaxTombstoneCount + 2
	etcd, err := clientv3.New(clientv3.Config{Endpoints: server.Endpoints})
	require.NoError(t, err)
	defer etcd.Close()
	buildTombstone := func(id uint64) clientv3.Op {
		return clientv3.OpPut(fmt.Sprintf("/veclog/catalog/dropped/%016x", id), "")
	}
	_, err = etcd.Do(t.Context(), buildTombstone(1))
	require.NoError(t, err)
	tombstones := []clientv3.Op{buildTombstone(dropped.Id)}
	for id := uint64(2); id < absentID; id++ {
		tombstones = append(tombstones, buildTombstone(id))
	}
	for batch := range slices.Chunk(tombstones, batchSize) {
		_, err := etcd.Txn(t.Context()).Then(batch...).Commit()
		require.NoError(t, err)
	}
	require.NoError(t, server.Store.CompleteDrop(t.Context(), syncCatalog(t, server), dropped))

	state := syncCatalog(t, server)
	extended, err := server.Store.AddArchivedTombstones(t.Context(), state, []uint64{1, absentID})
	require.NoError(t, err)
	require.Empty(t, state.DiscoveryTimes, "a completed drop leaves no time")
	require.False(t, state.Dropped[1])
	require.True(t, extended.Dropped[1])
	require.False(t, extended.Dropped[absentID])
}
