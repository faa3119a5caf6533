package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestExportRoundTripsThroughEveryFormat(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Config{}), t.TempDir()
	expected := []string{`{ "key":"a\n<é>","vector":[-0,1e-30],"attributes":{"empty":[],"large":1e+18,"prices":[1,null,[null]],"safe":false,"tags":["x",null,""],"title":"","zero":0}}`}
	for index := range 12_000 {
		expected = append(expected, fmt.Sprintf(`{ "key":"photo-%05d","vector":[%[1]d,0.1]}`, index))
	}
	path := filepath.Join(directory, "source.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"key":"photo-11999","vector":[0,0],"replaced":true}`+"\n"+strings.Join(expected, "\n")), 0o600))

	for _, format := range []string{"parquet", "arrow", "jsonl"} {
		cluster.CreateCollection(client.Collection{Name: format, Dimension: 2})
		_, err := cluster.RunCommand("import", format, path)
		require.NoError(t, err)
		path = filepath.Join(directory, "export."+format)
		output, err := cluster.RunCommand("export", format, path)
		require.NoError(t, err)
		require.Contains(t, output, "Exported 12,001 rows")
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, slices.Sorted(strings.SplitSeq(strings.TrimSpace(string(content)), "\n")))

	parts := filepath.Join(directory, "parts") + "/"
	output, err := cluster.RunCommand("export", "jsonl", parts, "--filter", `key >= "photo-09000"`, "--part-size", "16KiB", "--format", "jsonl.gz")
	require.NoError(t, err)
	require.Contains(t, output, "Exported 3,000 rows")
	cluster.CreateCollection(client.Collection{Name: "filtered", Dimension: 2})
	_, err = cluster.RunCommand("import", "filtered", parts+"part-*.gz")
	require.NoError(t, err)
	_, err = cluster.RunCommand("export", "filtered", path)
	require.NoError(t, err)
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected[9001:], slices.Sorted(strings.SplitSeq(strings.TrimSpace(string(content)), "\n")))
}

func TestExportReadsOneViewOfShard(t *testing.T) {
	t.Parallel()
	// The shard is twice as large as the flow control windows between the query node and the client.
	const keyCount = 3000
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 4096, ShardCount: 1})
	collection.InsertKeys(0, keyCount)
	collection.InsertKeys(keyCount-200, keyCount)
	collection.DeleteKeys(0, 100)
	exportRows := func(interrupt func()) (rows []checker.Row, err error) {
		err = cluster.Client.ExportShard(t.Context(), collection.Name, 0, func(batch []client.Row) error {
			if len(rows) == 0 {
				interrupt()
			}
			for _, row := range batch {
				rows = append(rows, checker.Row{Key: row.Key, Vector: row.Vector})
			}
			return nil
		})
		return rows, err
	}

	read := collection.Session.BeginRead(checker.ReadOptions{Latest: true})
	expected, err := exportRows(func() {})
	require.NoError(t, err)
	read.CheckGet(load.ListKeys(0, keyCount), expected)
	read.End()
	rows, err := exportRows(func() {
		collection.InsertKeys(keyCount-10, keyCount+10)
		collection.DeleteKeys(keyCount-20, keyCount-10)
		collection.Flush()
	})
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(expected, rows, func(left, right checker.Row) bool {
		return left.Key == right.Key && slices.Equal(left.Vector, right.Vector)
	}),
		"writes during the export changed it")
	collection.VerifyHistory()

	_, err = exportRows(func() { cluster.KillNodes("query") })
	requireRetryable(t, err)
}
