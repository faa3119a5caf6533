package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestRestartReadsIndexFilesAndSurvivesTheirLoss(t *testing.T) {
	const rowCount, tailRowCount = 2 * trainingRowCount, 500
	d := startIndexDriver(t, buildIndexConfig(1), client.Collection{ShardCount: 4, SealInterval: time.Hour})
	d.InsertKeys(0, rowCount)
	codebook := d.waitForNewCodebook(nil)
	d.Flush()
	restartQueryNode := func() {
		d.cluster.RestartNodes("query")
		d.VerifyHistory()
	}
	corruptObjects := func(part string, corruption func(path string) error) {
		for _, path := range d.listIndexKeys() {
			if strings.Contains(path, part) {
				require.NoError(t, corruption(path))
			}
		}
	}
	flipMiddleByte := func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[len(data)/2] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	truncateFile := func(path string) error { return os.Truncate(path, 100) }

	d.waitForFiles(codebook, func(storedCount int) bool { return storedCount == rowCount })
	d.cluster.KillNodes("flush")
	d.InsertKeys(rowCount, rowCount+tailRowCount)
	restartQueryNode()
	require.EqualValues(t, rowCount, d.sumListMetric("loaded_rows_total"))
	require.Zero(t, d.sumListMetric("reassigned_rows_total"))
	require.EqualValues(t, rowCount+tailRowCount, d.sumListMetric("rows"))
	recall := d.MeasureRecall(200, checker.Filter{})

	// No flush node replaces the files, so each restart meets the corruption.
	for index, corruption := range []func(string) error{flipMiddleByte, truncateFile, os.Remove} {
		corruptObjects(".index", corruption)
		restartQueryNode()
		require.Positive(t, d.sumListMetric("reassigned_rows_total"), "corruption %d", index)
		require.EqualValues(t, rowCount+tailRowCount, d.sumListMetric("rows"))
		require.False(t, d.isSearchExact())
		require.InDelta(t, recall, d.MeasureRecall(200, checker.Filter{}), 0.03)
		d.cluster.StartNodes("flush")
		harness.WaitUntil(t, "the files are written again", func() bool { return d.cluster.SumMetric("flush", "veclog_flush_index_files_written_total") > 0 })
		d.waitForFiles(codebook, func(storedCount int) bool { return storedCount == rowCount })
		d.cluster.KillNodes("flush")
	}

	for _, corruption := range []func(string) error{flipMiddleByte, os.Remove} {
		corruptObjects(indexfile.GetCodebookKey(d.id, codebook.Id), corruption)
		restartQueryNode()
		require.True(t, d.isSearchExact())
		d.cluster.StartNodes("flush")
		codebook = d.waitForNewCodebook(codebook)
		require.Greater(t, d.MeasureRecall(600, checker.Filter{}), minRecall)
		d.cluster.KillNodes("flush")
	}
}

func TestStalledIndexFilesDelayNeitherTheLogNorTheLists(t *testing.T) {
	// With one timeout for each segment, the build would take longer than the harness waits.
	config := buildIndexConfig(1)
	config.Environment, config.ExtraFlags["flush"] = []string{"GOMAXPROCS=4"}, nil
	d := startIndexDriver(t, config, client.Collection{ShardCount: 32})
	d.cluster.AddFaults("query", faults.Rule{Point: objectstore.FaultGet, Subject: ".index", Action: faults.Hang})
	d.InsertKeys(0, 2*trainingRowCount)
	background := d.StartLoad(indexLoadConfig)
	d.WaitUntilIndexReady()
	background.WaitForApproximateSearches(20)
	background.StopAndVerify()
}

func TestShardsThatWaitForIndexFilesDelayNoOtherRebuild(t *testing.T) {
	const shardCount = 32
	config := buildIndexConfig(2)
	config.ExtraFlags["meta"] = []string{"--query-replicas=1"}
	d := startIndexDriver(t, config, client.Collection{ShardCount: shardCount, SealInterval: time.Hour})
	d.InsertKeys(0, 3*trainingRowCount/2)
	d.WaitUntilIndexReady()
	d.Flush()
	d.cluster.AddFaults("query-1", faults.Rule{Point: objectstore.FaultGet, Subject: ".index", Action: faults.Hang})
	rebuildCount := d.cluster.SumMetric("query-1", "veclog_query_rebuilds_total")
	encodedCount := d.cluster.SumMetric("query-1", "veclog_query_list_reassigned_rows_total")
	drained := make(chan error, 1)
	go func() {
		_, err := d.cluster.RunCommand("drain", "query-0")
		drained <- err
	}()
	// A node builds 8 key indexes at a time, and encodes the rows of a shard only after the timeout of an index file.
	harness.WaitUntil(t, "more than 8 key indexes are built", func() bool { return d.cluster.SumMetric("query-1", "veclog_query_rebuilds_total") > rebuildCount+8 })
	require.Equal(t, encodedCount, d.cluster.SumMetric("query-1", "veclog_query_list_reassigned_rows_total"))
	require.NoError(t, <-drained)
	d.VerifyHistory()
}

