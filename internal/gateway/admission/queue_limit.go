package admission

import (
	"sync"
	"time"
)

const (
	// maxQueueDelay limits a surge. It is below the freshness bound of 1 s.
	maxQueueDelay = 600 * time.Millisecond
	// The usual load may queue for maxFailoverDuration before the first refusal, because a slow log leader takes up to 0.8 s to resign.
	maxFailoverDuration = time.Second
	// standingQueueDelay applies instead while inserts are being refused, because a queue
	// that stays full absorbs no burst. It grows by baseLatencyFactor base latencies, which a log needs to fill its batches.
	standingQueueDelay = 70 * time.Millisecond
	baseLatencyFactor  = 4
	// An overload ends after overloadHoldTime without a refusal. Clients with a window cause one only every second or two.
	overloadHoldTime = 3 * time.Second
	// During an outage, a short queue is admitted in each outageTrialInterval (journal/bugs/refusals-after-outage.md).
	outageTrialInterval = 300 * time.Millisecond
	// Completions are summed for at least measurementWindow, and until they are 1/windowSizeDivisor of the bytes that were in flight.
	// A few small inserts that avoid the slowest shard therefore do not hide the large ones that wait for it.
	windowSizeDivisor = 32
	measurementWindow = 50 * time.Millisecond
	maxWindowDuration = 4 * measurementWindow
	// minQueueDelay in two consecutive windows shows that the log is saturated, so that its throughput is its capacity.
	minQueueDelay = 50 * time.Millisecond
	// throughputTimeConstant is that of the moving average, which keeps one slow sync from lowering the limit.
	throughputTimeConstant = 2 * time.Second
	// maxBaseLatency keeps a long stall from counting as the latency of an idle log.
	maxBaseLatency = 2 * time.Second
	// A full queue is drained after probeIntervalFactor times the latency limit, to measure the base latency again.
	probeIntervalFactor = 20
	// The queue is short below either of these.
	minQueuedCount = 8
	minQueuedBytes = 128 << 10
	// Only a probe refuses an insert while fewer than minInFlightLimit are in flight.
	minInFlightLimit = 16
	// minBurstBytes may queue before the first refusal.
	minBurstBytes = 1 << 20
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
	creditQueue
	// admittedBytes and servedBytes are the offsets of the end and the start of the queue.
	admittedBytes, servedBytes int64
	inFlightCount              int
	inFlightBytes              int64
	// The inserts before overtakenOffset precede a successful one, or a gap in the traffic.
	overtakenOffset int64
	// trafficTime is when an insert was last offered or has succeeded.
	trafficTime time.Time
	successTime time.Time

	window                completionWindow
	baseLatency           time.Duration
	averageBytesPerSecond float64
	// wasQueueing is true if the last window had a delay of minQueueDelay. saturatedBytes and saturatedSeconds are
	// decaying sums over the consecutive such windows, except the first, which may span a stall.
	wasQueueing                      bool
	saturatedBytes, saturatedSeconds float64
	// burstLimitBytes applies until burstLimitExpiry, and the standing latency at recentBytesPerSecond until
	// overloadEndTime, which each refusal renews.
	burstLimitBytes, recentBytesPerSecond float64
	burstLimitExpiry, overloadEndTime     time.Time
	// progressTime is when servedBytes was last set.
	progressTime time.Time
	idleBalance  idleBalance
	// The first refusal, and any after probeTime, starts a probe. That refuses all inserts until the queue is short, at
	// drainTime, and then admits them at recentBytesPerSecond until one of them succeeds.
	probeTime, drainTime time.Time
	isProbing            bool
}

// completionWindow sums the inserts that have succeeded since startTime. The sums are weighted by size.
type completionWindow struct {
	startTime                                    time.Time
	minBytes                                     float64
	bytes, latencySum, offsetSum, queuedBytesSum float64
}

// Permit identifies an admitted insert.
type Permit struct {
	startTime time.Time
	// queuedBytes includes size.
	offset, size, queuedBytes int64
	startsIdle, isTrial       bool
}

func (q *queueLimit) isShortLocked() bool {
	return q.inFlightCount < minQueuedCount || q.admittedBytes-q.servedBytes < minQueuedBytes
}

func (q *queueLimit) isIdleLocked() bool {
	return q.inFlightCount < minQueuedCount || q.inFlightBytes < minQueuedBytes
}

// skipQueueLocked stops counting the inserts in flight. It discards the window's completions, whose offsets
// would move the start of the queue back before those inserts.
func (q *queueLimit) skipQueueLocked() {
	q.servedBytes, q.window = q.admittedBytes, completionWindow{startTime: q.window.startTime, minBytes: q.window.minBytes}
}

