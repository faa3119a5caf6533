package test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/verification"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const lastAcknowledgedKey = "last-acknowledged-row"

// startVerificationCluster returns the log nodes with the leader of the collection's only shard first.
func startVerificationCluster(t *testing.T) (cluster *harness.Cluster, collection *harness.Collection, logNodes []string) {
	return startVerificationClusterAtVersion(t, feature.Latest)
}

func startVerificationClusterAtVersion(t *testing.T, version feature.Version) (cluster *harness.Cluster, collection *harness.Collection, logNodes []string) {
	t.Parallel()
	flags := map[string][]string{"log": {"--wal-file-size=4MiB", "--peer-grace-period=500ms"}}
	cluster = harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: flags})
	if version < feature.Latest {
		holdEmptyClusterAtVersion(t, cluster, version)
	}
	collection = cluster.CreateCollection(client.Collection{Dimension: 8, ShardCount: 1, SealInterval: manualSealInterval})
	collection.InsertKeys(0, 10)
	var leader string
	harness.WaitUntil(t, "the shard has a leader", func() bool {
		leader = collection.ListShards()[0].LogLeader
		return leader != ""
	})
	followers := slices.DeleteFunc([]string{"log-0", "log-1", "log-2"}, func(name string) bool { return name == leader })
	return cluster, collection, append([]string{leader}, followers...)
}

// corruptLastWrite leaves the WAL as if the frame with lastAcknowledgedKey were its last one, and corrupt.
func corruptLastWrite(t *testing.T, node devcluster.Node) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "wal", "*.wal"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	offset := bytes.Index(content, []byte(lastAcknowledgedKey))
	require.Positive(t, offset)
	clear(content[offset:])
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
}

func readNodeLog(t *testing.T, cluster *harness.Cluster, name string) string {
	output, err := os.ReadFile(cluster.SelectNodes(name)[0].LogFile)
	require.NoError(t, err)
	return string(output)
}

// loseWriteAndWitness leaves lastAcknowledgedKey only on witness, which is down, and requires that the other two nodes wait for it.
func loseWriteAndWitness(t *testing.T, cluster *harness.Cluster, damaged, witness, lagging string) {
	// The meta nodes learn no sync counter that covers the write.
	cluster.BlockTraffic(damaged, "meta")
	cluster.BlockTraffic(witness, "meta")
	cluster.KillNodes(lagging)
	insertRows(t, cluster.Client, "test", client.Row{Key: lastAcknowledgedKey, Vector: make([]float32, 8)})
	cluster.KillNodes(damaged, witness)
	cluster.ClearFaults("meta")
	corruptLastWrite(t, cluster.SelectNodes(damaged)[0])
	cluster.StartNodes(damaged, lagging)

	requireBlockedCall(t, cluster, func(ctx context.Context) error {
		_, err := cluster.Client.Insert(ctx, "test", []client.Row{{Key: "later-row", Vector: make([]float32, 8)}})
		return err
	})
	waitForProblems(t, cluster, "^critical "+witness+": .*a restarted log node waits for "+witness+", .*`veclog declare-lost "+witness+"`")
	harness.WaitUntil(t, "the damaged node logs its wait", func() bool {
		return strings.Contains(readNodeLog(t, cluster, damaged), "awaited_nodes=["+witness+"]")
	})
	require.Zero(t, cluster.SumMetric(damaged, "veclog_log_elections_total")+cluster.SumMetric(lagging, "veclog_log_elections_total"))
}

