package filter

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// maxCompilationCount bounds the memory of the concurrent compilations of one queue.
	maxCompilationCount = 8
	// queuedBytesPerCompilation is about a second of parsing.
	queuedBytesPerCompilation = 2 * MaxSize
	// minQueuedSize is the least that one expression counts for.
	minQueuedSize = 1 << 10
)

// ErrOverloaded refuses a compilation for which a queue has no room.
var ErrOverloaded = errors.New("too many filters are being compiled")

// The queues are separate, so that long lists of IDs delay no short filter. A short filter of direct tests needs neither.
var largeQueue, interpretedQueue = newCompilationQueue(), newCompilationQueue()

// compilationQueue limits the concurrency of a kind of compilation, which cannot be preempted or canceled once it runs.
type compilationQueue struct {
	permits *semaphore.Weighted
	// queuedBytes includes the running compilations.
	queuedBytes    atomic.Int64
	maxQueuedBytes int64
}

func newCompilationQueue() *compilationQueue {
	concurrency := int64(min(max(runtime.GOMAXPROCS(0)/4, 1), maxCompilationCount))
	return &compilationQueue{permits: semaphore.NewWeighted(concurrency), maxQueuedBytes: concurrency * queuedBytesPerCompilation}
}

// compilation is one call of CompileContext.
type compilation struct {
	Options
	// queue is nil until the compilation holds a permit.
	queue      *compilationQueue
	queuedSize int64
}

// acquirePermit does nothing if c has a permit of any queue.
func (c *compilation) acquirePermit(ctx context.Context, queue *compilationQueue, expressionSize int) error {
	if c.queue != nil {
		return nil
	}
	size := int64(max(expressionSize, minQueuedSize))
	var err error
	if queuedBytes := queue.queuedBytes.Add(size); c.RefusesExcess && queuedBytes > queue.maxQueuedBytes {
		err = fmt.Errorf("%w: %d bytes of expressions exceed the limit of %d", ErrOverloaded, queuedBytes, queue.maxQueuedBytes)
	} else {
		err = queue.permits.Acquire(ctx, 1)
	}
	if err != nil {
		queue.queuedBytes.Add(-size)
		return err
	}
	c.queue, c.queuedSize = queue, size
	return nil
}

func (c *compilation) releasePermit() {
	if c.queue != nil {
		c.queue.queuedBytes.Add(-c.queuedSize)
		c.queue.permits.Release(1)
	}
}

// admitParsing acquires a permit if expression is large.
func (c *compilation) admitParsing(ctx context.Context, expression string) error {
	if len(expression) <= maxSmallSize {
		return ctx.Err()
	}
	return c.acquirePermit(ctx, largeQueue, len(expression))
}
