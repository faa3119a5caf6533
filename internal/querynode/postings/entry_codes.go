package postings

import (
	"slices"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// MaxCodeColumnCount is the number of CodeColumns that can be open at once.
const MaxCodeColumnCount = 5

// RowCodes is indexed by CodeColumn.GetIndex. An element is 0 if the row has no code in that column.
type RowCodes [MaxCodeColumnCount]uint8

// CodeColumn gives each entry the codes of its rows, which stand for the values of one attribute. A search tests those in place of the
// rows. Whoever adds, moves or rewrites an entry also writes its codes, so they outlast sweeps and extensions (journal/entry-codes.md).
//
// Invariant: the first entry of a row has the code with which the row was added, or that FillCodes has given it. So has its second
// entry, unless a sweep has created that during the fill. An entry keeps the codes of the members that have left it.
type CodeColumn struct {
	index int
	// listBits has listWordCount words for each code, with a bit for each list that has had it. A list beyond those counts for every code.
	listBits      []atomic.Uint64
	listWordCount int
	byteCount     atomic.Int64
}

// GetIndex returns the column's index in RowCodes.
func (c *CodeColumn) GetIndex() int { return c.index }

// GetByteCount returns the memory of the codes.
func (c *CodeColumn) GetByteCount() int64 { return c.byteCount.Load() }

// OpenCodeColumn returns a column without codes, or nil if MaxCodeColumnCount are open. It must be serial with CloseCodeColumn.
func (l *Lists) OpenCodeColumn() *CodeColumn {
	const spareListCount = 4096
	for index := range l.codeColumns {
		if l.codeColumns[index].Load() == nil {
			c := &CodeColumn{index: index, listWordCount: (l.codebook.ListCount()*3/2 + spareListCount) / 64}
			c.listBits = make([]atomic.Uint64, CodeCount*c.listWordCount)
			c.byteCount.Store(int64(getCapacitySize(c.listBits)))
			l.codeColumns[index].Store(c)
			return c
		}
	}
	return nil
}

// CloseCodeColumn frees the codes in all of sets, which share their storage. No running search or call of Add may use column.
func CloseCodeColumn(column *CodeColumn, sets ...*Lists) {
	for _, l := range sets {
		l.codeColumns[column.index].Store(nil)
		for index := range uint32(l.codebook.ListCount()) {
			target := l.getList(index)
			target.mutex.Lock()
			target.state.Load().codes[column.index].Store(nil)
			target.mutex.Unlock()
		}
	}
}

// listedEntry is an entry of a state of a list, whose mutex the user holds.
type listedEntry struct {
	list  *list
	state *listState
	index int
}

func (l *list) getEntry(index int) listedEntry { return listedEntry{l, l.state.Load(), index} }

func (c *CodeColumn) addCodes(entry listedEntry, codes ...uint8) (isChanged bool) {
	previous := entry.state.codes[c.index].Load()
	table, isChanged := previous.addCodes(entry.index, len(entry.state.pages), codes)
	if table != previous {
		entry.state.codes[c.index].Store(table)
		c.byteCount.Add(table.getByteCount() - previous.getByteCount())
	}
	if wordIndex, bit := int(entry.list.index/64), uint64(1)<<(entry.list.index%64); isChanged && wordIndex < c.listWordCount {
		for _, code := range codes {
			if word := &c.listBits[int(code-1)*c.listWordCount+wordIndex]; word.Load()&bit == 0 {
				word.Or(bit)
			}
		}
	}
	return isChanged
}

func (s *storage) addRowCodes(entry listedEntry, codes RowCodes) (isChanged bool) {
	for index, code := range codes {
		if code != 0 && s.codeColumns[index].Load().addCodes(entry, code) {
			isChanged = true
		}
	}
	return isChanged
}

func (s *storage) copyEntryCodes(source, target listedEntry) {
	for index := range s.codeColumns {
		if column := s.codeColumns[index].Load(); column != nil {
			var buffer [CodeCount]uint8
			if codes := source.state.codes[index].Load().appendCodes(buffer[:0], source.index); len(codes) > 0 {
				column.addCodes(target, codes...)
			}
		}
	}
}

// discountCodes follows the replacement of previous by a rewrite.
func (s *storage) discountCodes(previous *listState) {
	for index := range s.codeColumns {
		if column := s.codeColumns[index].Load(); column != nil {
			column.byteCount.Add(-previous.codes[index].Load().getByteCount())
		}
	}
}

// secondGroupEntry names the second entry of group while no mutex is held. group is nil if there is none.
type secondGroupEntry struct {
	group *group
	list  uint32
}

func (l *Lists) findSecondGroupEntry(first listedEntry) secondGroupEntry {
	if named := l.layout.getReference(first.state, first.index); named.isGroup() {
		g := l.groups.getGroup(named.getGroupID())
		if second := location(g.second.Load()); second != noLocation {
			return secondGroupEntry{g, second.getList()}
		}
	}
	return secondGroupEntry{}
}

// updateSecondGroupEntry calls update unless the entry has been replaced. Its successor has then copied the codes of the first entry.
// The caller holds no list's mutex.
func (l *Lists) updateSecondGroupEntry(second secondGroupEntry, update func(listedEntry)) {
	if second.group == nil {
		return
	}
	target := l.getList(second.list)
	target.mutex.Lock()
	defer target.mutex.Unlock()
	// The ID may belong to another group by now, in another list with the same index.
	if at := location(second.group.second.Load()); at.getList() == second.list && at.getIndex() < int(target.state.Load().entryCount.Load()) {
		update(target.getEntry(at.getIndex()))
	}
}

// CodeFiller gives codes to rows that were added without one. It holds the buffers of one goroutine.
type CodeFiller struct {
	// ShardIndexes is indexed by slot, and is negative for one whose rows need no code. It may be shorter than the number of slots.
	ShardIndexes []int
	// ReadCodes writes the code of each of rows, or 0.
	ReadCodes func(rows []termindex.RowID, codes []uint8)

	stored []storedRow
	rows   []termindex.RowID
	codes  []uint8
}

// FillCodes adds the codes of the rows that list has now. The caller must be within BeginSearch.
func (l *Lists) FillCodes(column *CodeColumn, list uint32, filler *CodeFiller) {
	target := l.getList(list)
	target.rewriteMutex.Lock()
	defer target.rewriteMutex.Unlock()
	filler.readCodes(l, target)
	for stored, codes := filler.stored, filler.codes; len(stored) > 0; {
		count := 1
		for count < len(stored) && stored[count].entryIndex == stored[0].entryIndex {
			count++
		}
		if entryCodes := removeRepeatedCodes(codes[:count]); len(entryCodes) > 0 {
			target.mutex.Lock()
			first := target.getEntry(stored[0].entryIndex)
			column.addCodes(first, entryCodes...)
			second := l.findSecondGroupEntry(first)
			target.mutex.Unlock()
			l.updateSecondGroupEntry(second, func(entry listedEntry) { column.addCodes(entry, entryCodes...) })
		}
		stored, codes = stored[count:], codes[count:]
	}
}

func (f *CodeFiller) readCodes(l *Lists, target *list) {
	f.stored, f.rows = l.appendStoredRows(f.stored[:0], target.state.Load()), f.rows[:0]
	f.stored = slices.DeleteFunc(f.stored, func(stored storedRow) bool {
		return int(stored.row.getSlot()) >= len(f.ShardIndexes) || f.ShardIndexes[stored.row.getSlot()] < 0
	})
	for _, stored := range f.stored {
		f.rows = append(f.rows, termindex.NewRowID(uint32(f.ShardIndexes[stored.row.getSlot()]), stored.row.getPosition()))
	}
	f.codes = slices.Grow(f.codes[:0], len(f.rows))[:len(f.rows)]
	f.ReadCodes(f.rows, f.codes)
}

// removeRepeatedCodes also removes 0.
func removeRepeatedCodes(codes []uint8) []uint8 {
	isSeen, kept := [4]uint64{1}, codes[:0]
	for _, code := range codes {
		if word, bit := &isSeen[code/64], uint64(1)<<(code%64); *word&bit == 0 {
			*word, kept = *word|bit, append(kept, code)
		}
	}
	return kept
}

// codeSelection is the entries with one of some codes.
type codeSelection struct {
	// column is nil unless a Selection uses codes.
	column   *CodeColumn
	accepted acceptedCodes
	// listBits is the union of those of the codes.
	listBits []uint64
}

// SelectCodes is StartSelection for the entries with one of codes, which ascend and are at least one. Rows cannot be added to the result.
func (s *Searcher) SelectCodes(column *CodeColumn, codes []uint8) *Selection {
	selection := &s.finder.refiner.scanner.ownSelection
	selected := &selection.codes
	selection.isAll, selected.column = false, column
	selected.accepted.assignCodes(codes)
	selected.listBits = append(selected.listBits[:0], make([]uint64, column.listWordCount)...)
	listBits := selected.listBits[:min(column.listWordCount, s.finder.refiner.scanner.lists.codebook.ListCount()/64+1)]
	for _, code := range codes {
		words := column.listBits[int(code-1)*column.listWordCount:][:len(listBits)]
		for index := range words {
			listBits[index] |= words[index].Load()
		}
	}
	return selection
}

func (s *codeSelection) hasList(list uint32) bool {
	return int(list/64) >= len(s.listBits) || s.listBits[list/64]>>(list%64)&1 != 0
}

// prefetchLists overlaps the cache misses of restrictMasks for up to listGroupSize lists. The result only keeps the loads.
func (s *codeSelection) prefetchLists(lists []loadedList) (sum byte) {
	if s.column == nil {
		return 0
	}
	var tables [listGroupSize]*codeTable
	for index := range lists {
		tables[index] = lists[index].state.codes[s.column.index].Load()
	}
	for _, table := range tables[:len(lists)] {
		sum += byte(len(table.getPages()))
	}
	for _, table := range tables[:len(lists)] {
		sum += table.prefetch(&s.accepted)
	}
	return sum
}

// restrictMasks is that of Selection.
func (s *codeSelection) restrictMasks(state *listState, masks []uint64) {
	var buffer [maxComparedPageCount]uint64
	selected := slices.Grow(buffer[:0], len(masks))[:len(masks)]
	state.codes[s.column.index].Load().selectEntries(&s.accepted, selected)
	for index := range masks {
		masks[index] &= selected[index]
	}
}