func TestLogGroupWaitsForTheOnlyHolderOfAWrite(t *testing.T) {
	cluster, _, nodes := startVerificationCluster(t)
	loseWriteAndWitness(t, cluster, nodes[0], nodes[1], nodes[2])
	// A clean stop must not end the wait.
	cluster.StopNodes(nodes[0], nodes[2])
	cluster.StartNodes(nodes[0], nodes[2])
	require.Zero(t, cluster.SumMetric(nodes[0], "veclog_log_elections_total")+cluster.SumMetric(nodes[2], "veclog_log_elections_total"))

	require.NoError(t, cluster.LaunchNode(nodes[1]))
	// If the damaged node stored the write before it sent it, the witness has its counter and makes it exit, as documented.
	harness.WaitUntil(t, "a write is acknowledged", func() bool {
		if !cluster.SelectNodes(nodes[0])[0].Running {
			cluster.WaitForCrash(nodes[0])
			require.Contains(t, readNodeLog(t, cluster, nodes[0]), "this disk may have lost acknowledged writes that "+nodes[1]+" saw")
			cluster.StartNodes(nodes[0])
		}
		_, err := cluster.Client.Insert(newExpiringContext(t), "test", []client.Row{{Key: "later-row", Vector: make([]float32, 8)}})
		return err == nil
	})
	cluster.RestartNodes("query")
	require.Len(t, getRows(t, cluster.Client, "test", lastAcknowledgedKey, "later-row"), 2)
}

func TestRecoverEndsTheWaitForALostLogNode(t *testing.T) {
	cluster, _, nodes := startVerificationCluster(t)
	loseWriteAndWitness(t, cluster, nodes[1], nodes[0], nodes[2])
	output, err := runRecover(t, cluster)
	require.ErrorContains(t, err, "--accept-data-loss")
	require.Contains(t, output, "Log node "+nodes[0]+" did not answer")
	_, err = runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)

	cluster.DeleteNodeData(nodes[0])
	cluster.StartNodes(nodes[0])
	count, err := cluster.NewClient(client.Config{}).Count(harness.NewContext(t), "test", client.WithStrongConsistency())
	require.NoError(t, err)
	require.EqualValues(t, 10, count.RowCount)
}

func waitForExclusionCount(t *testing.T, cluster *harness.Cluster, expectedCount float64, nodes ...string) {
	t.Helper()
	for _, name := range nodes {
		harness.WaitUntil(t, name+" has the expected number of excluded peers", func() bool {
			return cluster.SumMetric(name, "veclog_log_excluded_peers") == expectedCount
		})
	}
}

// waitForRecordedExclusion returns once the metadata holds the exclusion of peerName by each of nodes, and that covers the
// collection "test". A record lists the peer as soon as it covers any group.
func waitForRecordedExclusion(t *testing.T, cluster *harness.Cluster, peerName string, nodes ...string) {
	t.Helper()
	meta, catalog := cluster.OpenMetadata()
	collectionID := catalog.GetState().CollectionsByName["test"].Id
	isUncovered := func(group *metapb.LogExclusions_UncoveredGroup) bool {
		return group.ExcludedNode == peerName && group.CollectionId == collectionID
	}
	harness.WaitUntil(t, "the metadata holds the exclusions of "+peerName, func() bool {
		records, _, err := meta.RecordLogStart(harness.NewContext(t))
		require.NoError(t, err)
		return !slices.ContainsFunc(nodes, func(name string) bool {
			return !slices.Contains(records[name].GetExcludedNodes(), peerName) || slices.ContainsFunc(records[name].UncoveredGroups, isUncovered)
		})
	})
}

func TestLogNodesRestartBesideAFailedPeer(t *testing.T) {
	cluster, collection, nodes := startVerificationCluster(t)
	cluster.KillNodes(nodes[0])
	collection.InsertKeys(10, 20)
	waitForRecordedExclusion(t, cluster, nodes[0], nodes[1], nodes[2])
	for range 2 {
		cluster.KillNodes(nodes[1], nodes[2])
		cluster.StartNodes(nodes[1], nodes[2])
		collection.InsertKeys(15, 30)
	}

	// The node that failed first returns after another has failed.
	cluster.KillNodes(nodes[1])
	cluster.StartNodes(nodes[0])
	collection.InsertKeys(25, 40)
	collection.VerifyHistory()
}

