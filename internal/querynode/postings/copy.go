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

// RowSource is the rows of the source of a copy, by slot and position.
type RowSource interface {
	// AddRow encodes the row and adds it to the target, unless it is dead.
	AddRow(slot Slot, position uint64)
	// FindFields returns the row's verified key and attributes.
	FindFields(slot Slot, position uint64) (key, attributes []byte, isLive bool)
}

// CopyList copies the entries of one list of source that the codebook of l keeps. shared is the last layer that the two
// codebooks have in common. It calls rows.AddRow for each other first entry.
// slots is indexed by the slot in source, and the caller must be within source.BeginSearch.
func (l *Lists) CopyList(source *Lists, shared *ivf.Codebook, list uint32, slots []SlotCopy, rows RowSource) {
	state, entry := source.lists[list].state.Load(), l.codebook.NewListEntry(list)
	for index := range int(state.rowCount.Load()) {
		row := source.layout.getReference(state, index)
		slot, position := row.getSlot(), row.getPosition()
		if int(slot) >= len(slots) || position > slots[slot].MaxPosition {
			continue
		}
		switch source.readEntry(state, index, entry); {
		case !l.codebook.KeepsListEntry(shared, entry):
			if !entry.Link.IsSecond() {
				rows.AddRow(slot, position)
			}
		case !l.copyEntry(newReference(slots[slot].Target, position), entry, state, index):
			if key, attributes, isLive := rows.FindFields(slot, position); isLive {
				l.addEntry(slots[slot].Target, &Row{Position: position, Key: key, Attributes: attributes}, entry)
			}
		}
	}
}

// copyEntry does nothing unless the row at sourceIndex of source has every signature that the list needs.
func (l *Lists) copyEntry(row reference, entry *ivf.ListEntry, source *listState, sourceIndex int) (isCopied bool) {
	target := &l.lists[entry.List]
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
