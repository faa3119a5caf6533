package test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestNewGatewayWritesWhileTheLogLeaderAcceptsNoConnection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1, SealInterval: manualSealInterval})
	leader := cluster.SelectNodes(waitForPreferredLogLeader(t, cluster, collection))[0]
	// The node keeps its open descriptors, and gets no new one.
	var limit unix.Rlimit
	require.NoError(t, unix.Prlimit(leader.PID, unix.RLIMIT_NOFILE, nil, &limit))
	require.NoError(t, unix.Prlimit(leader.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
	cluster.RestartNodes("gateway")

	gateway := cluster.NewClient(client.Config{})
	expectNoRecovery(t, recoveryTimeout, func(ctx context.Context) error {
		_, err := gateway.Insert(ctx, collection.Name, []client.Row{{Key: "key", Vector: []float32{1}}})
		return err
	})
	require.NoError(t, unix.Prlimit(leader.PID, unix.RLIMIT_NOFILE, &limit, nil))
}
