// Package bufferpool reuses buffers that are too large to keep one for each processor.
package bufferpool

import (
	"slices"
	"sync"
)

const maxIdleBufferCount = 12

// Pool holds the most recently used buffers, and never more than were in use at once. A sync.Pool alone would keep one
// for each processor and lose the idle ones at every garbage collection (journal/query-memory.md).
type Pool[T any] struct {
	// New may be nil, for the zero value.
	New   func() *T
	mutex sync.Mutex
	idle  []*T
	// surplus holds the buffers of a burst beyond maxIdleBufferCount, until the garbage collector frees them.
	surplus sync.Pool
}

// Get returns a buffer with any content.
func (p *Pool[T]) Get() *T {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		if buffer, exists := p.surplus.Get().(*T); exists {
			return buffer
		}
		if p.New == nil {
			return new(T)
		}
		return p.New()
	}
	defer p.mutex.Unlock()
	buffer := p.idle[last]
	p.idle[last], p.idle = nil, p.idle[:last]
	return buffer
}

// Put lets a later Get return buffer.
func (p *Pool[T]) Put(buffer *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == maxIdleBufferCount {
		p.surplus.Put(p.idle[0])
		p.idle = slices.Delete(p.idle, 0, 1)
	}
	p.idle = append(p.idle, buffer)
}
