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
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestDeletesDuringSlowUploadsLoadsAndCompactions(t *testing.T) {
	t.Parallel()
	for name, createBucket := range map[string]func(testing.TB) string{
		"Directory": func(testing.TB) string { return "" }, "FakeS3": s3test.CreateFakeBucket, "S3Server": s3test.CreateServerBucket,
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
	require.NoError(t, cluster.Client.PurgeCollection(t.Context(), name, ""))
	harness.WaitUntil(t, "the first collection is removed", func() bool { return !isStored("retained-key") })
	verifyFromObjectStore(cluster, other)
	cluster.KillNodes("flush")
	require.NoError(t, cluster.Client.PurgeCollection(t.Context(), other.Name, ""))
	cluster.StartNodes("flush")
	harness.WaitUntil(t, "only cluster.json, create-probe, aliases-recorded.json, an empty catalog and empty aliases remain", func() bool {
		return len(listStoredObjects(t, cluster)) == 5 && isStored(`"collections": []`) && isStored(`"aliases": {}`)
	})
}

// VECLOG_TEST_HANDOFFS=92000 runs an hour of production's handoffs.
func TestResourcesLevelOffOverManyHandoffs(t *testing.T) {
	t.Parallel()
	const shardCount, targetSegmentCount, sampleCount = 16, 8, 4
	// etcd keeps up to two minutes of history.
	const etcdHistoryPeriod = 2 * time.Minute
	handoffCount, err := strconv.Atoi(cmp.Or(os.Getenv("VECLOG_TEST_HANDOFFS"), "3000"))
	require.NoError(t, err)
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{
		"flush": {fmt.Sprint("--target-segment-count=", targetSegmentCount), "--gc-grace-period=200ms"},
	}})
	collection := cluster.CreateCollection(client.Collection{ShardCount: shardCount, SealInterval: 20 * time.Millisecond})
	background := collection.StartLoad(load.Config{DeleteFraction: 0.1, ReaderCount: 1})
	start, peakDatabaseSizes := time.Now(), map[time.Duration]float64{}
	// The load is a closed loop, so the handoff rate follows the machine's speed. handoffTotals holds the count at the end of each minute.
	handoffTotals := map[time.Duration]float64{}
	var minDuration time.Duration
	if harness.IsLongRun() {
		minDuration = 2 * etcdHistoryPeriod
	}
	for sample := 1; sample <= sampleCount; sample++ {
		for cluster.SumMetric("query-0", "veclog_query_handoffs_total") < float64(sample*handoffCount/sampleCount) ||
			time.Since(start) < time.Duration(sample)*minDuration/sampleCount {
			cluster.WaitForMetricIncrease("query-0", "veclog_query_handoffs_total", 100)
			handoffTotals[time.Since(start).Truncate(time.Minute)+time.Minute] = cluster.SumMetric("query-0", "veclog_query_handoffs_total")
			period := time.Since(start).Truncate(etcdHistoryPeriod)
			peakDatabaseSizes[period] = max(peakDatabaseSizes[period], cluster.SumMetric("meta", "veclog_meta_database_bytes"))
		}
		var fileCount, mappingCount int
		harness.WaitUntil(t, "files and mappings are within their bounds, under load", func() bool {
			fileCount, mappingCount = len(listStoredObjects(t, cluster)), countFileMappings(t, cluster.SelectNodes("query-0")[0])
			return fileCount < 32*shardCount && mappingCount < 2*targetSegmentCount*shardCount
		})
		restartTime := time.Now()
		cluster.RestartNodes("flush-0", "query-1")
		collection.Flush()
		cluster.WaitForMetricIncrease("query-1", "veclog_query_handoffs_total", shardCount)
		t.Logf("sample %d: %.0f handoffs, %d files, %d mappings, restart in %s, peak etcd bytes by period %v",
			sample, cluster.SumMetric("query-0", "veclog_query_handoffs_total"), fileCount, mappingCount, time.Since(restartTime).Round(time.Millisecond), peakDatabaseSizes)
	}
	background.StopAndVerify()
	verifyFromObjectStore(cluster, collection)
	if harness.IsLongRun() {
		require.Positive(t, peakDatabaseSizes[etcdHistoryPeriod], "etcd size in the second period")
	}
	for period := etcdHistoryPeriod; peakDatabaseSizes[period] > 0; period += etcdHistoryPeriod {
		// The file keeps the size of the largest history so far, which is compacted each minute.
		var maxHandoffCount float64
		for end := etcdHistoryPeriod; end <= period+etcdHistoryPeriod; end += time.Minute {
			maxHandoffCount = max(maxHandoffCount, handoffTotals[end]-handoffTotals[end-etcdHistoryPeriod])
		}
		require.Less(t, peakDatabaseSizes[period]/maxHandoffCount, 1.3*peakDatabaseSizes[0]/handoffTotals[etcdHistoryPeriod], "etcd bytes per retained handoff after %s", period)
	}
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

func TestSlowObjectStoreGetsFewRequestsPerSeal(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ObjectStore: s3test.CreateFakeBucket(t)})
	collection := cluster.CreateCollection(client.Collection{Dimension: 64, ShardCount: 8, SealInterval: 100 * time.Millisecond})
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultGet, Action: faults.Delay, Delay: 100 * time.Millisecond})
	background := collection.StartLoad(load.Config{KeyCount: 20_000, ReaderCount: -1, DeleteFraction: 0.01})
	cluster.WaitForMetricIncrease("flush", "veclog_flush_seals_total", 8*40)
	background.StopAndVerify()
	require.Positive(t, cluster.SumMetric("flush", "veclog_flush_compactions_total"))
	getCount := cluster.SumMetric("flush", "veclog_objectstore_gets_total")
	require.Less(t, getCount, 1.5*cluster.SumMetric("flush", "veclog_flush_seals_total"))
}
