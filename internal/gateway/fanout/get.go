package fanout

import (
	"context"
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// GetRows reads the rows that exist among keys, from the shards of those keys only.
func (r *Reader) GetRows(ctx context.Context, route *ReadRoute, reservation *RowReservation, keys []string, omitVectors bool) (_ []*querypb.GetResponse, position string, err error) {
	return r.ReadKeys(ctx, route, reservation, keys, &querypb.GetRequest{OmitVectors: omitVectors})
}

// ReadKeys is GetRows with all options of a query node's call. options has no selection and no keys.
func (r *Reader) ReadKeys(ctx context.Context, route *ReadRoute, reservation *RowReservation, keys []string, options *querypb.GetRequest) (_ []*querypb.GetResponse, position string, err error) {
	keysByShard := map[uint32][]string{}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		shardIndex := shard.RouteKey(key, route.Schema.ShardCount)
		keysByShard[shardIndex] = append(keysByShard[shardIndex], key)
	}
	return ReadShards(ctx, r, route, Query[*querypb.GetResponse]{
		Shards: slices.Sorted(maps.Keys(keysByShard)), Rows: reservation,
		countKeys: func(shards []uint32) (keyCount int) {
			for _, shardIndex := range shards {
				keyCount += len(keysByShard[shardIndex])
			}
			return keyCount
		},
		Send: func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.GetResponse, error) {
			request := options.CloneVT()
			request.Selection = selection
			for _, shardIndex := range selection.Shards {
				request.Keys = append(request.Keys, keysByShard[shardIndex]...)
			}
			return client.Get(ctx, request)
		},
	})
}
