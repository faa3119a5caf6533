package test

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func isTextStored(t *testing.T, cluster *harness.Cluster, text string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(readStoredObjects(t, cluster))), func(data string) bool { return strings.Contains(data, text) })
}

func listSnapshotNames(t *testing.T, cluster *harness.Cluster) (names []string) {
	t.Helper()
	snapshots, err := cluster.Client.ListSnapshots(t.Context(), "")
	require.NoError(t, err)
	for _, snapshot := range snapshots {
		names = append(names, snapshot.Name)
	}
	return names
}

func requireCommand(t *testing.T, cluster *harness.Cluster, arguments ...string) string {
	t.Helper()
	output, err := cluster.RunCommand(arguments...)
	require.NoError(t, err)
	return output
}

func addStoreFaults(cluster *harness.Cluster) {
	for _, point := range []string{objectstore.FaultPut, objectstore.FaultAfterPut, objectstore.FaultGet, objectstore.FaultList} {
		cluster.AddFaults("flush", faults.Rule{Point: point, Action: faults.Fail, Probability: 0.03})
	}
}

// startInBackground returns a function that waits for the result of run.
func startInBackground(run func() error) (waitForResult func() error) {
	result := make(chan error, 1)
	go func() { result <- run() }()
	return func() error { return <-result }
}

func waitForCommittedShard(t *testing.T, cluster *harness.Cluster, targetName string) {
	t.Helper()
	metadata, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "the restore has committed a shard", func() bool {
		manifests, err := metadata.ListManifests(t.Context(), catalog.GetState().FindRestoreByName(targetName).GetSchema().GetId())
		return err == nil && len(manifests) > 0
	})
}

func TestSnapshotOutlastsCompactionAndRestoresUnderFaults(t *testing.T) {
	t.Parallel()
	cluster, random, model := harness.StartCluster(t, buildEagerCompactionConfig()), rand.New(rand.NewPCG(7, 8)), map[string]client.Row{}
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 4, SealInterval: manualSealInterval})
	addStoreFaults(cluster)
	flushRandomWrites(t, cluster, collection, random, model)
	model["takedown"] = client.Row{Key: "takedown", Vector: []float32{1, 2}}
	insertRows(t, cluster.Client, collection.Name, model["takedown"])
	requireCommand(t, cluster, "snapshot", "create", collection.Name, "first")
	_, err := cluster.Client.CreateSnapshot(t.Context(), collection.Name, client.SnapshotOptions{Name: "first"})
	require.ErrorIs(t, err, client.ErrConflict)
	expected := maps.Clone(model)

	// Neither these owners nor the next may collect the snapshot's segments.
	_, err = cluster.Client.Delete(t.Context(), collection.Name, []string{"takedown"})
	require.NoError(t, err)
	delete(model, "takedown")
	for range 2 {
		cluster.RestartNodes("flush")
		harness.WaitUntil(t, "segments are compacted and deleted", func() bool {
			flushRandomWrites(t, cluster, collection, random, model)
			return cluster.SumMetric("flush", "veclog_flush_compactions_total") > 8 && cluster.SumMetric("flush", "veclog_flush_deleted_objects_total") > 40
		})
	}

	// The copy of shard 0 hangs until its node is killed. The other node then takes it.
	addStoreFaults(cluster)
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: "/0000/", Action: faults.Hang})
	waitForRestore := startInBackground(func() error {
		_, err := cluster.RunCommand("restore", "--collection", collection.Name, "--snapshot", "first", "--as", "copy")
		return err
	})
	waitForCommittedShard(t, cluster, "copy")
	requireCollectionCount(t, cluster, 1)
	cluster.KillNodes("flush-0")
	cluster.RestartNodes("gateway")
	cluster.ClearFaults()
	addStoreFaults(cluster)
	require.NoError(t, waitForRestore())
	requireRows(t, cluster, "copy", expected)
	requireRows(t, cluster, collection.Name, model)
	_, err = cluster.Client.RestoreSnapshot(t.Context(), collection.Name, "first", client.RestoreOptions{TargetName: "copy"})
	require.ErrorIs(t, err, client.ErrConflict)

	_, err = runRestore(t, cluster, cluster.GetObjectStoreURL(), "--collection", collection.Name, "--snapshot", "first", "--as", "uploaded")
	require.NoError(t, err)
	requireRows(t, cluster, "uploaded", expected)

	for _, name := range []string{"copy", "uploaded"} {
		requireCommand(t, cluster, "collection", "drop", name, "--purge")
	}
	requireCommand(t, cluster, "snapshot", "delete", collection.Name, "first")
	require.ErrorIs(t, cluster.Client.DeleteSnapshot(t.Context(), collection.Name, "first"), client.ErrNotFound)
	harness.WaitUntil(t, "the deleted row and the snapshot leave the store", func() bool {
		return !isTextStored(t, cluster, "takedown") && len(listMatches(t, cluster.DataDirectory, "objects/snapshots/*")) == 0
	})
}