// recordTrafficLocked ignores the inserts that precede a gap of maxFailoverDuration. They have waited
// because the gateway was paused or cut off, whereas an overload has either arrivals or successes.
func (q *queueLimit) recordTrafficLocked(now time.Time) {
	if now.Sub(q.trafficTime) >= maxFailoverDuration {
		q.forgetQueueLocked()
	}
	q.trafficTime = now
}

// forgetQueueLocked ends an overload, and keeps the timeouts of the inserts in flight from starting another.
func (q *queueLimit) forgetQueueLocked() {
	q.skipQueueLocked()
	q.overtakenOffset, q.overloadEndTime = q.admittedBytes, time.Time{}
}

// isInOutageLocked reports whether no insert has succeeded for far longer than any queue of an overload lasts.
func (q *queueLimit) isInOutageLocked(now time.Time) bool {
	return now.Sub(q.successTime) > 4*(q.baseLatency+maxQueueDelay)
}

func (q *queueLimit) endOverloadIfIdleLocked(now time.Time) {
	if q.idleBalance.recordInterval(now, q.overloadEndTime, q.isShortLocked() && q.waiting.Len() == 0) {
		q.overloadEndTime = now
	}
}

func (q *queueLimit) isFullLocked(now time.Time) bool {
	q.recordTrafficLocked(now)
	q.endOverloadIfIdleLocked(now)
	isOverloaded, isFull := now.Before(q.overloadEndTime), false
	trialInterval := 2 * (q.baseLatency + maxQueueDelay)
	if q.isInOutageLocked(now) {
		trialInterval = outageTrialInterval
	}
	if isOverloaded && now.Sub(q.progressTime) > trialInterval {
		// The whole queue may be waiting for an unavailable shard.
		q.skipQueueLocked()
		q.progressTime = now
	}
	queuedBytes := q.admittedBytes - q.servedBytes
	switch {
	case isOverloaded && q.isProbing:
		if q.drainTime.IsZero() && q.isShortLocked() {
			q.drainTime = now
		}
		isFull = q.exceedsProbeLimitLocked(now, q.inFlightCount, queuedBytes)
	case q.isShortLocked() || q.inFlightCount < minInFlightLimit:
	case isOverloaded:
		isFull = float64(queuedBytes) >= q.recentBytesPerSecond*q.getStandingLatencyLocked().Seconds()
		q.isProbing, q.drainTime = isFull && now.After(q.probeTime), time.Time{}
	default:
		isFull = now.Before(q.burstLimitExpiry) && float64(queuedBytes+q.waitingBytes) >= q.burstLimitBytes
		// An overload starts with a probe, because a stall before it may have counted as the base latency.
		q.isProbing, q.drainTime = isFull, time.Time{}
	}
	if isFull {
		q.overloadEndTime = now.Add(overloadHoldTime)
	}
	return isFull
}

// exceedsProbeLimitLocked reports whether a probe allows no insert beside count inserts, of which queuedBytes are queued.
func (q *queueLimit) exceedsProbeLimitLocked(now time.Time, count int, queuedBytes int64) bool {
	if count < minQueuedCount || queuedBytes < minQueuedBytes {
		return false
	}
	// A burst would share the batches of the first inserts, and so lengthen their latency.
	return q.drainTime.IsZero() || float64(queuedBytes) >= q.recentBytesPerSecond*now.Sub(q.drainTime).Seconds()
}

// isFull reports whether tryAcquire would refuse an insert without a credit.
func (q *queueLimit) isFull(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isFullLocked(now) && q.bypassBytes <= 0
}

// recordRefusal notes that the log has refused an insert for lack of throughput. That prolongs an overload, but starts none.
func (q *queueLimit) recordRefusal(now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Before(q.overloadEndTime) {
		q.overloadEndTime = now.Add(overloadHoldTime)
	}
}

// tryAcquire adds an insert to the queue if it holds a credit of this queue, or the queue is not full. credit may be nil.
// The caller must release the permit of an admitted insert.
func (q *queueLimit) tryAcquire(now time.Time, size int, credit *Credit) (_ Permit, isAdmitted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch isFull := q.isFullLocked(now); {
	case credit != nil && credit.queue == q && credit.state != creditReturned:
		q.setStateLocked(credit, creditReturned)
		// The decoded insert can be smaller than its body.
		defer q.grantWaitingLocked(now)
	case isFull && q.bypassBytes <= 0:
		return Permit{}, false
	case isFull:
		q.bypassBytes -= int64(size)
	}
	permit := Permit{startTime: now, offset: q.admittedBytes, size: int64(size), startsIdle: q.isIdleLocked()}
	q.admittedBytes += permit.size
	q.inFlightCount, q.inFlightBytes = q.inFlightCount+1, q.inFlightBytes+permit.size
	permit.queuedBytes = max(q.admittedBytes-q.servedBytes, permit.size)
	return permit, true
}

