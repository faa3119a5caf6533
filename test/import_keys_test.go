package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestEmptyKeyPrefixReplacesNoRow(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Config{}), t.TempDir()
	cluster.CreateCollection(client.Collection{Name: "photos", Dimension: 1, ShardCount: 1})
	importRow := func(name, line string) error {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(line), 0o600))
		_, err := cluster.RunCommand("import", "photos", path, "--key-prefix", "")
		return err
	}
	require.NoError(t, importRow("first.jsonl", `{"vector": [1]}`))
	require.ErrorContains(t, importRow("second.jsonl", `{"vector": [2]}`), "already has another row")
	// Each command has an empty cache directory, so the cluster alone knows this path.
	require.ErrorContains(t, importRow("first.jsonl", `{"vector": [2]}`), "has received this input before")
	rows := scanRowsByKey(t, cluster.Client, "photos")
	require.Len(t, rows, 1)
	for _, row := range rows {
		require.Equal(t, []float32{1}, row.Vector)
	}
}
