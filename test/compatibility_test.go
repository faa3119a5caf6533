package test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

var archiveOutput = flag.String("archive-output", "", "file to which TestNewDataDirectoryArchiveOpens writes its archive")

// archivedWrite inserts or deletes the keys with an index in [firstKey, endKey).
type archivedWrite struct {
	firstKey, endKey    int
	isDelete, isFlushed bool
	requestID           string
}

// The committed archives hold this schema and these writes, so neither may change.
var (
	archivedSchema = client.Collection{Name: "photos", Dimension: 3, Metric: client.L2, VectorType: client.Float32, ShardCount: 4, LogGroupCount: 2, SealInterval: manualSealInterval}
	archivedWrites = []archivedWrite{
		{firstKey: 0, endKey: 200, requestID: "sealed-request", isFlushed: true},
		{firstKey: 0, endKey: 20, isDelete: true},
		{firstKey: 150, endKey: 250, isFlushed: true},
		{firstKey: 220, endKey: 300, requestID: "unflushed-request"},
		{firstKey: 100, endKey: 120, isDelete: true},
		{firstKey: 290, endKey: 310, isDelete: true},
		{firstKey: 10, endKey: 30},
	}
)

// applyArchivedWrite applies archivedWrites[writeIndex] to model and returns its keys and rows.
func applyArchivedWrite(model map[string]client.Row, writeIndex int) (keys []string, rows []client.Row) {
	write := archivedWrites[writeIndex]
	for index := write.firstKey; index < write.endKey; index++ {
		row := client.Row{
			Key: fmt.Sprintf("photo-é-%03d", index), Vector: []float32{float32(index), float32(writeIndex) / 8, -0.1},
			Attributes: map[string]any{"width": float64(index), "safe": index%2 == 0, "licence": fmt.Sprint("v", writeIndex), "tags": []string{"a", ""}},
		}
		keys, rows, model[row.Key] = append(keys, row.Key), append(rows, row), row
		if write.isDelete {
			delete(model, row.Key)
		}
	}
	return keys, rows
}

func TestNewDataDirectoryArchiveOpens(t *testing.T) {
	t.Parallel()
	// Without retention the log is truncated at each checkpoint, so the archive holds log snapshots.
	flags := map[string][]string{
		"log":   append([]string{"--retention-time", "1ms"}, smallWALFlags["log"]...),
		"query": {fmt.Sprint("--index-training-rows=", archivedIndexedRowCount)},
	}
	cluster := harness.StartCluster(t, devcluster.Config{ExtraFlags: flags})
	collection := cluster.CreateCollection(archivedSchema)
	for writeIndex, write := range archivedWrites {
		var err error
		if keys, rows := applyArchivedWrite(map[string]client.Row{}, writeIndex); write.isDelete {
			_, err = cluster.Client.Delete(t.Context(), collection.Name, keys)
		} else {
			_, err = cluster.Client.Insert(t.Context(), collection.Name, rows, client.WithRequestID(write.requestID))
		}
		require.NoError(t, err)
		if write.isFlushed {
			const metric, replicaCount = "veclog_log_truncations_total", 3
			expected := cluster.SumMetric("log", metric) + float64(replicaCount*archivedSchema.LogGroupCount)
			collection.Flush()
			harness.WaitUntil(t, "the log is truncated", func() bool { return cluster.SumMetric("log", metric) >= expected })
		}
	}
	writeIndexedCollection(t, cluster)
	archive := cluster.ArchiveDataDirectory()
	verifyIndexedCollection(t, verifyArchive(t, archive), archive)
	if *archiveOutput != "" {
		require.NoError(t, os.WriteFile(*archiveOutput, archive, 0o666))
	}
}

