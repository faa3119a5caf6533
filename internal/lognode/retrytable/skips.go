package retrytable

import (
	"cmp"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// A conditional write that skips all of its rows takes no position, and is stored as an empty write. One that skips
// only some has a skipEntry beside its ordinary entry.

type skipEntry struct {
	position uint64
	producer record.ProducerID
	sequence uint64
	rows     record.RowSet
}

// getWeight returns the number of ordinary entries that take as much memory.
func (e *skipEntry) getWeight() int { return 2 + len(e.rows)/EntryMemoryBytes }

type skipTable struct {
	// entries ascend by position.
	entries []skipEntry
	weight  int
	// sweepTime is the log time of the last sweep.
	sweepTime time.Duration
}

func (t *skipTable) append(entry skipEntry) {
	if count := len(t.entries); count == 0 || t.entries[count-1].position < entry.position {
		entry.rows = slices.Clone(entry.rows)
		t.entries, t.weight = append(t.entries, entry), t.weight+entry.getWeight()
	}
}

func (t *skipTable) findPosition(position uint64) (index int, found bool) {
	return slices.BinarySearchFunc(t.entries, position, func(entry skipEntry, position uint64) int { return cmp.Compare(entry.position, position) })
}

// getEntriesThrough returns the entries of the positions up to maxPosition.
func (t *skipTable) getEntriesThrough(maxPosition uint64) []skipEntry {
	index, found := t.findPosition(maxPosition)
	if found {
		index++
	}
	return t.entries[:index]
}

func (t *skipTable) removeAfter(position uint64) {
	kept := t.getEntriesThrough(position)
	for _, removed := range t.entries[len(kept):] {
		t.weight -= removed.getWeight()
	}
	t.entries = kept
}

// InsertSkippedRows records the rows that a conditional write has omitted. It follows Insert with the same header and position.
func (t *Table) InsertSkippedRows(header *record.WriteHeader, position uint64, condition *record.Condition) {
	if condition != nil && len(condition.SkippedRows) > 0 {
		t.skips.append(skipEntry{position, header.Producer, header.Sequence, condition.SkippedRows})
	}
}

// GetSkippedRows returns the rows that a write of rowCount requested rows has omitted, given the position that Lookup returned for it.
func (t *Table) GetSkippedRows(position uint64, rowCount int) (skipped record.RowSet) {
	if IsEmptyWritePosition(position) {
		for index := range rowCount {
			skipped.Add(index)
		}
	} else if index, found := t.skips.findPosition(position); found {
		skipped = t.skips.entries[index].rows
	}
	return skipped
}

// sweepSkips removes the entries whose writes the table no longer holds, so a Duplicate always has its skipped rows.
func (t *Table) sweepSkips(now time.Duration) {
	if (now - t.skips.sweepTime).Abs() < sweepInterval {
		return
	}
	kept := skipTable{sweepTime: now}
	for _, entry := range t.skips.entries {
		if stored, outcome := t.lookupID(&record.WriteHeader{Producer: entry.producer, Sequence: entry.sequence}); outcome == Duplicate && stored.position == entry.position {
			kept.entries, kept.weight = append(kept.entries, entry), kept.weight+entry.getWeight()
		}
	}
	t.skips = kept
}
