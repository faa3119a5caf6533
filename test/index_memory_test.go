package test

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestFullKeyIndexRefusesOnlyItsCollectionsInserts(t *testing.T) {
	t.Parallel()
	const batchSize, maxBatchCount = 5000, 250
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1,
		ExtraFlags: map[string][]string{"query": {"--memory-limit=16MiB"}}})
	full := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 2})
	neighbor := cluster.CreateCollection(client.Collection{Name: "neighbor", ShardCount: 1})
	listKeys := func(batchIndex int) (keys []string) {
		for index := range batchSize {
			keys = append(keys, strconv.Itoa(batchIndex*batchSize+index))
		}
		return keys
	}
	batchCount := 0
	for ; ; batchCount++ {
		require.Less(t, batchCount, maxBatchCount)
		var rows []client.Row
		for _, key := range listKeys(batchCount) {
			rows = append(rows, client.Row{Key: key, Vector: []float32{1}})
		}
		_, err := cluster.Client.Insert(t.Context(), full.Name, rows, client.WithoutRetries())
		if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
			requireRetryable(t, err)
			if strings.Contains(failure.Message, "--memory-limit") {
				break
			}
		}
		// The test's limit is so low that the rows of one poll interval could exceed it.
		require.NotEmpty(t, getRows(t, cluster.Client, full.Name, "0"))
	}
	requireService := func() {
		require.Len(t, getRows(t, cluster.Client, full.Name, "0"), 1)
		neighbor.InsertKeys(0, 10)
		require.NoError(t, neighbor.Session.Count(t.Context(), load.Strong))
		require.Zero(t, cluster.SumMetric("query", "veclog_query_load_failures_total"))
	}
	requireService()
	full.Flush()
	cluster.RestartNodes("query")
	requireService()

	for batchIndex := range batchCount / 2 {
		_, err := cluster.Client.Delete(t.Context(), full.Name, listKeys(batchIndex))
		require.NoError(t, err)
	}
	insertRows(t, cluster.Client, full.Name, client.Row{Key: "new", Vector: []float32{1}})
}
