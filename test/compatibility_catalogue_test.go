package test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

var catalogueArchiveOutput = flag.String("catalogue-archive-output", "", "file to which TestNewCatalogueArchiveOpens writes its archive")

// The committed archives hold the stored features of feature version 5 in this state, so it may not change. An int8 collection has
// a vector index, a text index and term files. A backup and a standby have its sealed writes, and only the log has the later ones.
// Each of the two phases inserts rows with archivedInsertVersion, and deletes archivedTombstoneCount with archivedDeleteVersion.
const (
	archivedInsertVersion, archivedDeleteVersion = 1<<63 + 1, 1<<63 + 5
	archivedTombstoneCount                       = 10
	archivedTombstoneRetention                   = 24 * time.Hour
)

var archivedCatalogueSchema = client.Collection{
	Name: "catalogue", Dimension: 32, Metric: client.Cosine, VectorType: client.Int8, ShardCount: 1, SealInterval: manualSealInterval, TombstoneRetention: time.Hour,
}

// buildArchivedCatalogueRows returns vectors that int8 stores exactly. They have unit norms, which index files record, and form groups of duplicates.
func buildArchivedCatalogueRows() (rows []client.Row, keys []string) {
	for index := range archivedIndexedRowCount + archivedUnflushedRowCount {
		vector := make([]float32, archivedCatalogueSchema.Dimension)
		vector[index%32], vector[(index+1+index/32%4)%32] = 127.0/128, -16.0/128
		keys = append(keys, fmt.Sprintf("row-%03d", index))
		rows = append(rows, client.Row{Key: keys[index], Vector: vector, Version: archivedInsertVersion, Attributes: map[string]any{
			"title": []string{"Running dogs", "A café at night", "The dog runs home"}[index%3],
			"tags":  []any{fmt.Sprint("tag-", index%7), nil}, "price": float64(index),
		}})
	}
	return rows, keys
}

func TestNewCatalogueArchiveOpens(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, ExtraFlags: map[string][]string{
		"log": smallWALFlags["log"], "query": {fmt.Sprint("--index-training-rows=", archivedIndexedRowCount-archivedTombstoneCount)},
	}})
	rows, keys := buildArchivedCatalogueRows()
	collection := cluster.CreateCollection(archivedCatalogueSchema)
	name := collection.Name
	writeRows := func(inserted []client.Row, firstDeletedIndex int) {
		insertRows(t, cluster.Client, name, inserted...)
		versions := slices.Repeat([]uint64{archivedDeleteVersion}, archivedTombstoneCount)
		_, err := cluster.Client.Delete(t.Context(), name, keys[firstDeletedIndex:][:archivedTombstoneCount], client.WithVersions(versions...))
		require.NoError(t, err)
	}
	_, err := cluster.Client.SetTombstoneRetention(t.Context(), name, archivedTombstoneRetention)
	require.NoError(t, err)
	collection.CreateIndex()
	writeRows(rows[:archivedIndexedRowCount], 0)
	collection.Flush()
	collection.WaitUntilIndexReady()
	createTextIndex(t, cluster.Client, name, client.TextIndexOptions{Attributes: []string{"title"}})
	requireCatalogueRows(t, cluster.Client, name, rows[archivedTombstoneCount:archivedIndexedRowCount])
	for _, pattern := range []string{"objects/collections/*/index/*/*/*.index", "objects/collections/*/text-settings/*.json", "objects/collections/*/tombstone-settings/*.json"} {
		harness.WaitUntil(t, "a file matches "+pattern, func() bool { return len(listMatches(t, cluster.DataDirectory, pattern)) > 0 })
	}
	harness.WaitUntil(t, "the state file names the term files of the tags, prices and words", func() bool {
		return slices.ContainsFunc(listMatches(t, cluster.DataDirectory, "query-0/cache/terms/*/state"), func(path string) bool {
			state, err := os.ReadFile(path)
			return err == nil && bytes.Count(state, []byte(`"Runs"`)) >= 3
		})
	})
	requireCommand(t, cluster, "backup", "--to", "file://"+filepath.Join(cluster.DataDirectory, "backup"))
	requireCommand(t, cluster, "mirror", name, "standby", "--until-caught-up")
	writeRows(rows[archivedIndexedRowCount:], archivedTombstoneCount)
	archive := cluster.ArchiveDataDirectory()
	verifyCatalogueArchive(t, archive)
	if *catalogueArchiveOutput != "" {
		require.NoError(t, os.WriteFile(*catalogueArchiveOutput, archive, 0o666))
	}
}

func TestStoredCatalogueArchivesOpen(t *testing.T) {
	t.Parallel()
	for _, path := range listMatches(t, "testdata/catalogue", "*.tar.zst") {
		archive, err := os.ReadFile(path)
		require.NoError(t, err)
		t.Run(filepath.Base(path), func(t *testing.T) { verifyCatalogueArchive(t, archive) })
	}
	require.FileExists(t, "testdata/catalogue/format-5.tar.zst")
}

