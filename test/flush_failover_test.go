package test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// buildEagerCompactionConfig makes a cluster merge, purge and collect garbage all the time.
func buildEagerCompactionConfig() devcluster.Config {
	return devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{
		"flush": {"--target-segment-count=3", "--purge-delay=1s", "--gc-grace-period=0s"},
	}}
}

func waitForFlushOwnership(t *testing.T, collection *harness.Collection, nodeName string, expected bool) {
	t.Helper()
	harness.WaitUntil(t, "the shards of "+nodeName+" have moved", func() bool {
		return expected == slices.ContainsFunc(collection.ListShards(), func(shard client.Shard) bool { return shard.FlushNode == nodeName })
	})
}

// verifyFromObjectStore flushes, then checks every key on nodes that have lost their memory and caches.
func verifyFromObjectStore(cluster *harness.Cluster, collection *harness.Collection) {
	collection.Flush()
	cluster.KillNodes("query", "flush")
	cluster.DeleteNodeData("query", "flush")
	cluster.StartNodes("query", "flush")
	collection.VerifyHistory()
}

// readStoredObjects returns the content of every file in a cluster's directory store, by path.
func readStoredObjects(t *testing.T, cluster *harness.Cluster) map[string]string {
	t.Helper()
	objects := map[string]string{}
	for _, path := range listStoredObjects(t, cluster) {
		if data, err := os.ReadFile(path); !os.IsNotExist(err) {
			require.NoError(t, err)
			objects[path] = string(data)
		}
	}
	return objects
}

func listStoredObjects(t *testing.T, cluster *harness.Cluster) (paths []string) {
	t.Helper()
	require.NoError(t, filepath.WalkDir(filepath.Join(cluster.DataDirectory, "objects"), func(path string, entry fs.DirEntry, err error) error {
		if os.IsNotExist(err) {
			return nil
		} else if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	require.NotEmpty(t, paths)
	return paths
}

func TestFailedUploadsWhileShardsMove(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, buildEagerCompactionConfig())
	collection := cluster.CreateCollection(client.Collection{})
	failSeals := faults.Rule{Point: objectstore.FaultPut, Subject: "seal-", Action: faults.Fail}
	cluster.AddFaults("flush-0", faults.Rule{Point: objectstore.FaultAfterPut, Subject: "seal-", Action: faults.Fail},
		faults.Rule{Point: objectstore.FaultGet, Action: faults.Fail})
	cluster.AddFaults("flush-1", failSeals)
	collection.InsertKeys(0, 1000)
	requireFlushTimeout := func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cluster.Client.Flush(ctx, collection.Name)
		require.Error(t, err)
	}
	requireFlushTimeout()
	cluster.WaitForMetricIncrease("flush-0", "veclog_flush_uploaded_rows_total", 1000)
	before := collection.ListShards()
	for _, shard := range before {
		require.Zero(t, shard.Checkpoint, "shard %d", shard.Index)
	}

	// flush-1 cannot upload, so it can commit only the seals that flush-0 stored without knowing.
	cluster.KillNodes("flush-0")
	harness.WaitUntil(t, "flush-1 commits an adopted seal", func() bool { return cluster.SumMetric("flush-1", "veclog_flush_seals_total") > 0 })
	requireFlushTimeout()
	for index, shard := range collection.ListShards() {
		if before[index].FlushNode == "flush-1" {
			require.Zero(t, shard.Checkpoint, "shard %d", index)
		}
	}

	cluster.ClearFaults()
	cluster.StartNodes("flush-0")
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Action: faults.Fail, Probability: 0.3},
		faults.Rule{Point: objectstore.FaultAfterPut, Action: faults.Fail, Probability: 0.5})
	background := collection.StartLoad(load.Config{DeleteFraction: 0.1})
	background.WaitForProgress()
	cluster.KillNodes("flush-1")
	background.WaitForProgress()
	background.StopAndVerify()
	verifyFromObjectStore(cluster, collection)
}

func TestPausedFlushOwnerResumesAfterTakeover(t *testing.T) {
	t.Parallel()
	for _, point := range []string{objectstore.FaultPut, shardowner.FaultBeforeCommit, objectstore.FaultList} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, buildEagerCompactionConfig())
			collection := cluster.CreateCollection(client.Collection{})
			background := collection.StartLoad(load.Config{DeleteFraction: 0.1})
			cluster.WaitForMetricIncrease("flush-0", "veclog_flush_deleted_objects_total", 10)
			// The old owner's operations wait at the point, and proceed the moment that it resumes.
			cluster.AddFaults("flush-0", faults.Rule{Point: point, Action: faults.Delay, Delay: 2 * time.Second})
			cluster.WaitForMetricIncrease("flush-1", "veclog_flush_seals_total", 8)
			cluster.PauseNodes("flush-0")
			waitForFlushOwnership(t, collection, "flush-0", false)
			collection.Flush()
			cluster.WaitForMetricIncrease("flush-1", "veclog_flush_compactions_total", 16)

			previous := collection.ListShards()
			cluster.ResumeNodes("flush-0")
			for range 20 {
				current := collection.ListShards()
				for index := range current {
					require.GreaterOrEqual(t, current[index].Checkpoint, previous[index].Checkpoint, "shard %d", index)
				}
				previous = current
				background.WaitForWrites(50)
			}
			cluster.ClearFaults()
			background.StopAndVerify()
			verifyFromObjectStore(cluster, collection)
		})
	}
}

