package test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// loseLastWriteOnAllLogNodes restarts the log nodes without lastAcknowledgedKey. They must have had no meta nodes since that write.
func loseLastWriteOnAllLogNodes(t *testing.T, cluster *harness.Cluster) {
	for _, node := range cluster.SelectNodes("log") {
		harness.WaitUntil(t, node.Name+" has written the row", func() bool {
			content, err := os.ReadFile(filepath.Join(node.DataDirectory, "wal", "0000000001.wal"))
			require.NoError(t, err)
			return bytes.Contains(content, []byte(lastAcknowledgedKey))
		})
	}
	cluster.KillNodes("log")
	cluster.ClearFaults("meta")
	for _, node := range cluster.SelectNodes("log") {
		corruptLastWrite(t, node)
	}
	cluster.StartNodes("log")
}

// All three log disks lose an acknowledged write, which is outside the fault model, so its position is assigned again.
// The consumers that hold the lost write must not skip its successor.
func TestConsumersDiscardRowsWhosePositionsAreAssignedAgain(t *testing.T) {
	cluster, collection, _ := startVerificationCluster(t)
	collection.Flush()
	cluster.BlockTraffic("log", "meta")
	insertRows(t, cluster.Client, "test", client.Row{Key: lastAcknowledgedKey, Vector: make([]float32, 8)})
	require.Len(t, getRows(t, cluster.Client, "test", lastAcknowledgedKey), 1)
	harness.WaitUntil(t, "a flush node has buffered the row", func() bool { return cluster.SumMetric("flush", "veclog_flush_buffer_bytes") > 0 })
	loseLastWriteOnAllLogNodes(t, cluster)

	insertRows(t, cluster.Client, "test", client.Row{Key: "later-row", Vector: make([]float32, 8)})
	requireOnlyLaterRow := func() {
		rows := getRows(t, cluster.Client, "test", lastAcknowledgedKey, "later-row")
		require.Len(t, rows, 1)
		require.Equal(t, "later-row", rows[0].Key)
	}
	harness.WaitUntil(t, "the query nodes have discarded the lost row", func() bool {
		return cluster.SumMetric("query", "veclog_query_diverged_shards_total") == 2
	})
	requireOnlyLaterRow()
	collection.Flush()
	cluster.KillNodes("query")
	cluster.DeleteNodeData("query")
	cluster.StartNodes("query")
	requireOnlyLaterRow()
}

// All three log disks lose flushed writes, which is outside the fault model.
func TestRecoverRepairsALogThatEndsBeforeItsCheckpoint(t *testing.T) {
	cluster, collection, _ := startVerificationCluster(t)
	cluster.BlockTraffic("log", "meta")
	insertRows(t, cluster.Client, "test", client.Row{Key: lastAcknowledgedKey, Vector: make([]float32, 8)})
	collection.Flush()
	loseLastWriteOnAllLogNodes(t, cluster)

	waitForProblems(t, cluster, "^critical log-.: .*log ends before the shard's checkpoint.*`veclog recover`")
	output, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	require.Contains(t, output, "Recovered collection")
	session := cluster.NewClient(client.Config{})
	insertRows(t, session, "test", client.Row{Key: "later-row", Vector: make([]float32, 8)})
	require.Len(t, getRows(t, session, "test", lastAcknowledgedKey, "later-row"), 2)
}