func TestStoredDataDirectoriesOpen(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/data-directories/*.tar.zst")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := os.ReadFile(path)
			require.NoError(t, err)
			if cluster := verifyArchive(t, archive); !strings.HasPrefix(filepath.Base(path), "format-1") {
				verifyIndexedCollection(t, cluster, archive)
			}
		})
	}
}

// The upgrade of a stopped cluster waits for every registered node, so an empty directory must be able to replace a lost one.
func TestStoppedClusterIsUpgradedAfterTheLossOfANodeOfEachRole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"format-1", "format-2", "format-3", "format-4", "format-5"} {
		t.Run(name, func(t *testing.T) {
			archive, err := os.ReadFile("testdata/data-directories/" + name + ".tar.zst")
			require.NoError(t, err)
			directory := harness.ExtractArchive(t, archive)
			for _, lostNode := range []string{"meta-1", "log-1", "query-0", "flush-0", "gateway-0"} {
				require.DirExists(t, filepath.Join(directory, lostNode))
				require.NoError(t, os.RemoveAll(filepath.Join(directory, lostNode)))
			}
			cluster := harness.StartCluster(t, devcluster.Config{DataDirectory: directory})
			requireArchivedRows(t, cluster.Client, buildArchivedModel())
		})
	}
}

func buildArchivedModel() map[string]client.Row {
	model := map[string]client.Row{}
	for writeIndex := range archivedWrites {
		applyArchivedWrite(model, writeIndex)
	}
	return model
}

func verifyArchive(t *testing.T, archive []byte) *harness.Cluster {
	// A flush node seals overdue rows as soon as it starts, so a second copy shows which rows the archive had sealed.
	archivedStore := filepath.Join(harness.ExtractArchive(t, archive), "objects")
	cluster := harness.StartCluster(t, devcluster.Config{DataDirectory: harness.ExtractArchive(t, archive)})
	schema, err := cluster.Client.DescribeCollection(t.Context(), archivedSchema.Name)
	require.NoError(t, err)
	collectionID := schema.ID
	require.Equal(t, client.WriteState{Mode: client.Writable}, schema.WriteState)
	schema.ID, schema.WriteState = "", client.WriteState{}
	require.Equal(t, archivedSchema, schema)
	model := buildArchivedModel()
	requireArchivedRows(t, cluster.Client, model)
	shards, err := cluster.Client.ListShards(t.Context(), schema.Name)
	require.NoError(t, err)
	for _, shard := range shards {
		var sealedEnd uint64
		for _, id := range manifest.ParseListing(listMatches(t, archivedStore, fmt.Sprintf("%s%s/%04d/*", manifest.CollectionsPrefix, collectionID, shard.Index))).Segments {
			sealedEnd = max(sealedEnd, id.End)
		}
		require.True(t, 0 < sealedEnd && sealedEnd < shard.Head, "expected sealed rows through %d and unflushed rows in %+v", sealedEnd, shard)
		require.GreaterOrEqual(t, shard.Checkpoint, sealedEnd)
	}

	resendArchivedRequests(t, cluster.Client)
	_, err = cluster.Client.Flush(t.Context(), schema.Name)
	require.NoError(t, err)
	cluster.KillNodes()
	cluster.DeleteNodeData("query")
	cluster.StartNodes()
	requireArchivedRows(t, cluster.Client, model)
	return cluster
}

// resendArchivedRequests repeats the writes that have a request_id, which must not undo the later writes. The
// retry window is in log time, which does not advance while the cluster is stopped.
func resendArchivedRequests(t *testing.T, c *client.Client) {
	for writeIndex, write := range archivedWrites {
		if write.requestID != "" {
			_, rows := applyArchivedWrite(map[string]client.Row{}, writeIndex)
			_, err := c.Insert(t.Context(), archivedSchema.Name, rows, client.WithRequestID(write.requestID))
			require.NoError(t, err)
		}
	}
}

func requireArchivedRows(t *testing.T, c *client.Client, model map[string]client.Row) {
	t.Helper()
	keys := slices.Sorted(maps.Keys(model))
	rows := getRows(t, c, archivedSchema.Name, keys...)
	// The distance from this vector grows with the key's index.
	hits := searchHits(t, c, archivedSchema.Name, client.Query{Vector: []float32{0, 0, 0}, TopK: 1000}, client.WithStrongConsistency())
	require.Len(t, rows, len(keys))
	require.Len(t, hits, len(keys))
	for index, key := range keys {
		require.Equal(t, model[key], rows[index])
		require.Equal(t, key, hits[index].Key)
	}
}
