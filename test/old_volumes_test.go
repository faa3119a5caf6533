package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// copyVolumes copies the data directories of stopped nodes. The result puts the copies back, once the nodes are stopped again.
func copyVolumes(t *testing.T, cluster *harness.Cluster, targets ...string) (restoreVolumes func()) {
	directory, nodes := t.TempDir(), cluster.SelectNodes(targets...)
	for _, node := range nodes {
		require.NoError(t, os.CopyFS(filepath.Join(directory, node.Name), os.DirFS(node.DataDirectory)))
	}
	return func() {
		for _, node := range nodes {
			require.NoError(t, os.RemoveAll(node.DataDirectory))
			require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(filepath.Join(directory, node.Name))))
		}
	}
}

// insertNamedRows makes one write for each key.
func insertNamedRows(t *testing.T, c *client.Client, collection, prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
		insertRows(t, c, collection, client.Row{Key: keys[index], Vector: []float32{1, float32(index)}})
	}
	return keys
}

func startSingleShardCluster(t *testing.T) *harness.Cluster {
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, FlushNodeCount: 1, ExtraFlags: map[string][]string{
		"flush": {"--gc-grace-period", "100ms", "--target-segment-count", "2"},
	}})
	schema := client.Collection{Name: "photos", Dimension: 2, Metric: client.L2, ShardCount: 1, SealInterval: time.Hour, TombstoneRetention: time.Hour}
	_, err := cluster.Client.CreateCollection(harness.NewContext(t), schema)
	require.NoError(t, err)
	return cluster
}

func flushCollection(t *testing.T, cluster *harness.Cluster, name string) {
	_, err := cluster.Client.Flush(harness.NewContext(t), name)
	require.NoError(t, err)
}

func TestRecoveryFromOldVolumesKeepsFlushedAndLaterRows(t *testing.T) {
	t.Parallel()
	for name, counts := range map[string]struct{ seals, laterRows int }{"shorter log": {1, 2}, "longer log": {1, 5}, "compacted": {6, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startSingleShardCluster(t)
			keys := insertNamedRows(t, cluster.Client, "photos", "early", 2)
			flushCollection(t, cluster, "photos")
			cluster.KillNodes()
			restoreVolumes := copyVolumes(t, cluster)
			cluster.StartNodes()
			for index := range counts.seals {
				keys = append(keys, insertNamedRows(t, cluster.Client, "photos", fmt.Sprint("flushed", index, "-"), 3)...)
				flushCollection(t, cluster, "photos")
			}
			cluster.KillNodes()
			restoreVolumes()

			// Without a flush node, nothing compares the logs with the store.
			cluster.StartNodes("meta", "log", "query", "gateway")
			keys = append(keys, insertNamedRows(t, cluster.Client, "photos", "later", counts.laterRows)...)
			cluster.StartNodes("flush")
			requireRecoveryOfKeys(t, cluster, keys)
		})
	}
}

// requireRecoveryOfKeys requires that the cluster refuses writes and names `veclog recover`, and that the command keeps keys.
func requireRecoveryOfKeys(t *testing.T, cluster *harness.Cluster, keys []string) {
	waitForOutput(t, cluster, "run `veclog recover photos`", 1, "status")
	_, err := cluster.Client.Delete(newExpiringContext(t), "photos", []string{"absent"})
	require.Error(t, err)

	output, err := harness.RunCommand(t, "recover", "photos", "--accept-data-loss", "--object-store", cluster.GetObjectStoreURL(),
		"--meta-endpoints", strings.Join(cluster.GetMetaEndpoints(), ","))
	require.NoError(t, err, output)
	c := cluster.NewClient(client.Config{})
	keys = append(keys, insertNamedRows(t, c, "photos", "recovered", 1)...)
	require.Len(t, getRows(t, c, "photos", keys...), len(keys))
}

func TestRebuildBesideOldLogsKeepsTheirLaterRows(t *testing.T) {
	t.Parallel()
	for name, laterRowCount := range map[string]int{"shorter log": 2, "longer log": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := metaCluster{startSingleShardCluster(t), t}
			keys := insertNamedRows(t, cluster.Client, "photos", "early", 2)
			flushCollection(t, cluster.Cluster, "photos")
			cluster.KillNodes()
			restoreVolumes := copyVolumes(t, cluster.Cluster)
			cluster.StartNodes()
			keys = append(keys, insertNamedRows(t, cluster.Client, "photos", "flushed", 3)...)
			flushCollection(t, cluster.Cluster, "photos")
			cluster.KillNodes()
			restoreVolumes()
			cluster.StartNodes("meta", "log", "query", "gateway")
			keys = append(keys, insertNamedRows(t, cluster.Client, "photos", "later", laterRowCount)...)

			cluster.KillNodes()
			cluster.DeleteNodeData("meta")
			cluster.launchNodes("meta-0", "log-0", "log-1", "log-2")
			cluster.declareLost("--object-store", cluster.GetObjectStoreURL())
			cluster.StartNodes("flush", "query", "gateway")
			requireRecoveryOfKeys(t, cluster.Cluster, keys)
		})
	}
}

