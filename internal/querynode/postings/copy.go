package postings

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// SlotCopy describes what a copy takes from one slot of its source. The zero value takes nothing.
type SlotCopy struct {
	Target      Slot
	MaxPosition uint64
}

// CopyList copies the entries of one list of source that the codebook of l keeps. shared is the last layer that the two
// codebooks have in common. It calls addRow for each other row, and for those whose signatures source lacks.
// slots is indexed by the slot in source, and the caller must be within source.BeginSearch.
func (l *Lists) CopyList(source *Lists, shared *ivf.Codebook, list uint32, slots []SlotCopy, addRow func(sourceSlot Slot, position uint64)) {
	state, entry := source.lists[list].state.Load(), make([]byte, l.codebook.EntrySize())
	for index := range int(state.rowCount.Load()) {
		row := source.layout.getReference(state, index)
		if int(row.getSlot()) >= len(slots) || row.getPosition() > slots[row.getSlot()].MaxPosition {
			continue
		}
		source.readEntry(state, index, entry)
		if !l.codebook.KeepsEntry(shared, list, entry) || !l.copyEntry(list, newReference(slots[row.getSlot()].Target, row.getPosition()), entry, state, index) {
			addRow(row.getSlot(), row.getPosition())
		}
	}
}

// copyEntry does nothing unless the row at sourceIndex of source has every signature that the list needs.
func (l *Lists) copyEntry(list uint32, row reference, entry []byte, source *listState, sourceIndex int) (isCopied bool) {
	target := &l.lists[list]
	target.mutex.Lock()
	defer target.mutex.Unlock()
	previous := target.state.Load()
	for _, key := range previous.signatureKeys {
		if column := source.findSignatures(key); column == nil || column[sourceIndex] == unknownSignature {
			return false
		}
	}
	state, index := l.writeEntry(previous, row, entry)
	for column, key := range state.signatureKeys {
		state.signatures[column][index] = source.findSignatures(key)[sourceIndex]
	}
	l.publishEntry(target, state, index)
	return true
}

// GetListSize includes the entries of dead rows.
func (l *Lists) GetListSize(list uint32) int { return int(l.lists[list].state.Load().rowCount.Load()) }

// CountEntriesFrom returns the size of the lists from firstList on.
func (l *Lists) CountEntriesFrom(firstList int) (entryCount int) {
	for list := firstList; list < len(l.lists); list++ {
		entryCount += l.GetListSize(uint32(list))
	}
	return entryCount
}

// SampleRows returns the positions of every stride-th entry of the lists from firstList on, by slot and in ascending order.
// The caller must be within BeginSearch.
func (l *Lists) SampleRows(firstList, stride int) map[Slot][]uint64 {
	positions, index := map[Slot][]uint64{}, 0
	for list := firstList; list < len(l.lists); list++ {
		state := l.lists[list].state.Load()
		rowCount := int(state.rowCount.Load())
		for ; index < rowCount; index += stride {
			row := l.layout.getReference(state, index)
			positions[row.getSlot()] = append(positions[row.getSlot()], row.getPosition())
		}
		index -= rowCount
	}
	for _, values := range positions {
		slices.Sort(values)
	}
	return positions
}
