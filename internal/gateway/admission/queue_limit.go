package admission

import (
	"sync"
	"time"
)

const (
	// maxQueueDelay is above the delay that the backlog of a failover causes, and below the freshness bound of 1 s.
	maxQueueDelay = 600 * time.Millisecond
	// standingQueueDelay applies instead while inserts are being refused, because a queue
	// that stays full absorbs no burst. It is at least baseLatencyFactor base latencies, which a log needs to fill its batches.
	standingQueueDelay = 80 * time.Millisecond
	baseLatencyFactor  = 4
	// measurementWindow is the least time over which completions are summed.
	measurementWindow = 50 * time.Millisecond
	// minQueueDelay in two consecutive windows shows that the log is saturated, so that its throughput is its capacity.
	minQueueDelay = 50 * time.Millisecond
	// throughputTimeConstant is that of the moving average, which keeps one slow sync from lowering the limit.
	throughputTimeConstant = 2 * time.Second
	// maxBaseLatency keeps a long stall from counting as the latency of an idle log.
	maxBaseLatency = 2 * time.Second
	// A full queue is drained after probeIntervalFactor times the latency limit, to measure the base latency again.
	probeIntervalFactor = 20
	// The queue is short below either of these. No insert is refused then, and its latency is the base latency.
	minQueuedCount = 16
	minQueuedBytes = 1 << 20
)

// queueLimit refuses an insert that would wait longer than maxQueueDelay behind earlier ones. That wait is the queued
// bytes divided by the capacity, less the base latency (journal/queue-delay-limit.md).
//
// The admitted inserts form one sequence of bytes. The queue is the part of it after the inserts that are completing now,
// so it excludes those that wait for an unavailable shard while later ones complete.
//
// The zero value is ready. It reads no clock, and its methods may be called concurrently.
type queueLimit struct {
	mutex sync.Mutex
	// admittedBytes and servedBytes are the offsets of the end and the start of the queue.
	admittedBytes, servedBytes int64
	inFlightCount              int

	window                completionWindow
	averageBytesPerSecond float64
	baseLatency           time.Duration
	// wasQueueing is true if the last window had a delay of minQueueDelay.
	wasQueueing bool
	// limitBytes applies until limitExpiry. Only a saturated log renews it.
	limitBytes      int64
	limitExpiry     time.Time
	lastRefusalTime time.Time
	// A refusal after probeTime sets isProbing, which refuses all inserts until the queue is short.
	probeTime time.Time
	isProbing bool
}

// completionWindow sums the inserts that have succeeded since startTime. Latencies and offsets are weighted by size.
type completionWindow struct {
	startTime                    time.Time
	bytes, latencySum, offsetSum float64
}

// Ticket identifies an admitted insert.
type Ticket struct {
	startTime     time.Time
	offset, size  int64
	hadShortQueue bool
}

func (q *queueLimit) isShortLocked() bool {
	return q.inFlightCount < minQueuedCount || q.admittedBytes-q.servedBytes < minQueuedBytes
}

func (q *queueLimit) isFullLocked(now time.Time) bool {
	if !now.Before(q.limitExpiry) || q.isShortLocked() {
		q.probeTime, q.isProbing = now.Add(probeIntervalFactor*(q.baseLatency+maxQueueDelay)), false
		return false
	}
	isFull := q.isProbing || q.admittedBytes-q.servedBytes >= q.limitBytes
	q.isProbing = isFull && now.After(q.probeTime)
	if isFull {
		q.lastRefusalTime = now
	}
	return isFull
}

func (q *queueLimit) isFull(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isFullLocked(now)
}

// tryAcquire adds an insert to the queue unless that is full. The caller must release the ticket of an admitted insert.
func (q *queueLimit) tryAcquire(now time.Time, size int) (_ Ticket, isAdmitted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isFullLocked(now) {
		return Ticket{}, false
	}
	ticket := Ticket{startTime: now, offset: q.admittedBytes, size: int64(size), hadShortQueue: q.isShortLocked()}
	q.admittedBytes += ticket.size
	q.inFlightCount++
	return ticket, true
}

// release ignores the latency of a failed insert, because a timeout on an unavailable shard says nothing about the load.
func (q *queueLimit) release(ticket Ticket, now time.Time, succeeded bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.servedBytes += ticket.size
	q.inFlightCount--
	if !succeeded {
		return
	}
	latency, size := now.Sub(ticket.startTime), float64(ticket.size)
	if ticket.hadShortQueue {
		q.baseLatency = min(latency, maxBaseLatency)
	}
	q.window.bytes += size
	q.window.latencySum += size * float64(latency)
	q.window.offsetSum += size * (float64(ticket.offset) + size/2)
	if now.Sub(q.window.startTime) >= measurementWindow {
		q.updateLimitLocked(now)
		q.window = completionWindow{startTime: now}
	}
}

func (q *queueLimit) updateLimitLocked(now time.Time) {
	window := q.window
	seconds, latency := now.Sub(window.startTime).Seconds(), time.Duration(window.latencySum/window.bytes)
	bytesPerSecond := window.bytes / seconds
	// A window that spans a stall or a partition counts like an ordinary one, because it shows no capacity.
	q.averageBytesPerSecond += min(seconds, 2*measurementWindow.Seconds()) / throughputTimeConstant.Seconds() * (bytesPerSecond - q.averageBytesPerSecond)
	q.servedBytes = int64(window.offsetSum/window.bytes + window.bytes/2)
	q.baseLatency = min(q.baseLatency, latency)

	isQueueing, maxLatency := latency >= q.baseLatency+minQueueDelay, q.baseLatency+maxQueueDelay
	allowedLatency := maxLatency
	if now.Sub(q.lastRefusalTime) < maxLatency {
		allowedLatency = min(maxLatency, q.baseLatency+max(standingQueueDelay, baseLatencyFactor*q.baseLatency))
	} else {
		q.limitExpiry = time.Time{}
	}
	q.limitBytes = int64(max(bytesPerSecond, q.averageBytesPerSecond) * allowedLatency.Seconds())
	if isQueueing && q.wasQueueing {
		q.limitExpiry = now.Add(2 * maxLatency)
	}
	q.wasQueueing = isQueueing
}
