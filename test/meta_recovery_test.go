package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const (
	metaRecoveryShardCount = 4
	unflushedRowCount      = 500
)

// metaRecoveryCluster has a collection under load, whose logs are truncated and whose replaced segments are deleted at once.
type metaRecoveryCluster struct {
	metaCluster
	loaded *harness.Collection
	load   *harness.Load
}

func startMetaRecoveryCluster(t *testing.T, metaNodeCount int) metaRecoveryCluster {
	c := metaRecoveryCluster{metaCluster: metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: metaNodeCount, ExtraFlags: map[string][]string{
		"flush": {"--gc-grace-period", "100ms", "--target-segment-count", "2"}, "log": {"--retention-time", "1ms"},
	}}), t}}
	c.loaded = c.CreateCollection(client.Collection{ShardCount: metaRecoveryShardCount})
	// With this many keys, few lost writes would be hidden by later ones.
	c.load = c.loaded.StartLoad(load.Config{KeyCount: 30_000, DeleteFraction: 0.05})
	c.load.WaitForProgress()
	c.loaded.Flush()
	return c
}

// createUnflushedCollection returns a collection whose rows are only in the logs.
func (c metaCluster) createUnflushedCollection(name string) *harness.Collection {
	collection := c.CreateCollection(client.Collection{Name: name, ShardCount: 2, SealInterval: time.Hour})
	collection.InsertKeys(0, unflushedRowCount)
	return collection
}

func (c metaCluster) runDeclareLost(arguments ...string) (output string, err error) {
	return harness.RunCommand(c.t, slices.Concat([]string{"declare-lost", "--meta-endpoints", strings.Join(c.GetMetaEndpoints(), ",")}, arguments)...)
}

// declareLost repeats the command until the remaining meta nodes listen and the log nodes have reported.
func (c metaCluster) declareLost(arguments ...string) (output string) {
	c.t.Helper()
	harness.WaitUntil(c.t, "a meta node answers", func() bool {
		var err error
		if output, err = c.runDeclareLost(append(arguments, "--accept-data-loss")...); err != nil {
			require.Regexp(c.t, "no meta node answers|have not reported that they lack a meta quorum", err.Error())
		}
		return err == nil
	})
	c.t.Log(output)
	return output
}

func (c metaCluster) waitForLogMessage(name, message string) {
	c.t.Helper()
	harness.WaitUntil(c.t, name+" logs "+message, func() bool {
		output, err := os.ReadFile(c.SelectNodes(name)[0].LogFile)
		require.NoError(c.t, err)
		return bytes.Contains(output, []byte(message))
	})
}

func (c metaCluster) waitForSegmentDeletion(id shard.ID, segments []manifest.Segment) {
	c.t.Helper()
	objects, err := objectstore.Open(c.GetObjectStoreURL(), nil)
	require.NoError(c.t, err)
	harness.WaitUntil(c.t, "one of the segments is deleted", func() bool {
		return bucket.Shard{Store: objects, ID: id}.CheckSegmentsListed(c.t.Context(), segments) != nil
	})
}

// waitForRecoveredNodes returns once every running node has registered with the recovered metadata, and is ready.
func (c metaCluster) waitForRecoveredNodes() *metastore.Catalog {
	c.t.Helper()
	_, catalog := c.OpenMetadata()
	for _, node := range c.SelectNodes() {
		if node.Running {
			harness.WaitUntil(c.t, node.Name+" has registered", func() bool { return catalog.GetState().LiveNodes[node.Name] })
			require.NoError(c.t, c.WaitUntilReady(harness.NewContext(c.t), node.Name))
		}
	}
	return catalog
}

