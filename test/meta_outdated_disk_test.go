package test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// The mocks confirm every disk and never vote, so any quorum would lack their log.
func TestMetaNodeElectsNoLeaderWithAPeerThatWasSilentAtItsStart(t *testing.T) {
	t.Parallel()
	for name, nodeCount := range map[string]int{"absent of three": 3, "silent of five": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startMetaCluster(t, devcluster.Config{MetaNodeCount: nodeCount})
			cluster.putIntactValue()
			cluster.PauseNodes("meta-2")
			stoppedNames := []string{"meta-0", "meta-1"}
			if nodeCount == 3 {
				cluster.waitForRecordedAbsence("meta-0", "meta-2")
			} else {
				stoppedNames = append(stoppedNames, "meta-4")
			}
			cluster.KillNodes(stoppedNames...)
			var stopMocks []func()
			for _, name := range stoppedNames[1:] {
				stopMocks = append(stopMocks, cluster.serveSlowWitness(name))
			}
			cluster.launchNodes("meta-0")
			harness.WaitUntil(t, "meta-0 runs etcd", func() bool {
				_, err := cluster.connectEtcd("meta-0").MemberList(newExpiringContext(t), clientv3.WithSerializable())
				return err == nil
			})
			cluster.ResumeNodes("meta-2")
			cluster.requireNoService("meta-0")

			for _, stop := range stopMocks {
				stop()
			}
			cluster.launchNodes(stoppedNames[1:]...)
			cluster.requireIntactValue("meta-0", "meta-1", "meta-2")
		})
	}
}

// rollBackToOnlyVoter stops three meta nodes, and gives meta-0 a disk from before the others joined and the value was written.
// With listsLaterNodes, the disk is copied while the --meta-endpoints of meta-0 already name the others.
func rollBackToOnlyVoter(t *testing.T, listsLaterNodes bool) (_ metaCluster, extraFlags map[string][]string) {
	extraFlags = map[string][]string{}
	config := devcluster.Config{MetaNodeCount: 1, ExtraFlags: extraFlags}
	if listsLaterNodes {
		config.MetaNodeCount = 3
	}
	cluster := metaCluster{harness.StartCluster(t, config), t}
	if listsLaterNodes {
		runOnFirstGateway(t, cluster.Cluster, "drain", "meta-1", "meta-2")
		cluster.RestartNodes("meta-0")
	}
	cluster.KillNodes("gateway", "flush", "query", "log")
	directory, oldCopy := cluster.getEtcdDirectory("meta-0"), filepath.Join(cluster.DataDirectory, "old-copy")
	cluster.KillNodes("meta-0")
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
	cluster.StartNodes("meta-0")
	for _, name := range []string{"meta-1", "meta-2"} {
		if listsLaterNodes {
			cluster.runOperation("meta-0", clientv3.OpDelete(metastore.FormatDrainKey(name)))
			require.NoError(t, cluster.WaitUntilReady(harness.NewContext(t), name))
		} else {
			_, err := cluster.AddNode(harness.NewContext(t), "meta")
			require.NoError(t, err)
		}
	}
	cluster.putIntactValue()
	cluster.requireIntactValue("meta-1", "meta-2")
	harness.WaitUntil(t, "the new nodes have recorded two voters beside them", func() bool {
		for _, name := range []string{"meta-1", "meta-2"} {
			var peers, learners []string
			state := cluster.readMemberState(name)
			if json.Unmarshal(state["peer_endpoints"], &peers) != nil || json.Unmarshal(state["learner_endpoints"], &learners) != nil || len(peers) != 2 || len(learners) != 0 {
				return false
			}
		}
		return true
	})
	cluster.KillNodes("meta")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(oldCopy, directory))
	return cluster, extraFlags
}

func TestMetaDiskOfAnOnlyVoterWaitsForTheLaterNodes(t *testing.T) {
	t.Parallel()
	for name, listsLaterNodes := range map[string]bool{"that it did not list": false, "that it listed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := rollBackToOnlyVoter(t, listsLaterNodes)
			cluster.launchNodes("meta-0")
			cluster.requireNoService("meta-0")
			cluster.launchNodes("meta-1", "meta-2")
			cluster.requireIntactValue("meta-0", "meta-1", "meta-2")
		})
	}
}

// startWithoutOtherEndpoints starts the old disk of meta-0 with the flag that it had as the only voter, so that it serves.
func (c metaCluster) startWithoutOtherEndpoints(extraFlags map[string][]string) {
	extraFlags["meta"] = []string{"--meta-endpoints", c.GetMetaEndpoints()[0]}
	c.StartNodes("meta-0")
	delete(extraFlags, "meta")
}

