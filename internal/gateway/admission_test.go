package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// smallLimit is far below the size of the large requests and responses of these tests.
const smallLimit = 4 << 20

func (g *testGateway) GetUsedBytes(method string) int64 {
	return g.service.Methods[method].Pool.GetUsedBytes()
}

func (g *testGateway) waitUntilOverLimit(method string) {
	require.Eventually(g.t, func() bool { return g.GetUsedBytes(method) > smallLimit }, time.Minute, time.Millisecond)
}

func (g *testGateway) waitUntilReleased(method string) {
	require.Eventually(g.t, func() bool { return g.GetUsedBytes(method) == 0 }, time.Minute, time.Millisecond)
}

// insertRowsWithAttribute returns a request for all the rows that it inserted.
func (g *testGateway) insertRowsWithAttribute(rowCount int, value any) *veclogv1.GetRequest {
	object, err := structpb.NewStruct(map[string]any{"value": value})
	require.NoError(g.t, err)
	insert, get := buildInsertRequest(rowCount), &veclogv1.GetRequest{Collection: "items"}
	for _, row := range insert.Rows {
		row.Attributes, get.Keys = object, append(get.Keys, row.Key)
	}
	_, err = g.service.serveCall(g.t.Context(), "Insert", insert)
	require.NoError(g.t, err)
	return get
}

// requireReadsAndDeletes makes small calls over each transport, without retries.
func (g *testGateway) requireReadsAndDeletes() {
	t, ctx := g.t, g.t.Context()
	// A body above admission.SmallBodySize is reserved while it arrives.
	absentKeys := slices.Repeat([]string{strings.Repeat("k", 500)}, 100)
	for path, body := range map[string]any{
		"search": map[string]any{"vector": []int{0, 0}}, "count": struct{}{}, "get": map[string]any{"keys": absentKeys}, "delete": map[string]any{"keys": absentKeys},
	} {
		g.postJSON("/items/"+path, string(encodeJSON(t, body)), http.StatusOK)
	}
	_, err := g.client.Search(ctx, &veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}})
	require.NoError(t, err)
	_, err = g.client.Count(ctx, &veclogv1.CountRequest{Collection: "items"})
	require.NoError(t, err)
	_, err = g.client.Get(ctx, &veclogv1.GetRequest{Collection: "items", Keys: absentKeys})
	require.NoError(t, err)
	deletion := &veclogv1.DeleteRequest{Collection: "items", Keys: absentKeys}
	_, err = g.client.Delete(ctx, deletion)
	require.NoError(t, err)
	stream := g.openWriteStream(&veclogv1.StreamedWrite{DeleteRequest: encodeProtobuf(t, deletion)})
	frame, err := stream.Recv()
	require.NoError(t, err)
	require.Nil(t, frame.Results[0].Error)
	require.NoError(t, stream.CloseSend())
}

func encodeJSON(t testing.TB, value any) []byte {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	return data
}

func encodeProtobuf(t testing.TB, message proto.Message) []byte {
	data, err := proto.Marshal(message)
	require.NoError(t, err)
	return data
}

func TestInsertsThatWaitForTheLogRefuseOnlyInserts(t *testing.T) {
	for _, transport := range []string{"http", "grpc", "stream"} {
		for _, rowCount := range []int{4, 600} {
			t.Run(fmt.Sprint(transport, "/", rowCount), func(t *testing.T) {
				gateway := startGateway(t, smallLimit)
				released := make(chan struct{})
				var waitingCount, refusedCount atomic.Int64
				gateway.setFaults(fakeFaults{beforeAppend: func(firstKey string) {
					if firstKey == "held" {
						waitingCount.Add(1)
						<-released
					}
				}})
				sendInsert := gateway.prepareInsert(transport, "held", rowCount)
				var inserts sync.WaitGroup
				defer inserts.Wait()
				release := sync.OnceFunc(func() { close(released) })
				defer release()
				for sentCount := int64(1); refusedCount.Load() == 0; sentCount++ {
					inserts.Go(func() {
						if code := sendInsert(); code != codes.OK {
							assert.Equal(t, codes.ResourceExhausted, code)
							refusedCount.Add(1)
						}
					})
					require.Eventually(t, func() bool { return waitingCount.Load()+refusedCount.Load() == sentCount }, time.Minute, time.Millisecond)
				}
				require.Positive(t, waitingCount.Load())
				gateway.requireReadsAndDeletes()
				release()
				gateway.waitUntilReleased("Insert")
			})
		}
	}
}

