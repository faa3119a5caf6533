package postings

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// A new row is compared with the signs of the newest maxComparedPageCount pages of its list, and with up to maxMeasuredEntryCount whole entries.
	maxComparedPageCount  = 32
	maxMeasuredEntryCount = 24
	// Below ivf.MinGroupedDimension, groups only bound the work among identical vectors, and minComparedPageCount pages suffice to find those.
	minComparedPageCount = 2
)

// entryBuffers is the buffers of one goroutine that changes the lists.
type entryBuffers struct {
	encoder *ivf.Encoder
	// stored is for readEntry, encoded for the encoder's output, and derived for a second entry.
	stored           *ivf.ListEntry
	encoded, derived []byte
	values           []float32
	pattern          ivf.SignPattern
	// rows is for appendStoredRows, and removedRows for a copy of that.
	rows, removedRows []storedRow
	prefetchSink      byte
}

func newEntryBuffers(codebook *ivf.Codebook) *entryBuffers {
	size := codebook.EntrySize()
	return &entryBuffers{encoder: codebook.NewEncoder(), stored: codebook.NewListEntry(0), encoded: make([]byte, size), derived: make([]byte, size)}
}

func newMember(row reference, entry *ivf.ListEntry) member {
	return member{row, uint32(xxhash.Sum64(entry.Scanned)), [4]byte(entry.Scanned)}
}

// Add adds row, whose position must be new to slot, to a group of its near-duplicates, or else gives it entries. It reads no vector.
func (l *Lists) Add(slot Slot, row *Row) { l.addRow(slot, row, &l.locator) }

// addRow takes a nil locator for a duplicate, whose location must stay as it is.
func (l *Lists) addRow(slot Slot, row *Row, locator *locator) {
	first, second := l.codebook.SplitEntry(row.List, row.Entry)
	added := newReference(slot, row.Position)
	isMember, groupEntry := l.addFirstEntry(added, &first, row.Codes, locator)
	l.updateSecondGroupEntry(groupEntry, func(entry listedEntry) { l.addRowCodes(entry, row.Codes) })
	if !isMember && l.layout.linkSize > 0 {
		target := l.getList(second.List)
		target.mutex.Lock()
		defer target.mutex.Unlock()
		at := l.appendEntry(target, added, &second, 0)
		l.addRowCodes(target.getEntry(at.getIndex()), row.Codes)
		if locator.setLocation(added, true, at); locator == nil {
			target.state.Load().markDuplicate(at.getIndex())
		}
	}
}

// addFirstEntry returns the second entry of the row's group, if that may lack one of codes.
func (l *Lists) addFirstEntry(row reference, entry *ivf.ListEntry, codes RowCodes, locator *locator) (isMember bool, second secondGroupEntry) {
	target, buffers := l.getList(entry.List), l.buffers.Get().(*entryBuffers)
	defer l.buffers.Put(buffers)
	target.mutex.Lock()
	defer target.mutex.Unlock()
	l.countRows(target, 1)
	index, separation := l.findNearDuplicate(target.state.Load(), entry, buffers)
	if isMember = index >= 0; !isMember {
		l.distinctCount.Add(1)
		at := l.appendEntry(target, row, entry, 0)
		locator.setLocation(row, false, at)
		index = at.getIndex()
	} else {
		l.joinGroup(target, index, newMember(row, entry), separation, buffers, locator)
	}
	if locator == nil {
		target.state.Load().markDuplicate(index)
	}
	if l.addRowCodes(target.getEntry(index), codes) && isMember {
		second = l.findSecondGroupEntry(target.getEntry(index))
	}
	return isMember, second
}

