package test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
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
func rollBackToOnlyVoter(t *testing.T, hadLaterEndpoints bool) metaCluster {
	cluster := startMetaCluster(t, devcluster.Config{MetaNodeCount: 1})
	directory, oldCopy := cluster.getEtcdDirectory("meta-0"), filepath.Join(cluster.DataDirectory, "old-copy")
	cluster.KillNodes("meta-0")
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
	cluster.StartNodes("meta-0")
	for range 2 {
		_, err := cluster.AddNode(harness.NewContext(t), "meta")
		require.NoError(t, err)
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
	if hadLaterEndpoints {
		cluster.setMemberStateField("meta-0", "configured_endpoints", json.RawMessage(encodeJSON(t, cluster.GetMetaEndpoints())))
	}
	return cluster
}

func TestMetaDiskOfAnOnlyVoterWaitsForTheLaterNodes(t *testing.T) {
	t.Parallel()
	cluster := rollBackToOnlyVoter(t, false)
	cluster.launchNodes("meta-0")
	cluster.requireNoService("meta-0")
	cluster.launchNodes("meta-1", "meta-2")
	cluster.requireIntactValue("meta-1", "meta-2", "meta-0")
}

func TestMetaDiskOfAnOnlyVoterThatListedTheLaterNodesIsNotUsed(t *testing.T) {
	t.Parallel()
	cluster := rollBackToOnlyVoter(t, true)
	cluster.launchNodes("meta-0")
	keyCount := cluster.runOperation("meta-0", clientv3.OpGet(probeKey)).Get().Count
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotZero(t, keyCount, "meta-0 serves without a committed key") })

	// Each start raises the term, so that meta-0 would not simply follow the leader of the others.
	for range 4 {
		cluster.RestartNodes("meta-0")
	}
	cluster.launchNodes("meta-1", "meta-2")
	harness.WaitUntil(t, "meta-0 has joined the others", func() bool {
		return cluster.runOperation("meta-0", clientv3.OpGet(probeKey)).Get().Count == 1
	})
}

func TestOnlyMetaNodeRestartsBesideTheEndpointOfItsPredecessor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	_, err := cluster.AddNode(harness.NewContext(t), "meta")
	require.NoError(t, err)
	_, err = cluster.RunCommand("drain", "meta-0")
	require.NoError(t, err)
	cluster.KillNodes("meta-0")
	cluster.RestartNodes("meta-1")
	metaCluster{cluster, t}.runOperation("meta-1", clientv3.OpPut(probeKey, intactValue))
}

func rollBackBesideAQuorum(t *testing.T, hadLaterEndpoints bool) metaCluster {
	cluster := rollBackToOnlyVoter(t, hadLaterEndpoints)
	// The others forget the sync counter of a member ID that is replaced.
	directory, oldCopy := cluster.getEtcdDirectory("meta-0"), filepath.Join(cluster.DataDirectory, "old-copy")
	require.NoError(t, os.Rename(directory, oldCopy))
	cluster.launchNodes("meta-0", "meta-1", "meta-2")
	cluster.requireIntactValue("meta-0")
	cluster.StopNodes("meta-0")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(oldCopy, directory))
	cluster.requireIntactValue("meta-1", "meta-2")
	return cluster
}

func TestMetaDiskOfAnOnlyVoterDoesNotServeBesideAQuorumOfTheLaterNodes(t *testing.T) {
	t.Parallel()
	cluster := rollBackBesideAQuorum(t, false)
	cluster.launchNodes("meta-0")
	cluster.requireIntactValue("meta-0")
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
	cluster := startClusterWithAnAbsentPeer(t, devcluster.Config{})
	cluster.KillNodes("meta-2")
	cluster.ResumeNodes("meta-1")
	ctx, cancel := context.WithTimeout(t.Context(), metaStartDuration)
	defer cancel()
	etcd := cluster.connectEtcd("meta-0")
	err := wait.PollUntil(ctx, 100*time.Millisecond, func() bool {
		_, err := etcd.Put(clientv3.WithRequireLeader(ctx), probeKey, intactValue)
		return err == nil
	})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err, "two of three meta nodes run") })
	cluster.launchNodes("meta-2")
	cluster.putIntactValue()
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
	cluster := rollBackToOnlyVoter(t, true)
	cluster.StartNodes("meta-0")
	cluster.launchNodes("meta-1")
	harness.WaitUntil(t, "meta-0 has found its disk to be old", func() bool {
		output, err := os.ReadFile(cluster.SelectNodes("meta-0")[0].LogFile)
		require.NoError(t, err)
		return bytes.Contains(output, []byte("it lacks member"))
	})
	cluster.KillNodes("meta-0", "meta-1")
	cluster.launchNodes("meta-0")
	cluster.requireNoService("meta-0")
	cluster.launchNodes("meta-1", "meta-2")
	cluster.requireIntactValue("meta-0")
}

func TestMetaDiskOfAnOnlyVoterStaysUnusedAfterAQuorumHasShownItToBeOld(t *testing.T) {
	t.Parallel()
	cluster := rollBackBesideAQuorum(t, true)
	// The drain keeps meta-0 from rejoining, which would replace its disk.
	cluster.runOperation("meta-1", clientv3.OpPut(metastore.FormatDrainKey("meta-0"), ""))
	cluster.launchNodes("meta-0")
	harness.WaitUntil(t, "meta-0 has found its disk to be old", func() bool {
		output, err := os.ReadFile(cluster.SelectNodes("meta-0")[0].LogFile)
		require.NoError(t, err)
		return bytes.Contains(output, []byte("has a quorum as unknown member"))
	})
	cluster.KillNodes("meta")
	cluster.launchNodes("meta-0")
	cluster.requireNoService("meta-0")
}
