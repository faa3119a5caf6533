package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestReadReservesMemoryForLargeRows(t *testing.T) {
	t.Parallel()
	const rowCount, attributeSize = 500, 16_000
	cluster := harness.StartCluster(t, devcluster.Config{QueryNodeCount: 1})
	var rows []client.Row
	var keys []string
	for index := range rowCount {
		keys = append(keys, fmt.Sprint(index))
		rows = append(rows, client.Row{Key: keys[index], Vector: []float32{1}, Attributes: map[string]any{"text": strings.Repeat("a", attributeSize)}})
	}
	for name, readRows := range map[string]func() (int, error){
		"get": func() (int, error) {
			result, err := cluster.Client.Get(t.Context(), "get", keys)
			return len(result.Rows), err
		},
		"search": func() (int, error) {
			result, err := cluster.Client.Search(t.Context(), "search", client.Query{Vector: []float32{0}, TopK: rowCount})
			return len(result.Hits), err
		},
	} {
		cluster.CreateCollection(client.Collection{Name: name, Dimension: 1})
		insertRows(t, cluster.Client, name, rows...)
		count, err := readRows()
		require.NoError(t, err)
		require.Equal(t, rowCount, count)

		cluster.PauseNodes("query")
		result := make(chan error, 1)
		go func() {
			_, err := readRows()
			result <- err
		}()
		harness.WaitUntil(t, "the waiting read has reserved half of its rows' bytes", func() bool {
			return cluster.SumMetric("gateway", "veclog_gateway_in_flight_bytes") >= rowCount*attributeSize/2
		})
		cluster.ResumeNodes("query")
		require.NoError(t, <-result)
	}
}
