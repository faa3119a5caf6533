package test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// Most tests here run one query node, so that no healthy replica hides the answers of the faulty one.

const (
	growingBytesMetric = "veclog_query_growing_bytes"
	spilledBytesMetric = "veclog_query_spilled_bytes"
	// With --growing-memory-limit=1MiB, subscriptions pause at 1.25 MiB. Each log node's stream may add a record.
	smallGrowingMemoryFlag  = "--growing-memory-limit=1MiB"
	smallGrowingMemoryBound = 2 << 20
)

func waitUntilGrowingRowsDrain(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, "query nodes hold no growing rows", func() bool {
		return cluster.SumMetric("query", growingBytesMetric)+cluster.SumMetric("query", spilledBytesMetric) == 0
	})
}

func TestQueryNodePausedAcrossCompactionAndTruncation(t *testing.T) {
	t.Parallel()
	const keyCount = 400
	cluster := harness.StartCluster(t, devcluster.Config{QueryNodeCount: 1, ExtraFlags: map[string][]string{
		"log":   {"--retention-size=1B", "--retention-time=1ms"},
		"flush": {"--gc-grace-period=10ms", "--target-segment-count=3"},
	}})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 4})
	collection.InsertKeys(0, keyCount)
	collection.VerifyHistory()

	// The restart ends the subscriptions. Otherwise socket buffers would hold the records for the paused node.
	cluster.PauseNodes("query")
	cluster.RestartNodes("log")
	collection.DeleteKeys(0, keyCount/4)
	harness.WaitUntil(t, "segments are compacted and their inputs deleted", func() bool {
		collection.InsertKeys(keyCount/2, keyCount)
		collection.Flush()
		return cluster.SumMetric("flush", "veclog_flush_compactions_total") >= 12 && cluster.SumMetric("flush", "veclog_flush_deleted_objects_total") >= 24
	})
	harness.WaitUntil(t, "the log nodes have seen the checkpoints", func() bool { return cluster.SumMetric("log", "veclog_log_backlog_bytes") == 0 })
	cluster.ResumeNodes("query")

	collection.VerifyHistory()
	require.Positive(t, cluster.SumMetric("query", "veclog_query_rebuilds_total"))
	background := collection.StartLoad(load.Config{KeyCount: keyCount, TopK: 2 * keyCount, DeleteFraction: 0.2})
	background.WaitForProgress()
	background.StopAndVerify()
	waitUntilGrowingRowsDrain(t, cluster)
}

func TestQueryNodePausedPastTakeoverServesNothingStale(t *testing.T) {
	t.Parallel()
	const keyCount, pausedNode = 300, "query-0"
	cluster := harness.StartCluster(t, devcluster.Config{QueryNodeCount: 3, ExtraFlags: map[string][]string{"meta": {"--replacement-delay=1s"}}})
	collection := cluster.CreateCollection(client.Collection{})
	isPlaced := func() bool {
		return slices.ContainsFunc(collection.ListShards(), func(shard client.Shard) bool { return slices.Contains(shard.QueryNodes, pausedNode) })
	}
	require.True(t, isPlaced())
	background := collection.StartLoad(load.Config{KeyCount: keyCount, TopK: 2 * keyCount, DeleteFraction: 0.2})
	background.WaitForProgress()

	// The node resumes without the means to learn of the takeover or to catch up.
	cluster.PartitionNodes(pausedNode, "log")
	cluster.PartitionNodes(pausedNode, "meta")
	cluster.PauseNodes(pausedNode)
	harness.WaitUntil(t, "other nodes take over", func() bool { return !isPlaced() })
	background.WaitForProgress()
	cluster.ResumeNodes(pausedNode)
	requireNoShardIsCovered(t, cluster, cluster.SelectNodes(pausedNode)[0])

	cluster.ClearFaults()
	harness.WaitUntil(t, "shards move back", isPlaced)
	background.WaitForProgress()
	background.StopAndVerify()
}

