package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func (g *testGateway) openWriteStream(writes ...*veclogv1.StreamedWrite) veclogv1.Veclog_WriteStreamClient {
	stream, err := g.client.WriteStream(g.t.Context())
	require.NoError(g.t, err)
	_, err = stream.Recv()
	require.NoError(g.t, err)
	// After io.EOF, Recv returns the cause.
	if err := stream.Send(&veclogv1.WriteStreamRequest{Writes: writes}); !errors.Is(err, io.EOF) {
		require.NoError(g.t, err)
	}
	return stream
}

func encodeDelete(t *testing.T, collection, key string) []byte {
	data, err := (&veclogv1.DeleteRequest{Collection: collection, Keys: []string{key}}).MarshalVT()
	require.NoError(t, err)
	return data
}

// holdKey delays the streamed writes of key until released is closed.
func holdKey(key string, released <-chan struct{}) fakeFaults {
	return fakeFaults{beforeStreamedAppend: func(firstKey string) {
		if firstKey == key {
			<-released
		}
	}}
}

func TestStreamedWritesAreIndependent(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.setFaults(holdKey("held", t.Context().Done()))
	_, err := gateway.CreateCollection(t.Context(), &metapb.Collection{Name: "uncached", Dimension: 2, ShardCount: 1}, nil)
	require.NoError(t, err)
	insert, err := buildInsertRequest(20).MarshalVT()
	require.NoError(t, err)
	stream := gateway.openWriteStream(
		&veclogv1.StreamedWrite{Id: 1, DeleteRequest: encodeDelete(t, "items", "held"), TimeoutMs: 100},
		&veclogv1.StreamedWrite{Id: 2, InsertRequest: []byte{0xff}},
		&veclogv1.StreamedWrite{Id: 3},
		&veclogv1.StreamedWrite{Id: 4, DeleteRequest: encodeDelete(t, "items", "")},
		&veclogv1.StreamedWrite{Id: 5, DeleteRequest: encodeDelete(t, "uncached", "a")},
		&veclogv1.StreamedWrite{Id: 6, DeleteRequest: encodeDelete(t, "missing", "a")},
		&veclogv1.StreamedWrite{Id: 7, InsertRequest: insert},
	)
	require.NoError(t, stream.CloseSend())
	actual := map[uint64]codes.Code{}
	frame, err := stream.Recv()
	for ; err == nil; frame, err = stream.Recv() {
		for _, result := range frame.Results {
			require.NotContains(t, actual, result.Id)
			require.Equal(t, result.Id == 1, len(result.Error.GetUnknownRows()) == 1)
			actual[result.Id] = codes.Code(result.Code)
		}
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, map[uint64]codes.Code{
		1: codes.Unavailable, 2: codes.InvalidArgument, 3: codes.InvalidArgument, 4: codes.InvalidArgument, 5: codes.OK, 6: codes.NotFound, 7: codes.OK,
	}, actual)
	require.Zero(t, gateway.GetUsedBytes("Insert"))
	require.Zero(t, gateway.GetUsedBytes("Delete"))
	_, err = gateway.client.Delete(t.Context(), &veclogv1.DeleteRequest{Collection: "items", Keys: []string{"absent"}})
	require.NoError(t, err)
	headers := gateway.getHeaders()
	require.Equal(t, headers[len(headers)-1].Sequence, headers[len(headers)-1].LowestPendingSequence, "no earlier write is pending")
	gateway.requireAllRows(20)
}

func TestShutdownDrainsWriteStream(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	started, released := make(chan struct{}), make(chan struct{})
	gateway.setFaults(fakeFaults{beforeStreamedAppend: func(string) {
		close(started)
		<-released
	}})
	stream := gateway.openWriteStream(&veclogv1.StreamedWrite{DeleteRequest: encodeDelete(t, "items", "a")})
	<-started
	var shutdown sync.WaitGroup
	shutdown.Go(gateway.stop)
	defer shutdown.Wait()
	frame, err := stream.Recv()
	require.NoError(t, err)
	require.True(t, frame.IsDraining)

	close(released)
	frame, err = stream.Recv()
	require.NoError(t, err)
	require.NotNil(t, frame.Results[0].Response)
	_, err = stream.Recv()
	require.Contains(t, requireErrorDetail(t, err, codes.Unavailable).Message, "shutting down")
}

