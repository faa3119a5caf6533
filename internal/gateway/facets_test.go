package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/facet"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// countKeysAsFacet answers as a query node would if the value of each row were its key.
func countKeysAsFacet(rows map[string]record.Row, request *querypb.CountRequest) *querypb.FacetCounts {
	var table facet.Table
	for key := range rows {
		table.AddTerm([]byte(termquery.EncodeString(key)), 1)
	}
	summary := table.Summarize(int(request.FacetLimit), int(request.FacetSize))
	counts := &querypb.FacetCounts{MaxOmittedRowCount: summary.MaxOmittedRowCount, CompleteSize: uint64(summary.CompleteSize)}
	for _, value := range summary.Values {
		counts.Terms, counts.RowCounts = append(counts.Terms, []byte(value.Term)), append(counts.RowCounts, value.RowCount)
	}
	return counts
}

func TestFacetIsExactIfTheNodeOfAllShardsOmitsSome(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.insertRows(100)
	gateway.mutex.Lock()
	gateway.updateCatalog(func(next *metastore.CatalogState) {
		next.Placements[1] = &metapb.Placement{Shards: slices.Repeat([]*metapb.ShardPlacement{{QueryNodes: []string{"query-0"}}}, testShardCount)}
	})
	gateway.cached = gateway.latest
	gateway.mutex.Unlock()
	var selectsAllShards atomic.Bool
	gateway.setFaults(fakeFaults{
		interceptCall: func(_ context.Context, _ string, request any) error {
			if count, isCount := request.(*querypb.CountRequest); isCount {
				selectsAllShards.Store(len(count.Selection.Shards) == testShardCount)
			}
			return nil
		},
		isStale: func(_ string, shardIndex uint32) bool { return shardIndex < 3 && selectsAllShards.Load() },
	})
	response, err := gateway.client.Count(t.Context(), &veclogv1.CountRequest{Collection: "items", Facets: []string{"name"}, FacetLimit: new(uint32(1))})
	require.NoError(t, err)
	require.Len(t, response.Facets[0].Values, 1)
	require.Equal(t, "key-000", response.Facets[0].Values[0].Value.GetStringValue())
}
