package test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// measureNearestRecall returns the share of the 10 nearest neighbors that searches like query return. A rank_by must keep the order of
// the distances.
func (c *syntheticCollection) measureNearestRecall(query client.Query, queryCount uint64) float64 {
	const nearestCount = 10
	foundCount := 0
	for index := range queryCount {
		query.Vector = buildVector(c.generator.FillQuery, index)
		result := c.runSearch(query)
		require.Len(c.t, result.Hits, query.TopK)
		expected := c.searchExactly(client.Query{Vector: query.Vector, Filter: query.Filter, TopK: max(query.TopK, nearestCount)})
		for _, hit := range result.Hits {
			if neighborIndex := slices.IndexFunc(expected, func(neighbor client.Hit) bool { return neighbor.Key == hit.Key }); neighborIndex >= 0 {
				require.Equal(c.t, expected[neighborIndex].Distance, hit.Distance)
			} else {
				require.False(c.t, result.Exact, "the exact search lacks hit %v", hit)
				require.GreaterOrEqual(c.t, hit.Distance, expected[len(expected)-1].Distance)
			}
		}
		for _, neighbor := range expected[:nearestCount] {
			if slices.ContainsFunc(result.Hits, func(hit client.Hit) bool { return hit.Key == neighbor.Key }) {
				foundCount++
			}
		}
	}
	return float64(foundCount) / float64(nearestCount*queryCount)
}

func TestRecallOfRerankedSearchesIsMeasured(t *testing.T) {
	const queryCount = 100
	config := buildIndexConfig(4)
	config.ExtraFlags["gateway"] = []string{"--recall-cpu-share=1"}
	c := startSyntheticCollection(t, config, client.Collection{})
	indexTitles(t, c.cluster.Client, c.Name)
	c.writeRows(0, 4*trainingRowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)

	// No row has the word, so the hits of each search are the start of its ranking by distance.
	rankByRecall := c.measureNearestRecall(client.Query{RankBy: "-distance", TopK: 10, CandidateCount: 15, TargetRecall: 0.5}, queryCount)
	hybridRecall := c.measureNearestRecall(client.Query{Text: "zebra", Filter: "attributes.group < 900", TopK: 10, TargetRecall: 0.5}, queryCount)
	require.Less(t, rankByRecall, 0.99)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		index, err := c.cluster.Client.DescribeIndex(t.Context(), c.Name)
		require.NoError(collect, err)
		byKind := index.RecallByKind
		require.Equal(collect, []int{queryCount, queryCount}, []int{byKind.Unfiltered.SampleCount, byKind.Filtered.SampleCount})
		require.InDeltaSlice(collect, []float64{rankByRecall, hybridRecall}, []float64{byKind.Unfiltered.Recall, byKind.Filtered.Recall}, 1e-5)
	}, 2*time.Minute, 50*time.Millisecond)
}

