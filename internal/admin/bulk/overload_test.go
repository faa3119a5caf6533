package bulk

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
)

// overloadedGateway refuses the first writes. Its link is so slow that only one attempt fits into a call's timeout.
type overloadedGateway struct {
	veclogv1.UnimplementedVeclogServer
	lastSequence, writeCount atomic.Uint64
	// losesResponse gives the next attempt an unknown outcome.
	losesResponse atomic.Bool
}

const refusedWriteCount = 3

func (g *overloadedGateway) Insert(ctx context.Context, request *veclogv1.InsertRequest) (*veclogv1.WriteResponse, error) {
	if g.losesResponse.Swap(false) {
		return nil, status.Error(codes.Unavailable, "the connection is closed")
	}
	if sequence := request.Producer.Sequence; g.lastSequence.Swap(sequence) == sequence {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if g.writeCount.Add(1) > refusedWriteCount {
		return &veclogv1.WriteResponse{}, nil
	}
	refusal, err := status.New(codes.ResourceExhausted, "the backlog is full").WithDetails(&veclogv1.ErrorDetail{Retryable: true, RefusedRows: []uint32{0}})
	if err != nil {
		return nil, err
	}
	return nil, refusal.Err()
}

func (*overloadedGateway) GetWriteTicket(context.Context, *veclogv1.GetWriteTicketRequest) (*veclogv1.GetWriteTicketResponse, error) {
	return &veclogv1.GetWriteTicketResponse{}, nil
}

func (*overloadedGateway) RecordImport(context.Context, *veclogv1.RecordImportRequest) (*veclogv1.RecordImportResponse, error) {
	return &veclogv1.RecordImportResponse{IsStored: true}, nil
}

func (*overloadedGateway) Count(context.Context, *veclogv1.CountRequest) (*veclogv1.CountResponse, error) {
	return &veclogv1.CountResponse{}, nil
}

func (*overloadedGateway) CloseProducer(context.Context, *veclogv1.CloseProducerRequest) (*veclogv1.CloseProducerResponse, error) {
	return &veclogv1.CloseProducerResponse{}, nil
}

func TestImportOutlastsAnOverloadOnASlowLink(t *testing.T) {
	requireImportDuringOverload(t, false, 0)
}

func TestRowWithALostResponseIsNotResentAsANewWrite(t *testing.T) {
	t.Parallel()
	requireImportDuringOverload(t, true, 5*time.Second)
}

func requireImportDuringOverload(t *testing.T, losesResponse bool, timeout time.Duration) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, gateway := grpc.NewServer(), &overloadedGateway{}
	gateway.losesResponse.Store(losesResponse)
	veclogv1.RegisterVeclogServer(server, gateway)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	target, err := client.New(client.Config{Addresses: []string{listener.Addr().String()}, Timeout: timeout})
	require.NoError(t, err)
	defer target.Close()

	path, collection := t.TempDir()+"/rows.jsonl", testCollection
	collection.ID = "0000000000000001"
	writeFile(t, path, formatLine("a", 1))
	options := ImportOptions{CheckpointDirectory: t.TempDir(), ReportProgress: func(Progress) {}, ReportRetry: func(error) {}}
	result, err := Import(t.Context(), target, collection, []string{path}, options)
	if losesResponse {
		require.ErrorIs(t, err, ErrOverloadAfterInterruption)
		require.EqualValues(t, 1, gateway.writeCount.Load())
		return
	}
	require.NoError(t, err)
	require.EqualValues(t, 1, result.WrittenRowCount)
	require.EqualValues(t, refusedWriteCount+1, gateway.writeCount.Load())
}

// countPendingBatches imports full batches over a link that they share, and returns the most that were in flight at once.
func countPendingBatches(t *testing.T, batchDuration time.Duration) (maxPendingCount int64) {
	const batchCount, batchRowCount = 8, 512
	var pendingCount atomic.Int64
	var mutex sync.Mutex
	line := `{"key": %d, "vector": [1], "text": "` + strings.Repeat("x", maxBatchSize/batchRowCount) + "\"}\n"
	var content strings.Builder
	for index := range batchCount * batchRowCount {
		fmt.Fprintf(&content, line, index)
	}
	_, err := importLines(t, content.String(), 0, func([]client.Row) *client.Error {
		pendingCount.Add(1)
		defer pendingCount.Add(-1)
		// The clock advances only once the import has sent all that it will.
		time.Sleep(time.Millisecond)
		sharerCount := pendingCount.Load()
		mutex.Lock()
		maxPendingCount = max(maxPendingCount, sharerCount)
		mutex.Unlock()
		if duration := time.Duration(sharerCount) * batchDuration; duration < client.DefaultTimeout {
			time.Sleep(duration)
			return nil
		}
		time.Sleep(client.DefaultTimeout)
		return &client.Error{Code: codes.DeadlineExceeded}
	})
	require.NoError(t, err)
	return maxPendingCount
}

func TestImportSendsNoMoreThanItsLinkCarriesWithinTheTimeout(t *testing.T) {
	require.EqualValues(t, 1, countPendingBatches(t, 8400*time.Millisecond), "at 4 Mbit/s")
	require.EqualValues(t, maxPendingBatchCount, countPendingBatches(t, 34*time.Millisecond), "at 1 Gbit/s")
}

// refusingReader refuses every other read.
type refusingReader struct {
	*memoryTarget
	readCount atomic.Int64
}

func (r *refusingReader) refuseRead() error {
	if r.readCount.Add(1)%2 == 1 {
		return &client.Error{Code: codes.ResourceExhausted, Retryable: true}
	}
	return nil
}

func (r *refusingReader) Count(context.Context, string, ...client.ReadOption) (client.CountResult, error) {
	return client.CountResult{RowCount: 1}, r.refuseRead()
}

func (r *refusingReader) Get(context.Context, string, []string, ...client.ReadOption) (client.GetResult, error) {
	return client.GetResult{}, r.refuseRead()
}

func (r *refusingReader) Scan(context.Context, string, client.ScanQuery, ...client.ReadOption) (client.ScanResult, error) {
	return client.ScanResult{}, r.refuseRead()
}

func TestImportOutlastsRefusedReads(t *testing.T) {
	path, target := t.TempDir()+"/month=1/rows.jsonl", &refusingReader{memoryTarget: &memoryTarget{}}
	writeFile(t, path, `{"vector": [1]}`)
	_, err := Import(t.Context(), target, testCollection, []string{path}, ImportOptions{ReportNotice: func(string) {}, ReportProgress: func(Progress) {}, ReportRetry: func(error) {}})
	require.NoError(t, err)
	require.Equal(t, 1, target.writeCount)
}