func verifyCatalogueArchive(t *testing.T, archive []byte) {
	directory, name := harness.ExtractArchive(t, archive), archivedCatalogueSchema.Name
	archivedStoreURL := copyStore(t, filepath.Join(directory, "objects"))
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, DataDirectory: directory})
	rows, keys := buildArchivedCatalogueRows()
	sealedRows, latestRows := rows[archivedTombstoneCount:archivedIndexedRowCount], rows[2*archivedTombstoneCount:]
	requireCatalogueRows(t, cluster.Client, name, latestRows)

	requireCatalogueRows(t, cluster.Client, "standby", sealedRows)
	require.Equal(t, client.Standby, describeCollection(t, cluster.Client, "standby").WriteState.Mode)
	output, err := cluster.RunCommand("mirror", name, "standby", "--until-caught-up", "--json")
	require.NoError(t, err)
	require.Contains(t, output, fmt.Sprintf(`"copied_count":%d,`, archivedUnflushedRowCount+archivedTombstoneCount), "the mirror must resume from its checkpoint")
	_, err = cluster.Client.PromoteCollection(t.Context(), "standby", false)
	require.NoError(t, err)

	for targetName, sourceURL := range map[string]string{"backup": "file://" + filepath.Join(directory, "backup"), "store": archivedStoreURL} {
		requireCommand(t, cluster, "restore", "--from", sourceURL, "--collection", name, "--as", targetName)
	}
	for name, expected := range map[string][]client.Row{name: latestRows, "standby": latestRows, "backup": sealedRows, "store": sealedRows} {
		schema := describeCollection(t, cluster.Client, name)
		require.Equal(t, []any{client.Int8, archivedTombstoneRetention}, []any{schema.VectorType, schema.TombstoneRetention}, name)
		// Each tombstone and each row has at least the version of this write.
		lateCount := slices.Index(keys, expected[0].Key) + 1
		require.Equal(t, keys[:lateCount], insertRows(t, cluster.Client, name, rows[:lateCount]...).SkippedKeys, name)
		requireCatalogueRows(t, cluster.Client, name, expected)
		if name != "standby" {
			requireStoredCatalogueIndex(t, cluster.Client, name, expected)
		}
	}
}

// requireCatalogueRows requires that a scan, filters and a keyword search all find exactly the expected rows.
func requireCatalogueRows(t *testing.T, c *client.Client, name string, expected []client.Row) {
	rowsByKey := scanRowsByKey(t, c, name)
	require.Len(t, rowsByKey, len(expected), name)
	var filteredKeys, matchingKeys []string
	for _, row := range expected {
		require.Equal(t, row, rowsByKey[row.Key], name)
		if row.Attributes["tags"].([]any)[0] == "tag-3" && row.Attributes["price"].(float64) < 510 {
			filteredKeys = append(filteredKeys, row.Key)
		}
		if row.Attributes["title"] != "A café at night" {
			matchingKeys = append(matchingKeys, row.Key)
		}
	}
	waitUntilTextIndexReady(t, c, name)
	filtered := client.Query{Vector: expected[0].Vector, Filter: `"tag-3" in attributes.tags && attributes.price < 510.0`, TopK: 1000}
	require.Equal(t, filteredKeys, searchSortedKeys(t, c, name, filtered), name)
	require.Equal(t, matchingKeys, searchSortedKeys(t, c, name, client.Query{Text: "dog run", TextOperator: "and", TopK: 1000}), name)
}

// requireStoredCatalogueIndex relies on the collection being too small for a training at the default --index-training-rows.
func requireStoredCatalogueIndex(t *testing.T, c *client.Client, name string, rows []client.Row) {
	harness.WaitUntil(t, "the stored index of "+name+" answers a search", func() bool {
		result, err := c.Search(t.Context(), name, client.Query{Vector: rows[0].Vector})
		return err == nil && !result.Exact
	})
	for _, row := range rows[:128] {
		var duplicateKeys []string
		for _, other := range rows {
			if slices.Equal(row.Vector, other.Vector) {
				duplicateKeys = append(duplicateKeys, other.Key)
			}
		}
		require.Equal(t, duplicateKeys, searchSortedKeys(t, c, name, client.Query{Vector: row.Vector, TopK: len(duplicateKeys)}), name)
	}
}

func searchSortedKeys(t *testing.T, c *client.Client, name string, query client.Query) (keys []string) {
	for _, hit := range searchHits(t, c, name, query, client.WithStrongConsistency()) {
		keys = append(keys, hit.Key)
	}
	slices.Sort(keys)
	return keys
}