func TestTwoLogNodesServeAfterACleanStopOfAll(t *testing.T) {
	cluster, collection, nodes := startVerificationCluster(t)
	cluster.StopNodes("log")
	cluster.StartNodes(nodes[1], nodes[2])
	collection.InsertKeys(5, 20)
	collection.VerifyHistory()
}

func TestLogNodeRestartsBesideAFailedPeerDuringAnUpgrade(t *testing.T) {
	cluster, collection, nodes := startVerificationClusterAtVersion(t, feature.Minimum)
	cluster.KillNodes(nodes[0])
	cluster.StopNodes(nodes[1])
	cluster.StartNodes(nodes[1])
	collection.InsertKeys(5, 20)
	collection.VerifyHistory()
}

func TestExcludedLogNodeReturnsWithoutMetaNodes(t *testing.T) {
	cluster, collection, nodes := startVerificationCluster(t)
	cluster.PauseNodes(nodes[0])
	waitForExclusionCount(t, cluster, 1, nodes[1], nodes[2])
	cluster.KillNodes("meta")
	cluster.ResumeNodes(nodes[0])
	waitForExclusionCount(t, cluster, 0, nodes[1], nodes[2])
	cluster.KillNodes(nodes[1])
	collection.InsertKeys(5, 20)
	cluster.StartNodes("meta")
	collection.VerifyHistory()
}

// The revoking node reaches neither the meta nodes nor the third voter's new disk, and then returns from a copy that precedes the revocation.
func TestRevocationHoldsOnAReplacedDiskAndAnOlderCopy(t *testing.T) {
	cluster, collection, _ := startVerificationCluster(t)
	meta, catalog := cluster.OpenMetadata()
	state := catalog.GetState()
	nodes := state.Placements[state.CollectionsByName["test"].Id].Groups[0].Nodes
	leader, revoking, third := nodes[0], nodes[1], nodes[2]
	cluster.PauseNodes(leader)
	harness.WaitUntil(t, "the metadata holds the exclusion", func() bool {
		records, _, err := meta.RecordLogStart(harness.NewContext(t))
		return err == nil && slices.Contains(records[revoking].GetExcludedNodes(), leader)
	})
	collection.InsertKeys(10, 20)
	cluster.BlockTraffic(revoking, "meta")
	directory, copyDirectory := filepath.Join(cluster.SelectNodes(revoking)[0].DataDirectory, "wal"), t.TempDir()
	cluster.PauseNodes(revoking)
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	cluster.ResumeNodes(revoking, leader)
	cluster.BlockTraffic(leader, "meta")
	waitForExclusionCount(t, cluster, 0, revoking, third)
	cluster.KillNodes(third)
	cluster.BlockTraffic(revoking, third)
	cluster.DeleteNodeData(third)
	cluster.StartNodes(third)

	cluster.BlockTraffic(leader, third)
	insertRows(t, cluster.Client, "test", client.Row{Key: lastAcknowledgedKey, Vector: make([]float32, 8)})
	cluster.KillNodes(leader, revoking)
	cluster.ClearFaults("meta")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, os.DirFS(copyDirectory)))
	cluster.StartNodes(revoking)
	requireBlockedCall(t, cluster, func(ctx context.Context) error {
		_, err := cluster.Client.Insert(ctx, "test", []client.Row{{Key: "later-row", Vector: make([]float32, 8)}})
		return err
	})
}

