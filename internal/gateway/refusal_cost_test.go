package gateway

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// overloadedGateway has a closed insert gate, and serves in-memory connections. It runs in a synctest bubble, where
// computation takes no time, so the gate stays closed on a machine of any speed.
type overloadedGateway struct {
	t            *testing.T
	grpcClient   veclogv1.VeclogClient
	httpClient   *http.Client
	healthClient grpc_health_v1.HealthClient
	retryDelay   time.Duration
	// receivedBytes counts what the gateway has read from all connections.
	receivedBytes atomic.Int64
}

type countingListener struct {
	net.Listener
	readBytes *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return countingConnection{connection, l.readBytes}, err
}

type countingConnection struct {
	net.Conn
	readBytes *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.readBytes.Add(int64(byteCount))
	return byteCount, err
}

func startOverloadedGateway(t *testing.T) *overloadedGateway {
	api := newTestService(newFakeCluster(), defaultMaxInFlightBytes)
	createTestCollection(t, api)
	_, err := api.serveCall(t.Context(), "Insert", buildInsertRequest(1))
	require.NoError(t, err)
	gateway, gate := &overloadedGateway{t: t}, &api.Collections.FindCached("items").InsertGate

	// One insert times out in the log, and later ones fill the queue.
	const insertSize = 1 << 20
	shards := slices.Values([]uint32{0})
	var permit admission.Permit
	for range 32 {
		permit, err = gate.Admit(time.Now(), insertSize, shards, nil)
		require.NoError(t, err)
	}
	time.Sleep(900 * time.Millisecond)
	gate.Release(permit, time.Now(), false)
	for count := 0; err == nil && count < 1000; count++ {
		_, err = gate.Admit(time.Now(), insertSize, shards, nil)
	}
	require.Error(t, gate.CheckOpen(time.Now()))
	gateway.retryDelay = apierror.Convert(err).RetryDelay
	require.Positive(t, gateway.retryDelay)

	servers, err := newPublicServers(api.Service, nil, security.Policy{}, transfer.DefaultTimeouts)
	require.NoError(t, err)
	grpcListener, httpListener := bufconn.Listen(4096), bufconn.Listen(4096)
	var serving sync.WaitGroup
	serving.Go(func() {
		assert.NoError(t, servers.serve(t.Context(), countingListener{grpcListener, &gateway.receivedBytes}, countingListener{httpListener, &gateway.receivedBytes}))
	})
	t.Cleanup(serving.Wait)
	connection, err := grpc.NewClient("passthrough:///localhost", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return grpcListener.DialContext(ctx) }))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	gateway.grpcClient, gateway.healthClient = veclogv1.NewVeclogClient(connection), grpc_health_v1.NewHealthClient(connection)
	gateway.httpClient = &http.Client{Transport: &http.Transport{
		ExpectContinueTimeout: time.Minute,
		DialContext:           func(ctx context.Context, _, _ string) (net.Conn, error) { return httpListener.DialContext(ctx) },
	}}
	t.Cleanup(gateway.httpClient.CloseIdleConnections)
	return gateway
}

func (g *overloadedGateway) postInsert(body []byte, expectations ...string) (httpStatus int) {
	request, err := http.NewRequestWithContext(g.t.Context(), http.MethodPost, "http://localhost/v1/collections/items/insert", bytes.NewReader(body))
	require.NoError(g.t, err)
	request.Header["Expect"] = expectations
	response, err := g.httpClient.Do(request)
	require.NoError(g.t, err)
	require.NoError(g.t, response.Body.Close())
	return response.StatusCode
}

