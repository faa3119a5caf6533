package test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// listEtcdVoters returns the member IDs by node name, as meta-2 reads them linearizably.
func (c *loadedCluster) listEtcdVoters() map[string]uint64 {
	c.t.Helper()
	etcd, err := metastore.NewEtcdClient(c.GetMetaEndpoints()[2], nil)
	require.NoError(c.t, err)
	defer etcd.Close()
	voters := map[string]uint64{}
	harness.WaitUntil(c.t, "etcd lists its members", func() bool {
		list, err := etcd.MemberList(harness.NewContext(c.t))
		if err != nil {
			return false
		}
		for _, member := range list.Members {
			if !member.IsLearner {
				voters[member.Name] = member.ID
			}
		}
		return true
	})
	return voters
}

// rewriteFiles applies corruption of every file that matches pattern in directory.
func rewriteFiles(t *testing.T, directory, pattern string, corruption func([]byte) []byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		corrupted := corruption(slices.Clone(content))
		require.False(t, bytes.Equal(content, corrupted), path)
		require.NoError(t, os.WriteFile(path, corrupted, 0o600))
	}
}

func TestMetaNodeWithACorruptDiskRejoinsUnderANewMemberID(t *testing.T) {
	t.Parallel()
	// A member rejoins from a snapshot, and its log may then have too few entries to corrupt. Each corruption
	// to the log therefore starts a sequence.
	for _, corruptionNames := range [][]string{
		{"log records", "database pages", "database values", "empty disk", "state file", "truncated database"},
		{"truncated log"},
	} {
		t.Run(corruptionNames[0], func(t *testing.T) {
			t.Parallel()
			checkRejoinAfterCorruptions(t, corruptionNames)
		})
	}
}

func checkRejoinAfterCorruptions(t *testing.T, corruptionNames []string) {
	const database, log = "etcd/member/snap/db", "etcd/member/wal/*.wal"
	replaceValues := func(content []byte) []byte { return bytes.ReplaceAll(content, []byte("flush-0"), []byte("flush-9")) }
	cluster := startLoadedCluster(t, devcluster.Config{})
	directory := cluster.SelectNodes("meta-0")[0].DataDirectory
	harness.WaitUntil(t, "meta-0 has recorded more entries than a truncated log keeps", func() bool {
		var state struct {
			AppliedIndex int `json:"applied_index"`
		}
		content, err := os.ReadFile(filepath.Join(directory, "etcd/member.json"))
		return err == nil && json.Unmarshal(content, &state) == nil && state.AppliedIndex > 64
	})
	corruptions := map[string]func(){
		"empty disk":      func() { cluster.DeleteNodeData("meta-0") },
		"log records":     func() { rewriteFiles(t, directory, log, replaceValues) },
		"truncated log":   func() { rewriteFiles(t, directory, log, func(content []byte) []byte { return content[:4096] }) },
		"database values": func() { rewriteFiles(t, directory, database, replaceValues) },
		"truncated database": func() {
			rewriteFiles(t, directory, database, func(content []byte) []byte { return content[:3*os.Getpagesize()] })
		},
		"state file": func() {
			rewriteFiles(t, directory, "etcd/member.json", func(content []byte) []byte { return content[1:] })
		},
		"database pages": func() {
			rewriteFiles(t, directory, database, func(content []byte) []byte {
				clear(content[2*os.Getpagesize():])
				return content
			})
		},
	}
	for _, name := range corruptionNames {
		t.Log("corruption:", name)
		before := cluster.listEtcdVoters()
		cluster.KillNodes("meta-0")
		corruptions[name]()
		cluster.StartNodes("meta-0")
		after := cluster.listEtcdVoters()
		require.Len(t, after, 3, name)
		require.NotEqual(t, before["meta-0"], after["meta-0"], name)
		cluster.load.WaitForProgress()
	}

	before := cluster.listEtcdVoters()
	cluster.StopNodes("meta-0")
	cluster.StartNodes("meta-0")
	require.Equal(t, before, cluster.listEtcdVoters(), "an intact disk keeps its member ID")
	cluster.KillNodes("meta-1")
	cluster.stopAndVerify()
}

