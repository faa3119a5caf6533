package quorumrecovery

import (
	"fmt"
	"slices"
)

// A log from an old disk has a prefix of the store's history, and then the writes since its return. A row whose position compaction
// has dropped from the store cannot be compared. Applied again, a row of the prefix would undo the flushed write that has replaced it.
//
// The return restarts every replica, so the first new write has a later term than the prefix. A term thus belongs to one side.

// recordEnd has the last position of a record, and the term of its entry or 0.
type recordEnd struct{ position, term uint64 }

// findAmbiguousRange takes the results of bucket.Shard.CompareRows for the records that follow records[0]. The store's history has the
// positions through start, and lacks those after end. Both are elements of records.
func findAmbiguousRange(records []recordEnd, equalPosition, differentPosition uint64) (start, end uint64) {
	findRecord := func(position uint64) int {
		return slices.IndexFunc(records, func(r recordEnd) bool { return r.position >= position })
	}
	firstNew, newTerm := len(records), uint64(0)
	if differentPosition != 0 {
		firstNew = findRecord(differentPosition)
		newTerm = records[firstNew].term
	}
	lastShared := min(findRecord(equalPosition), firstNew-1)
	// A term with equal and different rows proves nothing. It had uncommitted entries, or a client has repeated a write.
	if sharedTerm := records[lastShared].term; sharedTerm != newTerm {
		for lastShared+1 < firstNew && sharedTerm != 0 && records[lastShared+1].term == sharedTerm {
			lastShared++
		}
		for lastShared+1 < firstNew && newTerm != 0 && records[firstNew-1].term == newTerm {
			firstNew--
		}
	}
	return records[lastShared].position, records[firstNew-1].position
}

// AmbiguousRowPolicy decides about the rows of a log that may be either older or newer than the store's. The zero value refuses them.
type AmbiguousRowPolicy string

const (
	// WriteAmbiguousRows takes them as writes since the return of the disks.
	WriteAmbiguousRows AmbiguousRowPolicy = "write"
	// SkipAmbiguousRows takes them as writes that the store has replaced.
	SkipAmbiguousRows AmbiguousRowPolicy = "skip"
)

// chooseSharedEnd returns the position after which the log's rows are applied, given the ambiguous positions (start, end].
func (p AmbiguousRowPolicy) chooseSharedEnd(start, end uint64) (uint64, error) {
	switch {
	case start == end || p == WriteAmbiguousRows:
		return start, nil
	case p == SkipAmbiguousRows:
		return end, nil
	}
	return 0, fmt.Errorf("the log has %d rows, at the positions %d to %d, that may be older or newer than the rows of the object store; "+
		"pass --ambiguous-rows=%s if no write was acknowledged since the disks returned, or --ambiguous-rows=%s to keep them, "+
		"which can undo flushed writes of their keys", end-start, start+1, end, SkipAmbiguousRows, WriteAmbiguousRows)
}
