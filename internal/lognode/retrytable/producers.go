package retrytable

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// sweepInterval is the minimum log time between two scans for expired producers.
var sweepInterval = limits.RetryWindow / 10

// producerTable holds the writes of producers with sequence numbers. Each producer has a sorted run of
// entries within a block of the arena, which it extends at the end and releases from the start.
type producerTable struct {
	states map[record.ProducerID]producerState
	// arena consists of blocks whose sizes are powers of two.
	arena []producerEntry
	// freeBlocks[i] holds the offsets of the unused blocks of 2^i entries.
	freeBlocks [32][]uint32
	entryCount int
	// sweptCutoff is the cutoff of the last scan.
	sweptCutoff time.Duration
}

type producerState struct {
	// lowestPending never decreases. Attempts below it are refused.
	lowestPending uint64
	lastWrite     time.Duration
	// The producer's entries are arena[start:end], and blockStart <= start <= end <= blockEnd.
	blockStart, start, end, blockEnd uint32
}

type producerEntry struct {
	result
	sequence uint64
	inserted time.Duration
}

func (t *producerTable) contains(id record.ProducerID) bool {
	_, found := t.states[id]
	return found
}

func (t *producerTable) getEntries(state *producerState) []producerEntry {
	return t.arena[state.start:state.end]
}

// findSequence returns the index at which entries holds sequence, or would hold it.
func findSequence(entries []producerEntry, sequence uint64) (index int, found bool) {
	if count := len(entries); count == 0 || entries[count-1].sequence < sequence {
		return count, false
	}
	return slices.BinarySearchFunc(entries, sequence, func(entry producerEntry, sequence uint64) int { return cmp.Compare(entry.sequence, sequence) })
}

func (t *producerTable) lookup(header *record.WriteHeader) (result, Outcome) {
	state := t.states[header.Producer]
	if header.Sequence < state.lowestPending {
		return result{}, Expired
	}
	entries := t.getEntries(&state)
	if index, found := findSequence(entries, header.Sequence); found {
		return entries[index].result, Duplicate
	}
	return result{}, Absent
}

func (t *producerTable) insert(header *record.WriteHeader, stored result, now time.Duration) {
	state := t.states[header.Producer]
	state.lowestPending = max(state.lowestPending, header.LowestPendingSequence)
	state.lastWrite = max(state.lastWrite, now)
	for ; state.start < state.end; state.start++ {
		if first := &t.arena[state.start]; first.sequence >= state.lowestPending && first.inserted >= now-limits.RetryWindow {
			break
		}
		t.entryCount--
	}
	t.addEntry(&state, producerEntry{result: stored, sequence: header.Sequence, inserted: now})
	t.storeState(header.Producer, state)
}

func (t *producerTable) storeState(id record.ProducerID, state producerState) {
	if t.states == nil {
		t.states = map[record.ProducerID]producerState{}
	}
	t.states[id] = state
}

// addEntry replaces any entry of the same sequence, which is that of a proposed write without rows.
func (t *producerTable) addEntry(state *producerState, entry producerEntry) {
	index, found := findSequence(t.getEntries(state), entry.sequence)
	if found {
		t.getEntries(state)[index] = entry
		return
	}
	if state.end == state.blockEnd {
		t.moveEntries(state)
	}
	state.end++
	entries := t.getEntries(state)
	copy(entries[index+1:], entries[index:])
	entries[index] = entry
	t.entryCount++
}

// moveEntries moves a producer's entries to the start of a block with room for half as many again.
func (t *producerTable) moveEntries(state *producerState) {
	entries := t.getEntries(state)
	t.freeBlock(state)
	sizeClass := bits.Len(uint(len(entries) + len(entries)/2))
	offset, size := uint32(len(t.arena)), uint32(1)<<sizeClass
	if free := t.freeBlocks[sizeClass]; len(free) > 0 {
		offset, t.freeBlocks[sizeClass] = free[len(free)-1], free[:len(free)-1]
	} else {
		t.arena = append(t.arena, make([]producerEntry, size)...)
	}
	copy(t.arena[offset:], entries)
	state.blockStart, state.start, state.end, state.blockEnd = offset, offset, offset+uint32(len(entries)), offset+size
}

func (t *producerTable) freeBlock(state *producerState) {
	if size := state.blockEnd - state.blockStart; size > 0 {
		sizeClass := bits.TrailingZeros32(size)
		t.freeBlocks[sizeClass] = append(t.freeBlocks[sizeClass], state.blockStart)
	}
}

// remove keeps the producer's lowestPending, which is true whether or not the write commits.
func (t *producerTable) remove(header *record.WriteHeader) {
	state := t.states[header.Producer]
	entries := t.getEntries(&state)
	if index, found := findSequence(entries, header.Sequence); found {
		copy(entries[index:], entries[index+1:])
		state.end--
		t.entryCount--
		t.states[header.Producer] = state
	}
}

func (t *producerTable) removeProducer(id record.ProducerID) {
	state := t.states[id]
	t.entryCount -= int(state.end - state.start)
	t.freeBlock(&state)
	delete(t.states, id)
}

func (t *producerTable) expire(cutoff time.Duration) {
	if (cutoff - t.sweptCutoff).Abs() < sweepInterval {
		return
	}
	for id, state := range t.states {
		if state.lastWrite < cutoff {
			t.removeProducer(id)
		}
	}
	if len(t.arena) > 4*(t.entryCount+len(t.states)) {
		*t = t.copyCompactly()
	}
	t.sweptCutoff = cutoff
}

// copyCompactly releases the memory that a burst of pending writes or producers has left unused.
func (t *producerTable) copyCompactly() (copied producerTable) {
	for id, state := range t.states {
		copiedState := producerState{lowestPending: state.lowestPending, lastWrite: state.lastWrite}
		for _, entry := range t.getEntries(&state) {
			copied.addEntry(&copiedState, entry)
		}
		copied.storeState(id, copiedState)
	}
	return copied
}