// verifyAllRows checks every acknowledged write before and after a flush, and that the store alone still restores all rows.
func (c metaRecoveryCluster) verifyAllRows(unflushed *harness.Collection) {
	c.t.Helper()
	c.load.WaitForProgress()
	c.load.Stop()
	for _, collection := range []*harness.Collection{c.loaded, unflushed} {
		collection.VerifyHistory()
		collection.Flush()
	}
	c.RestartNodes("query")
	c.loaded.VerifyHistory()
	unflushed.VerifyHistory()

	// A restore requires a source that does not change.
	rowCount, err := c.loaded.Session.CountRows(harness.NewContext(c.t), load.Strong)
	require.NoError(c.t, err)
	c.Stop()
	target := harness.StartCluster(c.t, devcluster.Config{MetaNodeCount: 1})
	output, err := target.RunCommand("restore", "--from", c.GetObjectStoreURL())
	require.NoError(c.t, err, output)
	for name, expectedCount := range map[string]uint64{c.loaded.Name: rowCount, unflushed.Name: unflushedRowCount} {
		count, err := target.Client.Count(harness.NewContext(c.t), name)
		require.NoError(c.t, err)
		require.Equal(c.t, expectedCount, count.RowCount, name)
	}
}

func TestMetadataIsRecoveredAfterOneOfTwoMetaDisksIsLost(t *testing.T) {
	t.Parallel()
	cluster := startMetaRecoveryCluster(t, 2)
	unflushed := cluster.createUnflushedCollection("unflushed")
	require.Contains(t, cluster.declareLost(), "Nothing was changed")
	// The recovery chooses the first name, which here has the empty disk.
	cluster.KillNodes("meta-0")
	cluster.DeleteNodeData("meta-0")
	cluster.load.WaitForProgress()
	otherStore := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}).GetObjectStoreURL()
	for expected, arguments := range map[string][]string{
		"is not lost":                 {"meta-0", "meta-1", "--accept-data-loss"},
		"requires --object-store":     {"meta-0", "--accept-data-loss"},
		"which owns the object store": {"meta-0", "--accept-data-loss", "--object-store", otherStore},
		"nothing was changed":         {"meta-0", "--object-store", cluster.GetObjectStoreURL()},
	} {
		_, err := cluster.runDeclareLost(arguments...)
		require.ErrorContains(t, err, expected)
	}

	cluster.launchNodes("meta-0")
	require.Contains(t, cluster.declareLost("--object-store", cluster.GetObjectStoreURL()), "[test, unflushed]")
	cluster.waitForRecoveredNodes()
	cluster.verifyAllRows(unflushed)
}

func TestMetadataIsRecoveredFromALaggingMetaDisk(t *testing.T) {
	t.Parallel()
	cluster := startMetaRecoveryCluster(t, 3)
	ctx := harness.NewContext(t)
	cluster.createUnflushedCollection("reused").Flush()
	store, catalog := cluster.OpenMetadata()
	firstShard := shard.ID{Collection: catalog.GetState().CollectionsByName["test"].Id}
	cluster.stopFirstMetaNode()

	// The disk of meta-0 lacks a purge, a creation, an alias, owner epochs, a log disk, and the deletion of its segments.
	outdated, err := store.GetManifest(ctx, firstShard)
	require.NoError(t, err)
	output, err := cluster.RunCommand("collection", "drop", "reused", "--purge")
	require.NoError(t, err, output)
	unflushed := cluster.createUnflushedCollection("reused")
	output, err = cluster.RunCommand("alias", "set", "current", "reused")
	require.NoError(t, err, output)
	cluster.RestartNodes("flush")
	cluster.KillNodes("log-0")
	cluster.DeleteNodeData("log-0")
	cluster.StartNodes("log-0")
	cluster.waitForSegmentDeletion(firstShard, outdated.Segments)
	cluster.KillNodes("meta-1", "meta-2")
	cluster.load.WaitForProgress()
	cluster.launchNodes("meta-0")
	cluster.declareLost("meta-1", "meta-2", "--object-store", cluster.GetObjectStoreURL())
	require.Equal(t, "reused", cluster.waitForRecoveredNodes().GetState().Aliases["current"].GetCollection())
	require.Empty(t, findQuarantines(t, cluster.Cluster), "a log node has discarded its disk")
	cluster.load.WaitForProgress()
	cluster.loaded.Flush()
	unflushed.Flush()

	// While meta-0 is paused, the former members form a quorum that no node may use. It lasts until a log node reaches them.
	cluster.PauseNodes("meta-0", "log-0", "log-2")
	cluster.KillNodes("flush-0", "log-1")
	cluster.StartNodes("meta-1", "meta-2")
	cluster.launchNodes("flush-0")
	cluster.waitForLogMessage("flush-0", "the meta nodes are outdated")
	cluster.waitForLogMessage("gateway-0", "ignoring outdated metadata")
	cluster.launchNodes("log-1")
	cluster.waitForLogMessage("log-1", "ignoring outdated metadata")
	cluster.ResumeNodes("meta-0", "log-0", "log-2")
	harness.WaitUntil(t, "the former members have rejoined", func() bool {
		list, err := cluster.connectEtcd("meta-0").MemberList(newExpiringContext(t))
		return err == nil && len(list.Members) == 3
	})
	cluster.waitForRecoveredNodes()
	cluster.KillNodes("meta-0")
	cluster.verifyAllRows(unflushed)
}

