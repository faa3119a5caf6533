package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestRepeatedImportKeepsATakedownUntilItIsAskedToRewrite(t *testing.T) {
	t.Parallel()
	cluster, directory := startSmallCluster(t), t.TempDir()
	createSmallCollection(t, cluster.Client, "photos", 1)
	path := filepath.Join(directory, "rows.jsonl")
	runImport := func(lastLine string, flags ...string) (string, error) {
		require.NoError(t, os.WriteFile(path, []byte(`{"key": "a", "vector": [1]}`+"\n"+lastLine), 0o600))
		command := buildImportCommand(t, directory, "photos", path, cluster.GetGRPCAddresses()[0])
		command.Args = append(append(command.Args, "--json"), flags...)
		output, err := command.Output()
		return string(output), err
	}
	_, err := runImport("invalid")
	require.Error(t, err)
	_, err = cluster.Client.Delete(t.Context(), "photos", []string{"a"})
	require.NoError(t, err)

	const correctedLine = `{"key": "b", "vector": [2]}`
	output, err := runImport(correctedLine)
	require.NoError(t, err)
	require.JSONEq(t, `{"row_count": 1, "skipped_row_count": 1}`, output)
	require.Equal(t, []client.Row{{Key: "b", Vector: []float32{2}}}, getRows(t, cluster.Client, "photos", "a", "b"))

	output, err = runImport(correctedLine, "--skip-rows", "0")
	require.NoError(t, err)
	require.JSONEq(t, `{"row_count": 2}`, output)
	require.Len(t, getRows(t, cluster.Client, "photos", "a", "b"), 2)
}
