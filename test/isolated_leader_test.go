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

// An idle leader that reaches no other replica keeps its term. gateway-1 and query-0 reach only that leader, while the others elect another.
func TestIsolatedIdleLeaderServesNoReadAndAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	const idleDuration, callTimeout = 6 * time.Second, 2 * time.Second
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	majority := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
	minority := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	insertRows(t, minority, "test", client.Row{Key: "first", Vector: []float32{1}})
	time.Sleep(idleDuration)
	leader := collection.ListShards()[0].LogLeader
	for _, node := range cluster.SelectNodes("log", "query-1") {
		if node.Name != leader {
			for _, name := range []string{leader, "gateway-1", "query-0"} {
				cluster.PartitionNodes(name, node.Name)
			}
		}
	}
	require.NoError(t, insertOneRow(t, majority, "test", harness.Timeout))
	time.Sleep(time.Second)

	for name, options := range map[string][]client.ReadOption{"bounded": nil, "strong": {client.WithStrongConsistency()}} {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		response, err := minority.Count(ctx, "test", options...)
		require.Error(t, err, "a %s read has returned %d of 2 rows", name, response.RowCount)
	}
	require.Error(t, insertOneRow(t, minority, "test", callTimeout))

	cluster.ClearFaults()
	require.Len(t, getRows(t, minority, "test", "first", "key"), 2)
}
