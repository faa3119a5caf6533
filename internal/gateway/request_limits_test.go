package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
)

func TestPendingFlushesCauseNoOtherRefusal(t *testing.T) {
	const callCount = 8
	gateway := startGateway(t, callCount*admission.RequestOverheadBytes)
	gateway.insertRows(1)
	gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, nodeName string, _ any) error {
		if nodeName == "flush-0" {
			return errors.New("connection refused")
		}
		return nil
	}})
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	failures := make(chan error, 2*callCount)
	for range cap(failures) {
		calls.Go(func() {
			_, err := gateway.service.serveCall(ctx, "Flush", &veclogv1.FlushRequest{Collection: "items"})
			failures <- err
		})
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(<-failures))
	for name, method := range gateway.service.Methods {
		assert.Equal(t, name == "Flush", method.Pool == gateway.service.Methods["Flush"].Pool, name)
	}
	_, err := gateway.client.DescribeCollection(t.Context(), &veclogv1.DescribeCollectionRequest{Name: "items"})
	require.NoError(t, err)
	gateway.postJSON("", `{"name": "other", "dimension": 2, "metric": "l2"}`, http.StatusOK)
}

func TestFailingFlushBacksOff(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.insertRows(1)
	var attemptCount atomic.Int64
	gateway.setFaults(fakeFaults{interceptCall: func(context.Context, string, any) error {
		attemptCount.Add(1)
		return errors.New("connection refused")
	}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := gateway.service.serveCall(ctx, "Flush", &veclogv1.FlushRequest{Collection: "items"})
	require.Error(t, err)
	require.Less(t, attemptCount.Load(), int64(15))
}

func TestGetReservesWhatAllQueryNodesMayReturn(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	request := &veclogv1.GetRequest{Collection: "items"}
	for index := range 10_000 {
		request.Keys = append(request.Keys, fmt.Sprint(index))
	}
	var callCount atomic.Int64
	gateway.setFaults(fakeFaults{interceptCall: func(ctx context.Context, _ string, call any) error {
		get, isGet := call.(*querypb.GetRequest)
		if !isGet {
			return nil // A slow call causes a probe.
		}
		reservedSize := gateway.GetUsedBytes("Get")
		allowedRowSize := int(get.Selection.ReservedResponseSize) / len(get.Keys)
		if ctx.Err() == nil {
			callCount.Add(1)
			assert.LessOrEqual(t, int64(allowedRowSize*len(request.Keys)), 2*reservedSize)
		}
		if allowedRowSize < 16<<10 {
			return status.Error(codes.OutOfRange, "rows exceed reserved_response_size")
		}
		return nil
	}})
	_, err := gateway.service.serveCall(t.Context(), "Get", request)
	require.NoError(t, err)
	require.NotZero(t, callCount.Load())
}

func TestTimedOutResponseLeavesNoUncountedBytes(t *testing.T) {
	// clientWindowSize is what the client of sendRaw receives without reading.
	const clientWindowSize = 64 << 10
	gateway := startGatewayWithTimeouts(t, smallLimit, transfer.Timeouts{Idle: 2 * time.Second, Total: time.Hour})
	response := gateway.startRead(t.Context(), true, "Get", gateway.insertRowsWithAttribute(30, strings.Repeat("x", 16_000)))
	defer response.Body.Close()
	gateway.waitUntilReleased("Get")
	// A reset of the stream would be a correct end too.
	receivedSize, _ := io.Copy(io.Discard, response.Body)
	require.LessOrEqual(t, int(receivedSize)-clientWindowSize, transfer.MaxQueuedSize)
}
