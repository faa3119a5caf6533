// Package multiplex is the client side of concurrent calls that share one stream. It queues and numbers their requests,
// and returns each result to its caller. Its user owns the stream, with one goroutine that sends and one that receives.
package multiplex

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"
)

// Call is one request. Its caller sets Request, which then belongs to the sender, and reads IsSent, Result and Err once it has ended.
type Call[Request, Result any] struct {
	Request Request
	// ID and Deadline are for the sender. Deadline is zero if the caller has none.
	ID       uint64
	Deadline time.Time
	// If IsSent is false, the request will never be sent. Otherwise exactly one of Result and Err is set.
	IsSent bool
	Result Result
	Err    error

	onEnd func()
}

// Batch is the content of one message of the stream.
type Batch[Request, Result any] struct {
	Calls []*Call[Request, Result]
	// AbandonedIDs holds the sent calls whose callers have stopped waiting since the last batch.
	AbandonedIDs []uint64
	// InFlightCount includes Calls.
	InFlightCount int
}

// Multiplexer holds the calls of one stream. Its methods may be called concurrently.
type Multiplexer[Request any, Result interface{ GetId() uint64 }] struct {
	maxCallCount int

	mutex   sync.Mutex
	hasWork sync.Cond
	// A call is in queued or inFlight until it ends. Whoever removes it from them calls its onEnd, without the mutex.
	queued       []*Call[Request, Result]
	inFlight     map[uint64]*Call[Request, Result]
	abandonedIDs []uint64
	lastID       uint64
	isClosed     bool
}

// New returns a multiplexer that leaves a call unsent while maxCallCount others wait.
func New[Request any, Result interface{ GetId() uint64 }](maxCallCount int) *Multiplexer[Request, Result] {
	m := &Multiplexer[Request, Result]{maxCallCount: maxCallCount, inFlight: map[uint64]*Call[Request, Result]{}}
	m.hasWork.L = &m.mutex
	return m
}

// RunCall waits for the result of call, or until ctx ends.
func (m *Multiplexer[Request, Result]) RunCall(ctx context.Context, call *Call[Request, Result]) {
	call.Deadline, _ = ctx.Deadline()
	done := make(chan struct{})
	if !m.StartCall(call, func() { close(done) }) {
		return
	}
	select {
	case <-done:
	case <-ctx.Done():
		m.AbandonCall(call, status.FromContextError(ctx.Err()).Err())
		<-done
	}
}

// StartCall returns false if the multiplexer is full or closed. Otherwise onEnd, which must not block, is called exactly once.
func (m *Multiplexer[Request, Result]) StartCall(call *Call[Request, Result], onEnd func()) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed || len(m.queued)+len(m.inFlight) >= m.maxCallCount {
		return false
	}
	call.onEnd, m.queued = onEnd, append(m.queued, call)
	m.hasWork.Signal()
	return true
}

// AbandonCall ends call unless it has ended. If it was sent, cause becomes its Err.
func (m *Multiplexer[Request, Result]) AbandonCall(call *Call[Request, Result], cause error) {
	if m.removeCall(call, cause) {
		call.onEnd()
	}
}

func (m *Multiplexer[Request, Result]) removeCall(call *Call[Request, Result], cause error) (isRemoved bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.inFlight[call.ID] == call {
		delete(m.inFlight, call.ID)
		call.Err, m.abandonedIDs = cause, append(m.abandonedIDs, call.ID)
		m.hasWork.Signal()
		return true
	}
	index := slices.Index(m.queued, call)
	if index >= 0 {
		m.queued = slices.Delete(m.queued, index, index+1)
	}
	return index >= 0
}

// WaitForWork blocks until there is something to send. It returns false once the multiplexer is closed.
func (m *Multiplexer[Request, Result]) WaitForWork() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.queued) == 0 && len(m.abandonedIDs) == 0 && !m.isClosed {
		m.hasWork.Wait()
	}
	return !m.isClosed
}

// TakeBatch moves up to maxCount queued calls into flight. The batch may be empty.
func (m *Multiplexer[Request, Result]) TakeBatch(maxCount int) Batch[Request, Result] {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	batch := Batch[Request, Result]{Calls: slices.Clone(m.queued[:min(len(m.queued), maxCount)]), AbandonedIDs: m.abandonedIDs}
	for _, call := range batch.Calls {
		m.lastID++
		call.IsSent, call.ID, m.inFlight[m.lastID] = true, m.lastID, call
	}
	m.queued, m.abandonedIDs, batch.InFlightCount = slices.Delete(m.queued, 0, len(batch.Calls)), nil, len(m.inFlight)
	return batch
}

// DeliverResults ignores the results of abandoned calls.
func (m *Multiplexer[Request, Result]) DeliverResults(results []Result) {
	answered := make([]*Call[Request, Result], 0, len(results))
	m.mutex.Lock()
	for _, result := range results {
		if call := m.inFlight[result.GetId()]; call != nil {
			delete(m.inFlight, call.ID)
			call.Result, answered = result, append(answered, call)
		}
	}
	m.mutex.Unlock()
	// Waking the callers takes far longer, and would keep new calls out of the queue if the mutex were held.
	endCalls(answered)
}

func endCalls[Request, Result any](calls []*Call[Request, Result]) {
	for _, call := range calls {
		call.onEnd()
	}
}

// Close returns the queued and all later calls unsent. Those in flight can still get their results.
func (m *Multiplexer[Request, Result]) Close() {
	m.mutex.Lock()
	unsent := m.queued
	m.queued, m.isClosed = nil, true
	m.hasWork.Signal()
	m.mutex.Unlock()
	endCalls(unsent)
}

// Fail is Close, and also ends the calls in flight with cause.
func (m *Multiplexer[Request, Result]) Fail(cause error) {
	m.Close()
	m.mutex.Lock()
	failed := slices.Collect(maps.Values(m.inFlight))
	clear(m.inFlight)
	m.mutex.Unlock()
	for _, call := range failed {
		call.Err = cause
	}
	endCalls(failed)
}
