package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// waitForOutput repeats a command until its output contains expected exactly expectedCount times.
func waitForOutput(t *testing.T, cluster *harness.Cluster, expected string, expectedCount int, arguments ...string) (output string) {
	t.Helper()
	harness.WaitUntil(t, "the output contains "+expected, func() bool {
		var err error
		output, err = cluster.RunCommand(arguments...)
		require.NoError(t, err)
		return strings.Count(output, expected) == expectedCount
	})
	t.Log("\n" + output)
	return output
}

func TestStatusAndExplainReportCopiesAndFailures(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, SealInterval: manualSealInterval})
	_, err := cluster.Client.Insert(harness.NewContext(t), "test", []client.Row{{Key: "a", Vector: []float32{1, 2}}, {Key: "a", Vector: []float32{3, 4}}})
	require.NoError(t, err)

	require.Regexp(t, `Shard +3\nPosition +2\nHead +2\nCheckpoint +0\n`, waitForOutput(t, cluster, "growing", 2, "explain", "test", "a"))
	output := waitForOutput(t, cluster, "is healthy", 1, "status")
	require.Contains(t, output, vector.GetKernelName())
	require.Regexp(t, `test +8 +1 +2 +0\n`, output)
	collection.Flush()
	require.Regexp(t, `Checkpoint +2\n`, waitForOutput(t, cluster, "sealed ", 2, "explain", "test", "a"))
	waitForOutput(t, cluster, "no live row", 2, "explain", "test", "missing")

	cluster.PauseNodes("query-0")
	cluster.KillNodes("meta")
	output = waitForOutput(t, cluster, "8 shards of collection test, reads continue on 1 of 2 replicas", 1, "status")
	require.Contains(t, output, "the meta nodes are unavailable")
	require.Contains(t, output, "node query-0 does not answer")
	waitForOutput(t, cluster, `"copy":"sealed"`, 1, "explain", "test", "a", "--json")
}

// Without meta nodes no shard can move, so only the gateway can keep the reads going.
func TestReadsAvoidFailedQueryNodeWithoutMetaNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	background := cluster.CreateCollection(client.Collection{}).StartLoad(sparseLoad)
	background.WaitForProgress()
	cluster.KillNodes("meta")

	cluster.PauseNodes("query-0")
	background.WaitForProgress()
	cluster.ResumeNodes("query-0")
	cluster.PartitionNodes("gateway", "query-1")
	background.WaitForProgress()
	cluster.ClearFaults()
	cluster.KillNodes("query-0")
	background.WaitForProgress()

	background.StopAndVerify()
	require.Positive(t, cluster.SumMetric("gateway", "veclog_gateway_hedges_total"))
}
