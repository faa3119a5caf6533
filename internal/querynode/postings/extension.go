package postings

import (
	"context"
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// After ChangeExtensions the lists are unsettled: a row may be where an earlier layer put it, and may have several copies of its
// entries. Searches allow for both, so the new codebook serves before its rows have moved (journal/index-extensions.md).

// ChangeExtensions returns lists for codebook that share their slots, their memory and the lists of the first sharedLayerCount layers
// with l. Before they are searched, the caller must pass the rows of the other layers of l to their AddDuplicate.
func (l *Lists) ChangeExtensions(codebook *ivf.Codebook, sharedLayerCount int) *Lists {
	next := l.newLists(codebook, l.extensionLists[:codebook.ListLayers()[sharedLayerCount-1].ListCount()-len(l.baseLists)])
	if l.settledLayerCount.Load() == 0 {
		l.settlingID.Add(1)
	}
	if count := l.settledLayerCount.Load(); count == 0 || int(count) > sharedLayerCount {
		l.settledLayerCount.Store(int32(sharedLayerCount))
	}
	return next
}

// FreeLists empties the lists from firstList on, once the running searches have ended. No later search or call of Add may need them.
func (l *Lists) FreeLists(firstList int) {
	// Other rewrites of these lists can precede the deferred ones.
	for index := firstList; index < l.codebook.ListCount(); index++ {
		l.getList(uint32(index)).isReplaced.Store(true)
	}
	l.readers.Defer(func() {
		plan := rewritePlan{findRemovedRows: func(_ *list, rows []storedRow) []storedRow { return rows }}
		var rewrites []listRewrite
		for index := firstList; index < l.codebook.ListCount(); index++ {
			rewrites = append(rewrites, l.rewriteList(l.getList(uint32(index)), plan))
		}
		// The first rewrites have made second entries stale in lists that were then rewritten, and the later ones in the others.
		for index := firstList; index < l.codebook.ListCount(); index++ {
			rewrites = append(rewrites, l.rewriteList(l.getList(uint32(index)), rewritePlan{}))
		}
		l.retireRewrites(rewrites)
	})
}

// AddDuplicate is Add for a row that may have entries already. The lists must be unsettled.
//
// It leaves the locator to FinishSettling, and marks its entries, which every Selection then includes. Searches of the previous layers go on
// meanwhile, and could not find a row at its new location.
func (l *Lists) AddDuplicate(slot Slot, row *Row) {
	first, second := l.codebook.SplitEntry(row.List, row.Entry)
	l.markDuplicates(l.getList(first.List))
	if l.layout.linkSize > 0 {
		l.markDuplicates(l.getList(second.List))
	}
	l.addRow(slot, row, nil)
}

func (l *Lists) markDuplicates(target *list) {
	target.settlingID.Store(l.settlingID.Load())
	l.listSetMutex.Lock()
	defer l.listSetMutex.Unlock()
	l.listsWithDuplicates[target] = true
}

// markDuplicate needs the list's mutex.
func (s *listState) markDuplicate(index int) {
	words := s.duplicates.loadElements()
	if index/pageRowCount >= len(words) {
		words = copyWords(words, len(s.pages))
		s.duplicates.storeElements(words)
	}
	words[index/pageRowCount].Or(1 << (index % pageRowCount))
}

func (s *listState) isDuplicate(index int) bool {
	words := s.duplicates.loadElements()
	return index/pageRowCount < len(words) && words[index/pageRowCount].Load()>>(index%pageRowCount)&1 != 0
}

// StopLocating must precede the first call of Add on the result of l.ChangeExtensions. The locator can then name lists that l lacks.
func (l *Lists) StopLocating() { l.hasSuccessor.Store(true) }

// ListedRow locates the entries of a row. SecondList equals List unless the codebook has second entries.
type ListedRow struct {
	Position         uint64
	List, SecondList uint32
	Slot             Slot
}

// AppendRows appends the rows whose first entry or group is in list, including dead ones. Calls must be serial with rewrites of the lists.
func (l *Lists) AppendRows(rows []ListedRow, list uint32) []ListedRow {
	return l.appendRows(rows, list, func([]byte) bool { return true })
}

// AppendUnsettledRows is AppendRows for the rows that may belong in a later layer.
func (l *Lists) AppendUnsettledRows(rows []ListedRow, list uint32) []ListedRow {
	settled := l.codebook.ListLayers()[max(int(l.settledLayerCount.Load())-1, l.codebook.GetLayer(list))]
	if settled == l.codebook {
		return rows
	}
	return l.appendRows(rows, list, func(factor []byte) bool { return !l.codebook.KeepsEntry(settled, list, factor) })
}

func (l *Lists) appendRows(rows []ListedRow, list uint32, isIncluded func(factor []byte) bool) []ListedRow {
	target := l.getList(list)
	target.mutex.Lock()
	defer target.mutex.Unlock()
	state := target.state.Load()
	buffers := l.buffers.Get().(*entryBuffers)
	defer l.buffers.Put(buffers)
	buffers.rows = l.appendStoredRows(buffers.rows[:0], state)
	for _, stored := range buffers.rows {
		factor := l.codebook.GetFirstFactor(l.layout.getListBlock(state, stored.entryIndex), stored.entryIndex%ivf.BlockRowCount)
		if stored.member != nil {
			factor = stored.member.factor[:]
		}
		if stored.isSecond || !isIncluded(factor) {
			continue
		}
		listed := ListedRow{stored.row.getPosition(), list, list, stored.row.getSlot()}
		// The row from which a group has formed keeps its own second entry.
		if l.layout.linkSize > 0 && stored.memberIndex == 0 {
			listed.SecondList = l.layout.getLink(state.pages[stored.entryIndex/pageRowCount], stored.entryIndex%pageRowCount).GetOtherList()
		}
		rows = append(rows, listed)
	}
	return rows
}

// RemoveRows takes rows that AddDuplicate has added to another layer. It fails without a change if ctx ends before the running searches.
func (l *Lists) RemoveRows(ctx context.Context, rows []ListedRow, workers parallel.Workers) error {
	if len(rows) == 0 {
		return nil
	}
	removed := map[*list]map[reference]bool{}
	for _, row := range rows {
		for _, target := range []*list{l.getList(row.List), l.getList(row.SecondList)} {
			if removed[target] == nil {
				removed[target] = map[reference]bool{}
			}
			removed[target][newReference(row.Slot, row.Position)] = true
		}
	}
	return l.rewriteLists(ctx, slices.Collect(maps.Keys(removed)), workers, rewritePlan{findRemovedRows: func(target *list, rows []storedRow) []storedRow {
		return slices.DeleteFunc(rows, func(stored storedRow) bool { return !removed[target][stored.row] })
	}})
}

// FinishSettling removes the duplicates, once every row is in its layer only. No call of AddDuplicate may be running. It fails as RemoveRows does.
func (l *Lists) FinishSettling(ctx context.Context, workers parallel.Workers) error {
	type entryID struct {
		row      reference
		isSecond bool
	}
	targets := slices.Collect(maps.Keys(l.listsWithDuplicates))
	err := l.rewriteLists(ctx, targets, workers, rewritePlan{resetsLocations: true, findRemovedRows: func(_ *list, rows []storedRow) []storedRow {
		isSeen := map[entryID]bool{}
		return slices.DeleteFunc(rows, func(stored storedRow) bool {
			id := entryID{stored.row, stored.isSecond}
			isFirst := !isSeen[id]
			isSeen[id] = true
			return isFirst
		})
	}})
	if err != nil {
		return err
	}
	clear(l.listsWithDuplicates)
	l.settledLayerCount.Store(0)
	l.releaseFreeMemory()
	return nil
}

// GetListSize returns the number of entries, including those of dead rows.
func (l *Lists) GetListSize(list uint32) int {
	return int(l.getList(list).state.Load().entryCount.Load())
}

// CountRowsFrom returns the number of rows, including dead ones, in the layers from that of firstList on.
func (l *Lists) CountRowsFrom(firstList int) (rowCount int) {
	for list := firstList; list < l.codebook.ListCount(); list++ {
		rowCount += int(l.getList(uint32(list)).rowCount.Load())
	}
	return rowCount
}

// SampleRows returns the positions of about every stride-th row of the lists from firstList on, by slot and in ascending order.
// The caller must be within BeginSearch.
func (l *Lists) SampleRows(firstList, stride int) map[Slot][]uint64 {
	positions, index := map[Slot][]uint64{}, 0
	var rows []storedRow
	for list := firstList; list < l.codebook.ListCount(); list++ {
		rows = slices.DeleteFunc(l.appendStoredRows(rows[:0], l.getList(uint32(list)).state.Load()), func(stored storedRow) bool { return stored.isSecond })
		for ; index < len(rows); index += stride {
			row := rows[index].row
			positions[row.getSlot()] = append(positions[row.getSlot()], row.getPosition())
		}
		index -= len(rows)
	}
	for slot, values := range positions {
		slices.Sort(values)
		positions[slot] = slices.Compact(values)
	}
	return positions
}
