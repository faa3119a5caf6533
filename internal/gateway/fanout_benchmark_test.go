package gateway

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/goroutinepool"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

// emptyNode covers every selected shard at its minimum position, and has no rows.
type emptyNode struct{ grpc.ClientConnInterface }

func (emptyNode) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	selection := request.(*querypb.SearchRequest).Selection
	response.(*querypb.SearchResponse).Coverage = &querypb.Coverage{Shards: selection.Shards, AppliedPositions: selection.MinimumPositions}
	return nil
}

func BenchmarkIndexSearchFanOut(b *testing.B) {
	const shardCount = 256
	for _, pairCount := range []int{1, 16} {
		b.Run(fmt.Sprint("pairs=", pairCount), func(b *testing.B) {
			cluster := newFakeCluster()
			schema, err := cluster.CreateCollection(b.Context(), &metapb.Collection{Name: "items", Dimension: 1, ShardCount: shardCount}, nil)
			require.NoError(b, err)
			cluster.updateCatalog(func(next *metastore.CatalogState) {
				next.Indexes = map[uint64]*metapb.Index{schema.Id: {Codebook: &metapb.Codebook{}}}
				for index := range shardCount {
					next.Placements[schema.Id].Shards[index] = &metapb.ShardPlacement{QueryNodes: []string{fmt.Sprint("query-a", index%pairCount), fmt.Sprint("query-b", index%pairCount)}}
				}
			})
			api := newTestService(cluster, defaultMaxInFlightBytes)
			api.Service = service.New(api.Cluster, fanout.NewReader(api.Cluster, goroutinepool.New(b.Context()), time.Time{}), promauto.With(nil), defaultMaxInFlightBytes)
			api.EnableSlowCallLog(time.Second)
			api.Connect = func(string) (grpc.ClientConnInterface, error) { return emptyNode{}, nil }
			request := &veclogv1.SearchRequest{Collection: "items", Vector: []float32{1}, Positions: []string{token.FromPositions(schema.Id, slices.Repeat([]uint64{40000}, shardCount)).Encode()}}
			b.ReportAllocs()
			for b.Loop() {
				_, err := api.serveCall(b.Context(), "Search", request)
				require.NoError(b, err)
			}
		})
	}
}
