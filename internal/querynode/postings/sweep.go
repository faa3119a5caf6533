package postings

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// ShardView is the view against which the entries of one slot are resolved.
type ShardView struct {
	// View is nil for a slot that the caller does not read.
	View       *replica.View
	ShardIndex uint32
	// MaxPosition hides later rows from a search. It is at most the view's applied position.
	MaxPosition uint64
}

// Views is indexed by slot. It may be shorter than the number of slots.
type Views []ShardView

// SetView makes view the one of slot, through its applied position.
func (v *Views) SetView(slot Slot, shardIndex uint32, view *replica.View) {
	if missingCount := int(slot) + 1 - len(*v); missingCount > 0 {
		*v = append(*v, make(Views, missingCount)...)
	}
	(*v)[slot] = ShardView{View: view, ShardIndex: shardIndex, MaxPosition: view.Applied()}
}

// IterateViews is an iter.Seq of the views that are not nil.
func (v Views) IterateViews(yield func(*replica.View) bool) {
	for slot := range v {
		if v[slot].View != nil && !yield(v[slot].View) {
			return
		}
	}
}

// hasLiveRows reports whether the views have at least rowCount live rows.
func (v Views) hasLiveRows(rowCount int64) bool {
	for slot := 0; slot < len(v) && rowCount > 0; slot++ {
		if v[slot].View != nil {
			rowCount -= v[slot].View.LiveRowCount()
		}
	}
	return rowCount <= 0
}

// includes reports whether a view decides about row.
func (v Views) includes(row reference) bool {
	return int(row.getSlot()) < len(v) && row.getPosition() <= v[row.getSlot()].MaxPosition
}

// prefetchRows loads what findLiveRow reads for count rows. The result has no meaning, but keeps the loads.
func (v Views) prefetchRows(count int, getRow func(index int) reference) byte {
	lookups := make([]replica.RowLookup, 0, pageRowCount)
	for index := range count {
		if row := getRow(index); v.includes(row) {
			lookups = append(lookups, replica.RowLookup{View: v[row.getSlot()].View, Position: row.getPosition()})
		}
	}
	return replica.PrefetchLookups(lookups)
}

func (v Views) findLiveRow(row reference) (_ replica.StoredRow, isLive bool) {
	if !v.includes(row) {
		return replica.StoredRow{}, false
	}
	return v[row.getSlot()].View.FindLiveRow(row.getPosition())
}

// Sweep is one pass over all lists that removes dead entries.
// It proceeds in steps, so that no view is held for long.
type Sweep struct {
	lists        *Lists
	retiredSlots []Slot
	isRetired    []bool
	nextList     int
}

// StartSweep abandons an unfinished earlier pass.
func (l *Lists) StartSweep() *Sweep {
	l.slotMutex.Lock()
	defer l.slotMutex.Unlock()
	s := &Sweep{lists: l, retiredSlots: slices.Clone(l.retiredSlots), isRetired: make([]bool, l.slotCount)}
	for _, slot := range s.retiredSlots {
		s.isRetired[slot] = true
	}
	return s
}

// RunStep rewrites the next lists, with about entryCount entries together, and reports whether the pass is complete.
// No view that a search acquires after views may be older. It changes nothing if ctx ends before the running searches.
func (s *Sweep) RunStep(ctx context.Context, views Views, entryCount int, workers parallel.Workers) (isComplete bool) {
	l, firstList := s.lists, s.nextList
	endList := l.FindStepEnd(firstList, entryCount)
	err := l.rewriteLists(ctx, endList-firstList, workers, func(index int) []page {
		return l.rewriteList(l.getList(uint32(firstList+index)), func(state *listState, rowCount int) (retained []int) {
			if replica.GuardReads(views.IterateViews, func() error {
				retained = s.findRetainedRows(state, rowCount, views)
				return nil
			}) != nil {
				// The entries of retired slots must still be removed, because the pass frees those slots.
				return s.findRetainedRows(state, rowCount, nil)
			}
			return retained
		})
	})
	if err != nil {
		return false
	}
	if s.nextList = endList; endList < l.codebook.ListCount() {
		return false
	}
	l.arena.releaseFreePages()
	l.slotMutex.Lock()
	defer l.slotMutex.Unlock()
	l.retiredSlots, l.freeSlots = l.retiredSlots[len(s.retiredSlots):], append(l.freeSlots, s.retiredSlots...)
	return true
}

