package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// outcomes holds the results of one phase. They are complete once calls is done.
type outcomes struct {
	startTime time.Time
	duration  time.Duration
	calls     sync.WaitGroup

	mutex sync.Mutex
	// Latencies start at the scheduled time of a call.
	successes, refusals []time.Duration
	// timelyCount counts the successes before the end of the phase.
	timelyCount, failureCount int
}

func (o *outcomes) runCall(call callFunc, scheduledTime time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), scheduledTime.Add(*timeout))
	defer cancel()
	code := status.Code(call(ctx))
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch code {
	case codes.OK:
		if o.successes = append(o.successes, time.Since(scheduledTime)); time.Since(o.startTime) < o.duration {
			o.timelyCount++
		}
	case codes.ResourceExhausted:
		o.refusals = append(o.refusals, time.Since(scheduledTime))
	default:
		o.failureCount++
	}
}

func (o *outcomes) getGoodput() float64 { return float64(o.timelyCount) / o.duration.Seconds() }

// offerLoad starts calls at a fixed rate, and returns without waiting for the last ones.
func offerLoad(call callFunc, callsPerSecond float64, duration time.Duration) *outcomes {
	o := &outcomes{startTime: time.Now(), duration: duration}
	for offset := time.Duration(0); offset < duration; offset += time.Duration(float64(time.Second) / max(callsPerSecond, 1)) {
		scheduledTime := o.startTime.Add(offset)
		time.Sleep(time.Until(scheduledTime))
		o.calls.Go(func() { o.runCall(call, scheduledTime) })
	}
	return o
}

// runCallers runs callerCount closed-loop callers, and returns without waiting for their last calls.
func runCallers(call callFunc, callerCount int, duration time.Duration) *outcomes {
	o := &outcomes{startTime: time.Now(), duration: duration}
	for range callerCount {
		o.calls.Go(func() {
			for time.Since(o.startTime) < o.duration {
				o.runCall(call, time.Now())
			}
		})
	}
	time.Sleep(time.Until(o.startTime.Add(duration)))
	return o
}

// measureCapacity returns the successful calls per second of callerCount closed-loop callers.
func measureCapacity(call callFunc) float64 {
	o := runCallers(call, *callerCount, *capacityDuration)
	o.calls.Wait()
	return o.getGoodput()
}

func getPercentileMillis(latencies []time.Duration, percent int) int64 {
	if slices.Sort(latencies); len(latencies) == 0 {
		return 0
	}
	return latencies[len(latencies)*percent/100].Milliseconds()
}
