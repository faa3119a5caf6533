package postings

import (
	"math"
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	blockMask     = 1<<ivf.BlockRowCount - 1
	listGroupSize = 32
	// runGroupSize runs are loaded together, and then scanned from the cache.
	runGroupSize = 64
)

// loadedList is a snapshot of a list. columns[i] is nil, or has the signatures of the filter's key i.
type loadedList struct {
	rowCount int
	pages    []page
	columns  [][]uint64
}

// scannedBlock describes ivf.BlockRowCount consecutive estimates.
type scannedBlock struct {
	page page
	// rank is the index of the block's list in the query's probe order.
	rank uint32
	// firstRow is the index of the block's first row in page.
	firstRow uint8
	// layer is that of the block's list in the codebook.
	layer uint8
}

// scannedList is the blocks [start, end) of the list at rank.
type scannedList struct {
	start, end int
	rank       uint32
	// minEstimate is at most every estimate that the blocks still have.
	minEstimate float32
}

// listScanner estimates the distances of the entries in a growing prefix of a query's lists. It keeps every
// estimate, so a search can take further candidates without scanning again.
type listScanner struct {
	lists *Lists
	query *ivf.Query
	// filter is nil if it would exclude nothing.
	filter     *attributeindex.SignatureFilter
	probeCount int
	blocks     []scannedBlock
	// scannedLists omits the lists without blocks. It ends with newLists, those of the latest step.
	scannedLists, newLists []scannedList
	// estimates is NaN for a row that is not selectable, or has been taken as a candidate.
	estimates []float32
	// identicalCodeRows holds the indexes in estimates of the rows that have the entry of the query itself.
	identicalCodeRows []uint32

	// ranks is indexed by list, and holds 1 more than the rank of each of rankedLists. It is nil without second entries.
	ranks, rankedLists []uint32

	pendingLists []uint32
	loadedLists  [listGroupSize]loadedList
	// runs are not yet estimated, and runLists has the index in scannedLists for each.
	runs     []ivf.Run
	runLists []int
	masks    []uint64
	// prefetchSink keeps the compiler from removing the prefetching loads.
	prefetchSink byte
}

func (s *listScanner) startQuery(query *Query) {
	s.filter, s.probeCount = query.Signatures, 0
	for _, list := range s.rankedLists {
		s.ranks[list] = 0
	}
	s.rankedLists = s.rankedLists[:0]
	s.scannedLists, s.blocks, s.estimates, s.identicalCodeRows = s.scannedLists[:0], s.blocks[:0], s.estimates[:0], s.identicalCodeRows[:0]
}

func (s *listScanner) hasScannedAllLists() bool { return s.probeCount == len(s.lists.lists) }

// scanLists extends the scanned prefix to probeCount lists. If that is half of them, it scans all, which need no order.
func (s *listScanner) scanLists(probeCount int, yieldCore func()) {
	s.runs, s.runLists, s.pendingLists = s.runs[:0], s.runLists[:0], s.pendingLists[:0]
	var probes []ivf.Probe
	if probeCount > initialProbeCount && 2*probeCount >= len(s.lists.lists) {
		s.addRemainingLists()
	} else {
		probes = s.query.GetProbes(probeCount)[s.probeCount:]
		for _, probe := range probes {
			s.pendingLists = append(s.pendingLists, probe.List)
		}
	}
	if s.ranks != nil {
		for _, list := range s.pendingLists {
			s.rankedLists = append(s.rankedLists, list)
			s.ranks[list] = uint32(len(s.rankedLists))
		}
	}
	firstRank, firstList := s.probeCount, len(s.scannedLists)
	for group := range slices.Chunk(s.pendingLists, listGroupSize) {
		yieldCore()
		s.loadLists(group)
		for index := range group {
			start := len(s.blocks)
			if s.addRuns(&s.loadedLists[index], s.probeCount+index, s.query.GetLayer(group[index])); len(s.blocks) > start {
				s.scannedLists = append(s.scannedLists, scannedList{start, len(s.blocks), uint32(s.probeCount + index), infinity})
			}
		}
		s.probeCount += len(group)
	}
	s.newLists = s.scannedLists[firstList:]
	s.estimateRuns(yieldCore, func(rank int) ivf.Probe {
		if probes == nil {
			return s.query.GetProbe(s.pendingLists[rank-firstRank])
		}
		return probes[rank-firstRank]
	})
}

// addRemainingLists sets pendingLists to the lists that are not yet scanned.
func (s *listScanner) addRemainingLists() {
	const scannedMark = math.MaxUint32
	for list := range uint32(len(s.lists.lists)) {
		s.pendingLists = append(s.pendingLists, list)
	}
	for _, probe := range s.query.GetProbes(s.probeCount) {
		s.pendingLists[probe.List] = scannedMark
	}
	s.pendingLists = slices.DeleteFunc(s.pendingLists, func(list uint32) bool { return list == scannedMark })
}

// loadLists sets loadedLists. Each of its short loops lets the CPU overlap the cache misses of all the lists.
func (s *listScanner) loadLists(indexes []uint32) {
	var states [listGroupSize]*listState
	for index, list := range indexes {
		states[index] = s.lists.lists[list].state.Load()
	}
	lists := s.loadedLists[:len(indexes)]
	for index := range lists {
		lists[index].rowCount, lists[index].pages = int(states[index].rowCount.Load()), states[index].pages
	}
	for index := range lists {
		if lists[index].rowCount > 0 && lists[index].pages[0].start != nil {
			s.prefetchSink++
		}
	}
	if s.filter == nil {
		return
	}
	for _, state := range states[:len(lists)] {
		if len(state.signatures) > 0 {
			s.prefetchSink += byte(len(state.signatures[0]))
		}
	}
	for index := range lists {
		loaded := &lists[index]
		loaded.columns = loaded.columns[:0]
		for _, key := range s.filter.Keys() {
			column := states[index].findSignatures(key)
			loaded.columns = append(loaded.columns, column[:min(len(column), loaded.rowCount)])
		}
	}
	var columns [listGroupSize][]byte
	for index := range lists {
		columns[index] = cast.Slice[byte](lists[index].columns[0])
	}
	s.prefetchSink += vector.PrefetchSlices(columns[:len(lists)])
}

