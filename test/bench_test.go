package test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const lightBenchLoad = " --shard-count 4 --seal-interval 300ms --rows-per-s 200 --searches-per-s 10 --probes-per-s 5 --request-timeout 2m"

// runBench runs `veclog bench` with the words of commandLine followed by paths.
func runBench(t *testing.T, commandLine string, paths ...string) (report bench.Report, output string, err error) {
	output, err = harness.RunCommand(t, append(strings.Fields("bench --json "+commandLine), paths...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &report), "command error: %v", err)
	return report, output, err
}

func TestBenchInjectsFaultsAndFindsNoViolation(t *testing.T) {
	t.Parallel()
	for workload, flags := range map[string]string{
		"chaos":        " --duration 10s --fault-start 0s --fault-duration 3s",
		"chaos-index":  " --duration 6s --fault-start 0s --fault-duration 500ms --preload-rows 5000 --key-count 5000 --node-flag query=--index-training-rows=2000",
		"slow-storage": " --duration 2s",
		"stall":        " --duration 3s --fault-start 500ms --fault-duration 1s",
	} {
		t.Run(workload, func(t *testing.T) {
			harness.ReserveCores(t)
			report, _, err := runBench(t, workload+flags+lightBenchLoad)
			require.NoError(t, err)
			require.Positive(t, report.FaultCount)
			require.Positive(t, report.AcknowledgedRowCount)
			require.Positive(t, report.CheckedKeyCount)
			require.Positive(t, report.ApplyLatency.Count)
			require.Positive(t, *report.ServerCPUSeconds)
		})
	}
}

func TestBenchChecksInt8Collections(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	const flags = " --vector-type int8 --duration 3s --fault-start 0s --fault-duration 500ms --preload-rows 5000 --key-count 5000 --node-flag query=--index-training-rows=2000"
	report, _, err := runBench(t, "chaos-index"+flags+lightBenchLoad)
	require.NoError(t, err)
	require.Positive(t, report.CheckedKeyCount)
}

func TestUpdatesBenchCountsUpdatedRows(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	report, _, err := runBench(t, "updates --duration 1s --preload-rows 1000 --updates-per-s 400"+lightBenchLoad)
	require.NoError(t, err)
	require.Positive(t, report.UpdatedRowCount)
	require.EqualValues(t, 202, report.Update.Count)
}

func TestSliceBenchFollowsPlansUnderTheCodebookOfAllRows(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	report, _, err := runBench(t, "slice --rows 80000 --dimension 32 --shard-count 4 --query-nodes 2 --duration 2s --searches-per-s 20 --page-cache-share 1")
	require.NoError(t, err)
	require.InEpsilon(t, 80000/4/2, report.RowCount, 0.05)
	require.InEpsilon(t, ivf.ChooseListCount(80000), report.Slice.ListCount, 0.05)
	costs := map[string]bench.FilterCost{}
	for _, cost := range report.FilterCosts {
		costs[cost.Name] = cost
	}
	require.EqualValues(t, 40, costs["cached"].Completed.Count)
	require.Positive(t, costs["cached"].Neighbors.Returned)
	require.Positive(t, costs["cached/planning"].ScannedEntries)
	require.Positive(t, costs["cached/unfiltered"].ScannedEntries)
}

func TestRecoveryBenchRestoresInEachWay(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	report, _, err := runBench(t, "recovery --dimension 8 --duration 1s --preload-rows 1000"+lightBenchLoad)
	require.NoError(t, err)
	require.Positive(t, report.Recovery.Snapshot.Count)
	require.Positive(t, report.Recovery.Backup.Bytes)
	require.Len(t, report.Recovery.Restores, 3)
}

func TestProductionBenchMeasuresEachPhaseOnOnePreload(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	phases := []string{"--drift-fraction 0.25", "--rows-per-s 0 --correlated-filters --filtered-search-fraction 1 --target-recall 0.9"}
	arguments := strings.Fields("bench --json production --dimension 16 --preload-rows 3000 --duration 2s" + lightBenchLoad)
	output, err := harness.RunCommand(t, append(arguments, "--phase", phases[0], "--phase", phases[1])...)
	require.NoError(t, err)
	var reports [2]bench.Report
	decoder := json.NewDecoder(strings.NewReader(output))
	for index := range reports {
		report := &reports[index]
		require.NoError(t, decoder.Decode(report))
		require.Equal(t, phases[index], report.Phase)
		require.Equal(t, client.IndexUntrained, report.Index.State)
		require.InDelta(t, 3000, report.RowCount, 200)
		require.Positive(t, report.PeakDiskBytes)
	}
	require.Positive(t, reports[0].AcknowledgedRowCount)
	require.Zero(t, reports[1].AcknowledgedRowCount)
	require.Equal(t, new(1.0), reports[1].Filtered)
	require.Nil(t, reports[1].Unfiltered)
	require.Positive(t, reports[1].CheckedKeyCount)
}

