package audit

import (
	"errors"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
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

// TestRollingUpgradeOfAnIndex also restores a codebook with second entries at feature version 2, which must train another.
func TestRollingUpgradeOfAnIndex(t *testing.T) {
	if !harness.IsLongRun() {
		t.Skip("requires -long")
	}
	t.Setenv("VECLOG_INDEX_TRAINING_ROWS", "20000")
	generator := synthetic.New(1, indexedDimension)
	source := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	createIndexedCollection(t, source.Client, generator)
	metadata, catalog := source.OpenMetadata()
	collectionID := catalog.GetState().CollectionsByName[indexedName].Id
	requireIndexedResults(t, source.Client, generator, "with one entry")
	require.NoError(t, metadata.UpdateIndex(t.Context(), collectionID, func(index *metapb.Index) bool {
		index.TrainingRequest = &metapb.TrainingRequest{LiveRowCount: indexedRowCount, Reason: "test", HasSecondEntries: true}
		return true
	}))
	store, err := objectstore.Open(source.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	harness.WaitUntil(t, "the bucket records a codebook with second entries", func() bool {
		index, _ := bucket.ReadIndexSetting(t.Context(), store, collectionID)
		return index.GetCodebook().GetHasSecondEntries()
	})

	cluster := startClusterOfBinary(t, harness.BuildRelease(t, "0daf24f"), "--query-nodes", "3")
	api, err := client.New(client.Config{Addresses: cluster.getGatewayFlags("--grpc-address"), Timeout: recoveryTimeout})
	require.NoError(t, err)
	defer api.Close()
	_, err = harness.RunCommand(t, "restore", "--from", source.GetObjectStoreURL(), "--collection", indexedName, "--address", cluster.GRPCAddress)
	require.NoError(t, err)
	requireIndexedResults(t, api, generator, "restored")
	for _, role := range []string{"meta", "log", "query", "flush", "gateway"} {
		for _, node := range cluster.getNodes(role) {
			node.Command[0] = harness.GetBinary(t)
			require.NoError(t, errors.Join(node.stopProcess(syscall.SIGTERM), node.startProcess(), node.waitUntilReady()))
			requireIndexedResults(t, api, generator, node.Name)
		}
	}
	harness.WaitUntil(t, "the feature version is 3", func() bool {
		status, err := api.GetStatus(t.Context())
		return err == nil && status.GetFeatureVersion() >= 3
	})
	requireIndexedResults(t, api, generator, "with plans")
}
