package postings

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// CodeFiller gives codes to rows that were added without one. It holds the buffers of one goroutine.
type CodeFiller struct {
	// ShardIndexes is indexed by slot, and is negative for one whose rows need no code. It may be shorter than the number of slots.
	ShardIndexes []int
	// ReadCodes writes the code of each of rows, or 0.
	ReadCodes func(rows []termindex.RowID, codes []uint8)

	// entries is indexed like those of the list.
	entries []filledEntry
	rows    []termindex.RowID
	codes   []uint8
	// prefetchSink keeps the compiler from removing the prefetching loads.
	prefetchSink byte
}

type filledEntry struct {
	named reference
	// table is nil unless the entry is the first of a group.
	table *memberTable
	// The entry's rows end at rowEnd in CodeFiller.rows. codes has their distinct codes.
	rowEnd int
	codes  []uint8
	second secondGroupEntry
}

// FillCodes adds the codes of the rows that list has now. The caller must be within BeginSearch.
func (l *Lists) FillCodes(column *CodeColumn, list uint32, filler *CodeFiller) {
	target := l.getList(list)
	target.rewriteMutex.Lock()
	defer target.rewriteMutex.Unlock()
	filler.listRows(l, target.state.Load())
	filler.codes = slices.Grow(filler.codes[:0], len(filler.rows))[:len(filler.rows)]
	filler.ReadCodes(filler.rows, filler.codes)
	rowStart := 0
	for index := range filler.entries {
		entry := &filler.entries[index]
		entry.codes, rowStart = removeRepeatedCodes(filler.codes[rowStart:entry.rowEnd]), entry.rowEnd
	}
	target.mutex.Lock()
	for index := range filler.entries {
		if entry := &filler.entries[index]; len(entry.codes) > 0 {
			column.addCodes(target.getEntry(index), entry.codes...)
			entry.second = l.findSecondGroupEntry(target.getEntry(index))
		}
	}
	target.mutex.Unlock()
	for index := range filler.entries {
		entry := &filler.entries[index]
		l.updateSecondGroupEntry(entry.second, func(second listedEntry) { column.addCodes(second, entry.codes...) })
	}
}

// listRows sets entries and rows. Each of its short loops lets the CPU overlap the cache misses of all entries.
func (f *CodeFiller) listRows(l *Lists, state *listState) {
	f.entries, f.rows = f.entries[:0], f.rows[:0]
	for index := range int(state.entryCount.Load()) {
		f.entries = append(f.entries, filledEntry{named: l.layout.getReference(state, index)})
	}
	for index := range f.entries {
		if entry := &f.entries[index]; entry.named.isGroup() && !entry.named.isSecondGroupEntry() {
			entry.table = l.groups.getGroup(entry.named.getGroupID()).members.Load()
		}
	}
	for index := range f.entries {
		f.prefetchSink += byte(len(f.entries[index].table.getMembers()))
	}
	for index := range f.entries {
		entry := &f.entries[index]
		// No element of ShardIndexes belongs to the reference of a group.
		f.addRow(entry.named)
		for _, added := range entry.table.getMembers() {
			f.addRow(added.row)
		}
		entry.rowEnd = len(f.rows)
	}
}

func (f *CodeFiller) addRow(row reference) {
	if slot := int(row.getSlot()); slot < len(f.ShardIndexes) && f.ShardIndexes[slot] >= 0 {
		f.rows = append(f.rows, termindex.NewRowID(uint32(f.ShardIndexes[slot]), row.getPosition()))
	}
}

// removeRepeatedCodes also removes 0.
func removeRepeatedCodes(codes []uint8) []uint8 {
	isSeen, count := [4]uint64{1}, 0
	for _, code := range codes {
		word := &isSeen[code/64]
		codes[count] = code
		count, *word = count+int(^*word>>(code%64)&1), *word|1<<(code%64)
	}
	return codes[:count]
}
