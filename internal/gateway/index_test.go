package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestSearchIsExactUnlessANodeUsedItsIndex(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		isExact := func(targetRecall *float64, requestsExact bool) bool {
			return fixture.searchRows(&veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, TargetRecall: targetRecall, Exact: requestsExact}).Exact
		}
		require.True(t, isExact(new(0.5), false), "the gateway's catalog has no index")
		fixture.updateCatalog(func(next *metastore.CatalogState) { next.Indexes = map[uint64]*metapb.Index{1: {}} })
		fixture.cached = fixture.latest
		require.True(t, isExact(nil, false))
		require.False(t, isExact(new(0.5), false))
		require.True(t, isExact(new(0.5), true))
	})
}