// An image of the whole machine restores the old --meta-endpoints together with the old disk.
func TestMachineImageOfAnOnlyVoterServesNoOldMetadata(t *testing.T) {
	t.Parallel()
	cluster, extraFlags := rollBackToOnlyVoter(t, false)
	cluster.startWithoutOtherEndpoints(extraFlags)
	pairs := cluster.runOperation("meta-0", clientv3.OpGet(probeKey)).Get().Kvs
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Len(t, pairs, 1, "meta-0 answers without the acknowledged value") })
}

// requireNoServiceWithoutOtherEndpoints gives meta-0 no endpoint to wait for, so that only the mark on its disk can stop it.
func (c metaCluster) requireNoServiceWithoutOtherEndpoints(extraFlags map[string][]string) {
	extraFlags["meta"] = []string{"--meta-endpoints", c.GetMetaEndpoints()[0]}
	c.launchNodes("meta-0")
	delete(extraFlags, "meta")
	c.requireNoService("meta-0")
	c.KillNodes("meta-0")
}

func TestMetaDiskOfAnOnlyVoterDoesNotCrashTheLaterNodes(t *testing.T) {
	t.Parallel()
	cluster, extraFlags := rollBackToOnlyVoter(t, false)
	// Each start raises the term, so that meta-0 would not simply follow the leader of the others.
	for range 5 {
		cluster.KillNodes("meta-0")
		cluster.startWithoutOtherEndpoints(extraFlags)
	}
	cluster.launchNodes("meta-1", "meta-2")
	cluster.requireIntactValue("meta-1", "meta-2")
	cluster.RestartNodes("meta-0")
	cluster.requireIntactValue("meta-0")
}

func TestNoMetaNodeJoinsAnOnlyVoterThatDoesNotListIt(t *testing.T) {
	t.Parallel()
	extraFlags := map[string][]string{}
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 2, ExtraFlags: extraFlags}), t}
	cluster.putIntactValue()
	runOnFirstGateway(t, cluster.Cluster, "drain", "meta-1")
	cluster.KillNodes("meta-1")
	waitForOutput(t, cluster.Cluster, "its next start waits", 1, "status")
	cluster.KillNodes("meta-0")
	cluster.startWithoutOtherEndpoints(extraFlags)

	runOnFirstGateway(t, cluster.Cluster, "drain", "--cancel", "meta-1")
	cluster.launchNodes("meta-1")
	cluster.waitForLogMessage("meta-1", "restart it with "+cluster.GetMetaEndpoints()[1]+" in that list")
	list, err := cluster.connectEtcd("meta-0").MemberList(harness.NewContext(t))
	require.NoError(t, err)
	require.Len(t, list.Members, 1)
	cluster.RestartNodes("meta-0")
	cluster.requireIntactValue("meta-1")
}

func TestOnlyMetaNodeRestartsWithoutTheEndpointOfItsPredecessor(t *testing.T) {
	t.Parallel()
	extraFlags := map[string][]string{}
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: extraFlags}), t}
	_, err := cluster.AddNode(harness.NewContext(t), "meta")
	require.NoError(t, err)
	runOnFirstGateway(t, cluster.Cluster, "drain", "meta-0")
	cluster.KillNodes("meta")
	cluster.launchNodes("meta-1")
	cluster.waitForLogMessage("meta-1", "remove them from --meta-endpoints")
	cluster.KillNodes("meta-1")
	extraFlags["meta"] = []string{"--meta-endpoints", cluster.GetMetaEndpoints()[1]}
	cluster.StartNodes("meta-1")
	cluster.runOperation("meta-1", clientv3.OpPut(probeKey, intactValue))
}

func rollBackBesideAQuorum(t *testing.T, listsLaterNodes bool) (_ metaCluster, extraFlags map[string][]string) {
	cluster, extraFlags := rollBackToOnlyVoter(t, listsLaterNodes)
	oldMemberID := cluster.readMemberState("meta-0")["member_id"]
	// The others forget the sync counter of a member ID that is replaced.
	directory, oldCopy := cluster.getEtcdDirectory("meta-0"), filepath.Join(cluster.DataDirectory, "old-copy")
	require.NoError(t, os.Rename(directory, oldCopy))
	cluster.launchNodes("meta-0", "meta-1", "meta-2")
	cluster.requireIntactValue("meta-0")
	for _, name := range []string{"meta-1", "meta-2"} {
		harness.WaitUntil(t, name+" has forgotten the sync counter", func() bool {
			state := cluster.readMemberState(name)
			return state != nil && !bytes.Contains(state["peer_counters"], oldMemberID)
		})
	}
	cluster.StopNodes("meta-0")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(oldCopy, directory))
	cluster.requireIntactValue("meta-1", "meta-2")
	return cluster, extraFlags
}

func TestMetaDiskOfAnOnlyVoterDoesNotServeBesideAQuorumOfTheLaterNodes(t *testing.T) {
	t.Parallel()
	cluster, _ := rollBackBesideAQuorum(t, false)
	cluster.launchNodes("meta-0")
	cluster.requireIntactValue("meta-0")
}

