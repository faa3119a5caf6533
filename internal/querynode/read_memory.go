package querynode

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A read may grow only if it leaves freeMultiple times its size free, or half of the limit if that is less.
const freeMultiple = 16

var errReadMemoryExhausted = status.Error(codes.ResourceExhausted,
	"the buffers of concurrent reads have reached their share of the query node's --memory-limit; retry later")

// readBudget bounds the memory of all reads of a node: compiled filters, lookups and masks of the term index, searchers and facet tables.
// It refuses instead of queueing, because reads that wait for more memory while they hold some could deadlock.
//
// Large reads leave room for small ones, so the costly caller is the one that is refused. One read at a time that does not fit is
// admitted beside the others, so every valid read can succeed (journal/read-memory-budget.md).
type readBudget struct {
	limit int64

	mutex sync.Mutex
	// sharedBytes excludes the bytes of oversized, which may be nil.
	sharedBytes int64
	oversized   *readMemory
}

// readMemory is the share of one read in a readBudget. It is safe for concurrent use, and a nil value admits everything.
type readMemory struct {
	budget *readBudget
	// cancel ends the context of the read.
	cancel context.CancelCauseFunc
	// The budget's mutex guards size.
	size int64
	// filters lasts until the read ends. Only the goroutine of the call uses it.
	filters memoryCharge
}

type readMemoryKey struct{}

// getReadMemory returns nil outside runWithinBudget.
func getReadMemory(ctx context.Context) *readMemory {
	memory, _ := ctx.Value(readMemoryKey{}).(*readMemory)
	return memory
}

// serveRead is runWithinBudget with the budget of n, and counts the refusals.
func serveRead[Request, Response any](
	ctx context.Context, n *queryNode, request Request, read func(context.Context, Request) (*Response, error),
) (*Response, error) {
	response, err := runWithinBudget(ctx, &n.memory.reads, request, read)
	if errors.Is(err, errReadMemoryExhausted) {
		n.metrics.refusedReads.Inc()
	}
	return response, err
}

// runWithinBudget calls read with a context for getReadMemory. A refused charge cancels that context, which ends the read wherever it
// is. A canceled filter rejects rows, so the read's result is then discarded even if it has no error.
func runWithinBudget[Request, Response any](
	ctx context.Context, budget *readBudget, request Request, read func(context.Context, Request) (*Response, error),
) (*Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	memory := &readMemory{budget: budget, cancel: cancel}
	memory.filters.memory = memory
	defer memory.filters.release()
	response, err := read(context.WithValue(ctx, readMemoryKey{}, memory), request)
	if errors.Is(context.Cause(ctx), errReadMemoryExhausted) {
		return nil, errReadMemoryExhausted
	}
	return response, err
}

// charge adds byteCount to the read, or refuses the read.
func (m *readMemory) charge(byteCount int64) (isAdmitted bool) {
	if m == nil || byteCount <= 0 {
		return true
	}
	isAdmitted = m.budget.tryResize(m, byteCount)
	if !isAdmitted {
		m.cancel(errReadMemoryExhausted)
	}
	return isAdmitted
}

// chargeFilter is charge for bytes that the read holds until it ends.
func (m *readMemory) chargeFilter(byteCount int) (isAdmitted bool) {
	return m == nil || m.filters.growTo(m.filters.size+int64(byteCount))
}

// release returns bytes of successful calls of charge.
func (m *readMemory) release(byteCount int64) {
	if m != nil && byteCount > 0 {
		m.budget.tryResize(m, -byteCount)
	}
}

// tryResize always succeeds for a negative change.
func (b *readBudget) tryResize(read *readMemory, change int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size, otherBytes, isOversized := read.size+change, b.sharedBytes, b.oversized == read
	if !isOversized {
		otherBytes -= read.size
	}
	fits := size == 0 || otherBytes+size+min(freeMultiple*size, b.limit/2) <= b.limit
	switch {
	case fits || change < 0 && !isOversized:
		b.sharedBytes = otherBytes + size
		if isOversized {
			b.oversized = nil
		}
	case isOversized || b.oversized == nil:
		b.sharedBytes, b.oversized = otherBytes, read
	default:
		return false
	}
	read.size = size
	return true
}

// memoryCharge is the part of a readMemory that one buffer of the read holds. One goroutine at a time may use it.
type memoryCharge struct {
	memory *readMemory
	size   int64
}

// growTo raises the charge to at least size bytes.
func (c *memoryCharge) growTo(size int64) (isAdmitted bool) {
	isAdmitted = c.memory.charge(size - c.size)
	if isAdmitted {
		c.size = max(c.size, size)
	}
	return isAdmitted
}

// release may be called repeatedly.
func (c *memoryCharge) release() {
	c.memory.release(c.size)
	c.size = 0
}