func TestProductionBenchWritesShootsAndNewKeysAndFiltersByCategory(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	report, _, err := runBench(t, "production --dimension 16 --preload-rows 3000 --duration 2s --photo-shoots --new-keys --category-filters"+
		" --filtered-search-fraction 1 --drift-fraction 0.25 --overwrite-fraction 0 --delete-fraction 0"+lightBenchLoad)
	require.NoError(t, err)
	require.GreaterOrEqual(t, report.RowCount, uint64(3000+report.AcknowledgedRowCount))
	require.Equal(t, new(1.0), report.Filtered)
}

func TestBenchPartsStartTogetherAndMeasureRecallOfWholeCollection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"query": {"--index-training-rows=2000"}}})
	shared := " --collection shared --dimension 32 --shard-count 4 --seal-interval 300ms --address " + cluster.GetGRPCAddresses()[0]
	_, _, err := runBench(t, "preload --rows 6000 --index --attributes"+shared)
	require.NoError(t, err)
	veclog := cluster.NewClient(client.Config{})
	require.Eventually(t, func() bool {
		index, err := veclog.DescribeIndex(harness.NewContext(t), "shared")
		return err == nil && index.State == client.IndexReady
	}, 2*time.Minute, 100*time.Millisecond)

	countCalls := func(method string) (count uint64) {
		var counters *veclogv1.GatewayCounters
		harness.WaitUntil(t, "the gateway reports its counters", func() bool {
			status, _ := veclog.GetStatus(harness.NewContext(t))
			for _, node := range status.GetNodes() {
				counters = cmp.Or(counters, node.Counters)
			}
			return counters != nil
		})
		for _, calls := range counters.Calls {
			if calls.Method == method {
				count += calls.SuccessCount
			}
		}
		return count
	}
	// The second run finds the barrier's rows of the first.
	for range 2 {
		paths := []string{filepath.Join(t.TempDir(), "0.json"), filepath.Join(t.TempDir(), "1.json")}
		runPart := func(part int) error {
			commandLine := fmt.Sprintf("bench --json production --index=false --preload-rows 10 --parts 2 --part %d --duration 500ms --collection-recall-searches 20"+
				" --phase=--filtered-search-fraction=0 --phase=--filtered-search-fraction=1", part)
			output, err := harness.RunCommand(t, strings.Fields(commandLine+lightBenchLoad+shared)...)
			return errors.Join(err, os.WriteFile(paths[part], []byte(output), 0o600))
		}
		// Only the barrier calls Get before a measurement, and only a measurement calls Search.
		getCount, searchCount, firstError := countCalls("Get"), countCalls("Search"), make(chan error, 1)
		go func() { firstError <- runPart(0) }()
		harness.WaitUntil(t, "part 0 has polled the barrier 50 times", func() bool {
			require.Empty(t, firstError, "part 0 ended before part 1 started")
			return countCalls("Get") >= getCount+50
		})
		require.Equal(t, searchCount, countCalls("Search"), "part 0 began its measurement before part 1 started")
		require.NoError(t, errors.Join(runPart(1), <-firstError))
		reports, err := bench.MergeReportFiles(paths)
		require.NoError(t, err)
		require.Len(t, reports, 2)
		require.Positive(t, reports[0].ApproximateSearchCount)
		for _, report := range reports {
			require.Equal(t, 2*20*10, report.RecallCounts["collection"].Expected)
			require.Greater(t, *report.Collection, 0.8)
		}
	}
}

func TestBenchSharesCollectionAndDetectsMissingRow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	shared := " --collection shared --shard-count 4 --seal-interval 300ms --address " + cluster.GetGRPCAddresses()[0]
	var paths []string
	acknowledgedRowCount, probeCount := 0, int64(0)
	for part := range 2 {
		_, _, err := runBench(t, fmt.Sprintf("preload --rows 3001 --parts 2 --part %d", part)+shared)
		require.NoError(t, err)
		report, output, err := runBench(t, "peak --duration 1s"+lightBenchLoad+shared)
		require.NoError(t, err)
		acknowledgedRowCount, probeCount = acknowledgedRowCount+report.AcknowledgedRowCount, probeCount+report.FindableLatency.Count
		paths = append(paths, filepath.Join(t.TempDir(), "report.json"))
		require.NoError(t, os.WriteFile(paths[part], []byte(output), 0o600))
	}
	merged, _, err := runBench(t, "merge", paths...)
	require.NoError(t, err)
	require.Equal(t, acknowledgedRowCount, merged.AcknowledgedRowCount)
	require.EqualValues(t, 10, probeCount)
	require.Equal(t, probeCount, merged.FindableLatency.Count)

	_, _, err = runBench(t, "verify --rows 3001 --allow-other-rows"+shared)
	require.NoError(t, err)
	_, err = cluster.NewClient(client.Config{}).Delete(harness.NewContext(t), "shared", []string{"p0"})
	require.NoError(t, err)
	report, _, err := runBench(t, "verify --rows 3001 --allow-other-rows"+shared)
	require.ErrorContains(t, err, "missing row")
	require.Positive(t, report.ViolationCount)
}
