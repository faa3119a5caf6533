package checker

import (
	"sync"
	"sync/atomic"
)

// combiningMutex lets a goroutine that needs no result queue its update instead of waiting. The next holder applies
// the queued updates in order, so the state that any holder sees is as if every update had waited.
//
// Nearly every large write overwrites a hot key. With a plain mutex, one preempted holder made thousands
// of writes queue for that key's partition, and they never caught up (journal/history-checker.md).
type combiningMutex struct {
	mutex sync.Mutex
	// newest is the top of a stack.
	newest atomic.Pointer[queuedUpdate]
}

type queuedUpdate struct {
	apply func()
	next  *queuedUpdate
}

func (m *combiningMutex) Lock() {
	m.mutex.Lock()
	m.applyUpdates()
}

func (m *combiningMutex) TryLock() bool {
	isLocked := m.mutex.TryLock()
	if isLocked {
		m.applyUpdates()
	}
	return isLocked
}

func (m *combiningMutex) Unlock() { m.mutex.Unlock() }

// queueUpdate makes the next holder call apply.
func (m *combiningMutex) queueUpdate(apply func()) {
	update := &queuedUpdate{apply, m.newest.Load()}
	for !m.newest.CompareAndSwap(update.next, update) {
		update.next = m.newest.Load()
	}
}

func (m *combiningMutex) applyUpdates() {
	if m.newest.Load() == nil {
		return
	}
	var oldest *queuedUpdate
	for update := m.newest.Swap(nil); update != nil; {
		update.next, oldest, update = oldest, update, update.next
	}
	for ; oldest != nil; oldest = oldest.next {
		oldest.apply()
	}
}
