package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

func TestHTTPResponsesHaveEveryField(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	created := gateway.postJSON("", `{"name":"b","dimension":3,"metric":"cosine"}`, http.StatusOK)
	require.Subset(t, created, map[string]any{"name": "b", "dimension": 3.0, "metric": "cosine", "shard_count": 256.0, "seal_interval": "10s"})
	require.Equal(t, created, gateway.sendHTTP(http.MethodGet, "/b", nil).fields)
	require.Equal(t, created, gateway.sendHTTP(http.MethodGet, "", nil).fields["collections"].([]any)[0])

	require.Equal(t, "0", gateway.postJSON("/items/count", "", http.StatusOK)["row_count"])
	requireJSON(t, `[]`, gateway.postJSON("/items/search", `{"vector":[0,0]}`, http.StatusOK)["hits"])
	written := gateway.postJSON("/items/insert", "\ufeff"+`{"rows":[{"key":"a","vector":[0.1,0]}]}`, http.StatusOK)
	requireJSON(t, `[{"shard":3,"position":"1"}]`, written["shard_positions"])
	gateway.postJSON("/items/insert", `{"rows":[{"key":"b","vector":[2.1,0],"attributes":{"n":4000,"tags":["<x>"]}}]}`, http.StatusOK)
	requireJSON(t, `[{"key":"a","distance":0,"attributes":{}}]`, gateway.postJSON("/items/search", `{"key":"a","top_k":1}`, http.StatusOK)["hits"])
	requireJSON(t, `[{"key":"b","vector":[2.1,0],"attributes":{"n":4000,"tags":["<x>"]}},{"key":"a","vector":[0.1,0],"attributes":{}}]`,
		gateway.postJSON("/items/get", `{"keys":["b","missing","a","b"]}`, http.StatusOK)["rows"])
	require.Equal(t, true, gateway.postJSON("/items/search", `{"vector":[0,0],"target_recall":0.5,"exact":true}`, http.StatusOK)["exact"])
	gateway.postJSON("/items/delete", `{"keys":["a"]}`, http.StatusOK)
	require.Equal(t, "1", gateway.postJSON("/items/count", `{"consistency":"strong"}`, http.StatusOK)["row_count"])
}

func TestInvalidRequestsWriteNothing(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	const validRow = `{"rows":[{"key":"a","vector":[1,2]},`
	formatPositions := func(collectionID uint64, entry token.Entry) string {
		return `{"positions":["` + token.Token{CollectionID: collectionID, Entries: []token.Entry{entry}}.Encode() + `"]`
	}
	for _, test := range []struct{ path, body, expected string }{
		{"", `{"name":"../a","dimension":2,"metric":"l2"}`, `name: value is "../a"`},
		{"", `{"name":"a\n","dimension":2,"metric":"l2"}`, `name: value is "a\n"`},
		{"", `{"name":"a","dimension":4097,"metric":"l2"}`, "dimension: value is 4097"},
		{"", `{"name":"a","dimension":2,"metric":"L2"}`, `metric: value is "L2"`},
		{"", `{"name":"a","dimension":2,"metric":"l2","shard_count":0}`, "shard_count: value is 0"},
		{"", `{"name":"a","dimension":2,"metric":"l2","seal_interval":"-1s"}`, "seal_interval: value is -1s"},
		{"/items/insert", `{"rows":[]}`, "rows: list is empty"},
		{"/items/insert", validRow + `{"key":"","vector":[1,2]}]}`, `rows[1].key: value "" has 0 bytes`},
		{"/items/insert", validRow + `{"key":"` + strings.Repeat("é", 257) + `","vector":[1,2]}]}`, "has 514 bytes"},
		{"/items/insert", validRow + `{"key":"b","vector":[1]}]}`, "rows[1].vector: dimension is 1, expected 2"},
		{"/items/insert", validRow + `{"key":"b","vector":[3e38,1]}]}`, "rows[1].vector: norm is 3e+38"},
		{"/items/insert", validRow + `{"key":"b","vector":[1,"NaN"]}]}`, `rows[1].vector[1]: value is "NaN"`},
		{"/items/insert", `{"rows":[{"key":"a"}],"packed_vectors":"AAAAAA=="}`, "imply dimension 1, expected dimension 2"},
		{"/items/delete", `{"keys":["a",""]}`, "keys[1]"},
		{"/items/delete", `{"keys":["a"],"producer":{"sequence":1}}`, "producer.id: value has 0 bytes"},
		{"/items/delete", `{"filter":"true"}`, "request_id: value is empty, but a delete by filter needs it"},
		{"/items/delete", `{"keys":["a"],"producer":{"id":"AAAAAAAAAAAAAAAAAAAAAQ==","sequence":1}}`, "write_ticket: value is absent"},
		{"/items/delete", `{"keys":["a"],"request_id":"a","write_ticket":{}}`, "expected_id: value is empty"},
		{"/items/drop", `{"purge":true}`, "needs expected_id or a call ID"},
		{"/items/drop", `{"purge":true,"keep_live":true}`, "needs expected_id or a call ID"},
		{"/items/get", `{}`, "keys: list is empty"},
		{"/items/search", `{}`, "exactly one"},
		{"/items/search", `{"key":"a","vector":[1,2]}`, "exactly one"},
		{"/items/search", `{"vector":[1,2],"top_k":0}`, "top_k: value is 0"},
		{"/items/search", `{"vector":[1,2],"top_k":-1}`, "top_k: value is -1"},
		{"/items/search", `{"vector":[1,2],"top_k":16385}`, "top_k: value is 16385"},
		{"/items/search", `{"vector":[1,2],"filter":"a =="}`, "filter: "},
		{"/items/count", `{"consistency":"eventual"}`, `consistency: value is "eventual"`},
		{"/items/count?consistency=strong", ``, "query string"},
		{"/items/count", `{"positions":["abc"]}`, `positions[0]: value "abc"`},
		{"/items/count", formatPositions(99, token.Entry{Position: 1}) + "}", "another collection"},
		{"/items/count", formatPositions(1, token.Entry{Shard: testShardCount, Position: 1}) + "}", "names shard 8"},
		{"/items/count", formatPositions(1, token.Entry{Position: 1}) + "}", "past the confirmed head 0"},
		{"/items/count", formatPositions(1, token.Entry{Position: 1}) + `,"consistency":"strong"}`, "past the confirmed head 0"},
	} {
		fields := gateway.postJSON(test.path, test.body, http.StatusBadRequest)
		require.Contains(t, fields["message"], test.expected)
		require.Equal(t, false, fields["retryable"])
	}
	gateway.postJSON("", `{"name":"items","dimension":3,"metric":"l2"}`, http.StatusConflict)
	gateway.postJSON("/missing/count", "", http.StatusNotFound)
	gateway.postJSON("/items/search", `{"key":"missing"}`, http.StatusNotFound)
	gateway.postJSON("/items/missing", "", http.StatusNotFound)
	gateway.postJSON("/items/shards", "", http.StatusMethodNotAllowed)
	_, err := gateway.client.Insert(t.Context(), &veclogv1.InsertRequest{Collection: "items", Rows: []*veclogv1.Row{{Key: "a\xff"}}}, withoutUTF8Check)
	require.Contains(t, requireErrorDetail(t, err, codes.InvalidArgument).Message, `rows[0].key: value "a\xff" is not valid UTF-8`)
	require.Empty(t, gateway.getHeaders())
}

