// Package conflict decides whether a conditional write, which a gateway computed from a shard's rows at some
// position, is still valid at the end of the log. It has no clock and no I/O. journal/conditional-writes.md
// compares the designs.
//
// The state belongs to one leadership and is not replicated. A tracker knows the keys of the writes after its
// start position only, and rejects any earlier read, so a new leader or a full table costs a retry and never misses a conflict.
package conflict

import (
	"hash/maphash"
	"math"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

const (
	// generationSpan is the least time for which a key is remembered below the size limit. A read is at most 1 s stale.
	generationSpan = time.Second
	// idleTimeout is the time without a conditional write after which a shard stops tracking its keys.
	idleTimeout = 30 * time.Second
)

// Decision is the result of Tracker.Check.
type Decision int

const (
	// Accepted means that the write must be appended, and passed to Tracker.RecordWrite.
	Accepted Decision = iota
	// Stale means that the write must be computed again, from a read at or after the shard's last position.
	Stale
	// Reserved means that an older write holds one of the keys. The same write can be sent again.
	Reserved
)

// Write is one write of a record.
type Write struct {
	Header record.WriteHeader
	// Condition is nil for a plain write.
	Condition *record.Condition
	// KeyHashes holds record.HashKey of each written row.
	KeyHashes []uint64
	// Versions describes each written row. It is empty if none has a version.
	Versions []RowVersion
}

// RowVersion is the version of a row, with a second hash of its key. That hash has a secret seed, so two
// keys practically never share both.
type RowVersion struct{ version, fingerprint uint64 }

var fingerprintSeed = maphash.MakeSeed()

// NewRowVersion returns the RowVersion of row.
func NewRowVersion(row *record.Row) RowVersion {
	if row.Version == 0 {
		return RowVersion{}
	}
	return RowVersion{row.Version, maphash.Bytes(fingerprintSeed, row.Key)}
}

// anyVersion conflicts with every conditional write of the key.
const anyVersion = math.MaxUint64

// getVersion returns the version under which the written row at index is tracked.
func (w *Write) getVersion(index int) RowVersion {
	switch {
	case w.Header.Producer.IsMirror():
		// A mirror can also lower a version.
		return RowVersion{version: anyVersion}
	case len(w.Versions) == 0:
		return RowVersion{}
	default:
		return w.Versions[index]
	}
}

// keyWrites describes the writes of one generation to the keys with one hash. The maximum makes a hash collision
// cause at most a needless retry.
type keyWrites struct {
	lastPosition uint64
	highest      RowVersion
}

// conflictsWith reports whether the writes invalidate a row with the given version that was computed under condition.
func (k keyWrites) conflictsWith(condition *record.Condition, version uint64) bool {
	if k.lastPosition <= condition.ReadPosition {
		return false
	}
	switch condition.Dependency {
	case record.ExceedsVersions:
		return k.highest.version >= version
	case record.KeepsVersions:
		return k.highest.version > version || k.highest.version == anyVersion
	default:
		return true
	}
}

// visitKeys calls visit with the hashes of the written and the skipped keys, until it returns false.
func (w Write) visitKeys(visit func(uint64) bool) {
	for _, hash := range w.KeyHashes {
		if !visit(hash) {
			return
		}
	}
	if w.Condition != nil {
		for _, hash := range w.Condition.SkippedKeyHashes {
			if !visit(hash) {
				return
			}
		}
	}
}

// generation maps the keys of the writes after startPosition, up to the next generation's, to those writes.
type generation struct {
	keys          map[uint64]keyWrites
	startPosition uint64
	startTime     time.Duration
}

// Tracker holds the recently written keys of one shard. It must see every write after the position given to New.
// Times are log times.
type Tracker struct {
	previous, current generation
	// maxKeyCount is the size at which a generation is replaced.
	maxKeyCount       int
	lastConditionTime time.Duration
	reservations      reservationTable
	timers            attemptTimers
}

// New returns the tracker of a shard whose last assigned position is lastPosition. It holds at most 2*maxKeyCount keys.
func New(lastPosition uint64, maxKeyCount int, now time.Duration) *Tracker {
	start := generation{startPosition: lastPosition, startTime: now}
	return &Tracker{previous: start, current: start, maxKeyCount: maxKeyCount, lastConditionTime: now, timers: attemptTimers{}}
}

// Check decides about a write that would follow lastPosition. For Stale, keyHash is that of a rewritten key, or 0
// if the read precedes what the tracker knows.
func (t *Tracker) Check(write Write, lastPosition uint64, now time.Duration) (decision Decision, keyHash uint64) {
	if write.Condition != nil {
		t.lastConditionTime = now
		t.timers.recordAttempt(write, now)
	}
	if t.reservations.blocksWrite(write, now) {
		return Reserved, 0
	}
	if write.Condition == nil {
		return Accepted, 0
	}
	if hash, exists := t.findConflict(&write); exists {
		return t.rejectWrite(write, lastPosition, now), hash
	}
	readPosition := write.Condition.ReadPosition
	if readPosition > lastPosition || readPosition < t.previous.startPosition && !t.reservations.protectsRead(write) {
		return t.rejectWrite(write, lastPosition, now), 0
	}
	return Accepted, 0
}

// SkipOutdatedRows removes from write, whose slices it modifies, the rows whose key has got that or a higher version since
// the read. The gateway would skip them after another read, but on a hot key that costs most writes a second round trip.
func (t *Tracker) SkipOutdatedRows(write *Write) (skip record.RowSkip) {
	if write.Condition == nil || write.Condition.Dependency != record.ExceedsVersions {
		return skip
	}
	for index, row := range write.Versions {
		current, previous := t.current.keys[write.KeyHashes[index]], t.previous.keys[write.KeyHashes[index]]
		isOutdatedBy := func(k keyWrites) bool {
			return k.conflictsWith(write.Condition, row.version) && k.highest.fingerprint == row.fingerprint
		}
		if (isOutdatedBy(current) || isOutdatedBy(previous)) && max(current.highest.version, previous.highest.version) != anyVersion {
			skip.RowIndexes = append(skip.RowIndexes, index)
		}
	}
	if len(skip.RowIndexes) > 0 {
		skip.Condition = write.Condition.SkipRows(skip.RowIndexes, write.KeyHashes)
		write.Condition = skip.Condition
		write.KeyHashes, write.Versions = record.RemoveIndexes(write.KeyHashes, skip.RowIndexes), record.RemoveIndexes(write.Versions, skip.RowIndexes)
	}
	return skip
}

// findConflict returns the hash of a key of write that has had a conflicting write since the read.
func (t *Tracker) findConflict(write *Write) (keyHash uint64, exists bool) {
	hasConflict := func(hash, version uint64) bool {
		return t.current.keys[hash].conflictsWith(write.Condition, version) || t.previous.keys[hash].conflictsWith(write.Condition, version)
	}
	for index, hash := range write.KeyHashes {
		if hasConflict(hash, write.getVersion(index).version) {
			return hash, true
		}
	}
	for _, hash := range write.Condition.SkippedKeyHashes {
		// A row that was skipped for its version stays outdated, however often the version rises.
		if hasConflict(hash, anyVersion) {
			return hash, true
		}
	}
	return 0, false
}

func (t *Tracker) rejectWrite(write Write, lastPosition uint64, now time.Duration) Decision {
	if write.Condition.ReserveKeys {
		t.reservations.reserveKeys(write, lastPosition, now, t.timers.restartTimer(write, now))
	}
	return Stale
}

// RecordWrite records an accepted write whose rows take the positions after lastPosition.
func (t *Tracker) RecordWrite(write Write, lastPosition uint64, now time.Duration) {
	t.reservations.releaseKeys(write)
	delete(t.timers, write.getID())
	for index, hash := range write.KeyHashes {
		if len(t.current.keys) >= t.maxKeyCount {
			t.startGeneration(lastPosition+uint64(index), now)
		}
		if t.current.keys == nil {
			t.current.keys = make(map[uint64]keyWrites, len(t.previous.keys))
		}
		highest := t.current.keys[hash].highest
		if written := write.getVersion(index); written.version >= highest.version {
			highest = written
		}
		t.current.keys[hash] = keyWrites{lastPosition + uint64(index) + 1, highest}
	}
}

func (t *Tracker) startGeneration(lastPosition uint64, now time.Duration) {
	t.previous, t.current = t.current, generation{startPosition: lastPosition, startTime: now}
}

// Expire frees old keys and reservations, and reports whether the tracker is idle and should be discarded.
func (t *Tracker) Expire(lastPosition uint64, now time.Duration) (isIdle bool) {
	if now-t.current.startTime >= generationSpan {
		t.startGeneration(lastPosition, now)
	}
	t.reservations.expire(now)
	t.timers.expireTimers(now)
	return now-t.lastConditionTime >= idleTimeout
}