// findQuarantines returns the WALs that log nodes have set aside.
func findQuarantines(t *testing.T, cluster *harness.Cluster) []string {
	paths, err := filepath.Glob(filepath.Join(cluster.DataDirectory, "log-*", "quarantine-*"))
	require.NoError(t, err)
	return paths
}

func TestMetadataIsRecoveredFromTheLogDisksAlone(t *testing.T) {
	t.Parallel()
	cluster := startMetaRecoveryCluster(t, 3)
	unflushed := cluster.createUnflushedCollection("unflushed")
	cluster.KillNodes("meta")
	cluster.load.WaitForProgress()
	cluster.KillNodes()
	cluster.DeleteNodeData("meta", "log-2")

	// A mistaken bootstrap destroys nothing, and the log nodes name the remedy.
	cluster.launchNodes("meta-0", "meta-1", "meta-2")
	output, err := harness.RunCommand(t, "bootstrap", "--meta-endpoints", strings.Join(cluster.GetMetaEndpoints(), ","))
	require.NoError(t, err, output)
	cluster.launchNodes("log-0")
	cluster.WaitForCrash("log-0")
	cluster.waitForLogMessage("log-0", "veclog declare-lost")
	cluster.KillNodes("meta")
	cluster.DeleteNodeData("meta")

	for _, node := range cluster.SelectNodes() {
		cluster.launchNodes(node.Name)
	}
	cluster.declareLost("--object-store", cluster.GetObjectStoreURL())
	cluster.waitForRecoveredNodes()
	require.Empty(t, findQuarantines(t, cluster.Cluster))
	cluster.verifyAllRows(unflushed)
}

// Log nodes of earlier releases keep no copy of the metadata.
func TestMetadataRecoveryNamesTheCollectionsThatNoCopyKnows(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	kept := cluster.createUnflushedCollection("kept")
	cluster.createUnflushedCollection("purged").Flush()
	cluster.putIntactValue()
	cluster.StopNodes("meta-0")
	output, err := cluster.RunCommand("collection", "drop", "purged", "--purge")
	require.NoError(t, err, output)
	cluster.createUnflushedCollection("created").Flush()
	kept.Flush()
	kept.InsertKeys(unflushedRowCount, 2*unflushedRowCount)
	cluster.KillNodes()
	for _, node := range cluster.SelectNodes("log") {
		require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "metadata-copy")))
	}

	cluster.launchNodes("meta-0")
	output = cluster.declareLost("meta-1", "meta-2", "log-0", "log-1", "log-2", "--object-store", cluster.GetObjectStoreURL())
	require.Contains(t, output, `Collection "created" was created after the latest copy`)
	require.Contains(t, output, `Collection "purged" was dropped after the latest copy`)
	cluster.StartNodes("log", "query", "flush", "gateway")
	kept.VerifyHistory()
	collections, err := cluster.Client.ListCollections(harness.NewContext(t))
	require.NoError(t, err)
	require.Len(t, collections, 1)
	kept.Flush()
	output, err = cluster.RunCommand("restore", "--from", cluster.GetObjectStoreURL(), "--collection", "created")
	require.NoError(t, err, output)
}

