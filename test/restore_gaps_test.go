package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/restore"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// copyStore copies a directory store in key order, skipping objects that are deleted meanwhile. It then
// deletes the last match of each of deletedPatterns.
func copyStore(t *testing.T, directory string, deletedPatterns ...string) (copyURL string) {
	t.Helper()
	output := t.TempDir()
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			if data, err = os.ReadFile(filepath.Join(directory, path)); err == nil {
				return errors.Join(os.MkdirAll(filepath.Join(output, filepath.Dir(path)), 0o700), os.WriteFile(filepath.Join(output, path), data, 0o600))
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	for _, pattern := range deletedPatterns {
		paths := listMatches(t, output, pattern)
		require.NotEmpty(t, paths, pattern)
		require.NoError(t, os.RemoveAll(paths[len(paths)-1]))
	}
	return "file://" + output
}

func listMatches(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	return paths
}

func runRestore(t *testing.T, cluster *harness.Cluster, sourceURL string, flags ...string) (report restore.Report, err error) {
	output, err := cluster.RunCommand(append([]string{"restore", "--json", "--from", sourceURL}, flags...)...)
	if err == nil {
		require.NoError(t, json.Unmarshal([]byte(output), &report))
	}
	return report, err
}

func requireRows(t *testing.T, cluster *harness.Cluster, name string, model map[string]client.Row) {
	t.Helper()
	count, err := cluster.Client.Count(t.Context(), name, client.WithStrongConsistency())
	require.NoError(t, err)
	require.EqualValues(t, len(model), count.RowCount)
	rows := getRows(t, cluster.Client, name, slices.Collect(maps.Keys(model))...)
	require.Len(t, rows, len(model))
	for _, row := range rows {
		require.Equal(t, model[row.Key], row)
	}
}

func requireCollectionCount(t *testing.T, cluster *harness.Cluster, expected int) {
	t.Helper()
	collections, err := cluster.Client.ListCollections(t.Context())
	require.NoError(t, err)
	require.Len(t, collections, expected)
}

func TestRestoreRefusesEveryGapInACopyOfARunningCluster(t *testing.T) {
	t.Parallel()
	cluster, random, model := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), rand.New(rand.NewPCG(3, 4)), map[string]client.Row{}
	directory := filepath.Join(cluster.DataDirectory, "objects")
	dropped := cluster.CreateCollection(client.Collection{Name: "dropped", Dimension: 2})
	flushRandomWrites(t, cluster, dropped, random, map[string]client.Row{})
	require.NoError(t, cluster.Client.PurgeCollection(t.Context(), dropped.Name, ""))
	harness.WaitUntil(t, "the dropped collection's objects are deleted", func() bool { return len(listMatches(t, directory, "*/"+dropped.ID)) == 0 })
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 2, SealInterval: manualSealInterval})
	for range 3 {
		flushRandomWrites(t, cluster, collection, random, model)
	}

	// The flush call must wait for its record.
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: "checkpoints/", Action: faults.Fail})
	model["last"] = client.Row{Key: "last", Vector: []float32{1, 2}}
	insertRows(t, cluster.Client, collection.Name, model["last"])
	acknowledgementTime := time.Now().Truncate(time.Millisecond)
	requireBlockedCall(t, cluster, func(ctx context.Context) error {
		_, err := cluster.Client.Flush(ctx, collection.Name)
		return err
	})
	cluster.ClearFaults()
	collection.Flush()

	for pattern, expected := range map[string]string{
		"collections/*/0001":        "shard 1: positions 1 to",
		"collections/*/0000/seal-*": "shard 0: positions",
		"collections/*/schema.json": `collection "test" has no readable schema`,
		"collections/*":             `collection "test" has no readable schema`,
		"checkpoints":               `collection "test" has no checkpoint record`,
		"catalog":                   "the list of collections is missing",
		"catalog/*":                 "list of collections is missing",
	} {
		_, err := runRestore(t, cluster, copyStore(t, directory, pattern), "--collection", collection.Name, "--as", "copy")
		require.ErrorContains(t, err, expected, "without %s", pattern)
	}
	requireCollectionCount(t, cluster, 1)

	report, err := runRestore(t, cluster, copyStore(t, directory), "--collection", collection.Name, "--as", "copy")
	require.NoError(t, err)
	require.Empty(t, report.Warnings)
	require.WithinRange(t, *report.CompleteAsOf, acknowledgementTime, time.Now())
	requireRows(t, cluster, "copy", model)

	lossyURL := copyStore(t, directory, "collections/"+collection.ID+"/0001")
	report, err = runRestore(t, cluster, lossyURL, "--collection", collection.Name, "--as", "rest", "--accept-data-loss")
	require.NoError(t, err)
	require.Nil(t, report.CompleteAsOf)
	require.Contains(t, report.Warnings[0], "shard 1: positions 1 to")
	require.InDelta(t, len(model)/2, report.Collections[0].RowCount, float64(len(model))/4)

	// A lost segment before intact ones leaves a range without rows.
	holeURL := copyStore(t, directory)
	store, err := objectstore.Open(holeURL, nil)
	require.NoError(t, err)
	metadata, catalog := cluster.OpenMetadata()
	objects := bucket.NewShard(store, catalog.GetState().CollectionsByName[collection.Name], 0)
	committed, err := metadata.GetManifest(t.Context(), objects.ID)
	require.NoError(t, err)
	require.NoError(t, objects.WriteManifestCopy(t.Context(), committed))
	require.NoError(t, store.Delete(t.Context(), committed.Segments[0].GetObjectKey(objects.ID)))
	report, err = runRestore(t, cluster, holeURL, "--collection", collection.Name, "--as", "hole", "--accept-data-loss")
	require.NoError(t, err)
	require.Less(t, report.Collections[0].RowCount, uint64(len(model)))
	require.Greater(t, report.Collections[0].RowCount, uint64(len(model)*2/3))
}

