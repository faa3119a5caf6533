package gateway

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// insertRowsWithAttribute returns a request for all the rows that it inserted.
func (g *testGateway) insertRowsWithAttribute(rowCount int, value any) *veclogv1.GetRequest {
	object, err := structpb.NewStruct(map[string]any{"value": value})
	require.NoError(g.t, err)
	insert, get := buildInsertRequest(rowCount), &veclogv1.GetRequest{Collection: "items"}
	for _, row := range insert.Rows {
		row.Attributes, get.Keys = object, append(get.Keys, row.Key)
	}
	_, err = g.service.Insert(g.t.Context(), insert)
	require.NoError(g.t, err)
	return get
}

// startUnreadGRPCCall and startUnreadHTTPCall return once the response has begun to arrive.
func startUnreadGRPCCall(g *testGateway, request *veclogv1.GetRequest) io.Closer {
	connection, err := grpc.NewClient(g.connection.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(g.t, err)
	stream, err := connection.NewStream(g.t.Context(), &grpc.StreamDesc{}, veclogv1.Veclog_Get_FullMethodName)
	require.NoError(g.t, err)
	require.NoError(g.t, stream.SendMsg(request))
	_, err = stream.Header()
	require.NoError(g.t, err)
	return connection
}

func startUnreadHTTPCall(g *testGateway, request *veclogv1.GetRequest) io.Closer {
	connection, err := net.Dial("tcp", strings.TrimPrefix(g.baseURL, "http://"))
	require.NoError(g.t, err)
	require.NoError(g.t, connection.(*net.TCPConn).SetReadBuffer(64<<10))
	body, err := json.Marshal(map[string]any{"keys": request.Keys})
	require.NoError(g.t, err)
	_, err = fmt.Fprintf(connection, "POST /v1/collections/items/get HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	require.NoError(g.t, err)
	_, err = connection.Read(make([]byte, 1))
	require.NoError(g.t, err)
	return connection
}

func TestUnreadResponseCountsUntilItsConnectionCloses(t *testing.T) {
	for name, startUnreadCall := range map[string]func(*testGateway, *veclogv1.GetRequest) io.Closer{"grpc": startUnreadGRPCCall, "http": startUnreadHTTPCall} {
		t.Run(name, func(t *testing.T) {
			gateway := startGateway(t, 20<<20)
			request := gateway.insertRowsWithAttribute(1000, strings.Repeat("x", 16_000))
			isServed := func() bool {
				_, err := gateway.client.Get(t.Context(), request)
				return err == nil
			}
			connection := startUnreadCall(gateway, request)
			defer connection.Close()
			_, err := gateway.client.Get(t.Context(), request)
			require.Equal(t, codes.ResourceExhausted, status.Code(err))
			gateway.postJSON("/items/search", `{"vector": [0, 0]}`, http.StatusOK)

			require.NoError(t, connection.Close())
			require.Eventually(t, isServed, time.Minute, 50*time.Millisecond)
		})
	}
}

func TestDecodedAttributeValuesCountAsReadBytes(t *testing.T) {
	gateway := startGateway(t, 4<<20)
	// The rows take 100 KB as stored, and 10 MB once decoded.
	list := make([]any, 10_000)
	for index := range list {
		list[index] = ""
	}
	request := gateway.insertRowsWithAttribute(10, list)
	_, err := gateway.client.Get(t.Context(), request)
	require.NoError(t, err, "a lone read may exceed the limit")

	require.NoError(t, gateway.service.limiters.read.acquire(1, 0))
	_, err = gateway.client.Get(t.Context(), request)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
}
