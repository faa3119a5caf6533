package test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
)

func TestPanicOfAReadFailsOnlyThatCall(t *testing.T) {
	config := buildIndexConfig(2)
	config.ExtraFlags["gateway"] = []string{"--recall-cpu-share=0"}
	c := startSyntheticCollection(t, config, client.Collection{})
	cluster := c.cluster
	c.writeRows(0, 2*trainingRowCount, c.generator.FillRow)
	c.WaitUntilIndexReady()
	query := client.Query{Vector: buildVector(c.generator.FillQuery, 0), TopK: 10}
	exactQuery := query
	exactQuery.Exact = true
	expectedHits := c.runSearch(exactQuery).Hits

	cluster.ExpectReadPanics()
	cluster.AddFaults("query", faults.Rule{Point: scheduler.FaultReadStep, Action: faults.Panic})
	reads := []func() error{
		func() error { return getError(cluster.Client.Search(t.Context(), c.Name, query)) },
		func() error { return getError(cluster.Client.Search(t.Context(), c.Name, exactQuery)) },
		func() error { return getError(cluster.Client.BatchSearch(t.Context(), c.Name, []client.Query{query})) },
	}
	for _, read := range reads {
		var failure *client.Error
		require.ErrorAs(t, read(), &failure)
		require.Equal(t, codes.Internal, failure.Code)
		require.False(t, failure.Retryable)
		require.Contains(t, failure.Message, "has met a bug in node query-")
	}
	require.GreaterOrEqual(t, cluster.SumMetric("query", "veclog_read_panics_total"), float64(len(reads)))
	status, err := cluster.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Regexp(t, "a read has panicked on query-", status.Problems)

	cluster.ClearFaults()
	for _, read := range reads {
		require.NoError(t, read())
	}
	require.Equal(t, expectedHits, c.runSearch(exactQuery).Hits)
}

func getError[Result any](_ Result, err error) error { return err }
