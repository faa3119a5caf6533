package postings

import (
	"sync/atomic"
	"unsafe"
)

// growingSlice is a slice that one writer replaces by longer ones. Unlike a pointer to a slice, it costs a reader no further cache miss.
type growingSlice[Element any] struct {
	first  atomic.Pointer[Element]
	length atomic.Int32
}

// loadElements loads the length first, so the elements are at least that many.
func (s *growingSlice[Element]) loadElements() []Element {
	length := s.length.Load()
	return unsafe.Slice(s.first.Load(), length)
}

func (s *growingSlice[Element]) storeElements(grown []Element) {
	s.first.Store(&grown[0])
	s.length.Store(int32(len(grown)))
}

// copyWords returns length words that start with those of words.
func copyWords(words []atomic.Uint64, length int) []atomic.Uint64 {
	copied := make([]atomic.Uint64, length)
	for index := range words {
		copied[index].Store(words[index].Load())
	}
	return copied
}
