package test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestUndropReturnsUnflushedRowsOfEachDrop(t *testing.T) {
	t.Parallel()
	cluster, random := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), rand.New(rand.NewPCG(9, 10))
	schema := client.Collection{Dimension: 2, ShardCount: 4, SealInterval: manualSealInterval}
	firstModel, secondModel := map[string]client.Row{}, map[string]client.Row{}
	first := cluster.CreateCollection(schema)
	flushRandomWrites(t, cluster, first, random, firstModel)

	// The name is free at once, even though no node can seal the last rows.
	cluster.KillNodes("flush")
	sendRandomWrites(t, cluster, first.Name, random, firstModel)
	require.Contains(t, requireCommand(t, cluster, "collection", "drop", first.Name), "veclog collection undrop test")
	requireCollectionCount(t, cluster, 0)
	second := cluster.CreateCollection(schema)
	sendRandomWrites(t, cluster, second.Name, random, secondModel)
	_, err := cluster.Client.UndropCollection(t.Context(), first.Name, "", client.RestoreOptions{})
	require.ErrorIs(t, err, client.ErrConflict)
	require.NoError(t, cluster.Client.DropCollection(t.Context(), second.Name))

	cluster.RestartNodes("meta", "log", "query", "gateway")
	cluster.StartNodes("flush")
	addStoreFaults(cluster)
	restored, err := cluster.Client.UndropCollection(t.Context(), second.Name, "", client.RestoreOptions{})
	require.NoError(t, err)
	require.NotContains(t, []string{first.ID, second.ID}, restored.ID)
	requireCommand(t, cluster, "collection", "undrop", first.Name, "--id", first.ID, "--as", "first")
	_, err = cluster.Client.UndropCollection(t.Context(), first.Name, "", client.RestoreOptions{TargetName: "third"})
	require.ErrorIs(t, err, client.ErrNotFound)

	harness.WaitUntil(t, "the dropped collections' objects are deleted", func() bool { return len(listMatches(t, cluster.DataDirectory, "objects/collections/*")) == 2 })
	sendRandomWrites(t, cluster, "first", random, firstModel)
	cluster.KillNodes("query")
	cluster.DeleteNodeData("query")
	cluster.StartNodes("query")
	requireRows(t, cluster, "first", firstModel)
	requireRows(t, cluster, second.Name, secondModel)
}

func TestUndropHoldsWritesThatWereAcknowledgedDuringTheDrop(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4, SealInterval: manualSealInterval})
	var writers sync.WaitGroup
	var acknowledgedCount atomic.Int64
	acknowledgedKeys, lastErrors := make([][]string, 8), make([]error, 8)
	for index := range acknowledgedKeys {
		writer := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[index%2:][:1]})
		writers.Go(func() {
			for {
				key := fmt.Sprint(index, "-", len(acknowledgedKeys[index]))
				if _, lastErrors[index] = writer.Insert(t.Context(), collection.Name, []client.Row{{Key: key, Vector: []float32{1}}}); lastErrors[index] != nil {
					return
				}
				acknowledgedKeys[index] = append(acknowledgedKeys[index], key)
				acknowledgedCount.Add(1)
			}
		})
	}
	harness.WaitUntil(t, "writes succeed", func() bool { return acknowledgedCount.Load() > 200 })
	require.NoError(t, cluster.Client.DropCollection(t.Context(), collection.Name))
	writers.Wait()
	for _, err := range lastErrors {
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	requireCommand(t, cluster, "collection", "undrop", collection.Name)
	for keys := range slices.Chunk(slices.Concat(acknowledgedKeys...), client.MaxRowCount) {
		require.Len(t, getRows(t, cluster.Client, collection.Name, keys...), len(keys))
	}
}

func TestExpiryAndPurgeEraseDropsAndSnapshots(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{"gateway": {"--drop-retention=2s"}}})
	schema := client.Collection{Dimension: 1, ShardCount: 2, SealInterval: manualSealInterval}
	insertRow := func(key string) { insertRows(t, cluster.Client, "test", client.Row{Key: key, Vector: []float32{1}}) }
	collection := cluster.CreateCollection(schema)
	insertRow("secret-pinned")
	requireCommand(t, cluster, "snapshot", "create", "test", "kept")
	insertRow("secret-later")
	collection.Flush()
	require.NoError(t, cluster.Client.DropCollection(t.Context(), "test"))

	// A snapshot is kept after the drop, and keeps only its own rows.
	harness.WaitUntil(t, "the drop expires", func() bool { return !isTextStored(t, cluster, "secret-later") })
	require.Equal(t, []string{"kept"}, listSnapshotNames(t, cluster))
	_, err := cluster.Client.UndropCollection(t.Context(), "test", "", client.RestoreOptions{})
	require.ErrorIs(t, err, client.ErrNotFound)
	requireCommand(t, cluster, "restore", "--collection", "test", "--snapshot", "kept")
	requireRows(t, cluster, "test", map[string]client.Row{"secret-pinned": {Key: "secret-pinned", Vector: []float32{1}}})

	// The purge covers a snapshot of an expired drop, a drop that is not yet sealed, and the live collection with its snapshot.
	requireCommand(t, cluster, "snapshot", "create", "test")
	cluster.KillNodes("flush")
	require.NoError(t, cluster.Client.DropCollection(t.Context(), "test"))
	live := cluster.CreateCollection(schema)
	insertRow("secret-live")
	require.ErrorIs(t, cluster.Client.PurgeCollection(t.Context(), "test", collection.ID), client.ErrNotFound)
	require.Len(t, listSnapshotNames(t, cluster), 3)
	requireCommand(t, cluster, "collection", "drop", "test", "--purge", "--expected-id", live.ID)
	require.Empty(t, listSnapshotNames(t, cluster))
	require.ErrorIs(t, cluster.Client.PurgeCollection(t.Context(), "test", ""), client.ErrNotFound)
	cluster.StartNodes("flush")
	harness.WaitUntil(t, "no object of a collection or snapshot remains", func() bool {
		return !isTextStored(t, cluster, "secret") && len(listMatches(t, cluster.DataDirectory, "objects/[cs][hno]*/*")) == 0
	})
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "no placement remains", func() bool { return len(catalog.GetState().Placements)+len(catalog.GetState().PendingDrops) == 0 })
}

