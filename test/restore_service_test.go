package test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func listAliases(t *testing.T, cluster *harness.Cluster) map[string]string {
	aliases, err := cluster.Client.ListAliases(t.Context())
	require.NoError(t, err)
	names := map[string]string{}
	for _, alias := range aliases {
		names[alias.Alias] = alias.Collection
	}
	return names
}

// createFlushedCollections returns the rows of each new collection.
func createFlushedCollections(t *testing.T, cluster *harness.Cluster, names ...string) map[string]map[string]client.Row {
	random, models := rand.New(rand.NewPCG(21, 22)), map[string]map[string]client.Row{}
	for _, name := range names {
		models[name] = map[string]client.Row{}
		flushRandomWrites(t, cluster, cluster.CreateCollection(client.Collection{Name: name, Dimension: 2, ShardCount: 4, SealInterval: manualSealInterval}), random, models[name])
	}
	return models
}

func TestRestoreBringsBackAliases(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	models, backupURL := createFlushedCollections(t, cluster, "a", "b", "old"), "file://"+t.TempDir()
	for alias, name := range map[string]string{"photos": "old", "second": "b", "deleted": "b"} {
		requireCommand(t, cluster, "alias", "set", alias, name)
	}
	requireCommand(t, cluster, "alias", "delete", "deleted")
	// The first pass of the backup finds the target of its alias dropped.
	require.NoError(t, runBackupWithEvent(t.Context(), t, cluster, backupURL, sync.OnceFunc(func() {
		requireCommand(t, cluster, "alias", "set", "photos", "a")
		requireCommand(t, cluster, "collection", "drop", "old", "--purge", "--yes")
	})))
	requireCommand(t, cluster, "flush", "a")
	expected := map[string]string{"photos": "a", "second": "b"}

	for _, sourceURL := range []string{backupURL, copyStore(t, filepath.Join(cluster.DataDirectory, "objects"))} {
		for alias, name := range expected {
			requireCommand(t, cluster, "alias", "delete", alias)
			requireCommand(t, cluster, "collection", "drop", name, "--purge", "--yes")
		}
		report, err := runRestore(t, cluster, sourceURL)
		require.NoError(t, err)
		require.Equal(t, expected, report.Aliases)
		require.Equal(t, expected, listAliases(t, cluster))
		requireRows(t, cluster, "photos", models["a"])
	}

	// A restore moves no alias that is in use.
	requireCommand(t, cluster, "alias", "set", "second", "a")
	requireCommand(t, cluster, "collection", "drop", "b")
	for expectedWarning, flags := range map[string][]string{`it names "a" in the target`: nil, "--as has renamed": {"--as", "copy"}} {
		report, err := runRestore(t, cluster, backupURL, append(flags, "--collection", "b")...)
		require.NoError(t, err)
		require.Contains(t, strings.Join(report.Warnings, " "), expectedWarning)
	}
	require.Equal(t, map[string]string{"photos": "a", "second": "a"}, listAliases(t, cluster))
}

func TestSnapshotKeepsItsIndexAfterTheSourceLosesIt(t *testing.T) {
	c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{})
	cluster := c.cluster
	c.CreateIndex()
	c.writeRows(0, trainingRowCount+500, c.generator.FillRow)
	pinned := c.waitForNewCodebook(nil)
	requireCommand(t, cluster, "snapshot", "create", c.Name, "first")
	metadata, catalog := cluster.OpenMetadata()
	isStored := func(suffix string) bool {
		return len(listMatches(t, cluster.DataDirectory, fmt.Sprintf("objects/collections/%s/index/%016x%s", c.ID, pinned.Id, suffix))) > 0
	}
	requireRestoredIndex := func(name string) {
		requireCommand(t, cluster, "restore", "--collection", c.Name, "--snapshot", "first", "--as", name)
		harness.WaitUntil(t, "the index answers a search", func() bool {
			result, err := cluster.Client.Search(t.Context(), name, client.Query{Key: "7"})
			return err == nil && !result.Exact
		})
		state, err := catalog.Sync(t.Context())
		require.NoError(t, err)
		require.Equal(t, pinned.Id, state.Indexes[state.CollectionsByName[name].Id].Codebook.Id)
	}

	require.NoError(t, metadata.UpdateIndex(t.Context(), catalog.GetState().CollectionsByName[c.Name].Id, func(index *metapb.Index) bool {
		index.TrainingRequest = &metapb.TrainingRequest{LiveRowCount: trainingRowCount}
		return true
	}))
	c.waitForNewCodebook(pinned)
	harness.WaitUntil(t, "the replaced codebook's files are deleted", func() bool { return !isStored("") })
	requireRestoredIndex("retrained")

	requireCommand(t, cluster, "collection", "drop", c.Name)
	requireCommand(t, cluster, "collection", "undrop", c.Name)
	harness.WaitUntil(t, "the dropped collection is pruned", func() bool {
		return len(listMatches(t, cluster.DataDirectory, "objects/checkpoints/"+c.ID)) == 0
	})
	requireRestoredIndex("undropped")

	requireCommand(t, cluster, "snapshot", "delete", c.Name, "first")
	harness.WaitUntil(t, "the codebook is deleted", func() bool { return !isStored(".codebook") })
}

