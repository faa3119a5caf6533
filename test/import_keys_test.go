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
	cluster := harness.StartCluster(t, devcluster.Config{})
	cluster.CreateCollection(client.Collection{Name: "photos", Dimension: 1, ShardCount: 1})
	importRow := func(name, line string) error {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(line), 0o600))
		_, err := cluster.RunCommand("import", "photos", path, "--key-prefix", "")
		return err
	}
	require.NoError(t, importRow("first.jsonl", `{"vector": [1]}`))
	require.ErrorContains(t, importRow("second.jsonl", `{"vector": [2]}`), "already has another row")
}
