package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// searchRecorder counts the search calls of a collection with a codebook, by node.
type searchRecorder struct {
	hedgeFixture
	countMutex sync.Mutex
	callCounts map[string]int
}

func newSearchRecorder(fixture hedgeFixture, answerCall func(ctx context.Context, nodeName string) error) *searchRecorder {
	fixture.updateCatalog(func(next *metastore.CatalogState) {
		next.Indexes = map[uint64]*metapb.Index{1: {Codebook: &metapb.Codebook{Id: 1}}}
	})
	fixture.cached = fixture.latest
	recorder := &searchRecorder{hedgeFixture: fixture, callCounts: map[string]int{}}
	fixture.setFaults(fakeFaults{interceptCall: func(ctx context.Context, nodeName string, request any) error {
		if _, isSearch := request.(*querypb.SearchRequest); isSearch {
			recorder.countMutex.Lock()
			recorder.callCounts[nodeName]++
			recorder.countMutex.Unlock()
		}
		return answerCall(ctx, nodeName)
	}})
	return recorder
}

// runSearches sends 200 searches from each of clientCount clients, and returns the longest duration.
func (r *searchRecorder) runSearches(clientCount int, isExact bool) time.Duration {
	durations := make([]time.Duration, clientCount)
	var clients sync.WaitGroup
	for index := range clientCount {
		clients.Go(func() {
			for range 200 {
				startTime := time.Now()
				response := r.searchRows(&veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, TopK: proto.Uint32(1), Exact: isExact})
				require.Len(r.t, response.Hits, 1)
				durations[index] = max(durations[index], time.Since(startTime))
			}
		})
	}
	clients.Wait()
	return slices.Max(durations)
}

func TestIndexSearchCallsOneMirror(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		recorder := newSearchRecorder(fixture, func(context.Context, string) error { return nil })
		recorder.runSearches(1, true)
		require.Equal(t, map[string]int{"query-0": 200, "query-1": 200}, recorder.callCounts, "exact searches use both mirrors")
		clear(recorder.callCounts)
		recorder.runSearches(1, false)
		require.Equal(t, 200, recorder.callCounts["query-0"]+recorder.callCounts["query-1"])
		require.InDelta(t, 100, recorder.callCounts["query-0"], 50)
	})
}

func TestImpairedMirrorGetsFewSearches(t *testing.T) {
	for name, impairment := range map[string]func(context.Context) error{
		"slow":    func(ctx context.Context) error { return wait.Sleep(ctx, 20*time.Millisecond) },
		"paused":  func(ctx context.Context) error { return wait.Sleep(ctx, time.Hour) },
		"failing": func(context.Context) error { return errors.New("connection refused") },
	} {
		for _, clientCount := range []int{1, 2, 8} {
			t.Run(fmt.Sprint(name, "/clients=", clientCount), func(t *testing.T) {
				runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
					recorder := newSearchRecorder(fixture, func(ctx context.Context, nodeName string) error {
						if nodeName == "query-0" {
							return impairment(ctx)
						}
						return wait.Sleep(ctx, time.Millisecond)
					})
					require.Less(t, recorder.runSearches(clientCount, false), 150*time.Millisecond)
					require.Less(t, recorder.callCounts["query-0"], recorder.callCounts["query-1"]/10)
				})
			})
		}
	}
}

func TestRecoveredMirrorGetsItsShareAgain(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		var isRecovered atomic.Bool
		recorder := newSearchRecorder(fixture, func(ctx context.Context, nodeName string) error {
			if nodeName == "query-0" && !isRecovered.Load() {
				return wait.Sleep(ctx, 20*time.Millisecond)
			}
			return wait.Sleep(ctx, time.Millisecond)
		})
		recorder.runSearches(8, false)
		isRecovered.Store(true)
		recorder.runSearches(8, false)
		clear(recorder.callCounts)
		recorder.runSearches(8, false)
		require.InDelta(t, 800, recorder.callCounts["query-0"], 200)
	})
}

func TestIndexSearchCombinesMirrorsThatLagOnDifferentShards(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		recorder := newSearchRecorder(fixture, func(context.Context, string) error { return nil })
		fixture.faults.isStale = func(nodeName string, shardIndex uint32) bool { return nodeName == fmt.Sprint("query-", shardIndex) }
		require.Zero(t, recorder.runSearches(1, false), "no attempt is delayed")
		require.EqualValues(t, 200, testutil.ToFloat64(fixture.service.Metrics.ReadRedirects))
	})
}