// requireNoShardIsCovered reads the node's shards as a gateway with an outdated placement would.
func requireNoShardIsCovered(t *testing.T, cluster *harness.Cluster, node devcluster.Node) {
	pool := rpc.NewPool()
	defer pool.Close()
	_, catalog := cluster.OpenMetadata()
	connection, err := pool.Get(rpc.Identity{ClusterID: catalog.GetState().ClusterID, NodeName: node.Name}, node.Address)
	require.NoError(t, err)
	queryClient := querypb.NewQueryClient(connection)
	status, err := queryClient.GetStatus(harness.NewContext(t), &querypb.GetStatusRequest{})
	require.NoError(t, err)
	require.NotEmpty(t, status.Shards)

	selection := &querypb.Selection{CollectionId: status.Shards[0].CollectionId, MinimumPositions: make([]uint64, len(status.Shards)), WaitTimeoutMs: 300}
	for _, shard := range status.Shards {
		selection.Shards = append(selection.Shards, shard.Shard)
	}
	response, err := queryClient.Count(harness.NewContext(t), &querypb.CountRequest{Selection: selection})
	require.NoError(t, err)
	require.Empty(t, response.Coverage.GetShards())
}

func TestCorruptSegmentIsNeverServed(t *testing.T) {
	t.Parallel()
	const keyCount = 8000
	cluster := harness.StartCluster(t, devcluster.Config{QueryNodeCount: 1, ExtraFlags: map[string][]string{"query": {smallGrowingMemoryFlag}}})
	collection := cluster.CreateCollection(client.Collection{Dimension: 256, ShardCount: 2, SealInterval: time.Hour})
	cluster.AddFaults("query", faults.Rule{Point: objectstore.FaultGet, Subject: "/0000/", Action: faults.Fail})
	sealKeys := func(first, end uint64) {
		expectedHandoffCount := cluster.SumMetric("query", handoffMetric) + 1
		collection.InsertKeys(first, end)
		collection.VerifyHistory()
		collection.Flush()
		harness.WaitUntil(t, "the other shard hands off", func() bool { return cluster.SumMetric("query", handoffMetric) >= expectedHandoffCount })
		cluster.WaitForMetricIncrease("query", "veclog_query_load_failures_total", 1)
		require.Equal(t, expectedHandoffCount, cluster.SumMetric("query", handoffMetric))
		require.Less(t, cluster.SumMetric("query", growingBytesMetric), float64(smallGrowingMemoryBound))
		collection.VerifyHistory()
	}
	sealKeys(0, 100)

	paths, err := filepath.Glob(filepath.Join(cluster.DataDirectory, "objects", "collections", "*", "0000", "seal-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	flipMiddleBit(t, paths[0])
	cluster.ClearFaults()
	sealKeys(50, keyCount)
	require.Positive(t, cluster.SumMetric("query", spilledBytesMetric))

	// After a restart, the corrupt segment is the node's only source of those rows.
	cluster.RestartNodes("query")
	requireBlockedCall(t, cluster, func(ctx context.Context) error {
		_, err := cluster.Client.Count(ctx, collection.Name)
		return err
	})
	flipMiddleBit(t, paths[0])
	collection.VerifyHistory()
}

func flipMiddleBit(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestQueryNodeWithFullDiskKeepsServing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{QueryNodeCount: 1, ExtraFlags: map[string][]string{"query": {smallGrowingMemoryFlag}}})
	collection := cluster.CreateCollection(client.Collection{Dimension: 256, ShardCount: 2})
	cluster.AddFaults("query",
		faults.Rule{Point: diskcache.FaultWriteSegment, Action: faults.NoSpace}, faults.Rule{Point: diskcache.FaultWriteSpill, Action: faults.NoSpace})
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Action: faults.Hang})
	collection.InsertKeys(0, 3000)
	harness.WaitUntil(t, "a subscription pauses", func() bool { return cluster.SumMetric("query", "veclog_query_pauses_total") > 0 })
	requireBlockedCall(t, cluster, func(ctx context.Context) error {
		_, err := cluster.Client.Count(ctx, collection.Name, client.WithStrongConsistency())
		return err
	})
	require.Less(t, cluster.SumMetric("query", growingBytesMetric), float64(smallGrowingMemoryBound))

	cluster.ClearFaults("flush")
	collection.VerifyHistory()
	waitUntilGrowingRowsDrain(t, cluster)
	require.Positive(t, cluster.SumMetric("query", "veclog_query_unmapped_segment_bytes"))
}
