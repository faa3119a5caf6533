package postings

import (
	"context"
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// storedRow locates one occurrence of a row in a list: a first entry, a second entry or a member.
type storedRow struct {
	row reference
	// entryIndex and memberIndex stay valid until the list is rewritten. The row of an entry has a memberIndex of 0, also once others have joined it.
	entryIndex, memberIndex int
	isSecond                bool
	// member is nil unless the row was in a group.
	member *member
}

// appendStoredRows appends the rows of a list in the order of their indexes. The caller must be within BeginSearch, or hold the list's mutex.
func (l *Lists) appendStoredRows(rows []storedRow, state *listState) []storedRow {
	for index := range int(state.entryCount.Load()) {
		switch named := l.layout.getReference(state, index); {
		case !named.isGroup():
			rows = append(rows, storedRow{row: named, entryIndex: index, isSecond: l.isSecondEntry(state, index)})
		case !named.isSecondGroupEntry():
			members := l.groups.getGroup(named.getGroupID()).members.Load().getMembers()
			for memberIndex := range members {
				rows = append(rows, storedRow{row: members[memberIndex].row, entryIndex: index, memberIndex: memberIndex, member: &members[memberIndex]})
			}
		}
	}
	return rows
}

// rewriteLists rewrites each of targets once, and frees what that has replaced. It first waits for the running searches, and fails without
// a change if ctx ends meanwhile. A search therefore sees at most two generations of a list.
func (l *Lists) rewriteLists(ctx context.Context, targets []*list, workers parallel.Workers, plan rewritePlan) error {
	// A search that began earlier may hold a view in which a row is still live, or have missed the row's new entry.
	if err := l.readers.WaitForReaders(ctx); err != nil {
		return err
	}
	// Arriving rows replace the member tables that a rewrite reads.
	rewrites, epoch := make([]listRewrite, len(targets)), l.readers.BeginRead()
	workers.ForEach(len(targets), func(index int) { rewrites[index] = l.rewriteList(targets[index], plan) })
	epoch.EndRead()
	l.retireRewrites(rewrites)
	return nil
}

// retireRewrites frees the replaced pages and the dissolved groups once no search can read them.
func (l *Lists) retireRewrites(rewrites []listRewrite) {
	var pages []page
	var ids []groupID
	for index := range rewrites {
		pages, ids = append(pages, rewrites[index].replacedPages...), append(ids, rewrites[index].dissolvedIDs...)
	}
	l.readers.Defer(func() { l.arena.freeAll(pages) })
	l.freeGroups(ids)
}

// removeStaleEntries removes the second entries that earlier rewrites of other lists have made stale. It fails as rewriteLists does.
func (l *Lists) removeStaleEntries(ctx context.Context, workers parallel.Workers) error {
	l.listSetMutex.Lock()
	targets := slices.Collect(maps.Keys(l.listsWithStaleEntries))
	l.listSetMutex.Unlock()
	if len(targets) == 0 {
		return nil
	}
	return l.rewriteLists(ctx, targets, workers, rewritePlan{})
}

// rewritePlan says what a rewrite changes, beside removing stale second entries.
type rewritePlan struct {
	// findRemovedRows is nil, or returns a subsequence of the rows of target. It may modify them.
	findRemovedRows func(target *list, rows []storedRow) []storedRow
	// views provide the vectors of new representatives. Without one, a group that loses its representative becomes an orphan.
	views Views
	// resetsLocations points the locator at every remaining row of the list.
	resetsLocations bool
}

// listRewrite builds a list's next state.
type listRewrite struct {
	rewritePlan
	lists          *Lists
	target         *list
	previous, next *listState
	buffers        *entryBuffers
	// representatives holds, by the index of its entry, the successor of each representative that leaves.
	representatives map[int]*representative

	replacedPages []page
	dissolvedIDs  []groupID
}

// representative is a member with the entries that it has by itself.
type representative struct {
	row           reference
	first, second ivf.ListEntry
	// isOwnList is set if EncodeRow gives the row these entries.
	isOwnList bool
}

// rewriteList reads views and vectors before it locks the list, which writers then wait for only while it copies entries.
func (l *Lists) rewriteList(target *list, plan rewritePlan) listRewrite {
	target.rewriteMutex.Lock()
	defer target.rewriteMutex.Unlock()
	l.listSetMutex.Lock()
	hasStaleEntries := l.listsWithStaleEntries[target]
	delete(l.listsWithStaleEntries, target)
	l.listSetMutex.Unlock()

	r := listRewrite{rewritePlan: plan, lists: l, target: target, buffers: l.buffers.Get().(*entryBuffers)}
	defer l.buffers.Put(r.buffers)
	r.buffers.stored.List = target.index
	var removed []storedRow
	if plan.findRemovedRows != nil {
		rows := l.appendStoredRows(r.buffers.rows[:0], target.state.Load())
		r.buffers.rows, r.buffers.removedRows = rows, append(r.buffers.removedRows[:0], rows...)
		removed = plan.findRemovedRows(target, r.buffers.removedRows)
		r.electRepresentatives(rows, removed)
	}
	if len(removed) > 0 || len(r.representatives) > 0 || hasStaleEntries || plan.resetsLocations {
		r.replaceState(removed)
	}
	return r
}

// electRepresentatives finds a successor for the representative of each group that loses it, or is an orphan.
func (r *listRewrite) electRepresentatives(rows, removed []storedRow) {
	if r.views == nil {
		return
	}
	state := r.target.state.Load()
	r.representatives = map[int]*representative{}
	needsSuccessor := false
	for _, row := range rows {
		isRemoved := len(removed) > 0 && removed[0].entryIndex == row.entryIndex && removed[0].memberIndex == row.memberIndex
		if isRemoved {
			removed = removed[1:]
		}
		if row.memberIndex == 0 {
			needsSuccessor = row.member != nil && (isRemoved || r.lists.groups.getGroup(r.lists.layout.getReference(state, row.entryIndex).getGroupID()).isOrphan)
		}
		if needsSuccessor && !isRemoved {
			if successor := r.encodeRepresentative(state, row); successor != nil {
				r.representatives[row.entryIndex], needsSuccessor = successor, false
			}
		}
	}
}

// encodeRepresentative returns nil if the row's vector is not available.
func (r *listRewrite) encodeRepresentative(state *listState, row storedRow) *representative {
	l, buffers := r.lists, r.buffers
	successor := &representative{row: row.row}
	if l.readEntry(state, row.entryIndex, buffers.stored); l.layout.linkSize == 0 && *row.member == newMember(row.row, buffers.stored) {
		// The row has been written again with the same vector.
		successor.first, successor.isOwnList = *buffers.stored, true
		successor.first.Scanned = slices.Clone(buffers.stored.Scanned)
		return successor
	}
	entry, isEncoded := make([]byte, l.codebook.EntrySize()), false
	_ = replica.GuardReads(r.views.IterateViews, func() error { // An error has been reported to the row's shard.
		stored, isLive := r.views.findLiveRow(row.row)
		if !isLive {
			return nil
		}
		if err := new(replica.RowVerifier).VerifyVector(stored); err != nil {
			return err
		}
		values := stored.GetVectorType().Decode(stored.GetStoredVector(), &buffers.values)
		if successor.isOwnList = buffers.encoder.EncodeRow(values, entry) == r.target.index; !successor.isOwnList {
			buffers.encoder.EncodeInList(values, r.target.index, entry)
		}
		isEncoded = true
		return nil
	})
	if !isEncoded {
		return nil
	}
	successor.first, successor.second = l.codebook.SplitEntry(r.target.index, entry)
	return successor
}

func (r *listRewrite) replaceState(removed []storedRow) {
	l, target := r.lists, r.target
	target.mutex.Lock()
	defer target.mutex.Unlock()
	r.previous = target.state.Load()
	r.next = &listState{generation: r.previous.generation + 1}
	entryCount := int(r.previous.entryCount.Load())
	var memberIndexes []int
	for index := range entryCount {
		for memberIndexes = memberIndexes[:0]; len(removed) > 0 && removed[0].entryIndex == index; removed = removed[1:] {
			if memberIndexes = append(memberIndexes, removed[0].memberIndex); !removed[0].isSecond {
				l.countRows(target, -1)
			}
		}
		l.readEntry(r.previous, index, r.buffers.stored)
		nextIndex := int(r.next.entryCount.Load())
		switch named := l.layout.getReference(r.previous, index); {
		case !named.isGroup():
			r.copyRowEntry(named, index, len(memberIndexes) > 0)
		case named.isSecondGroupEntry():
			r.copySecondGroupEntry(named, index)
		default:
			r.copyGroup(named.getGroupID(), index, memberIndexes)
		}
		if int(r.next.entryCount.Load()) == nextIndex {
			continue
		}
		l.copyEntryCodes(r.getPreviousEntry(index), listedEntry{target, r.next, nextIndex})
		if !r.resetsLocations && r.previous.isDuplicate(index) {
			r.next.markDuplicate(nextIndex)
		}
	}
	target.state.Store(r.next)
	l.discountCodes(r.previous)
	l.recordDriftedBlocks(target, r.previous.driftedBlocks.Load(), r.next.driftedBlocks.Load())
	if r.next.outliers != r.previous.outliers {
		l.outliers.setRange(target, r.next.outliers)
	}
	l.entryCount.Add(int64(int(r.next.entryCount.Load()) - entryCount))
	r.replacedPages = r.previous.pages
}

func (r *listRewrite) getPreviousEntry(index int) listedEntry {
	return listedEntry{r.target, r.previous, index}
}

func (r *listRewrite) writeEntry(named reference, entry *ivf.ListEntry, radius ivf.GroupRadius) location {
	var index int
	r.next, index = r.lists.writeEntry(r.next, named, entry, radius)
	return newLocation(r.target, r.next, index)
}

// moveRow changes the locator's word for a row that it has at previous. An unsettled row may have a newer entry elsewhere.
func (r *listRewrite) moveRow(row reference, isSecond bool, previous, next locatorWord) {
	if !r.target.isReplaced.Load() {
		r.lists.locator.replaceWord(row, isSecond, previous, next, r.resetsLocations && next != noWord)
	}
}

func (r *listRewrite) copyRowEntry(row reference, index int, isRemoved bool) {
	locator, next := &r.lists.locator, noWord
	if !isRemoved {
		next = locator.packLocation(r.writeEntry(row, r.buffers.stored, 0))
	} else if !r.lists.isSecondEntry(r.previous, index) {
		r.lists.distinctCount.Add(-1)
	}
	r.moveRow(row, r.lists.isSecondEntry(r.previous, index), locator.packLocation(newLocation(r.target, r.previous, index)), next)
}

// copySecondGroupEntry omits a stale entry. One that becomes stale meanwhile has put the list in listsWithStaleEntries again.
func (r *listRewrite) copySecondGroupEntry(named reference, index int) {
	g, previous := r.lists.groups.getGroup(named.getGroupID()), uint64(newLocation(r.target, r.previous, index))
	if g.second.Load() == previous {
		g.second.CompareAndSwap(previous, uint64(r.writeEntry(named, r.buffers.stored, g.getEntryRadius())))
	}
}

func (r *listRewrite) copyGroup(id groupID, index int, removedIndexes []int) {
	l, word := r.lists, packGroup(id)
	g, entry, successor := l.groups.getGroup(id), r.buffers.stored, r.representatives[index]
	if len(removedIndexes) > 0 {
		members := g.members.Load().getMembers()
		for _, memberIndex := range removedIndexes {
			r.moveRow(members[memberIndex].row, false, word, noWord)
		}
		g.isOrphan = g.isOrphan || removedIndexes[0] == 0
		l.removeMembers(id, removedIndexes)
	}
	members := g.members.Load().getMembers()
	if len(members) == 1 && successor == nil && l.layout.linkSize == 0 && members[0] == newMember(members[0].row, entry) {
		successor = &representative{row: members[0].row, first: *entry, isOwnList: true}
	}
	if len(members) == 0 {
		l.distinctCount.Add(-1)
	}
	if len(members) == 0 || successor != nil {
		r.discardSecondEntry(g)
	}
	if len(members) == 0 || len(members) == 1 && successor != nil && r.dissolveGroup(id, index, successor) {
		r.dissolvedIDs = append(r.dissolvedIDs, id)
		return
	}
	if successor != nil {
		// An earlier member's vector may have been unavailable. The group then stays an orphan, because only the first member's removal is noticed.
		successor.first.Link = entry.Link
		entry, g.isOrphan = &successor.first, successor.row != members[0].row
		l.addSecondGroupEntry(id, entry, r.getPreviousEntry(index), r.buffers)
	}
	if g.isOrphan {
		l.hasOrphans.Store(true)
	}
	for memberIndex := 0; r.resetsLocations && memberIndex < len(members); memberIndex++ {
		r.moveRow(members[memberIndex].row, false, word, word)
	}
	g.first.Store(uint64(r.writeEntry(newGroupReference(id, false), entry, g.getEntryRadius())))
}

// dissolveGroup gives the last member of a group its own entries, unless it belongs in another list, or its second list is locked.
func (r *listRewrite) dissolveGroup(id groupID, index int, last *representative) (isDissolved bool) {
	l := r.lists
	if !last.isOwnList {
		return false
	}
	if l.layout.linkSize > 0 {
		second := l.getList(last.second.List)
		if !second.mutex.TryLock() {
			return false
		}
		at := l.appendEntry(second, last.row, &last.second, 0)
		l.locator.setLocation(last.row, true, at)
		l.copyEntryCodes(r.getPreviousEntry(index), second.getEntry(at.getIndex()))
		second.mutex.Unlock()
	}
	r.moveRow(last.row, false, packGroup(id), l.locator.packLocation(r.writeEntry(last.row, &last.first, 0)))
	return true
}

// discardSecondEntry makes the group's second entry stale. It has the code of the previous representative, so the same sweep must remove it.
func (r *listRewrite) discardSecondEntry(g *group) {
	if second := location(g.second.Swap(uint64(noLocation))); second != noLocation {
		r.lists.listSetMutex.Lock()
		defer r.lists.listSetMutex.Unlock()
		r.lists.listsWithStaleEntries[r.lists.getList(second.getList())] = true
	}
}
