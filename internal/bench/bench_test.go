package bench

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyChooserMixAndBound(t *testing.T) {
	config, random := newPeakConfig(), rand.New(rand.NewPCG(1, 1))
	config.KeyCount = 5000
	chooser := newKeyChooser(config)
	var keys []uint64
	for range 990 {
		keys = append(keys, chooser.chooseInsertKeys(random, 100)...)
	}
	keys = append(keys, chooser.chooseUniformKeys(random, 1000)...)
	require.InDelta(t, 89_000, chooser.sequentialCount.Load(), 500)
	require.Equal(t, chooser.probeKeyCount, slices.Min(keys))
	require.Equal(t, chooser.probeKeyCount+4999, slices.Max(keys))
}

func TestRateSearchBracketsCapacity(t *testing.T) {
	for _, capacity := range []float64{30, 90, 120, 350} {
		var trials []TrialSummary
		rate, best := 100.0, 0.0
		for range 8 {
			trial := TrialSummary{OfferedRate: rate, Failure: "too fast"}
			if rate <= capacity {
				require.Greater(t, rate, best)
				trial.Failure, best = "", rate
			}
			trials = append(trials, trial)
			rate = chooseNextRate(trials)
		}
		require.InEpsilon(t, capacity, best, 0.06)
	}
}

func TestGrowingLagIsUnsustainedButSpikeIsNot(t *testing.T) {
	config := newPeakConfig()
	var growing, spike Report
	for second := range 12 {
		growing.samples = append(growing.samples, Sample{ElapsedSeconds: float64(second), Findable: Latency{P50: 50 * float64(second)}})
		spike.samples = append(spike.samples, Sample{ElapsedSeconds: float64(second)})
	}
	spike.samples[11].Ack.P50 = 500
	require.Equal(t, "lag grows by 50 ms/s", explainUnsustained(&growing, config))
	require.Empty(t, explainUnsustained(&spike, config))
}

func TestCounterIncreaseSurvivesRestart(t *testing.T) {
	usage := newNodeUsage("query")
	for _, metrics := range []map[string]float64{
		{startTimeMetric: 1, cpuMetric: 10}, {startTimeMetric: 1, cpuMetric: 12}, nil, {startTimeMetric: 2, cpuMetric: 3},
	} {
		usage.addSample(NodeSample{Metrics: metrics})
	}
	require.Equal(t, 5.0, usage.increases[cpuMetric])
}

func TestReportHasDocumentedFields(t *testing.T) {
	encoded, err := json.Marshal(Report{})
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(encoded, &fields))
	for _, name := range []string{
		"acknowledged_rows_per_s", "refused_row_count", "ack_p99_ms", "findable_p99_ms", "findable_max_ms", "searches_per_s",
		"search_p99_ms", "failed_search_count", "server_cpu_seconds", "handoff_count", "violation_count",
	} {
		require.Contains(t, fields, name)
	}
}

func TestValidationNamesFlagAndValue(t *testing.T) {
	for _, workload := range ListWorkloads() {
		require.NoError(t, workload.Config.validate())
		workload.Config.BatchSize = 0
		require.EqualError(t, workload.Config.validate(), "--batch-size is 0, expected 1 to 10000")
	}
}
