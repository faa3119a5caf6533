package test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// scanAllRows returns the rows of a collection by key, and the number of pages that they took.
func scanAllRows(t *testing.T, c *client.Client, name string) (rowsByKey map[string]client.Row, pageCount int) {
	rowsByKey = map[string]client.Row{}
	for query := (client.ScanQuery{IncludeVector: true, Limit: client.MaxRowCount}); pageCount == 0 || query.Cursor != ""; pageCount++ {
		page, err := c.Scan(harness.NewContext(t), name, query, client.WithStrongConsistency())
		require.NoError(t, err)
		for _, row := range page.Rows {
			rowsByKey[row.Key] = row
		}
		query.Cursor = page.NextCursor
	}
	return rowsByKey, pageCount
}

func TestInt8IsRefusedUntilTheUpgradeCompletes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	holdEmptyClusterAtVersion(t, cluster, feature.Version4)
	arguments := []string{"collection", "create", "test", "--dimension", "2", "--metric", "l2", "--shard-count", "1", "--vector-type", "int8"}
	_, err := cluster.RunCommand(arguments...)
	require.ErrorContains(t, err, "vector_type: int8 requires feature version 5, but the cluster has 4")
	requireCollectionCount(t, cluster, 0)

	metadata, _ := cluster.OpenMetadata()
	metadata.RegisterNode(t.Context(), &metapb.Node{Name: "old", FeatureVersion: uint32(feature.Latest)})
	harness.WaitUntil(t, "the feature version rises", func() bool {
		status, err := cluster.Client.GetStatus(t.Context())
		return err == nil && status.FeatureVersion == uint32(feature.Latest)
	})
	requireCommand(t, cluster, arguments...)
}

func TestInt8StoresZeroTinyAndHugeVectors(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	written := []client.Row{
		{Key: "zero", Vector: []float32{0, 0, 0}}, {Key: "subnormal", Vector: []float32{1e-40, -1e-45, 0}},
		{Key: "tiny", Vector: []float32{0x7fp-126, 0x3p-127, 1e-45}}, {Key: "huge", Vector: []float32{1, -0x7fp55, 0x5p54}},
	}
	expected := [][]float32{{0, 0, 0}, {0, 0, 0}, {0x7fp-126, 0x2p-126, 0}, {0, -0x7fp55, 0x2p55}}
	for metric, hugeDistance := range map[client.Metric]float32{client.L2: 0, client.Dot: -(127*127 + 4) * 0x1p110} {
		collection := cluster.CreateCollection(client.Collection{Name: string(metric), Dimension: 3, Metric: metric, ShardCount: 1, VectorType: client.Int8})
		insertRows(t, cluster.Client, collection.Name, written...)
		for range 2 {
			for index, row := range written {
				require.Equal(t, expected[index], getRows(t, cluster.Client, collection.Name, row.Key)[0].Vector, row.Key)
			}
			require.Equal(t, []client.Hit{{Key: "huge", Distance: hugeDistance}}, searchHits(t, cluster.Client, collection.Name, client.Query{Vector: written[3].Vector, TopK: 1}))
			require.Len(t, searchHits(t, cluster.Client, collection.Name, client.Query{Vector: written[0].Vector}), len(written))
			collection.Flush()
		}
	}
}

// The rows take 17 MB as stored, but more than the limit of a response as float32.
func TestInt8ScanPageAllowsForTheWidenedVectors(t *testing.T) {
	t.Parallel()
	const dimension, rowCount = 4096, 4200
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{Dimension: dimension, ShardCount: 1, VectorType: client.Int8})
	rows, vector := make([]client.Row, rowCount), slices.Repeat([]float32{127, -3}, dimension/2)
	for index := range rows {
		rows[index] = client.Row{Key: fmt.Sprint(index), Vector: vector}
	}
	for batch := range slices.Chunk(rows, 600) {
		insertRows(t, cluster.Client, collection.Name, batch...)
	}
	rowsByKey, pageCount := scanAllRows(t, cluster.Client, collection.Name)
	require.Len(t, rowsByKey, rowCount)
	require.Greater(t, pageCount, 1)
	require.Equal(t, vector, rowsByKey["7"].Vector)
}

