// Package shedding decides when a gateway refuses whole inserts because the log is saturated.
//
// A request spans many shards. If the log's leaders refused parts of it independently, nearly every
// request would fail while its other rows still consumed the capacity. journal/admission-control.md
// has the measurements. The package has no clock, goroutine or I/O.
package shedding

import (
	"sync"
	"time"
)

const (
	windowDuration = 100 * time.Millisecond
	// The limit applies after overloadWindowCount consecutive windows with a mean queueing delay above
	// overloadDelay. The backlog of a failover or of one slow sync drains sooner than that.
	overloadDelay       = 500 * time.Millisecond
	overloadWindowCount = 4
	// targetDelay is the queueing delay that the limit maintains, which keeps every stage busy.
	targetDelay = 100 * time.Millisecond
	// releaseTimeout is the time without a refusal after which the limit is removed.
	releaseTimeout = time.Second
	// minLimitBytes is always available, so a light user is not refused because of a heavy one.
	minLimitBytes = 1 << 20
	// minRequestCount requests may always be in flight, so that large ones stay pipelined.
	minRequestCount = 16
	// throughputWeight is the weight of the newest window in the moving average.
	throughputWeight = 0.25
)

// Limiter limits the bytes in flight to the throughput times a target latency (Little's law), but
// only during sustained overload. The zero value is ready. Its methods may be called concurrently.
type Limiter struct {
	mutex         sync.Mutex
	inFlightBytes int64
	inFlightCount int
	// limitBytes is 0 while no limit applies.
	limitBytes int64
	// lastNeeded is when the limit began to apply or last refused a request.
	lastNeeded      time.Time
	slowWindowCount int
	bytesPerSecond  float64
	// baseLatency estimates the latency without queueing.
	baseLatency time.Duration
	// lastAboveMinimum is when a request was last admitted that the lowest limit would have refused.
	lastAboveMinimum time.Time

	// These describe the requests that have succeeded since windowStart. Latencies are weighted by size.
	windowStart                    time.Time
	windowBytes, windowByteSeconds float64
}

// Acquire reports whether a request of size bytes may start. If so, the caller must call Release.
func (l *Limiter) Acquire(now time.Time, size int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.lastNeeded) > releaseTimeout {
		l.limitBytes = 0
	}
	isAboveMinimum := l.inFlightBytes >= minLimitBytes && l.inFlightCount >= minRequestCount
	if isAboveMinimum && l.limitBytes > 0 && l.inFlightBytes >= l.limitBytes {
		l.lastNeeded = now
		return false
	}
	if isAboveMinimum {
		l.lastAboveMinimum = now
	}
	l.inFlightBytes += int64(size)
	l.inFlightCount++
	return true
}

// Release ends a request that started at startTime. The latency of a failed request is ignored,
// because a timeout on an unavailable shard says nothing about the load.
func (l *Limiter) Release(startTime, now time.Time, size int, succeeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inFlightBytes -= int64(size)
	l.inFlightCount--
	if !succeeded {
		return
	}
	l.windowBytes += float64(size)
	l.windowByteSeconds += float64(size) * now.Sub(startTime).Seconds()
	if elapsed := now.Sub(l.windowStart); elapsed >= windowDuration {
		l.bytesPerSecond += throughputWeight * (l.windowBytes/elapsed.Seconds() - l.bytesPerSecond)
		l.updateLimit(now, time.Duration(l.windowByteSeconds/l.windowBytes*float64(time.Second)))
		l.windowStart, l.windowBytes, l.windowByteSeconds = now, 0, 0
	}
}

func (l *Limiter) updateLimit(now time.Time, meanLatency time.Duration) {
	// Latency that remains at the lowest limit is not queueing, but a slow disk or network.
	isAtMinimum := l.limitBytes > 0 && now.Sub(l.lastAboveMinimum) > 2*meanLatency
	if meanLatency < l.baseLatency || isAtMinimum {
		l.baseLatency = meanLatency
	}
	l.slowWindowCount++
	if meanLatency <= l.baseLatency+overloadDelay {
		l.slowWindowCount = 0
	}
	if l.limitBytes == 0 {
		if l.slowWindowCount < overloadWindowCount {
			return
		}
		l.lastNeeded = now
	}
	l.limitBytes = max(minLimitBytes, int64(l.bytesPerSecond*(l.baseLatency+targetDelay).Seconds()))
}
