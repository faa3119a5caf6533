package test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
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
	harness.WaitUntil(t, "a flush call succeeds", func() bool {
		_, err := cluster.Client.Flush(newExpiringContext(t), "a")
		return err == nil
	})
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
	_, err := cluster.RunCommand("flush", "a")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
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
	_, err := cluster.RunCommand("flush", "a")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
