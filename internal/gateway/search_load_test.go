package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

type searchHook = func(ctx context.Context, nodeName string, request *querypb.SearchRequest, response *querypb.SearchResponse) error

// startIndexedCluster gives the collection a codebook. Each word of placement is a set of replicas, with a letter for each node.
func startIndexedCluster(fixture hedgeFixture, placement string, finishSearch searchHook) {
	sets, shards := strings.Fields(placement), make([]*metapb.ShardPlacement, testShardCount)
	for index := range shards {
		shards[index] = &metapb.ShardPlacement{QueryNodes: strings.Split(sets[index%len(sets)], "")}
	}
	fixture.updateCatalog(func(next *metastore.CatalogState) {
		next.Indexes, next.Placements[1] = map[uint64]*metapb.Index{1: {Codebook: &metapb.Codebook{Id: 1}}}, &metapb.Placement{Shards: shards}
	})
	fixture.cached = fixture.latest
	// Without rows, the fake nodes answer several times faster.
	clear(fixture.logs)
	fixture.setFaults(fakeFaults{finishSearch: finishSearch})
}

func sendSearch(ctx context.Context, api *testService, component float32) error {
	_, err := api.serveCall(ctx, "Search", &veclogv1.SearchRequest{Collection: "items", Vector: []float32{component, 0}})
	return err
}

func TestOnlyASearchOfThreeOrMoreCallsFollowsAProbeSet(t *testing.T) {
	for placement, expected := range map[string][]string{
		"ab": {"independent"}, "ab cd": {"independent", "independent"}, "ab bc ca": {"independent", "independent"},
		"a b c": {"planning", "planned", "planned"}, "ab cd ef": {"planning", "planned", "planned"},
	} {
		runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
			calls := make(chan string, testShardCount)
			startIndexedCluster(fixture, placement, func(_ context.Context, _ string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
				switch {
				case request.Selection.ReturnsProbeSet:
					response.Coverage.ProbeSet = &querypb.ProbeSet{}
					calls <- "planning"
				case request.Selection.ProbeSet != nil:
					calls <- "planned"
				default:
					calls <- "independent"
				}
				return nil
			})
			require.NoError(t, sendSearch(t.Context(), fixture.service, 0))
			require.Len(t, calls, len(expected), placement)
			for _, kind := range expected {
				require.Equal(t, kind, <-calls, placement)
			}
		})
	}
}

func TestMembersOfAGroupOfThreeShareTheSearches(t *testing.T) {
	for _, groupBy := range []string{"", "shoot"} {
		runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
			var mutex sync.Mutex
			callCounts := map[string]int{}
			startIndexedCluster(fixture, "ab bc ca de", func(ctx context.Context, nodeName string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
				if request.Selection.ReturnsProbeSet {
					response.Coverage.ProbeSet = &querypb.ProbeSet{}
				}
				mutex.Lock()
				callCounts[nodeName]++
				mutex.Unlock()
				return wait.Sleep(ctx, time.Millisecond+rand.N(3*time.Millisecond))
			})
			var clients sync.WaitGroup
			for _, api := range []*testService{fixture.service, fixture.service, newTestService(fixture.fakeCluster, defaultMaxInFlightBytes)} {
				clients.Go(func() {
					for index := range 500 {
						_, err := api.serveCall(t.Context(), "Search", &veclogv1.SearchRequest{Collection: "items", Vector: []float32{float32(index % 100), 0}, GroupBy: groupBy})
						require.NoError(t, err)
					}
				})
			}
			clients.Wait()
			for _, member := range []string{"a", "b", "c"} {
				require.InEpsilon(t, callCounts["a"]+callCounts["b"]+callCounts["c"], 3*callCounts[member], 0.25, "calls: %v", callCounts)
			}
		})
	}
}

var mirrorDelays = map[string]func(elapsed time.Duration) time.Duration{
	"late": func(time.Duration) time.Duration { return 60 * time.Millisecond },
	"stuttering": func(elapsed time.Duration) time.Duration {
		return max(0, 100*time.Millisecond-elapsed%(400*time.Millisecond))
	},
}

func TestLateOrStutteringMirrorDelaysFewSearches(t *testing.T) {
	for name, getDelay := range mirrorDelays {
		const healthyLatency = 10 * time.Millisecond
		for _, placement := range []string{"ab", "ab cd", "ab bc ca", "bc ca ab"} {
			t.Run(name+"/"+placement, func(t *testing.T) {
				t.Parallel()
				runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
					start := time.Now()
					startIndexedCluster(fixture, placement, func(ctx context.Context, nodeName string, _ *querypb.SearchRequest, _ *querypb.SearchResponse) error {
						if nodeName == "a" {
							return wait.Sleep(ctx, 10*time.Millisecond+getDelay(time.Since(start)))
						}
						return wait.Sleep(ctx, 10*time.Millisecond)
					})
					result := offerSearches(t, []*testService{fixture.service}, time.Millisecond, 7*time.Second, time.Second)
					require.Empty(t, result.refusalLatencies)
					require.Zero(t, result.failedCount)
					delayedCount := len(slices.DeleteFunc(result.latencies, func(latency time.Duration) bool { return latency < healthyLatency+7*time.Millisecond }))
					t.Log("delayed searches of 6,000:", delayedCount)
					require.Less(t, delayedCount, 60)
				})
			})
		}
	}
}

