package test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestRestoreCompletesWhileOneFlushNodeCannotList(t *testing.T) {
	t.Parallel()
	for _, action := range []faults.Action{faults.Fail, faults.Hang} {
		t.Run(fmt.Sprint(action), func(t *testing.T) {
			t.Parallel()
			cluster, backupURL := startSmallCluster(t), "file://"+t.TempDir()
			model := createFlushedCollections(t, cluster, "a")["a"]
			runBackup(t, cluster, backupURL)
			cluster.AddFaults("flush-0", faults.Rule{Point: objectstore.FaultList, Action: action})
			// The gateway selects a random flush node for each restore.
			for range 6 {
				requireRestoredRows(t, cluster, backupURL, "a", model)
			}
		})
	}
}

func TestFlushNodeWithoutLogLinksLosesItsShards(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	model := createFlushedCollections(t, cluster, "a")["a"]
	cluster.PartitionNodes("flush-0", "log")
	sendRandomWrites(t, cluster, "a", rand.New(rand.NewPCG(1, 2)), model)
	waitUntilFlushSucceeds(t, cluster, "a")
	// The gateway selects a random flush node for each snapshot, which needs the log's heads.
	for index := range 6 {
		requireCommand(t, cluster, "snapshot", "create", "a", fmt.Sprint("manual-", index))
	}
	requireCommand(t, cluster, "collection", "drop", "a")
	requireCommand(t, cluster, "collection", "undrop", "a")
	requireRows(t, cluster, "a", model)
}

func TestFlushNodeWhoseUploadsHangOnlyForSegmentKeysLosesItsShards(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	model := createFlushedCollections(t, cluster, "a")["a"]
	cluster.AddFaults("flush-0", faults.Rule{Point: objectstore.FaultPut, Subject: ".arrow", Action: faults.Hang})
	sendRandomWrites(t, cluster, "a", rand.New(rand.NewPCG(1, 2)), model)
	waitUntilFlushSucceeds(t, cluster, "a")
	requireRows(t, cluster, "a", model)
	cluster.ClearFaults("flush-0")
	waitForProblems(t, cluster, "warning flush-0: .*gets no shards")
}

func TestFlushNodeThatReachesOnlyAnIsolatedLogNodeLosesItsShards(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 3})
	model := createFlushedCollections(t, cluster, "a")["a"]
	for _, name := range []string{"log-1", "log-2"} {
		cluster.PartitionNodes("flush-0", name)
		cluster.PartitionNodes("log-0", name)
	}
	sendRandomWrites(t, cluster, "a", rand.New(rand.NewPCG(1, 2)), model)
	waitUntilFlushSucceeds(t, cluster, "a")
	requireRows(t, cluster, "a", model)
}

func TestFlushNodeThatCannotStoreASchemaLosesItsShards(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	for _, point := range []string{objectstore.FaultPut, objectstore.FaultGet} {
		cluster.AddFaults("flush-0", faults.Rule{Point: point, Subject: "collections/", Action: faults.Fail})
	}
	collection := cluster.CreateCollection(client.Collection{ShardCount: 4})
	collection.InsertKeys(0, 100)
	waitUntilFlushSucceeds(t, cluster, collection.Name)
}

func TestHungDataDirectoryIsReportedAndMovesFlushShards(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	collection := cluster.CreateCollection(client.Collection{ShardCount: 4})
	names := []string{"flush-0", "query-0"}
	for _, name := range names {
		cluster.AddFaults(name, faults.Rule{Point: node.FaultDiskProbe, Action: faults.Hang})
	}
	waitForProblems(t, cluster, "(flush|query)-0 has a slow or hung disk", "(flush|query)-0 has a slow or hung disk")
	for _, name := range names {
		require.False(t, isNodeReady(t, cluster, name), name)
	}
	ownsShards := func() bool {
		shards, err := cluster.Client.ListShards(newExpiringContext(t), collection.Name)
		require.NoError(t, err)
		return slices.ContainsFunc(shards, func(shard client.Shard) bool { return shard.FlushNode == "flush-0" })
	}
	harness.WaitUntil(t, "flush-0 owns no shard", func() bool { return !ownsShards() })
	for _, name := range names {
		cluster.ClearFaults(name)
	}
	harness.WaitUntil(t, "flush-0 owns shards again", ownsShards)
	waitForProblems(t, cluster)
}

func waitUntilFlushSucceeds(t *testing.T, cluster *harness.Cluster, collectionName string) {
	t.Helper()
	harness.WaitUntil(t, "a flush call succeeds", func() bool {
		_, err := cluster.Client.Flush(newExpiringContext(t), collectionName)
		return err == nil
	})
}