func TestReadmissionDoesNotWaitForAMetadataTimeout(t *testing.T) {
	// A node that waits needs at least metadataWriteTimeout in every attempt. Further attempts only tolerate a stalled machine.
	const metadataWriteTimeout, maxAttemptCount = 3 * time.Second, 3
	cluster, collection, nodes := startVerificationCluster(t)
	meta, _ := cluster.OpenMetadata()
	for attempt := 1; ; attempt++ {
		cluster.PauseNodes(nodes[0])
		harness.WaitUntil(t, "the metadata holds both exclusions", func() bool {
			records, _, err := meta.RecordLogStart(harness.NewContext(t))
			return err == nil && slices.Contains(records[nodes[1]].GetExcludedNodes(), nodes[0]) && slices.Contains(records[nodes[2]].GetExcludedNodes(), nodes[0])
		})
		cluster.PauseNodes("meta")
		startTime := time.Now()
		cluster.ResumeNodes(nodes[0])
		waitForExclusionCount(t, cluster, 0, nodes[1], nodes[2])
		if time.Since(startTime) < metadataWriteTimeout {
			break
		}
		require.Less(t, attempt, maxAttemptCount, "each readmission took at least %s", metadataWriteTimeout)
		cluster.ResumeNodes("meta")
		harness.WaitUntil(t, "the metadata holds neither exclusion", func() bool {
			records, _, err := meta.RecordLogStart(harness.NewContext(t))
			return err == nil && len(records[nodes[1]].GetExcludedNodes())+len(records[nodes[2]].GetExcludedNodes()) == 0
		})
	}
	cluster.KillNodes(nodes[1])
	collection.InsertKeys(5, 20)
	cluster.ResumeNodes("meta")
	collection.VerifyHistory()
}

// The meta nodes stop just before another peer fails, so that peer's exclusion writes sync counters when both return.
func TestReadmissionDoesNotWaitForAWriteOfSyncCounters(t *testing.T) {
	// A node that waits needs about 3 s in every attempt. Further attempts only tolerate a stalled machine.
	const maxReadmissionTime, maxAttemptCount = 2500 * time.Millisecond, 4
	t.Parallel()
	flags := map[string][]string{"log": {"--wal-file-size=4MiB"}}
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 4, ExtraFlags: flags})
	collection := cluster.CreateCollection(client.Collection{Dimension: 8, ShardCount: 8, SealInterval: manualSealInterval})
	collection.InsertKeys(0, 100)
	countFailures := func(name string) float64 { return cluster.SumMetric(name, "veclog_log_peer_failures_total") }
	for attempt := 1; ; attempt++ {
		cluster.PauseNodes("log-0")
		waitForExclusionCount(t, cluster, 1, "log-1", "log-2")
		firstCount, secondCount := countFailures("log-1"), countFailures("log-2")
		cluster.PauseNodes("meta", "log-3")
		harness.WaitUntil(t, "both nodes detect the second failure", func() bool { return countFailures("log-1") > firstCount && countFailures("log-2") > secondCount })
		// The write begins at the next step. An earlier return could only hide the bug.
		time.Sleep(3 * verification.StepInterval)
		startTime := time.Now()
		cluster.ResumeNodes("log-0", "log-3")
		waitForExclusionCount(t, cluster, 0, "log-1", "log-2")
		duration := time.Since(startTime)
		cluster.ResumeNodes("meta")
		if duration < maxReadmissionTime {
			break
		}
		require.Less(t, attempt, maxAttemptCount, "each readmission took at least %s", maxReadmissionTime)
		collection.Flush()
	}
}

// Followers that exclude each other do not wait for each other after a crash, so no commit may depend on only their copies.
func TestFollowersBesideABrokenLinkCommitOnlyWithTheLeader(t *testing.T) {
	cluster, collection, _ := startVerificationCluster(t)
	_, catalog := cluster.OpenMetadata()
	state, pool := catalog.GetState(), rpc.NewPool()
	defer pool.Close()
	getStoredPosition := func(name string) uint64 {
		connection, err := pool.Get(rpc.Identity{ClusterID: state.ClusterID, NodeName: name}, state.Nodes[name].Address)
		require.NoError(t, err)
		request := &peerpb.DescribeReplicasRequest{CollectionId: state.CollectionsByName["test"].Id}
		response, err := peerpb.NewPeerClient(connection).DescribeReplicas(harness.NewContext(t), request)
		require.NoError(t, err)
		return response.Replicas[0].LastPositions[0]
	}
	nodes := state.Placements[state.CollectionsByName["test"].Id].Groups[0].Nodes
	cluster.PartitionNodes(nodes[1], nodes[2])
	waitForExclusionCount(t, cluster, 1, nodes[1], nodes[2])
	harness.WaitUntil(t, "the preferred node leads", func() bool { return collection.ListShards()[0].LogLeader == nodes[0] })
	head := getStoredPosition(nodes[0])
	cluster.AddFaults(nodes[0], faults.Rule{Point: wal.FaultPointWrite, Action: faults.Hang})
	ctx, result := harness.NewContext(t), make(chan error, 1)
	go func() {
		_, err := cluster.Client.Insert(ctx, "test", []client.Row{{Key: "held-row", Vector: make([]float32, 8)}})
		result <- err
	}()
	harness.WaitUntil(t, "a follower has stored the write", func() bool { return max(getStoredPosition(nodes[1]), getStoredPosition(nodes[2])) > head })
	for range 10 {
		require.LessOrEqual(t, collection.ListShards()[0].Head, head, "a write is committed on only the followers")
	}
	cluster.ClearFaults("log")
	require.NoError(t, <-result)
}

