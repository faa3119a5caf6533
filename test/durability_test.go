package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// manualSealInterval is long enough that only a flush call seals.
const manualSealInterval = time.Hour

// sparseLoad rarely rewrites a key, so that a later write does not hide a lost one.
var sparseLoad = load.Config{KeyCount: 20_000, DeleteFraction: 0.1, ReaderCount: 2}

func TestAcknowledgedRowsSurviveKillOfAllQueryAndFlushNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	unsealed := cluster.CreateCollection(client.Collection{Name: "unsealed", SealInterval: manualSealInterval})
	unsealed.InsertKeys(0, 1000)
	// Only the log knows that these sealed rows are replaced or deleted.
	partlySealed := cluster.CreateCollection(client.Collection{Name: "partly-sealed", SealInterval: manualSealInterval})
	partlySealed.InsertKeys(0, 1000)
	partlySealed.Flush()
	partlySealed.InsertKeys(800, 1200)
	partlySealed.DeleteKeys(0, 100)
	collection := cluster.CreateCollection(client.Collection{})
	background := collection.StartLoad(sparseLoad)
	// The writers of a load with readers read their rows back, so they block while no query node runs.
	// This load has its own keys, so that it cannot hide a lost write of the other.
	writesOnly := collection.StartLoad(load.Config{
		Seed: 1, FirstKey: uint64(sparseLoad.KeyCount), KeyCount: sparseLoad.KeyCount, DeleteFraction: sparseLoad.DeleteFraction, ReaderCount: -1,
	})
	background.WaitForProgress()
	cluster.WaitForMetricIncrease("flush", "veclog_flush_seals_total", 16)

	cluster.KillNodes("query", "flush")
	cluster.DeleteNodeData("query", "flush")
	unsealed.InsertKeys(900, 1500)
	unsealed.DeleteKeys(0, 100)
	writesOnly.WaitForWrites(1000)
	// No later write can hide the loss of one that was acknowledged during the outage.
	writesOnly.Stop()

	cluster.StartNodes()
	background.WaitForProgress()
	writesOnly.StopAndVerify()
	background.StopAndVerify()
	partlySealed.VerifyHistory()
	unsealed.VerifyHistory()
	for _, shard := range unsealed.ListShards() {
		require.Zero(t, shard.Checkpoint, "the rows of shard %d must have come from the log alone", shard.Index)
	}

	// The query nodes replayed the log themselves, so the checks above would pass even if a flush node had lost rows.
	collections := []*harness.Collection{unsealed, partlySealed, collection}
	for _, collection := range collections {
		collection.Flush()
	}
	cluster.KillNodes("query", "flush")
	cluster.DeleteNodeData("query", "flush")
	cluster.StartNodes()
	for _, collection := range collections {
		collection.VerifyHistory()
	}
}

func TestAcknowledgedRowsSurviveKillOfEachLogNode(t *testing.T) {
	t.Parallel()
	for name, logGroupCount := range map[string]int{"group_per_shard": 8, "shared_groups": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Config{})
			background := cluster.CreateCollection(client.Collection{LogGroupCount: logGroupCount}).StartLoad(sparseLoad)
			for _, node := range cluster.SelectNodes("log") {
				background.WaitForProgress()
				cluster.KillNodes(node.Name)
				background.WaitForProgress()
				cluster.StartNodes(node.Name)
			}
			background.WaitForProgress()
			background.StopAndVerify()
		})
	}
}

func TestAcknowledgedRowsSurviveKillOfWholeCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	sealing := cluster.CreateCollection(client.Collection{LogGroupCount: 3}).StartLoad(sparseLoad)
	unsealed := cluster.CreateCollection(client.Collection{Name: "unsealed", SealInterval: manualSealInterval}).StartLoad(sparseLoad)
	for restartCount := range 3 {
		if restartCount > 0 {
			cluster.RestartNodes()
		}
		sealing.WaitForProgress()
		unsealed.WaitForProgress()
		cluster.WaitForMetricIncrease("flush", "veclog_flush_seals_total", 16)
	}
	sealing.StopAndVerify()
	unsealed.StopAndVerify()
}

// SIGKILL leaves the page cache intact, so the tests above would pass without any fsync.
func TestAcknowledgementRequiresSyncOnMajority(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{})
	collection.InsertKeys(0, 100)
	for _, name := range []string{"log-0", "log-1"} {
		cluster.AddFaults(name, faults.Rule{Point: "wal.sync", Action: faults.Hang})
	}
	requireBlockedCall(t, cluster, func(ctx context.Context) error {
		result, err := collection.Session.Insert(ctx, load.ListKeys(50, 150))
		require.Zero(t, result.AcknowledgedRowCount)
		return err
	})

	cluster.ClearFaults()
	collection.InsertKeys(100, 200)
	collection.VerifyHistory()
}
