package test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestInvalidRowIsRefusedBeforeLog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	validVector := []float32{1, 2}
	for _, metric := range []client.Metric{client.L2, client.Cosine, client.Dot} {
		collection := cluster.CreateCollection(client.Collection{Name: string(metric), Dimension: 2, Metric: metric})
		requireRefused := func(field string, row client.Row) {
			_, err := cluster.Client.Insert(t.Context(), collection.Name, []client.Row{{Key: "a", Vector: validVector}, row, {Key: "c", Vector: validVector}})
			require.ErrorIs(t, err, client.ErrInvalidArgument, "metric %s, row %.100v", metric, row)
			require.ErrorContains(t, err, "rows[1]."+field)
		}
		invalidVectors := [][]float32{{1, float32(math.NaN())}, {float32(math.Inf(1)), 1}, {1, float32(math.Inf(-1))}, {3e38, 3e38}, {1e20, 0}, {1}, {1, 2, 3}, nil}
		if metric == client.Cosine {
			invalidVectors = append(invalidVectors, []float32{0, 0})
		}
		for _, vector := range invalidVectors {
			requireRefused("vector", client.Row{Key: "b", Vector: vector})
			_, err := cluster.Client.Search(t.Context(), collection.Name, client.Query{Vector: vector})
			require.ErrorIs(t, err, client.ErrInvalidArgument, "metric %s, query %v", metric, vector)
		}
		for _, key := range []string{"", strings.Repeat("é", 257), "\xff"} {
			requireRefused("key", client.Row{Key: key, Vector: validVector})
		}
		for _, value := range []any{map[string]any{"nested": math.Inf(1)}, []any{"a", "\xff"}, math.NaN(), strings.Repeat("a", 16<<10)} {
			requireRefused("attributes", client.Row{Key: "b", Vector: validVector, Attributes: map[string]any{"name": value}})
		}
		for _, shard := range collection.ListShards() {
			require.Zero(t, shard.Head, "metric %s, shard %d", metric, shard.Index)
		}
	}
}

func TestRequestsAtAndAboveLimits(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	buildRows := func(rowCount, dimension int) (rows []client.Row, keys []string) {
		vector := slices.Repeat([]float32{1}, dimension)
		for index := range rowCount {
			keys = append(keys, fmt.Sprintf("%0512d", index))
			rows = append(rows, client.Row{Key: keys[index], Vector: vector})
		}
		return rows, keys
	}

	narrow := cluster.CreateCollection(client.Collection{Name: "narrow", Dimension: 1})
	rows, keys := buildRows(client.MaxRowCount+1, 1)
	_, err := cluster.Client.Insert(t.Context(), narrow.Name, rows)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = cluster.Client.Delete(t.Context(), narrow.Name, keys)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	insertRows(t, cluster.Client, narrow.Name, rows[:client.MaxRowCount]...)
	hits := searchHits(t, cluster.Client, narrow.Name, client.Query{Vector: []float32{0}, TopK: 16_384})
	require.Len(t, hits, client.MaxRowCount)
	for index, hit := range hits {
		require.Equal(t, keys[index], hit.Key, "ties sort by key")
	}

	// 3,950 of these rows are just below 64 MiB, and all go to one shard.
	wide := cluster.CreateCollection(client.Collection{Name: "wide", Dimension: 4096, ShardCount: 1})
	rows, keys = buildRows(4000, 4096)
	_, err = cluster.Client.Insert(t.Context(), wide.Name, rows)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	insertRows(t, cluster.Client, wide.Name, rows[:3950]...)
	insertRows(t, cluster.Client, wide.Name, rows[3950:]...)
	wide.Flush()
	require.Equal(t, rows[3949:3951], getRows(t, cluster.Client, wide.Name, keys[3949:3951]...))
	_, err = cluster.Client.Get(t.Context(), wide.Name, keys)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}
