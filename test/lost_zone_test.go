package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/metarecovery"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// zoneCluster has one meta and one log node in each of three zones, of which the second is lost. Its rows are only in the logs.
type zoneCluster struct {
	metaCluster
	collection *harness.Collection
}

func startZoneCluster(t *testing.T, config devcluster.Config, createClient func(*harness.Cluster) *client.Client) zoneCluster {
	config.Zones = []string{"a", "b", "c"}
	c := zoneCluster{metaCluster: metaCluster{harness.StartCluster(t, config), t}}
	if createClient != nil {
		c.Client = createClient(c.Cluster)
	}
	c.collection = c.createUnflushedCollection("test")
	return c
}

// launchRemainingNodes starts every stopped node, except for the meta and log node of zone b.
func (c zoneCluster) launchRemainingNodes() {
	for _, node := range c.Nodes() {
		if !node.Running && node.Name != "meta-1" && node.Name != "log-1" {
			c.launchNodes(node.Name)
		}
	}
}

func (c zoneCluster) requireService() {
	c.t.Helper()
	harness.WaitUntil(c.t, "a write and a strong read succeed", func() bool {
		ctx := newExpiringContext(c.t)
		if _, err := c.Client.Insert(ctx, "test", []client.Row{{Key: "later-row", Vector: make([]float32, c.collection.Dimension)}}); err != nil {
			return false
		}
		count, err := c.Client.Count(ctx, "test", client.WithStrongConsistency())
		if err == nil {
			require.EqualValues(c.t, unflushedRowCount+1, count.RowCount)
		}
		return err == nil
	})
}

// restartingFaults leave zone b lost, and the other zones with at least one restarted meta or log node.
var restartingFaults = map[string]func(zoneCluster){
	"power loss": func(c zoneCluster) { c.KillNodes("meta", "log", "gateway", "flush", "query") },
	"clean stop": func(c zoneCluster) {
		for _, role := range []string{"gateway", "flush", "query", "log", "meta"} {
			c.StopNodes(role)
		}
	},
	"maintenance": func(c zoneCluster) {
		c.StopNodes("log-0", "meta-0")
		c.runOperation("meta-2", clientv3.OpPut(probeKey, intactValue))
		c.KillNodes("meta-1", "log-1")
	},
	"two crashes": func(c zoneCluster) { c.KillNodes("log-0", "log-1", "meta-1") },
}

func TestOneCommandResumesTwoZones(t *testing.T) {
	t.Parallel()
	for name, injectFault := range restartingFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startZoneCluster(t, devcluster.Config{}, nil)
			injectFault(cluster)
			cluster.launchRemainingNodes()
			require.Contains(t, cluster.declareLost("--zone", "b"), "can continue without log-1")
			cluster.requireService()
		})
	}
}

// etcd writes its database in batches, so a power loss can leave a change that log nodes have seen only in its log.
func TestDeclarationNeedsNoRebuildForChangesInTheEtcdLogs(t *testing.T) {
	t.Parallel()
	cluster := startZoneCluster(t, devcluster.Config{}, nil)
	cluster.StopNodes("meta")
	databases, checksums := map[string][]byte{}, map[string]json.RawMessage{}
	for _, name := range []string{"meta-0", "meta-2"} {
		path := filepath.Join(cluster.getEtcdDirectory(name), "member/snap/db")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		databases[path], checksums[name] = content, cluster.readMemberState(name)["checksum"]
	}
	cluster.StartNodes("meta")
	cluster.createUnflushedCollection("later")
	cluster.KillNodes("meta", "log-1")
	for path, content := range databases {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	for name, checksum := range checksums {
		cluster.setMemberStateField(name, "checksum", checksum)
	}
	cluster.launchRemainingNodes()
	require.Contains(t, cluster.declareLost("--zone", "b"), "Most meta voters have their disks")
	cluster.requireService()
	count, err := cluster.Client.Count(harness.NewContext(t), "later", client.WithStrongConsistency())
	require.NoError(t, err)
	require.EqualValues(t, unflushedRowCount, count.RowCount)
}

func TestTwoZonesWithTrustedDisksNeedNoOperator(t *testing.T) {
	t.Parallel()
	for name, injectFault := range restartingFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startZoneCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"meta": {"--trust-disk"}, "log": {"--trust-disk"}}}, nil)
			injectFault(cluster)
			cluster.launchRemainingNodes()
			cluster.requireService()
		})
	}
}

func TestZoneReturnsFromAPauseBesideALostZone(t *testing.T) {
	t.Parallel()
	cluster := startZoneCluster(t, devcluster.Config{}, nil)
	cluster.PauseNodes("meta-0", "log-0")
	cluster.waitForRecordedAbsence("meta-2", "meta-0")
	waitForRecordedExclusion(t, cluster.Cluster, "log-0", "log-2")
	cluster.KillNodes("meta-1", "log-1")
	cluster.ResumeNodes("meta-0", "log-0")
	cluster.requireService()
}

