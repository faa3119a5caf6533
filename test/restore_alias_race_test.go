package test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/restore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func TestRestoreDoesNotSwitchAnAliasThatIsCreatedMeanwhile(t *testing.T) {
	t.Parallel()
	cluster, backupURL := startSmallCluster(t), "file://"+t.TempDir()
	createFlushedCollections(t, cluster, "a", "b")
	requireCommand(t, cluster, "alias", "set", "current", "a")
	runBackup(t, cluster, backupURL)
	requireCommand(t, cluster, "alias", "delete", "current")
	require.NoError(t, cluster.Client.PurgeCollection(t.Context(), "a", ""))

	createAlias := sync.OnceFunc(func() {
		_, err := cluster.Client.SetAlias(t.Context(), "current", "b")
		assert.NoError(t, err)
	})
	target := newClientWithEvent(t, cluster, func(method string) {
		if method == "SetAlias" {
			createAlias()
		}
	})
	source, err := objectstore.Open(backupURL, nil)
	require.NoError(t, err)
	report, err := restore.Run(t.Context(), restore.Config{Source: source, Target: target, Collection: "a", Concurrency: 4, OnProgress: func(int64) {}})
	require.NoError(t, err)
	aliases, err := cluster.Client.ListAliases(t.Context())
	require.NoError(t, err)
	require.Equal(t, "b", aliases[0].Collection)
	require.Empty(t, report.Aliases)
	require.Contains(t, report.Warnings[0], `Alias "current" of "a" is not restored`)
}
