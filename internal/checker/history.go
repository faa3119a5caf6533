package checker

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	never = time.Duration(math.MaxInt64)
	// replacedSampleSize is the number of replaced versions remembered as search targets.
	replacedSampleSize = 1 << 16
	pageSize           = 1 << 14
)

// version is one row of one write request.
type version struct {
	key uint64
	// sequence numbers all rows in send order from 1. Sequence 0 is the absence that precedes a key's first write.
	sequence uint64
	// position is that of the request's last row in the key's shard if hasPosition, and a lower bound otherwise.
	position uint64
	// committedBy is the last sequence sent when the version was first known to be committed, or math.MaxUint64.
	committedBy    uint64
	acknowledgedAt time.Duration
	// observedAt is the time at which a monotonic read first returned the version.
	observedAt time.Duration
	// index, previous and next link the unsettled versions of a key. Index 0 is unused.
	index, previous, next uint32
	hasPosition, deleted  bool
}

// precedes reports whether v is known to be earlier in the log than other.
func (v *version) precedes(other *version) bool {
	if v.committedBy < other.sequence {
		return true
	}
	isSameRequest := other.hasPosition && v.position == other.position
	return v.hasPosition && (v.position < other.position || isSameRequest && v.sequence < other.sequence)
}

func (v version) String() string {
	if v.sequence == 0 {
		return "{never written}"
	}
	operation, state := "insert", "settled"
	if v.deleted {
		operation = "delete"
	}
	if v.acknowledgedAt == never {
		state = "unacknowledged"
	} else if v.index != 0 {
		state = "acknowledged at " + v.acknowledgedAt.Round(time.Millisecond).String()
	}
	if v.hasPosition {
		state += fmt.Sprintf(", position %d", v.position)
	}
	return fmt.Sprintf("{%s %d, %s}", operation, v.sequence, state)
}

// keyState is the settled version of a key and the head of its list of unsettled versions.
type keyState struct {
	sequence, position uint64
	firstUnsettled     uint32
	live               bool
}

func (s *keyState) getVersion(key uint64) version {
	return version{key: key, sequence: s.sequence, position: s.position, committedBy: math.MaxUint64, hasPosition: true, deleted: !s.live}
}

// pagedArray grows without copying, so element pointers stay valid.
type pagedArray[T any] []*[pageSize]T

func (a *pagedArray[T]) getElement(index uint64) *T {
	for index/pageSize >= uint64(len(*a)) {
		*a = append(*a, new([pageSize]T))
	}
	return &(*a)[index/pageSize][index%pageSize]
}

// history stores the versions of all keys without Go pointers. It is not safe for concurrent use.
type history struct {
	keys                       pagedArray[keyState]
	keyCount, settledLiveCount uint64
	lastSequence               uint64
	// A free element of versions has sequence 0.
	versions    pagedArray[version]
	lastIndex   uint32
	freeIndexes []uint32
	// unordered holds, by key, versions acknowledged without a position that were concurrent with another version.
	unordered map[uint64][]uint32
	// replaced is a ring of inserts that a settled version has replaced.
	replaced      []versionID
	replacedCount int
}

type versionID struct{ key, sequence uint64 }

func (h *history) getVersion(index uint32) *version { return h.versions.getElement(uint64(index)) }

// addVersion records a row that is about to be sent. Its position will exceed shardHead.
func (h *history) addVersion(key uint64, deleted bool, shardHead uint64) uint32 {
	var index uint32
	if last := len(h.freeIndexes) - 1; last >= 0 {
		index, h.freeIndexes = h.freeIndexes[last], h.freeIndexes[:last]
	} else {
		h.lastIndex++
		index = h.lastIndex
	}
	h.lastSequence++
	h.keyCount = max(h.keyCount, key+1)
	state := h.keys.getElement(key)
	*h.getVersion(index) = version{
		key: key, sequence: h.lastSequence, position: max(shardHead, state.position) + 1, deleted: deleted,
		committedBy: math.MaxUint64, acknowledgedAt: never, observedAt: never, index: index, next: state.firstUnsettled,
	}
	if state.firstUnsettled != 0 {
		h.getVersion(state.firstUnsettled).previous = index
	}
	state.firstUnsettled = index
	return index
}

func (h *history) removeVersion(v *version) {
	if v.previous != 0 {
		h.getVersion(v.previous).next = v.next
	} else {
		h.keys.getElement(v.key).firstUnsettled = v.next
	}
	if v.next != 0 {
		h.getVersion(v.next).previous = v.previous
	}
	h.freeIndexes = append(h.freeIndexes, v.index)
	v.sequence = 0
}

// settleVersion frees an acknowledged version that every present and future read must see.
func (h *history) settleVersion(v *version) {
	state := h.keys.getElement(v.key)
	settled := state.getVersion(v.key)
	isLater := settled.precedes(v)
	if !v.hasPosition && (!isLater || v.previous != 0 || v.next != 0) {
		if h.unordered == nil {
			h.unordered = map[uint64][]uint32{}
		}
		h.unordered[v.key] = append(h.unordered[v.key], v.index)
		h.pruneUnordered(v)
		return
	}
	if isLater {
		if state.live {
			h.settledLiveCount--
			h.recordReplaced(versionID{v.key, state.sequence})
		}
		if !v.deleted {
			h.settledLiveCount++
		}
		state.sequence, state.position, state.live = v.sequence, v.position, !v.deleted
	}
	h.pruneUnordered(v)
	h.removeVersion(v)
}

// pruneUnordered frees the unordered versions that precede a version that every read must see.
func (h *history) pruneUnordered(required *version) {
	indexes, ok := h.unordered[required.key]
	if !ok {
		return
	}
	h.unordered[required.key] = slices.DeleteFunc(indexes, func(index uint32) bool {
		v := h.getVersion(index)
		if !v.precedes(required) {
			return false
		}
		h.removeVersion(v)
		return true
	})
	if len(h.unordered[required.key]) == 0 {
		delete(h.unordered, required.key)
	}
}

func (h *history) recordReplaced(id versionID) {
	if len(h.replaced) < replacedSampleSize {
		h.replaced = append(h.replaced, id)
	} else {
		h.replaced[h.replacedCount%replacedSampleSize] = id
	}
	h.replacedCount++
}
