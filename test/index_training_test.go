package test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/indexer"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

var indexLoadConfig = load.Config{KeyCount: 2 * trainingRowCount, WriterCount: 2, ReaderCount: 2, DeleteFraction: 0.1}

func TestIndexTrainsAndRetrainsOnGrowthAndDrift(t *testing.T) {
	c := startSyntheticCollection(t, buildIndexConfig(2), client.Collection{})
	c.writeRows(0, trainingRowCount-1, c.generator.FillRow)
	require.True(t, c.runSearch(client.Query{Key: "1"}).Exact)
	c.writeRows(trainingRowCount-1, trainingRowCount, c.generator.FillRow)
	first := c.waitForNewCodebook(nil)
	require.False(t, c.runSearch(client.Query{Key: "1"}).Exact)

	c.writeRows(trainingRowCount, 2*trainingRowCount, c.generator.FillRow)
	grown := c.waitForNewCodebook(first)
	require.Greater(t, grown.ListCount, first.ListCount)
	require.Greater(t, c.compareWithExact(client.Query{TopK: 10}, 600, c.generator.FillQuery), minRecall)

	topic := c.generator.SelectTopic(synthetic.UnseenTopic)
	c.writeRows(0, 3*trainingRowCount/2, topic.FillRow)
	c.waitForNewCodebook(grown)
	require.Greater(t, c.compareWithExact(client.Query{TopK: 10}, 600, topic.FillQuery), minRecall)
}

func TestOverwritesOfOneRowAreNoDrift(t *testing.T) {
	c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{})
	c.writeRows(0, trainingRowCount, c.generator.FillRow)
	codebook := c.waitForNewCodebook(nil)
	versions := slices.Repeat([]client.Row{{Key: "0", Vector: buildVector(c.generator.FillRow, 0)}}, 20)
	harness.WaitUntil(t, "three sweeps have removed the old versions", func() bool {
		insertRows(t, c.cluster.Client, c.Name, versions...)
		return c.sumListMetric("sweeps_total") >= 3
	})
	index := c.getIndex()
	require.Nil(t, index.TrainingRequest)
	require.Equal(t, codebook.Id, index.Codebook.Id)
}

func TestEmptiedAndRefilledCollectionKeepsTheRecall(t *testing.T) {
	const rowCount = 3 * trainingRowCount
	c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{})
	c.writeRows(0, rowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	for _, remainingCount := range []uint64{20, 0} {
		c.deleteRows(remainingCount, rowCount)
		require.Len(t, c.runSearch(client.Query{Vector: buildVector(c.generator.FillQuery, 0), TopK: 30}).Hits, int(remainingCount))
	}
	c.writeRows(0, rowCount, c.generator.FillRow)
	require.Greater(t, c.compareWithExact(client.Query{TopK: 10}, 600, c.generator.FillQuery), minRecall)
}

func TestIndexIsAddedToAndDroppedFromABusyCollection(t *testing.T) {
	d := startIndexDriver(t, buildIndexConfig(2), client.Collection{})
	require.NoError(t, d.cluster.Client.DropIndex(t.Context(), d.Name))
	d.InsertKeys(0, 2*trainingRowCount)
	background := d.StartLoad(indexLoadConfig)
	for range 2 {
		background.WaitForProgress()
		d.CreateIndex()
		d.WaitUntilIndexReady()
		background.WaitForApproximateSearches(50)
		require.NoError(t, d.cluster.Client.DropIndex(t.Context(), d.Name))
		require.True(t, d.isSearchExact())
		harness.WaitUntil(t, "the lists are freed", func() bool { return d.sumListMetric("bytes") == 0 })
	}
	background.StopAndVerify()
}

func TestSearchIsExactBeforeQueryNodesLearnOfAnIndexDrop(t *testing.T) {
	d := startIndexDriver(t, buildIndexConfig(2), client.Collection{})
	d.InsertKeys(0, 2*trainingRowCount)
	d.WaitUntilIndexReady()
	harness.WaitUntil(t, "a search uses the index", func() bool { return !d.isSearchExact() })
	d.cluster.PartitionNodes("query", "meta")
	require.NoError(t, d.cluster.Client.DropIndex(t.Context(), d.Name))
	require.True(t, d.isSearchExact())
	d.cluster.ClearFaults()
}

func TestKillsDuringTrainingAndCodebookSwitches(t *testing.T) {
	d := startIndexDriver(t, buildIndexConfig(2), client.Collection{ShardCount: 4})
	d.InsertKeys(0, 2*trainingRowCount)
	codebook := d.waitForNewCodebook(nil)
	background := d.StartLoad(indexLoadConfig)
	for round, point := range []string{indexer.FaultBeforeTraining, indexer.FaultBeforePublish} {
		queryNode, trainer := "query-"+strconv.Itoa(round), d.ListShards()[0].FlushNode
		d.cluster.AddFaults(trainer, faults.Rule{Point: point, Action: faults.Crash})
		d.requestTraining(2 * trainingRowCount)
		d.cluster.WaitForCrash(trainer)
		d.cluster.RestartNodes(queryNode)

		// The node crashes while it builds the new lists beside the old ones.
		d.cluster.AddFaults(queryNode, faults.Rule{Point: "objectstore.get", Subject: ".index", Action: faults.Crash})
		d.cluster.StartNodes(trainer)
		d.cluster.WaitForCrash(queryNode)
		background.WaitForApproximateSearches(20)
		d.cluster.StartNodes(queryNode)
		codebook = d.waitForNewCodebook(codebook)
		background.WaitForProgress()
	}
	background.StopAndVerify()
	require.Greater(t, d.MeasureRecall(600, checker.Filter{}), minRecall)
}

func TestShardMovesLeaveOneEntryForEachRow(t *testing.T) {
	d := startIndexDriver(t, buildIndexConfig(3), client.Collection{})
	d.InsertKeys(0, 2*trainingRowCount)
	d.WaitUntilIndexReady()
	background := d.StartLoad(indexLoadConfig)
	for _, name := range []string{"query-0", "query-1"} {
		for _, arguments := range [][]string{{"drain", name}, {"drain", name, "--cancel"}} {
			output, err := d.cluster.RunCommand(arguments...)
			require.NoError(t, err, output)
			background.WaitForApproximateSearches(20)
		}
	}
	background.StopAndVerify()
	require.Greater(t, d.MeasureRecall(600, checker.Filter{}), minRecall)
	harness.WaitUntil(t, "sweeps leave at most 2% of dead entries", func() bool {
		liveShare := d.cluster.SumMetric("query", "veclog_query_live_rows") / d.sumListMetric("rows")
		return liveShare >= 0.98 && liveShare <= 1
	})
}
