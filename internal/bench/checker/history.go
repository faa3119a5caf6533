package checker

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	never = time.Duration(math.MaxInt64)
	// Runs of keyRunLength consecutive keys rotate over partitionCount partitions.
	partitionCount = 64
	keyRunLength   = 32
	// replacedSampleSize is the number of replaced versions that a partition remembers as search targets.
	replacedSampleSize = 1 << 10
	pageSize           = 1 << 10
)

// version is one row of one write request.
type version struct {
	key uint64
	// sequence numbers all rows in send order from 1. Sequence 0 is the absence that precedes a key's first write.
	sequence uint64
	// position is that of the request's last row in the key's shard if hasPosition, and a lower bound otherwise.
	position uint64
	// committedBy is the last sequence sent when the version was first known to be committed, or math.MaxUint64.
	committedBy uint64
	// acknowledgedBy is at least the committedBy of this acknowledged version and of all after it in its list.
	acknowledgedBy uint64
	acknowledgedAt time.Duration
	// observedAt is the time at which a monotonic read first returned the version.
	observedAt time.Duration
	// index, previous and next link the version into one of the lists of its keyState. Index 0 is unused.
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

// keyState is the settled version of a key and the heads of its two lists of unsettled versions.
type keyState struct {
	sequence, position uint64
	// acknowledgedBy never increases along the list at firstAcknowledged.
	firstPending, firstAcknowledged uint32
	// firstSample is the number of sampled searches at the time when the last unsettled version was removed.
	firstSample uint32
	live        bool
}

func (s *keyState) hasUnsettled() bool { return s.firstPending|s.firstAcknowledged != 0 }

func (s *keyState) getListHead(v *version) *uint32 {
	if v.acknowledgedAt == never {
		return &s.firstPending
	}
	return &s.firstAcknowledged
}

func (s *keyState) getVersion(key uint64) version {
	return version{key: key, sequence: s.sequence, position: s.position, committedBy: math.MaxUint64, hasPosition: true, deleted: !s.live}
}

// pagedArray grows without copying, so element pointers stay valid.
type pagedArray[T any] []*[pageSize]T

func (a *pagedArray[T]) getElement(index uint64) *T {
	for index/pageSize >= uint64(len(*a)) {
		page := new([pageSize]T)
		// A read before the first write would map the kernel's zero page, whose replacement interrupts every core.
		clear(page[:])
		*a = append(*a, page)
	}
	return &(*a)[index/pageSize][index%pageSize]
}

// partition stores the versions of a share of the keys without Go pointers. Its methods require its mutex.
type partition struct {
	mutex            combiningMutex
	keys             pagedArray[keyState]
	settledLiveCount uint64
	// A free element of versions has sequence 0.
	versions    pagedArray[version]
	lastIndex   uint32
	freeIndexes []uint32
	// unordered holds, by key, versions acknowledged without a position that were concurrent with another version.
	unordered map[uint64][]uint32
	// replaced is a ring of inserts that a settled version has replaced.
	replaced      []versionID
	replacedCount int
	// ended holds the versions that a sampled search had to see, and whose key has been written since.
	ended      pagedArray[stableVersion]
	endedCount uint64
}

type versionID struct{ key, sequence uint64 }

func (p *partition) getVersion(index uint32) *version { return p.versions.getElement(uint64(index)) }

func (p *partition) getState(key uint64) *keyState {
	return p.keys.getElement(key/(keyRunLength*partitionCount)*keyRunLength + key%keyRunLength)
}

// copyKeyRun returns the states of the keyRunLength keys from firstKey, which is a multiple of that length.
func (c *Checker) copyKeyRun(firstKey uint64) (states [keyRunLength]keyState) {
	p := c.lockPartition(firstKey)
	defer p.mutex.Unlock()
	for offset := range states {
		states[offset] = *p.getState(firstKey + uint64(offset))
	}
	return states
}

// addVersion records a row that is about to be sent. Its position will exceed shardHead.
func (p *partition) addVersion(id versionID, deleted bool, shardHead uint64) uint32 {
	var index uint32
	if last := len(p.freeIndexes) - 1; last >= 0 {
		index, p.freeIndexes = p.freeIndexes[last], p.freeIndexes[:last]
	} else {
		p.lastIndex++
		index = p.lastIndex
	}
	v := p.getVersion(index)
	*v = version{
		key: id.key, sequence: id.sequence, position: max(shardHead, p.getState(id.key).position) + 1, deleted: deleted,
		committedBy: math.MaxUint64, acknowledgedAt: never, observedAt: never, index: index,
	}
	p.linkVersion(v)
	return index
}

func (p *partition) acknowledgeVersion(v *version, now time.Duration, lastSequence uint64) {
	p.unlinkVersion(v)
	v.acknowledgedAt, v.acknowledgedBy, v.committedBy = now, lastSequence, min(v.committedBy, lastSequence)
	if p.linkVersion(v); v.next != 0 {
		v.acknowledgedBy = max(v.acknowledgedBy, p.getVersion(v.next).acknowledgedBy)
	}
}

func (p *partition) linkVersion(v *version) {
	head := p.getState(v.key).getListHead(v)
	v.previous, v.next, *head = 0, *head, v.index
	if v.next != 0 {
		p.getVersion(v.next).previous = v.index
	}
}

func (p *partition) unlinkVersion(v *version) {
	if v.previous != 0 {
		p.getVersion(v.previous).next = v.next
	} else {
		*p.getState(v.key).getListHead(v) = v.next
	}
	if v.next != 0 {
		p.getVersion(v.next).previous = v.previous
	}
}

func (p *partition) removeVersion(v *version) {
	p.unlinkVersion(v)
	p.freeIndexes = append(p.freeIndexes, v.index)
	v.sequence = 0
}

// settleVersion frees an acknowledged version that every present and future read must see.
func (p *partition) settleVersion(v *version) {
	state := p.getState(v.key)
	settled := state.getVersion(v.key)
	isLater := settled.precedes(v)
	if !v.hasPosition && (!isLater || v.previous != 0 || v.next != 0 || state.firstPending != 0) {
		if p.unordered == nil {
			p.unordered = map[uint64][]uint32{}
		}
		p.unordered[v.key] = append(p.unordered[v.key], v.index)
		p.pruneUnordered(v)
		return
	}
	if isLater {
		if state.live {
			p.settledLiveCount--
			p.recordReplaced(versionID{v.key, state.sequence})
		}
		if !v.deleted {
			p.settledLiveCount++
		}
		state.sequence, state.position, state.live = v.sequence, v.position, !v.deleted
	}
	p.pruneUnordered(v)
	p.removeVersion(v)
}

// pruneUnordered frees the unordered versions that precede a version that every read must see.
func (p *partition) pruneUnordered(required *version) {
	indexes, ok := p.unordered[required.key]
	if !ok {
		return
	}
	p.unordered[required.key] = slices.DeleteFunc(indexes, func(index uint32) bool {
		v := p.getVersion(index)
		if !v.precedes(required) {
			return false
		}
		p.removeVersion(v)
		return true
	})
	if len(p.unordered[required.key]) == 0 {
		delete(p.unordered, required.key)
	}
}

func (p *partition) recordReplaced(id versionID) {
	if len(p.replaced) < replacedSampleSize {
		p.replaced = append(p.replaced, id)
	} else {
		p.replaced[p.replacedCount%replacedSampleSize] = id
	}
	p.replacedCount++
}
