package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
)

// sendRaw returns once the response's headers have arrived. It uses a new connection with small buffers, which the
// end of ctx closes.
func (g *testGateway) sendRaw(ctx context.Context, isGRPC bool, method string, body io.Reader, size int64) (*http.Response, error) {
	transport := &http.Transport{HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!isGRPC)
	transport.Protocols.SetUnencryptedHTTP2(isGRPC)
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		return connection, connection.(*net.TCPConn).SetReadBuffer(256 << 10)
	}
	url := g.baseURL + "/v1/collections/items/" + strings.ToLower(method)
	if isGRPC {
		url = "http://" + g.connection.Target() + "/veclog.v1.Veclog/" + method
		body, size = io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32([]byte{0}, uint32(size))), body), size+5
	}
	request, err := http.NewRequestWithContext(context.WithoutCancel(ctx), http.MethodPost, url, body)
	if err != nil {
		return nil, err
	}
	request.ContentLength = size
	request.Header.Set("Content-Type", "application/grpc")
	return transport.RoundTrip(request)
}

func (g *testGateway) startRead(ctx context.Context, isGRPC bool, method string, request proto.Message) *http.Response {
	body := encodeProtobuf(g.t, request)
	if !isGRPC {
		pathless := proto.Clone(request).ProtoReflect()
		pathless.Clear(pathless.Descriptor().Fields().ByName("collection"))
		var err error
		body, err = protojson.MarshalOptions{UseProtoNames: true}.Marshal(pathless.Interface())
		require.NoError(g.t, err)
	}
	response, err := g.sendRaw(ctx, isGRPC, method, bytes.NewReader(body), int64(len(body)))
	require.NoError(g.t, err)
	require.Equal(g.t, http.StatusOK, response.StatusCode)
	return response
}

// requireTimeout reads the rest of a response, which must show that its call has failed.
func requireTimeout(t testing.TB, response *http.Response) {
	defer response.Body.Close()
	_, err := io.Copy(io.Discard, response.Body)
	switch {
	case response.ProtoMajor == 2:
		require.Equal(t, strconv.Itoa(int(codes.DeadlineExceeded)), response.Header.Get("Grpc-Status")+response.Trailer.Get("Grpc-Status"))
	case response.StatusCode == http.StatusOK:
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	default:
		require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
	}
}

type stalledCall struct {
	isGRPC bool
	method string
}

var stalledCalls = map[string]stalledCall{
	"half-sent HTTP insert": {false, "Insert"}, "half-sent gRPC insert": {true, "Insert"}, "half-sent stream frame": {true, "WriteStream"},
	"half-sent HTTP count": {false, "Count"}, "half-sent gRPC delete": {true, "Delete"},
	"unread HTTP get": {false, "Get"}, "unread gRPC get": {true, "Get"}, "unread HTTP search": {false, "Search"}, "unread gRPC search": {true, "Search"},
}

// start stalls the call until ctx ends. Its result resumes the call and checks that it has timed out.
func (c stalledCall) start(ctx context.Context, g *testGateway) (requireTimedOut func()) {
	if c.method == "Get" || c.method == "Search" {
		var request proto.Message = g.insertRowsWithAttribute(1000, strings.Repeat("x", 16_000))
		if c.method == "Search" {
			request = &veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, TopK: proto.Uint32(1000)}
		}
		response := g.startRead(ctx, c.isGRPC, c.method, request) //nolint:bodyclose // The end of ctx closes the connection.
		return func() { requireTimeout(g.t, response) }
	}
	endless, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	responses := make(chan *http.Response, 1)
	go func() {
		response, _ := g.sendRaw(ctx, c.isGRPC, c.method, io.MultiReader(bytes.NewReader(make([]byte, 2*smallLimit)), endless), 60<<20) //nolint:bodyclose // As above.
		responses <- response
	}()
	return func() {
		response := <-responses
		require.NotNil(g.t, response)
		// Closing the response waits for the request body.
		time.AfterFunc(time.Second, func() { writer.CloseWithError(io.ErrClosedPipe) })
		requireTimeout(g.t, response)
	}
}