// findNearDuplicate returns the index of the newest group that entry can join, or else of the nearest row that it can form one with, or -1.
func (l *Lists) findNearDuplicate(state *listState, entry *ivf.ListEntry, buffers *entryBuffers) (bestIndex int, bestSeparation float32) {
	const prefetchedBlockCount = 16
	entryCount, measuredCount := int(state.entryCount.Load()), 0
	bestIndex, buffers.stored.List = -1, entry.List
	l.comparer.SetPattern(&buffers.pattern, entry.Scanned)
	pageCount := maxComparedPageCount
	if l.codebook.Space().Dimension < ivf.MinGroupedDimension {
		pageCount = minComparedPageCount
	}
	firstBlock, endBlock := max(len(state.pages)-pageCount, 0)*pageBlockCount, (entryCount+ivf.BlockRowCount-1)/ivf.BlockRowCount
	for block := endBlock - 1; block >= firstBlock; block-- {
		if (endBlock-1-block)%prefetchedBlockCount == 0 {
			var signs [prefetchedBlockCount][]byte
			for offset := range min(prefetchedBlockCount, block+1-firstBlock) {
				signs[offset] = l.comparer.GetSigns(l.layout.getListBlock(state, (block-offset)*ivf.BlockRowCount))
			}
			buffers.prefetchSink += vector.PrefetchSlices(signs[:])
		}
		start := block * ivf.BlockRowCount
		for rows := l.comparer.FindSimilarRows(l.layout.getListBlock(state, start), &buffers.pattern); rows != 0; rows &^= 1 << (bits.Len16(rows) - 1) {
			index := start + bits.Len16(rows) - 1
			if index >= entryCount || l.isSecondEntry(state, index) {
				continue
			}
			other := l.layout.getReference(state, index)
			if other.isGroup() && len(l.groups.getGroup(other.getGroupID()).members.Load().getMembers()) >= maxMemberCount {
				continue
			}
			l.readEntry(state, index, buffers.stored)
			switch separation, isNearDuplicate := l.comparer.MeasureSeparation(entry, buffers.stored); {
			case isNearDuplicate && other.isGroup():
				return index, separation
			case isNearDuplicate && (bestIndex < 0 || separation < bestSeparation):
				bestIndex, bestSeparation = index, separation
			}
			if measuredCount++; measuredCount == maxMeasuredEntryCount {
				return bestIndex, bestSeparation
			}
		}
	}
	return bestIndex, bestSeparation
}

// joinGroup adds a member to the entry at index, which becomes that of a group if it is a row's. The caller holds the list's mutex.
//
// A search that has read the entry as a row's began before this call, so its views lack the new member.
func (l *Lists) joinGroup(target *list, index int, added member, separation float32, buffers *entryBuffers, locator *locator) {
	state, entry := target.state.Load(), buffers.stored
	named := l.layout.getReference(state, index)
	if !named.isGroup() {
		l.readEntry(state, index, entry)
		id := l.groups.allocateID()
		g := l.groups.getGroup(id)
		g.isOrphan = false
		g.radius.Store(0)
		g.first.Store(uint64(newLocation(target, state, index)))
		g.second.Store(uint64(noLocation))
		g.members.Store(l.groups.newMemberTable([]member{newMember(named, entry)}, 1))
		locator.setGroup(named, id)
		named = newGroupReference(id, false)
		l.layout.getListRecord(state, index).storeReference(named)
	}
	id := named.getGroupID()
	g := l.groups.getGroup(id)
	memberCount := l.addMember(id, added)
	locator.setGroup(added.row, id)
	g.radius.Store(uint32(max(g.getRadius(), ivf.NewGroupRadius(separation))))
	radius, storedRadius := g.getEntryRadius(), l.layout.getListRadius(state, index)
	isWider := radius > *storedRadius
	if isWider {
		*storedRadius = radius
	}
	switch second := location(g.second.Load()); {
	case second == noLocation:
		// A row that is written again with the same vector forms a pair until the next sweep.
		if l.readEntry(state, index, entry); memberCount > 2 || added != newMember(added.row, entry) {
			l.addSecondGroupEntry(id, entry, listedEntry{target, state, index}, buffers)
		}
	case isWider:
		l.widenSecondEntry(g, second.getList())
	}
}

// addSecondGroupEntry gives a group an entry in a second list, because a search that misses a group can miss all its neighbors. The caller holds
// the mutex of the first list, so it does not wait for the second, and leaves the entry to the group's next member. source has the codes.
func (l *Lists) addSecondGroupEntry(id groupID, first *ivf.ListEntry, source listedEntry, buffers *entryBuffers) {
	g, second := l.groups.getGroup(id), buffers.encoder.DeriveSecondEntry(first, buffers.derived)
	if target := l.getList(second.List); target.mutex.TryLock() {
		defer target.mutex.Unlock()
		at := l.appendEntry(target, newGroupReference(id, true), &second, g.getEntryRadius())
		l.copyEntryCodes(source, target.getEntry(at.getIndex()))
		g.second.Store(uint64(at))
	}
}

