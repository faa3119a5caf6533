package test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// trainingRowCount replaces the default of --index-training-rows.
	trainingRowCount = 4000
	indexDimension   = 32
	groupCount       = 1000
)

// buildIndexConfig returns a small cluster that trains early and compacts eagerly.
func buildIndexConfig(queryNodeCount int, queryFlags ...string) devcluster.Config {
	config := buildEagerCompactionConfig()
	config.LogNodeCount, config.QueryNodeCount = 1, queryNodeCount
	config.ExtraFlags["query"] = append([]string{fmt.Sprint("--index-training-rows=", trainingRowCount)}, queryFlags...)
	return config
}

// syntheticCollection is an indexed collection whose vectors the test chooses, so it cannot use the Session.
type syntheticCollection struct {
	*indexDriver
	generator *synthetic.Generator
}

func startSyntheticCollection(t *testing.T, config devcluster.Config, schema client.Collection) *syntheticCollection {
	schema.Dimension, schema.ShardCount = indexDimension, 4
	return &syntheticCollection{startIndexDriver(t, config, schema), synthetic.New(1, indexDimension)}
}

// writeRows writes the keys in [first, end) with the vectors that fill gives their indexes.
func (c *syntheticCollection) writeRows(first, end uint64, fill func(output []float32, index uint64)) {
	c.t.Helper()
	var rows []client.Row
	for index := first; index < end; index++ {
		rows = append(rows, client.Row{Key: strconv.FormatUint(index, 10), Vector: buildVector(fill, index), Attributes: map[string]any{"group": index % groupCount}})
	}
	for batch := range slices.Chunk(rows, 2000) {
		insertRows(c.t, c.cluster.Client, c.Name, batch...)
	}
}

func buildVector(fill func(output []float32, index uint64), index uint64) []float32 {
	values := make([]float32, indexDimension)
	fill(values, index)
	return values
}

func (c *syntheticCollection) deleteRows(first, end uint64) {
	c.t.Helper()
	var keys []string
	for index := first; index < end; index++ {
		keys = append(keys, strconv.FormatUint(index, 10))
	}
	for batch := range slices.Chunk(keys, 2000) {
		_, err := c.cluster.Client.Delete(c.t.Context(), c.Name, batch)
		require.NoError(c.t, err)
	}
}

func (c *syntheticCollection) runSearch(query client.Query) client.SearchResult {
	c.t.Helper()
	result, err := c.cluster.Client.Search(c.t.Context(), c.Name, query)
	require.NoError(c.t, err)
	return result
}

func (c *syntheticCollection) searchExactly(query client.Query) []client.Hit {
	c.t.Helper()
	query.Exact = true
	result := c.runSearch(query)
	require.True(c.t, result.Exact)
	return result.Hits
}

// compareWithExact returns the recall of queryCount variants of query, with the vectors of fill.
func (c *syntheticCollection) compareWithExact(query client.Query, queryCount uint64, fill func(output []float32, index uint64)) (recall float64) {
	c.t.Helper()
	foundCount, expectedCount := 0, 0
	for index := range queryCount {
		query.Vector = buildVector(fill, index)
		result, expected := c.runSearch(query), c.searchExactly(query)
		if result.Exact {
			require.Equal(c.t, expected, result.Hits)
		} else if query.MaxDistance == nil {
			require.Len(c.t, result.Hits, len(expected))
		}
		distances := map[string]float32{}
		for _, hit := range expected {
			distances[hit.Key] = hit.Distance
		}
		for _, hit := range result.Hits {
			if distance, isExpected := distances[hit.Key]; isExpected {
				require.Equal(c.t, distance, hit.Distance)
				foundCount++
			} else {
				require.Len(c.t, expected, query.TopK, "the exact search lacks hit %v", hit)
				require.GreaterOrEqual(c.t, hit.Distance, expected[len(expected)-1].Distance)
			}
		}
		expectedCount += len(expected)
	}
	require.Positive(c.t, expectedCount)
	return float64(foundCount) / float64(expectedCount)
}

// waitForNewCodebook waits until every query node serves a codebook other than previous, which may be nil.
func (d *indexDriver) waitForNewCodebook(previous *metapb.Codebook) *metapb.Codebook {
	d.t.Helper()
	d.waitForIndex(func(index *metapb.Index) bool {
		return index.GetCodebook() != nil && index.Codebook.Id != previous.GetId()
	})
	d.WaitUntilIndexReady()
	return d.getIndex().Codebook
}

func (d *indexDriver) getIndex() *metapb.Index {
	d.t.Helper()
	return d.waitForIndex(func(*metapb.Index) bool { return true })
}

func (d *indexDriver) sumListMetric(name string) float64 {
	d.t.Helper()
	return d.cluster.SumMetric("query", "veclog_query_list_"+name)
}

func (d *indexDriver) isSearchExact() bool {
	d.t.Helper()
	result, err := d.cluster.Client.Search(d.t.Context(), d.Name, client.Query{Vector: slices.Repeat([]float32{0.1}, d.Dimension)})
	require.NoError(d.t, err)
	return result.Exact
}
