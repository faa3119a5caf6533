package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestSnapshotKeepsOnlyTheRowsThatWereLiveWhenItWasTaken(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{
		MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 2, ExtraFlags: map[string][]string{"flush": {"--gc-grace-period=1s"}},
	})
	ctx, c, objects := t.Context(), cluster.Client, filepath.Join(cluster.DataDirectory, "objects")
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 2, TombstoneRetention: 1000 * time.Hour})
	buildRow := func(key, mail string, version uint64) client.Row {
		return client.Row{Key: key, Vector: []float32{1, 2}, Attributes: map[string]any{"mail": mail}, Version: version}
	}
	insertRows(t, c, collection.Name, buildRow("before", "deleted-before@", 1), buildRow("replaced", "replaced@", 1), buildRow("after", "deleted-after@", 1))
	collection.Flush()
	insertRows(t, c, collection.Name, buildRow("replaced", "current@", 2))
	_, err := c.Delete(ctx, collection.Name, []string{"before"}, client.WithVersions(2))
	require.NoError(t, err)
	_, err = c.CreateSnapshot(ctx, collection.Name, client.SnapshotOptions{Name: "later"})
	require.NoError(t, err)
	_, err = c.Delete(ctx, collection.Name, []string{"after"}, client.WithVersions(2))
	require.NoError(t, err)
	collection.Flush()
	require.True(t, hasFileWith(objects, []byte("deleted-before@")))

	cluster.StopNodes("flush")
	storeLaterErasureClock(t, cluster)
	cluster.StartNodes("flush")
	harness.WaitUntil(t, "the rows that the snapshot lacks are erased", func() bool {
		return !hasFileWith(objects, []byte("deleted-before@")) && !hasFileWith(objects, []byte("replaced@"))
	})
	requireCommand(t, cluster, "restore", "--collection", collection.Name, "--snapshot", "later", "--as", "own")
	requireCommand(t, cluster, "restore", "--from", cluster.GetObjectStoreURL(), "--collection", collection.Name, "--snapshot", "later", "--as", "uploaded")
	for _, name := range []string{"own", "uploaded"} {
		// The restored tombstone skips this row.
		insertRows(t, c, name, buildRow("before", "late@", 1))
		rows := scanRowsByKey(t, c, name)
		require.Len(t, rows, 2)
		require.Equal(t, "current@", rows["replaced"].Attributes["mail"])
		require.Equal(t, "deleted-after@", rows["after"].Attributes["mail"])
		requireCommand(t, cluster, "collection", "drop", name, "--purge")
	}

	require.NoError(t, c.DeleteSnapshot(ctx, collection.Name, "later"))
	harness.WaitUntil(t, "the row that only the snapshot had is erased", func() bool { return !hasFileWith(objects, []byte("deleted-after@")) })
	require.Empty(t, listMatches(t, objects, "snapshot-segments/*/*/*"))
}

func TestStatusReportsACorruptSegmentUntilItIsRepaired(t *testing.T) {
	cluster, _ := startClusterWithDeletedRow(t)
	cluster.StopNodes("flush")
	path := listMatches(t, cluster.DataDirectory, "objects/collections/*/0000/seal-000000000000-*")[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	storeLaterErasureClock(t, cluster)
	cluster.StartNodes("flush")
	isReported := func() bool {
		status, err := cluster.Client.GetStatus(harness.NewContext(t))
		require.NoError(t, err)
		return strings.Contains(strings.Join(status.Problems, "\n"), "has found missing or corrupt segments: collections/")
	}
	harness.WaitUntil(t, "the status reports the segment", isReported)
	// The failure of the purge leaves the status meanwhile.
	time.Sleep(health.OutcomeWindow + time.Second)
	require.True(t, isReported())
	require.NoError(t, os.WriteFile(path, content, 0o600))
	harness.WaitUntil(t, "the status no longer reports the segment", func() bool { return !isReported() })
}
