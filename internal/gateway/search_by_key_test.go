package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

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
				}
				return nil
			},
		})
		require.NotEmpty(t, fixture.searchRows(&veclogv1.SearchRequest{Collection: "items", Key: key}).Hits)
		require.EqualValues(t, 2, getCount.Load())
	})
}
