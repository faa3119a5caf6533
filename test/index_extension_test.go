package test

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// waitForExtension waits until every query node has rowCount rows, in the lists of an extension other than previous.
func (c *syntheticCollection) waitForExtension(previous *metapb.Codebook, nodeCount, rowCount int) *metapb.Codebook {
	c.t.Helper()
	var extension *metapb.Codebook
	harness.WaitUntil(c.t, "a new extension serves", func() bool {
		extensions := c.getIndex().Extensions
		if len(extensions) == 0 {
			return false
		}
		extension = extensions[len(extensions)-1]
		return extension.Id != previous.GetId() && int(c.sumListMetric("count")) == nodeCount*int(extension.ListCount) && int(c.sumListMetric("rows")) == nodeCount*rowCount
	})
	return extension
}

func TestNewTopicIsAbsorbedWithoutRetraining(t *testing.T) {
	const baseRowCount, rowCount, nodeCount = 30_000, 42_000, 2
	c := startSyntheticCollection(t, buildIndexConfig(nodeCount, "--index-training-rows=30000"), client.Collection{})
	c.writeRows(0, baseRowCount, c.generator.FillRow)
	base := c.waitForNewCodebook(nil)
	require.Empty(t, c.getIndex().Extensions)
	encodedCount := c.sumListMetric("reassigned_rows_total")

	topic := c.generator.SelectTopic(synthetic.UnseenTopic)
	c.writeRows(baseRowCount, rowCount, topic.FillRow)
	extension := c.waitForExtension(nil, nodeCount, rowCount)
	require.Less(t, c.sumListMetric("reassigned_rows_total")-encodedCount, float64(nodeCount*rowCount*3/4))
	verifySearches := func() {
		t.Helper()
		require.Equal(t, base.Id, c.getIndex().Codebook.Id)
		var scannedCounts []float64
		for _, fill := range []func([]float32, uint64){c.generator.FillQuery, topic.FillQuery} {
			before := c.sumListMetric("scanned_rows_total")
			require.Greater(t, c.compareWithExact(client.Query{TopK: 10}, 200, fill), minRecall)
			scannedCounts = append(scannedCounts, c.sumListMetric("scanned_rows_total")-before)
		}
		require.Less(t, scannedCounts[1], 2*scannedCounts[0])
		for index := uint64(0); index < rowCount; index += 199 {
			key, fill := strconv.FormatUint(index, 10), topic.FillRow
			if index < baseRowCount {
				fill = c.generator.FillRow
			}
			require.Equal(t, key, c.runSearch(client.Query{Vector: buildVector(fill, index), TopK: 1}).Hits[0].Key)
		}
	}
	verifySearches()

	// Lists that are built from index files give nearly the same results as copied ones.
	searchTopic := func() (results [][]client.Hit) {
		for index := range uint64(50) {
			results = append(results, c.runSearch(client.Query{Vector: buildVector(topic.FillQuery, index), TopK: 10}).Hits)
		}
		return results
	}
	c.Flush()
	harness.WaitUntil(t, "the index files are written", func() bool {
		return c.cluster.SumMetric("flush", "veclog_flush_index_encoded_rows_total") >= rowCount && c.cluster.SumMetric("flush", "veclog_flush_index_missing_rows") == 0
	})
	expected := searchTopic()
	c.cluster.RestartNodes("query")
	c.waitForExtension(nil, nodeCount, rowCount)
	require.Positive(t, c.sumListMetric("loaded_rows_total"))
	requireNearlySameHits(t, expected, searchTopic())

	for _, path := range c.listIndexKeys() {
		if strings.HasSuffix(path, indexfile.GetCodebookKey(c.id, extension.Id)) {
			require.NoError(t, os.Remove(path))
		}
	}
	c.cluster.RestartNodes("query-1")
	c.waitForExtension(extension, nodeCount, rowCount)
	verifySearches()
}

func TestIdenticalVectorsAreNoDriftAndBlockNoOtherIndex(t *testing.T) {
	const rowCount = 10 * trainingRowCount
	c := startSyntheticCollection(t, buildIndexConfig(1, "--index-training-rows="+strconv.Itoa(rowCount)), client.Collection{})
	fillRow := func(output []float32, index uint64) {
		if index%10 > 0 {
			index = 0
		}
		c.generator.FillRow(output, index)
	}
	c.writeRows(0, rowCount, fillRow)
	codebook := c.waitForIndex(func(index *metapb.Index) bool { return index.Codebook != nil }).Codebook
	c.writeRows(rowCount, 3*rowCount/2, fillRow)

	other := c.cluster.CreateIndexedCollection(client.Collection{Name: "other", Dimension: 8, ShardCount: 2})
	other.InsertKeys(0, rowCount)
	other.WaitUntilIndexReady()
	c.WaitUntilIndexReady()
	index := c.getIndex()
	require.Equal(t, codebook.Id, index.Codebook.Id)
	require.Empty(t, index.Extensions)
}

func TestRunsOfNearDuplicatesAreNoDrift(t *testing.T) {
	const baseRowCount, runLength, runCount = 30_000, 300, 40
	c := startSyntheticCollection(t, buildIndexConfig(1, "--index-training-rows=30000"), client.Collection{})
	c.writeRows(0, baseRowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	c.writeRows(baseRowCount, baseRowCount+runCount*runLength, func(output []float32, index uint64) {
		c.generator.FillRow(output, index/runLength*runLength)
		output[0] += 1e-5 * float32(index%runLength)
	})

	// The extension of a topic proves that the leader has checked those rows. It would be a second one, or would include them.
	const topicStart, topicRowCount = baseRowCount + runCount*runLength, 15_000
	harness.WaitUntil(t, "the lists have every row", func() bool { return c.sumListMetric("rows") == topicStart })
	c.writeRows(topicStart, topicStart+topicRowCount, c.generator.SelectTopic(synthetic.UnseenTopic).FillRow)
	extension := c.waitForExtension(nil, 1, topicStart+topicRowCount)
	require.Equal(t, 1.0, c.sumListMetric("extensions_total"))
	require.Less(t, extension.RowCount, uint64(topicRowCount))
}
