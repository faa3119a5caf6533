package test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestShortLivedClientsDoNotFillRetryTables(t *testing.T) {
	t.Parallel()
	const clientCount, logGroupCount = 40, 2
	cluster := harness.StartCluster(t, devcluster.Config{LogNodeCount: 1, ExtraFlags: map[string][]string{"log": {"--max-retry-entries", "1000"}}})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 32, LogGroupCount: logGroupCount})
	rows := make([]client.Row, 500)
	for index := range rows {
		rows[index] = client.Row{Key: strconv.Itoa(index), Vector: []float32{1}}
	}
	for range clientCount {
		shortLived, err := client.New(client.Config{Addresses: cluster.GetGRPCAddresses()})
		require.NoError(t, err)
		insertRows(t, shortLived, collection.Name, rows...)
		require.NoError(t, shortLived.Close())
	}
	require.GreaterOrEqual(t, cluster.SumMetric("log", "veclog_log_retry_entries"), float64(clientCount*logGroupCount))
	require.Zero(t, cluster.SumMetric("log", "veclog_log_refused_rows_total"))
}
