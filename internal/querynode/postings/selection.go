package postings

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// Selection is the entries that a filtered search scans. It holds a superset of the rows that were added: all members of their groups,
// the whole of a list that a sweep has just rewritten, and the whole of an unsettled list with duplicates.
type Selection struct {
	lists *Lists
	// isAll is set if the locator cannot describe the lists.
	isAll bool
	// settlingID is 0 if the lists were settled before the first row was located.
	settlingID uint64
	// heads is indexed by list. An element is 0, or 1 more than the index in entries of the list's last one.
	heads         []uint32
	entries       []selectedEntry
	selectedLists []uint32
	// isGroupSelected has a bit for each of groupIDs.
	isGroupSelected []uint64
	groupIDs        []groupID
	// codes is nil, or selects the entries of codedLists whose codes are 1 in acceptedCodes.
	codes         *EntryCodes
	codedLists    []uint64
	acceptedCodes [mixedCode + 1]uint8

	words     []locatorWord
	locations []location
}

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
	selection.isAll, selection.codes, selection.codedLists = !lists.canLocateRows(), nil, nil
	if selection.settlingID = 0; lists.settledLayerCount.Load() > 0 {
		selection.settlingID = lists.settlingID.Load()
	}
	return selection
}

// canLocateRows must be true both before and after reads of the locator, because the extensions may change meanwhile.
func (l *Lists) canLocateRows() bool {
	return !l.hasSuccessor.Load() && l.locator.canLocate(l.codebook.ListCount())
}

// AddRows selects rows, which may be dead. slots is indexed by shard. Ascending rows are fastest.
func (s *Selection) AddRows(slots []Slot, rows []termindex.RowID) {
	if s.isAll {
		return
	}
	for _, at := range s.locateRows(slots, rows) {
		if list := at.getList(); int(list) < len(s.heads) {
			if s.heads[list] == 0 {
				s.selectedLists = append(s.selectedLists, list)
			}
			s.entries = append(s.entries, selectedEntry{uint32(at), s.heads[list]})
			s.heads[list] = uint32(len(s.entries))
		}
	}
}

// locateRows returns the locations of the entries of rows, except those of groups that it has returned before. Some are noLocation.
func (s *Selection) locateRows(slots []Slot, rows []termindex.RowID) []location {
	locator, firstGroup := &s.lists.locator, len(s.groupIDs)
	s.words, s.locations = s.words[:0], s.locations[:0]
	for batch := range slices.Chunk(rows, locatedBatchSize) {
		s.words = locator.appendWords(s.words, slots, batch)
	}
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

// AddCodes selects the entries with one of accepted, which are in the lists with a bit in bitmap. It may be called once.
func (s *Selection) AddCodes(codes *EntryCodes, accepted CodeSet, bitmap []uint64) {
	accepted.Add(mixedCode)
	for code := range s.acceptedCodes {
		s.acceptedCodes[code] = uint8(accepted[code/64] >> (code % 64) & 1)
	}
	s.codes, s.codedLists = codes, bitmap
}

func (s *Selection) hasDuplicates(list uint32) bool {
	return s.settlingID > 0 && s.lists.getList(list).settlingID.Load() >= s.settlingID
}

func (s *Selection) hasCodedList(list uint32) bool {
	return s.codes != nil && s.codedLists[list/64]>>(list%64)&1 != 0
}

// HasList reports whether a search must scan list.
func (s *Selection) HasList(list uint32) bool {
	return s.isAll || s.heads[list] != 0 || s.hasCodedList(list) || s.hasDuplicates(list)
}

// IsAll reports whether the selection is everything, whichever rows are added.
func (s *Selection) IsAll() bool { return s.isAll }

// restrictMasks takes a word for each page of list, and clears the bits of the entries that are not selected.
func (s *Selection) restrictMasks(list uint32, generation uint32, masks []uint64) {
	if s.hasDuplicates(list) {
		return
	}
	var buffer [maxComparedPageCount]uint64
	// The locator keeps only the low bits of an index, so the selection repeats after period pages.
	period := 1 << s.lists.locator.indexBitCount / pageRowCount
	selected := slices.Grow(buffer[:0], min(len(masks), period))[:min(len(masks), period)]
	if s.hasCodedList(list) && !s.codes.selectEntries(list, generation, &s.acceptedCodes, selected) {
		return
	}
	for next := s.heads[list]; next != 0; next = s.entries[next-1].previous {
		at := location(s.entries[next-1].location)
		if at.getGeneration() != uint8(generation%2) {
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
