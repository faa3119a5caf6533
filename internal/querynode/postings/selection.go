package postings

import (
	"math/bits"
	"slices"
)

// Selection is the entries that a filtered search scans. It holds a superset of the rows that were added: all members of their groups,
// the whole of a list that a sweep has just rewritten, and everything while the lists are unsettled.
type Selection struct {
	lists *Lists
	// isAll is set if the locator cannot describe the lists.
	isAll bool
	// heads is indexed by list. An element is 0, wholeList, or 1 more than the index in entries of the list's last one.
	heads         []uint32
	entries       []selectedEntry
	selectedLists []uint32
	// isGroupSelected has a bit for each of groupIDs.
	isGroupSelected []uint64
	groupIDs        []groupID
	words           []locatorWord
	locations       []location
}

const wholeList = ^uint32(0)

// selectedEntry has the generation and the index of a location. previous is as an element of Selection.heads.
type selectedEntry struct{ location, previous uint32 }

// StartSelection returns an empty Query.Selection for the searcher's next search. The caller must have acquired that search's views.
func (s *Searcher) StartSelection() *Selection {
	selection, lists := &s.finder.refiner.scanner.ownSelection, s.finder.refiner.scanner.lists
	if selection.heads == nil {
		selection.lists, selection.heads = lists, make([]uint32, lists.codebook.ListCount())
	}
	for _, list := range selection.selectedLists {
		selection.heads[list] = 0
	}
	for _, id := range selection.groupIDs {
		selection.isGroupSelected[id/64] = 0
	}
	selection.entries, selection.selectedLists, selection.groupIDs = selection.entries[:0], selection.selectedLists[:0], selection.groupIDs[:0]
	selection.isAll = !lists.canLocateRows()
	return selection
}

// canLocateRows must be true both before and after reads of the locator, because the extensions may change meanwhile.
func (l *Lists) canLocateRows() bool {
	return l.settledLayerCount.Load() == 0 && l.locator.canLocate(l.codebook.ListCount())
}

// AddRows selects the rows of slot at positions, which may be dead. Ascending positions are fastest.
func (s *Selection) AddRows(slot Slot, positions []uint64) {
	if s.isAll {
		return
	}
	for _, at := range s.locateRows(slot, positions) {
		if list := at.getList(); int(list) < len(s.heads) && s.heads[list] != wholeList {
			if s.heads[list] == 0 {
				s.selectedLists = append(s.selectedLists, list)
			}
			s.entries = append(s.entries, selectedEntry{uint32(at), s.heads[list]})
			s.heads[list] = uint32(len(s.entries))
		}
	}
}

// locateRows returns the locations of the entries of positions, except those of groups that it has returned before. Some are noLocation.
func (s *Selection) locateRows(slot Slot, positions []uint64) []location {
	locator, firstGroup := &s.lists.locator, len(s.groupIDs)
	s.words, s.locations = locator.appendWords(s.words[:0], slot, positions), s.locations[:0]
	for _, word := range s.words {
		if word&groupWordFlag == 0 {
			s.locations = append(s.locations, locator.unpackLocation(word))
			continue
		}
		id := groupID(word &^ groupWordFlag)
		if missingCount := int(id/64) + 1 - len(s.isGroupSelected); missingCount > 0 {
			s.isGroupSelected = append(s.isGroupSelected, make([]uint64, missingCount)...)
		}
		if selected, bit := &s.isGroupSelected[id/64], uint64(1)<<(id%64); *selected&bit == 0 {
			*selected, s.groupIDs = *selected|bit, append(s.groupIDs, id)
		}
	}
	for _, id := range s.groupIDs[firstGroup:] {
		g := s.lists.groups.getGroup(id)
		s.locations = append(s.locations, location(g.first.Load()), location(g.second.Load()))
	}
	return s.locations
}

// AddLists selects every entry of the lists that have a bit in bitmap.
func (s *Selection) AddLists(bitmap []uint64) {
	for index, word := range bitmap {
		for ; word != 0; word &= word - 1 {
			list := uint32(64*index + bits.TrailingZeros64(word))
			if s.heads[list] == 0 {
				s.selectedLists = append(s.selectedLists, list)
			}
			s.heads[list] = wholeList
		}
	}
}

// HasList reports whether a search must scan list.
func (s *Selection) HasList(list uint32) bool { return s.isAll || s.heads[list] != 0 }

// GetLists returns the lists with a selected entry, in any order, unless the selection is everything.
func (s *Selection) GetLists() (lists []uint32, isAll bool) { return s.selectedLists, s.isAll }

// GetPlacementVersion changes whenever the first entry of a row may move to another list. It is 0 while rows cannot be located.
// The lists of a Selection therefore hold its rows for as long as the version before and after AddRows stays. A row may gain a second list meanwhile.
func (l *Lists) GetPlacementVersion() uint64 {
	if version := l.placementVersion.Load(); l.canLocateRows() {
		return version + 1
	}
	return 0
}

// restrictMasks takes a word for each page of list, and clears the bits of the entries that are not selected.
func (s *Selection) restrictMasks(list uint32, generation uint8, masks []uint64) {
	next := s.heads[list]
	if next == wholeList {
		return
	}
	var buffer [maxComparedPageCount]uint64
	// The locator keeps only the low bits of an index, so the selection repeats after period pages.
	period := 1 << s.lists.locator.indexBitCount / pageRowCount
	selected := slices.Grow(buffer[:0], min(len(masks), period))[:min(len(masks), period)]
	for ; next != 0; next = s.entries[next-1].previous {
		at := location(s.entries[next-1].location)
		if at.getGeneration() != generation {
			return
		}
		if pageIndex := at.getIndex() / pageRowCount & (period - 1); pageIndex < len(selected) {
			selected[pageIndex] |= 1 << (at.getIndex() % pageRowCount)
		}
	}
	for index := range masks {
		masks[index] &= selected[index&(period-1)]
	}
}
