package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
)

// These are the values of package fanout.
const (
	probeTimeout                 = time.Second
	maxHedgeBurst, readsPerHedge = 10, 20
)

// hedgeFixture is a service without sockets, on the fake clock of synctest.
type hedgeFixture struct {
	*fakeCluster
	t       *testing.T
	service *testService
}

func runHedgeTest(t *testing.T, run func(*testing.T, hedgeFixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		api := newTestService(cluster, defaultMaxInFlightBytes)
		createTestCollection(t, api)
		_, err := api.serveCall(t.Context(), "Insert", buildInsertRequest(100))
		require.NoError(t, err)
		run(t, hedgeFixture{cluster, t, api})
		time.Sleep(2 * probeTimeout) // Lets the last probes end.
	})
}

// measureCount checks that a count covers each shard once, and returns its duration.
func (f hedgeFixture) measureCount() time.Duration {
	startTime := time.Now()
	response, err := f.service.serveCall(f.t.Context(), "Count", &veclogv1.CountRequest{Collection: "items"})
	require.NoError(f.t, err)
	require.EqualValues(f.t, 100, response.(*veclogv1.CountResponse).RowCount)
	return time.Since(startTime)
}

func (f hedgeFixture) searchRows(request *veclogv1.SearchRequest) *veclogv1.SearchResponse {
	rows, err := f.service.serveCall(f.t.Context(), "Search", request)
	require.NoError(f.t, err)
	data, err := rows.(*encode.Rows).MarshalVT()
	require.NoError(f.t, err)
	response := &veclogv1.SearchResponse{}
	require.NoError(f.t, response.UnmarshalVT(data))
	return response
}

func delayCalls(getDelay func(nodeName string, isProbe bool) time.Duration) fakeFaults {
	return fakeFaults{interceptCall: func(ctx context.Context, nodeName string, request any) error {
		return wait.Sleep(ctx, getDelay(nodeName, len(request.(*querypb.CountRequest).Selection.Shards) == 0))
	}}
}

func TestPausedNodeDelaysOnlyFirstRead(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		var isResumed, isUsedAgain atomic.Bool
		fixture.setFaults(delayCalls(func(nodeName string, isProbe bool) time.Duration {
			if nodeName == "query-0" && !isResumed.Load() {
				return time.Hour
			}
			isUsedAgain.CompareAndSwap(false, nodeName == "query-0" && !isProbe)
			return time.Millisecond
		}))
		require.Less(t, fixture.measureCount(), 150*time.Millisecond)
		for range 3000 {
			require.Equal(t, time.Millisecond, fixture.measureCount())
		}
		isResumed.Store(true)
		for range 1100 {
			fixture.measureCount()
		}
		require.True(t, isUsedAgain.Load())
	})
}

func TestBusyNodesCauseFewHedges(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		const readCount = 200
		countHedges := func(scanDurations map[string]time.Duration) float64 {
			fixture.setFaults(delayCalls(func(nodeName string, isProbe bool) time.Duration {
				if isProbe {
					return 50 * time.Millisecond
				}
				return scanDurations[nodeName]
			}))
			for range readCount {
				fixture.measureCount()
			}
			return testutil.ToFloat64(fixture.service.Metrics.Hedges)
		}
		require.Zero(t, countHedges(map[string]time.Duration{"query-0": time.Second, "query-1": 3 * time.Second}))
		require.InDelta(t, maxHedgeBurst+readCount/readsPerHedge, countHedges(map[string]time.Duration{"query-1": time.Second}), 1)
	})
}

func TestSuspectServesWhenOtherReplicaIsStale(t *testing.T) {
	runHedgeTest(t, func(_ *testing.T, fixture hedgeFixture) {
		faults := delayCalls(func(nodeName string, _ bool) time.Duration {
			return map[string]time.Duration{"query-0": 2 * probeTimeout}[nodeName]
		})
		faults.isStale = func(nodeName string, _ uint32) bool { return nodeName == "query-1" }
		fixture.setFaults(faults)
		for range 3 {
			fixture.measureCount()
		}
	})
}
