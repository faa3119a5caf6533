package logclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// Write is the part of one request that belongs to one shard.
type Write struct {
	Shard uint32
	record.Write
	// AgeTime is the instant at which the write had RetryAgeMillis. Zero means the start of the append.
	AgeTime clock.Instant
}

// AppendResult holds the position of a committed write's last row, or an error.
type AppendResult struct {
	Position uint64
	Err      *AppendError
	// Condition is nil unless a conditional write has skipped rows or is stale. A stale write is not committed.
	Condition *logpb.ConditionResult
	// MayCommit is set for a stale write if an earlier attempt of this call has no definite outcome.
	MayCommit bool
}

// AppendError describes a write that was not acknowledged. When the context ends, Code is
// CODE_UNKNOWN_OUTCOME if MayCommit is set, and CODE_NOT_LEADER otherwise.
type AppendError struct {
	Code       logpb.Code
	Message    string
	RetryDelay time.Duration
	// MayCommit is set if an attempt of this call has no definite outcome.
	MayCommit bool
}

func (e *AppendError) Error() string { return e.Message }

// appendCall collects the results of one Append.
type appendCall struct {
	client     *Client
	collection *metapb.Collection
	startTime  clock.Instant
	pending    []pendingWrite
	results    []AppendResult
	onDone     func([]AppendResult)

	// mutex also guards the attempt state of the call's pending writes.
	mutex          sync.Mutex
	remainingCount int
}

// pendingWrite is in at most one of the retry queue, a stream's queue and a stream's in-flight table.
type pendingWrite struct {
	*Write
	call        *appendCall
	group       shard.GroupID
	encodedSize int
	result      *AppendResult
	// unresolvedAttemptCount counts the attempts that were sent and not definitely rejected.
	unresolvedAttemptCount int
	finished               bool
}

// Append returns the result of each write. It retries across leader changes until ctx ends; the
// log's retry table makes that safe. The client may read the writes after Append returns, so the
// caller must not modify or reuse them.
func (c *Client) Append(ctx context.Context, collection *metapb.Collection, writes []Write) []AppendResult {
	if len(writes) == 0 {
		return nil
	}
	done := make(chan struct{})
	call := c.newAppendCall(collection, writes, func([]AppendResult) { close(done) })
	if ctx.Err() == nil {
		c.dispatchCall(call)
	}
	select {
	case <-done:
	case <-ctx.Done():
		call.abort(ctx.Err())
	}
	return call.results
}

// StartAppend is Append without blocking, for at least one write. It retries until the caller aborts it.
// onDone is called once, possibly before StartAppend returns, and at the latest by abort. It runs on a shared
// goroutine with locks held, so it must neither block nor call abort or the client.
func (c *Client) StartAppend(collection *metapb.Collection, writes []Write, onDone func([]AppendResult)) (abort func(cause error)) {
	call := c.newAppendCall(collection, writes, onDone)
	c.dispatchCall(call)
	return call.abort
}

func (c *Client) newAppendCall(collection *metapb.Collection, writes []Write, onDone func([]AppendResult)) *appendCall {
	c.runningCallCount.Add(1)
	call := &appendCall{
		client: c, collection: collection, startTime: clock.Now(), onDone: onDone, remainingCount: len(writes),
		pending: make([]pendingWrite, len(writes)), results: make([]AppendResult, len(writes)),
	}
	for index := range writes {
		write := &writes[index]
		call.pending[index] = pendingWrite{
			Write: write, call: call, group: getGroupID(collection, write.Shard), encodedSize: write.EncodedSize(), result: &call.results[index],
		}
	}
	return call
}

func (c *Client) dispatchCall(call *appendCall) {
	batch := make([]*pendingWrite, len(call.pending))
	for index := range batch {
		batch[index] = &call.pending[index]
	}
	c.dispatchWrites(batch)
}

// abort fails the writes that have no result.
func (c *appendCall) abort(cause error) {
	for index := range c.pending {
		message := fmt.Sprintf("no log leader acknowledged the write to shard %d: %v", c.pending[index].Shard, cause)
		c.pending[index].finish(0, &AppendError{Code: logpb.Code_CODE_NOT_LEADER, Message: message})
	}
	c.client.hasAbortedCalls.Store(true)
	c.client.retryNeeded.Notify()
}

// beginAttempt reports whether the write may be sent. A write reported as refused is never sent later.
func (w *pendingWrite) beginAttempt() bool {
	w.call.mutex.Lock()
	defer w.call.mutex.Unlock()
	w.unresolvedAttemptCount++
	return !w.finished
}

// rejectAttempt records that one attempt definitely wrote nothing.
func (w *pendingWrite) rejectAttempt() {
	w.call.mutex.Lock()
	defer w.call.mutex.Unlock()
	w.unresolvedAttemptCount--
}

func (w *pendingWrite) isFinished() bool {
	w.call.mutex.Lock()
	defer w.call.mutex.Unlock()
	return w.finished
}

// finish sets the write's result, unless it has one.
func (w *pendingWrite) finish(position uint64, err *AppendError) {
	w.finishWithResult(AppendResult{Position: position, Err: err})
}

func (w *pendingWrite) finishWithResult(result AppendResult) {
	w.call.mutex.Lock()
	defer w.call.mutex.Unlock()
	if w.finished {
		return
	}
	if err := result.Err; err != nil && w.unresolvedAttemptCount > 0 {
		err.MayCommit = true
		if err.Code == logpb.Code_CODE_NOT_LEADER {
			err.Code = logpb.Code_CODE_UNKNOWN_OUTCOME
		}
	}
	result.MayCommit = result.Condition.GetIsStale() && w.unresolvedAttemptCount > 1
	*w.result, w.finished = result, true
	if w.call.remainingCount--; w.call.remainingCount == 0 {
		w.call.client.runningCallCount.Add(-1)
		w.call.onDone(w.call.results)
	}
}

// dispatchWrites queues each write for its leader, with one lock acquisition per leader. It reorders writes.
func (c *Client) dispatchWrites(writes []*pendingWrite) {
	for len(writes) > 0 {
		target, count, version := c.leaders.partitionByFirstLeader(writes)
		if target == nil || !target.appends.enqueueWrites(writes[:count], version) {
			c.deferWrites(writes[:count])
		}
		writes = writes[count:]
	}
}

// partitionByFirstLeader moves the count writes that share the leader of writes[0] to the front.
func (t *leaderTable) partitionByFirstLeader(writes []*pendingWrite) (target *peer, count int, version uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	target = t.leaders[writes[0].group].peer
	for index, write := range writes {
		if t.leaders[write.group].peer == target {
			writes[count], writes[index] = write, writes[count]
			count++
		}
	}
	return target, count, t.version
}

// retryQueue holds the writes of running Append calls that wait for a leader.
type retryQueue struct {
	mutex  sync.Mutex
	writes []*pendingWrite
}

// deferWrites retries writes after the next announcement or retryInterval.
func (c *Client) deferWrites(writes []*pendingWrite) {
	dropped := c.getCatalogState().Dropped
	c.retries.mutex.Lock()
	defer c.retries.mutex.Unlock()
	for _, write := range writes {
		if dropped[write.group.Collection] {
			write.finish(0, &AppendError{Code: logpb.Code_CODE_DROPPED, Message: ErrDropped.Error()})
		} else if !write.isFinished() {
			c.retries.writes = append(c.retries.writes, write)
			c.retryNeeded.Notify()
		}
	}
}

func (q *retryQueue) takeWrites() []*pendingWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	writes := q.writes
	q.writes = nil
	return writes
}