func TestStalledTransferRefusesNoOtherCallAndEndsWithItsConnection(t *testing.T) {
	for name, call := range stalledCalls {
		t.Run(name, func(t *testing.T) {
			gateway := startGateway(t, smallLimit)
			ctx, disconnect := context.WithCancel(t.Context())
			defer disconnect()
			call.start(ctx, gateway)
			gateway.waitUntilOverLimit(call.method)
			gateway.requireReadsAndDeletes()
			for _, transport := range []string{"http", "grpc", "stream"} {
				require.Equal(t, codes.OK, gateway.prepareInsert(transport, "small", 10)(), transport)
			}
			require.Greater(t, gateway.GetUsedBytes(call.method), int64(smallLimit))
			disconnect()
			gateway.waitUntilReleased(call.method)
		})
	}
}

func TestUnreadResponsesFillThePoolAndThenCauseRetryableRefusals(t *testing.T) {
	// The socket buffers cannot hold such a response, and several fit within the limit.
	const limit, rowCount, rowSize = 64 << 20, 600, 16_000
	for name, call := range stalledCalls {
		if call.method != "Get" && call.method != "Search" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			gateway := startGateway(t, limit)
			get := gateway.insertRowsWithAttribute(rowCount, strings.Repeat("x", rowSize))
			var request, response proto.Message = get, &veclogv1.GetResponse{}
			var httpBody any = map[string]any{"keys": get.Keys}
			if call.method == "Search" {
				request, response = &veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, TopK: proto.Uint32(rowCount)}, &veclogv1.SearchResponse{}
				httpBody = map[string]any{"vector": []int{0, 0}, "top_k": rowCount}
			}
			readRows := func() error {
				return gateway.connection.Invoke(t.Context(), "/veclog.v1.Veclog/"+call.method, request, response)
			}
			ctx, disconnect := context.WithCancel(t.Context())
			defer disconnect()
			err := readRows()
			for unreadCount := 1; err == nil; unreadCount++ {
				require.LessOrEqual(t, unreadCount*rowCount*rowSize, limit+rowCount*rowSize, "one response may exceed the limit")
				gateway.startRead(ctx, call.isGRPC, call.method, request) //nolint:bodyclose // The end of ctx closes the connection.
				require.GreaterOrEqual(t, gateway.GetUsedBytes(call.method), int64(unreadCount*rowCount*rowSize))
				err = readRows()
			}
			require.True(t, requireErrorDetail(t, err, codes.ResourceExhausted).Retryable)
			require.Len(t, status.Convert(err).Details(), 2, "a retryable refusal has ErrorDetail and RetryInfo")
			refusal := gateway.sendHTTP(http.MethodPost, "/items/"+strings.ToLower(call.method), bytes.NewReader(encodeJSON(t, httpBody)))
			require.Equal(t, http.StatusTooManyRequests, refusal.status)
			require.NotEmpty(t, refusal.header.Get("Retry-After"))
			require.Equal(t, true, refusal.fields["retryable"])
			gateway.requireReadsAndDeletes()

			disconnect()
			gateway.waitUntilReleased(call.method)
			require.NoError(t, readRows())
		})
	}
}

func TestRowsAboveTheirEstimateCannotOverfillThePool(t *testing.T) {
	gateway := startGateway(t, smallLimit)
	stalledCalls["unread gRPC search"].start(t.Context(), gateway)
	request := &veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, TopK: proto.Uint32(1000)}
	_, err := gateway.client.Search(t.Context(), request)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	gateway.requireReadsAndDeletes()

	gateway.setFaults(fakeFaults{interceptCall: func(context.Context, string, any) error {
		return status.Error(codes.InvalidArgument, "the search has run")
	}})
	_, err = gateway.client.Search(t.Context(), request)
	require.Equal(t, codes.ResourceExhausted, status.Code(err), err)
}

func TestStalledTransferTimesOut(t *testing.T) {
	for name, call := range stalledCalls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// On a starved machine, the call can time out before its memory is observed. It is then repeated.
			for idleTimeout, wasOverLimit := 2*time.Second, false; !wasOverLimit; idleTimeout *= 2 {
				require.Less(t, idleTimeout, time.Minute, "no call has exceeded the limit")
				gateway := startGatewayWithTimeouts(t, smallLimit, transfer.Timeouts{Idle: idleTimeout, Total: time.Hour})
				requireTimedOut := call.start(t.Context(), gateway)
				ctx, cancel := context.WithTimeout(t.Context(), idleTimeout)
				wasOverLimit = wait.PollUntil(ctx, time.Millisecond, func() bool { return gateway.GetUsedBytes(call.method) > smallLimit }) == nil
				if cancel(); wasOverLimit {
					gateway.waitUntilReleased(call.method)
					requireTimedOut()
				}
			}
		})
	}
}