func TestSegmentReloadResumesAfterStorageErrors(t *testing.T) {
	d := startIndexDriver(t, buildIndexConfig(1, "--map-local-objects=false"), client.Collection{ShardCount: 2})
	d.InsertKeys(0, trainingRowCount)
	codebook := d.waitForNewCodebook(nil)
	d.waitForFiles(codebook, func(storedCount int) bool { return storedCount == trainingRowCount })
	// Without a flush node no handoff follows.
	d.cluster.KillNodes("flush")
	// A reload reads the object store only for segments that the cache has lost.
	require.NoError(t, os.RemoveAll(filepath.Join(d.cluster.SelectNodes("query")[0].DataDirectory, "cache", "segments")))
	d.cluster.AddFaults("query", faults.Rule{Point: objectstore.FaultGet, Action: faults.Fail})
	require.NoError(t, d.cluster.Client.DropIndex(t.Context(), d.Name))
	hasLoadError := func() bool {
		output, err := d.cluster.RunCommand("status")
		return strings.Contains(fmt.Sprint(output, err), "cannot load shard")
	}
	harness.WaitUntil(t, "the reload fails", hasLoadError)
	d.VerifyHistory()
	d.cluster.ClearFaults("query")
	harness.WaitUntil(t, "the reload succeeds", func() bool { return !hasLoadError() })
	d.VerifyHistory()
}

func TestListsThatDoNotFitRefuseNoWrite(t *testing.T) {
	// At this dimension the lists fit at their training, and no longer at ten times as many rows.
	d := startIndexDriver(t, buildIndexConfig(1, "--memory-limit=12MiB"), client.Collection{Dimension: 2048, ShardCount: 2})
	var rowCount uint64
	insertBatch := func() {
		// So small a node lags on a busy machine, with or without lists. The read proves that it has not stopped.
		result, err := d.Session.Insert(t.Context(), load.ListKeys(rowCount, rowCount+200), client.WithFailureObserver(func(failure *client.Error) {
			isLag := strings.Contains(failure.Message, "max-query-lag")
			if strings.Contains(failure.Message, "--memory-limit") || len(failure.RefusedRows) > 0 && !isLag {
				t.Errorf("a write was refused after %d rows: %v", rowCount, failure)
			}
		}))
		require.NoError(t, err)
		require.NoError(t, d.Session.Count(t.Context(), load.After(result)))
		rowCount += 200
	}
	for rowCount < trainingRowCount {
		insertBatch()
	}
	d.WaitUntilIndexReady()
	// A retraining that lacks room for a second set of lists reports a shortage too, before any eviction.
	harness.WaitUntil(t, "the lists are evicted and the index reports the shortage", func() bool {
		if rowCount < 10*trainingRowCount {
			insertBatch()
		}
		index, err := d.cluster.Client.DescribeIndex(t.Context(), d.Name)
		return err == nil && strings.Contains(index.Error, "--memory-limit") && d.sumListMetric("evictions_total") > 0
	})
	insertBatch()
	require.Zero(t, d.sumListMetric("bytes"))
	require.Equal(t, 1.0, d.MeasureRecall(5, checker.Filter{}))
	// A failure's message can name one shard's lag and omit the other shard's reason, so the log's counter is checked too.
	require.Zero(t, d.cluster.SumLabeledMetric("log", "veclog_log_refused_rows_total", "reason", "index_memory"))
}

func TestSearchesPastCapacityDoNotBlockWrites(t *testing.T) {
	const searcherCount = 64
	config := buildIndexConfig(1, "--max-pending-reads=8")
	config.Environment = []string{"GOMAXPROCS=2"}
	indexed := startIndexDriver(t, config, client.Collection{ShardCount: 4})
	cluster := indexed.cluster
	unindexed := cluster.CreateCollection(client.Collection{Name: "unindexed", ShardCount: 4})
	indexed.InsertKeys(0, 2*trainingRowCount)
	unindexed.InsertKeys(0, 2*trainingRowCount)
	indexed.WaitUntilIndexReady()

	searchClient := cluster.NewClient(client.Config{})
	for _, collection := range []*harness.Collection{indexed.Collection, unindexed} {
		ctx, stopSearches := context.WithCancel(t.Context())
		var searchers errgroup.Group
		var successCount atomic.Int64
		for range searcherCount {
			searchers.Go(func() error {
				for ctx.Err() == nil {
					_, err := searchClient.Search(ctx, collection.Name, client.Query{Vector: make([]float32, collection.Dimension), TopK: 1000}, client.WithoutRetries())
					if failure, isFailure := errors.AsType[*client.Error](err); err == nil {
						successCount.Add(1)
					} else if ctx.Err() == nil && (!isFailure || !failure.Retryable) {
						return err
					}
				}
				return nil
			})
		}
		cluster.WaitForMetricIncrease("query", "veclog_query_refused_reads_total", 100)
		expectedRowCount, initialSuccessCount := cluster.SumMetric("query", "veclog_query_live_rows")+2000, successCount.Load()
		for first := uint64(2 * trainingRowCount); first < 2*trainingRowCount+2000; first += 100 {
			_, err := collection.Session.Insert(t.Context(), load.ListKeys(first, first+100), client.WithoutRetries())
			require.NoError(t, err)
		}
		harness.WaitUntil(t, "the rows are applied, and searches succeed", func() bool {
			return cluster.SumMetric("query", "veclog_query_live_rows") == expectedRowCount && successCount.Load() > initialSuccessCount+searcherCount
		})
		stopSearches()
		require.NoError(t, searchers.Wait())
		collection.VerifyHistory()
	}
}
