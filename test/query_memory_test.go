package test

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/racetest"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// requireAnonymousMemoryBelow needs Linux, and nodes without the race detector's shadow memory.
func requireAnonymousMemoryBelow(t *testing.T, node devcluster.Node, limit uint64) {
	t.Helper()
	if runtime.GOOS != "linux" || racetest.IsEnabled() {
		return
	}
	process, err := procfs.NewProc(node.PID)
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	require.Less(t, status.RssAnon, limit, "anonymous memory of %s", node.Name)
}

func TestBoundedStallIsSearchableWithinMemoryLimit(t *testing.T) {
	t.Parallel()
	const memoryLimit, dimension, keysPerRequest = 64 << 20, 1024, 250
	keyCount := uint64(2 * memoryLimit / (4 * dimension))
	if racetest.IsEnabled() {
		keyCount /= 4
	}
	cluster := harness.StartCluster(t, devcluster.Config{QueryNodeCount: 1, ExtraFlags: map[string][]string{"query": {"--memory-limit=64MiB"}}})
	collection := cluster.CreateCollection(client.Collection{Dimension: dimension})
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Action: faults.Hang})

	for first := uint64(0); first < keyCount; first += keysPerRequest {
		collection.InsertKeys(first, first+keysPerRequest)
		require.NoError(t, collection.Session.Count(t.Context(), load.Strong))
		requireAnonymousMemoryBelow(t, cluster.SelectNodes("query")[0], memoryLimit)
	}
	require.Positive(t, cluster.SumMetric("query", spilledBytesMetric))
	background := collection.StartLoad(load.Config{KeyCount: int(keyCount), DeleteFraction: 0.2, WriterCount: 1, ReaderCount: 2})
	background.WaitForProgress()
	background.StopAndVerify()

	// A restart replays the whole backlog from the log.
	cluster.RestartNodes("query")
	harness.WaitUntil(t, "the node has replayed the log", func() bool {
		requireAnonymousMemoryBelow(t, cluster.SelectNodes("query")[0], memoryLimit)
		return cluster.SumMetric("query", "veclog_query_growing_rows") >= float64(keyCount)
	})
	require.NoError(t, collection.Session.Count(t.Context(), load.Strong))
	require.Zero(t, cluster.SumMetric("flush", "veclog_flush_seals_total"))

	cluster.ClearFaults()
	waitUntilGrowingRowsDrain(t, cluster)
	collection.VerifyHistory()
}

func TestQueryStateFollowsLiveRowsNotHistory(t *testing.T) {
	t.Parallel()
	const keyCount, rowsPerRequest = 5000, 10_000
	writeCount := 2_000_000
	if racetest.IsEnabled() {
		writeCount /= 10
	}
	cluster := harness.StartCluster(t, devcluster.Config{QueryNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 2})
	keys, rows := make([]string, keyCount), make([]client.Row, rowsPerRequest)
	for index := range rows {
		keys[index%keyCount] = strconv.Itoa(index % keyCount)
		rows[index] = client.Row{Key: keys[index%keyCount], Vector: make([]float32, collection.Dimension)}
	}
	for first := 0; first < writeCount; first += rowsPerRequest {
		for index := range rows {
			rows[index].Vector[0] = float32((first + index) / keyCount)
		}
		insertRows(t, cluster.Client, collection.Name, rows...)
	}
	collection.Flush()
	require.Len(t, getRows(t, cluster.Client, collection.Name, keys...), keyCount)
	waitUntilGrowingRowsDrain(t, cluster)
	harness.WaitUntil(t, "superseded rows are dropped", func() bool {
		return cluster.SumMetric("query", "veclog_query_superseded_rows") <= 2*keyCount
	})
	require.LessOrEqual(t, cluster.SumMetric("query", "veclog_query_index_bytes"), float64(24*keyCount))

	// A cold start indexes the stored rows and reads nothing from the log, so their number bounds its time.
	cluster.KillNodes("query")
	cluster.DeleteNodeData("query")
	cluster.StartNodes("query")
	storedRows := getRows(t, cluster.Client, collection.Name, keys...)
	require.Len(t, storedRows, keyCount)
	for _, row := range storedRows {
		require.Equal(t, float32(writeCount/keyCount-1), row.Vector[0])
	}
	require.Zero(t, cluster.SumMetric("query", "veclog_query_growing_rows"))
	require.LessOrEqual(t, cluster.SumMetric("query", "veclog_query_superseded_rows"), float64(2*keyCount))
}
