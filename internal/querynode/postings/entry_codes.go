package postings

import "sync/atomic"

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
	// Bit list%64 of listBits[list/64][code-1] is set once list has had code. A list beyond those counts for every code.
	listBits  [][CodeCount]atomic.Uint64
	byteCount atomic.Int64
}

// GetIndex returns the column's index in RowCodes.
func (c *CodeColumn) GetIndex() int { return c.index }

// GetByteCount returns the memory of the codes.
func (c *CodeColumn) GetByteCount() int64 { return c.byteCount.Load() }

// EstimateCodeByteCount returns about the memory of a CodeColumn in which both entries of each group have several codes.
func (l *Lists) EstimateCodeByteCount() int64 {
	l.groups.mutex.Lock()
	defer l.groups.mutex.Unlock()
	overflowCount, listCount := 2*(int(l.groups.idCount)-len(l.groups.freeIDs)), l.codebook.ListCount()
	return l.entryCount.Load() + int64(listCount*getCodeTableSize(1, 0)+getCodeTableSize(0, overflowCount/overflowPageLength+min(overflowCount, listCount/2)))
}

// OpenCodeColumn returns a column without codes, or nil if MaxCodeColumnCount are open. It must be serial with CloseCodeColumn.
func (l *Lists) OpenCodeColumn() *CodeColumn {
	const spareListCount = 4096
	for index := range l.codeColumns {
		if l.codeColumns[index].Load() == nil {
			c := &CodeColumn{index: index, listBits: make([][CodeCount]atomic.Uint64, (l.codebook.ListCount()*3/2+spareListCount)/64)}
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
	if wordIndex, bit := int(entry.list.index/64), uint64(1)<<(entry.list.index%64); isChanged && wordIndex < len(c.listBits) {
		for _, code := range codes {
			if word := &c.listBits[wordIndex][code-1]; word.Load()&bit == 0 {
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
