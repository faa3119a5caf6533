// Package shedding decides when a gateway refuses whole inserts because the log is saturated.
//
// A request spans many shards. If the log's leaders refused parts of it independently, nearly every
// request would fail while its other rows still consumed the capacity. journal/admission-control.md
// has the measurements. The package has no clock, goroutine or I/O.
package shedding

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	windowDuration = 100 * time.Millisecond
	// The limit applies in a surge, or after overloadWindowCount consecutive windows with a mean queueing delay above
	// overloadDelay. The backlog of a failover or of one slow sync drains sooner than that.
	overloadDelay       = 500 * time.Millisecond
	overloadWindowCount = 4
	// targetDelay is the queueing delay that the limit maintains, which keeps every stage busy.
	targetDelay = 200 * time.Millisecond
	// releaseTimeout is the time without a refusal after which the limit is removed.
	releaseTimeout = time.Second
	// minLimitBytes is always available, so a light user is not refused because of a heavy one.
	minLimitBytes = 1 << 20
	// minSurgeBytes keeps a few requests on a slow machine from counting as a surge.
	minSurgeBytes = 32 << 20
	// minRequestCount requests may always be in flight, so that large ones stay pipelined.
	minRequestCount = 16
	// throughputWeight is the weight of the newest window in the moving average.
	throughputWeight = 0.25
	// A fall of the throughput below throughputLossRatio of its peak raises the base latency, which then
	// decays by baseLatencyDecay for each round trip.
	throughputLossRatio = 0.7
	baseLatencyDecay    = 0.05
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
	// peakBytesPerSecond is the highest bytesPerSecond since the limit began or baseLatency was raised.
	peakBytesPerSecond float64
	surge              surgeDetector
	// hasLimit is limitBytes > 0, for readers without the mutex.
	hasLimit atomic.Bool

	// These describe the requests that have succeeded since windowStart. Latencies are weighted by size.
	windowStart                    time.Time
	windowBytes, windowByteSeconds float64
	// windowStartBytes is inFlightBytes at windowStart.
	windowStartBytes int64
}

// Acquire reports whether a request of size bytes may start. If so, the caller must call Release.
func (l *Limiter) Acquire(now time.Time, size int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refuseLocked(now) {
		return false
	}
	l.inFlightBytes += int64(size)
	l.inFlightCount++
	return true
}

// Refuse reports whether Acquire would fail, in which case the caller must refuse a request.
func (l *Limiter) Refuse(now time.Time) bool {
	if !l.hasLimit.Load() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.refuseLocked(now)
}

func (l *Limiter) refuseLocked(now time.Time) bool {
	if l.limitBytes > 0 && now.Sub(l.lastNeeded) > releaseTimeout {
		l.setLimit(0)
	}
	if l.limitBytes == 0 || l.inFlightBytes < l.limitBytes || l.inFlightCount < minRequestCount {
		return false
	}
	l.lastNeeded = now
	return true
}

func (l *Limiter) setLimit(limitBytes int64) {
	l.limitBytes = limitBytes
	l.hasLimit.Store(limitBytes > 0)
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
		l.endWindow(now, elapsed)
	}
}

func (l *Limiter) endWindow(now time.Time, elapsed time.Duration) {
	l.bytesPerSecond += throughputWeight * (l.windowBytes/elapsed.Seconds() - l.bytesPerSecond)
	arrivedBytes := l.windowBytes + float64(l.inFlightBytes-l.windowStartBytes)
	isSurge := l.surge.recordWindow(elapsed, arrivedBytes, l.windowBytes, l.bytesPerSecond)
	if isSurge && l.limitBytes == 0 {
		l.bytesPerSecond = max(l.bytesPerSecond, l.windowBytes/elapsed.Seconds())
	}
	isSurge = isSurge && l.inFlightBytes >= max(minSurgeBytes, int64(l.bytesPerSecond*targetDelay.Seconds()))
	l.updateLimit(now, time.Duration(l.windowByteSeconds/l.windowBytes*float64(time.Second)), isSurge)
	l.windowStart, l.windowStartBytes, l.windowBytes, l.windowByteSeconds = now, l.inFlightBytes, 0, 0
}

func (l *Limiter) updateLimit(now time.Time, meanLatency time.Duration, isSurge bool) {
	l.baseLatency = min(l.baseLatency, meanLatency)
	l.slowWindowCount++
	if meanLatency <= l.baseLatency+overloadDelay {
		l.slowWindowCount = 0
	}
	if l.limitBytes == 0 {
		if l.slowWindowCount < overloadWindowCount && !isSurge {
			return
		}
		l.lastNeeded, l.peakBytesPerSecond = now, 0
	}
	l.updateBaseLatency(meanLatency)
	l.setLimit(max(minLimitBytes, int64(l.bytesPerSecond*(l.baseLatency+targetDelay).Seconds())))
}

// updateBaseLatency prevents a collapse. If the latency stays above the target although the throughput
// falls, it is not queueing but a slow disk, network or scheduler, and a lower limit would not reduce it.
func (l *Limiter) updateBaseLatency(meanLatency time.Duration) {
	l.peakBytesPerSecond = max(l.peakBytesPerSecond, l.bytesPerSecond)
	isLimitHarmful := l.bytesPerSecond < throughputLossRatio*l.peakBytesPerSecond || l.limitBytes == minLimitBytes
	if isLimitHarmful && meanLatency > l.baseLatency+targetDelay {
		l.baseLatency, l.peakBytesPerSecond = meanLatency, l.bytesPerSecond
		return
	}
	roundTrips := float64(windowDuration) / float64(l.baseLatency+targetDelay)
	l.baseLatency -= time.Duration(float64(l.baseLatency) * baseLatencyDecay * roundTrips)
}
