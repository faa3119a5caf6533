package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/bulk"
)

func TestResumedImportContinuesAtADeletedKey(t *testing.T) {
	t.Parallel()
	cluster, directory := startSmallCluster(t), t.TempDir()
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 2, VectorType: client.Float16})
	described, err := cluster.Client.DescribeCollection(t.Context(), collection.Name)
	require.NoError(t, err)
	path := filepath.Join(directory, "rows.jsonl")
	content := `{"key": "a", "vector": [1]}` + "\n" + `{"key": "b", "vector": [2]}` + "\n" + `{"key": "c", "vector": [3]}` + "\ninvalid"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	runImport := func() int64 {
		options := bulk.ImportOptions{CheckpointDirectory: directory, ReportNotice: func(string) {}, ReportProgress: func(bulk.Progress) {}, ReportRetry: func(error) {}}
		rowCount, err := bulk.Import(t.Context(), cluster.NewClient(client.Config{}), described, []string{path}, options)
		require.ErrorContains(t, err, "line 4")
		return rowCount
	}
	require.EqualValues(t, 3, runImport())
	require.Zero(t, runImport())
	_, err = cluster.Client.Delete(t.Context(), collection.Name, []string{"b"})
	require.NoError(t, err)
	require.EqualValues(t, 2, runImport())
	stored, err := cluster.Client.GetWithoutVectors(t.Context(), collection.Name, []string{"b"}, client.WithStrongConsistency())
	require.NoError(t, err)
	require.Len(t, stored.Rows, 1)
	require.Empty(t, stored.Rows[0].Vector)
}
