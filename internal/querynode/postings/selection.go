package postings

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// Selection is the entries that a filtered search scans. It holds a superset of the rows that were added: all members of their groups,
// the whole of a list that a sweep has just rewritten, and the entries with duplicates of unsettled lists.
type Selection struct {
	lists *Lists
	// isAll is set if the locator cannot describe the lists.
	isAll bool
	// settlingID is 0 if the lists were settled before the first row was located.
	settlingID uint64
	// heads is indexed by list. An element is 0, or 1 more than the index in entries of the list's last one.
	heads   []uint32
	entries []selectedEntry
	// isGroupSelected has a bit for each of groupIDs.
	isGroupSelected []uint64
	groupIDs        []groupID
	// codes replaces the fields above if it has a column.
	codes codeSelection
}

// selectedEntry has the generation and the index of a location. previous is as an element of Selection.heads.
type selectedEntry struct{ location, previous uint32 }

// StartSelection returns an empty Query.Selection for the searcher's next search. The caller must have acquired that search's views.
func (s *Searcher) StartSelection() *Selection {
	selection, lists := &s.finder.refiner.scanner.ownSelection, s.finder.refiner.scanner.lists
	if selection.heads == nil {
		selection.lists, selection.heads = lists, make([]uint32, lists.codebook.ListCount())
	}
	if len(selection.entries) > 0 {
		clear(selection.heads)
	}
	for _, id := range selection.groupIDs {
		selection.isGroupSelected[id/64] = 0
	}
	selection.entries, selection.groupIDs = selection.entries[:0], selection.groupIDs[:0]
	selection.isAll, selection.codes.column = !lists.canLocateRows(), nil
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
	locator := &s.lists.locator
	var wordBuffer [2 * locatedBatchSize]locatorWord
	for batch := range slices.Chunk(rows, locatedBatchSize) {
		// The rows of groups and the others are mixed at random, so this loop separates them without a branch.
		words := locator.appendWords(wordBuffer[:0], slots, batch)
		var groupWords [len(wordBuffer)]locatorWord
		entryCount, groupCount := 0, 0
		for _, word := range words {
			words[entryCount], groupWords[groupCount%len(groupWords)] = word, word
			entryCount, groupCount = entryCount+convertBool(int32(word) > 0), groupCount+int(word/groupWordFlag)
		}
		var locations [2 * len(wordBuffer)]location
		for index, word := range words[:entryCount] {
			locations[index] = locator.unpackLocation(word)
		}
		for _, id := range s.addGroups(groupWords[:groupCount]) {
			g := s.lists.groups.getGroup(id)
			locations[entryCount], locations[entryCount+1], entryCount = location(g.first.Load()), location(g.second.Load()), entryCount+2
		}
		s.addLocations(locations[:entryCount])
	}
}

// addGroups returns the IDs of those of words that were not yet selected.
func (s *Selection) addGroups(words []locatorWord) []groupID {
	start, end := len(s.groupIDs), len(s.groupIDs)
	ids := slices.Grow(s.groupIDs, len(words))[:start+len(words)]
	for _, word := range words {
		id := groupID(word &^ groupWordFlag)
		if missingCount := int(id/64) + 1 - len(s.isGroupSelected); missingCount > 0 {
			s.isGroupSelected = append(s.isGroupSelected, make([]uint64, missingCount)...)
		}
		selected := &s.isGroupSelected[id/64]
		ids[end] = id
		end, *selected = end+int(^*selected>>(id%64)&1), *selected|1<<(id%64)
	}
	s.groupIDs = ids[:end]
	return ids[start:end]
}

// addLocations ignores noLocation.
func (s *Selection) addLocations(locations []location) {
	heads, entries := s.heads, s.entries
	for _, at := range locations {
		if list := at.getList(); int(list) < len(heads) {
			entries = append(entries, selectedEntry{uint32(at), heads[list]})
			heads[list] = uint32(len(entries))
		}
	}
	s.entries = entries
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

func (s *Selection) hasDuplicates(list uint32) bool {
	return s.settlingID > 0 && s.lists.getList(list).settlingID.Load() >= s.settlingID
}

// HasList reports whether a search must scan list.
func (s *Selection) HasList(list uint32) bool {
	if s.codes.column != nil {
		return s.codes.hasList(list)
	}
	return s.isAll || s.heads[list] != 0 || s.hasDuplicates(list)
}

// IsAll reports whether the selection is everything, whichever rows are added.
func (s *Selection) IsAll() bool { return s.isAll }

// restrictMasks takes a word for each page of list, and clears the bits of the entries that are not selected.
func (s *Selection) restrictMasks(list uint32, state *listState, masks []uint64) {
	if s.codes.column != nil {
		s.codes.restrictMasks(state, masks)
		return
	}
	generation, duplicates := state.generation, state.duplicates.loadElements()
	if !s.hasDuplicates(list) {
		duplicates = nil
	} else if len(duplicates) == 0 || s.lists.getList(list).settlingID.Load() != s.settlingID {
		// The lists may have been settled since the rows were located. That has cleared the marks of the rows which the locator lacked.
		return
	}
	var buffer [maxComparedPageCount]uint64
	// The locator keeps only the low bits of an index, so the selection repeats after period pages.
	period := 1 << s.lists.locator.indexBitCount / pageRowCount
	selected := slices.Grow(buffer[:0], min(len(masks), period))[:min(len(masks), period)]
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
		word := selected[index&(period-1)]
		if index < len(duplicates) {
			word |= duplicates[index].Load()
		}
		masks[index] &= word
	}
}