// A switch describes the indexes of a fenced collection and of a standby while writes wait.
func TestDescriptionOfAStandbyIndexWaitsForNoRecall(t *testing.T) {
	config := buildIndexConfig(1)
	config.GatewayCount, config.ExtraFlags["gateway"] = 1, []string{"--recall-cpu-share=1"}
	c := startSyntheticCollection(t, config, client.Collection{})
	c.writeRows(0, trainingRowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	requireCommand(t, c.cluster, "collection", "demote", c.Name)
	c.cluster.AddFaults("query", faults.Rule{Point: scheduler.FaultReadStep, Action: faults.Delay, Delay: time.Minute})
	c.cluster.RestartNodes("gateway")

	// An attempt that waits takes recallTimeout, and all attempts end before the delayed measurement does.
	const recallTimeout = 2 * time.Second
	var index client.Index
	duration := recallTimeout
	for attempt := 0; attempt < 10 && duration >= recallTimeout; attempt++ {
		startTime := time.Now()
		described, err := c.cluster.Client.DescribeIndex(t.Context(), c.Name)
		require.NoError(t, err)
		index, duration = described, time.Since(startTime)
	}
	require.Less(t, duration, recallTimeout)
	require.Equal(t, client.IndexReady, index.State)
	require.Zero(t, index.MeasuredRecall)
}

func TestMeasuredRecallDescribesTheSearchesOfAllGateways(t *testing.T) {
	const queryCount = 100
	config := buildIndexConfig(4)
	config.GatewayCount, config.ExtraFlags["gateway"] = 2, []string{"--recall-cpu-share=1"}
	c := startSyntheticCollection(t, config, client.Collection{})
	c.writeRows(0, 4*trainingRowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	var clients []*client.Client
	for _, address := range c.cluster.GetGRPCAddresses() {
		single, err := client.New(client.Config{Addresses: []string{address}})
		require.NoError(t, err)
		defer single.Close()
		clients = append(clients, single)
	}
	waitForIndex := func(isExpected func(client.Index) bool) (index client.Index) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			var err error
			index, err = clients[1].DescribeIndex(t.Context(), c.Name)
			require.NoError(collect, err)
			require.True(collect, isExpected(index), "%+v", index)
		}, 2*time.Minute, 50*time.Millisecond)
		return index
	}
	index := waitForIndex(func(index client.Index) bool { return index.MeasuredRecall > 0 })
	require.Zero(t, index.RecallByKind, "only stored rows have been searched for")

	// A low target makes the searches miss enough neighbors to tell a measurement from a constant.
	c.cluster.Client = clients[0]
	unfilteredRecall := c.measureNearestRecall(client.Query{TopK: 15, TargetRecall: 0.5}, queryCount)
	require.Less(t, unfilteredRecall, 0.99)
	filteredRecall := c.measureNearestRecall(client.Query{TopK: 20, Filter: "attributes.group < 500"}, queryCount)
	index = waitForIndex(func(index client.Index) bool {
		return index.RecallByKind.Unfiltered.SampleCount == queryCount && index.RecallByKind.Filtered.SampleCount == queryCount
	})
	require.InDelta(t, unfilteredRecall, index.RecallByKind.Unfiltered.Recall, 1e-5)
	require.Equal(t, 0.5, index.RecallByKind.Unfiltered.TargetRecall)
	require.InDelta(t, filteredRecall, index.RecallByKind.Filtered.Recall, 1e-5)
	require.Zero(t, index.RecallByKind.Grouped)
	output, err := harness.RunCommand(t, "index", "describe", c.Name, "--address", c.cluster.GetGRPCAddresses()[1])
	require.NoError(t, err)
	require.Contains(t, output, fmt.Sprintf("%.3f (100 samples)", index.RecallByKind.Filtered.Recall))

	_, err = clients[1].CreateIndex(t.Context(), c.Name, client.IndexOptions{TargetRecall: 0.999})
	require.NoError(t, err)
	status, err := clients[1].GetStatus(t.Context())
	require.NoError(t, err)
	require.Empty(t, status.Collections[0].Index.RecallByKind)
	require.NotContains(t, fmt.Sprint(status.Problems), "recall")
}

func TestLargeIndexIsCalibratedOnceItIsReady(t *testing.T) {
	const rowCount, queryCount = 100_000, 300
	c := startSyntheticCollection(t, buildIndexConfig(2, fmt.Sprint("--index-training-rows=", rowCount)), client.Collection{})
	c.writeRows(0, rowCount, c.generator.FillRow)
	codebook := c.waitForNewCodebook(nil)
	calibration := c.getIndex().Calibration
	require.Equal(t, codebook.Id, calibration.GetCodebookId())
	require.Negative(t, calibration.ThresholdOffset)
	countProbes := func() float64 {
		previousCount := c.sumListMetric("probes_total")
		require.GreaterOrEqual(t, c.compareWithExact(client.Query{TopK: 10}, queryCount, c.generator.FillQuery), 0.95)
		return c.sumListMetric("probes_total") - previousCount
	}
	c.cluster.RestartNodes("query")
	c.WaitUntilIndexReady()
	calibratedProbeCount := countProbes()
	require.True(t, calibration.EqualVT(c.getIndex().Calibration))

	require.NoError(t, c.metadata.UpdateIndex(t.Context(), c.id, func(index *metapb.Index) bool {
		index.Calibration.ThresholdOffset = 2
		return true
	}))
	harness.WaitUntil(t, "searches use the stored threshold offset", func() bool { return countProbes() > 2*calibratedProbeCount })
}

