package test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// TestCorruptLogDiskElectsNoStaleLeader acknowledges rows on log-0 and log-1 only, and then starts log-1 with a
// corrupt disk beside log-2, which lacks the rows. The two must not form a quorum.
func TestCorruptLogDiskElectsNoStaleLeader(t *testing.T) {
	t.Parallel()
	for name, corruption := range map[string]func(t *testing.T, directory, backup string){
		"empty": func(t *testing.T, directory, _ string) { require.NoError(t, os.RemoveAll(directory)) },
		"old": func(t *testing.T, directory, backup string) {
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.CopyFS(directory, os.DirFS(backup)))
		},
		"corrupt": func(t *testing.T, directory, _ string) {
			paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
			require.NoError(t, err)
			file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.WriteAt(bytes.Repeat([]byte{0xff}, wal.BlockSize), wal.BlockSize)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flags := map[string][]string{"log": {"--wal-file-size=4MiB", "--peer-grace-period=1s"}}
			cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: flags})
			collection := cluster.CreateCollection(client.Collection{SealInterval: manualSealInterval})
			collection.InsertKeys(0, 500)
			directory, backup := filepath.Join(cluster.SelectNodes("log-1")[0].DataDirectory, "wal"), t.TempDir()
			cluster.KillNodes("log-1")
			require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
			cluster.StartNodes("log-1")
			cluster.KillNodes("log-2")
			collection.InsertKeys(250, 1000)
			waitForSyncCounter(t, cluster, "log-1", backup)

			cluster.KillNodes("log-0", "log-1")
			corruption(t, directory, backup)
			require.NoError(t, cluster.LaunchNode("log-1"))
			cluster.StartNodes("log-2")
			requireBlockedCall(t, cluster, func(ctx context.Context) error {
				_, err := cluster.Client.Count(ctx, collection.Name, client.WithStrongConsistency())
				return err
			})
			require.Zero(t, cluster.SumMetric("log-2", "veclog_log_elections_total"))

			cluster.StartNodes("log-0")
			harness.WaitUntil(t, "log-1 leads again", func() bool { return cluster.SumMetric("log-1", "veclog_log_led_groups") > 0 })
			require.EqualValues(t, 2, cluster.SumMetric("log-1", "veclog_log_disk_generation"))

			// Readiness after a restart means that log-1 votes in all groups.
			cluster.RestartNodes("log-1")
			cluster.KillNodes("log-0")
			cluster.RestartNodes("query")
			collection.InsertKeys(900, 1100)
			collection.VerifyHistory()
		})
	}
}

// waitForSyncCounter waits until the metadata records a later state of the node's disk than the WAL in backup.
// Otherwise only the node's peers could detect that the backup is old.
func waitForSyncCounter(t *testing.T, cluster *harness.Cluster, node, backup string) {
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(backup)))
	store, err := logstore.Open(logstore.Config{Directory: copyDirectory, FileSize: 4 << 20})
	require.NoError(t, err)
	backupCounter := store.GetIdentity().SyncCounter
	require.NoError(t, store.Close())
	meta, err := metastore.Open(t.Context(), metastore.Config{Endpoints: cluster.GetMetaEndpoints()})
	require.NoError(t, err)
	defer meta.Close()
	harness.WaitUntil(t, "the sync counter is published", func() bool {
		_, counter, err := meta.GetLogDisk(t.Context(), node)
		require.NoError(t, err)
		return counter > backupCounter
	})
}
