package test

import (
	"fmt"
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// The archives of feature version 2 also hold this indexed collection, so neither it nor its rows may change. The
// index is trained on the first archivedIndexedRowCount rows, which are sealed.
const archivedIndexedRowCount, archivedUnflushedRowCount = 500, 20

var archivedIndexedSchema = client.Collection{Name: "indexed", Dimension: 4, Metric: client.L2, ShardCount: 1, SealInterval: manualSealInterval}

func buildArchivedIndexedRows() (rows []client.Row, keys []string) {
	for index := range archivedIndexedRowCount + archivedUnflushedRowCount {
		keys = append(keys, fmt.Sprintf("row-%03d", index))
		rows = append(rows, client.Row{
			Key: keys[index], Vector: []float32{float32(index % 7), float32(index % 11), float32(index % 13), 0.1},
			Attributes: map[string]any{
				"id": 1<<53 + 1 + int64(index), "mask": uint64(math.MaxUint64),
				"camera": map[string]any{"make": "x", "values": []any{0.5, true, int64(math.MinInt64)}},
			},
		})
	}
	return rows, keys
}

func writeIndexedCollection(t *testing.T, cluster *harness.Cluster) {
	rows, _ := buildArchivedIndexedRows()
	collection := cluster.CreateCollection(archivedIndexedSchema)
	collection.CreateIndex()
	insertRows(t, cluster.Client, collection.Name, rows[:archivedIndexedRowCount]...)
	collection.Flush()
	collection.WaitUntilIndexReady()
	harness.WaitUntil(t, "the segment has an index file", func() bool {
		paths, err := filepath.Glob(filepath.Join(cluster.DataDirectory, "objects/collections/*/index/*/*/*.index"))
		return err == nil && len(paths) > 0
	})
	insertRows(t, cluster.Client, collection.Name, rows[archivedIndexedRowCount:]...)
}

func verifyIndexedCollection(t *testing.T, cluster *harness.Cluster, archive []byte) {
	name := archivedIndexedSchema.Name
	rows, keys := buildArchivedIndexedRows()
	require.Equal(t, rows, getRows(t, cluster.Client, name, keys...))

	// The collection is too small for a training at the default --index-training-rows.
	harness.WaitUntil(t, "the stored index answers a search", func() bool {
		result, err := cluster.Client.Search(t.Context(), name, client.Query{Key: keys[0]})
		return err == nil && !result.Exact
	})
	require.Positive(t, cluster.SumMetric("query", "veclog_query_list_loaded_rows_total"))
	require.Zero(t, cluster.SumMetric("query", "veclog_query_list_reassigned_rows_total"))
	for _, row := range rows {
		require.Equal(t, row.Key, searchHits(t, cluster.Client, name, client.Query{Vector: row.Vector, TopK: 1})[0].Key)
	}

	// The running cluster may have sealed the remaining rows, which are overdue.
	output, err := harness.RunCommand(t, "restore", "--address", cluster.SelectNodes("gateway")[0].GRPCAddress,
		"--from", copyStore(t, filepath.Join(harness.ExtractArchive(t, archive), "objects")), "--collection", name, "--as", "restored")
	require.NoError(t, err)
	require.Contains(t, output, "complete as of")
	require.Equal(t, rows[:archivedIndexedRowCount], getRows(t, cluster.Client, "restored", keys...))
}
