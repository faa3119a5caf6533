package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfALiveStoreHasAliasesAsRecentAsItsRecords(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	createFlushedCollections(t, cluster, "first", "second")
	var directories []string
	for _, name := range []string{"first", "second"} {
		requireCommand(t, cluster, "alias", "set", "photos", name)
		requireCommand(t, cluster, "flush", "first")
		requireCommand(t, cluster, "flush", "second")
		// A lagging node could replace a document during the copy.
		cluster.StopNodes("flush")
		directories = append(directories, strings.TrimPrefix(copyStore(t, filepath.Join(cluster.DataDirectory, "objects")), "file://"))
		cluster.StartNodes("flush")
	}
	// A copy in key order has read aliases/ before the switch, and everything else after it.
	aliasesDirectory := filepath.Join(directories[1], "aliases")
	require.NoError(t, os.RemoveAll(aliasesDirectory))
	require.NoError(t, os.Rename(filepath.Join(directories[0], "aliases"), aliasesDirectory))
	report, err := runRestore(t, startSmallCluster(t), "file://"+directories[1])
	require.NoError(t, err)
	require.Equal(t, map[string]string{"photos": "second"}, report.Aliases)
}
