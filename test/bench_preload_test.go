package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestPreloadAndFirstTrainingNeedNoQueryNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{"flush": {"--index-training-rows=6000"}}})
	cluster.StopNodes("query")
	shared := " --rows 6000 --collection shared --dimension 32 --shard-count 4 --address " + cluster.GetGRPCAddresses()[0]
	report, _, err := runBench(t, "preload --index"+shared)
	require.NoError(t, err)
	require.Equal(t, 6000, report.AcknowledgedRowCount)
	require.Zero(t, report.CheckedKeyCount)
	waitForIndex := func(description string, condition func(client.Index) bool) {
		harness.WaitUntil(t, description, func() bool {
			index, err := cluster.Client.DescribeIndex(t.Context(), "shared")
			return err == nil && condition(index)
		})
	}
	waitForIndex("the index has a codebook", func(index client.Index) bool { return index.ListCount > 0 })

	cluster.StartNodes("query")
	waitForIndex("the index is ready", func(index client.Index) bool { return index.State == client.IndexReady })
	report, _, err = runBench(t, "verify"+shared)
	require.NoError(t, err)
	require.Positive(t, report.CheckedKeyCount)
	require.Equal(t, checker.RecallCounts{Expected: 200, Returned: 200}, report.RecallCounts["planted"])
	require.EqualValues(t, 1, cluster.SumMetric("flush", "veclog_flush_index_trainings_total"))
}
