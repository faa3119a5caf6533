package gateway

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

var withoutUTF8Check = grpc.ForceCodecV2(codec.Codec{})

// buildInsertRequest returns rows in which key-i has the vector [i/2, 0], so that distances tie in pairs.
func buildInsertRequest(rowCount int) *veclogv1.InsertRequest {
	request := &veclogv1.InsertRequest{Collection: "items"}
	for index := range rowCount {
		request.Rows = append(request.Rows, &veclogv1.Row{Key: fmt.Sprintf("key-%03d", index), Vector: []float32{float32(index / 2), 0}})
	}
	return request
}

func (g *testGateway) insertRows(rowCount int) *veclogv1.WriteResponse {
	response, err := g.client.Insert(g.t.Context(), buildInsertRequest(rowCount))
	require.NoError(g.t, err)
	return response
}

func requireErrorDetail(t *testing.T, err error, expected codes.Code) *veclogv1.ErrorDetail {
	t.Helper()
	require.Equal(t, expected, status.Code(err), "%v", err)
	return status.Convert(err).Details()[0].(*veclogv1.ErrorDetail)
}

func TestPartialFailureClassifiesEveryRow(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.setFaults(fakeFaults{appendErrors: map[uint32]*logclient.AppendError{
		1: {Code: logpb.Code_CODE_UNKNOWN_OUTCOME, MayCommit: true},
		3: {Code: logpb.Code_CODE_OVERLOADED, Message: "backlog limit", RetryDelay: 1500 * time.Millisecond},
	}})
	request := buildInsertRequest(100)
	rowsByShard := make([][]uint32, testShardCount)
	positions := make([]uint64, testShardCount)
	for index, row := range request.Rows {
		shardIndex := shard.RouteKey(row.Key, testShardCount)
		rowsByShard[shardIndex] = append(rowsByShard[shardIndex], uint32(index))
		positions[shardIndex]++
	}
	positions[1], positions[3] = 0, 0

	_, err := gateway.client.Insert(t.Context(), request)
	detail := requireErrorDetail(t, err, codes.ResourceExhausted)
	require.True(t, detail.Retryable)
	require.Contains(t, detail.Message, "backlog limit")
	require.Equal(t, rowsByShard[1], detail.UnknownRows)
	require.Equal(t, rowsByShard[3], detail.RefusedRows)
	require.Equal(t, token.FromPositions(1, positions).Encode(), detail.Position)
	require.Equal(t, 1500*time.Millisecond, status.Convert(err).Details()[1].(*errdetails.RetryInfo).RetryDelay.AsDuration())

	result := gateway.sendHTTP(http.MethodPost, "/items/delete", strings.NewReader(`{"keys":["a"]}`))
	require.Equal(t, http.StatusTooManyRequests, result.status)
	require.Equal(t, "2", result.header.Get("Retry-After"))
	require.Subset(t, result.fields, map[string]any{"retryable": true, "refused_rows": []any{0.0}, "unknown_rows": []any{}})
}

func TestInFlightLimitRefusesOnlyItsClass(t *testing.T) {
	gateway := startGateway(t, 1)
	_, otherReservation := gateway.service.Methods["Insert"].Pool.AttachReservation(t.Context())
	require.NoError(t, otherReservation.GrowTo(1))
	_, err := gateway.client.Insert(t.Context(), buildInsertRequest(2))
	detail := requireErrorDetail(t, err, codes.ResourceExhausted)
	require.Equal(t, []uint32{0, 1}, detail.RefusedRows)
	require.Contains(t, detail.Message, "--max-in-flight-bytes")
	require.Empty(t, gateway.getHeaders())
	gateway.postJSON("/items/delete", `{"keys":["a"]}`, http.StatusOK)
	_, err = gateway.client.Search(t.Context(), &veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}})
	require.NoError(t, err)

	otherReservation.Release()
	gateway.insertRows(2)
}

