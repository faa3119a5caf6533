package logclient

import "time"

// Each frame wakes every replica and consumer, so the number of frames, not of rows, sets the CPU cost (journal/peak-cpu.md).
const (
	// frameInterval is the period of a stream's frames while it has writes in flight.
	frameInterval = 2 * time.Millisecond
	// busyFrameInterval applies from minBusyCallCount running calls. Fewer callers that each wait for their previous
	// call would lose throughput.
	busyFrameInterval = 3 * time.Millisecond
	minBusyCallCount  = 32
	// saturatedFrameInterval applies from minSaturatedCallCount running calls on a busy machine, where waits for a core delay a write more
	// than its frame does. It is a multiple of the others, so the frames stay aligned (journal/marketplace-tail.md).
	saturatedFrameInterval = 6 * time.Millisecond
	minSaturatedCallCount  = 128
)

// frameEpoch aligns the frames of all streams, so that a log node's own and replicated entries share an fsync.
var frameEpoch = time.Now()

// getNextFrameTime returns the earliest time of the frame that follows the one of previousTime. A lone writer, whose
// previous write is already answered, never waits.
func getNextFrameTime(previousTime time.Time, runningCallCount int64, hasWritesInFlight bool, isMachineBusy func() bool) time.Time {
	interval := frameInterval
	if runningCallCount >= minSaturatedCallCount && isMachineBusy() {
		interval = saturatedFrameInterval
	} else if runningCallCount >= minBusyCallCount {
		interval = busyFrameInterval
	} else if !hasWritesInFlight {
		return previousTime
	}
	return frameEpoch.Add(previousTime.Sub(frameEpoch).Truncate(interval) + interval)
}