func TestRecordsFollowSealsAndThenStop(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{"flush": {"--gc-grace-period=0s"}}})
	directory := filepath.Join(cluster.DataDirectory, "objects")
	collection := cluster.CreateCollection(client.Collection{})
	collection.InsertKeys(0, 100)
	// The next owner of shard 0 takes over the records.
	cluster.KillNodes(collection.ListShards()[0].FlushNode)
	collection.InsertKeys(100, 200)
	acknowledgementTime := time.Now().Truncate(time.Millisecond)
	// The insert that follows makes the record's time pass acknowledgementTime even if the first 200 rows are already sealed.
	collection.InsertKeys(0, 1)
	collection.WaitUntilSealed()
	store, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "one record remains, and follows the inserts", func() bool {
		keys, bounds, err := bucket.ListCheckpointRecords(t.Context(), store, catalog.GetState().CollectionsByName[collection.Name].Id)
		require.NoError(t, err)
		return len(keys) == 1 && bounds.CompleteUnixMillis >= acknowledgementTime.UnixMilli()
	})
	idleURL := copyStore(t, directory)

	harness.WaitUntil(t, "the idle collection causes no request for several record intervals", func() bool {
		before := cluster.SumMetric("flush", "veclog_flush_failures_total")
		cluster.AddFaults("flush", faults.Rule{Point: "objectstore.", Action: faults.Fail})
		time.Sleep(2500 * time.Millisecond)
		cluster.ClearFaults()
		if cluster.SumMetric("flush", "veclog_flush_failures_total") == before {
			return true
		}
		// The failed requests are repeated within this time.
		time.Sleep(4 * time.Second)
		return false
	})
	report, err := runRestore(t, cluster, idleURL, "--collection", collection.Name, "--as", "copy")
	require.NoError(t, err)
	require.EqualValues(t, 200, report.Collections[0].RowCount)
}