// computeMasks returns a word for each page, with a bit for each row that may match.
func (s *listScanner) computeMasks(loaded *loadedList) []uint64 {
	pageCount := (loaded.rowCount + pageRowCount - 1) / pageRowCount
	s.masks = slices.Grow(s.masks[:0], pageCount)[:pageCount]
	if s.filter != nil {
		s.filter.FilterRows(loaded.columns, loaded.rowCount, s.masks)
		return s.masks
	}
	for index := range s.masks {
		s.masks[index] = ^uint64(0) >> max(0, (index+1)*pageRowCount-loaded.rowCount)
	}
	return s.masks
}

// addRuns appends the blocks of a list in which a row may match.
func (s *listScanner) addRuns(loaded *loadedList, rank int, layer uint8) {
	for pageIndex, rows := range s.computeMasks(loaded) {
		for rows != 0 {
			current, firstBlock := loaded.pages[pageIndex], bits.TrailingZeros64(rows)/ivf.BlockRowCount
			firstRow, start := firstBlock*ivf.BlockRowCount, len(s.blocks)
			run := ivf.Run{ExcludedRows: ^(rows >> firstRow)}
			for row := firstRow; rows>>row&blockMask != 0; row += ivf.BlockRowCount {
				s.blocks = append(s.blocks, scannedBlock{current, uint32(rank), uint8(row), layer})
				rows &^= blockMask << row
			}
			if run.Blocks = s.lists.layout.getBlocks(current, firstBlock, len(s.blocks)-start); rank == 0 {
				s.takeIdenticalCodeRows(&run, start)
			}
			s.runs, s.runLists = append(s.runs, run), append(s.runLists, len(s.scannedLists))
		}
	}
}

// getReference takes the index of an estimate.
func (s *listScanner) getReference(index int) reference {
	block := &s.blocks[index/ivf.BlockRowCount]
	return *s.lists.layout.getRecord(block.page, int(block.firstRow)+index%ivf.BlockRowCount).reference
}

// isRepeated takes the index of an estimate, and reports whether the row's other entry is in an earlier list of the
// order. Only that entry counts, so a search meets each row once, at the rank that the stopping rules need.
func (s *listScanner) isRepeated(index int) bool {
	block := &s.blocks[index/ivf.BlockRowCount]
	link := s.lists.layout.getLink(block.page, int(block.firstRow)+index%ivf.BlockRowCount)
	// The rank of an unscanned list wraps around. Both entries are in one list if the router found no other.
	otherRank := s.ranks[link.GetOtherList()] - 1
	return otherRank < block.rank || otherRank == block.rank && link.IsSecond()
}

// takeIdenticalCodeRows takes the run of the blocks from start on.
func (s *listScanner) takeIdenticalCodeRows(run *ivf.Run, start int) {
	var rows uint64
	for block := range len(s.blocks) - start {
		rows |= uint64(s.query.MatchOwnEntry(run.Blocks[block*s.lists.layout.blockSize:])) << (block * ivf.BlockRowCount) &^ run.ExcludedRows
	}
	for run.ExcludedRows |= rows; rows != 0; rows &= rows - 1 {
		if index := start*ivf.BlockRowCount + bits.TrailingZeros64(rows); s.ranks == nil || !s.isRepeated(index) {
			s.identicalCodeRows = append(s.identicalCodeRows, uint32(index))
		}
	}
}

func (s *listScanner) estimateRuns(yieldCore func(), getProbe func(rank int) ivf.Probe) {
	start := len(s.estimates)
	s.estimates = slices.Grow(s.estimates, len(s.blocks)*ivf.BlockRowCount-start)[:len(s.blocks)*ivf.BlockRowCount]
	output, runLists := s.estimates[start:], s.runLists
	for group := range slices.Chunk(s.runs, runGroupSize) {
		yieldCore()
		var groupData [runGroupSize][]byte
		for index := range group {
			groupData[index] = group[index].Blocks
		}
		s.prefetchSink += vector.PrefetchSlices(groupData[:len(group)])
		for len(group) > 0 {
			list, runCount, byteCount := &s.scannedLists[runLists[0]], 0, 0
			for ; runCount < len(group) && runLists[runCount] == runLists[0]; runCount++ {
				byteCount += len(group[runCount].Blocks)
			}
			list.minEstimate = min(list.minEstimate, s.query.EstimateRuns(getProbe(int(list.rank)), group[:runCount], output))
			group, runLists, output = group[runCount:], runLists[runCount:], output[byteCount/s.lists.layout.blockSize*ivf.BlockRowCount:]
		}
	}
}

// dropRepeated filters candidates in place.
func (s *listScanner) dropRepeated(candidates []candidate) []candidate {
	// This loop has no dependent branch, so the CPU overlaps its cache misses.
	for _, row := range candidates {
		block := &s.blocks[row.getIndex()/ivf.BlockRowCount]
		s.prefetchSink += byte(s.ranks[s.lists.layout.getLink(block.page, int(block.firstRow)+row.getIndex()%ivf.BlockRowCount).GetOtherList()])
	}
	return slices.DeleteFunc(candidates, func(row candidate) bool { return s.isRepeated(row.getIndex()) })
}