// The preferred leader does not reach the only node that can take the drained node's replica.
func TestLogNodeIsDrainedBesideABrokenLink(t *testing.T) {
	t.Parallel()
	flags := map[string][]string{"log": {"--wal-file-size=4MiB"}}
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 4, ExtraFlags: flags})
	collection := cluster.CreateCollection(client.Collection{Dimension: 8, ShardCount: 1, SealInterval: manualSealInterval})
	collection.InsertKeys(0, 10)
	_, catalog := cluster.OpenMetadata()
	state := catalog.GetState()
	nodes := state.Placements[state.CollectionsByName["test"].Id].Groups[0].Nodes
	target := slices.DeleteFunc([]string{"log-0", "log-1", "log-2", "log-3"}, func(name string) bool { return slices.Contains(nodes, name) })[0]
	cluster.PartitionNodes(nodes[0], target)
	output, err := cluster.RunCommand("drain", nodes[2])
	require.NoError(t, err, output)
	cluster.KillNodes(nodes[2])
	collection.InsertKeys(5, 20)
	collection.VerifyHistory()
}

func TestLogNodeRestartsBesideAPeerThatFailedWithoutMetaNodes(t *testing.T) {
	cluster, collection, nodes := startVerificationCluster(t)
	_, catalog := cluster.OpenMetadata()
	state, pool := catalog.GetState(), rpc.NewPool()
	defer pool.Close()
	cluster.KillNodes("meta")
	cluster.KillNodes(nodes[0])
	collection.InsertKeys(10, 20)
	harness.WaitUntil(t, "both nodes hold the other's exclusion", func() bool {
		return !slices.ContainsFunc(nodes[1:], func(name string) bool {
			connection, err := pool.Get(rpc.Identity{ClusterID: state.ClusterID, NodeName: name}, state.Nodes[name].Address)
			require.NoError(t, err)
			response, err := peerpb.NewPeerClient(connection).DescribeReplicas(harness.NewContext(t), &peerpb.DescribeReplicasRequest{})
			require.NoError(t, err)
			return len(response.StoredExclusions) == 0
		})
	})
	cluster.KillNodes(nodes[1], nodes[2])
	cluster.StartNodes("meta", nodes[1], nodes[2])
	collection.InsertKeys(15, 30)
	collection.VerifyHistory()
}

