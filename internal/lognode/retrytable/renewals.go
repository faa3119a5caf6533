package retrytable

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// A resend of a request ID is a new call, whose attempts count their age from its own start. The entry that answers it
// must therefore last for another retry window (journal/bugs/late-attempt-of-resend.md).

// BuildRenewal returns the renewal of a Duplicate without a sequence, given the position that a lookup returned for it.
// It holds the whole entry, because the entry can expire earlier on another replica.
func (t *Table) BuildRenewal(header *record.WriteHeader, position uint64) record.Write {
	if IsEmptyWritePosition(position) {
		return record.NewRenewal(header, committedEmptyPosition, nil)
	}
	return record.NewRenewal(header, position, t.GetSkippedRows(position, 0))
}

// CommitRenewal records an applied result of BuildRenewal, unless a later write has the same ID.
func (t *Table) CommitRenewal(header *record.WriteHeader, condition *record.Condition, now time.Duration) {
	position := header.RenewedPosition
	if stored, _ := t.requests.lookup(header.Producer); stored.position > position {
		return
	}
	t.storeResult(header, position, now)
	// A full table admits renewals, so they must not accumulate.
	t.requests.freeSuperseded(header.Producer)
	if index, found := t.skips.findPosition(position); condition != nil && !found {
		entry := skipEntry{position: position, producer: header.Producer, rows: slices.Clone(condition.SkippedRows)}
		t.skips.entries, t.skips.weight = slices.Insert(t.skips.entries, index, entry), t.skips.weight+entry.getWeight()
	}
}
