package test

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func startStalledCluster(t *testing.T, schema client.Collection) (*harness.Cluster, *harness.Collection) {
	cluster := harness.StartCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"log": {"--max-shard-backlog", "128KiB"}}})
	collection := cluster.CreateCollection(schema)
	cluster.AddFaults("flush", faults.Rule{Point: "objectstore.put", Action: faults.Hang})
	return cluster, collection
}

func TestOverloadRefusesWritesAndDropsNone(t *testing.T) {
	t.Parallel()
	cluster, collection := startStalledCluster(t, client.Collection{Dimension: 64, ShardCount: 4})
	background := collection.StartLoad(load.Config{KeyCount: 20_000, WriteOptions: []client.WriteOption{client.WithoutRetries()}})
	harness.WaitUntil(t, "writes are refused", func() bool { return background.GetStatistics().RefusedRowCount >= 2000 })
	background.WaitForReads(100)
	collection.VerifyHistory()

	cluster.ClearFaults()
	background.WaitForProgress()
	statistics := background.Stop()
	require.Zero(t, statistics.FailedReadCount)
	requireRetryable(t, statistics.LastError)
	collection.VerifyHistory()
}

func TestRefusalOfHotShardListsItsRows(t *testing.T) {
	t.Parallel()
	const shardCount, dimension = 2, 256
	cluster, collection := startStalledCluster(t, client.Collection{Dimension: dimension, ShardCount: shardCount})
	newRow := func(prefix string, shardIndex uint64) client.Row {
		for suffix := 0; ; suffix++ {
			if key := fmt.Sprint(prefix, suffix); xxhash.Sum64String(key)%shardCount == shardIndex {
				return client.Row{Key: key, Vector: make([]float32, dimension)}
			}
		}
	}
	for rowCount := 0; ; rowCount++ {
		require.Less(t, rowCount, 1000, "8 times the backlog limit was accepted")
		_, err := cluster.Client.Insert(t.Context(), collection.Name, []client.Row{newRow("filler-", 0)}, client.WithoutRetries())
		if err != nil {
			require.ErrorIs(t, err, client.ErrOverloaded)
			break
		}
	}

	rows := []client.Row{newRow("accepted-", 1), newRow("refused-", 0)}
	_, err := cluster.Client.Insert(t.Context(), collection.Name, rows, client.WithoutRetries(), client.WithRequestID("upload-1"))
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.True(t, failure.Retryable)
	require.Contains(t, failure.Message, "backlog")
	require.Positive(t, failure.RetryDelay)
	require.Equal(t, []int{1}, failure.RefusedRows)
	require.Empty(t, failure.UnknownRows)
	require.Equal(t, rows[:1], getRows(t, cluster.Client, collection.Name, rows[0].Key, rows[1].Key))

	response := newHTTPAPI(t, cluster).post("/test/insert", encodeJSON(t, map[string]any{"rows": rows, "request_id": "upload-1"}), http.StatusTooManyRequests)
	require.Subset(t, response.fields, map[string]any{"retryable": true, "refused_rows": []any{1.0}, "unknown_rows": []any{}, "position": failure.Position})
	retrySeconds, err := strconv.Atoi(response.header.Get("Retry-After"))
	require.NoError(t, err)
	require.Positive(t, retrySeconds)

	cluster.ClearFaults()
	_, err = cluster.Client.Insert(t.Context(), collection.Name, rows, client.WithRequestID("upload-1"))
	require.NoError(t, err)
	require.Equal(t, rows, getRows(t, cluster.Client, collection.Name, rows[0].Key, rows[1].Key))
	require.EqualValues(t, 1, collection.ListShards()[1].Head, "the row that was acknowledged three times is written once")
}