func TestGroupWithoutQuorumBlocksNoRestartOfAnotherGroup(t *testing.T) {
	t.Parallel()
	flags := map[string][]string{"log": {"--wal-file-size=4MiB", "--peer-grace-period=500ms"}}
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 4, ExtraFlags: flags})
	collection := cluster.CreateCollection(client.Collection{Dimension: 8, ShardCount: 1, SealInterval: manualSealInterval})
	collection.InsertKeys(0, 10)
	cluster.CreateCollection(client.Collection{Name: "other", Dimension: 8, ShardCount: 8, SealInterval: manualSealInterval}).InsertKeys(0, 100)
	_, catalog := cluster.OpenMetadata()
	state := catalog.GetState()
	nodes := state.Placements[state.CollectionsByName["test"].Id].Groups[0].Nodes
	cluster.KillNodes(slices.DeleteFunc([]string{"log-0", "log-1", "log-2", "log-3"}, func(name string) bool { return slices.Contains(nodes[:2], name) })...)
	collection.InsertKeys(10, 20)
	waitForRecordedExclusion(t, cluster, nodes[2], nodes[0])
	cluster.KillNodes(nodes[0])
	cluster.StartNodes(nodes[0])
	collection.InsertKeys(15, 30)
	collection.VerifyHistory()
}

// slowSyncRule makes each sync outlast the 2 s timeout of a call that stores a revocation.
var slowSyncRule = faults.Rule{Point: wal.FaultPointSync, Action: faults.Delay, Delay: 2200 * time.Millisecond}

// startPeriodicWrites keeps a slow disk busy, because a sync of an idle WAL returns at once. The writes may fail.
func startPeriodicWrites(t *testing.T, cluster *harness.Cluster) (stopWrites func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writes sync.WaitGroup
	writes.Go(func() {
		for wait.Sleep(ctx, 200*time.Millisecond) == nil {
			writes.Go(func() {
				_, _ = cluster.Client.Insert(ctx, "test", []client.Row{{Key: "periodic-row", Vector: make([]float32, 8)}})
			})
		}
	})
	return func() {
		cancel()
		writes.Wait()
	}
}

// The slow node revokes its own exclusion, and stores the revocation of the other voter's.
func TestExcludedLogNodeReturnsBesideASlowDiskWithoutMetaNodes(t *testing.T) {
	cluster, _, nodes := startVerificationCluster(t)
	cluster.PauseNodes(nodes[2])
	waitForRecordedExclusion(t, cluster, nodes[2], nodes[0], nodes[1])
	cluster.KillNodes("meta")
	cluster.AddFaults(nodes[1], slowSyncRule)
	defer startPeriodicWrites(t, cluster)()
	cluster.ResumeNodes(nodes[2])
	waitForExclusionCount(t, cluster, 0, nodes[0], nodes[1])
}

func TestLogNodeWithASlowDiskIsVerifiedAfterARevocation(t *testing.T) {
	cluster, _, nodes := startVerificationCluster(t)
	_, catalog := cluster.OpenMetadata()
	state, pool := catalog.GetState(), rpc.NewPool()
	defer pool.Close()
	cluster.PauseNodes(nodes[2])
	waitForRecordedExclusion(t, cluster, nodes[2], nodes[0], nodes[1])
	cluster.PauseNodes("meta")
	cluster.ResumeNodes(nodes[2])
	waitForExclusionCount(t, cluster, 0, nodes[0], nodes[1])

	// The node waits for the meta nodes, so the rule precedes its verification.
	cluster.KillNodes(nodes[1])
	require.NoError(t, cluster.LaunchNode(nodes[1]))
	harness.WaitUntil(t, "the restarted node has the fault rule", func() bool {
		return faults.SetRules(harness.NewContext(t), cluster.SelectNodes(nodes[1])[0].AdminAddress, slowSyncRule) == nil
	})
	defer startPeriodicWrites(t, cluster)()
	cluster.ResumeNodes("meta")
	connection, err := pool.Get(rpc.Identity{ClusterID: state.ClusterID, NodeName: nodes[1]}, state.Nodes[nodes[1]].Address)
	require.NoError(t, err)
	harness.WaitUntil(t, "the replica is verified", func() bool {
		request := &peerpb.DescribeReplicasRequest{CollectionId: state.CollectionsByName["test"].Id}
		response, err := peerpb.NewPeerClient(connection).DescribeReplicas(harness.NewContext(t), request)
		return err == nil && len(response.RevokedExclusions) > 0 && len(response.Replicas) == 1 && response.Replicas[0].Requirement == nil
	})
}
