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
	isBusy, isIdle := func() bool { return true }, func() bool { return false }
	require.Equal(t, previousTime, getNextFrameTime(previousTime, 1, false, isBusy))
	require.Equal(t, commonTick.Add(frameInterval), getNextFrameTime(previousTime, minBusyCallCount-1, true, isBusy))
	require.Equal(t, commonTick.Add(busyFrameInterval), getNextFrameTime(previousTime, minSaturatedCallCount, true, isIdle))
	require.Equal(t, commonTick.Add(saturatedFrameInterval), getNextFrameTime(previousTime, minSaturatedCallCount, true, isBusy))
	for _, hasWritesInFlight := range []bool{false, true} {
		require.Equal(t, commonTick.Add(busyFrameInterval), getNextFrameTime(previousTime, minBusyCallCount, hasWritesInFlight, isBusy))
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
