package client

import (
	"container/list"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
)

const (
	minWindowBytes = 1 << 20
	// maxWindowBytes is the initial limit, which has no effect.
	maxWindowBytes = 1 << 40
	// Each acknowledged insert adds 1/windowGrowthDivisor of its size to the limit.
	windowGrowthDivisor = 4
	// The limit doubles in each windowDoublingInterval without a refusal, even if no insert completes.
	windowDoublingInterval = time.Second
)

// insertWindow limits the bytes of a Client's unanswered inserts into one collection, so that refused bytes do not take
// the bandwidth that would end an overload. A refusal halves the limit (journal/queue-delay-limit.md).
type insertWindow struct {
	mutex                 sync.Mutex
	limitBytes, usedBytes int64
	// growthTime is when the limit was last halved or doubled.
	growthTime time.Time
	// decreaseCount makes the refusals of inserts that were sent under the same limit count once.
	decreaseCount int
	// waiters holds a *windowSlot for each waiting insert, oldest first.
	waiters list.List
}

// windowSlot is the share of the window that one attempt holds, from its start to the end of its retry delay.
// A nil slot belongs to a call without a window.
type windowSlot struct {
	window *insertWindow
	size   int64
	// startTime is that of the call, so that a retry waits ahead of later calls.
	startTime time.Time
	// The window's mutex guards the remaining fields. granted is nil unless the attempt has had to wait.
	isHeld, wasHeld bool
	decreaseCount   int
	granted         chan struct{}
}

func (c *Client) newWindowSlot(collection string, size int) *windowSlot {
	window, exists := c.insertWindows.Load(collection)
	if !exists {
		window, _ = c.insertWindows.LoadOrStore(collection, &insertWindow{limitBytes: maxWindowBytes})
	}
	return &windowSlot{window: window.(*insertWindow), size: int64(size), startTime: time.Now()}
}

// tryHoldLocked always admits one insert, whatever its size.
func (w *insertWindow) tryHoldLocked(slot *windowSlot) bool {
	for w.limitBytes < maxWindowBytes && time.Since(w.growthTime) >= windowDoublingInterval {
		w.limitBytes, w.growthTime = 2*w.limitBytes, w.growthTime.Add(windowDoublingInterval)
	}
	if w.usedBytes >= w.limitBytes {
		return false
	}
	w.usedBytes += slot.size
	slot.isHeld, slot.wasHeld, slot.decreaseCount = true, true, w.decreaseCount
	return true
}

func (w *insertWindow) grantWaitersLocked() {
	for w.waiters.Len() > 0 && w.tryHoldLocked(w.waiters.Front().Value.(*windowSlot)) {
		close(w.waiters.Remove(w.waiters.Front()).(*windowSlot).granted)
	}
}

func (w *insertWindow) addWaiterLocked(slot *windowSlot) *list.Element {
	// Only a slot that has been held is older than other waiters, and it belongs near the front.
	for element := w.waiters.Front(); slot.wasHeld && element != nil; element = element.Next() {
		if slot.startTime.Before(element.Value.(*windowSlot).startTime) {
			return w.waiters.InsertBefore(slot, element)
		}
	}
	return w.waiters.PushBack(slot)
}

// acquire reports whether the slot is held before ctx ends. It waits only if mayWait is set. ctx must have a deadline.
func (s *windowSlot) acquire(ctx context.Context, mayWait bool) bool {
	if s == nil {
		return true
	}
	w := s.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.grantWaitersLocked(); w.waiters.Len() == 0 && w.tryHoldLocked(s) || !mayWait {
		return s.isHeld
	}
	ctx, cancel := limitQueueWait(ctx)
	defer cancel()
	s.granted = make(chan struct{})
	defer w.waiters.Remove(w.addWaiterLocked(s))
	for !s.isHeld && ctx.Err() == nil {
		w.mutex.Unlock()
		select {
		case <-s.granted:
		case <-ctx.Done():
		case <-time.After(windowDoublingInterval):
		}
		w.mutex.Lock()
		w.grantWaitersLocked()
	}
	return s.isHeld
}

// recordOutcome adapts the limit to the failure of the slot's attempt, which is nil after a success.
func (s *windowSlot) recordOutcome(failure *Error) {
	if s == nil {
		return
	}
	w := s.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case failure == nil:
		w.limitBytes = min(w.limitBytes+s.size/windowGrowthDivisor, maxWindowBytes)
	case isThroughputRefusal(failure) && s.decreaseCount == w.decreaseCount:
		w.limitBytes, w.growthTime = max(min(w.limitBytes, w.usedBytes)/2, minWindowBytes), time.Now()
		w.decreaseCount++
	}
}

// release does nothing unless the slot is held.
func (s *windowSlot) release() {
	if s == nil {
		return
	}
	w := s.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if s.isHeld {
		w.usedBytes, s.isHeld = w.usedBytes-s.size, false
		w.grantWaitersLocked()
	}
}

// isThroughputRefusal excludes the long delays of a full backlog or disk, which may concern only one shard.
func isThroughputRefusal(failure *Error) bool {
	return failure.Code == codes.ResourceExhausted && failure.RetryDelay <= maxBackoff
}

// newWindowError returns the error of an insert of rowCount rows that found no space in its window.
func newWindowError(rowCount int) *Error {
	failure := &Error{
		Code: codes.ResourceExhausted, Retryable: true, RefusedRows: make([]int, rowCount),
		Message: "the collection is overloaded: the cluster has refused earlier inserts, and the client's insert window is full",
	}
	for index := range failure.RefusedRows {
		failure.RefusedRows[index] = index
	}
	return failure
}
