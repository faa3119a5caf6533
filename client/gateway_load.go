package client

import (
	"sync/atomic"
	"time"
)

const (
	// maxLatencySample keeps one long call, such as a flush, from making its gateway look slow.
	maxLatencySample = 250 * time.Millisecond
	// Each successful attempt moves the mean latency by 1/latencySmoothing of the difference.
	latencySmoothing = 16
)

// gatewayLoad is the load of one gateway, as far as this client's attempts show it (journal/gateway-choice.md).
type gatewayLoad struct {
	attemptCount atomic.Int64
	// meanLatency is in nanoseconds. Of two concurrent updates, one may be lost.
	meanLatency atomic.Int64
}

// getCost returns the attempts in progress times their mean latency. With equal costs, a gateway that is k times
// slower than the others gets 1/k² of their attempts. An idle gateway costs nothing, so its recovery is noticed.
func (l *gatewayLoad) getCost() int64 { return l.attemptCount.Load() * (l.meanLatency.Load() + 1) }

func (l *gatewayLoad) startAttempt() (startTime time.Time) {
	l.attemptCount.Add(1)
	return time.Now()
}

// finishAttempt ignores the latency of a failure, because a gateway that refuses quickly is not a fast one.
func (l *gatewayLoad) finishAttempt(startTime time.Time, succeeded bool) {
	l.attemptCount.Add(-1)
	if !succeeded {
		return
	}
	mean, sample := l.meanLatency.Load(), int64(min(time.Since(startTime), maxLatencySample))
	if mean != 0 {
		sample = mean + (sample-mean)/latencySmoothing
	}
	l.meanLatency.Store(sample)
}
