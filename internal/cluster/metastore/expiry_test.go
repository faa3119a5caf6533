package metastore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestSnapshotsWithLargeSchemasExpire(t *testing.T) {
	t.Parallel()
	snapshotStore, schema := metastore.SnapshotStore{Catalog: metatest.Start(t).Catalog}, &metapb.Collection{Name: "photos", ShardCount: 1}
	for index := range 256 {
		schema.AttributeDeclarations = append(schema.AttributeDeclarations, &metapb.AttributeDeclaration{Name: fmt.Sprintf("a%0255d", index), Type: "string"})
	}
	created, err := snapshotStore.CreateCollection(t.Context(), schema, nil)
	require.NoError(t, err)
	for index := range 26 {
		beginSnapshot(t, snapshotStore, created.Id, fmt.Sprint(index))
	}
	expireAfter(t, snapshotStore, time.Hour)
	require.Empty(t, snapshotStore.GetState().CollectionSnapshots)
}

func TestFrequentRestartsOfAllFlushNodesDoNotStopExpiry(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	snapshotStore := metastore.SnapshotStore{Catalog: server.Catalog}
	beginSnapshot(t, snapshotStore, createCollection(t, server, "photos").Id, "a")
	// The record expires after 2 minutes. Each iteration is one process.
	for range 11 {
		expireAfter(t, snapshotStore, 10*time.Second)
	}
	require.Len(t, snapshotStore.GetState().CollectionSnapshots, 1)
	expireAfter(t, snapshotStore, 11*time.Second)
	require.Empty(t, snapshotStore.GetState().CollectionSnapshots)
}

func TestDropDoesNotExpireDuringItsRecovery(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	snapshotStore, id := metastore.SnapshotStore{Catalog: server.Catalog}, createCollection(t, server, "photos").Id
	softDeleteCollection(t, snapshotStore, "photos")
	softDeleteCollection(t, snapshotStore, createCollection(t, server, "other").Name)
	require.NoError(t, server.Store.FenceDroppedCollection(t.Context(), id, metastore.NewCollectionID()))
	expireAfter(t, snapshotStore, 2*time.Hour)
	require.Equal(t, map[uint64]bool{id: true}, snapshotStore.GetState().SoftDeleted)
}

// One flush node writes the expiry clock, and the others adopt its value. The restart is shorter than the lease.
func TestRestartOfTheFirstFlushNodeDelaysNoExpiryWhileAnotherRuns(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	snapshotStore := metastore.SnapshotStore{Catalog: server.Catalog}
	beginSnapshot(t, snapshotStore, createCollection(t, server, "photos").Id, "a")
	now := time.Hour
	names, expirers := []string{"flush-0", "flush-1"}, map[string]*metastore.Expirer{}
	startNode := func(name string, startTime time.Duration) {
		expirers[name] = metastore.NewExpirerWithClock(snapshotStore, func() time.Duration { return now - startTime })
		require.NoError(t, server.Store.RegisterNodeWithoutLease(t.Context(), &metapb.Node{Name: name, Role: metapb.RoleFlush}))
		_, err := server.Catalog.Sync(t.Context())
		require.NoError(t, err)
	}
	for _, name := range names {
		startNode(name, 0)
	}
	// The record expires after 2 minutes.
	for ; now <= time.Hour+150*time.Second; now += 10 * time.Second {
		if now == time.Hour+50*time.Second {
			startNode(names[0], now)
		}
		require.NoError(t, expirers[snapshotStore.GetState().SelectExpiryNode(names)].DeleteExpired(t.Context()))
		for _, expirer := range expirers {
			expirer.HasWork(snapshotStore.GetState())
		}
	}
	require.Empty(t, snapshotStore.GetState().CollectionSnapshots)
}