// FindStepEnd returns the end of the lists from firstList on that have about entryCount entries together.
func (l *Lists) FindStepEnd(firstList, entryCount int) (endList int) {
	for endList = firstList; endList < l.codebook.ListCount() && entryCount > 0; endList++ {
		entryCount -= l.GetListSize(uint32(endList))
	}
	return endList
}

// rewriteLists calls rewrite for the indexes below count, and frees the pages that it returns. It first waits for the running
// searches, and fails without a call if ctx ends meanwhile.
func (l *Lists) rewriteLists(ctx context.Context, count int, workers parallel.Workers, rewrite func(index int) (replacedPages []page)) error {
	// A search that began earlier may hold a view in which a row is still live, or have missed the row's new entry.
	if err := l.readers.WaitForReaders(ctx); err != nil {
		return err
	}
	replacedPages := make([][]page, count)
	workers.ForEach(count, func(index int) { replacedPages[index] = rewrite(index) })
	l.retirePages(slices.Concat(replacedPages...))
	return nil
}

// retirePages frees pages once no search can read them.
func (l *Lists) retirePages(pages []page) { l.readers.Defer(func() { l.arena.freeAll(pages) }) }

// rewriteList returns the pages that it has replaced. It holds the list's mutex only for the rows that are added meanwhile.
func (l *Lists) rewriteList(target *list, findRetainedRows func(state *listState, rowCount int) []int) (replacedPages []page) {
	target.rewriteMutex.Lock()
	defer target.rewriteMutex.Unlock()
	previous := target.state.Load()
	rowCount := int(previous.rowCount.Load())
	retained := findRetainedRows(previous, rowCount)
	if len(retained) == rowCount {
		return nil
	}
	rewrite := listRewrite{lists: l, next: &listState{}, entry: l.codebook.NewListEntry(0)}
	for _, row := range retained {
		rewrite.copyRow(previous, row)
	}

	target.mutex.Lock()
	defer target.mutex.Unlock()
	current := target.state.Load()
	for index := rowCount; index < int(current.rowCount.Load()); index++ {
		rewrite.copyRow(current, index)
	}
	target.state.Store(rewrite.next)
	l.entryCount.Add(int64(len(retained) - rowCount))
	return current.pages
}

// findRetainedRows keeps a row that no view decides about, unless its slot is retired.
func (s *Sweep) findRetainedRows(state *listState, rowCount int, views Views) []int {
	retained := make([]int, 0, rowCount)
	for index := range rowCount {
		if index%pageRowCount == 0 {
			views.prefetchRows(min(pageRowCount, rowCount-index), func(offset int) reference { return s.lists.layout.getReference(state, index+offset) })
		}
		row := s.lists.layout.getReference(state, index)
		if int(row.getSlot()) < len(s.isRetired) && s.isRetired[row.getSlot()] {
			continue
		}
		if _, isLive := views.findLiveRow(row); isLive || !views.includes(row) {
			retained = append(retained, index)
		}
	}
	return retained
}

// listRewrite builds a list's next state.
type listRewrite struct {
	lists *Lists
	next  *listState
	entry *ivf.ListEntry
}

func (r *listRewrite) copyRow(source *listState, row int) {
	r.lists.readEntry(source, row, r.entry)
	var index int
	r.next, index = r.lists.writeEntry(r.next, r.lists.layout.getReference(source, row), r.entry)
	r.next.rowCount.Store(int32(index + 1))
}