// widenSecondEntry does not wait for the mutex of list either.
func (l *Lists) widenSecondEntry(g *group, list uint32) {
	if target := l.getList(list); target.mutex.TryLock() {
		defer target.mutex.Unlock()
		if second := location(g.second.Load()); second != noLocation {
			*l.layout.getListRadius(target.state.Load(), second.getIndex()) = g.getEntryRadius()
		}
	}
}

// appendEntry publishes an entry, with the list's mutex held.
func (l *Lists) appendEntry(target *list, named reference, entry *ivf.ListEntry, radius ivf.GroupRadius) location {
	previous := target.state.Load()
	previousOutliers, previousBlocks := previous.outliers, previous.driftedBlocks.Load()
	state, index := l.writeEntry(previous, named, entry, radius)
	if state != previous {
		target.state.Store(state)
	}
	if state.outliers != previousOutliers {
		l.outliers.setRange(target, state.outliers)
	}
	l.recordDriftedBlocks(target, previousBlocks, state.driftedBlocks.Load())
	l.entryCount.Add(1)
	return newLocation(target, state, index)
}

// writeEntry adds an entry after the last one, in state or in a larger copy of it.
func (l *Lists) writeEntry(state *listState, named reference, entry *ivf.ListEntry, radius ivf.GroupRadius) (_ *listState, index int) {
	if index = int(state.entryCount.Load()); index == len(state.pages)*pageRowCount {
		// The copy shares memory with the previous state, whose readers access no entry past its own count.
		previous := state
		if state = (&listState{pages: previous.pages, generation: previous.generation, outliers: previous.outliers}); len(previous.pages) < len(state.inlinePages) {
			state.pages = append(state.inlinePages[:0], previous.pages...)
		}
		state.driftedBlocks.Store(previous.driftedBlocks.Load())
		for column := range state.codes {
			state.codes[column].Store(previous.codes[column].Load())
		}
		if duplicates := previous.duplicates.loadElements(); len(duplicates) > 0 {
			state.duplicates.storeElements(duplicates)
		}
		state.pages = append(state.pages, l.arena.allocatePage())
		clear(l.layout.getRadii(state.pages[len(state.pages)-1]))
	}
	record := l.layout.getListRecord(state, index)
	*record.reference, *l.layout.getListRadius(state, index) = named, radius
	copy(l.layout.getSketch(record), entry.Sketch)
	if l.layout.linkSize > 0 {
		*l.layout.getLink(state.pages[index/pageRowCount], index%pageRowCount) = entry.Link
	}
	l.codebook.PutEntry(l.layout.getListBlock(state, index), index%ivf.BlockRowCount, entry.Scanned)
	// FinishSettling can rewrite a list of a replaced extension, whose index the codebook may lack. Such a list is about to be freed.
	if !l.isSecondEntry(state, index) && int(entry.List) < l.codebook.ListCount() {
		state.outliers.addNorm(l.codebook.MeasureOutlier(entry))
	}
	if l.codebook.IsDrifted(entry.List, entry.Scanned) {
		state.driftedBlocks.Or(1 << (index / ivf.BlockRowCount % 64))
	}
	state.entryCount.Store(int32(index + 1))
	return state, index
}

// readEntry sets a result of NewListEntry to an entry of its list. Its sketch then points into the page.
func (l *Lists) readEntry(state *listState, index int, entry *ivf.ListEntry) {
	if entry.Sketch = l.layout.getSketch(l.layout.getListRecord(state, index)); l.layout.linkSize > 0 {
		entry.Link = *l.layout.getLink(state.pages[index/pageRowCount], index%pageRowCount)
	}
	l.codebook.GetEntry(l.layout.getListBlock(state, index), index%ivf.BlockRowCount, entry.Scanned)
}

func (l *Lists) isSecondEntry(state *listState, index int) bool {
	if named := l.layout.getReference(state, index); named.isGroup() {
		return named.isSecondGroupEntry()
	}
	return l.layout.linkSize > 0 && l.layout.getLink(state.pages[index/pageRowCount], index%pageRowCount).IsSecond()
}
