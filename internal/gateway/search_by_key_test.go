package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// The row gets another vector between every get and the following search.
func TestSearchByAFrequentlyRewrittenKeyUsesTheVectorOfItsShard(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		key, storedVector := fixture.searchRows(&veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}}).Hits[0].Key, []float32{40, 0}
		expected := fixture.searchRows(&veclogv1.SearchRequest{Collection: "items", Vector: storedVector})
		keyShard := shard.RouteKey(key, fixture.latest.Collections[1].ShardCount)
		fixture.setFaults(fakeFaults{
			interceptCall: func(_ context.Context, _ string, request any) error {
				if search, isSearch := request.(*querypb.SearchRequest); isSearch && search.UsesStoredVector {
					search.Vector, search.PackedVector = nil, vector.AsBytes(storedVector)
				}
				return nil
			},
			finishSearch: func(_ context.Context, _ string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
				if request.UsesStoredVector {
					response.QueryVector = storedVector
				} else {
					response.IsQueryVectorOutdated = slices.Contains(request.Selection.Shards, keyShard)
				}
				// Time must pass, so that endless attempts reach the deadline.
				time.Sleep(time.Millisecond)
				return nil
			},
		})
		actual := fixture.searchRows(&veclogv1.SearchRequest{Collection: "items", Key: key})
		require.Equal(t, expected.Position, actual.Position)
		require.True(t, slices.EqualFunc(expected.Hits, actual.Hits, (*veclogv1.Hit).EqualVT), "hits are %v, expected %v", actual.Hits, expected.Hits)
	})
}

func TestSearchByKeyStartsAgainIfItsVectorIsOutdated(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		key := fixture.searchRows(&veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}}).Hits[0].Key
		var getCount atomic.Int64
		fixture.setFaults(fakeFaults{
			interceptCall: func(_ context.Context, _ string, request any) error {
				if _, isGet := request.(*querypb.GetRequest); isGet {
					getCount.Add(1)
				}
				return nil
			},
			finishSearch: func(_ context.Context, _ string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
				if getCount.Load() == 1 {
					response.Hits, response.IsQueryVectorOutdated = nil, request.Key == key
				} else if request.UsesStoredVector {
					response.QueryVector = []float32{0, 0}
				}
				return nil
			},
		})
		require.NotEmpty(t, fixture.searchRows(&veclogv1.SearchRequest{Collection: "items", Key: key}).Hits)
		require.EqualValues(t, 2, getCount.Load())
	})
}