// prepareInsert returns a function that inserts rowCount versions of key, of 16 KB each.
func (g *testGateway) prepareInsert(transport, key string, rowCount int) func() codes.Code {
	t, fields := g.t, map[string]any{"text": strings.Repeat("x", 16_000)}
	object, err := structpb.NewStruct(fields)
	require.NoError(t, err)
	request := &veclogv1.InsertRequest{Collection: "items", Rows: slices.Repeat([]*veclogv1.Row{{Key: key, Vector: []float32{1, 2}, Attributes: object}}, rowCount)}
	switch transport {
	case "http":
		body := encodeJSON(t, map[string]any{"rows": slices.Repeat([]any{map[string]any{"key": key, "vector": []int{1, 2}, "attributes": fields}}, rowCount)})
		return func() codes.Code {
			if result := g.sendHTTP(http.MethodPost, "/items/insert", bytes.NewReader(body)); result.status != http.StatusOK {
				assert.Equal(t, http.StatusTooManyRequests, result.status)
				return codes.ResourceExhausted
			}
			return codes.OK
		}
	case "grpc":
		return func() codes.Code {
			_, err := g.client.Insert(t.Context(), request)
			return status.Code(err)
		}
	default:
		return func() codes.Code {
			stream := g.openWriteStream(&veclogv1.StreamedWrite{InsertRequest: encodeProtobuf(t, request)})
			frame, err := stream.Recv()
			if assert.NoError(t, stream.CloseSend()); err != nil {
				return status.Code(err)
			}
			return codes.Code(frame.Results[0].Code)
		}
	}
}

func TestLargeInsertIsAdmittedBesideSmallOnes(t *testing.T) {
	gateway := startGateway(t, smallLimit)
	gateway.setFaults(holdKey("held", t.Context().Done()))
	gateway.openWriteStream(&veclogv1.StreamedWrite{InsertRequest: encodeProtobuf(t, &veclogv1.InsertRequest{
		Collection: "items", Rows: []*veclogv1.Row{{Key: "held", Vector: []float32{1, 2}}},
	})})
	require.Eventually(t, func() bool { return gateway.GetUsedBytes("Insert") > 0 }, time.Minute, time.Millisecond)
	for _, transport := range []string{"http", "grpc", "stream"} {
		require.Equal(t, codes.OK, gateway.prepareInsert(transport, "large", 600)(), transport)
	}
}

func TestResponseMemoryDoesNotDependOnTheShapeOfAttributes(t *testing.T) {
	// As Structs, these rows take over 50 times their stored size.
	const rowCount, maxStoredRowSize = 100, 10_100
	for name, value := range map[string]any{"list": slices.Repeat([]any{""}, 10_000), "nested": slices.Repeat([]any{map[string]any{"": false}}, 2500)} {
		t.Run(name, func(t *testing.T) {
			gateway := startGateway(t, defaultMaxInFlightBytes)
			request := gateway.insertRowsWithAttribute(rowCount, value)
			for transport, isGRPC := range map[string]bool{"http": false, "grpc": true} {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				response := gateway.startRead(t.Context(), isGRPC, "Get", request)
				size, err := io.Copy(io.Discard, response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				runtime.ReadMemStats(&after)
				require.Greater(t, size, int64(2*rowCount*maxStoredRowSize))
				require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(15*rowCount*maxStoredRowSize), transport)
			}
		})
	}
}

func TestLargeGRPCResponseArrivesWhole(t *testing.T) {
	gateway := startGateway(t, smallLimit)
	text := strings.Repeat("x", 16_000)
	request := gateway.insertRowsWithAttribute(300, text)
	for _, options := range [][]grpc.CallOption{nil, {grpc.UseCompressor(gzip.Name)}} {
		for _, keyCount := range []int{1, 2, 5, 300} {
			response, err := gateway.client.Get(t.Context(), &veclogv1.GetRequest{Collection: "items", Keys: request.Keys[:keyCount]}, options...)
			require.NoError(t, err)
			require.Zero(t, gateway.GetUsedBytes("Get"), "the client's next call finds the memory free")
			require.Len(t, response.Rows, keyCount)
			for index, row := range response.Rows {
				require.Equal(t, request.Keys[index], row.Key)
				require.Equal(t, text, row.Attributes.Fields["value"].GetStringValue())
			}
		}
	}
}