func TestResumeContinuesOnlyItsOwnRestore(t *testing.T) {
	t.Parallel()
	cluster, random := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), rand.New(rand.NewPCG(5, 6))
	directory, models := filepath.Join(cluster.DataDirectory, "objects"), map[string]map[string]client.Row{"a": {}, "b": {}}
	for _, name := range []string{"a", "b"} {
		flushRandomWrites(t, cluster, cluster.CreateCollection(client.Collection{Name: name, Dimension: 2, ShardCount: 4, SealInterval: manualSealInterval}), random, models[name])
	}
	backupURL := copyStore(t, directory)
	deleteOneRow := func(name string) {
		key := slices.Min(slices.Collect(maps.Keys(models[name])))
		_, err := cluster.Client.Delete(t.Context(), name, []string{key})
		require.NoError(t, err)
		delete(models[name], key)
	}
	requireRefusal := func(expected string, flags ...string) {
		t.Helper()
		_, err := runRestore(t, cluster, backupURL, flags...)
		require.ErrorContains(t, err, expected)
	}
	// interruptRestore cancels a restore of 4 shards with one segment each, when it has copied segmentCount segments.
	interruptRestore := func(config restore.Config, segmentCount int) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var err error
		config.Source, err = objectstore.Open(backupURL, nil)
		require.NoError(t, err)
		config.Target, config.Concurrency, config.OnProgress = cluster.Client, 1, func(int64) {
			if segmentCount--; segmentCount == 0 {
				cancel()
			}
		}
		_, err = restore.Run(ctx, config)
		require.ErrorContains(t, err, "repeat the command with --resume")
	}
	backupRows := maps.Clone(models["a"])

	// Bringing back one dropped collection must not undo a takedown in another.
	deleteOneRow("a")
	require.NoError(t, cluster.Client.DropCollection(t.Context(), "b"))
	requireRefusal("from writes that a restore would undo", "--resume")
	requireRefusal("requires --collection", "--as", "c")
	requireCollectionCount(t, cluster, 1)
	_, err := runRestore(t, cluster, backupURL, "--collection", "b")
	require.NoError(t, err)
	requireRows(t, cluster, "a", models["a"])
	requireRows(t, cluster, "b", models["b"])

	for name := range models {
		require.NoError(t, cluster.Client.DropCollection(t.Context(), name))
	}
	models["a"] = backupRows
	interruptRestore(restore.Config{}, 4+3)
	requireCollectionCount(t, cluster, 1)
	deleteOneRow("a")
	requireRefusal("pass --resume")
	requireRefusal("from writes that a restore would undo", "--resume", "--collection", "b", "--as", "a")
	cluster.RestartNodes("flush", "gateway")
	_, err = runRestore(t, cluster, backupURL, "--resume")
	require.NoError(t, err)
	requireRows(t, cluster, "a", models["a"])
	requireRows(t, cluster, "b", models["b"])

	require.NoError(t, cluster.Client.DropCollection(t.Context(), "b"))
	requireRefusal("--resume only continues a restore that has begun", "--resume")

	// The objects of an interrupted restore are deleted when another takes its name, here that of an empty collection.
	_, catalog := cluster.OpenMetadata()
	interruptRestore(restore.Config{Collection: "a", TargetName: "b"}, 2)
	state, err := catalog.Sync(t.Context())
	require.NoError(t, err)
	abandonedPattern := fmt.Sprintf("collections/%016x", state.FindRestoreByName("b").GetSchema().GetId())
	require.NotEmpty(t, listMatches(t, directory, abandonedPattern))
	cluster.CreateCollection(client.Collection{Name: "b", Dimension: 2, ShardCount: 4})
	_, err = runRestore(t, cluster, backupURL, "--collection", "b", "--target-store", cluster.GetObjectStoreURL())
	require.NoError(t, err)
	requireRows(t, cluster, "b", models["b"])
	harness.WaitUntil(t, "the abandoned objects are deleted", func() bool { return len(listMatches(t, directory, abandonedPattern)) == 0 })
}

func TestRestoreOfAStoreOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	archive, err := os.ReadFile("testdata/data-directories/format-1-claims-and-checksums.tar.zst")
	require.NoError(t, err)
	dataDirectory := harness.ExtractArchive(t, archive)
	directory := filepath.Join(dataDirectory, "objects")
	intactURL, corruptURL := copyStore(t, directory), copyStore(t, directory, "collections/*/0002")
	model := map[string]client.Row{}
	for writeIndex := range 3 {
		applyArchivedWrite(model, writeIndex)
	}

	cluster := harness.StartCluster(t, devcluster.Config{DataDirectory: dataDirectory})
	status, err := cluster.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, feature.Latest, status.FeatureVersion)
	flags := []string{"--collection", archivedSchema.Name, "--as", "copy"}
	_, err = runRestore(t, cluster, corruptURL, flags...)
	require.ErrorContains(t, err, "1 of 4 shards have no objects")
	report, err := runRestore(t, cluster, intactURL, flags...)
	require.NoError(t, err)
	require.Nil(t, report.CompleteAsOf)
	require.Contains(t, report.Warnings[0], "cannot prove")
	requireRows(t, cluster, "copy", model)

	// The flush call of the restore has made the upgraded cluster mark its store.
	_, err = runRestore(t, cluster, copyStore(t, directory, "catalog", "checkpoints"))
	require.ErrorContains(t, err, "the list of collections is missing")
}
