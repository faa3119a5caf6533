// Package retrytable records the positions of one shard's recent writes, so that a retry returns the
// original position instead of writing again. Its ordinary entries hold no pointers, so the garbage collector
// does not scan them.
package retrytable

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// EntryMemoryBytes is an upper estimate of the mean heap size of one entry that Table.Len counts.
const EntryMemoryBytes = 48

// Outcome classifies an attempt.
type Outcome int

const (
	// Absent means that the write is not in the log and may be appended.
	Absent Outcome = iota
	// Duplicate means that the write already has a position.
	Duplicate
	// Mismatch means that the producer's sequence, or the bound request ID, was used with another payload.
	Mismatch
	// Expired means that the table can no longer determine whether the write is in the log.
	Expired
)

// result is the stored value of one write.
type result struct {
	payloadHash uint64
	// position is that of the write's last row.
	position uint64
}

// Table is the retry table of one shard. The zero value is empty. Times are log times: durations since
// the group's creation. A Table is not safe for concurrent use.
type Table struct {
	// lastPosition is the position of the last inserted write.
	lastPosition uint64
	requests     requestTable
	producers    producerTable
	skips        skipTable
}

// Lookup classifies an attempt, and returns the original position for a Duplicate.
func (t *Table) Lookup(header *record.WriteHeader) (Outcome, uint64) {
	stored, outcome := t.lookupID(header)
	if header.Kind == record.RowWrite && header.Sequence == 0 && stored.payloadHash != header.PayloadHash {
		// The request holds the binding of its ID, so any stored write belongs to an expired binding.
		stored, outcome = result{}, Absent
	}
	switch {
	case outcome == Duplicate && stored.payloadHash != header.PayloadHash:
		return Mismatch, 0
	case outcome == Absent && int64(header.RetryAgeMillis) >= limits.MaxRetryAge.Milliseconds():
		return Expired, 0
	}
	return outcome, stored.position
}

func (t *Table) lookupID(header *record.WriteHeader) (result, Outcome) {
	// A sequence fence is a duplicate of nothing, but must find the close of its producer.
	if header.Sequence != 0 && header.Kind != record.SequenceFence {
		return t.producers.lookup(header)
	}
	return t.requests.lookup(header.Producer)
}

// Insert records a write whose last row has the given position. It ignores a position that the table
// already covers, so a leader can insert at proposal time and a replica can replay entries that are
// older than its table.
func (t *Table) Insert(header *record.WriteHeader, position uint64, now time.Duration) {
	if position <= t.lastPosition {
		return
	}
	t.lastPosition = position
	t.storeResult(header, position, now)
}

func (t *Table) storeResult(header *record.WriteHeader, position uint64, now time.Duration) {
	stored := result{payloadHash: header.PayloadHash, position: position}
	if header.Sequence == 0 {
		t.requests.insert(header.Producer, stored, now)
	} else {
		t.producers.insert(header, stored, now)
	}
}

// GetLastPosition returns the position through which the table covers the shard's log.
func (t *Table) GetLastPosition() uint64 { return t.lastPosition }

// SkipTo declares that the table covers the log at least through position.
func (t *Table) SkipTo(position uint64) { t.lastPosition = max(t.lastPosition, position) }

// RollBack removes a write that was inserted but is not applied. The caller must roll back every write
// after appliedPosition before it uses the table again.
func (t *Table) RollBack(header *record.WriteHeader, appliedPosition uint64) {
	t.lastPosition = appliedPosition
	t.skips.removeAfter(appliedPosition)
	if header.Sequence == 0 {
		t.requests.remove(header.Producer, appliedPosition)
	} else {
		t.producers.remove(header)
	}
}

// UnblocksProducer reports whether the write is the oldest pending one of a known producer. A full
// table must admit such a write, because the producer releases no entry until it completes.
func (t *Table) UnblocksProducer(header *record.WriteHeader) bool {
	return header.Sequence != 0 && header.Sequence == header.LowestPendingSequence && t.producers.contains(header.Producer)
}

// Expire removes entries that are older than limits.RetryWindow.
func (t *Table) Expire(now time.Duration) {
	t.requests.expire(now - limits.RetryWindow)
	t.producers.expire(now - limits.RetryWindow)
	t.sweepSkips(now)
}

// PostponeRequestExpiry makes the entries without a sequence younger by duration, but none younger than now.
func (t *Table) PostponeRequestExpiry(duration, now time.Duration) {
	for index := range t.requests.generations {
		g := &t.requests.generations[index]
		g.start = max(g.start, min(g.start+duration, now))
	}
}

// HasProducer reports whether the table holds state of a producer with sequence numbers.
func (t *Table) HasProducer(id record.ProducerID) bool { return t.producers.contains(id) }

// GetLowestPendingSequence returns the highest such value that the table holds of a producer, or 0.
func (t *Table) GetLowestPendingSequence(id record.ProducerID) uint64 {
	return t.producers.states[id].lowestPending
}

// RemoveProducer frees a producer's entries. The caller must refuse its later attempts.
func (t *Table) RemoveProducer(id record.ProducerID) { t.producers.removeProducer(id) }

// Len returns the number of entries: one for each stored write, two for each producer, and two or more for each set of skipped rows.
func (t *Table) Len() int {
	return t.requests.entryCount + t.producers.entryCount + 2*len(t.producers.states) + t.skips.weight
}