func TestShutdownDoesNotWaitForTheWritesOfACanceledStream(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	started, released, stopped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	defer close(released)
	gateway.setFaults(fakeFaults{beforeStreamedAppend: func(string) {
		close(started)
		<-released
	}})
	gateway.openWriteStream(&veclogv1.StreamedWrite{DeleteRequest: encodeDelete(t, "items", "a"), TimeoutMs: uint32(time.Hour.Milliseconds())})
	<-started
	require.NoError(t, gateway.connection.Close())
	go func() {
		gateway.stop()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(3 * shutdownTimeout):
		t.Fatal("the shutdown still waits for the write")
	}
}

// connectStreamingClient returns a Go client whose write stream is open.
func (g *testGateway) connectStreamingClient() *client.Client {
	goClient, err := client.New(client.Config{Addresses: []string{g.connection.Target()}})
	require.NoError(g.t, err)
	g.t.Cleanup(func() { goClient.Close() })
	for g.streamedWriteCount.Load() == 0 {
		_, err := goClient.Delete(g.t.Context(), "items", []string{"first"})
		require.NoError(g.t, err)
	}
	return goClient
}

func TestGoClientMatchesStreamedResultsToWrites(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	goClient := gateway.connectStreamingClient()
	results := make([]client.WriteResult, 2000)
	var writers errgroup.Group
	for index := range results {
		writers.Go(func() (err error) {
			results[index], err = goClient.Insert(t.Context(), "items", []client.Row{{Key: fmt.Sprint(index), Vector: []float32{1, 2}}})
			return err
		})
	}
	require.NoError(t, writers.Wait())
	require.EqualValues(t, 1+len(results), gateway.streamedWriteCount.Load())
	gateway.stop()
	for index, result := range results {
		written := result.ShardPositions[0]
		require.Equal(t, fmt.Sprint(index), string(gateway.logs[shard.ID{Collection: 1, Index: written.Shard}][written.Position-1].Key))
	}
}

func TestGoClientReportsStreamedOutcomes(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	goClient := gateway.connectStreamingClient()
	deleteKey := func(ctx context.Context, faults fakeFaults) (failure *client.Error) {
		gateway.setFaults(faults)
		_, err := goClient.Delete(ctx, "items", []string{"a"}, client.WithoutRetries())
		require.ErrorAs(t, err, &failure)
		return failure
	}
	refusal := deleteKey(t.Context(), fakeFaults{appendErrors: map[uint32]*logclient.AppendError{3: {Code: logpb.Code_CODE_OVERLOADED, RetryDelay: time.Second}}})
	require.Equal(t, &client.Error{Code: codes.ResourceExhausted, Message: refusal.Message, Retryable: true, RetryDelay: time.Second, RefusedRows: []int{0}}, refusal)

	interruptWith := func(interrupt func()) fakeFaults {
		return fakeFaults{beforeStreamedAppend: func(string) {
			interrupt()
			<-t.Context().Done()
		}}
	}
	ctx, cancel := context.WithCancel(t.Context())
	require.Equal(t, []int{0}, deleteKey(ctx, interruptWith(cancel)).UnknownRows)
	require.Equal(t, []int{0}, deleteKey(ctx, fakeFaults{}).RefusedRows)
	// This write fences the abandoned one, so that the next starts without blocking again.
	_, err := goClient.Delete(t.Context(), "items", []string{"a"})
	require.NoError(t, err)
	require.Equal(t, []int{0}, deleteKey(t.Context(), interruptWith(func() { goClient.Close() })).UnknownRows)
}

func TestRecoveredCollectionIsNotReportedMissing(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.setFaults(fakeFaults{appendErrors: map[uint32]*logclient.AppendError{3: {Code: logpb.Code_CODE_DROPPED}}})
	gateway.postJSON("/items/delete", `{"keys":["a"]}`, http.StatusServiceUnavailable)

	original := gateway.service.Collections.FindCached("items")
	for _, successor := range []*metapb.Collection{nil, {Id: 2}, {Id: 2, InitialPositions: []uint64{0}}} {
		gateway.mutex.Lock()
		gateway.updateCatalog(func(next *metastore.CatalogState) { next.Dropped[1], next.CollectionsByName["items"] = true, successor })
		gateway.cached = gateway.latest
		gateway.mutex.Unlock()
		requireErrorDetail(t, gateway.service.Collections.CheckNotDropped(original), codes.Unavailable)
	}
}
