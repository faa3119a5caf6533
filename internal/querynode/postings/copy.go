package postings

import (
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// SlotCopy describes what a copy takes from one slot of its source. The zero value takes nothing.
type SlotCopy struct {
	Target      Slot
	MaxPosition uint64
}

// RowSource is the rows of the source of a copy, by slot and position.
type RowSource interface {
	// AddRow takes a row that the caller must encode and add to the target, unless it is dead.
	AddRow(slot Slot, position uint64)
	// FindFields returns the row's verified key and attributes.
	FindFields(slot Slot, position uint64) (key, attributes []byte, isLive bool)
}

// Copy fills lists from those of a codebook with the same base. No sweep or change of the signatures of target may run before Finish.
type Copy struct {
	source, target *Lists
	// shared is the last layer that the two codebooks have in common.
	shared *ivf.Codebook

	mutex         sync.Mutex
	replacedPages []page
}

// StartCopy returns a copy from source to l. The caller must finish it.
func (l *Lists) StartCopy(source *Lists, shared *ivf.Codebook) *Copy {
	return &Copy{source: source, target: l, shared: shared}
}

// Finish follows the last call of CopyList.
func (c *Copy) Finish() {
	c.target.readers.WaitForReaders()
	c.target.arena.freeAll(c.replacedPages)
}

// CopyList copies the entries of one list that the target's codebook keeps, and calls rows.AddRow for each other first entry.
// slots is indexed by the slot in the source, and the caller must be within its BeginSearch. Calls may be concurrent.
func (c *Copy) CopyList(list uint32, slots []SlotCopy, rows RowSource) {
	source, layout := c.source.lists[list].state.Load(), c.source.layout
	rowCount := int(source.rowCount.Load())
	var next *listState
	if int(list) < c.shared.ListCount() {
		next = c.clonePages(source, rowCount)
	}
	entry := c.target.codebook.NewListEntry(list)
	for index := rowCount - 1; index >= 0; index-- {
		row, link := layout.getReference(source, index), ivf.Link{}
		if layout.linkSize > 0 {
			link = *layout.getLink(source.pages[index/pageRowCount], index%pageRowCount)
		}
		slot, position := row.getSlot(), row.getPosition()
		isKept := int(slot) < len(slots) && position <= slots[slot].MaxPosition
		if isKept && !c.target.codebook.KeepsBlockRow(c.shared, list, layout.getListBlock(source, index), index%ivf.BlockRowCount, link) {
			if isKept = false; !link.IsSecond() {
				rows.AddRow(slot, position)
			}
		}
		if isKept && completeSignatures(next, index, row, rows) {
			*layout.getListRecord(next, index).reference = newReference(slots[slot].Target, position)
		} else if next != nil {
			// The last row takes the index. The order of the entries changes no result.
			last := int(next.rowCount.Load()) - 1
			next.rowCount.Store(int32(index))
			c.appendRow(next, next, last, entry)
			next.rowCount.Store(int32(last))
		}
	}
	if next != nil {
		c.publishList(&c.target.lists[list], next, entry)
	}
}

// clonePages returns the first rowCount rows of source in pages of the target. A signature that source lacks is unknown.
func (c *Copy) clonePages(source *listState, rowCount int) *listState {
	next := &listState{pages: make([]page, (rowCount+pageRowCount-1)/pageRowCount), signatureKeys: c.target.lists[0].state.Load().signatureKeys}
	next.rowCount.Store(int32(rowCount))
	for index := range next.pages {
		next.pages[index] = c.target.arena.allocatePage()
		copy(c.target.layout.getBytes(next.pages[index]), c.target.layout.getBytes(source.pages[index]))
	}
	for _, key := range next.signatureKeys {
		column, known := make([]uint64, len(next.pages)*pageRowCount), source.findSignatures(key)
		copy(column, known[:min(len(known), rowCount)])
		next.signatures = append(next.signatures, column)
	}
	c.target.countSignatures(next, 1)
	return next
}

// completeSignatures returns false if the row at index of state has an unknown signature and is dead.
func completeSignatures(state *listState, index int, row reference, rows RowSource) bool {
	for column, signatures := range state.signatures {
		if signatures[index] == unknownSignature {
			key, attributes, isLive := rows.FindFields(row.getSlot(), row.getPosition())
			if !isLive {
				return false
			}
			signatures[index] = state.signatureKeys[column].Encode(key, attributes)
		}
	}
	return true
}

// appendRow adds a row of source to next or to a larger copy of it, which it returns. Both have the same signature keys.
func (c *Copy) appendRow(next, source *listState, sourceIndex int, entry *ivf.ListEntry) *listState {
	c.target.readEntry(source, sourceIndex, entry)
	next, index := c.target.writeEntry(next, c.target.layout.getReference(source, sourceIndex), entry)
	for column := range next.signatures {
		next.signatures[column][index] = source.signatures[column][sourceIndex]
	}
	next.rowCount.Store(int32(index + 1))
	return next
}

// publishList replaces the state of target with next and the rows that target has received meanwhile.
func (c *Copy) publishList(target *list, next *listState, entry *ivf.ListEntry) {
	c.target.entryCount.Add(int64(next.rowCount.Load()))
	target.mutex.Lock()
	current := target.state.Load()
	for index := range int(current.rowCount.Load()) {
		next = c.appendRow(next, current, index, entry)
	}
	pageCount := (int(next.rowCount.Load()) + pageRowCount - 1) / pageRowCount
	replacedPages := slices.Concat(current.pages, next.pages[pageCount:])
	next.pages = next.pages[:pageCount]
	for column := range next.signatures {
		next.signatures[column] = next.signatures[column][:pageCount*pageRowCount]
	}
	target.state.Store(next)
	target.mutex.Unlock()
	c.target.countSignatures(current, -1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replacedPages = append(c.replacedPages, replacedPages...)
}

// GetListSize includes the entries of dead rows.
func (l *Lists) GetListSize(list uint32) int { return int(l.lists[list].state.Load().rowCount.Load()) }

// CountRowsFrom returns the number of rows, including dead ones, in the layers from that of firstList on.
func (l *Lists) CountRowsFrom(firstList int) int {
	entryCount := 0
	for list := firstList; list < len(l.lists); list++ {
		entryCount += l.GetListSize(uint32(list))
	}
	return entryCount / l.codebook.GetEntriesPerRow()
}

// SampleRows returns the positions of about every stride-th row of the lists from firstList on, by slot and in ascending order.
// The caller must be within BeginSearch.
func (l *Lists) SampleRows(firstList, stride int) map[Slot][]uint64 {
	positions, index := map[Slot][]uint64{}, 0
	stride *= l.codebook.GetEntriesPerRow()
	for list := firstList; list < len(l.lists); list++ {
		state := l.lists[list].state.Load()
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
