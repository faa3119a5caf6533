package admission

import (
	"container/list"
	"time"
)

// A credit is the permission to send the body of an insert. An insert gets one while the collection's queue, together
// with the bodies that are still arriving, is below the limit. Otherwise it waits unread, and flow control stops its sender.
//
// Invariant: an insert that holds a credit is not refused for the length of the queue, so no received body is wasted.
// The history without credits (journal/insert-credits.md):
//
//  1. 2,000 callers each send an insert, and the gateway receives all bodies.
//  2. The queue has space for 50 of them, so the others are refused.
//  3. Each refused caller sends its body again at once.
//  4. The gateway spends its cores on receiving bodies, and the admitted inserts time out.
const (
	// MaxCreditWait is the longest wait for a credit.
	MaxCreditWait = time.Second
	// In an overload, an insert is refused after overloadCreditWait, unless the refusal rate is at its limit.
	overloadCreditWait = 30 * time.Millisecond
	// In an overload, an insert that has waited for longer gets no credit, because it could time out in the queue.
	maxOverloadGrantWait = 300 * time.Millisecond
	// Each refusal uses refusalInterval of the collection's refusal clock, and refusalBurstDuration of it can be saved.
	// Callers that resend at once are thereby slowed to one attempt for each refusalInterval, or for each MaxCreditWait and caller.
	refusalInterval      = time.Millisecond
	refusalBurstDuration = 100 * time.Millisecond
	// A body that takes longer than maxReceiveDuration to arrive stops counting, so that slow senders exclude no others.
	// It must be below minCreditLatency, or such bodies would use more credits than their throughput earns, and prolong an overload.
	maxReceiveDuration = 150 * time.Millisecond
	// creditQueue.receiveDuration follows a longer time within about receiveSampleCount bodies.
	receiveSampleCount = 64
	// In an overload, the credits cover at least minCreditLatency of the throughput, so that the log can fill its batches.
	minCreditLatency = 200 * time.Millisecond
	// maxCreditBytes keeps one announced size from filling the queue. It also stands for an unknown size.
	maxCreditBytes = 4 << 20
	// minCreditLimitBytes may be queued before the capacity is known.
	minCreditLimitBytes = 8 << 20
	// maxBypassBytes limits queueLimit.bypassBytes.
	maxBypassBytes = 1 << 20
)

type creditState int

const (
	creditWaiting creditState = iota
	creditRefused
	// creditReceiving and creditReceived count as pending. creditOverdue is the state between them of a slow body.
	creditReceiving
	creditOverdue
	creditReceived
	creditReturned
)

// Credit is one insert's request for a credit, or the granted credit.
type Credit struct {
	queue       *queueLimit
	size        int64
	arrivalTime time.Time
	// decided is nil unless the insert has had to wait. It is closed when the wait ends.
	decided chan struct{}

	// The queue's mutex guards the remaining fields.
	state     creditState
	grantTime time.Time
	// element is in creditQueue.waiting or creditQueue.receiving, in the states of those names.
	element *list.Element
}

// creditQueue is the part of a queueLimit that precedes the bodies.
type creditQueue struct {
	// waiting and receiving hold a *Credit for each insert in that state, oldest first.
	waiting, receiving list.List
	waitingBytes       int64
	// The pending inserts hold a credit, and have not entered the queue.
	pendingCount int
	pendingBytes int64
	// receiveDuration is the shortest recent time from a grant to the end of its body. It covers the round trip to the
	// senders, but not the delay of a saturated gateway, which more credits would lengthen.
	receiveDuration time.Duration
	// maxQueuedBytes is the share of the gateway's memory that the queue may fill.
	maxQueuedBytes int64
	// bypassBytes may enter a full queue without a credit. The first wait fills it, and each credit for a waiting insert adds its size.
	// Otherwise the waiting inserts would keep the queue full, and exclude those that cannot wait: streamed and conditional writes.
	bypassBytes int64
	// The inserts before trialOffset have not delayed a credit since trialTime.
	trialOffset int64
	trialTime   time.Time
	// refusalClock is the time until which earlier refusals have used the refusal rate.
	refusalClock time.Time
}