func TestStatusNamesTheRemedyWithoutAGatewayOrQuorum(t *testing.T) {
	t.Parallel()
	bundle := security.Bundle(t.TempDir())
	_, err := harness.RunCommand(t, "credentials", "--output-dir", string(bundle))
	require.NoError(t, err)
	cluster := startZoneCluster(t, devcluster.Config{Security: security.Config{Directory: bundle.GetNodeDirectory()}}, func(cluster *harness.Cluster) *client.Client {
		tlsConfig, key, err := bundle.ReadClientCredentials(security.Admin)
		require.NoError(t, err)
		return cluster.NewClient(client.Config{TLS: tlsConfig, APIKey: key})
	})
	restartingFaults["power loss"](cluster)
	cluster.launchNodes("meta-0", "meta-2", "log-0", "log-2")

	_, err = cluster.RunCommand("status")
	require.ErrorContains(t, err, "pass --meta-endpoints")
	endpoints, credentials := strings.Join(cluster.GetMetaEndpoints(), ","), "--security-dir="+bundle.GetNodeDirectory()
	waitForRemedy := func(lostNodes string) {
		harness.WaitUntil(t, "the status names "+lostNodes, func() bool {
			output, err := cluster.RunCommand("status", "--json", "--meta-endpoints", endpoints, credentials)
			var diagnosis metarecovery.Diagnosis
			return err == nil && json.Unmarshal([]byte(output), &diagnosis) == nil &&
				strings.Contains(diagnosis.Problems[0], "`veclog declare-lost "+lostNodes+" --meta-endpoints "+endpoints+"`")
		})
	}
	waitForRemedy("meta-1 log-1")
	output, err := cluster.runDeclareLost("--zone", "b", credentials)
	require.ErrorContains(t, err, "nothing was changed")
	require.Contains(t, output, "the acknowledged writes that only log-1 holds are lost")

	cluster.declareLost("meta-1", credentials)
	waitForRemedy("log-1")
	for expectedError, arguments := range map[string][]string{
		"log node log-0 answers": {"log-0"}, `--zone is "d"`: {"--zone", "d"}, `NODE is "log-9"`: {"log-9"},
	} {
		harness.WaitUntil(t, "the command fails with "+expectedError, func() bool {
			_, err := cluster.runDeclareLost(append(arguments, credentials)...)
			return strings.Contains(err.Error(), expectedError)
		})
	}
	require.Contains(t, cluster.declareLost("log-1", credentials), "The other log nodes vote again")
	cluster.launchRemainingNodes()
	cluster.requireService()
}

// Any two nodes that restart beside a silent third, after whatever clean stops, may be these two (journal/two-intact-zones.md).
// --trust-disk shows what serving there costs.
func TestCopyOfACleanlyStoppedMetaDiskMustWait(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ pausedNames, flags []string }{
		"clean stop":                {},
		"maintenance":               {pausedNames: []string{"meta-2"}},
		"clean stop, trusted disks": {flags: []string{"--trust-disk"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startMetaCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"meta": test.flags}})
			cluster.StopNodes(slices.DeleteFunc([]string{"meta-0", "meta-1", "meta-2"}, func(name string) bool { return slices.Contains(test.pausedNames, name) })...)
			directory, oldCopy := cluster.getEtcdDirectory("meta-0"), filepath.Join(cluster.DataDirectory, "old-copy")
			require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
			if len(test.pausedNames) > 0 {
				cluster.PauseNodes(test.pausedNames...)
			}
			// The declaration stands for a rule by which these two serve on their own.
			cluster.launchNodes("meta-0", "meta-1")
			cluster.declareLost("meta-2")
			cluster.putIntactValue()
			cluster.KillNodes("meta-0", "meta-1")

			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.Rename(oldCopy, directory))
			if len(test.pausedNames) > 0 {
				cluster.ResumeNodes(test.pausedNames...)
			} else {
				cluster.launchNodes("meta-2")
			}
			cluster.launchNodes("meta-0")
			if len(test.flags) > 0 {
				require.Zero(t, cluster.runOperation("meta-0", clientv3.OpGet(probeKey)).Get().Count, "expected the loss of the committed key")
				return
			}
			cluster.requireNoService("meta-0")
			cluster.launchNodes("meta-1")
			cluster.requireIntactValue("meta-0", "meta-1", "meta-2")
		})
	}
}

func TestTrustedDiskIsStillRebuiltIfAPeerShowsItToBeOld(t *testing.T) {
	t.Parallel()
	cluster := startZoneCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"meta": {"--trust-disk"}, "log": {"--trust-disk"}}}, nil)
	directories := map[string]string{cluster.getEtcdDirectory("meta-0"): t.TempDir(), filepath.Join(cluster.SelectNodes("log-0")[0].DataDirectory, "wal"): t.TempDir()}
	cluster.StopNodes("log-0", "meta-0")
	for directory, oldCopy := range directories {
		require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
	}
	counter := cluster.readMemberState("meta-0")["sync_counter"]
	cluster.StartNodes("meta-0", "log-0")
	cluster.requireService()
	harness.WaitUntil(t, "both peers have stored a later counter", func() bool {
		cluster.putIntactValue()
		memberID := string(cluster.readMemberState("meta-0")["member_id"])
		return !slices.ContainsFunc([]string{"meta-1", "meta-2"}, func(name string) bool {
			var counters map[string]uint64
			var oldCounter uint64
			require.NoError(t, json.Unmarshal(counter, &oldCounter))
			return json.Unmarshal(cluster.readMemberState(name)["peer_counters"], &counters) != nil || counters[memberID] <= oldCounter
		})
	})
	cluster.StopNodes("log-0", "meta-0")
	for directory, oldCopy := range directories {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.CopyFS(directory, os.DirFS(oldCopy)))
	}
	cluster.StartNodes("meta-0", "log-0")
	require.DirExists(t, cluster.getEtcdDirectory("meta-0")+".quarantine")
	require.Contains(t, readNodeLog(t, cluster.Cluster, "log-0"), "quarantined the WAL")
	cluster.requireService()
}
