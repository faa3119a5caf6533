package bench

import (
	"math/rand/v2"
	"sync"

	"golang.org/x/sys/cpu"
)

// striped is an accumulator in several parts, so that concurrent requests seldom wait for the same mutex.
type striped[T any] [32]struct {
	mutex sync.Mutex
	value T
	_     cpu.CacheLinePad
}

// updateAny calls update with exclusive access to a random part.
func (s *striped[T]) updateAny(update func(*T)) { s.updatePart(rand.IntN(len(s)), update) }

// updateAll calls update with exclusive access to each part in turn.
func (s *striped[T]) updateAll(update func(*T)) {
	for index := range s {
		s.updatePart(index, update)
	}
}

func (s *striped[T]) updatePart(index int, update func(*T)) {
	s[index].mutex.Lock()
	defer s[index].mutex.Unlock()
	update(&s[index].value)
}