func TestBackupPassesTheSnapshotLimit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	name := cluster.CreateCollection(client.Collection{ShardCount: 1}).Name
	for index := range limits.MaxSnapshotCount + 1 {
		_, err := cluster.Client.CreateSnapshot(t.Context(), name, client.SnapshotOptions{Name: fmt.Sprint("backup-", index)})
		require.Equal(t, index == limits.MaxSnapshotCount, err != nil, "snapshot %d: %v", index, err)
	}
	require.Len(t, runBackup(t, cluster, "file://"+t.TempDir()).Collections, 1)
}

func TestResumeReadsOnlyWhatItCopies(t *testing.T) {
	t.Parallel()
	cluster, server := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1}), s3test.StartFaultyServer(t)
	models := createFlushedCollections(t, cluster, "a", "b")
	runBackup(t, cluster, server.URL)
	original, err := cluster.Client.DescribeCollection(t.Context(), "a")
	require.NoError(t, err)
	for name := range models {
		requireCommand(t, cluster, "collection", "drop", name)
	}
	_, err = runRestore(t, cluster, server.URL, "--collection", "a")
	require.NoError(t, err)
	_, err = runRestore(t, cluster, server.URL)
	require.ErrorContains(t, err, "pass --resume")

	var repeatedReadCount atomic.Int64
	server.SetFaults(func(request *http.Request) s3test.Fault {
		if strings.Contains(request.URL.Path, original.ID) {
			repeatedReadCount.Add(1)
		}
		return s3test.NoFault
	})
	_, err = runRestore(t, cluster, server.URL, "--resume")
	require.NoError(t, err)
	require.Zero(t, repeatedReadCount.Load())
	requireRows(t, cluster, "b", models["b"])
}

func TestNodesAndCommandsSurviveS3Faults(t *testing.T) {
	t.Parallel()
	clusterServer, backupServer := s3test.StartFaultyServer(t), s3test.StartFaultyServer(t)
	clusterServer.SetRandomFaults(0.1)
	backupServer.SetRandomFaults(0.2)
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, ObjectStore: clusterServer.URL})
	model := createFlushedCollections(t, cluster, "a")["a"]
	runBackup(t, cluster, backupServer.URL)
	requireCommand(t, cluster, "snapshot", "create", "a", "first")
	for name, flags := range map[string][]string{
		"backup": {"--from", backupServer.URL}, "direct": {"--from", backupServer.URL, "--target-store", clusterServer.URL},
		"store": {"--from", clusterServer.URL, "--snapshot", "first"}, "snapshot": {"--snapshot", "first"},
	} {
		requireCommand(t, cluster, append([]string{"restore", "--collection", "a", "--as", name}, flags...)...)
		requireRows(t, cluster, name, model)
	}
	requireCommand(t, cluster, "collection", "drop", "a")
	requireCommand(t, cluster, "collection", "undrop", "a")
	cluster.KillNodes("query")
	cluster.DeleteNodeData("query")
	cluster.StartNodes("query")
	requireRows(t, cluster, "a", model)
	requireEveryFault(t, clusterServer)
	requireEveryFault(t, backupServer)
}

func TestRecoverSurvivesS3Faults(t *testing.T) {
	t.Parallel()
	server := s3test.StartFaultyServer(t)
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ObjectStore: server.URL})
	collection, model := cluster.CreateCollection(client.Collection{Dimension: 2, LogGroupCount: 3, SealInterval: manualSealInterval}), versionModel{}
	model.insertRange(t, cluster.Client, 0, 300, 1)
	collection.Flush()
	// With log-1 down, log-0 holds every acknowledged row.
	cluster.KillNodes("log-1")
	model.insertRange(t, cluster.Client, 200, 500, 2)
	cluster.KillNodes("log-2")
	cluster.DeleteNodeData("log-1")
	require.NoError(t, cluster.LaunchNode("log-1"))
	server.SetRandomFaults(0.25)
	_, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	requireEveryFault(t, server)
	model.requireContents(t, cluster.NewClient(client.Config{}))
}

func requireEveryFault(t *testing.T, server *s3test.FaultyServer) {
	for _, fault := range []s3test.Fault{s3test.SlowDown, s3test.LostResponse, s3test.BrokenBody} {
		require.Positive(t, server.CountRequests(fault), "fault %d", fault)
	}
}
