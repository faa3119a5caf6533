package test

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/faults"
	"github.com/gunnarsen-visual/veclog/internal/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/objectstore/s3test"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// K3
func TestDeletesDuringSlowUploadsLoadsAndCompactions(t *testing.T) {
	t.Parallel()
	for name, createBucket := range map[string]func(*testing.T) string{
		"Directory": func(*testing.T) string { return "" }, "FakeS3": s3test.CreateFakeBucket, "S3Server": s3test.CreateServerBucket,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := buildEagerCompactionConfig()
			config.ObjectStore = createBucket(t)
			cluster := harness.StartCluster(t, config)
			collection := cluster.CreateCollection(client.Collection{ShardCount: 4})
			cluster.AddFaults("flush",
				faults.Rule{Point: objectstore.FaultPut, Subject: "seal-", Action: faults.Delay, Delay: 100 * time.Millisecond},
				faults.Rule{Point: objectstore.FaultPut, Subject: "compacted-", Action: faults.Delay, Delay: 700 * time.Millisecond, Probability: 0.5})
			cluster.AddFaults("query", faults.Rule{Point: objectstore.FaultGet, Action: faults.Delay, Delay: 500 * time.Millisecond, Probability: 0.3})
			background := collection.StartLoad(load.Config{KeyCount: 2000, TopK: 2001, ReaderCount: 2, MaxBatchSize: 8, DeleteFraction: 0.4})
			cluster.WaitForMetricIncrease("flush", "veclog_flush_compactions_total", 40)
			background.StopAndVerify()
			require.Positive(t, cluster.SumMetric("query", "veclog_query_handoffs_total"))
			require.Positive(t, cluster.SumMetric("flush", "veclog_flush_deleted_objects_total"))
			verifyFromObjectStore(cluster, collection)
		})
	}
}

func TestDeletedRowsAndDroppedCollectionsLeaveTheObjectStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, buildEagerCompactionConfig())
	name := cluster.CreateCollection(client.Collection{ShardCount: 1}).Name
	isStored := func(text string) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(readStoredObjects(t, cluster))), func(data string) bool { return strings.Contains(data, text) })
	}
	_, err := cluster.Client.Insert(t.Context(), name, []client.Row{
		{Key: "takedown-key", Vector: make([]float32, 8), Attributes: map[string]any{"title": "takedown-title"}},
		{Key: "retained-key", Vector: make([]float32, 8)},
	})
	require.NoError(t, err)
	harness.WaitUntil(t, "the row is stored", func() bool { return isStored("takedown-title") })

	_, err = cluster.Client.Delete(t.Context(), name, []string{"takedown-key"})
	require.NoError(t, err)
	harness.WaitUntil(t, "only the other row is stored", func() bool { return !isStored("takedown") && isStored("retained-key") })

	// One drop finds the flush nodes running, and the other finds them down.
	other := cluster.CreateCollection(client.Collection{Name: "other"})
	other.InsertKeys(0, 100)
	require.NoError(t, cluster.Client.DropCollection(t.Context(), name))
	harness.WaitUntil(t, "the first collection is removed", func() bool { return !isStored("retained-key") })
	verifyFromObjectStore(cluster, other)
	cluster.KillNodes("flush")
	require.NoError(t, cluster.Client.DropCollection(t.Context(), other.Name))
	cluster.StartNodes("flush")
	harness.WaitUntil(t, "only cluster.json and create-probe remain", func() bool { return len(listStoredObjects(t, cluster)) == 2 })
}

// G1. VECLOG_TEST_HANDOFFS=92000 runs an hour of production's handoffs.
func TestResourcesLevelOffOverManyHandoffs(t *testing.T) {
	t.Parallel()
	const shardCount, targetSegmentCount, sampleCount = 16, 8, 10
	handoffCount, err := strconv.Atoi(cmp.Or(os.Getenv("VECLOG_TEST_HANDOFFS"), "3000"))
	require.NoError(t, err)
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{
		"flush": {fmt.Sprint("--target-segment-count=", targetSegmentCount), "--gc-grace-period=200ms"},
	}})
	collection := cluster.CreateCollection(client.Collection{ShardCount: shardCount, SealInterval: 20 * time.Millisecond})
	background := collection.StartLoad(load.Config{DeleteFraction: 0.1, ReaderCount: 1})
	var databaseSizes []float64
	for sample := 1; sample <= sampleCount; sample++ {
		for cluster.SumMetric("query-0", "veclog_query_handoffs_total") < float64(sample*handoffCount/sampleCount) {
			cluster.WaitForMetricIncrease("query-0", "veclog_query_handoffs_total", 100)
			databaseSizes = append(databaseSizes, cluster.SumMetric("meta", "veclog_meta_database_bytes"))
		}
		fileCount, mappingCount := len(listStoredObjects(t, cluster)), countFileMappings(t, cluster.SelectNodes("query-0")[0])
		start := time.Now()
		if sample%5 == 0 {
			cluster.RestartNodes("flush")
			collection.Flush()
		}
		t.Logf("sample %d: %d files, %d mappings, etcd %.0f bytes, restart %s",
			sample, fileCount, mappingCount, databaseSizes[len(databaseSizes)-1], time.Since(start).Round(time.Millisecond))
		require.Less(t, fileCount, 64*shardCount)
		require.Less(t, mappingCount, 32*shardCount)
	}
	background.StopAndVerify()
	verifyFromObjectStore(cluster, collection)
}

// countFileMappings returns the number of mappings of files in the node's data directory, or 0 without /proc.
func countFileMappings(t *testing.T, node devcluster.Node) int {
	if runtime.GOOS != "linux" {
		return 0
	}
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", node.PID))
	require.NoError(t, err)
	return strings.Count(string(mappings), node.DataDirectory)
}