// requestCredit returns a credit that is granted or waiting. While one waits, advanceCredits must be called periodically.
func (q *queueLimit) requestCredit(now time.Time, size, maxQueuedBytes int64) *Credit {
	credit := &Credit{queue: q, size: RequestOverheadBytes + size, arrivalTime: now}
	if size < 0 || credit.size > maxCreditBytes {
		credit.size = maxCreditBytes
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.maxQueuedBytes = maxQueuedBytes
	if q.waiting.Len() == 0 && q.hasCreditLocked(now) {
		q.grantCreditLocked(credit, now)
		return credit
	}
	if q.endOverloadIfIdleLocked(now); q.waiting.Len() == 0 && !now.Before(q.overloadEndTime) {
		q.bypassBytes = maxBypassBytes
	}
	credit.decided, credit.element = make(chan struct{}), q.waiting.PushBack(credit)
	q.waitingBytes += credit.size
	return credit
}

func (q *queueLimit) hasCreditLocked(now time.Time) bool {
	for q.receiving.Len() > 0 {
		oldest := q.receiving.Front().Value.(*Credit)
		if now.Sub(oldest.grantTime) < maxReceiveDuration {
			break
		}
		q.setStateLocked(oldest, creditOverdue)
	}
	// This can start an overload or a probe.
	q.isFullLocked(now)
	count, queuedBytes := q.inFlightCount+q.pendingCount, q.admittedBytes-q.servedBytes+q.pendingBytes
	switch isOverloaded := now.Before(q.overloadEndTime); {
	case isOverloaded && q.isProbing:
		return !q.exceedsProbeLimitLocked(now, count, queuedBytes)
	case count < minInFlightLimit:
		return true
	case isOverloaded:
		// Credits follow the average rate. A rate that follows each batch of completions would grant them in bursts.
		latency := min(q.receiveDuration+max(q.getStandingLatencyLocked(), minCreditLatency), q.baseLatency+maxQueueDelay)
		limitBytes := int64(q.averageBytesPerSecond * latency.Seconds())
		return queuedBytes < min(max(limitBytes, minQueuedBytes), q.maxQueuedBytes)
	}
	// The queue limit applies only once the log is known to be saturated. Until then, the queue may hold the usual load
	// of one outageTrialInterval, not counting the inserts that may be waiting for an unavailable shard.
	if now.Sub(q.successTime) >= outageTrialInterval && now.Sub(q.trialTime) >= outageTrialInterval {
		q.trialOffset, q.trialTime = q.admittedBytes, now
	}
	queuedBytes = q.admittedBytes - max(q.servedBytes, q.overtakenOffset, q.trialOffset) + q.pendingBytes
	usualBytes := int64(q.averageBytesPerSecond * (q.baseLatency + outageTrialInterval).Seconds())
	return queuedBytes < min(minCreditLimitBytes+usualBytes, q.maxQueuedBytes)
}

func (q *queueLimit) grantCreditLocked(credit *Credit, now time.Time) {
	credit.grantTime = now
	q.setStateLocked(credit, creditReceiving)
}

// setStateLocked keeps the lists and sums consistent with the states.
func (q *queueLimit) setStateLocked(credit *Credit, state creditState) {
	if credit.state == creditWaiting && credit.decided != nil {
		q.waiting.Remove(credit.element)
		q.waitingBytes -= credit.size
		close(credit.decided)
	}
	if credit.state == creditReceiving {
		q.receiving.Remove(credit.element)
	}
	if credit.state == creditReceiving || credit.state == creditReceived {
		q.pendingCount, q.pendingBytes = q.pendingCount-1, q.pendingBytes-credit.size
	}
	if state == creditReceiving {
		credit.element = q.receiving.PushBack(credit)
	}
	if state == creditReceiving || state == creditReceived {
		q.pendingCount, q.pendingBytes = q.pendingCount+1, q.pendingBytes+credit.size
	}
	credit.state = state
}

// grantWaitingLocked serves a burst oldest first. It serves an overload newest first, so that the accepted inserts wait little.
func (q *queueLimit) grantWaitingLocked(now time.Time) {
	for q.waiting.Len() > 0 && q.hasCreditLocked(now) {
		next := q.waiting.Front()
		if now.Before(q.overloadEndTime) {
			next = q.waiting.Back()
		}
		credit := next.Value.(*Credit)
		if now.Before(q.overloadEndTime) && now.Sub(credit.arrivalTime) > maxOverloadGrantWait {
			return
		}
		q.bypassBytes = min(q.bypassBytes+credit.size, maxBypassBytes)
		q.grantCreditLocked(credit, now)
	}
}

// advanceCredits grants and refuses what the passing of time allows, and reports whether an insert still waits.
func (q *queueLimit) advanceCredits(now time.Time) (hasWaiters bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.grantWaitingLocked(now); q.waiting.Len() > 0; {
		oldest := q.waiting.Front().Value.(*Credit)
		waitDuration := now.Sub(oldest.arrivalTime)
		if !now.Before(q.overloadEndTime) {
			if waitDuration < maxQueueDelay {
				break
			}
			q.isProbing, q.drainTime = true, time.Time{}
		}
		q.overloadEndTime = now.Add(overloadHoldTime)
		if waitDuration < overloadCreditWait || q.refusalClock.After(now) {
			break
		}
		q.chargeRefusalLocked(now, 1)
		q.setStateLocked(oldest, creditRefused)
	}
	return q.waiting.Len() > 0
}

// chargeRefusalLocked uses weight times refusalInterval of the refusal clock, and returns how long the refusal must wait for it.
func (q *queueLimit) chargeRefusalLocked(now time.Time, weight int64) time.Duration {
	delay := min(max(q.refusalClock.Sub(now), -refusalBurstDuration), MaxCreditWait)
	q.refusalClock = now.Add(delay + time.Duration(weight)*refusalInterval)
	return delay
}

// endWait reports whether the credit has been granted. If not, it never will be.
func (c *Credit) endWait() (isGranted bool) {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	if c.state == creditWaiting {
		c.queue.setStateLocked(c, creditRefused)
	}
	return c.state != creditRefused
}

// markReceived notes that the whole body has arrived, so the credit counts for however long its decoding takes. c may be nil.
func (c *Credit) markReceived(now time.Time) {
	if c == nil {
		return
	}
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	if c.state == creditReceiving || c.state == creditOverdue {
		c.queue.setStateLocked(c, creditReceived)
		if q, duration := c.queue, min(now.Sub(c.grantTime), maxReceiveDuration); c.size > RequestOverheadBytes+UnreadBodySize {
			q.receiveDuration = min(duration, q.receiveDuration+(duration-q.receiveDuration)/receiveSampleCount)
		}
	}
}

// release returns a credit unless its insert has entered the queue.
func (c *Credit) release(now time.Time) {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	if c.state != creditReturned {
		c.queue.setStateLocked(c, creditReturned)
		c.queue.grantWaitingLocked(now)
	}
}