func TestOversizedRequests(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	body := make([]byte, limits.MaxMessageSize+1)
	chunkedBody := io.MultiReader(bytes.NewReader(body))
	for _, reader := range []io.Reader{bytes.NewReader(body), chunkedBody} {
		result := gateway.sendHTTP(http.MethodPost, "/items/insert", reader)
		require.Equal(t, http.StatusRequestEntityTooLarge, result.status)
		require.Contains(t, result.fields["message"], "64 MiB")
	}
	_, err := gateway.client.Insert(t.Context(), &veclogv1.InsertRequest{Collection: "items", PackedVectors: body})
	require.Contains(t, requireErrorDetail(t, err, codes.InvalidArgument).Message, "64 MiB")
}

func TestCatalogChangesOfOtherGatewaysAreSeen(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	createElsewhere := func() *metapb.Collection {
		schema, err := gateway.CreateCollection(t.Context(), &metapb.Collection{Name: "other", Dimension: 2, ShardCount: 1}, nil)
		require.NoError(t, err)
		return schema
	}
	createElsewhere()
	gateway.postJSON("/other/count", "", http.StatusOK)

	require.NoError(t, gateway.DropCollection(t.Context(), "other", metastore.AnyCollectionID))
	newToken := token.Token{CollectionID: createElsewhere().Id}.Encode()
	gateway.postJSON("/other/count", `{"positions":["`+newToken+`"]}`, http.StatusOK)

	var isPeerSynced atomic.Bool
	gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, nodeName string, _ any) error {
		isPeerSynced.CompareAndSwap(false, nodeName == "gateway-1")
		return nil
	}})
	require.Equal(t, http.StatusOK, gateway.sendHTTP(http.MethodDelete, "/other", nil).status)
	require.True(t, isPeerSynced.Load())
	gateway.postJSON("/other/count", "", http.StatusNotFound)
}

func TestFlushRetriesUntilCheckpointsReachHeads(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	written := gateway.insertRows(50)
	var attemptCount atomic.Int32
	gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, nodeName string, _ any) error {
		if nodeName == "flush-0" && attemptCount.Add(1) < 3 {
			return errors.New("connection refused")
		}
		return nil
	}})
	require.Equal(t, written.Position, gateway.postJSON("/items/flush", "", http.StatusOK)["position"])
	response, err := gateway.client.ListShards(t.Context(), &veclogv1.ListShardsRequest{Collection: "items"})
	require.NoError(t, err)
	for _, expected := range written.ShardPositions {
		require.Equal(t, expected.Position, response.Shards[expected.Shard].Head)
		require.Equal(t, expected.Position, response.Shards[expected.Shard].Checkpoint)
	}
}

func TestHealthAndReflection(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	health, err := grpc_health_v1.NewHealthClient(gateway.connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, health.Status)

	stream, err := reflectionpb.NewServerReflectionClient(gateway.connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "veclog.v1.Veclog"},
	}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, response.GetFileDescriptorResponse().GetFileDescriptorProto())
}

func TestShutdownFinishesRequestsInFlight(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	started, released := make(chan struct{}, 2), make(chan struct{})
	var startedKeys sync.Map
	gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, _ string, request any) error {
		if get, isGet := request.(*querypb.GetRequest); isGet {
			if _, isRepeated := startedKeys.LoadOrStore(get.Keys[0], true); !isRepeated {
				started <- struct{}{}
			}
			<-released
		}
		return nil
	}})
	var calls sync.WaitGroup
	calls.Go(func() { gateway.postJSON("/items/get", `{"keys":["a"]}`, http.StatusOK) })
	var grpcErr error
	calls.Go(func() {
		_, grpcErr = gateway.client.Get(t.Context(), &veclogv1.GetRequest{Collection: "items", Keys: []string{"b"}})
	})
	<-started
	<-started
	calls.Go(gateway.stop)
	gateway.connection.WaitForStateChange(t.Context(), connectivity.Ready)
	close(released)
	calls.Wait()
	require.NoError(t, grpcErr)
}
