package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// rebuildWithoutChanges calls makeChanges, and then rebuilds the metadata from a copy that precedes the call.
func (c metaCluster) rebuildWithoutChanges(makeChanges func()) (output string) {
	c.putIntactValue()
	c.StopNodes("meta-0")
	makeChanges()
	c.KillNodes()
	for _, node := range c.SelectNodes("log") {
		require.NoError(c.t, os.Remove(filepath.Join(node.DataDirectory, "metadata-copy")))
	}
	c.launchNodes("meta-0")
	output = c.declareLost("meta-1", "meta-2", "log-0", "log-1", "log-2", "--object-store", c.GetObjectStoreURL())
	c.StartNodes("log", "query", "flush", "gateway")
	return output
}

func TestRebuildTakesLaterSettingsAliasesAndSnapshotsFromTheStore(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	ctx, c := t.Context(), cluster.Client
	photos := cluster.CreateCollection(client.Collection{Name: "photos", ShardCount: 1, TombstoneRetention: time.Minute})
	corrupt := cluster.CreateCollection(client.Collection{Name: "corrupt", ShardCount: 1, TombstoneRetention: time.Minute})
	photos.InsertKeys(0, 10)
	requireCommand(t, cluster.Cluster, "alias", "set", "live", "corrupt")
	requireCommand(t, cluster.Cluster, "snapshot", "create", "photos", "deleted")
	requireCommand(t, cluster.Cluster, "index", "create", "photos")
	output := cluster.rebuildWithoutChanges(func() {
		for _, name := range []string{"photos", "corrupt"} {
			_, err := c.SetTombstoneRetention(ctx, name, time.Hour)
			require.NoError(t, err)
		}
		createTextIndex(t, c, "photos", client.TextIndexOptions{Attributes: []string{"title"}})
		requireCommand(t, cluster.Cluster, "index", "drop", "photos")
		requireCommand(t, cluster.Cluster, "alias", "set", "live", "photos")
		requireCommand(t, cluster.Cluster, "snapshot", "delete", "photos", "deleted")
		requireCommand(t, cluster.Cluster, "snapshot", "create", "photos", "created")
		harness.WaitUntil(t, "one snapshot is stored", func() bool { return len(listMatches(t, cluster.DataDirectory, "objects/snapshots/*")) == 1 })
		photos.Flush()
		corrupt.Flush()
		cluster.KillNodes("flush")
		for _, path := range listMatches(t, cluster.DataDirectory, "objects/collections/"+describeCollection(t, c, "corrupt").ID+"/tombstone-settings/*") {
			require.NoError(t, os.Remove(path))
		}
	})

	require.Contains(t, output, `Collection "corrupt" has lost its latest tombstone retention`)
	require.Greater(t, describeCollection(t, c, "corrupt").TombstoneRetention, time.Hour)
	require.NotContains(t, output, `Collection "photos"`)
	require.Equal(t, time.Hour, describeCollection(t, c, "photos").TombstoneRetention)
	_, err := c.DescribeTextIndex(ctx, "photos")
	require.NoError(t, err)
	_, err = c.DescribeIndex(ctx, "photos")
	require.ErrorIs(t, err, client.ErrNotFound)
	require.Equal(t, "photos", describeCollection(t, c, "live").Name)
	snapshots, err := c.ListSnapshots(ctx, "photos")
	require.NoError(t, err)
	require.Len(t, snapshots, 1)
	requireCommand(t, cluster.Cluster, "restore", "--collection", "photos", "--snapshot", "created", "--as", "copy")
	require.Len(t, scanRowsByKey(t, c, "copy"), 10)
}

func TestRebuildKeepsOnlyTheLastSnapshotOfAName(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	photos := cluster.CreateCollection(client.Collection{Name: "photos", ShardCount: 1})
	documents := map[string][]byte{}
	replaceSnapshot := func(name string, firstKey uint64) {
		for _, path := range listMatches(t, cluster.DataDirectory, "objects/snapshots/photos."+name+".*") {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			documents[path] = data
		}
		requireCommand(t, cluster.Cluster, "snapshot", "delete", "photos", name)
		photos.InsertKeys(firstKey, firstKey+10)
		requireCommand(t, cluster.Cluster, "snapshot", "create", "photos", name)
	}
	requireCommand(t, cluster.Cluster, "snapshot", "create", "photos", "before")
	requireCommand(t, cluster.Cluster, "snapshot", "create", "photos", "after")
	replaceSnapshot("before", 0)
	cluster.rebuildWithoutChanges(func() {
		replaceSnapshot("after", 10)
		// The flush nodes have not deleted the former documents yet.
		cluster.KillNodes("flush")
		require.Len(t, documents, 2)
		for path, data := range documents {
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	})

	snapshots, err := cluster.Client.ListSnapshots(t.Context(), "photos")
	require.NoError(t, err)
	require.Len(t, snapshots, 2)
	for name, rowCount := range map[string]int{"before": 10, "after": 20} {
		requireCommand(t, cluster.Cluster, "restore", "--collection", "photos", "--snapshot", name, "--as", name)
		require.Len(t, scanRowsByKey(t, cluster.Client, name), rowCount)
	}
}

func TestRebuildKeepsTheSnapshotOfALaterDroppedCollection(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	cluster.CreateCollection(client.Collection{Name: "photos", ShardCount: 1}).InsertKeys(0, 10)
	kept := cluster.CreateCollection(client.Collection{Name: "kept", ShardCount: 1})
	cluster.rebuildWithoutChanges(func() {
		requireCommand(t, cluster.Cluster, "snapshot", "create", "photos", "last")
		requireCommand(t, cluster.Cluster, "collection", "drop", "photos")
		// A flush records the catalog in the store.
		kept.InsertKeys(0, 1)
		kept.Flush()
	})
	requireCommand(t, cluster.Cluster, "restore", "--collection", "photos", "--snapshot", "last", "--as", "copy")
	require.Len(t, scanRowsByKey(t, cluster.Client, "copy"), 10)
}

func TestRebuildTakesLaterWriteStatesFromTheLogs(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	ctx, c := t.Context(), cluster.Client
	cluster.CreateCollection(client.Collection{Name: "photos", Dimension: 2, ShardCount: 2, TombstoneRetention: time.Hour}).InsertKeys(0, 10)
	cluster.CreateCollection(client.Collection{Name: "demoted", ShardCount: 2})
	requireCommand(t, cluster.Cluster, "mirror", "photos", "promoted", "--until-caught-up")
	cluster.rebuildWithoutChanges(func() {
		_, err := c.PromoteCollection(ctx, "promoted", false)
		require.NoError(t, err)
		insertRows(t, c, "promoted", client.Row{Key: "later", Vector: []float32{1, 2}})
		_, err = c.DemoteCollection(ctx, "demoted")
		require.NoError(t, err)
	})

	_, err := cluster.RunCommand("mirror", "photos", "promoted", "--until-caught-up")
	require.Error(t, err)
	require.Contains(t, scanRowsByKey(t, c, "promoted"), "later")
	for name, expectedMode := range map[string]string{"photos": "writable", "promoted": "writable", "demoted": "standby"} {
		harness.WaitUntil(t, name+" is "+expectedMode, func() bool { return string(describeCollection(t, c, name).WriteState.Mode) == expectedMode })
	}
	_, err = c.DemoteCollection(ctx, "photos")
	require.NoError(t, err)
}