func TestEffortRisesWhileSearchesMissTheirTarget(t *testing.T) {
	const rowCount, queryCount = 20_000, 200
	config := buildIndexConfig(2, fmt.Sprint("--index-training-rows=", rowCount))
	config.ExtraFlags["gateway"] = []string{"--recall-cpu-share=1"}
	c := startSyntheticCollection(t, config, client.Collection{})
	// Independent components make the neighbors of a query spread over many lists.
	fillGaussian := func(output []float32, index uint64) {
		random := rand.New(rand.NewPCG(1, index))
		for component := range output {
			output[component] = float32(random.NormFloat64())
		}
	}
	c.writeRows(0, rowCount, fillGaussian)
	c.waitForNewCodebook(nil)
	updateIndex := func(update func(*metapb.Index)) {
		require.NoError(t, c.metadata.UpdateIndex(t.Context(), c.id, func(index *metapb.Index) bool {
			update(index)
			return true
		}))
	}
	// Only large collections use a calibration.
	updateIndex(func(index *metapb.Index) { index.Codebook.RowCount = 100_000 })
	calibration := c.waitForIndex(func(index *metapb.Index) bool { return len(index.OtherCalibrations) > 0 }).Calibration
	firstQuery := uint64(rowCount)
	measureRecall := func() float64 {
		firstQuery += queryCount
		return c.compareWithExact(client.Query{TopK: 10}, queryCount, func(output []float32, index uint64) { fillGaussian(output, firstQuery+index) })
	}
	getEffortLevel := func() float64 { return c.cluster.SumMetric("gateway", "veclog_gateway_recall_effort_level") }

	updateIndex(func(index *metapb.Index) { index.Calibration.ThresholdOffset -= 3 })
	harness.WaitUntil(t, "a higher effort reaches the target", func() bool { return measureRecall() >= 0.95 && getEffortLevel() > 0 })
	c.waitForIndex(func(index *metapb.Index) bool { return index.EffortLevels["unfiltered"] > 0 })

	updateIndex(func(index *metapb.Index) { index.Calibration.ThresholdOffset = calibration.ThresholdOffset + 1 })
	harness.WaitUntil(t, "the effort has fallen", func() bool { return measureRecall() >= 0.95 && getEffortLevel() == 0 })
}

func TestEveryKindOfSearchMeetsTheTargetRecall(t *testing.T) {
	t.Parallel()
	// The other filters pass so few of these rows that their answers are exact.
	const variants = "(unfiltered|all-passing|correlated-10%|excluding|grouped)"
	for _, test := range []struct {
		name, cells           string
		cellCount, queryCount int
	}{
		{"most cells", "(clustered/.*|near|fresh)/" + variants + "/|shoots/held-out/" + variants + "/top-100", 45, 500},
		// About 0.5% of these queries have a poor recall, which 500 queries cannot tell from the limit of 1%.
		{"between shoots", "shoots/held-out/" + variants + "/top-10$", 5, 3000},
	} {
		t.Run(test.name, func(t *testing.T) {
			harness.ReserveCores(t)
			report, _, err := runBench(t, fmt.Sprintf("recall --cells %s --query-count %d", test.cells, test.queryCount)+
				" --rows 10000 --dimension 32 --shard-count 4 --cell-duration 0s --meta-nodes 1 --log-nodes 1 --flush-nodes 1"+
				" --node-flag query=--index-training-rows=4000 --node-flag gateway=--recall-cpu-share=1")
			require.NoError(t, err)
			require.Len(t, report.RecallCells, test.cellCount)
			for _, cell := range report.RecallCells {
				require.Empty(t, cell.Failure, cell)
				require.NotNil(t, cell.MeasuredRecall, cell)
				require.Positive(t, cell.ScannedEntries, cell)
			}
		})
	}
}
