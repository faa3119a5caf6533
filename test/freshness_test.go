package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestSearchWithPositionSeesRowDespiteLag(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1})
	writer := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
	reader := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]})
	// With this delay, a search that does not wait misses the row.
	cluster.AddFaults("query", faults.Rule{Point: faults.NetworkReceive, Action: faults.Delay, Delay: 50 * time.Millisecond})

	for version := range 30 {
		query := client.Query{Vector: []float32{float32(version)}}
		result := insertRows(t, writer, collection.Name, client.Row{Key: "photo", Vector: query.Vector})
		var hits []client.Hit
		switch version % 3 {
		case 0:
			hits = searchHits(t, reader, collection.Name, query, client.WithPositions(result.Position))
		case 1:
			hits = searchHits(t, reader, collection.Name, query, client.WithStrongConsistency())
		case 2:
			hits = searchHits(t, writer, collection.Name, query)
		}
		require.Equal(t, []client.Hit{{Key: "photo", Distance: 0}}, hits, "version %d", version)
	}
}

func TestSearchWithoutPositionIsNeverStalerThanOneSecond(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1})
	// Each version is written through a new client, so that no search carries its position.
	writeVersion := func(version float32) client.Query {
		insertRows(t, cluster.NewClient(client.Config{}), collection.Name, client.Row{Key: "photo", Vector: []float32{version}})
		time.Sleep(checker.FreshnessBound)
		return client.Query{Vector: []float32{version}}
	}
	expected := []client.Hit{{Key: "photo", Distance: 0}}
	require.Equal(t, expected, searchHits(t, cluster.Client, collection.Name, writeVersion(0)))

	for index, node := range cluster.SelectNodes("query") {
		cluster.PartitionNodes(node.Name, "log")
		require.Equal(t, expected, searchHits(t, cluster.Client, collection.Name, writeVersion(float32(1+index))), "%s is partitioned", node.Name)
		cluster.ClearFaults()
	}

	cluster.PartitionNodes("query", "log")
	query := writeVersion(10)
	requireBlockedCall(t, cluster, func(ctx context.Context) error {
		_, err := cluster.Client.Search(ctx, collection.Name, query)
		return err
	})
	cluster.ClearFaults()
	require.Equal(t, expected, searchHits(t, cluster.Client, collection.Name, query))
}

func TestRowOnceSeenStaysSeen(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{})
	collection.Session.SingleGateway = true
	cluster.AddFaults("query-0", faults.Rule{Point: faults.NetworkReceive, Action: faults.Delay, Delay: 100 * time.Millisecond})
	background := collection.StartLoad(load.Config{KeyCount: 100, TopK: 200, DeleteFraction: 0.2})
	background.WaitForReads(300)
	background.StopAndVerify()
}
