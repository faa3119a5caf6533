package flushnode

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestShardsThatStartTogetherBoundTheirCallsToTheMetaNodes(t *testing.T) {
	const shardCount = 8 * maxStartingShards
	server := metatest.Start(t)
	var callCount atomic.Int64
	var maxCallCount atomic.Uint64
	countCalls := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		parallel.StoreMaximum(&maxCallCount, uint64(callCount.Add(1)))
		defer callCount.Add(-1)
		time.Sleep(20 * time.Millisecond)
		return invoke(ctx, method, request, response, connection, options...)
	}
	store, err := metastore.Open(t.Context(), metastore.Config{Endpoints: server.Endpoints, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(countCalls)}})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	schema, err := server.Catalog.CreateCollection(t.Context(), &metapb.Collection{Name: "photos", Dimension: 4, ShardCount: shardCount}, nil)
	require.NoError(t, err)
	placement := &metapb.Placement{}
	for range shardCount {
		placement.Shards = append(placement.Shards, &metapb.ShardPlacement{FlushNode: "flush-0"})
	}
	server.PutPlacement(t, schema.Id, placement)

	n := &flushNode{runtime: &node.Runtime{Config: node.Config{Name: "flush-0"}, Meta: store, Catalog: server.Catalog}}
	var fences errgroup.Group
	for index := range uint32(shardCount) {
		fences.Go(func() error {
			_, err := (&shardWorker{node: n, id: shard.ID{Collection: schema.Id, Index: index}}).fenceShard(t.Context())
			return err
		})
	}
	require.NoError(t, fences.Wait())
	var reads errgroup.Group
	for index := range uint32(shardCount) {
		reads.Go(func() error {
			_, err := store.GetManifest(t.Context(), shard.ID{Collection: schema.Id, Index: index})
			return err
		})
	}
	require.NoError(t, reads.Wait())
	require.LessOrEqual(t, maxCallCount.Load(), uint64(maxStartingShards+1), "one call may be the probe of the endpoint")
}
