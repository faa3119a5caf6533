package client

import (
	"context"
	"time"
)

const maxReadRetryCount = 32

// readRetrySemaphore limits the refused reads of one collection that a Client retries at a time. Otherwise retries would
// multiply an overload. First attempts never wait, so they are quick as soon as it ends (journal/search-overload.md).
type readRetrySemaphore chan struct{}

func (c *Client) getReadRetrySemaphore(collection string) readRetrySemaphore {
	semaphore, exists := c.readRetrySemaphores.Load(collection)
	if !exists {
		semaphore, _ = c.readRetrySemaphores.LoadOrStore(collection, make(readRetrySemaphore, maxReadRetryCount))
	}
	return semaphore.(readRetrySemaphore)
}

// acquire reports whether the read may be retried. ctx must have a deadline.
func (s readRetrySemaphore) acquire(ctx context.Context) bool {
	ctx, cancel := limitQueueWait(ctx)
	defer cancel()
	select {
	case s <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (s readRetrySemaphore) release() { <-s }

// queueDeadlineMargin keeps a call from being sent too late to be answered.
const queueDeadlineMargin = 2 * time.Second

// limitQueueWait returns the context in which a call may wait in the client. ctx must have a deadline.
func limitQueueWait(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, _ := ctx.Deadline()
	return context.WithDeadline(ctx, deadline.Add(-min(queueDeadlineMargin, time.Until(deadline)/2)))
}
