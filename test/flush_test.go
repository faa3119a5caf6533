package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// readSeals returns the key and position of every row in the seal objects of a shard, in name order.
// It uses a plain Arrow reader, not the server's.
func readSeals(t *testing.T, cluster *harness.Cluster, collection *harness.Collection, shardIndex int) (keys []string, positions []uint64) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(cluster.DataDirectory, "objects", "collections", collection.ID, fmt.Sprintf("%04d", shardIndex), "seal-*.arrow"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		reader, err := ipc.NewMappedFileReader(content)
		require.NoError(t, err)
		for batchIndex := range reader.NumRecords() {
			batch, err := reader.RecordBatch(batchIndex)
			require.NoError(t, err)
			for row := range int(batch.NumRows()) {
				keys = append(keys, strings.Clone(batch.Column(batch.Schema().FieldIndices("key")[0]).(*array.String).Value(row)))
				positions = append(positions, batch.Column(batch.Schema().FieldIndices("position")[0]).(*array.Uint64).Value(row))
			}
		}
	}
	return keys, positions
}

func TestFlushReturnsOnlyOnceRowsAreInObjectStorage(t *testing.T) {
	t.Parallel()
	const keyCount = 1000
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{SealInterval: manualSealInterval})
	collection.InsertKeys(0, keyCount)

	cluster.AddFaults("flush", faults.Rule{Point: "objectstore.put", Subject: "/0003/", Action: faults.Fail})
	requireBlockedCall(t, cluster, func(ctx context.Context) error {
		_, err := cluster.Client.Flush(ctx, collection.Name)
		return err
	})
	cluster.ClearFaults()
	collection.Flush()
	cluster.KillNodes()

	var sealedKeys []string
	for shardIndex := range collection.ShardCount {
		keys, _ := readSeals(t, cluster, collection, shardIndex)
		sealedKeys = append(sealedKeys, keys...)
	}
	require.ElementsMatch(t, collection.Session.FormatKeys(load.ListKeys(0, keyCount)), sealedKeys)

	cluster.DeleteNodeData("query", "flush")
	cluster.StartNodes("meta", "log", "query", "gateway")
	collection.VerifyHistory()
	var checkpointSum uint64
	for _, shard := range collection.ListShards() {
		checkpointSum += shard.Checkpoint
	}
	require.EqualValues(t, keyCount, checkpointSum)
}

func TestFlushNodeCrashSealsEachPositionOnce(t *testing.T) {
	t.Parallel()
	const flushedRowCount, bufferedRowCount, laterRowCount = 500, 4700, 300
	const crashPosition, finalPosition = flushedRowCount + bufferedRowCount, flushedRowCount + bufferedRowCount + laterRowCount
	for point, expectedUploadCount := range map[string]float64{
		"flush.before_upload": bufferedRowCount + laterRowCount,
		"flush.before_commit": laterRowCount,
		"flush.after_commit":  laterRowCount,
	} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Config{FlushNodeCount: 1})
			collection := cluster.CreateCollection(client.Collection{ShardCount: 1, SealInterval: manualSealInterval})
			collection.InsertKeys(0, flushedRowCount)
			collection.Flush()
			// The flush call can return before the flush node has passed its last fault point.
			harness.WaitUntil(t, "the first seal ends", func() bool { return cluster.SumMetric("flush", "veclog_flush_seals_total") == 1 })
			// One shard receives this many rows in 30 s at 40,000 rows/s over 256 shards.
			collection.InsertKeys(flushedRowCount, crashPosition)

			cluster.AddFaults("flush-0", faults.Rule{Point: point, Action: faults.Crash})
			harness.WaitUntil(t, "a flush call reaches "+point, func() bool {
				_, err := cluster.Client.Flush(newExpiringContext(t), collection.Name)
				require.True(t, err != nil || point == "flush.after_commit", "the flush call succeeded without a commit")
				return !cluster.SelectNodes("flush-0")[0].Running
			})
			cluster.WaitForCrash("flush-0")

			// The later rows make the successor's own seal differ from the one that was interrupted.
			collection.InsertKeys(crashPosition, finalPosition)
			successor, err := cluster.AddNode(harness.NewContext(t), "flush")
			require.NoError(t, err)
			collection.Flush()

			require.Equal(t, expectedUploadCount, cluster.SumMetric(successor.Name, "veclog_flush_uploaded_rows_total"))
			_, positions := readSeals(t, cluster, collection, 0)
			require.Equal(t, load.ListKeys(1, finalPosition+1), positions)
			cluster.KillNodes("query")
			cluster.DeleteNodeData("query")
			cluster.StartNodes("query")
			collection.VerifyHistory()
		})
	}
}

func TestLoneDeleteAdvancesCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1, SealInterval: time.Second})
	for index, write := range []func(first, end uint64){collection.DeleteKeys, collection.InsertKeys, collection.DeleteKeys} {
		write(0, 1)
		collection.WaitUntilSealed()
		require.EqualValues(t, index+1, collection.ListShards()[0].Checkpoint)
	}
	cluster.RestartNodes("query")
	collection.VerifyHistory()
}
