package bufferpool

import (
	"slices"
	"sync"
	"time"
)

// expiryInterval is the least time for which an ExpiringPool keeps an unused buffer, and half of the greatest.
const expiryInterval = 2 * time.Second

// ExpiringPool is a Pool for buffers that take long to grow, and of which a busy process uses many. It keeps all of them while
// they are in frequent use. A sync.Pool loses those that are private to an idle processor.
type ExpiringPool[T any] struct {
	New func() *T
	// IsLarge reports whether a buffer expires even among the maxIdleBufferCount most recently used.
	IsLarge func(*T) bool

	mutex sync.Mutex
	// idle is a stack. Its first unusedCount buffers have not been used since timer was started.
	idle        []*T
	unusedCount int
	// timer is nil while no buffer can expire.
	timer *time.Timer
}

// Get returns a buffer with any content.
func (p *ExpiringPool[T]) Get() *T {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		return p.New()
	}
	defer p.mutex.Unlock()
	buffer := p.idle[last]
	p.idle, p.unusedCount = slices.Delete(p.idle, last, last+1), min(p.unusedCount, last)
	return buffer
}

// Put lets a later Get return buffer.
func (p *ExpiringPool[T]) Put(buffer *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idle = append(p.idle, buffer); p.timer == nil && (len(p.idle) > maxIdleBufferCount || p.IsLarge(buffer)) {
		p.startTimerLocked()
	}
}

func (p *ExpiringPool[T]) startTimerLocked() {
	p.unusedCount, p.timer = len(p.idle), time.AfterFunc(expiryInterval, p.dropUnusedBuffers)
}

func (p *ExpiringPool[T]) dropUnusedBuffers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	surplusCount := min(max(len(p.idle)-maxIdleBufferCount, 0), p.unusedCount)
	p.idle, p.timer = slices.Concat(slices.DeleteFunc(p.idle[surplusCount:p.unusedCount], p.IsLarge), p.idle[p.unusedCount:]), nil
	if len(p.idle) > maxIdleBufferCount || slices.ContainsFunc(p.idle, p.IsLarge) {
		p.startTimerLocked()
	}
}
