package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

func TestUpdateIsInvalidOnlyIfNoAttemptWritesARow(t *testing.T) {
	g := startGateway(t, defaultMaxInFlightBytes)
	invalidShard := shard.RouteKey("a", testShardCount)
	require.NotEqual(t, invalidShard, shard.RouteKey("c", testShardCount))
	g.postJSON("/items/insert", `{"rows": [{"key": "a", "vector": [1, 0], "attributes": {"o": {"p": 1}}}, {"key": "c", "vector": [1, 0]}]}`, http.StatusOK)
	g.setFaults(fakeFaults{appendErrors: map[uint32]*logclient.AppendError{invalidShard: {Code: logpb.Code_CODE_OVERLOADED}}, isProbeStale: func(uint32) bool { return true }})
	const update = `{"rows": [{"key": "a", "set": {"o.p.q": 1}}, {"key": "c", "set": {"x": 1}}]}`
	require.Len(t, g.postJSON("/items/update", update, http.StatusTooManyRequests)["refused_rows"], 2)

	// An earlier attempt, for which the stored rows made the update valid, has written the other shard.
	g.setFaults(fakeFaults{isProbeStale: func(shardIndex uint32) bool { return shardIndex == invalidShard }})
	failure := g.postJSON("/items/update", update, http.StatusBadRequest)
	require.Contains(t, failure["message"], "is not an object")
	require.Equal(t, []any{0.0}, failure["refused_rows"])
	require.NotEmpty(t, failure["position"])

	g.setFaults(fakeFaults{isProbeStale: func(uint32) bool { return true }})
	require.Empty(t, g.postJSON("/items/update", update, http.StatusBadRequest)["position"])
}

// measureHeldBytes returns the bytes that the class of method holds during the first append of call.
func (g *testGateway) measureHeldBytes(method string, call func()) int {
	heldBytes := make(chan int64, testShardCount)
	g.setFaults(fakeFaults{beforeAppend: func(string) { heldBytes <- g.GetUsedBytes(method) }})
	call()
	return int(<-heldBytes)
}

func TestReservationCoversConvertedVectorsAndNulls(t *testing.T) {
	g := startGateway(t, defaultMaxInFlightBytes)
	const rowCount = 5000
	insert := &veclogv1.InsertRequest{Collection: "items", PackedVectors: make([]byte, rowCount*2*2), PackedVectorType: "float16"}
	for index := range rowCount {
		insert.Rows = append(insert.Rows, &veclogv1.Row{Key: fmt.Sprint(index)})
	}
	sendInsert := func() {
		_, err := g.client.Insert(t.Context(), insert)
		require.Equal(t, codes.OK, status.Code(err), "%v", err)
	}
	require.Greater(t, g.measureHeldBytes("Insert", sendInsert), insert.SizeVT()+rowCount*2*4)

	nulls := &structpb.Struct{Fields: map[string]*structpb.Value{strings.Repeat("n", 10_000): structpb.NewNullValue()}}
	insert = &veclogv1.InsertRequest{Collection: "items", Condition: "true"}
	for range 100 {
		insert.Rows = append(insert.Rows, &veclogv1.Row{Key: "a", Vector: []float32{1, 0}, Attributes: nulls})
	}
	require.Greater(t, g.measureHeldBytes("Update", sendInsert), insert.SizeVT())
}
