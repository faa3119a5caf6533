package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const handoffMetric = "veclog_query_handoffs_total"

func TestEveryRowAppearsOnceThroughHandoffs(t *testing.T) {
	t.Parallel()
	const keyCount = 2000
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 32, SealInterval: 100 * time.Millisecond})
	background := collection.StartLoad(load.Config{KeyCount: keyCount, TopK: 2 * keyCount, DeleteFraction: 0.3, MaxBatchSize: 64})
	for range 20 {
		cluster.WaitForMetricIncrease("query-0", handoffMetric, 100)
		background.WaitForReads(1)
	}
	background.StopAndVerify()
}

func TestVisibleCountIsConstantThroughOverwrites(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Metric: client.Cosine, SealInterval: 100 * time.Millisecond, LogGroupCount: 2})
	collection.InsertKeys(0, keyCount)
	reader := cluster.NewClient(client.Config{})
	initial, err := reader.Count(t.Context(), collection.Name, client.WithStrongConsistency())
	require.NoError(t, err)
	options := []client.ReadOption{client.WithoutSessionPositions(), client.WithPositions(initial.Position)}
	query := client.Query{Vector: collection.Session.NewVector(0, 1), TopK: 2 * keyCount}

	background := collection.StartLoad(load.Config{KeyCount: keyCount, TopK: query.TopK})
	harness.WaitUntil(t, "the query nodes complete 600 handoffs", func() bool {
		for range 10 {
			result, err := reader.Count(t.Context(), collection.Name, options...)
			require.NoError(t, err)
			require.EqualValues(t, keyCount, result.RowCount)
			require.Len(t, searchHits(t, reader, collection.Name, query, options...), keyCount)
		}
		return cluster.SumMetric("query", handoffMetric) >= 600
	})
	background.StopAndVerify()
}

// flushAndWaitForHandoff seals a one-shard collection and waits until both replicas serve the new segment.
func flushAndWaitForHandoff(t *testing.T, cluster *harness.Cluster, collection *harness.Collection) {
	t.Helper()
	expected := cluster.SumMetric("query", handoffMetric) + 2
	collection.Flush()
	harness.WaitUntil(t, "both replicas hand off", func() bool { return cluster.SumMetric("query", handoffMetric) >= expected })
}

// checkEveryCopy calls check while the unsealed rows of a one-shard collection pass through each state.
func checkEveryCopy(t *testing.T, cluster *harness.Cluster, collection *harness.Collection, check func(state string)) {
	check("growing")
	cluster.RestartNodes("query")
	check("replayed from the log")
	collection.Flush()
	harness.WaitUntil(t, "the growing rows are released", func() bool { return cluster.SumMetric("query", "veclog_query_growing_bytes") == 0 })
	check("handed off")
	cluster.KillNodes()
	cluster.DeleteNodeData("query", "flush")
	cluster.StartNodes()
	check("loaded from object storage")
}

func TestReplacedVectorNeverReturns(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1, SealInterval: manualSealInterval})
	var expected []client.Hit
	for index := range 5 {
		key, component := fmt.Sprint("stable-", index), float32(1+index)
		insertRows(t, cluster.Client, collection.Name, client.Row{Key: key, Vector: []float32{component}})
		expected = append(expected, client.Hit{Key: key, Distance: component * component})
	}
	moveRows := func(component float32) {
		for index := range 2 * len(expected) {
			insertRows(t, cluster.Client, collection.Name, client.Row{Key: fmt.Sprint("moved-", index), Vector: []float32{component}})
		}
	}
	moveRows(0)
	flushAndWaitForHandoff(t, cluster, collection)
	moveRows(1000)

	checkEveryCopy(t, cluster, collection, func(state string) {
		require.Equal(t, expected, searchHits(t, cluster.Client, collection.Name, client.Query{Vector: []float32{0}, TopK: len(expected)}), state)
	})
}

func TestLastOccurrenceInRequestWins(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1, SealInterval: manualSealInterval})
	rows := []client.Row{
		{Key: "repeated", Vector: []float32{1}, Attributes: map[string]any{"first": true}},
		{Key: "repeated", Vector: []float32{5}},
		{Key: "other", Vector: []float32{2}},
		{Key: "repeated", Vector: []float32{3}, Attributes: map[string]any{"tags": []string{"last"}}},
	}
	insertRows(t, cluster.Client, collection.Name, rows...)

	checkEveryCopy(t, cluster, collection, func(state string) {
		require.Equal(t, rows[2:], getRows(t, cluster.Client, collection.Name, "other", "repeated"), state)
		expected := []client.Hit{{Key: "other", Distance: 4}, {Key: "repeated", Distance: 9, Attributes: rows[3].Attributes}}
		require.Equal(t, expected, searchHits(t, cluster.Client, collection.Name, client.Query{Vector: []float32{0}}), state)
	})
}
