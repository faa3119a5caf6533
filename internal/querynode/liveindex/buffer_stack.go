package liveindex

import (
	"slices"
	"sync"
)

const maxIdleBufferCount = 12

// bufferStack holds the most recently used buffers. A sync.Pool alone would keep one for each processor and
// lose the idle ones at every garbage collection, and the next user would find cold memory in either case.
type bufferStack[T any] struct {
	newBuffer func() *T
	mutex     sync.Mutex
	idle      []*T
	// surplus holds the buffers of a burst beyond maxIdleBufferCount, until the garbage collector frees them.
	surplus sync.Pool
}

func (s *bufferStack[T]) takeBuffer() *T {
	s.mutex.Lock()
	last := len(s.idle) - 1
	if last < 0 {
		s.mutex.Unlock()
		if buffer, exists := s.surplus.Get().(*T); exists {
			return buffer
		}
		return s.newBuffer()
	}
	defer s.mutex.Unlock()
	buffer := s.idle[last]
	s.idle[last], s.idle = nil, s.idle[:last]
	return buffer
}

func (s *bufferStack[T]) returnBuffer(buffer *T) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idle) == maxIdleBufferCount {
		s.surplus.Put(s.idle[0])
		s.idle = slices.Delete(s.idle, 0, 1)
	}
	s.idle = append(s.idle, buffer)
}
