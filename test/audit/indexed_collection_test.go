package audit

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
)

const indexedName, indexedRowCount, indexedDimension = "indexed", 30_000, 32

func buildSyntheticVector(fill func([]float32, uint64), index uint64) []float32 {
	values := make([]float32, indexedDimension)
	fill(values, index)
	return values
}

func createIndexedCollection(t *testing.T, api *client.Client, generator *synthetic.Generator) {
	_, err := api.CreateCollection(t.Context(), client.Collection{Name: indexedName, Dimension: indexedDimension, Metric: client.L2, ShardCount: 6})
	require.NoError(t, err)
	var rows []client.Row
	for index := range uint64(indexedRowCount) {
		rows = append(rows, client.Row{Key: strconv.FormatUint(index, 10), Vector: buildSyntheticVector(generator.FillRow, index)})
	}
	for batch := range slices.Chunk(rows, 2000) {
		_, err = api.Insert(t.Context(), indexedName, batch)
		require.NoError(t, err)
	}
	_, err = api.Flush(t.Context(), indexedName)
	require.NoError(t, err)
	_, err = api.CreateIndex(t.Context(), indexedName, client.IndexOptions{})
	require.NoError(t, err)
}

// requireIndexedResults checks the recall, and that rows are found by their own vectors.
func requireIndexedResults(t *testing.T, api *client.Client, generator *synthetic.Generator, stage string) {
	require.NoError(t, waitUntil("searches use the index", func() bool {
		result, err := api.Search(t.Context(), indexedName, client.Query{Vector: buildSyntheticVector(generator.FillQuery, 0)})
		return err == nil && !result.Exact
	}), stage)
	runSearch := func(query client.Query) []client.Hit {
		result, err := api.Search(t.Context(), indexedName, query)
		require.NoError(t, err, stage)
		require.Len(t, result.Hits, 10, stage)
		return result.Hits
	}
	const queryCount = 100
	foundCount := 0
	for index := range uint64(queryCount) {
		require.Equal(t, strconv.FormatUint(index, 10), runSearch(client.Query{Vector: buildSyntheticVector(generator.FillRow, index)})[0].Key, stage)
		values := buildSyntheticVector(generator.FillQuery, index)
		expected := runSearch(client.Query{Vector: values, Exact: true})
		for _, hit := range runSearch(client.Query{Vector: values}) {
			if hit.Distance <= expected[len(expected)-1].Distance {
				foundCount++
			}
		}
	}
	require.Greater(t, float64(foundCount)/(10*queryCount), 0.9, stage)
}
