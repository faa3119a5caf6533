package test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// recoveryTimeout bounds the wait for a recovery that an open bug prevents. It is four times the lease of a node.
const recoveryTimeout = 12 * time.Second

// expectNoRecovery marks as an expected failure that check returns nil within timeout.
func expectNoRecovery(t *testing.T, timeout time.Duration, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	firstErr := check(ctx)
	err := firstErr
	for err != nil && wait.Sleep(ctx, 200*time.Millisecond) == nil {
		err = check(ctx)
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err, "the first error was: %v", firstErr) })
}

func TestReadsAvoidAQueryNodeWithAHungDisk(t *testing.T) {
	t.Parallel()
	// The budget of hedged calls covers 10 reads, and 5% of the others.
	const searchCount, searchTimeout = 40, 3 * time.Second
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{})
	collection.InsertKeys(0, 200)
	collection.Flush()
	// A read that waits for a page fault makes no further step.
	cluster.AddFaults("query-0", faults.Rule{Point: node.FaultDiskProbe, Action: faults.Hang}, faults.Rule{Point: scheduler.FaultReadStep, Action: faults.Hang})
	waitForReadiness(t, cluster, "query-0", http.StatusServiceUnavailable)

	expectNoRecovery(t, recoveryTimeout, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, searchTimeout)
		defer cancel()
		for range searchCount {
			if _, err := cluster.Client.Search(ctx, collection.Name, client.Query{Vector: make([]float32, collection.Dimension), TopK: 1}); err != nil {
				return err
			}
		}
		return nil
	})
	cluster.ClearFaults()
}

func TestInsertsContinueWhileTheLogLeaderReachesNoMetaNode(t *testing.T) {
	t.Parallel()
	const rowBytes, backlogBytes = 8 << 10, 64 << 10
	flags := map[string][]string{"log": {"--max-shard-backlog", fmt.Sprint(backlogBytes>>10, "KiB")}}
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1, ExtraFlags: flags})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	cluster.PartitionNodes(waitForPreferredLogLeader(t, cluster, collection), "meta")

	rows := []client.Row{{Key: "key", Vector: []float32{1}, Attributes: map[string]any{"text": strings.Repeat("x", rowBytes)}}}
	expectNoRecovery(t, recoveryTimeout, func(ctx context.Context) error {
		for range 2 * backlogBytes / rowBytes {
			if _, err := cluster.Client.Insert(ctx, collection.Name, rows); err != nil {
				return err
			}
		}
		return nil
	})
	cluster.ClearFaults()
}

func TestDrainEndsWhileTheLogLeaderReachesNoMetaNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 4, QueryNodeCount: 1, FlushNodeCount: 1})
	leader := waitForPreferredLogLeader(t, cluster, cluster.CreateCollection(client.Collection{ShardCount: 1}))
	cluster.PartitionNodes(leader, "meta")

	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, harness.GetBinary(t), "drain", leader, "--address", cluster.GetGRPCAddresses()[0])
	output, err := command.CombinedOutput()
	require.True(t, err == nil || ctx.Err() != nil, "the command has failed: %s", output)
	cluster.ClearFaults()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err, "%s", output) })
}

// waitForPreferredLogLeader returns the leader of the first shard, once no transfer of that leadership is due.
func waitForPreferredLogLeader(t *testing.T, cluster *harness.Cluster, collection *harness.Collection) string {
	t.Helper()
	collection.InsertKeys(0, 1)
	_, catalog := cluster.OpenMetadata()
	state := catalog.GetState()
	name := state.Placements[state.CollectionsByName[collection.Name].Id].Groups[0].Nodes[0]
	harness.WaitUntil(t, name+" leads", func() bool { return collection.ListShards()[0].LogLeader == name })
	return name
}

func TestStalledDownloadsOfATrainingMoveItOrAreReported(t *testing.T) {
	t.Parallel()
	flags := map[string][]string{"query": {fmt.Sprint("--index-training-rows=", trainingRowCount)}}
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, ExtraFlags: flags})
	// A single segment needs no compaction, whose failure would move the shard.
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1, SealInterval: manualSealInterval})
	collection.InsertKeys(0, 2*trainingRowCount)
	collection.Flush()
	owner := collection.ListShards()[0].FlushNode
	cluster.AddFaults(owner, faults.Rule{Point: objectstore.FaultGet, Subject: ".arrow", Action: faults.Hang})
	collection.CreateIndex()
	_, catalog := cluster.OpenMetadata()
	collectionID := catalog.GetState().CollectionsByName[collection.Name].Id

	expectNoRecovery(t, recoveryTimeout, func(ctx context.Context) error {
		if catalog.GetState().Indexes[collectionID].GetCodebook() != nil {
			return nil
		}
		status, err := cluster.Client.GetStatus(ctx)
		// Other problems, such as a slow disk of a loaded machine, do not count.
		isReported := func(problem string) bool {
			return strings.Contains(problem, "index") || strings.Contains(problem, "download")
		}
		if err == nil && !slices.ContainsFunc(status.Problems, isReported) {
			return fmt.Errorf("%s has trained no codebook, and the problems are %q", owner, status.Problems)
		}
		return err
	})
	cluster.ClearFaults()
}