func TestProbesKeepReadsAwayFromDelayedMachine(t *testing.T) {
	for name, getDelay := range mirrorDelays {
		for _, usesIndex := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/usesIndex=", usesIndex), func(t *testing.T) {
				t.Parallel()
				runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
					if startIndexedCluster(fixture, "ab bc ca", nil); !usesIndex {
						clear(fixture.cached.Indexes)
					}
					start := time.Now()
					var recoveredCallCount atomic.Int64
					fixture.setFaults(fakeFaults{interceptCall: func(ctx context.Context, nodeName string, request any) error {
						_, isSearch := request.(*querypb.SearchRequest)
						if nodeName == "a" && time.Since(start) < 8*time.Second {
							return wait.Sleep(ctx, time.Millisecond+getDelay(time.Since(start)))
						} else if nodeName == "a" && isSearch {
							recoveredCallCount.Add(1)
						}
						return wait.Sleep(ctx, time.Millisecond)
					}})
					result := offerSearches(t, []*testService{fixture.service}, 5*time.Millisecond, 7*time.Second, time.Second)
					require.Len(t, result.latencies, 1200)
					require.Less(t, slices.Max(result.latencies), 5*time.Millisecond)
					offerSearches(t, []*testService{fixture.service}, 5*time.Millisecond, 10*time.Second, 0)
					require.Greater(t, recoveredCallCount.Load(), int64(200))
				})
			})
		}
	}
}

func TestLaggingMirrorGetsFewSearchesAlthoughItAnswersFirst(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		var callCount atomic.Int64
		startIndexedCluster(fixture, "ab", func(ctx context.Context, nodeName string, _ *querypb.SearchRequest, response *querypb.SearchResponse) error {
			if nodeName == "b" {
				return wait.Sleep(ctx, 5*time.Millisecond)
			}
			callCount.Add(1)
			response.Coverage.LagMs = 500
			return nil
		})
		offerSearches(t, []*testService{fixture.service}, 5*time.Millisecond, 3*time.Second, 0)
		require.EqualValues(t, 1, callCount.Load())
	})
}

func TestMirrorWithoutListsScansOnlyIfNoOtherCanAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		mirrorError               error
		mirrorDelay               time.Duration
		mirrorLacksLists, mayScan bool
		expectedCode              codes.Code
	}{
		"healthy":       {},
		"slow":          {mirrorDelay: time.Second},
		"overloaded":    {mirrorError: status.Error(codes.ResourceExhausted, "full"), expectedCode: codes.ResourceExhausted},
		"dead":          {mirrorError: errors.New("connection refused"), mayScan: true},
		"without lists": {mirrorLacksLists: true, mayScan: true},
	} {
		t.Run(name, func(t *testing.T) {
			runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
				var scanCount, callCount atomic.Int64
				startIndexedCluster(fixture, "ab", func(ctx context.Context, nodeName string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
					if callCount.Add(1); nodeName == "b" && !test.mirrorLacksLists {
						return errors.Join(wait.Sleep(ctx, test.mirrorDelay), test.mirrorError)
					} else if request.Selection.RequiresLists {
						response.Coverage, response.Hits = &querypb.Coverage{LacksLists: true}, nil
					} else {
						scanCount.Add(1)
					}
					return nil
				})
				for range 50 {
					require.Equal(t, test.expectedCode, status.Code(sendSearch(t.Context(), fixture.service, 0)))
				}
				require.Equal(t, test.mayScan, scanCount.Load() > 0)
				require.LessOrEqual(t, callCount.Load(), int64(3*50))
			})
		})
	}
}

// loadResult describes the searches that started after the warm-up.
type loadResult struct {
	latencies, refusalLatencies []time.Duration
	failedCount                 int
	lastRefusal                 error
}

// offerSearches starts a search with a timeout of 1 s every interval, on each of gateways in turn.
func offerSearches(t *testing.T, gateways []*testService, interval, duration, warmUp time.Duration) (result loadResult) {
	var mutex sync.Mutex
	var searches sync.WaitGroup
	for index := range int(duration / interval) {
		searches.Go(func() {
			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			err := sendSearch(ctx, gateways[index%len(gateways)], float32(index))
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case time.Duration(index)*interval < warmUp:
			case err == nil:
				result.latencies = append(result.latencies, time.Since(start))
			case status.Code(err) == codes.ResourceExhausted:
				result.refusalLatencies, result.lastRefusal = append(result.refusalLatencies, time.Since(start)), err
			default:
				result.failedCount++
			}
		})
		time.Sleep(interval)
	}
	searches.Wait()
	time.Sleep(probeTimeout)
	return result
}