func TestReplayOfABacklogLargerThanTheBufferLimit(t *testing.T) {
	t.Parallel()
	const bufferLimit, dimension, rowCount = 1 << 20, 64, 40_000
	cluster := harness.StartCluster(t, devcluster.Config{
		MetaNodeCount: 1, FlushNodeCount: 1, ExtraFlags: map[string][]string{"flush": {"--buffer-limit=1MiB"}},
	})
	collection := cluster.CreateCollection(client.Collection{Dimension: dimension, SealInterval: time.Hour})
	collection.InsertKeys(0, 1)
	collection.Flush()
	cluster.KillNodes("flush")
	collection.InsertKeys(1, rowCount)
	cluster.PauseNodes("log")
	cluster.StartNodes("flush")
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: "seal-", Action: faults.Delay, Delay: 100 * time.Millisecond})
	cluster.ResumeNodes("log")

	// Neither age nor a flush call causes a seal, so only the limit can advance the checkpoints.
	harness.WaitUntil(t, "the unsealed rows fit in the buffer limit", func() bool {
		require.Less(t, cluster.SumMetric("flush", "veclog_flush_buffer_bytes"), 1.25*bufferLimit)
		unsealedRowCount := uint64(rowCount)
		for _, shard := range collection.ListShards() {
			unsealedRowCount -= shard.Checkpoint
		}
		return unsealedRowCount*4*dimension <= bufferLimit
	})
	require.Positive(t, cluster.SumMetric("flush", "veclog_flush_read_pauses_total"))
	verifyFromObjectStore(cluster, collection)
}

func TestFlushNodeSealsItsBuffersOnSIGTERM(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{
		MetaNodeCount: 1, FlushNodeCount: 1, ExtraFlags: map[string][]string{"flush": {"--handover-timeout=1m"}},
	})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1, SealInterval: time.Hour})
	collection.InsertKeys(0, 100)
	harness.WaitUntil(t, "the record is buffered", func() bool { return cluster.SumMetric("flush", "veclog_flush_buffer_bytes") > 0 })
	cluster.StopNodes("flush")
	collection.WaitUntilSealed()
}

func TestUsedObjectStoreIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{})
	collection.InsertKeys(0, 500)
	collection.Flush()
	cluster.StopNodes("flush")
	expected := readStoredObjects(t, cluster)

	// A cluster whose metadata was emptied is bootstrapped again, and so is a second cluster too.
	_, err := harness.RunCommand(t, "dev", "--data-dir", t.TempDir(), "--object-store", cluster.GetObjectStoreURL(),
		"--meta-nodes=1", "--http-address=127.0.0.1:0", "--grpc-address=127.0.0.1:0")
	require.ErrorContains(t, err, "belongs to cluster")

	_, err = harness.RunCommand(t, "node", "flush", "--name=misconfigured", "--data-dir", t.TempDir(),
		"--meta-endpoints", cluster.GetMetaEndpoints()[0], "--object-store", "file://"+t.TempDir())
	require.ErrorContains(t, err, "all nodes must share one object store")

	require.Equal(t, expected, readStoredObjects(t, cluster))
	cluster.StartNodes("flush")
	verifyFromObjectStore(cluster, collection)
}

func TestFlushNodeWithoutStorageLosesItsShardsUntilItRecovers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{"meta": {"--replacement-delay=2s"}}})
	collection := cluster.CreateCollection(client.Collection{SealInterval: time.Second})
	cluster.AddFaults("flush-0", faults.Rule{Point: "objectstore.", Action: faults.Fail})
	collection.InsertKeys(0, 1000)
	collection.Flush()
	waitForFlushOwnership(t, collection, "flush-0", false)

	cluster.ClearFaults("flush-0")
	waitForFlushOwnership(t, collection, "flush-0", true)
	collection.InsertKeys(500, 1500)
	verifyFromObjectStore(cluster, collection)
}

func TestFlushNodeWithAFullSpoolDiskLosesItsShardsUntilItRecovers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{
		MetaNodeCount: 1, ObjectStore: s3test.CreateFakeBucket(t), ExtraFlags: map[string][]string{"meta": {"--replacement-delay=2s"}},
	})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2048, ShardCount: 2, SealInterval: manualSealInterval})
	cluster.AddFaults("flush-0", faults.Rule{Point: objectstore.FaultSpool, Action: faults.NoSpace})
	// Each seal exceeds what a spool keeps in memory.
	collection.InsertKeys(0, 500)
	collection.Flush()
	waitForFlushOwnership(t, collection, "flush-0", false)
	cluster.WaitForMetricIncrease("flush-0", "veclog_flush_failures_total", 2)
	waitForFlushOwnership(t, collection, "flush-0", false)

	cluster.ClearFaults("flush-0")
	waitForFlushOwnership(t, collection, "flush-0", true)
	collection.InsertKeys(0, 500)
	verifyFromObjectStore(cluster, collection)
}
