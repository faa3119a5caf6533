package retrytable

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/record"
)

// sweepInterval is the minimum log time between two scans for expired producers.
const sweepInterval = 30 * time.Second

// producerTable holds the writes of producers with sequence numbers. Each producer has a doubly linked
// list in ascending sequence order, so the common operations touch only its two ends.
type producerTable struct {
	states map[record.ProducerID]producerState
	// entries holds the nodes of all lists. Links are indexes; index 0 is unused and means none.
	entries    []listEntry
	firstFree  uint32
	entryCount int
	// sweptCutoff is the cutoff of the last scan.
	sweptCutoff time.Duration
}

type producerState struct {
	// lowestPending never decreases. Attempts below it are refused.
	lowestPending uint64
	lastWrite     time.Duration
	first, last   uint32
}

type listEntry struct {
	result
	sequence       uint64
	inserted       time.Duration
	previous, next uint32
}

func (t *producerTable) contains(id record.ProducerID) bool {
	_, found := t.states[id]
	return found
}

// findFloor returns the index of the producer's last entry whose sequence is at most sequence, or 0.
func (t *producerTable) findFloor(state *producerState, sequence uint64) uint32 {
	index := state.last
	for index != 0 && t.entries[index].sequence > sequence {
		index = t.entries[index].previous
	}
	return index
}

func (t *producerTable) lookup(header *record.WriteHeader) (result, Outcome) {
	state := t.states[header.Producer]
	if header.Sequence < state.lowestPending {
		return result{}, Expired
	}
	if index := t.findFloor(&state, header.Sequence); index != 0 && t.entries[index].sequence == header.Sequence {
		return t.entries[index].result, Duplicate
	}
	return result{}, Absent
}

func (t *producerTable) insert(header *record.WriteHeader, stored result, now time.Duration) {
	state := t.states[header.Producer]
	state.lowestPending = max(state.lowestPending, header.LowestPendingSequence)
	state.lastWrite = max(state.lastWrite, now)
	for state.first != 0 {
		if first := &t.entries[state.first]; first.sequence >= state.lowestPending && first.inserted >= now-Window {
			break
		}
		t.unlinkEntry(&state, state.first)
	}
	t.linkEntry(&state, listEntry{result: stored, sequence: header.Sequence, inserted: now})
	t.storeState(header.Producer, state)
}

func (t *producerTable) storeState(id record.ProducerID, state producerState) {
	if t.states == nil {
		t.states = map[record.ProducerID]producerState{}
	}
	t.states[id] = state
}

// remove keeps the producer's lowestPending, which is true whether or not the write commits.
func (t *producerTable) remove(header *record.WriteHeader) {
	state := t.states[header.Producer]
	if index := t.findFloor(&state, header.Sequence); index != 0 && t.entries[index].sequence == header.Sequence {
		t.unlinkEntry(&state, index)
		t.states[header.Producer] = state
	}
}

func (t *producerTable) expire(cutoff time.Duration) {
	if (cutoff - t.sweptCutoff).Abs() < sweepInterval {
		return
	}
	for id, state := range t.states {
		if state.lastWrite < cutoff {
			for state.first != 0 {
				t.unlinkEntry(&state, state.first)
			}
			delete(t.states, id)
		}
	}
	if len(t.states) == 0 {
		*t = producerTable{}
	}
	t.sweptCutoff = cutoff
}

func (t *producerTable) allocateEntry() uint32 {
	if index := t.firstFree; index != 0 {
		t.firstFree = t.entries[index].next
		return index
	}
	if len(t.entries) == 0 {
		t.entries = append(t.entries, listEntry{})
	}
	t.entries = append(t.entries, listEntry{})
	return uint32(len(t.entries) - 1)
}

// getForwardLink returns the link to the successor of index, where 0 precedes the first entry.
func (t *producerTable) getForwardLink(state *producerState, index uint32) *uint32 {
	if index == 0 {
		return &state.first
	}
	return &t.entries[index].next
}

// getBackwardLink returns the link to the predecessor of index, where 0 follows the last entry.
func (t *producerTable) getBackwardLink(state *producerState, index uint32) *uint32 {
	if index == 0 {
		return &state.last
	}
	return &t.entries[index].previous
}

func (t *producerTable) linkEntry(state *producerState, entry listEntry) {
	index := t.allocateEntry()
	entry.previous = t.findFloor(state, entry.sequence)
	entry.next = *t.getForwardLink(state, entry.previous)
	*t.getForwardLink(state, entry.previous) = index
	*t.getBackwardLink(state, entry.next) = index
	t.entries[index] = entry
	t.entryCount++
}

func (t *producerTable) unlinkEntry(state *producerState, index uint32) {
	entry := &t.entries[index]
	*t.getForwardLink(state, entry.previous) = entry.next
	*t.getBackwardLink(state, entry.next) = entry.previous
	entry.next, t.firstFree = t.firstFree, index
	t.entryCount--
}
