package test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// requestSecondEntries stands in for a query node with enough rows to request them.
func (d *indexDriver) requestSecondEntries(liveRowCount uint64) *metapb.Codebook {
	require.NoError(d.t, d.metadata.UpdateIndex(d.t.Context(), d.id, func(index *metapb.Index) bool {
		index.TrainingRequest = &metapb.TrainingRequest{LiveRowCount: liveRowCount, Reason: "test", HasSecondEntries: true}
		return true
	}))
	codebook := d.waitForPromotion()
	require.True(d.t, codebook.HasSecondEntries)
	return codebook
}

func TestSecondEntriesSurviveExtensionsSweepsAndRestarts(t *testing.T) {
	const baseRowCount, rowCount, nodeCount = 30_000, 42_000, 2
	c := startSyntheticCollection(t, buildIndexConfig(nodeCount, "--index-training-rows=1000000"), client.Collection{})
	c.writeRows(0, baseRowCount, c.generator.FillRow)
	c.requestSecondEntries(baseRowCount)
	c.WaitUntilIndexReady()

	topic := c.generator.SelectTopic(synthetic.UnseenTopic)
	c.writeRows(baseRowCount, rowCount, topic.FillRow)
	c.writeRows(0, baseRowCount/10, c.generator.FillRow)
	c.waitForExtension(nil, nodeCount, rowCount)
	require.InEpsilon(t, 2*nodeCount*rowCount, c.sumListMetric("entries"), 0.02)
	runSearches := func() (results [][]client.Hit) {
		for _, fill := range []func([]float32, uint64){c.generator.FillQuery, topic.FillQuery} {
			require.Greater(t, c.compareWithExact(client.Query{TopK: 10}, 100, fill), minRecall)
		}
		for index := uint64(0); index < rowCount; index += 499 {
			fill, keys := topic.FillRow, map[string]bool{}
			if index < baseRowCount {
				fill = c.generator.FillRow
			}
			hits := c.runSearch(client.Query{Vector: buildVector(fill, index), TopK: 50}).Hits
			for _, hit := range hits {
				keys[hit.Key] = true
			}
			require.Len(t, keys, 50)
			require.Equal(t, strconv.FormatUint(index, 10), hits[0].Key)
			results = append(results, hits)
		}
		return results
	}
	c.Flush()
	harness.WaitUntil(t, "the index files are written", func() bool {
		return c.cluster.SumMetric("flush", "veclog_flush_index_encoded_rows_total") >= rowCount && c.cluster.SumMetric("flush", "veclog_flush_index_missing_rows") == 0
	})
	expected := runSearches()
	c.cluster.RestartNodes("query")
	c.waitForExtension(nil, nodeCount, rowCount)
	require.InEpsilon(t, 2*nodeCount*rowCount, c.sumListMetric("entries"), 0.02)
	require.Positive(t, c.sumListMetric("loaded_rows_total"))
	requireNearlySameHits(t, expected, runSearches())

	_, err := runRestore(t, c.cluster, c.cluster.GetObjectStoreURL(), "--collection", c.Name, "--as", "copy")
	require.NoError(t, err)
	state, err := c.catalog.Sync(t.Context())
	require.NoError(t, err)
	require.True(t, state.Indexes[state.CollectionsByName["copy"].Id].Codebook.GetHasSecondEntries())
}

func TestSecondEntriesAreGivenUpWhenMemoryIsShort(t *testing.T) {
	// At this dimension one entry for each row fits, and two with their successors do not.
	d := startIndexDriver(t, buildIndexConfig(1, "--memory-limit=16MiB", "--index-training-rows=1000000"), client.Collection{Dimension: 2048, ShardCount: 2})
	d.InsertKeys(0, 500)
	codebook := d.requestSecondEntries(5000)
	d.WaitUntilIndexReady()
	for rowCount := uint64(500); rowCount < 4000; rowCount += 100 {
		d.InsertKeys(rowCount, rowCount+100)
	}
	index := d.waitForIndex(func(index *metapb.Index) bool { return index.Codebook.Id != codebook.Id })
	require.False(t, index.Codebook.HasSecondEntries)
	d.WaitUntilIndexReady()
}
