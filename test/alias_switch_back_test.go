package test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestPartitionedGatewayHonorsTheTokenOfAReadDuringASwitchBack(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	connected, partitioned := c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[:1]}), c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[1:]})
	createSmallCollection(t, connected, "v1", 1)
	createSmallCollection(t, connected, "v2", 1)
	setAlias(t, connected, "live", "v1")
	written, err := connected.Insert(harness.NewContext(t), "live", []client.Row{{Key: "a", Vector: []float32{1}}})
	require.NoError(t, err)
	setAlias(t, connected, "live", "v2")
	countRows := func(position string, options ...client.ReadOption) (client.CountResult, error) {
		return partitioned.Count(harness.NewContext(t), "live", append(options, client.WithPositions(position))...)
	}
	// After this read, no position of v1 is new to the gateway.
	counted, err := countRows(written.Position)
	require.NoError(t, err)
	require.Zero(t, counted.RowCount)

	for _, node := range []string{"gateway-1", "log-0", "log-1", "log-2"} {
		c.PartitionNodes(node, "meta")
	}
	c.PartitionNodes("gateway-1", "gateway-0")
	ctx, cancel := context.WithCancel(t.Context())
	var switchCall sync.WaitGroup
	defer switchCall.Wait()
	defer cancel()
	switchCall.Go(func() { _, _ = connected.SetAlias(ctx, "live", "v1") }) // Cannot succeed during the partition.
	var observed client.CountResult
	harness.WaitUntil(t, "gateway-0 uses the switch", func() bool {
		observed, err = connected.Count(harness.NewContext(t), "live")
		return err == nil && observed.RowCount == 1
	})
	counted, err = countRows(written.Position)
	require.NoError(t, err, "the partition serves a token from before the switch")
	require.Zero(t, counted.RowCount)
	_, err = countRows(observed.Position, client.WithoutRetries())
	require.ErrorIs(t, err, client.ErrUnavailable)

	c.ClearFaults()
	counted, err = countRows(observed.Position)
	require.NoError(t, err)
	require.EqualValues(t, 1, counted.RowCount)
}

func TestEachCallThroughAnAliasReturnsItsRevision(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}).Client
	collection := createSmallCollection(t, c, "v1", 1)
	setAlias(t, c, "live", "v1")
	ctx, rows, query := harness.NewContext(t), []client.Row{{Key: "a", Vector: []float32{1}}}, client.Query{Vector: []float32{1}}
	requireRevision := func(position string, callErr error) {
		t.Helper()
		require.NoError(t, callErr)
		decoded, err := token.Decode(position)
		require.NoError(t, err)
		_, revision := decoded.CutAliasRevision(uint32(collection.ShardCount))
		require.NotZero(t, revision)
		_, err = c.Count(ctx, "v1", client.WithPositions(position), client.WithStrongConsistency())
		require.NoError(t, err)
	}
	written, err := c.Insert(ctx, "live", rows)
	requireRevision(written.Position, err)
	require.Len(t, written.ShardPositions, 1)
	written, err = c.Insert(ctx, "live", rows, client.WithCondition("false"))
	requireRevision(written.Position, err)
	require.Empty(t, written.ShardPositions)
	found, err := c.Get(ctx, "live", []string{"a"})
	requireRevision(found.Position, err)
	searched, err := c.Search(ctx, "live", query)
	requireRevision(searched.Position, err)
	batch, err := c.BatchSearch(ctx, "live", []client.Query{query, query})
	require.NoError(t, err)
	requireRevision(batch[0].Position, nil)
	page, err := c.Scan(ctx, "live", client.ScanQuery{})
	requireRevision(page.Position, err)
	requireRevision(c.Flush(ctx, "live"))
	written, err = c.DeleteByFilter(ctx, "live", "true")
	requireRevision(written.Position, err)
	require.Len(t, written.ShardPositions, 1)
}
