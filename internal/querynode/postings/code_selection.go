package postings

import "slices"

// codeSelection is the entries with one of some codes.
type codeSelection struct {
	// column is nil unless a Selection uses codes.
	column   *CodeColumn
	accepted acceptedCodes
}

// SelectCodes is StartSelection for the entries with one of codes, which ascend and are at least one. Rows cannot be added to the result.
func (s *Searcher) SelectCodes(column *CodeColumn, codes []uint8) *Selection {
	selection := &s.finder.refiner.scanner.ownSelection
	selection.isAll, selection.codes.column = false, column
	selection.codes.accepted.assignCodes(codes)
	return selection
}

func (s *codeSelection) hasList(list uint32) bool {
	if int(list/64) >= len(s.column.listBits) {
		return true
	}
	words := &s.column.listBits[list/64]
	return slices.ContainsFunc(s.accepted.codes, func(code uint8) bool { return words[code-1].Load()>>(list%64)&1 != 0 })
}

// prefetchLists overlaps the cache misses of restrictMasks for up to listGroupSize lists. The result only keeps the loads.
func (s *codeSelection) prefetchLists(lists []loadedList) (sum byte) {
	if s.column == nil {
		return 0
	}
	var tables [listGroupSize]*codeTable
	for index := range lists {
		tables[index] = lists[index].state.codes[s.column.index].Load()
	}
	for _, table := range tables[:len(lists)] {
		sum += byte(len(table.getPages()))
	}
	for _, table := range tables[:len(lists)] {
		sum += table.prefetch(&s.accepted)
	}
	return sum
}

// restrictMasks is that of Selection.
func (s *codeSelection) restrictMasks(state *listState, masks []uint64) {
	var buffer [maxComparedPageCount]uint64
	selected := slices.Grow(buffer[:0], len(masks))[:len(masks)]
	state.codes[s.column.index].Load().selectEntries(&s.accepted, selected)
	for index := range masks {
		masks[index] &= selected[index]
	}
}
