package checker

import (
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// VersionedEvent is the insert or the delete that gives a key one of its versions.
type VersionedEvent struct {
	Key     string
	Version uint64
}

// IsDelete is true for a third of the events.
func (e VersionedEvent) IsDelete() bool {
	return (xxhash.Sum64String(e.Key)^e.Version*0x9e3779b97f4a7c15)>>32%3 == 0
}

// VersionedRow is the result of a read of one key.
type VersionedRow struct {
	IsLive  bool
	Version uint64
	// EventVersion is that of the event whose vector the row has, or 0 after an insert without a version.
	EventVersion uint64
}

// VersionHistory checks keys to which concurrent clients send events in any order and any number of times.
// Its violations count as those of its Checker. It is safe for concurrent use.
type VersionHistory struct {
	checker *Checker
	mutex   sync.Mutex
	keys    map[string]*keyVersions
}

type keyVersions struct {
	// highestAcknowledged is a lower bound of the key's version, and highestSent an upper one.
	highestAcknowledged, highestSent uint64
	sendCounts                       map[uint64]int
	isApplied                        map[uint64]bool
	// hasUnversionedWrites means that the version no longer determines the row.
	hasUnversionedWrites bool
}

// NewVersionHistory returns the history of keys that have never been written.
func (c *Checker) NewVersionHistory() *VersionHistory {
	return &VersionHistory{checker: c, keys: map[string]*keyVersions{}}
}

// getKey requires the mutex.
func (h *VersionHistory) getKey(key string) *keyVersions {
	if h.keys[key] == nil {
		h.keys[key] = &keyVersions{sendCounts: map[uint64]int{}, isApplied: map[uint64]bool{}}
	}
	return h.keys[key]
}

// GetAcknowledgedVersion returns a lower bound of the version of key.
func (h *VersionHistory) GetAcknowledgedVersion(key string) uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getKey(key).highestAcknowledged
}

// BeginUnversionedWrite precedes an insert or a delete of key that must keep its version.
func (h *VersionHistory) BeginUnversionedWrite(key string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.getKey(key).hasUnversionedWrites = true
}

// BeginWrite precedes a request whose events have distinct keys. The result must be called if it succeeds.
func (h *VersionHistory) BeginWrite(events []VersionedEvent) (checkOutcome func(skippedKeys []string)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	lowerBounds := make([]uint64, len(events))
	for index, event := range events {
		state := h.getKey(event.Key)
		lowerBounds[index], state.highestSent = state.highestAcknowledged, max(state.highestSent, event.Version)
		state.sendCounts[event.Version]++
	}
	return func(skippedKeys []string) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for index, event := range events {
			state := h.getKey(event.Key)
			switch isSkipped := slices.Contains(skippedKeys, event.Key); {
			case isSkipped && state.highestSent == event.Version && state.sendCounts[event.Version] == 1:
				h.checker.ReportViolation(WrongOutcome, "%+v was skipped, but no other write has had that or a higher version", event)
			case isSkipped:
			case state.isApplied[event.Version] || event.Version <= lowerBounds[index]:
				h.checker.ReportViolation(WrongOutcome, "%+v was applied twice, or after the version %d", event, lowerBounds[index])
			default:
				state.isApplied[event.Version] = true
			}
			state.highestAcknowledged = max(state.highestAcknowledged, event.Version)
		}
	}
}

// CheckRow checks a strong read of key. lowerBound is the result of GetAcknowledgedVersion before the read.
func (h *VersionHistory) CheckRow(key string, lowerBound uint64, row VersionedRow) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := h.getKey(key)
	if !row.IsLive {
		for version := range state.sendCounts {
			if version >= lowerBound && (VersionedEvent{key, version}).IsDelete() {
				return
			}
		}
		if lowerBound > 0 && !state.hasUnversionedWrites {
			h.checker.ReportViolation(MissingRow, "key %q is absent, but no delete has the version %d or a higher one", key, lowerBound)
		}
		return
	}
	isUnversioned := row.EventVersion == 0 && state.hasUnversionedWrites
	if row.Version < lowerBound || row.Version != 0 && state.sendCounts[row.Version] == 0 ||
		!isUnversioned && (row.EventVersion != row.Version || VersionedEvent{key, row.Version}.IsDelete()) {
		h.checker.ReportViolation(WrongVersion, "key %q is %+v, expected the row of a sent insert with a version of at least %d", key, row, lowerBound)
	}
}