// slowReader pauses before each stepSize bytes.
type slowReader struct {
	io.Reader
	stepSize, readSize int
}

func (r *slowReader) Read(buffer []byte) (int, error) {
	if r.readSize%r.stepSize == 0 {
		time.Sleep(100 * time.Millisecond)
	}
	byteCount, err := r.Reader.Read(buffer[:min(len(buffer), r.stepSize-r.readSize%r.stepSize)])
	r.readSize += byteCount
	return byteCount, err
}

func TestSlowTransferHasOnlyTheTotalTimeout(t *testing.T) {
	const stepCount, idleTimeout = 40, 3 * time.Second
	for transport, isGRPC := range map[string]bool{"http": false, "grpc": true} {
		for _, totalTimeout := range []time.Duration{time.Hour, time.Second} {
			t.Run(transport+"/"+totalTimeout.String(), func(t *testing.T) {
				t.Parallel()
				gateway := startGatewayWithTimeouts(t, smallLimit, transfer.Timeouts{Idle: idleTimeout, Total: totalTimeout})
				keys := slices.Repeat([]string{strings.Repeat("k", 500)}, 10_000)
				body := encodeJSON(t, map[string]any{"keys": keys})
				if isGRPC {
					body = encodeProtobuf(t, &veclogv1.DeleteRequest{Collection: "items", Keys: keys})
				}
				response, err := gateway.sendRaw(t.Context(), isGRPC, "Delete", &slowReader{Reader: bytes.NewReader(body), stepSize: len(body) / stepCount}, int64(len(body)))
				require.NoError(t, err)
				if totalTimeout < idleTimeout {
					requireTimeout(t, response)
					require.Empty(t, gateway.getHeaders())
					return
				}
				require.NoError(t, response.Body.Close())
				require.Len(t, gateway.getHeaders(), 1)
			})
		}
	}
}

func TestIdleWriteStreamAndSlowCallOutliveTheTransferTimeouts(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	gateway := startGatewayWithTimeouts(t, smallLimit, transfer.Timeouts{Idle: timeout, Total: timeout})
	stream := gateway.openWriteStream()
	gateway.setFaults(fakeFaults{interceptCall: func(ctx context.Context, _ string, _ any) error { return wait.Sleep(ctx, 2*timeout) }})
	gateway.postJSON("/items/count", "", http.StatusOK)
	_, err := gateway.client.Count(t.Context(), &veclogv1.CountRequest{Collection: "items"})
	require.NoError(t, err)
	require.NoError(t, stream.Send(&veclogv1.WriteStreamRequest{Writes: []*veclogv1.StreamedWrite{{DeleteRequest: encodeDelete(t, "items", "a")}}}))
	frame, err := stream.Recv()
	require.NoError(t, err)
	require.Nil(t, frame.Results[0].Error)
}

func TestStreamWithUnreadResponsesTimesOut(t *testing.T) {
	t.Parallel()
	gateway := startGatewayWithTimeouts(t, smallLimit, transfer.Timeouts{Idle: 2 * time.Second, Total: time.Hour})
	stream := gateway.openWriteStream()
	// Each of these invalid writes has a result. Send blocks once the unread results have stopped the stream.
	frame := &veclogv1.WriteStreamRequest{Writes: slices.Repeat([]*veclogv1.StreamedWrite{{Id: 1}}, 10_000)}
	var sentCount atomic.Int64
	go func() {
		for stream.Send(frame) == nil {
			sentCount.Add(1)
		}
	}()
	// The gateway holds the frame that waits for the results, until it ends the stream.
	require.Eventually(t, func() bool {
		previousCount := sentCount.Load()
		time.Sleep(time.Second)
		return sentCount.Load() == previousCount && previousCount > 0 && gateway.GetUsedBytes("WriteStream") == 0
	}, time.Minute, time.Millisecond)
	var err error
	for err == nil {
		_, err = stream.Recv()
	}
	require.Equal(t, codes.DeadlineExceeded, status.Code(err), err)
}
