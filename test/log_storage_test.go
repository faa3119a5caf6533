package test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func startClusterWithSmallWALFiles(t *testing.T, fileSize string) *harness.Cluster {
	return harness.StartCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"log": {"--wal-file-size", fileSize, "--retention-time", "500ms"}}})
}

// waitForWALSize waits until the WAL files of every log node total at most maxSize bytes.
func waitForWALSize(t *testing.T, cluster *harness.Cluster, maxSize int64) {
	t.Helper()
	for _, node := range cluster.SelectNodes("log") {
		harness.WaitUntil(t, fmt.Sprintf("the WAL of %s shrinks to %d bytes", node.Name, maxSize), func() bool {
			paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "wal", "*.wal"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			var size int64
			for _, path := range paths {
				if info, err := os.Stat(path); err == nil {
					size += info.Size()
				}
			}
			return size <= maxSize
		})
	}
}

func TestIdleAndStuckShardsPinNoWALFile(t *testing.T) {
	t.Parallel()
	const shardCount, dimension, hotBytes, maxWALSize = 256, 1024, 40 << 20, 12 << 20
	cluster := startClusterWithSmallWALFiles(t, "1MiB")
	collection := cluster.CreateCollection(client.Collection{ShardCount: shardCount, Dimension: dimension, SealInterval: time.Second})
	// Its seal interval keeps these rows in the log, and only there, until the test ends.
	unsealed := cluster.CreateCollection(client.Collection{Name: "unsealed", SealInterval: time.Hour})
	unsealed.InsertKeys(0, 500)
	rows := make([]client.Row, shardCount)
	for index := range 100 * shardCount {
		key := fmt.Sprint(index)
		rows[xxhash.Sum64String(key)%shardCount].Key = key
	}
	for index := range rows {
		// The log would store 16-bit values in half the bytes.
		rows[index].Vector = slices.Repeat([]float32{float32(index) + 0.1}, dimension)
	}
	insertRows(t, cluster.Client, collection.Name, rows...)
	loadHotShard := func() {
		for range hotBytes / (250 * 4 * dimension) {
			insertRows(t, cluster.Client, collection.Name, slices.Repeat(rows[:1], 250)...)
		}
	}

	loadHotShard()
	waitForWALSize(t, cluster, maxWALSize)

	cluster.AddFaults("flush", faults.Rule{Point: "objectstore.put", Action: faults.Hang})
	loadHotShard()
	require.Greater(t, cluster.SumMetric("log", "veclog_log_disk_bytes"), float64(2*hotBytes))
	cluster.RestartNodes("log", "flush", "query")
	waitForWALSize(t, cluster, maxWALSize)

	cluster.RestartNodes("log", "query")
	unsealed.VerifyHistory()
	for _, row := range rows {
		require.Equal(t, []client.Row{row}, getRows(t, cluster.Client, collection.Name, row.Key))
	}
}

// Set VECLOG_TEST_KILL_COUNT for a longer run.
func TestLogNodesRestartAfterRandomKills(t *testing.T) {
	t.Parallel()
	killCount, err := strconv.Atoi(cmp.Or(os.Getenv("VECLOG_TEST_KILL_COUNT"), "100"))
	require.NoError(t, err)
	cluster := startClusterWithSmallWALFiles(t, "64KiB")
	background := cluster.CreateCollection(client.Collection{}).StartLoad(load.Config{DeleteFraction: 0.1})
	random := rand.New(rand.NewPCG(1, 0))
	for round := 0; killCount > 0; round++ {
		if round%5 == 0 {
			background.WaitForWrites(100)
		}
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		var names []string
		for _, index := range random.Perm(3)[:1+random.IntN(3)] {
			names = append(names, fmt.Sprint("log-", index))
		}
		cluster.RestartNodes(names...)
		killCount -= len(names)
	}
	background.WaitForProgress()
	background.StopAndVerify()
}

func TestLogNodeExitsOnDiskErrorAndRestarts(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithSmallWALFiles(t, "64KiB")
	// Without seals no file is released, so the log needs new files.
	background := cluster.CreateCollection(client.Collection{Dimension: 512, SealInterval: time.Hour}).StartLoad(load.Config{})
	for index, rule := range []faults.Rule{
		{Point: wal.FaultPointSync, Action: faults.Fail},
		{Point: wal.FaultPointWrite, Action: faults.NoSpace},
		{Point: wal.FaultPointAllocate, Action: faults.NoSpace},
	} {
		name := fmt.Sprint("log-", index)
		cluster.AddFaults(name, rule)
		cluster.WaitForCrash(name)
		background.WaitForProgress()
		cluster.StartNodes(name)
		background.WaitForProgress()
	}
	background.StopAndVerify()
}
