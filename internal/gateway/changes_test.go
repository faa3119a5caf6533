package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/changecursor"
)

// readChanges answers as a query node in whose logs no write is superseded.
func (c *fakeCluster) readChanges(nodeName string, request *querypb.ReadChangesRequest) *querypb.ReadChangesResponse {
	coverage, _ := c.readSelection(nodeName, request.Selection)
	response := &querypb.ReadChangesResponse{Coverage: coverage}
	for index, limit := range request.Limits {
		log := c.logs[shard.ID{Collection: request.Selection.CollectionId, Index: request.Selection.Shards[index]}]
		result := &querypb.ShardChanges{EndPosition: min(request.StartPositions[index]+uint64(limit), uint64(len(log)))}
		for position := request.StartPositions[index] + 1; position <= result.EndPosition; position++ {
			result.Changes = append(result.Changes, &querypb.Change{Key: string(log[position-1].Key), Position: position})
		}
		response.Shards = append(response.Shards, result)
	}
	return response
}

// startFeedGateway returns a gateway with the collection "feed", and a function that inserts new keys into it.
func startFeedGateway(t *testing.T) (gateway *testGateway, insertKeys func(keyCount int)) {
	gateway, nextKey := startGateway(t, 1<<30), 0
	_, err := gateway.client.CreateCollection(t.Context(), &veclogv1.CreateCollectionRequest{
		Name: "feed", Dimension: 1, Metric: "l2", ShardCount: proto.Uint32(1), TombstoneRetention: durationpb.New(time.Hour),
	})
	require.NoError(t, err)
	return gateway, func(keyCount int) {
		request := &veclogv1.InsertRequest{Collection: "feed"}
		for range keyCount {
			request.Rows, nextKey = append(request.Rows, &veclogv1.Row{Key: fmt.Sprint(nextKey), Vector: []float32{1}}), nextKey+1
		}
		_, err := gateway.client.Insert(t.Context(), request)
		require.NoError(t, err)
	}
}

func TestOnlyTheFirstFullReadOfAFeedRunsInTheBackground(t *testing.T) {
	gateway, insertKeys := startFeedGateway(t)
	var isBackground atomic.Bool
	gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, _ string, request any) error {
		if read, isRead := request.(*querypb.ReadChangesRequest); isRead {
			isBackground.Store(read.IsBackground)
		}
		return nil
	}})
	request := &veclogv1.ChangesRequest{Collection: "feed", Limit: proto.Uint32(2)}
	for _, expected := range []bool{true, true, false} {
		insertKeys(4)
		page, err := gateway.client.Changes(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, page.Changes, 2)
		require.Equal(t, expected, isBackground.Load())
		request.Cursor = page.NextCursor
	}
}

func TestReplicaBehindAnyPositionOfTheCursorIsNotRead(t *testing.T) {
	for index, field := range []string{"Positions", "FirstHeads", "SupersedingHeads"} {
		t.Run(field, func(t *testing.T) {
			gateway, insertKeys := startFeedGateway(t)
			insertKeys(2)
			// The log has position 2. The first replica that is called has only position 1, which the call must not accept.
			var callCount atomic.Int64
			var acceptsLaggingReplica atomic.Bool
			gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, _ string, request any) error {
				read, isRead := request.(*querypb.ReadChangesRequest)
				if !isRead || callCount.Add(1) > 1 {
					return nil
				}
				acceptsLaggingReplica.Store(read.Selection.MinimumPositions[0] <= 1)
				return status.Error(codes.Unavailable, "the replica is at position 1")
			}})
			cursor := changecursor.New(gateway.GetState().CollectionsByName["feed"].Id, 0, 1, 1)
			[][]uint64{cursor.Positions, cursor.FirstHeads, cursor.SupersedingHeads}[index][0] = 2
			_, err := gateway.client.Changes(t.Context(), &veclogv1.ChangesRequest{Collection: "feed", Cursor: cursor.Encode()})
			require.NoError(t, err)
			require.Greater(t, callCount.Load(), int64(1))
			require.False(t, acceptsLaggingReplica.Load(), "the call accepts a replica at position 1")
		})
	}
}

func TestCursorWithAnyPositionPastTheLogIsRefused(t *testing.T) {
	gateway, insertKeys := startFeedGateway(t)
	insertKeys(1)
	for field := range 3 {
		cursor := changecursor.New(gateway.GetState().CollectionsByName["feed"].Id, 0, 1, 1)
		[][]uint64{cursor.Positions, cursor.FirstHeads, cursor.SupersedingHeads}[field][0] = 2
		_, err := gateway.client.Changes(t.Context(), &veclogv1.ChangesRequest{Collection: "feed", Cursor: cursor.Encode()})
		require.Equal(t, codes.OutOfRange, status.Code(err))
		require.ErrorContains(t, err, "position 2 of shard 0, whose log has since returned to an earlier state")
	}
}

func TestLongPollDoesNotRepeatFailedCallsAtOnce(t *testing.T) {
	gateway, _ := startFeedGateway(t)
	var callCount atomic.Int64
	gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, _ string, request any) error {
		if _, isWait := request.(*querypb.WaitForChangesRequest); isWait {
			callCount.Add(1)
			return status.Error(codes.Unavailable, "injected failure")
		}
		return nil
	}})
	page, err := gateway.client.Changes(t.Context(), &veclogv1.ChangesRequest{Collection: "feed", Wait: durationpb.New(time.Second)})
	require.NoError(t, err)
	require.True(t, page.IsCaughtUp)
	require.LessOrEqual(t, callCount.Load(), int64(2), "one call for each replica")
}

func TestShutdownEndsALongPollWithAnEmptyPage(t *testing.T) {
	gateway, _ := startFeedGateway(t)
	gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, _ string, request any) error {
		if _, isWait := request.(*querypb.WaitForChangesRequest); isWait {
			go gateway.stop()
		}
		return nil
	}})
	page, err := gateway.client.Changes(t.Context(), &veclogv1.ChangesRequest{Collection: "feed", Wait: durationpb.New(time.Minute)})
	require.NoError(t, err)
	require.True(t, page.IsCaughtUp)
}

func TestWaitsForChangesReserveMemoryForTheirShards(t *testing.T) {
	const shardCount, callCount = 1024, 32
	gateway := startGateway(t, 1<<20)
	_, err := gateway.client.CreateCollection(t.Context(), &veclogv1.CreateCollectionRequest{
		Name: "feed", Dimension: 1, Metric: "l2", ShardCount: proto.Uint32(shardCount), TombstoneRetention: durationpb.New(time.Hour),
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error, callCount)
	for range callCount {
		go func() {
			_, err := gateway.client.Changes(ctx, &veclogv1.ChangesRequest{Collection: "feed", Wait: durationpb.New(time.Minute)})
			results <- err
		}()
	}
	// Each wait takes over 100 KB, so at most 12 fit.
	for range callCount - 12 {
		require.Equal(t, codes.ResourceExhausted, status.Code(<-results))
	}
}
