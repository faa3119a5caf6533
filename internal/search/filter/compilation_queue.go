package filter

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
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
var largeQueue, interpretedQueues = newCompilationQueues(1)[0], newCompilationQueues(len(interpretedSizeLimits) + 1)

// interpretedSizeLimits are the greatest expression sizes of interpretedQueues, except for the last.
var interpretedSizeLimits = [...]int{maxSmallSize / 64, maxSmallSize / 8}

func selectInterpretedQueue(expressionSize int) *compilationQueue {
	index, _ := slices.BinarySearch(interpretedSizeLimits[:], expressionSize)
	return interpretedQueues[index]
}

// compilationQueue limits the concurrency of a kind of compilation, which cannot be preempted or canceled once it runs.
type compilationQueue struct {
	// A compilation needs one of permits, and then one of sharedPermits. The queues that share those therefore get them in rotation.
	permits, sharedPermits *semaphore.Weighted
	// queuedBytes includes the running compilations.
	queuedBytes    atomic.Int64
	maxQueuedBytes int64
}

// newCompilationQueues returns queueCount queues that share a quarter of the cores.
func newCompilationQueues(queueCount int) (queues []*compilationQueue) {
	concurrency := int64(min(max(runtime.GOMAXPROCS(0)/4, 1), maxCompilationCount))
	sharedPermits := semaphore.NewWeighted(concurrency)
	for range queueCount {
		queues = append(queues, &compilationQueue{
			permits: semaphore.NewWeighted(concurrency), sharedPermits: sharedPermits, maxQueuedBytes: concurrency * queuedBytesPerCompilation,
		})
	}
	return queues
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
	} else if err = queue.permits.Acquire(ctx, 1); err == nil {
		if err = queue.sharedPermits.Acquire(ctx, 1); err != nil {
			queue.permits.Release(1)
		}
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
		c.queue.sharedPermits.Release(1)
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