func TestLogNodesRefuseAnOldMetaDiskWhoseRevisionHasCaughtUp(t *testing.T) {
	t.Parallel()
	for name, laggingNodes := range map[string][]string{"all log nodes": nil, "beside a lagging one that accepts it": {"log-2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), t}
			cluster.KillNodes(append(laggingNodes, "meta")...)
			restoreVolumes := copyVolumes(t, cluster.Cluster, "meta")
			cluster.StartNodes("meta")
			if laggingNodes != nil {
				// A new collection is placed only on nodes with a lease.
				cluster.runOperation("meta-0", clientv3.OpPut("/veclog/catalog/live/log-2", ""))
			}
			unflushed := cluster.createUnflushedCollection("unflushed")
			for _, node := range cluster.SelectNodes("log-0", "log-1") {
				harness.WaitUntil(t, node.Name+" has saved the collection", func() bool {
					content, _ := os.ReadFile(filepath.Join(node.DataDirectory, "metadata-copy"))
					return bytes.Contains(content, []byte("placements/"))
				})
			}
			lostRevision := cluster.runOperation("meta-0", clientv3.OpGet(probeKey)).Get().Header.Revision
			cluster.KillNodes()
			restoreVolumes()
			cluster.StartNodes("meta")
			for range lostRevision {
				cluster.runOperation("meta-0", clientv3.OpPut(probeKey, ""))
			}
			cluster.launchNodes("log-0", "log-1", "log-2")
			cluster.waitForLogMessage("log-0", "lacks the history that this node has seen")
			harness.WaitUntil(t, "the command names the remedy", func() bool {
				_, err := cluster.runDeclareLost()
				return err != nil && strings.Contains(err.Error(), "or else with empty directories")
			})
			for _, name := range laggingNodes {
				harness.WaitUntil(t, name+" has accepted the old disk", func() bool {
					marker := cluster.runOperation("meta-0", clientv3.OpGet(metastore.HistoryMarkerPrefix+name)).Get()
					return marker.Count > 0 && marker.Kvs[0].ModRevision > lostRevision
				})
			}

			cluster.KillNodes("meta")
			cluster.DeleteNodeData("meta")
			cluster.launchNodes("meta-0")
			cluster.declareLost("--object-store", cluster.GetObjectStoreURL())
			cluster.StartNodes("flush", "query", "gateway")
			unflushed.VerifyHistory()
		})
	}
}

// copyCluster is copyVolumes for all nodes and the object store. It restarts the nodes, and so does its result.
func copyCluster(t *testing.T, cluster *harness.Cluster) (restoreCluster func()) {
	cluster.KillNodes()
	storeDirectory, storeCopy := strings.TrimPrefix(cluster.GetObjectStoreURL(), "file://"), t.TempDir()
	require.NoError(t, os.CopyFS(storeCopy, os.DirFS(storeDirectory)))
	restoreVolumes := copyVolumes(t, cluster)
	cluster.StartNodes()
	return func() {
		cluster.KillNodes()
		restoreVolumes()
		require.NoError(t, os.RemoveAll(storeDirectory))
		require.NoError(t, os.CopyFS(storeDirectory, os.DirFS(storeCopy)))
		cluster.StartNodes()
	}
}

func TestCursorIsRefusedOnlyIfARollbackHasUndoneItsWrites(t *testing.T) {
	t.Parallel()
	cluster := startSingleShardCluster(t)
	readChanges := func(cursor string) (client.ChangePage, error) {
		query := client.ChangesQuery{Cursor: cursor}
		return cluster.NewClient(client.Config{}).Changes(harness.NewContext(t), "photos", query, client.WithStrongConsistency())
	}
	insertNamedRows(t, cluster.Client, "photos", "early", 2)
	early, err := readChanges("")
	require.NoError(t, err)
	restoreCluster := copyCluster(t, cluster)
	insertNamedRows(t, cluster.Client, "photos", "undone", 2)
	undone, err := readChanges(early.NextCursor)
	require.NoError(t, err)
	require.Len(t, undone.Changes, 2)

	restoreCluster()
	_, err = readChanges(undone.NextCursor)
	require.ErrorIs(t, err, client.ErrCursorHistoryChanged, "the log is shorter")
	insertNamedRows(t, cluster.NewClient(client.Config{}), "photos", "later", 3)
	_, err = readChanges(undone.NextCursor)
	require.ErrorIs(t, err, client.ErrCursorHistoryChanged, "the log has assigned the positions again")
	require.ErrorIs(t, err, client.ErrCursorExpired)
	later, err := readChanges(early.NextCursor)
	require.NoError(t, err)
	require.Len(t, later.Changes, 3)
}

