package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// requireAllRows checks that a search and a count return the rows of insertRows(rowCount) exactly once.
func (g *testGateway) requireAllRows(rowCount int) {
	g.t.Helper()
	response, err := g.client.Search(g.t.Context(), &veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, TopK: proto.Uint32(1000)})
	require.NoError(g.t, err)
	require.Len(g.t, response.Hits, rowCount)
	for index, row := range buildInsertRequest(rowCount).Rows {
		require.Equal(g.t, row.Key, response.Hits[index].Key)
	}
	count, err := g.client.Count(g.t.Context(), &veclogv1.CountRequest{Collection: "items"})
	require.NoError(g.t, err)
	require.EqualValues(g.t, rowCount, count.RowCount)
}

// Sorting the keys by shard gives all near rows to one node, whose first response is then too short.
func TestSearchAsksNodesForTheirShareOfTopKAndRepeatsIfNeeded(t *testing.T) {
	const topK = 100
	for _, isSkewed := range []bool{false, true} {
		// On a real clock, a hedge could send all shards to one node.
		runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
			request := buildInsertRequest(2000)
			if isSkewed {
				slices.SortStableFunc(request.Rows, func(left, right *veclogv1.Row) int {
					return cmp.Compare(shard.RouteKey(left.Key, testShardCount), shard.RouteKey(right.Key, testShardCount))
				})
			}
			for index, row := range request.Rows {
				row.Vector = []float32{float32(index), 0}
			}
			_, err := fixture.service.serveCall(t.Context(), "Insert", request)
			require.NoError(t, err)
			var isRepeated atomic.Bool
			fixture.setFaults(fakeFaults{interceptCall: func(_ context.Context, _ string, request any) error {
				if search, isSearch := request.(*querypb.SearchRequest); isSearch && search.TopK == topK {
					isRepeated.Store(true)
				}
				return nil
			}})
			response := fixture.searchRows(&veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, TopK: proto.Uint32(topK)})
			require.Len(t, response.Hits, topK)
			for index, hit := range response.Hits {
				require.Equal(t, request.Rows[index].Key, hit.Key)
			}
			require.Equal(t, isSkewed, isRepeated.Load())
		})
	}
}

func failNodes(err error, nodeNames ...string) fakeFaults {
	return fakeFaults{interceptCall: func(_ context.Context, nodeName string, _ any) error {
		if slices.Contains(nodeNames, nodeName) {
			return err
		}
		return nil
	}}
}

func TestReadsMoveToOtherReplicas(t *testing.T) {
	for name, faults := range map[string]fakeFaults{
		"unreachable": failNodes(status.Error(codes.Unavailable, "connection refused"), "query-0"),
		"full queue":  failNodes(status.Error(codes.ResourceExhausted, "queue limit"), "query-1"),
		"stale":       {isStale: func(nodeName string, shardIndex uint32) bool { return (nodeName == "query-0") == (shardIndex < 3) }},
	} {
		t.Run(name, func(t *testing.T) {
			gateway := startGateway(t, defaultMaxInFlightBytes)
			gateway.insertRows(100)
			gateway.setFaults(faults)
			gateway.requireAllRows(100)
		})
	}
}

func TestReadFailsInsteadOfOmittingShard(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		fixture.setFaults(fakeFaults{isStale: func(_ string, shardIndex uint32) bool { return shardIndex == 0 }})
		_, err := fixture.service.serveCall(t.Context(), "Count", &veclogv1.CountRequest{Collection: "items"})
		detail := requireErrorDetail(t, err, codes.DeadlineExceeded)
		require.True(t, detail.Retryable)
		require.Regexp(t, "shard 0: .*injected omission", detail.Message)
		_, err = fixture.service.serveCall(t.Context(), "Get", &veclogv1.GetRequest{Collection: "items", Keys: []string{"a"}})
		require.NoError(t, err)
	})
}

func TestReadIsRefusedIfAllReplicasRefuse(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.setFaults(failNodes(status.Error(codes.ResourceExhausted, "queue limit"), "query-0", "query-1"))
	require.Contains(t, gateway.postJSON("/items/count", "", http.StatusTooManyRequests)["message"], "queue limit")
}

// getRequiredPositions returns the token of the minimum positions that a count through api sends to the query nodes.
func (g *testGateway) getRequiredPositions(api *testService) string {
	positions := make([]uint64, testShardCount)
	g.setFaults(fakeFaults{interceptCall: func(_ context.Context, _ string, request any) error {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		selection := request.(*querypb.CountRequest).Selection
		for index, shardIndex := range selection.Shards {
			positions[shardIndex] = selection.MinimumPositions[index]
		}
		return nil
	}})
	_, err := api.serveCall(g.t.Context(), "Count", &veclogv1.CountRequest{Collection: "items"})
	require.NoError(g.t, err)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return token.FromPositions(1, positions).Encode()
}

func TestReadsRequireServedPositions(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	written := gateway.insertRows(100)
	require.NotEqual(t, written.Position, gateway.getRequiredPositions(gateway.service))
	require.Equal(t, written.Position, gateway.getRequiredPositions(gateway.service))
}

func TestRestartedGatewayRequiresConfirmedHeads(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	written := gateway.insertRows(100)
	restarted := newRestartedService(gateway.fakeCluster, defaultMaxInFlightBytes, time.Now().Add(time.Hour))
	require.Equal(t, written.Position, gateway.getRequiredPositions(restarted))
}

func TestReadRepeatsWithALargerReservation(t *testing.T) {
	const requiredSize = 4 << 20
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.insertRows(100)
	gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, nodeName string, request any) error {
		if search, isSearch := request.(*querypb.SearchRequest); isSearch && nodeName == "query-1" && search.Selection.ReservedResponseSize < requiredSize {
			return status.Error(codes.OutOfRange, "the rows exceed reserved_response_size")
		}
		return nil
	}})
	gateway.requireAllRows(100)
}

func TestDataPathNeedsNoMetaNode(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.setFaults(fakeFaults{metaError: errors.New("no leader")})
	gateway.insertRows(20)
	gateway.requireAllRows(20)
	gateway.postJSON("/items/search", `{"key":"key-001","consistency":"strong"}`, http.StatusOK)
	require.Equal(t, http.StatusOK, gateway.sendHTTP(http.MethodGet, "/items", nil).status)
	// Without meta nodes, the absence of a name from the cache proves nothing.
	require.Equal(t, []any{0.0}, gateway.postJSON("/other/delete", `{"keys":["a"]}`, http.StatusServiceUnavailable)["refused_rows"])
}