func TestCancelingAnUndropKeepsTheDropAndItsSnapshots(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 2})
	row := client.Row{Key: "a", Vector: []float32{1}}
	insertRows(t, cluster.Client, "test", row)
	requireCommand(t, cluster, "snapshot", "create", "test", "kept")
	cluster.KillNodes("flush")
	require.NoError(t, cluster.Client.DropCollection(t.Context(), "test"))
	_, catalog := cluster.OpenMetadata()
	startUndrop := func() <-chan error {
		result := make(chan error, 1)
		go func() {
			_, err := cluster.Client.UndropCollection(t.Context(), "test", "", client.RestoreOptions{})
			result <- err
		}()
		harness.WaitUntil(t, "the undrop has begun", func() bool {
			restore := catalog.GetState().FindRestoreByName("test")
			return restore != nil && restore.Error == ""
		})
		return result
	}

	undrop := startUndrop()
	for range 2 {
		require.ErrorContains(t, cluster.Client.PurgeCollection(t.Context(), "test", ""), "only cancels")
	}
	require.ErrorContains(t, <-undrop, "canceled")
	require.ErrorContains(t, cluster.Client.PurgeCollection(t.Context(), "test", ""), "only cancels")
	undrop = startUndrop()
	requireCommand(t, cluster, "collection", "drop", "test")
	require.ErrorIs(t, <-undrop, client.ErrNotFound)
	require.ErrorIs(t, cluster.Client.DropCollection(t.Context(), "test"), client.ErrNotFound)
	require.Len(t, listSnapshotNames(t, cluster), 2)

	cluster.StartNodes("flush")
	requireCommand(t, cluster, "collection", "undrop", "test")
	requireRows(t, cluster, "test", map[string]client.Row{row.Key: row})
}

// Neither the gateway nor the log nodes ever learn of the drop from the metadata.
func TestGatewayWithoutMetaNodesAcknowledgesNoWriteThatTheDropLacks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4, LogGroupCount: 2, SealInterval: manualSealInterval})
	connected := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
	partitioned := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]})
	row := client.Row{Key: "before", Vector: []float32{1}}
	insertRows(t, partitioned, "test", row)
	_, catalog := cluster.OpenMetadata()
	cluster.PartitionNodes("gateway-1", "meta")
	harness.WaitUntil(t, "the gateway has lost its lease", func() bool { return !catalog.GetState().LiveNodes["gateway-1"] })
	cluster.PartitionNodes("log", "meta")

	require.NoError(t, connected.DropCollection(t.Context(), "test"))
	harness.WaitUntil(t, "the drop's rows are sealed", func() bool { return len(catalog.GetState().Dropped) == 1 })
	for index := range 16 {
		_, err := partitioned.Insert(t.Context(), "test", []client.Row{{Key: fmt.Sprint(index), Vector: []float32{1}}})
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	cluster.ClearFaults("gateway", "log", "meta")
	requireCommand(t, cluster, "collection", "undrop", "test")
	requireRows(t, cluster, "test", map[string]client.Row{row.Key: row})
}

func TestRetentionDoesNotCountTheDowntimeOfAllFlushNodes(t *testing.T) {
	t.Parallel()
	const retention = time.Second
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{"gateway": {"--drop-retention=" + retention.String()}}})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	insertRows(t, cluster.Client, collection.Name, client.Row{Key: "secret", Vector: []float32{1}})
	collection.Flush()
	cluster.KillNodes("flush")
	require.NoError(t, cluster.Client.DropCollection(t.Context(), collection.Name))
	_, catalog := cluster.OpenMetadata()
	require.Never(t, func() bool { return len(catalog.GetState().CollectionSnapshots) == 0 }, metastore.LeaseTTL+5*retention, retention/10)
	cluster.StartNodes("flush")
	harness.WaitUntil(t, "the drop expires", func() bool { return !isTextStored(t, cluster, "secret") })
}
