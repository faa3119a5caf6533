package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestRequestIDKeepsItsOutcomeWhileNoQueryNodeServesItsResends(t *testing.T) {
	t.Parallel()
	const retryWindow = 10 * time.Second
	binary := harness.BuildBinaryWithRetryWindow(t, retryWindow)
	cluster := harness.StartCluster(t, devcluster.Config{Binary: binary, MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	sendUpdate := func(ctx context.Context) error {
		_, err := cluster.Client.Update(ctx, "test", []client.RowUpdate{{Key: "a", Set: map[string]any{"old": true}}}, client.WithRequestID("update"))
		return err
	}
	insertNewerRow(t, cluster, "a")
	require.NoError(t, sendUpdate(harness.NewContext(t)))
	insertNewerRow(t, cluster, "a")

	cluster.BlockTraffic("gateway-0", "query-0")
	for startTime := time.Now(); time.Since(startTime) < retryWindow*3/2; {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		require.Error(t, sendUpdate(ctx))
		cancel()
	}
	cluster.ClearFaults()
	require.NoError(t, sendUpdate(harness.NewContext(t)))
	require.Empty(t, listChangedKeys(t, cluster, "a"))
}
