package logclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

func TestFrameIntervalGrowsWithConcurrency(t *testing.T) {
	commonTick := frameEpoch.Add(time.Minute)
	previousTime := commonTick.Add(100 * time.Microsecond)
	require.Equal(t, previousTime, getNextFrameTime(previousTime, 1, false))
	require.Equal(t, commonTick.Add(frameInterval), getNextFrameTime(previousTime, minBusyCallCount-1, true))
	for _, hasWritesInFlight := range []bool{false, true} {
		require.Equal(t, commonTick.Add(busyFrameInterval), getNextFrameTime(previousTime, minBusyCallCount, hasWritesInFlight))
	}
}

func TestAnsweredAndAbortedCallsStopCountingAsRunning(t *testing.T) {
	client, log, _ := startClient(t)
	log.announceLeadership(0, 1)
	result := startAppend(t.Context(), client, "answered")
	writeID := receiveValue(t, log.appendRequests).FirstWriteId
	abort := client.StartAppend(testCollection, []Write{{Write: newDelete("a")}, {Write: newDelete("b")}}, func([]AppendResult) {})
	require.EqualValues(t, 2, client.runningCallCount.Load())

	abort(context.Canceled)
	abort(context.Canceled)
	require.EqualValues(t, 1, client.runningCallCount.Load())
	log.appendResponses <- &logpb.AppendResponse{WriteIds: []uint64{writeID}, Positions: []uint64{1}}
	receiveValue(t, result)
	require.Zero(t, client.runningCallCount.Load())
}
