package postings

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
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
	l.hasOrphans.Store(false)
	s := &Sweep{lists: l, retiredSlots: slices.Clone(l.retiredSlots), isRetired: make([]bool, l.slotCount)}
	for _, slot := range s.retiredSlots {
		s.isRetired[slot] = true
	}
	return s
}

// RunStep rewrites the next lists, with about rowCount rows together, and reports whether the pass is complete.
// No view that a search acquires after views may be older. A step that ctx ends before the running searches is repeated by the next call.
func (s *Sweep) RunStep(ctx context.Context, views Views, rowCount int, workers parallel.Workers) (isComplete bool) {
	l := s.lists
	var targets []*list
	for index, endList := s.nextList, l.FindStepEnd(s.nextList, rowCount); index < endList; index++ {
		targets = append(targets, l.getList(uint32(index)))
	}
	plan := rewritePlan{views: views, findRemovedRows: func(_ *list, rows []storedRow) (removed []storedRow) {
		if replica.GuardReads(views.IterateViews, func() error {
			removed = s.findDeadRows(rows, views)
			return nil
		}) != nil {
			// The entries of retired slots must still be removed, because the pass frees those slots.
			return s.findDeadRows(rows, nil)
		}
		return removed
	}}
	if l.rewriteLists(ctx, targets, workers, plan) != nil {
		return false
	}
	if s.nextList += len(targets); s.nextList < l.codebook.ListCount() || l.removeStaleEntries(ctx, workers) != nil {
		return false
	}
	for _, slot := range s.retiredSlots {
		l.locator.clearSlot(slot)
	}
	l.releaseFreeMemory()
	l.slotMutex.Lock()
	defer l.slotMutex.Unlock()
	l.retiredSlots, l.freeSlots = l.retiredSlots[len(s.retiredSlots):], append(l.freeSlots, s.retiredSlots...)
	return true
}

func (l *Lists) releaseFreeMemory() {
	l.arena.releaseFreePages()
	l.groups.memory.releaseFreePages()
	l.locator.packSlots()
}

// FindStepEnd returns the end of the lists from firstList on that have about rowCount rows and second entries together.
func (l *Lists) FindStepEnd(firstList, rowCount int) (endList int) {
	for endList = firstList; endList < l.codebook.ListCount() && rowCount > 0; endList++ {
		rowCount -= max(l.GetListSize(uint32(endList)), int(l.getList(uint32(endList)).rowCount.Load()))
	}
	return endList
}

// findDeadRows keeps a row that no view decides about, unless its slot is retired.
func (s *Sweep) findDeadRows(rows []storedRow, views Views) (dead []storedRow) {
	for batch := range slices.Chunk(rows, pageRowCount) {
		views.prefetchRows(len(batch), func(index int) reference { return batch[index].row })
		for _, stored := range batch {
			slot := stored.row.getSlot()
			if _, isLive := views.findLiveRow(stored.row); int(slot) < len(s.isRetired) && s.isRetired[slot] || !isLive && views.includes(stored.row) {
				dead = append(dead, stored)
			}
		}
	}
	return dead
}
