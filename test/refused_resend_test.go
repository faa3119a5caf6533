package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const shortRetryWindow = 10 * time.Second

func TestRequestIDKeepsItsOutcomeWhileNoQueryNodeServesItsResends(t *testing.T) {
	t.Parallel()
	require.Empty(t, resendThroughPartition(t, "query-0", shortRetryWindow*3/2))
}

func TestRequestIDKeepsItsOutcomeWhileNoResendReachesTheLog(t *testing.T) {
	t.Parallel()
	// An idle log group expires its entries only every 12 s.
	changedKeys := resendThroughPartition(t, "log-0", 4*shortRetryWindow)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, changedKeys) })
}

// resendThroughPartition repeats a committed update for outageDuration, while the gateway cannot reach the node with
// nodeName, and once more afterwards. It returns the keys whose later row that has changed.
func resendThroughPartition(t *testing.T, nodeName string, outageDuration time.Duration) (changedKeys []string) {
	binary := harness.BuildBinaryWithRetryWindow(t, shortRetryWindow)
	cluster := harness.StartCluster(t, devcluster.Config{Binary: binary, MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	sendUpdate := func(ctx context.Context) error {
		_, err := cluster.Client.Update(ctx, "test", []client.RowUpdate{{Key: "a", Set: map[string]any{"old": true}}}, client.WithRequestID("update"))
		return err
	}
	insertNewerRow(t, cluster, "a")
	require.NoError(t, sendUpdate(harness.NewContext(t)))
	insertNewerRow(t, cluster, "a")

	cluster.BlockTraffic("gateway-0", nodeName)
	for startTime := time.Now(); time.Since(startTime) < outageDuration; {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		require.Error(t, sendUpdate(ctx))
		cancel()
	}
	cluster.ClearFaults()
	require.NoError(t, sendUpdate(harness.NewContext(t)))
	return listChangedKeys(t, cluster, "a")
}
