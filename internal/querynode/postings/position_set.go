package postings

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
)

// PositionSet is a superset of some positions of a view. Positions wrap around at its size, a power of two, which
// therefore follows the live rows and not the length of the log. A nil PositionSet contains every position.
type PositionSet []uint64

func (s PositionSet) getWord(position uint64) *uint64 { return &s[position/64&uint64(len(s)-1)] }

// NewPositionSet returns an empty set for a view with liveRowCount rows.
func NewPositionSet(liveRowCount int64) PositionSet {
	return make(PositionSet, 1<<bits.Len64(uint64(liveRowCount/64)))
}

// AddPosition may be called concurrently with itself.
func (s PositionSet) AddPosition(position uint64) {
	atomic.OrUint64(s.getWord(position), 1<<(position%64))
}

// AddAllPositions makes s contain every position.
func (s PositionSet) AddAllPositions() {
	for index := range s {
		s[index] = math.MaxUint64
	}
}

// ExtractPositions removes the positions of other, which is nil or has the size of s, and returns those that s had.
func (s PositionSet) ExtractPositions(other PositionSet) PositionSet {
	extracted := slices.Clone(s)
	for index := range s {
		if other != nil {
			extracted[index] &= other[index]
		}
		s[index] &^= extracted[index]
	}
	return extracted
}

// IsEmpty reports whether MayContain is always false.
func (s PositionSet) IsEmpty() bool {
	return s != nil && !slices.ContainsFunc(s, func(word uint64) bool { return word != 0 })
}

// MayContain is true for every added position.
func (s PositionSet) MayContain(position uint64) bool {
	return s == nil || *s.getWord(position)>>(position%64)&1 != 0
}