// The test accepts any limit: a delayed refusal, or one that precedes the body.
func TestCallerThatIgnoresTheRetryDelayCostsAGatewayFewBodies(t *testing.T) {
	const maxAttemptCount, maxBodyCount = 200, 20
	rows := slices.Repeat([]*veclogv1.Row{{Key: strings.Repeat("k", 250), Vector: []float32{1, 2}}}, 100)
	jsonBody, err := protojson.Marshal(&veclogv1.InsertRequest{Rows: rows})
	require.NoError(t, err)
	for _, transport := range []string{"grpc", "http"} {
		t.Run(transport, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateway := startOverloadedGateway(t)
				retryTime := time.Now().Add(gateway.retryDelay)
				for count := 0; count < maxAttemptCount && time.Now().Before(retryTime); count++ {
					if transport == "http" {
						require.Equal(t, http.StatusTooManyRequests, gateway.postInsert(jsonBody))
					} else {
						_, err := gateway.grpcClient.Insert(t.Context(), &veclogv1.InsertRequest{Collection: "items", Rows: rows})
						require.Equal(t, codes.ResourceExhausted, status.Code(err))
					}
				}
				require.Less(t, gateway.receivedBytes.Load(), int64(maxBodyCount*len(jsonBody)), "bytes received from one caller within one retry delay")
			})
		})
	}
}

// Only decoding can detect that a request is malformed, so a refusal of one shows that it was not decoded.
func TestOverloadedGatewayRefusesAnHTTPInsertBeforeDecodingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := startOverloadedGateway(t)
		request := buildInsertRequest(2)
		request.Rows[1].ProtoReflect().SetUnknown([]byte{0xff})
		_, err := gateway.grpcClient.Insert(t.Context(), request)
		require.Equal(t, codes.ResourceExhausted, status.Code(err))

		require.Equal(t, http.StatusTooManyRequests, gateway.postInsert([]byte(`{"rows": [{"key": "a", "vector": [1, 2]}]}`)))
		httpStatus := gateway.postInsert([]byte(`{"rows": [{"key": "a", "vector": [1, 2]}, {"key": "b", "vector": [1, x]}]}`))
		require.Equal(t, http.StatusTooManyRequests, httpStatus)
	})
}

func TestWaitingInsertsSendOneWindowAndDelayNoOtherCallOfTheirConnection(t *testing.T) {
	// Their bodies would fill the window of the connection several times.
	const insertCount, rowCount = 300, 1000
	synctest.Test(t, func(t *testing.T) {
		gateway, ctx := startOverloadedGateway(t), t.Context()
		_, err := gateway.grpcClient.CreateCollection(ctx, &veclogv1.CreateCollectionRequest{Name: "other", Dimension: 2, Metric: "l2"})
		require.NoError(t, err)
		rows := slices.Repeat([]*veclogv1.Row{{Key: strings.Repeat("k", 250), Vector: []float32{1, 2}}}, rowCount)
		var inserts sync.WaitGroup
		defer inserts.Wait()
		for range insertCount {
			inserts.Go(func() {
				_, err := gateway.grpcClient.Insert(ctx, &veclogv1.InsertRequest{Collection: "items", Rows: rows})
				assert.Equal(t, codes.ResourceExhausted, status.Code(err))
			})
		}
		synctest.Wait()
		require.InEpsilon(t, insertCount*admission.UnreadBodySize, gateway.receivedBytes.Load(), 0.02)

		startTime := time.Now()
		_, err = gateway.healthClient.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		_, err = gateway.grpcClient.Search(ctx, &veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}})
		require.NoError(t, err)
		_, err = gateway.grpcClient.Insert(ctx, &veclogv1.InsertRequest{Collection: "other", Rows: rows})
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime))
	})
}

func TestRefusedHTTPInsertIsNotAskedForItsBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := startOverloadedGateway(t)
		require.Equal(t, http.StatusTooManyRequests, gateway.postInsert(make([]byte, 1<<20), "100-continue"))
		require.Less(t, gateway.receivedBytes.Load(), int64(1024))
	})
}

func TestGatewayDiscardsOnlyALimitedVolumeOfRefusedHTTPBodies(t *testing.T) {
	const insertCount, bodySize = 40, 16 << 20
	synctest.Test(t, func(t *testing.T) {
		gateway, body := startOverloadedGateway(t), make([]byte, bodySize)
		var inserts sync.WaitGroup
		for range insertCount {
			inserts.Go(func() { assert.Equal(t, http.StatusTooManyRequests, gateway.postInsert(body)) })
		}
		inserts.Wait()
		require.Greater(t, gateway.receivedBytes.Load(), int64(bodySize))
		require.Less(t, gateway.receivedBytes.Load(), int64(insertCount*bodySize/4))
	})
}