func TestRestoreOfACorruptSnapshotFailsAndLeavesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 2, SealInterval: manualSealInterval})
	collection.InsertKeys(0, 100)
	snapshot, err := cluster.Client.CreateSnapshot(t.Context(), collection.Name, client.SnapshotOptions{})
	require.NoError(t, err)
	path := listMatches(t, cluster.DataDirectory, "objects/collections/*/0001/*.arrow")[0]
	flipStoredBit(t, path)
	_, err = cluster.Client.RestoreSnapshot(t.Context(), collection.Name, snapshot.Name, client.RestoreOptions{TargetName: "copy"})
	require.ErrorContains(t, err, filepath.Base(path))
	_, err = cluster.RunCommand("backup", "--to", "file://"+t.TempDir())
	require.ErrorContains(t, err, filepath.Base(path))
	requireCollectionCount(t, cluster, 1)
	harness.WaitUntil(t, "the copied objects are deleted", func() bool { return len(listMatches(t, cluster.DataDirectory, "objects/collections/*")) == 1 })
}

// flipStoredBit replaces the file, which a query node may have linked.
func flipStoredBit(t *testing.T, path string) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestScheduleCreatesAndExpiresSnapshots(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 2})
	_, err := cluster.RunCommand("snapshot", "schedule", collection.Name, "--interval", "1s", "--retention", "1h")
	require.ErrorContains(t, err, "schedule.retention: value is 1h0m0s, expected 1s to 4m16s")
	output := requireCommand(t, cluster, "snapshot", "schedule", collection.Name, "--interval", "1s", "--retention", "2s", "--json")
	require.JSONEq(t, `{"interval": "1s", "retention": "2s"}`, output)
	requireCommand(t, cluster, "snapshot", "create", collection.Name, "kept")

	seenNames := map[string]bool{}
	waitForSnapshots := func(count int) {
		harness.WaitUntil(t, "snapshots are created", func() bool {
			for _, name := range listSnapshotNames(t, cluster) {
				seenNames[name] = true
			}
			return len(seenNames) >= count
		})
	}
	waitForSnapshots(3)
	cluster.KillNodes("flush-0")
	waitForSnapshots(len(seenNames) + 2)
	require.NoError(t, cluster.Client.SetSnapshotSchedule(t.Context(), collection.Name, client.SnapshotSchedule{}))
	harness.WaitUntil(t, "only the manual snapshot remains", func() bool { return slices.Equal(listSnapshotNames(t, cluster), []string{"kept"}) })

	var listed struct{ Snapshots []client.Snapshot }
	require.NoError(t, json.Unmarshal([]byte(requireCommand(t, cluster, "snapshot", "list", collection.Name, "--json")), &listed))
	require.Equal(t, collection.ID, listed.Snapshots[0].CollectionID)
	require.Nil(t, listed.Snapshots[0].ExpireTime)
}

func TestEveryCopyKeepsTheSettingsAndTheTrainedIndex(t *testing.T) {
	c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{VectorType: client.Float16, Metric: client.Cosine})
	cluster, schedule := c.cluster, client.SnapshotSchedule{Interval: time.Hour, Retention: 2 * time.Hour}
	_, err := cluster.Client.CreateIndex(t.Context(), c.Name, client.IndexOptions{TargetRecall: 0.9})
	require.NoError(t, err)
	require.NoError(t, cluster.Client.SetSnapshotSchedule(t.Context(), c.Name, schedule))
	c.writeRows(0, trainingRowCount+500, c.generator.FillRow)
	c.WaitUntilIndexReady()
	backupURL := "file://" + t.TempDir()
	requireCommand(t, cluster, "backup", "--to", backupURL)
	requireCommand(t, cluster, "restore", "--from", backupURL, "--collection", c.Name, "--as", "backup")
	codebookID := c.getIndex().Codebook.Id
	require.NoError(t, cluster.Client.DropCollection(t.Context(), c.Name))
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "the dropped collection is sealed", func() bool { return len(catalog.GetState().SoftDeleted) == 0 })
	requireCommand(t, cluster, "restore", "--from", cluster.GetObjectStoreURL(), "--collection", c.Name, "--as", "store")
	requireCommand(t, cluster, "collection", "undrop", c.Name, "--as", "undropped")

	for _, name := range []string{"backup", "store", "undropped"} {
		expected := c.Collection.Collection
		actual, err := cluster.Client.DescribeCollection(t.Context(), name)
		require.NoError(t, err)
		expected.Name, expected.ID = name, actual.ID
		require.Equal(t, expected, actual)
		actualSchedule, err := cluster.Client.GetSnapshotSchedule(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, schedule, actualSchedule, name)
		harness.WaitUntil(t, "the index is ready", func() bool {
			index, err := cluster.Client.DescribeIndex(t.Context(), name)
			return err == nil && index.State == client.IndexReady && index.TargetRecall == 0.9
		})
		state, err := catalog.Sync(t.Context())
		require.NoError(t, err)
		require.Equal(t, codebookID, state.Indexes[state.CollectionsByName[name].Id].Codebook.Id, name)
		require.Equal(t, "7", searchHits(t, cluster.Client, name, client.Query{Key: "7", TopK: 1})[0].Key)
	}
	require.Zero(t, cluster.SumMetric("flush", "veclog_flush_index_files_corrupt_total"))
}