func TestInt8RowsAreEqualInEveryCopyAndAfterEveryRecovery(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{
		"flush": {"--target-segment-count", "2"},
	}}), t}
	// The odd dimension misaligns the scales.
	schema := client.Collection{Dimension: 37, Metric: client.Cosine, ShardCount: 2, VectorType: client.Int8, SealInterval: manualSealInterval}
	collection := cluster.CreateCollection(schema)
	running := collection.StartLoad(load.Config{KeyCount: 1000, DeleteFraction: 0.05})
	for _, role := range []string{"query", "log", "flush", "gateway"} {
		running.WaitForProgress()
		collection.Flush()
		cluster.RestartNodes(role)
	}
	harness.WaitUntil(t, "segments are compacted", func() bool {
		collection.Flush()
		return cluster.SumMetric("flush", "veclog_flush_compactions_total") > 0
	})
	running.WaitForProgress()
	running.Stop()
	collection.VerifyHistory()
	// Stop has canceled the writes in flight, which may commit until their client closes.
	require.NoError(t, cluster.Client.Close())
	cluster.Client = cluster.NewClient(client.Config{})
	expected, _ := scanAllRows(t, cluster.Client, collection.Name)
	query := client.Query{Vector: slices.Repeat([]float32{0.3}, schema.Dimension), TopK: 1000}
	expectedHits := searchHits(t, cluster.Client, collection.Name, query)
	requireRows := func(name string) {
		session := cluster.NewClient(client.Config{})
		described, err := session.DescribeCollection(harness.NewContext(t), name)
		require.NoError(t, err)
		require.Equal(t, client.Int8, described.VectorType, name)
		actual, _ := scanAllRows(t, session, name)
		require.Equal(t, expected, actual, name)
		require.Equal(t, expectedHits, searchHits(t, session, name, query), name)
	}

	backupURL := "file://" + t.TempDir()
	requireCommand(t, cluster.Cluster, "snapshot", "create", collection.Name, "first")
	requireCommand(t, cluster.Cluster, "restore", "--collection", collection.Name, "--snapshot", "first", "--as", "snapshot")
	requireCommand(t, cluster.Cluster, "backup", "--to", backupURL)
	requireCommand(t, cluster.Cluster, "restore", "--from", backupURL, "--collection", collection.Name, "--as", "backup")
	requireRows("snapshot")
	requireRows("backup")

	// With log-1 down, log-0 holds every row of these imports, and no segment does.
	cluster.KillNodes("log-1")
	importedNames := []string{"parquet", "jsonl"}
	for _, schema.Name = range importedNames {
		path := filepath.Join(t.TempDir(), "rows."+schema.Name)
		cluster.CreateCollection(schema)
		requireCommand(t, cluster.Cluster, "export", collection.Name, path)
		requireCommand(t, cluster.Cluster, "import", schema.Name, path)
		requireRows(schema.Name)
	}
	cluster.KillNodes("log-2")
	cluster.DeleteNodeData("log-1", "log-2")
	cluster.launchNodes("log-1", "log-2")
	for _, name := range importedNames {
		output, err := harness.RunCommand(t, "recover", name, "--accept-data-loss",
			"--meta-endpoints", strings.Join(cluster.GetMetaEndpoints(), ","), "--object-store", cluster.GetObjectStoreURL())
		require.NoError(t, err, output)
		require.Contains(t, output, "Recovered collection")
		requireRows(name)
	}

	schema.Name = "unflushed"
	cluster.CreateCollection(schema)
	insertRows(t, cluster.Client, schema.Name, slices.Collect(maps.Values(expected))...)
	cluster.KillNodes()
	cluster.DeleteNodeData("meta", "query")
	for _, node := range cluster.SelectNodes() {
		cluster.launchNodes(node.Name)
	}
	cluster.declareLost("--object-store", cluster.GetObjectStoreURL())
	cluster.waitForRecoveredNodes()
	requireRows(schema.Name)
}