func TestMetadataIsRecoveredTwiceWithCredentialsAnIndexAndSnapshots(t *testing.T) {
	t.Parallel()
	secure := startSecureCluster(t, fmt.Sprint("--index-training-rows=", trainingRowCount))
	cluster, ctx := metaCluster{secure.Cluster, t}, harness.NewContext(t)
	indexed := cluster.CreateIndexedCollection(client.Collection{ShardCount: 2})
	indexed.InsertKeys(0, 20_000)
	indexed.WaitUntilIndexReady()
	snapshot, err := cluster.Client.CreateSnapshot(ctx, indexed.Name, client.SnapshotOptions{})
	require.NoError(t, err)
	cluster.createUnflushedCollection("dropped")
	require.NoError(t, cluster.Client.DropCollection(ctx, "dropped"))
	background := indexed.StartLoad(load.Config{KeyCount: 20_000, DeleteFraction: 0.05})

	for _, lostNames := range [][]string{{"meta-0", "meta-1"}, {"meta-0", "meta-1", "meta-2"}} {
		background.WaitForProgress()
		cluster.KillNodes(lostNames...)
		cluster.DeleteNodeData(lostNames...)
		cluster.launchNodes(lostNames...)
		cluster.declareLost("--object-store", cluster.GetObjectStoreURL(), "--security-dir", secure.bundle.GetNodeDirectory())
		harness.WaitUntil(t, "the status has no problem", func() bool {
			status, err := cluster.Client.GetStatus(ctx)
			return err == nil && len(status.Problems) == 0
		})
	}
	background.WaitForApproximateSearches(20)
	background.Stop()
	indexed.VerifyHistory()
	_, err = cluster.Client.RestoreSnapshot(ctx, indexed.Name, snapshot.Name, client.RestoreOptions{TargetName: "restored"})
	require.NoError(t, err)
	_, err = cluster.Client.UndropCollection(ctx, "dropped", "", client.RestoreOptions{})
	require.NoError(t, err)
	for name, expectedCount := range map[string]uint64{"restored": 20_000, "dropped": unflushedRowCount} {
		count, err := cluster.Client.Count(ctx, name)
		require.NoError(t, err)
		require.Equal(t, expectedCount, count.RowCount, name)
	}
}

func TestMetadataOfTheLastReleaseIsRecoveredOnceItsNodesAreRestarted(t *testing.T) {
	if !harness.IsLongRun() {
		t.Skip("builds an earlier release")
	}
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "veclog")
	require.NoError(t, os.Symlink(harness.BuildRelease(t, "362a797c"), binary))
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{Binary: binary, MetaNodeCount: 5}), t}
	unflushed := cluster.createUnflushedCollection("unflushed")
	cluster.KillNodes("meta-2", "meta-3", "meta-4")
	require.NoError(t, os.Remove(binary))
	require.NoError(t, os.Symlink(harness.GetBinary(t), binary))

	arguments := []string{"meta-2", "meta-3", "meta-4", "--object-store", cluster.GetObjectStoreURL()}
	for _, roles := range [][]string{{"meta"}, {"log", "query", "flush", "gateway"}} {
		harness.WaitUntil(t, "the command names the earlier release", func() bool {
			_, err := cluster.runDeclareLost(append(arguments, "--accept-data-loss")...)
			require.Error(t, err)
			return strings.Contains(err.Error(), "an earlier release")
		})
		for _, node := range cluster.SelectNodes(roles...) {
			if node.Running {
				cluster.KillNodes(node.Name)
				cluster.launchNodes(node.Name)
			}
		}
	}
	cluster.declareLost(arguments...)
	cluster.launchNodes("meta-2")
	cluster.waitForRecoveredNodes()
	unflushed.VerifyHistory()
	unflushed.Flush()
}
