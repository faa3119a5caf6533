package postings

import "math/bits"

const (
	minReferenceSetCapacity = 512
	// maxKeptReferenceSetCapacity bounds the work of clearing a set.
	maxKeptReferenceSetCapacity = 4096
)

// referenceSet is a hash set with linear probing. A map took 4% of a deep search.
// The zero value is empty. No reference is 0, because positions start at 1.
type referenceSet struct {
	// cells has a length that is a power of two, and is at most half full.
	cells []reference
	count int
}

func (s *referenceSet) reset() {
	if len(s.cells) > maxKeptReferenceSetCapacity {
		s.cells = nil
	} else if s.count > 0 {
		clear(s.cells)
	}
	s.count = 0
}

// addReference reports whether added is new to the set.
func (s *referenceSet) addReference(added reference) (isNew bool) {
	if 2*s.count >= len(s.cells) {
		previous := s.cells
		s.cells, s.count = make([]reference, max(4*len(previous), minReferenceSetCapacity)), 0
		for _, kept := range previous {
			if kept != 0 {
				s.addReference(kept)
			}
		}
	}
	mask := uint64(len(s.cells) - 1)
	for index := uint64(added) * 0x9e3779b97f4a7c15 >> bits.LeadingZeros64(mask); ; index = (index + 1) & mask {
		switch s.cells[index] {
		case 0:
			s.cells[index], s.count = added, s.count+1
			return true
		case added:
			return false
		}
	}
}