func TestPagesRepeatNoHitWhileEveryMirrorLacksAWrite(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		startIndexedCluster(fixture, "ab", func(_ context.Context, _ string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
			// Shard 0 has both rows. The stopping rules miss the nearer one only if they see all shards together.
			if shards := response.Coverage.Shards; slices.Contains(shards, 0) {
				response.IsApproximate = true
				if len(shards) < testShardCount {
					response.Hits = []*querypb.Hit{{Key: "near", Distance: 1}, {Key: "far", Distance: 2}}[:request.TopK]
				} else {
					response.Hits = []*querypb.Hit{{Key: "far", Distance: 2}}
				}
			}
			return nil
		})
		request := &veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, TopK: proto.Uint32(1)}
		firstPage := fixture.searchRows(request)
		require.Equal(t, "far", firstPage.Hits[0].Key)
		fixture.faults.isStale = func(nodeName string, shardIndex uint32) bool { return shardIndex == uint32(nodeName[0]-'a') }
		request.Offset, request.PageToken = 1, firstPage.NextPageToken
		secondPage := fixture.searchRows(request).Hits
		require.Len(t, secondPage, 1)
		require.Equal(t, "near", secondPage[0].Key)
	})
}

func TestIndexSearchReadsEachShardOnceWhileMirrorsLag(t *testing.T) {
	for name, fault := range map[string]struct {
		isStale  func(elapsed time.Duration, nodeName string, shardIndex uint32) bool
		getDelay func(elapsed time.Duration, nodeName string) time.Duration
	}{
		"mirrors cannot confirm different shards": {isStale: func(_ time.Duration, nodeName string, shardIndex uint32) bool {
			return int(shardIndex%5) == int(nodeName[0]-'a')
		}},
		"one mirror lags on a shard": {isStale: func(_ time.Duration, nodeName string, shardIndex uint32) bool {
			return nodeName == "a" && shardIndex < 3
		}},
		"all nodes lag on a shard for seconds": {isStale: func(elapsed time.Duration, _ string, shardIndex uint32) bool {
			return elapsed < 3*time.Second && shardIndex < 3
		}},
		"mirrors lag on different shards": {isStale: func(elapsed time.Duration, nodeName string, shardIndex uint32) bool {
			return elapsed < 500*time.Millisecond && int(shardIndex%5) == int(nodeName[0]-'a')
		}},
		"both mirrors are unresponsive": {getDelay: func(elapsed time.Duration, nodeName string) time.Duration {
			return max(0, map[string]time.Duration{"a": time.Hour, "b": 700 * time.Millisecond, "c": 700 * time.Millisecond}[nodeName]-elapsed)
		}},
	} {
		for _, placement := range []string{"ab", "ab bc ca", "abc", "ab cd ef"} {
			for _, groupBy := range []string{"", "shoot"} {
				t.Run(fmt.Sprint(name, "/", placement, "/", groupBy), func(t *testing.T) {
					runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
						start := time.Now()
						startIndexedCluster(fixture, placement, func(_ context.Context, _ string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
							if request.Selection.ReturnsProbeSet {
								response.Coverage.ProbeSet = &querypb.ProbeSet{}
							}
							for _, shardIndex := range response.Coverage.Shards {
								response.Hits = append(response.Hits, &querypb.Hit{Key: fmt.Sprint(shardIndex), Distance: float32(shardIndex)})
							}
							return nil
						})
						fixture.faults.isStale = func(nodeName string, shardIndex uint32) bool {
							return fault.isStale != nil && fault.isStale(time.Since(start), nodeName, shardIndex)
						}
						fixture.faults.interceptCall = func(ctx context.Context, nodeName string, _ any) error {
							if fault.getDelay == nil {
								return nil
							}
							return wait.Sleep(ctx, fault.getDelay(time.Since(start), nodeName))
						}
						var searches sync.WaitGroup
						for index := range 40 {
							searches.Go(func() {
								request := &veclogv1.SearchRequest{Collection: "items", Vector: []float32{float32(index), 0}, GroupBy: groupBy, TopK: proto.Uint32(100 * testShardCount)}
								if index%2 == 1 {
									request.Consistency = "strong"
								}
								var shards []uint32
								for _, hit := range fixture.searchRows(request).Hits {
									shards = append(shards, uint32(hit.Distance))
								}
								assert.Equal(t, backend.ListIndexes(testShardCount), shards)
							})
							time.Sleep(10 * time.Millisecond)
						}
						searches.Wait()
					})
				})
			}
		}
	}
}
