package test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestLogPressureSealsTheShardsThatPinTheLog(t *testing.T) {
	t.Parallel()
	const shardCount, dimension = 4, 1024
	for name, test := range map[string]struct {
		flag                   string
		requestCount, rowCount int
	}{
		"bytes":   {"--max-backlog=8MiB", 60, 100},
		"entries": {"--max-stored-entries=100", 150, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{
				"log": {test.flag}, "flush": {"--seal-size=1MiB"},
			}})
			schema := client.Collection{Dimension: dimension, ShardCount: shardCount, LogGroupCount: 1, SealInterval: 24 * time.Hour}
			collection := cluster.CreateCollection(schema)
			schema.Name = "neighbor"
			neighbor := cluster.CreateCollection(schema)
			neighbor.InsertKeys(0, 4)
			rowsByShard := map[uint32]client.Row{}
			for index := 0; len(rowsByShard) < shardCount; index++ {
				row := client.Row{Key: strconv.Itoa(index), Vector: make([]float32, dimension)}
				rowsByShard[shard.RouteKey(row.Key, shardCount)] = row
				insertRows(t, cluster.Client, collection.Name, row)
			}
			for range test.requestCount {
				insertRows(t, cluster.Client, collection.Name, slices.Repeat([]client.Row{rowsByShard[0]}, test.rowCount)...)
			}
			harness.WaitUntil(t, "the cold shards are sealed", func() bool {
				return !slices.ContainsFunc(collection.ListShards()[1:], func(cold client.Shard) bool { return cold.Checkpoint < cold.Head })
			})
			harness.WaitUntil(t, "the log is truncated", func() bool { return cluster.SumMetric("log", "veclog_log_truncations_total") > 0 })
			for _, untouched := range neighbor.ListShards() {
				require.Zero(t, untouched.Checkpoint, "a collection that pins little keeps its seal interval")
			}
			require.NoError(t, neighbor.Session.Count(t.Context(), load.Strong))
		})
	}
}
