// Package conflict decides whether a conditional write, which a gateway computed from a shard's rows at some
// position, is still valid at the end of the log. It has no clock and no I/O. journal/conditional-writes.md
// compares the designs.
//
// The state belongs to one leadership and is not replicated. A tracker knows the keys of the writes after its
// start position only, and rejects any earlier read, so a new leader or a full table costs a retry and never misses a conflict.
package conflict

import (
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

// generation maps the keys of the writes after startPosition, up to the next generation's, to their last positions.
type generation struct {
	positions     map[uint64]uint64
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
	readPosition := write.Condition.ReadPosition
	for hash := range write.visitKeys {
		if max(t.current.positions[hash], t.previous.positions[hash]) > readPosition {
			return t.rejectWrite(write, lastPosition, now), hash
		}
	}
	if readPosition > lastPosition || readPosition < t.previous.startPosition && !t.reservations.protectsRead(write) {
		return t.rejectWrite(write, lastPosition, now), 0
	}
	return Accepted, 0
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
		if len(t.current.positions) >= t.maxKeyCount {
			t.startGeneration(lastPosition+uint64(index), now)
		}
		if t.current.positions == nil {
			t.current.positions = make(map[uint64]uint64, len(t.previous.positions))
		}
		t.current.positions[hash] = lastPosition + uint64(index) + 1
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
