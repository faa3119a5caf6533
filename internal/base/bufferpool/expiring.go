package bufferpool

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// expiryInterval is the least time for which an ExpiringPool keeps an unused buffer, and half of the greatest.
const expiryInterval = 2 * time.Second

// Budget bounds the large buffers that several ExpiringPools keep.
type Budget struct {
	MaxByteCount int64
	byteCount    atomic.Int64
}

func (b *Budget) tryReserve(byteCount int64) bool {
	if b.byteCount.Add(byteCount) <= b.MaxByteCount || byteCount == 0 {
		return true
	}
	b.release(byteCount)
	return false
}

func (b *Budget) release(byteCount int64) { b.byteCount.Add(-byteCount) }

// ExpiringPool is a Pool for buffers that take long to grow, and of which a busy process uses many. It keeps all of them while
// they are in frequent use, within Budget. A sync.Pool loses those that are private to an idle processor.
type ExpiringPool[T any] struct {
	New func() *T
	// GetLargeSize returns the bytes of a large buffer, and 0 for any other. A large buffer counts towards Budget, and expires
	// even among the maxIdleBufferCount most recently used, so a pool that is no longer used returns its part of Budget.
	GetLargeSize func(*T) int64
	Budget       *Budget

	mutex sync.Mutex
	// idle is a stack. Its first unusedCount buffers have not been used since timer was started.
	idle        []idleBuffer[T]
	unusedCount int
	// timer is nil while no buffer can expire.
	timer *time.Timer
}

type idleBuffer[T any] struct {
	buffer    *T
	largeSize int64
}

func (b idleBuffer[T]) isLarge() bool { return b.largeSize > 0 }

// Get returns a buffer with any content.
func (p *ExpiringPool[T]) Get() *T {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		return p.New()
	}
	defer p.mutex.Unlock()
	taken := p.idle[last]
	p.Budget.release(taken.largeSize)
	p.idle, p.unusedCount = slices.Delete(p.idle, last, last+1), min(p.unusedCount, last)
	return taken.buffer
}

// Put lets a later Get return buffer, unless it exceeds the rest of Budget.
func (p *ExpiringPool[T]) Put(buffer *T) {
	added := idleBuffer[T]{buffer, p.GetLargeSize(buffer)}
	if !p.Budget.tryReserve(added.largeSize) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idle = append(p.idle, added); p.timer == nil && (len(p.idle) > maxIdleBufferCount || added.isLarge()) {
		p.startTimerLocked()
	}
}

func (p *ExpiringPool[T]) startTimerLocked() {
	p.unusedCount, p.timer = len(p.idle), time.AfterFunc(expiryInterval, p.dropUnusedBuffers)
}

func (p *ExpiringPool[T]) dropUnusedBuffers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, unused := range p.idle[:p.unusedCount] {
		p.Budget.release(unused.largeSize)
	}
	surplusCount := min(max(len(p.idle)-maxIdleBufferCount, 0), p.unusedCount)
	p.idle, p.timer = slices.Concat(slices.DeleteFunc(p.idle[surplusCount:p.unusedCount], idleBuffer[T].isLarge), p.idle[p.unusedCount:]), nil
	if len(p.idle) > maxIdleBufferCount || slices.ContainsFunc(p.idle, idleBuffer[T].isLarge) {
		p.startTimerLocked()
	}
}
