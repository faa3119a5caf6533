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
	windowDuration = 50 * time.Millisecond
	// The limit applies in a surge, or after overloadWindowCount consecutive windows with a mean queueing delay above
	// overloadDelay, unless the bytes in flight have meanwhile fallen below drainingRatio, as they do after a failover.
	drainingRatio       = 0.9
	overloadDelay       = 500 * time.Millisecond
	overloadWindowCount = 8
	// releaseTimeout is the time without a refusal, besides two target latencies, after which the limit is removed.
	releaseTimeout = time.Second
	// The limit is also removed once it has refused nothing, except during probes, for releasePhaseCount probe intervals.
	releasePhaseCount = 2
	// A surge counts only with a backlog of at least minSurgeDelay and minSurgeBytes.
	minSurgeDelay = 200 * time.Millisecond
	minSurgeBytes = 80 << 20
	// An excess age above failoverExcessAge shows blocked shards. For failoverDuration after it no surge counts,
	// because clients resend the requests of a gateway that failed together with those shards' leaders.
	failoverExcessAge = 100 * time.Millisecond
	failoverDuration  = 2 * time.Second
	// No limit applies while the requests in flight are maxExcessAge older than those that complete. They wait for an
	// unavailable shard, for longer than a failover, and would fill any limit until their timeouts.
	maxExcessAge = 2 * time.Second
	// minRequestCount requests may always be in flight, so that large ones stay pipelined.
	minRequestCount = 16
	// throughputTimeConstant is that of the moving average of the throughput.
	throughputTimeConstant = 400 * time.Millisecond
)

// Limiter limits the bytes in flight to the throughput times a target latency (Little's law), but
// only during overload. The zero value is ready. Its methods may be called concurrently.
type Limiter struct {
	// controller is nil while no limit applies. It is replaced and used under mutex.
	controller atomic.Pointer[controller]

	mutex         sync.Mutex
	inFlightBytes int64
	inFlightCount int
	// inFlightByteSeconds sums size times age, as of lastUpdate, over the requests in flight.
	inFlightByteSeconds float64
	lastUpdate          time.Time
	// lastNeeded is when the limit began to apply or last refused a request.
	lastNeeded      time.Time
	slowWindowCount int
	// slowStartBytes is inFlightBytes at the end of the first slow window.
	slowStartBytes int64
	failoverEnd    time.Time
	surge          surgeDetector
	bytesPerSecond float64
	// baseLatency estimates the latency without queueing.
	baseLatency time.Duration

	// window describes the requests that have succeeded since windowStart, when inFlightBytes was windowStartBytes.
	window           latencySum
	windowStart      time.Time
	windowStartBytes int64
}

// Acquire reports whether a request of size bytes may start. If so, the caller must call Release.
func (l *Limiter) Acquire(now time.Time, size int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refuseLocked(now) {
		return false
	}
	l.addInFlightBytes(now, size)
	l.inFlightCount++
	return true
}

func (l *Limiter) addInFlightBytes(now time.Time, delta int) {
	l.inFlightByteSeconds += float64(l.inFlightBytes) * now.Sub(l.lastUpdate).Seconds()
	l.inFlightBytes, l.lastUpdate = l.inFlightBytes+int64(delta), now
}

// getExcessAge returns the mean age of the requests in flight less the window's mean latency. In a first-in,
// first-out queue it is not positive.
func (l *Limiter) getExcessAge() time.Duration {
	inFlight := latencySum{float64(max(l.inFlightBytes, 1)), l.inFlightByteSeconds}
	return inFlight.getMean() - l.window.getMean()
}

// ShouldReject reports whether Acquire would fail, in which case the caller must refuse a request.
func (l *Limiter) ShouldReject(now time.Time) bool {
	if l.controller.Load() == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.refuseLocked(now)
}

func (l *Limiter) refuseLocked(now time.Time) bool {
	switch c := l.controller.Load(); {
	case c == nil:
	case now.Sub(l.lastNeeded) > releaseTimeout+2*c.getTargetLatency(), c.unlimitedPhaseCount >= releasePhaseCount:
		l.controller.Store(nil)
	case l.inFlightCount >= minRequestCount && l.inFlightBytes >= c.getLimitBytes():
		l.lastNeeded = now
		c.recordRefusal()
		return true
	}
	return false
}

// Release ends a request that started at startTime. The latency of a failed request is ignored,
// because a timeout on an unavailable shard says nothing about the load.
func (l *Limiter) Release(startTime, now time.Time, size int, succeeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addInFlightBytes(now, -size)
	l.inFlightByteSeconds -= float64(size) * now.Sub(startTime).Seconds()
	l.inFlightCount--
	if !succeeded {
		return
	}
	l.window.addRequest(size, now.Sub(startTime))
	if c := l.controller.Load(); c != nil {
		c.recordRequest(startTime, now, size)
	}
	if now.Sub(l.windowStart) >= windowDuration {
		l.endWindow(now)
	}
}

func (l *Limiter) endWindow(now time.Time) {
	elapsed := now.Sub(l.windowStart)
	windowBytesPerSecond := l.window.bytes / elapsed.Seconds()
	l.bytesPerSecond += min(1, elapsed.Seconds()/throughputTimeConstant.Seconds()) * (windowBytesPerSecond - l.bytesPerSecond)
	isOverloaded := l.detectOverload(now, elapsed)
	if l.getExcessAge() > maxExcessAge {
		l.controller.Store(nil)
	} else if c := l.controller.Load(); c != nil {
		c.recordWindow(now, l.bytesPerSecond)
		l.baseLatency = c.getBaseLatency()
	} else if isOverloaded {
		l.controller.Store(newController(now, max(l.bytesPerSecond, windowBytesPerSecond), l.baseLatency))
		l.lastNeeded = now
	}
	l.window, l.windowStart, l.windowStartBytes = latencySum{}, now, l.inFlightBytes
}

// detectOverload is called once for each window.
func (l *Limiter) detectOverload(now time.Time, elapsed time.Duration) bool {
	hasStandingQueue, isSurge := l.detectStandingQueue(), l.detectSurge(now, elapsed)
	return hasStandingQueue || isSurge
}

func (l *Limiter) detectStandingQueue() bool {
	l.baseLatency = min(l.baseLatency, l.window.getMean())
	if l.window.getMean() <= l.baseLatency+overloadDelay {
		l.slowWindowCount = 0
		return false
	}
	l.slowWindowCount++
	if l.slowWindowCount == 1 || float64(l.inFlightBytes) < drainingRatio*float64(l.slowStartBytes) {
		l.slowWindowCount, l.slowStartBytes = 1, l.inFlightBytes
	}
	return l.slowWindowCount >= overloadWindowCount
}

func (l *Limiter) detectSurge(now time.Time, elapsed time.Duration) bool {
	if l.getExcessAge() > failoverExcessAge {
		l.failoverEnd = now.Add(failoverDuration)
	}
	arrivedBytes := l.window.bytes + float64(l.inFlightBytes-l.windowStartBytes)
	isSurge := l.surge.recordWindow(elapsed, arrivedBytes, l.window.bytes, l.bytesPerSecond)
	minBacklogBytes := max(minSurgeBytes, l.window.bytes/elapsed.Seconds()*minSurgeDelay.Seconds())
	return isSurge && float64(l.inFlightBytes) >= minBacklogBytes && now.After(l.failoverEnd)
}
