package postings

import (
	"context"
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// After ChangeExtensions the lists are unsettled: a row may be where an earlier layer put it, and may have several copies of its
// entries. Searches allow for both, so the new codebook serves before its rows have moved (journal/index-extensions.md).

// ChangeExtensions returns lists for codebook that share their slots, their memory and the lists of the first sharedLayerCount layers
// with l. Before they are searched, the caller must pass the rows of the other layers of l to their AddDuplicate.
func (l *Lists) ChangeExtensions(codebook *ivf.Codebook, sharedLayerCount int) *Lists {
	next := &Lists{storage: l.storage, codebook: codebook}
	next.extensionLists = slices.Clone(l.extensionLists[:codebook.ListLayers()[sharedLayerCount-1].ListCount()-len(l.baseLists)])
	next.addEmptyLists()
	if count := l.settledLayerCount.Load(); count == 0 || int(count) > sharedLayerCount {
		l.settledLayerCount.Store(int32(sharedLayerCount))
	}
	if sharedLayerCount < len(l.codebook.ListLayers()) {
		l.hasReplacedLayer.Store(true)
	}
	return next
}

// FreeLists empties the lists from firstList on, once the running searches have ended. No later search or call of Add may need them.
func (l *Lists) FreeLists(firstList int) {
	l.readers.Defer(func() {
		var pages []page
		for index := firstList; index < l.codebook.ListCount(); index++ {
			pages = append(pages, l.rewriteList(l.getList(uint32(index)), func(*listState, int) []int { return nil })...)
		}
		l.retirePages(pages)
	})
}

// AddDuplicate is Add for a row that may have entries already. The lists must be unsettled.
func (l *Lists) AddDuplicate(slot Slot, row *Row) {
	l.Add(slot, row)
	first, second := l.codebook.SplitEntry(row.List, row.Entry)
	l.duplicateMutex.Lock()
	defer l.duplicateMutex.Unlock()
	if l.listsWithDuplicates[l.getList(first.List)] = true; l.layout.linkSize > 0 {
		l.listsWithDuplicates[l.getList(second.List)] = true
	}
}

// ListedRow locates the entries of a row. SecondList equals List unless the codebook has second entries.
type ListedRow struct {
	Position         uint64
	List, SecondList uint32
	Slot             Slot
}

// AppendRows appends the rows whose first entry is in list, including dead ones. Calls must be serial with rewrites of the lists.
func (l *Lists) AppendRows(rows []ListedRow, list uint32) []ListedRow {
	return l.appendRows(rows, list, func([]byte, int) bool { return true })
}

// AppendUnsettledRows is AppendRows for the rows that may belong in a later layer.
func (l *Lists) AppendUnsettledRows(rows []ListedRow, list uint32) []ListedRow {
	settled := l.codebook.ListLayers()[max(int(l.settledLayerCount.Load())-1, l.codebook.GetLayer(list))]
	if settled == l.codebook {
		return rows
	}
	return l.appendRows(rows, list, func(block []byte, row int) bool { return !l.codebook.KeepsBlockRow(settled, list, block, row) })
}

func (l *Lists) appendRows(rows []ListedRow, list uint32, isIncluded func(block []byte, row int) bool) []ListedRow {
	state := l.getList(list).state.Load()
	for index := range int(state.rowCount.Load()) {
		if !isIncluded(l.layout.getListBlock(state, index), index%ivf.BlockRowCount) || l.isSecondEntry(state, index) {
			continue
		}
		row := l.layout.getReference(state, index)
		listed := ListedRow{row.getPosition(), list, list, row.getSlot()}
		if l.layout.linkSize > 0 {
			listed.SecondList = l.layout.getLink(state.pages[index/pageRowCount], index%pageRowCount).GetOtherList()
		}
		rows = append(rows, listed)
	}
	return rows
}

func (l *Lists) isSecondEntry(state *listState, index int) bool {
	return l.layout.linkSize > 0 && l.layout.getLink(state.pages[index/pageRowCount], index%pageRowCount).IsSecond()
}

// RemoveRows takes rows that AddDuplicate has added to another layer. It fails without a change if ctx ends before the running searches.
func (l *Lists) RemoveRows(ctx context.Context, rows []ListedRow, workers parallel.Workers) error {
	if len(rows) == 0 {
		return nil
	}
	removed, lists := map[uint32]map[reference]bool{}, []uint32{}
	for _, row := range rows {
		for _, list := range []uint32{row.List, row.SecondList} {
			if removed[list] == nil {
				removed[list], lists = map[reference]bool{}, append(lists, list)
			}
			removed[list][newReference(row.Slot, row.Position)] = true
		}
	}
	return l.rewriteLists(ctx, len(lists), workers, func(index int) []page {
		references := removed[lists[index]]
		return l.filterList(l.getList(lists[index]), func(state *listState, index int) bool { return !references[l.layout.getReference(state, index)] })
	})
}

// FinishSettling removes the duplicates, once every row is in its layer only. No call of AddDuplicate may be running. It fails as RemoveRows does.
func (l *Lists) FinishSettling(ctx context.Context, workers parallel.Workers) error {
	type entryID struct {
		row      reference
		isSecond bool
	}
	var lists []*list
	for target := range l.listsWithDuplicates {
		lists = append(lists, target)
	}
	err := l.rewriteLists(ctx, len(lists), workers, func(index int) []page {
		isSeen := map[entryID]bool{}
		return l.filterList(lists[index], func(state *listState, index int) bool {
			id := entryID{l.layout.getReference(state, index), l.isSecondEntry(state, index)}
			isRetained := !isSeen[id]
			isSeen[id] = true
			return isRetained
		})
	})
	if err != nil {
		return err
	}
	clear(l.listsWithDuplicates)
	l.hasReplacedLayer.Store(false)
	l.settledLayerCount.Store(0)
	l.arena.releaseFreePages()
	return nil
}

func (l *Lists) filterList(target *list, isRetained func(state *listState, index int) bool) (replacedPages []page) {
	return l.rewriteList(target, func(state *listState, rowCount int) (retained []int) {
		for index := range rowCount {
			if isRetained(state, index) {
				retained = append(retained, index)
			}
		}
		return retained
	})
}

// appendUnsettledOwnRows appends the rows that have the entry which an earlier layer gives the vector, from the last settled one on.
func (l *Lists) appendUnsettledOwnRows(rows []reference, vector []float32, settledLayerCount int, encoders *[ivf.MaxLayerCount]*ivf.Encoder) []reference {
	layers, entry := l.codebook.ListLayers(), make([]byte, l.codebook.EntrySize())
	for layer := settledLayerCount - 1; layer < len(layers)-1; layer++ {
		if encoders[layer] == nil {
			encoders[layer] = layers[layer].NewEncoder()
		}
		state := l.getList(encoders[layer].EncodeRow(vector, entry)).state.Load()
		for start, rowCount := 0, int(state.rowCount.Load()); start < rowCount; start += ivf.BlockRowCount {
			for mask := l.codebook.MatchEntry(l.layout.getListBlock(state, start), entry); mask != 0; mask &= mask - 1 {
				if index := start + bits.TrailingZeros16(mask); index < rowCount {
					rows = append(rows, l.layout.getReference(state, index))
				}
			}
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}

// GetListSize includes the entries of dead rows.
func (l *Lists) GetListSize(list uint32) int {
	return int(l.getList(list).state.Load().rowCount.Load())
}

// CountRowsFrom returns the number of rows, including dead ones, in the layers from that of firstList on.
func (l *Lists) CountRowsFrom(firstList int) int {
	entryCount := 0
	for list := firstList; list < l.codebook.ListCount(); list++ {
		entryCount += l.GetListSize(uint32(list))
	}
	return entryCount / l.codebook.GetEntriesPerRow()
}

// SampleRows returns the positions of about every stride-th row of the lists from firstList on, by slot and in ascending order.
// The caller must be within BeginSearch.
func (l *Lists) SampleRows(firstList, stride int) map[Slot][]uint64 {
	positions, index := map[Slot][]uint64{}, 0
	stride *= l.codebook.GetEntriesPerRow()
	for list := firstList; list < l.codebook.ListCount(); list++ {
		state := l.getList(uint32(list)).state.Load()
		rowCount := int(state.rowCount.Load())
		for ; index < rowCount; index += stride {
			row := l.layout.getReference(state, index)
			positions[row.getSlot()] = append(positions[row.getSlot()], row.getPosition())
		}
		index -= rowCount
	}
	for slot, values := range positions {
		slices.Sort(values)
		positions[slot] = slices.Compact(values)
	}
	return positions
}
