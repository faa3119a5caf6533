package logstore

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// entrySlot locates one entry in 24 bytes, without a pointer for the garbage collector to follow.
type entrySlot struct {
	term uint64
	body wal.Span
}

// entryIndex maps consecutive Raft indexes to slots. Recovery may meet an entry's copy after its
// successors, so slots can be zero until recovery ends.
type entryIndex struct {
	// first is the Raft index of slots[0]. It is meaningless while slots is empty.
	first uint64
	slots []entrySlot
}

// getSlot returns the zero slot for an absent index.
func (x *entryIndex) getSlot(index uint64) entrySlot {
	if index < x.first || index-x.first >= uint64(len(x.slots)) {
		return entrySlot{}
	}
	return x.slots[index-x.first]
}

// setSlot extends the range with zero slots as far as needed to include index.
func (x *entryIndex) setSlot(index uint64, slot entrySlot) {
	if len(x.slots) == 0 {
		x.first = index
	}
	if index < x.first {
		x.slots = append(make([]entrySlot, x.first-index), x.slots...)
		x.first = index
	}
	for index-x.first >= uint64(len(x.slots)) {
		x.slots = append(x.slots, entrySlot{})
	}
	x.slots[index-x.first] = slot
}

// countBelow returns the number of slots whose Raft index is below index.
func (x *entryIndex) countBelow(index uint64) int {
	return int(min(max(index, x.first)-x.first, uint64(len(x.slots))))
}

// removeFrom removes the slots at or above index. The result is valid until the next setSlot.
func (x *entryIndex) removeFrom(index uint64) (removed []entrySlot) {
	count := x.countBelow(index)
	x.slots, removed = x.slots[:count], x.slots[count:]
	return removed
}

// removeBelow removes and returns the slots below index.
func (x *entryIndex) removeBelow(index uint64) (removed []entrySlot) {
	count := x.countBelow(index)
	removed, x.slots = x.slots[:count], x.slots[count:]
	x.first += uint64(count)
	if count > len(x.slots) {
		x.slots = append([]entrySlot(nil), x.slots...) // Frees the array that a backlog has grown.
	}
	return removed
}

// isContiguousFrom reports whether the slots start at index and none is zero.
func (x *entryIndex) isContiguousFrom(index uint64) bool {
	return len(x.slots) == 0 || x.first == index && !slices.Contains(x.slots, entrySlot{})
}