func TestRequestIDIsIndependentOfTransport(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.postJSON("/items/insert", `{"request_id":"r","rows":[{"key":"a","vector":[1,2],"attributes":{}}]}`, http.StatusOK)
	_, err := gateway.client.Insert(t.Context(), &veclogv1.InsertRequest{
		Collection: "items", RequestId: "r", Rows: []*veclogv1.Row{{Key: "a"}}, PackedVectors: vector.AsBytes([]float32{1, 2}),
	})
	require.NoError(t, err)
	// Each request appends its binding and then its rows.
	headers := gateway.getHeaders()
	require.Len(t, headers, 4)
	require.Equal(t, headers[:2], headers[2:])
	require.Zero(t, headers[1].Sequence)
}

func TestUnconfirmedBindingRefusesEveryRow(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	request := buildInsertRequest(20)
	request.RequestId = "r"
	gateway.setFaults(fakeFaults{appendErrors: map[uint32]*logclient.AppendError{
		shard.RouteKey(request.RequestId, testShardCount): {Code: logpb.Code_CODE_UNKNOWN_OUTCOME, MayCommit: true},
	}})
	_, err := gateway.client.Insert(t.Context(), request)
	require.Equal(t, backend.ListIndexes(20), requireErrorDetail(t, err, codes.Unavailable).RefusedRows)

	// Probes without rows follow the binding. They have the identity of the write, and so renew an earlier attempt's outcome.
	require.Eventually(t, func() bool { return len(gateway.getHeaders()) == 2 }, time.Minute, time.Millisecond)
	gateway.mutex.Lock()
	storedRows := slices.Concat(slices.Collect(maps.Values(gateway.logs))...)
	gateway.mutex.Unlock()
	require.Empty(t, storedRows)
	gateway.setFaults(fakeFaults{})
	_, err = gateway.client.Insert(t.Context(), request)
	require.NoError(t, err)
	headers := gateway.getHeaders()
	require.Equal(t, headers[2:], headers[:2])
}

func TestWriteThatCommitsAfterAFreezeIsNotAcknowledged(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	request := buildInsertRequest(1)
	gateway.setFaults(fakeFaults{beforeAppend: func(string) {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		gateway.updateCatalog(func(next *metastore.CatalogState) { next.Fenced = map[uint64]bool{1: true} })
		gateway.cached = gateway.latest
	}})
	_, err := gateway.client.Insert(t.Context(), request)
	require.Empty(t, requireErrorDetail(t, err, codes.Unavailable).RefusedRows)
	_, err = gateway.client.Insert(t.Context(), request)
	require.Equal(t, []uint32{0}, requireErrorDetail(t, err, codes.Unavailable).RefusedRows)
}

// A client takes NOT_FOUND without row lists to mean that nothing was written, but an undrop can return these rows.
func TestWriteThatCommitsDuringADropHasUnknownRows(t *testing.T) {
	gateway := startGateway(t, 1<<30)
	gateway.setFaults(fakeFaults{beforeAppend: func(string) {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		gateway.updateCatalog(func(next *metastore.CatalogState) {
			next.CollectionSnapshots = map[uint64]*metapb.CollectionSnapshot{1: {}}
		})
		gateway.cached = gateway.latest
	}})
	_, err := gateway.client.Insert(t.Context(), buildInsertRequest(3))
	require.Equal(t, []uint32{0, 1, 2}, requireErrorDetail(t, err, codes.NotFound).UnknownRows)
	pinned := buildInsertRequest(3)
	pinned.ExpectedId = "0000000000000001"
	_, err = gateway.client.Insert(t.Context(), pinned)
	require.Empty(t, requireErrorDetail(t, err, codes.NotFound).UnknownRows)
	_, err = gateway.client.Insert(t.Context(), buildInsertRequest(3))
	require.Empty(t, requireErrorDetail(t, err, codes.Unavailable).UnknownRows)
}