func TestMetaNodeWithAnOldDiskCannotElectAStaleLeader(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, devcluster.Config{})
	failedNode, oldCopy := cluster.SelectNodes("meta-0")[0], filepath.Join(cluster.DataDirectory, "old-copy")
	before := cluster.listEtcdVoters()
	cluster.KillNodes("meta-0")
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(failedNode.DataDirectory)))
	cluster.StartNodes("meta-0")
	cluster.load.WaitForProgress()

	// Only meta-0 and meta-1 store the next collection. The old meta-0 and meta-2 would be a quorum without it.
	cluster.StopNodes("meta-2")
	cluster.CreateCollection(client.Collection{Name: "acknowledged"})
	cluster.KillNodes("meta-0", "meta-1")
	cluster.DeleteNodeData("meta-0")
	require.NoError(t, os.Rename(oldCopy, failedNode.DataDirectory))
	require.NoError(t, cluster.LaunchNode("meta-2"))
	require.NoError(t, cluster.LaunchNode("meta-0"))
	harness.WaitUntil(t, "meta-0 refuses its disk", func() bool {
		output, err := os.ReadFile(failedNode.LogFile)
		return err == nil && bytes.Contains(output, []byte("the disk is old"))
	})
	cluster.load.WaitForProgress()

	require.NoError(t, cluster.StartNode(harness.NewContext(t), "meta-0", "meta-1", "meta-2"))
	require.NotEqual(t, before["meta-0"], cluster.listEtcdVoters()["meta-0"])
	_, catalog := cluster.OpenMetadata()
	require.Contains(t, catalog.GetState().CollectionsByName, "acknowledged")
	cluster.stopAndVerify()
}

func TestDeposedCoordinatorChangesNothingWhenItReturns(t *testing.T) {
	t.Parallel()
	for fault, isPause := range map[string]bool{"pause": true, "partition": false} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster := startLoadedCluster(t, devcluster.Config{})
			deposed := cluster.catalog.GetState().Coordinator
			// The fault interrupts the first coordinator while it moves shards to a new node.
			added := cluster.addNode("query")
			if isPause {
				cluster.PauseNodes(deposed)
			} else {
				cluster.IsolateNode(deposed)
				cluster.PartitionNodes(deposed, deposed)
			}
			cluster.collection.Flush()
			harness.WaitUntil(t, "another coordinator is elected", func() bool { return cluster.catalog.GetState().Coordinator != deposed })
			cluster.runDrain(added)
			before, err := cluster.catalog.Sync(harness.NewContext(t))
			require.NoError(t, err)

			cluster.ResumeNodes(deposed)
			cluster.ClearFaults()
			harness.WaitUntil(t, deposed+" registers again", func() bool { return cluster.catalog.GetState().LiveNodes[deposed] })
			cluster.stopAndVerify()
			for id, current := range cluster.catalog.GetState().Placements {
				require.True(t, current.EqualVT(before.Placements[id]))
			}
		})
	}
}

func TestRequestsContinueWhileEveryMetaNodeIsDown(t *testing.T) {
	t.Parallel()
	for fault, stopNodes := range map[string]func(*harness.Cluster, ...string){"kill": (*harness.Cluster).KillNodes, "pause": (*harness.Cluster).PauseNodes} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster := startLoadedCluster(t, devcluster.Config{})
			stopNodes(cluster.Cluster, "meta")
			for start := time.Now(); time.Since(start) < 2*metastore.LeaseTTL; {
				cluster.load.WaitForProgress()
			}
			cluster.KillNodes("log-0", "query-0")
			cluster.load.WaitForProgress()
			cluster.ResumeNodes("meta")
			cluster.StartNodes()
			cluster.stopAndVerify()
		})
	}
}

func TestNodesIgnoreMetaNodesThatWereBootstrappedAgain(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, devcluster.Config{})
	runBootstrap := func() string {
		output, err := harness.RunCommand(t, "bootstrap", "--meta-endpoints", strings.Join(cluster.GetMetaEndpoints(), ","))
		require.NoError(t, err, output)
		return output
	}
	clusterID := cluster.catalog.GetState().ClusterID
	require.Contains(t, runBootstrap(), clusterID)

	cluster.KillNodes("meta")
	cluster.DeleteNodeData("meta")
	for _, node := range cluster.Nodes("meta") {
		require.NoError(t, cluster.LaunchNode(node.Name))
	}
	require.NotContains(t, runBootstrap(), clusterID)
	for _, node := range cluster.SelectNodes("log", "query", "flush", "gateway") {
		harness.WaitUntil(t, node.Name+" raises the alarm", func() bool { return cluster.SumMetric(node.Name, "veclog_metadata_foreign_cluster") == 1 })
	}
	// The runbook takes the names of the collections to export from the status.
	status, err := cluster.Client.GetStatus(harness.NewContext(t))
	require.NoError(t, err)
	require.Len(t, status.Collections, 1)
	cluster.load.WaitForProgress()
	cluster.load.StopAndVerify()
}
