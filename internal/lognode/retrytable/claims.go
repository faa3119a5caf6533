package retrytable

import (
	"math"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// A claim has no rows. Its stored position is above every applied position until it commits, and at or below
// every one afterwards, so Encode and the callers of LookupClaim treat it like any write.
const (
	proposedClaimPosition  = math.MaxUint64
	committedClaimPosition = 0
)

// IsClaimPosition reports whether a position that Lookup returned for a Duplicate belongs to a write without rows.
func IsClaimPosition(position uint64) bool {
	return position == proposedClaimPosition || position == committedClaimPosition
}

// LookupClaim is Lookup for a claim.
func (t *Table) LookupClaim(header *record.WriteHeader) (Outcome, uint64) {
	stored, outcome := t.requests.lookup(header.Producer)
	return classifyAttempt(header, stored, outcome)
}

// HasClaim reports whether the table holds a proposed or committed claim of id.
func (t *Table) HasClaim(id record.ProducerID) bool {
	_, outcome := t.requests.lookup(id)
	return outcome == Duplicate
}

// ProposeClaim records a leader's claim, which CommitClaim or RollBack must follow.
func (t *Table) ProposeClaim(header *record.WriteHeader, now time.Duration) {
	// A repeated close must not make the committed one look proposed, which a snapshot or a rollback would omit.
	if !header.IsProducerClose() || !t.HasClaim(header.Producer) {
		t.storeResult(header, proposedClaimPosition, now)
	}
}

// CommitClaim records an applied claim, which replaces any earlier one of its ID.
func (t *Table) CommitClaim(header *record.WriteHeader, now time.Duration) {
	t.storeResult(header, committedClaimPosition, now)
}