func TestMetaDiskOfAnOnlyVoterDoesNotServeBesideOneLaterNode(t *testing.T) {
	t.Parallel()
	cluster, _ := rollBackBesideAQuorum(t, true)
	// No quorum remains, and meta-2 answers without having a disk.
	cluster.KillNodes("meta-2")
	cluster.DeleteNodeData("meta-2")
	cluster.launchNodes("meta-2", "meta-0")
	cluster.requireNoService("meta-0")
}

func startFiveMetaNodesWithTwoAbsent(t *testing.T) metaCluster {
	cluster := startMetaCluster(t, devcluster.Config{MetaNodeCount: 5})
	cluster.PauseNodes("meta-3", "meta-4")
	for _, name := range []string{"meta-0", "meta-1", "meta-2"} {
		cluster.waitForRecordedAbsence(name, "meta-3")
		cluster.waitForRecordedAbsence(name, "meta-4")
	}
	return cluster
}

func TestOneOfFiveMetaNodesRestartsBesideTwoLongDeadPeers(t *testing.T) {
	t.Parallel()
	cluster := startFiveMetaNodesWithTwoAbsent(t)
	cluster.KillNodes("meta-3", "meta-4")
	cluster.putIntactValue()
	cluster.RestartNodes("meta-0")
	cluster.requireIntactValue("meta-0")
	// One returns while the other stays dead.
	cluster.StartNodes("meta-3")
	cluster.requireIntactValue("meta-3")
}

func TestOneOfFiveMetaNodesAwaitsEveryPeerThatIsNotAbsent(t *testing.T) {
	t.Parallel()
	cluster := startFiveMetaNodesWithTwoAbsent(t)
	cluster.putIntactValue()
	cluster.KillNodes("meta-0", "meta-1")
	cluster.launchNodes("meta-0")
	harness.WaitUntil(t, "meta-0 awaits meta-1", func() bool {
		output, err := os.ReadFile(cluster.SelectNodes("meta-0")[0].LogFile)
		require.NoError(t, err)
		return bytes.Contains(output, []byte("["+cluster.SelectNodes("meta-1")[0].EtcdClientAddress+"] may hold the only copy"))
	})
	cluster.launchNodes("meta-1")
	cluster.requireIntactValue("meta-0")
}

func TestReturnedMetaNodeCompletesAQuorumBesideALaterFailure(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithASilentPeer(t, devcluster.Config{})
	cluster.KillNodes("meta-2")
	cluster.ResumeNodes("meta-1")
	cluster.putIntactValue()
	cluster.requireIntactValue("meta-1")
}

// One witness is too few, because an old copy of a disk can record that one as absent too.
func TestOneOfFiveMetaNodesIsReadmittedOnlyWithTwoWitnesses(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithAnAbsentPeer(t, devcluster.Config{MetaNodeCount: 5})
	cluster.KillNodes("meta-3", "meta-4")
	cluster.ResumeNodes("meta-1")
	cluster.requireNoService("meta-0")
	cluster.launchNodes("meta-3")
	cluster.putIntactValue()
	cluster.requireIntactValue("meta-1")
}

func TestMetaDiskOfAnOnlyVoterStaysUnusedAfterARestart(t *testing.T) {
	t.Parallel()
	cluster, extraFlags := rollBackToOnlyVoter(t, true)
	cluster.startWithoutOtherEndpoints(extraFlags)
	cluster.launchNodes("meta-1")
	harness.WaitUntil(t, "meta-0 has found its disk to be old", func() bool {
		output, err := os.ReadFile(cluster.SelectNodes("meta-0")[0].LogFile)
		require.NoError(t, err)
		return bytes.Contains(output, []byte("it lacks member"))
	})
	cluster.KillNodes("meta-0", "meta-1")
	cluster.requireNoServiceWithoutOtherEndpoints(extraFlags)
	cluster.launchNodes("meta-0", "meta-1", "meta-2")
	cluster.requireIntactValue("meta-0")
}

func TestMetaDiskOfAnOnlyVoterStaysUnusedAfterAQuorumHasShownItToBeOld(t *testing.T) {
	t.Parallel()
	cluster, extraFlags := rollBackBesideAQuorum(t, true)
	// The drain keeps meta-0 from rejoining, which would replace its disk.
	cluster.runOperation("meta-1", clientv3.OpPut(metastore.FormatDrainKey("meta-0"), ""))
	cluster.launchNodes("meta-0")
	harness.WaitUntil(t, "meta-0 has found its disk to be old", func() bool {
		output, err := os.ReadFile(cluster.SelectNodes("meta-0")[0].LogFile)
		require.NoError(t, err)
		return bytes.Contains(output, []byte("is unknown member"))
	})
	cluster.KillNodes("meta")
	cluster.requireNoServiceWithoutOtherEndpoints(extraFlags)
}