// A planned search visits one set and then all others, so the slowest set limits the capacity.
func TestAdmittedSearchesStayFastOnUnequalNodes(t *testing.T) {
	const capacity, coreCount, measuredDuration = 1000, 4, 3 * time.Second
	// The capacity of a node, in searches/s. Two sets have 1,000, one of them after the loss of a mirror.
	nodeCapacities := map[string]time.Duration{"a": 700, "b": 300, "c": 1000, "d": 900, "e": 800, "f": 2000, "g": 1000}
	for loadPercent, warmUp := range map[time.Duration]time.Duration{105: 12 * time.Second, 200: 2 * time.Second, 1000: 2 * time.Second} {
		t.Run(fmt.Sprint("loadPercent=", int(loadPercent)), func(t *testing.T) {
			t.Parallel()
			runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
				cores := map[string]chan struct{}{}
				for nodeName := range nodeCapacities {
					cores[nodeName] = make(chan struct{}, coreCount)
				}
				startIndexedCluster(fixture, "ab c de fg", func(ctx context.Context, nodeName string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
					start := time.Now()
					cores[nodeName] <- struct{}{}
					defer func() { <-cores[nodeName] }()
					if response.QueueWaitNs, response.IsApproximate = uint64(time.Since(start)), true; request.Selection.ReturnsProbeSet {
						response.Coverage.ProbeSet = &querypb.ProbeSet{}
					}
					return wait.Sleep(ctx, rand.N(2*coreCount*time.Second/nodeCapacities[nodeName]))
				})
				gateways := []*testService{fixture.service, newTestService(fixture.fakeCluster, defaultMaxInFlightBytes)}
				result := offerSearches(t, gateways, 100*time.Second/capacity/loadPercent, warmUp+measuredDuration, warmUp)
				slices.Sort(result.latencies)
				p99 := result.latencies[len(result.latencies)*99/100]
				t.Log("answered:", len(result.latencies), "median:", result.latencies[len(result.latencies)/2], "p99:", p99)
				require.Greater(t, len(result.latencies), int(capacity*measuredDuration/time.Second*9/10))
				require.Less(t, p99, 150*time.Millisecond)
				require.Zero(t, result.failedCount)

				result = offerSearches(t, gateways, 2*time.Second/capacity, 2*time.Second, time.Second)
				require.Empty(t, result.refusalLatencies)
			})
		})
	}
}

func TestSearchGoodputStaysFlatUnderOverload(t *testing.T) {
	const searchTime, duration, warmUp = 10 * time.Millisecond, 6 * time.Second, 2 * time.Second
	for _, lacksLists := range []bool{false, true} {
		for _, factor := range []time.Duration{2, 10} {
			t.Run(fmt.Sprint("lacksLists=", lacksLists, "/factor=", int(factor)), func(t *testing.T) {
				t.Parallel()
				runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
					// Each of three groups has two nodes with one core, which run their searches in order.
					cores := map[string]chan struct{}{}
					for _, nodeName := range strings.Split("abcdef", "") {
						cores[nodeName] = make(chan struct{}, 1)
					}
					startIndexedCluster(fixture, "ab cd ef", func(ctx context.Context, nodeName string, _ *querypb.SearchRequest, response *querypb.SearchResponse) error {
						start := time.Now()
						select {
						case cores[nodeName] <- struct{}{}:
						case <-ctx.Done():
							return ctx.Err()
						}
						defer func() { <-cores[nodeName] }()
						response.QueueWaitNs, response.IsApproximate, response.Coverage.LacksLists = uint64(time.Since(start)), !lacksLists, lacksLists
						return wait.Sleep(ctx, searchTime)
					})
					gateways := []*testService{fixture.service, newTestService(fixture.fakeCluster, defaultMaxInFlightBytes)}
					result := offerSearches(t, gateways, searchTime/2/factor, duration, warmUp)
					require.Greater(t, len(result.latencies), int((duration-warmUp)*2/searchTime*95/100))
					require.Zero(t, result.failedCount)
					require.Zero(t, slices.Max(result.refusalLatencies))
					require.Equal(t, lacksLists, strings.Contains(result.lastRefusal.Error(), "no replica has the lists"), result.lastRefusal)

					result = offerSearches(t, gateways, searchTime, time.Second, 0)
					require.Empty(t, result.refusalLatencies)
					// Three groups are searched in two rounds.
					require.Less(t, slices.Max(result.latencies)-2*searchTime, 9*searchTime, "time in queues")
					slices.Sort(result.latencies)
					require.Less(t, result.latencies[len(result.latencies)*9/10], 10*searchTime)
				})
			})
		}
	}
}
