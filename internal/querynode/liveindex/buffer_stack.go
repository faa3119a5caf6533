package liveindex

import "sync"

// bufferStack holds as many buffers as have been in use at once. A sync.Pool would keep one for each processor and
// lose the idle ones at every garbage collection, and the next user would find cold memory in either case.
type bufferStack[T any] struct {
	newBuffer func() *T
	mutex     sync.Mutex
	idle      []*T
}

func (s *bufferStack[T]) takeBuffer() *T {
	s.mutex.Lock()
	last := len(s.idle) - 1
	if last < 0 {
		s.mutex.Unlock()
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
	s.idle = append(s.idle, buffer)
}
