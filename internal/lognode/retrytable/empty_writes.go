package retrytable

import (
	"math"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// An empty write has no rows: it is a control write, or a conditional write that has skipped all of its rows. Its stored
// position is above every applied position until it commits, and at or below every one afterwards, so Encode, RollBack
// and the callers of Lookup treat it like any write.
const (
	proposedEmptyPosition  = math.MaxUint64
	committedEmptyPosition = 0
)

// IsEmptyWritePosition reports whether a position that Lookup returned for a Duplicate belongs to an empty write.
func IsEmptyWritePosition(position uint64) bool {
	return position == proposedEmptyPosition || position == committedEmptyPosition
}

// IsClosed reports whether the table holds a proposed or committed close of the producer with id.
func (t *Table) IsClosed(id record.ProducerID) bool {
	_, outcome := t.requests.lookup(id)
	return outcome == Duplicate
}

// ProposeEmptyWrite records a leader's empty write, which CommitEmptyWrite or RollBack must follow.
func (t *Table) ProposeEmptyWrite(header *record.WriteHeader, now time.Duration) {
	// A repeated close must not make the committed one look proposed, which a snapshot or a rollback would omit.
	if !header.Kind.IsClose() || !t.IsClosed(header.Producer) {
		t.storeResult(header, proposedEmptyPosition, now)
	}
}

// CommitEmptyWrite records an applied empty write, which replaces any earlier entry of its ID.
func (t *Table) CommitEmptyWrite(header *record.WriteHeader, now time.Duration) {
	t.storeResult(header, committedEmptyPosition, now)
}
