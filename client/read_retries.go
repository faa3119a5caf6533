package client

import (
	"context"
	"sync"
	"time"
)

const (
	maxReadRetryCount = 32
	// The refusals of a burst arrive within readBurstDuration. After it, they may outnumber the permits granted by maxExcessReadCount.
	readBurstDuration  = time.Second
	maxExcessReadCount = 256
	// After an overflow, no read is retried until overloadHoldTime passes without a refusal.
	overloadHoldTime = 2 * time.Second
)

// readRetryQueue limits the refused reads of one collection that a Client retries at a time. Otherwise retries would
// multiply an overload. First attempts never wait, so they are quick as soon as it ends. In a lasting overload, a retry
// only displaces a newer read, so refusals are returned at once (journal/search-overload.md).
type readRetryQueue struct {
	permits chan struct{}

	mutex        sync.Mutex
	waitingCount int
	// excessCount is the number of waiters added, less the permits granted, since the end of the burst.
	excessCount int
	// startTime is when waitingCount last rose from 0.
	startTime, overloadEndTime time.Time
	// overflowed is closed and replaced to fail the waiting reads.
	overflowed chan struct{}
}

func (c *Client) getReadRetryQueue(collection string) *readRetryQueue {
	queue, exists := c.readRetryQueues.Load(collection)
	if !exists {
		queue, _ = c.readRetryQueues.LoadOrStore(collection, &readRetryQueue{permits: make(chan struct{}, maxReadRetryCount), overflowed: make(chan struct{})})
	}
	return queue.(*readRetryQueue)
}

// acquire reports whether the read may be retried. ctx must have a deadline.
func (q *readRetryQueue) acquire(ctx context.Context) (hasPermit bool) {
	overflowed, mayWait := q.addWaiter(time.Now())
	if !mayWait {
		return false
	}
	defer func() { q.removeWaiter(hasPermit) }()
	ctx, cancel := limitQueueWait(ctx)
	defer cancel()
	select {
	case q.permits <- struct{}{}:
		return true
	case <-overflowed:
	case <-ctx.Done():
	}
	return false
}

func (q *readRetryQueue) addWaiter(now time.Time) (overflowed <-chan struct{}, mayWait bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !now.Before(q.overloadEndTime) {
		if q.waitingCount == 0 {
			q.startTime = now
		}
		if now.Sub(q.startTime) < readBurstDuration {
			q.excessCount = 0
		}
		if q.excessCount++; q.excessCount <= maxExcessReadCount {
			q.waitingCount++
			return q.overflowed, true
		}
		close(q.overflowed)
		q.overflowed = make(chan struct{})
	}
	q.overloadEndTime = now.Add(overloadHoldTime)
	return nil, false
}

func (q *readRetryQueue) removeWaiter(hasPermit bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingCount--; hasPermit {
		q.excessCount--
	}
}

func (q *readRetryQueue) release() { <-q.permits }

// queueDeadlineMargin keeps a call from being sent too late to be answered.
const queueDeadlineMargin = 2 * time.Second

// limitQueueWait returns the context in which a call may wait in the client. ctx must have a deadline.
func limitQueueWait(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, _ := ctx.Deadline()
	return context.WithDeadline(ctx, deadline.Add(-min(queueDeadlineMargin, time.Until(deadline)/2)))
}
