package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

func TestQueryIsPackedFromFeatureVersion5(t *testing.T) {
	for _, version := range []feature.Version{feature.Version4, feature.Version5} {
		runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
			requests := make(chan *querypb.SearchRequest, 1)
			fixture.updateCatalog(func(next *metastore.CatalogState) { next.FeatureVersion = version })
			startIndexedCluster(fixture, "ab", func(_ context.Context, _ string, request *querypb.SearchRequest, _ *querypb.SearchResponse) error {
				requests <- request
				return nil
			})
			require.NoError(t, sendSearch(t.Context(), fixture.service, 7))
			request := <-requests
			require.EqualValues(t, 7, getFirstComponent(request))
			require.Equal(t, version == feature.Version5, len(request.PackedVector) > 0)
			require.Equal(t, version == feature.Version4, len(request.Vector) > 0)
		})
	}
}

func TestSearchesStayInTheirZoneUnlessItsMirrorIsImpaired(t *testing.T) {
	// Each node has 8 cores, and a call takes 4 ms on average. A node can therefore answer 2,000 calls a second.
	const coreCount, meanCallTime = 8, 4 * time.Millisecond
	for name, test := range map[string]struct {
		interval, ownZoneDelay       time.Duration
		minCrossShare, maxCrossShare float64
	}{
		"light load":                {interval: 10 * time.Millisecond, maxCrossShare: 0.01},
		"75% of one zone":           {interval: 667 * time.Microsecond, maxCrossShare: 0.05},
		"150% of one zone":          {interval: 333 * time.Microsecond, minCrossShare: 0.33, maxCrossShare: 0.6},
		"late mirror in every pair": {interval: time.Millisecond, ownZoneDelay: 60 * time.Millisecond, minCrossShare: 0.95, maxCrossShare: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
				zones := map[string]string{fixture.service.NodeName: "west", "a": "west", "b": "east", "c": "east", "d": "west"}
				cores := map[string]chan struct{}{}
				fixture.updateCatalog(func(next *metastore.CatalogState) {
					next.Nodes = map[string]*metapb.Node{}
					for nodeName, zone := range zones {
						next.Nodes[nodeName], cores[nodeName] = &metapb.Node{Name: nodeName, Zone: zone}, make(chan struct{}, coreCount)
					}
				})
				var callCount, crossCount atomic.Int64
				startIndexedCluster(fixture, "ab cd", func(ctx context.Context, nodeName string, _ *querypb.SearchRequest, response *querypb.SearchResponse) error {
					if callCount.Add(1); zones[nodeName] == "east" {
						crossCount.Add(1)
					} else {
						time.Sleep(test.ownZoneDelay)
					}
					start := time.Now()
					cores[nodeName] <- struct{}{}
					defer func() { <-cores[nodeName] }()
					response.QueueWaitNs, response.IsApproximate = uint64(time.Since(start)), true
					return wait.Sleep(ctx, rand.N(2*meanCallTime))
				})
				result := offerSearches(t, []*testService{fixture.service}, test.interval, 4*time.Second, time.Second)
				crossShare := float64(crossCount.Load()) / float64(callCount.Load())
				slices.Sort(result.latencies)
				p98 := result.latencies[len(result.latencies)*98/100]
				t.Log("share of calls across zones:", crossShare, "p98:", p98)
				require.Empty(t, result.refusalLatencies)
				require.Zero(t, result.failedCount)
				require.Less(t, p98, 30*time.Millisecond)
				require.GreaterOrEqual(t, crossShare, test.minCrossShare)
				require.LessOrEqual(t, crossShare, test.maxCrossShare)
			})
		})
	}
}

func TestOnlyTheFirstRoundOfASingleSearchCanBeRefusedForItsCost(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		var refusingCount, refusableCount atomic.Int64
		startIndexedCluster(fixture, "ab cd ef", func(_ context.Context, _ string, request *querypb.SearchRequest, _ *querypb.SearchResponse) error {
			if request.Selection.IsRefusable && refusableCount.Add(1) <= refusingCount.Load() {
				return status.Error(codes.FailedPrecondition, "the search is costly")
			}
			return nil
		})
		refusingCount.Store(1)
		require.NoError(t, sendSearch(t.Context(), fixture.service, 0))
		require.EqualValues(t, 2, refusableCount.Swap(0))

		refusingCount.Store(2)
		refusal := apierror.Convert(sendSearch(t.Context(), fixture.service, 0))
		require.Equal(t, codes.ResourceExhausted, refusal.Code)
		require.Equal(t, time.Second, refusal.RetryDelay)
		require.Contains(t, refusal.Message, "the search is costly")
		require.EqualValues(t, 2, refusableCount.Swap(0))

		_, err := fixture.service.serveCall(t.Context(), "BatchSearch", &veclogv1.BatchSearchRequest{Collection: "items", Searches: []*veclogv1.SearchRequest{{Vector: []float32{0, 0}}}})
		require.NoError(t, err)
		require.Zero(t, refusableCount.Load())
	})
}

func TestCostlySearchDoesNotSendTheCheapOnesToTheMirror(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		const costlyComponent, costlyTime = -1, 100 * time.Millisecond
		callCounts := map[string]*atomic.Int64{"a": {}, "b": {}}
		startIndexedCluster(fixture, "ab", func(ctx context.Context, nodeName string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
			callCounts[nodeName].Add(1)
			if response.Cost = (&querypb.SearchCost{CpuNs: uint64(2 * time.Millisecond)}); getFirstComponent(request) == costlyComponent {
				response.Cost.CpuNs = uint64(costlyTime)
			}
			return wait.Sleep(ctx, time.Duration(response.Cost.CpuNs))
		})
		offerSearches(t, []*testService{fixture.service}, 500*time.Microsecond, 100*time.Millisecond, 0)
		require.NoError(t, sendSearch(t.Context(), fixture.service, costlyComponent))
		callCounts["a"].Store(0)
		offerSearches(t, []*testService{fixture.service}, 500*time.Microsecond, 200*time.Millisecond, 0)
		require.InDelta(t, 200, callCounts["a"].Load(), 80)
	})
}

// A search that reads only the matches of its filter is exact, but shares no work with the others in its queue.
func TestExactSearchesOfMatchesGetTheShortQueueOfAnOverload(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		const searchTime = time.Millisecond
		core := make(chan struct{}, 1)
		startIndexedCluster(fixture, "a", func(ctx context.Context, _ string, _ *querypb.SearchRequest, response *querypb.SearchResponse) error {
			start := time.Now()
			core <- struct{}{}
			defer func() { <-core }()
			response.QueueWaitNs, response.Cost = uint64(time.Since(start)), &querypb.SearchCost{Method: querypb.SearchMethod_SEARCH_METHOD_MATCHES}
			return wait.Sleep(ctx, searchTime)
		})
		result := offerSearches(t, []*testService{fixture.service}, searchTime/2, 4*time.Second, 2*time.Second)
		require.Greater(t, len(result.latencies), 1900)
		require.Less(t, slices.Max(result.latencies), 60*time.Millisecond)
		// At this load 1% of the searches need eight attempts, and rows must be findable within 500 ms.
		require.Less(t, 7*apierror.Convert(result.lastRefusal).RetryDelay+slices.Max(result.latencies), 400*time.Millisecond)
	})
}