func (q *queueLimit) release(permit Permit, now time.Time, succeeded bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	defer q.grantWaitingLocked(now)
	q.endOverloadIfIdleLocked(now)
	if succeeded || permit.offset+permit.size > q.servedBytes {
		q.servedBytes += permit.size
	}
	q.inFlightCount, q.inFlightBytes = q.inFlightCount-1, q.inFlightBytes-permit.size
	latency, size := now.Sub(permit.startTime), float64(permit.size)
	if !succeeded {
		// A timeout shows an overload, unless the insert was overtaken: then it has waited for an unavailable shard.
		if latency > q.baseLatency+maxQueueDelay && permit.offset >= q.overtakenOffset {
			q.recentBytesPerSecond = min(q.recentBytesPerSecond, float64(permit.queuedBytes)/latency.Seconds())
			q.overloadEndTime = now.Add(overloadHoldTime)
		}
		return
	}
	if q.isInOutageLocked(now) && latency <= q.baseLatency+minQueueDelay {
		// This insert met no queue, so the earlier ones wait for an unavailable shard.
		q.forgetQueueLocked()
	}
	q.recordTrafficLocked(now)
	q.successTime = now
	q.overtakenOffset = max(q.overtakenOffset, permit.offset)
	endsProbe := q.isProbing && !q.drainTime.IsZero() && !permit.startTime.Before(q.drainTime)
	// The first inserts of a burst also start idle, but share their batches with the rest.
	if permit.startsIdle && (endsProbe || q.isIdleLocked() && q.waiting.Len() == 0) {
		q.baseLatency = min(latency, maxBaseLatency)
	}
	if endsProbe {
		q.isProbing, q.probeTime = false, now.Add(probeIntervalFactor*(q.baseLatency+maxQueueDelay))
	}
	q.window.bytes += size
	q.window.latencySum += size * float64(latency)
	q.window.offsetSum += size * (float64(permit.offset) + size/2)
	q.window.queuedBytesSum += size * float64(permit.queuedBytes)
	if now.Sub(q.window.startTime) >= measurementWindow && q.window.bytes >= q.window.minBytes {
		q.updateLimitsLocked(now)
		q.window = completionWindow{startTime: now, minBytes: float64(q.inFlightBytes) / windowSizeDivisor}
	}
}

func (q *queueLimit) getStandingLatencyLocked() time.Duration {
	return q.baseLatency + min(maxQueueDelay, standingQueueDelay+baseLatencyFactor*q.baseLatency)
}

func (q *queueLimit) updateLimitsLocked(now time.Time) {
	window := q.window
	latency := time.Duration(window.latencySum / window.bytes)
	q.servedBytes, q.progressTime = int64(window.offsetSum/window.bytes+window.bytes/2), now
	q.baseLatency = min(q.baseLatency, latency)
	maxLatency := q.baseLatency + maxQueueDelay

	// A window that spans a stall or a partition counts like an ordinary one, because it shows no capacity.
	seconds := min(now.Sub(window.startTime), maxWindowDuration).Seconds()
	weight := seconds / throughputTimeConstant.Seconds()
	isQueueing := latency >= q.baseLatency+minQueueDelay
	// A failover must not lower the usual load.
	if !isQueueing || window.bytes/seconds > q.averageBytesPerSecond || q.saturatedSeconds >= maxFailoverDuration.Seconds() {
		q.averageBytesPerSecond += weight * (window.bytes/seconds - q.averageBytesPerSecond)
	}

	// By Little's law, the queue that inserts met, divided by their latency, is the throughput, however bursty the completions are.
	q.recentBytesPerSecond = window.queuedBytesSum / max(window.latencySum, 1) * float64(time.Second)

	if isQueueing && q.wasQueueing {
		q.saturatedBytes, q.saturatedSeconds = (1-weight)*q.saturatedBytes+window.bytes, (1-weight)*q.saturatedSeconds+seconds
		failoverBytes := q.averageBytesPerSecond * (q.baseLatency + maxFailoverDuration).Seconds()
		q.burstLimitBytes = max(q.saturatedBytes/q.saturatedSeconds*maxLatency.Seconds(), failoverBytes, minBurstBytes)
		q.burstLimitExpiry = now.Add(2 * maxLatency)
	} else if !isQueueing {
		q.saturatedBytes, q.saturatedSeconds = 0, 0
	}
	q.wasQueueing = isQueueing
}