func waitForRowCount(t *testing.T, cluster *harness.Cluster, expected uint64) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint("the collection has ", expected, " rows"), func() bool {
		counted, err := cluster.Client.Count(harness.NewContext(t), "photos", client.WithoutSessionPositions())
		return err == nil && counted.RowCount == expected
	})
}

func TestMirrorFollowsNoRollbackSilently(t *testing.T) {
	t.Parallel()
	source := startSingleShardCluster(t)
	target := harness.StartCluster(t, smallClusterConfig)
	arguments := []string{"photos", "photos", "--target-address", joinAddresses(target)}
	insertNamedRows(t, source.Client, "photos", "early", 2)
	restoreSource := copyCluster(t, source)
	mirror := startMirror(t, source, arguments...)
	waitForRowCount(t, target, 2)

	restoreTarget := copyCluster(t, target)
	insertNamedRows(t, source.Client, "photos", "later", 3)
	waitForRowCount(t, target, 5)
	restoreTarget()
	waitForRowCount(t, target, 5)

	restoreSource()
	require.ErrorContains(t, mirror.waitForExit(), "has returned to an earlier state")
	insertNamedRows(t, source.NewClient(client.Config{}), "photos", "new", 4)
	arguments = append(arguments, "--until-caught-up")
	require.ErrorContains(t, startMirror(t, source, arguments...).waitForExit(), "has returned to an earlier state")
	waitForRowCount(t, target, 5)
	runOnFirstGateway(t, target, "collection", "demote", "photos")
	require.NoError(t, startMirror(t, source, arguments...).waitForExit())
	waitForRowCount(t, target, 6)
}

func TestRestartedMirrorDetectsARollbackOfItsTarget(t *testing.T) {
	t.Parallel()
	source := startSingleShardCluster(t)
	target := harness.StartCluster(t, smallClusterConfig)
	arguments := []string{"photos", "photos", "--target-address", joinAddresses(target), "--until-caught-up"}
	insertNamedRows(t, source.Client, "photos", "early", 2)
	require.NoError(t, startMirror(t, source, arguments...).waitForExit())
	restoreTarget := copyCluster(t, target)
	insertNamedRows(t, source.Client, "photos", "later", 3)
	require.NoError(t, startMirror(t, source, arguments...).waitForExit())

	// A mirror stores its last checkpoint again while it waits for the query nodes of the restored target.
	meta := metaCluster{target, t}
	checkpoints := meta.runOperation("meta-0", clientv3.OpGet("/veclog/mirror-checkpoints/", clientv3.WithPrefix())).Get().Kvs
	require.Len(t, checkpoints, 1)
	restoreTarget()
	meta.runOperation("meta-0", clientv3.OpPut(string(checkpoints[0].Key), string(checkpoints[0].Value)))
	require.NoError(t, startMirror(t, source, arguments...).waitForExit())
	waitForRowCount(t, target, 5)
}

func TestSnapshotThatOldVolumesLackStaysInTheStore(t *testing.T) {
	t.Parallel()
	cluster := startSingleShardCluster(t)
	createSnapshot := func(name string) {
		insertNamedRows(t, cluster.Client, "photos", name, 1)
		runOnFirstGateway(t, cluster, "snapshot", "create", "photos", name)
	}
	hasDocument := func(name string) bool {
		paths, err := filepath.Glob(strings.TrimPrefix(cluster.GetObjectStoreURL(), "file://") + "/snapshots/photos." + name + ".*")
		require.NoError(t, err)
		return len(paths) > 0
	}
	// A pass visits the documents in the order of their names.
	createSnapshot("second")
	cluster.KillNodes()
	restoreVolumes := copyVolumes(t, cluster)
	cluster.StartNodes()
	createSnapshot("first")
	cluster.KillNodes()
	restoreVolumes()
	cluster.StartNodes()
	runOnFirstGateway(t, cluster, "snapshot", "delete", "photos", "second")
	harness.WaitUntil(t, "the deleted snapshot has left the store", func() bool { return !hasDocument("second") })
	require.True(t, hasDocument("first"))
}
