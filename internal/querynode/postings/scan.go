package postings

import (
	"context"
	"math"
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	blockMask     = 1<<ivf.BlockRowCount - 1
	listGroupSize = 32
	// runGroupSize runs are loaded together, and then scanned from the cache.
	runGroupSize = 64
)

// loadedList is a snapshot of a list.
type loadedList struct {
	entryCount int
	state      *listState
	pages      []page
	drifted    blockSet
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

// listScanner estimates the distances of the entries in a growing prefix of a query's lists. It keeps the
// estimates, so a search can take further candidates without scanning again.
type listScanner struct {
	lists *Lists
	query *ivf.Query
	// selection is nil, or ownSelection.
	selection                   *Selection
	ownSelection                Selection
	blockChoice                 blockChoice
	probeCount, scannedRowCount int
	// The first orderedProbeCount lists were scanned in the query's order.
	orderedProbeCount int
	// Only the blocks with an estimate of at most retentionLimit are kept. See dropExcessBlocks.
	retentionLimit, minRetentionLimit float32
	// blockCountLimit starts at maxBlockCount.
	blockCountLimit, maxBlockCount int
	blocks                         []scannedBlock
	// scannedLists omits the lists without blocks. It ends with newLists, those of the latest step.
	scannedLists, newLists []scannedList
	// estimates is NaN for a row that is not selectable, or has been taken as a candidate.
	estimates []float32

	// rankedLists is indexed by rank. ranks is indexed by list, and holds 1 more than the rank of each of rankedLists. It is nil without second entries.
	ranks, rankedLists []uint32

	pendingLists []uint32
	loadedLists  [listGroupSize]loadedList
	// runs are not yet estimated, and runStarts has the first block of each.
	runs          []ivf.Run
	runStarts     []scannedBlock
	retainedRows  []uint32
	blockMinimums []float32
	masks         []uint64
	radii         []ivf.GroupRadius
	// prefetchSink keeps the compiler from removing the prefetching loads.
	prefetchSink byte
}

func (s *listScanner) startQuery(query *Query) {
	s.clearBlocks()
	s.blockChoice = allBlocks
	s.selection, s.scannedRowCount, s.minRetentionLimit, s.blockCountLimit = query.Selection, 0, infinity, s.maxBlockCount
	if s.selection != nil && s.selection.codes.column == nil && (s.selection.isAll || !s.lists.canLocateRows()) {
		s.selection.isAll, s.selection = true, nil
	}
	if query.Extent != nil {
		s.retentionLimit = query.Extent.getScanLimit()
	}
}

func (s *listScanner) clearBlocks() {
	s.probeCount, s.retentionLimit = 0, infinity
	if s.ranks != nil {
		for _, list := range s.rankedLists {
			s.ranks[list] = 0
		}
	}
	s.rankedLists = s.rankedLists[:0]
	s.scannedLists, s.blocks, s.estimates = s.scannedLists[:0], s.blocks[:0], s.estimates[:0]
}

func (s *listScanner) hasScannedAllLists() bool { return s.probeCount == s.lists.codebook.ListCount() }

// shouldScanAllLists is true from half of the lists on, because a scan of all needs no order.
func (s *listScanner) shouldScanAllLists(probeCount int) bool {
	return probeCount > initialProbeCount && 2*probeCount >= s.lists.codebook.ListCount()
}

// scanLists extends the scanned prefix to probeCount lists, or to all. shouldScanAllLists must be false for the first call,
// so that the query's own list has rank 0.
func (s *listScanner) scanLists(ctx context.Context, probeCount int, yieldCore func()) error {
	s.pendingLists = s.pendingLists[:0]
	if s.shouldScanAllLists(probeCount) {
		s.addRemainingLists()
	} else {
		probes := s.query.GetProbes(probeCount)[s.probeCount:]
		s.orderedProbeCount = s.probeCount + len(probes)
		for _, probe := range probes {
			s.pendingLists = append(s.pendingLists, probe.List)
		}
	}
	if s.ranks != nil {
		for index, list := range s.pendingLists {
			s.ranks[list] = uint32(len(s.rankedLists) + index + 1)
		}
	}
	s.rankedLists = append(s.rankedLists, s.pendingLists...)
	firstList := len(s.scannedLists)
	for pending := s.pendingLists; len(pending) > 0; {
		if yieldCore(); ctx.Err() != nil {
			return ctx.Err()
		}
		var group, ranks [listGroupSize]uint32
		count := 0
		for ; count < listGroupSize && len(pending) > 0; pending, s.probeCount = pending[1:], s.probeCount+1 {
			if s.selection == nil || s.selection.HasList(pending[0]) {
				group[count], ranks[count], count = pending[0], uint32(s.probeCount), count+1
			}
		}
		if s.loadLists(group[:count]); s.selection != nil {
			s.prefetchSink += s.selection.codes.prefetchLists(s.loadedLists[:count])
		}
		s.runs, s.runStarts = s.runs[:0], s.runStarts[:0]
		for index, list := range group[:count] {
			s.addRuns(list, &s.loadedLists[index], ranks[index])
		}
		s.estimateRuns(yieldCore)
		s.dropExcessBlocks()
	}
	s.newLists = s.scannedLists[firstList:]
	return nil
}

// getProbe takes an index of rankedLists.
func (s *listScanner) getProbe(rank int) ivf.Probe {
	if rank < s.orderedProbeCount {
		return s.query.GetProbes(s.orderedProbeCount)[rank]
	}
	return s.query.GetProbe(s.rankedLists[rank])
}

// addRemainingLists sets pendingLists to the lists that are not yet scanned.
func (s *listScanner) addRemainingLists() {
	const scannedMark = math.MaxUint32
	for list := range uint32(s.lists.codebook.ListCount()) {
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
		states[index] = s.lists.getList(list).state.Load()
	}
	lists := s.loadedLists[:len(indexes)]
	for index := range lists {
		lists[index] = loadedList{int(states[index].entryCount.Load()), states[index], states[index].pages, blockSet(states[index].driftedBlocks.Load())}
	}
	for index := range lists {
		if lists[index].entryCount > 0 && lists[index].pages[0].start != nil {
			s.prefetchSink++
		}
	}
}

// computeMasks returns a word for each page of list, with a bit for each entry to scan.
func (s *listScanner) computeMasks(list uint32, loaded *loadedList) []uint64 {
	pageCount := (loaded.entryCount + pageRowCount - 1) / pageRowCount
	s.masks = slices.Grow(s.masks[:0], pageCount)[:pageCount]
	for index := range s.masks {
		s.masks[index] = ^uint64(0) >> max(0, (index+1)*pageRowCount-loaded.entryCount)
	}
	if s.selection != nil {
		s.selection.restrictMasks(list, loaded.state, s.masks)
	}
	s.blockChoice.restrictMasks(loaded.drifted, s.masks)
	return s.masks
}

// addRuns appends the blocks of a list that have an entry to scan.
func (s *listScanner) addRuns(list uint32, loaded *loadedList, rank uint32) {
	layer := s.query.GetLayer(list)
	for pageIndex, rows := range s.computeMasks(list, loaded) {
		for rows != 0 {
			firstBlock, blockCount := bits.TrailingZeros64(rows)/ivf.BlockRowCount, 1
			start := scannedBlock{loaded.pages[pageIndex], rank, uint8(firstBlock * ivf.BlockRowCount), layer}
			run := ivf.Run{ExcludedRows: ^(rows >> start.firstRow)}
			for ^run.ExcludedRows>>(blockCount*ivf.BlockRowCount)&blockMask != 0 {
				blockCount++
			}
			rows &= ^uint64(0) << ((firstBlock + blockCount) * ivf.BlockRowCount)
			run.Blocks = s.lists.layout.getBlocks(start.page, firstBlock, blockCount)
			s.runs, s.runStarts = append(s.runs, run), append(s.runStarts, start)
		}
	}
}

// isRepeated takes a row of a page of the list at rank, and reports whether the row's other entry is in an earlier list of
// the order. Only that entry counts, so a search meets each row once, at the rank that the stopping rules need.
func (s *listScanner) isRepeated(p page, row int, rank uint32) bool {
	if s.lists.layout.getRadii(p)[row] > 0 {
		// The two entries of a group are told apart by its ID.
		return false
	}
	link := s.lists.layout.getLink(p, row)
	// The rank of an unscanned list wraps around. Both entries are in one list if the router found no other.
	otherRank := s.ranks[link.GetOtherList()] - 1
	return otherRank < rank || otherRank == rank && link.IsSecond()
}

func (s *listScanner) estimateRuns(yieldCore func()) {
	starts := s.runStarts
	for group := range slices.Chunk(s.runs, runGroupSize) {
		yieldCore()
		var groupData [runGroupSize][]byte
		for index := range group {
			if groupData[index] = group[index].Blocks; starts[index].firstRow == 0 {
				groupData[index] = s.lists.layout.getRadiiAndBlocks(starts[index].page, len(group[index].Blocks))
			} else {
				s.prefetchSink += byte(s.lists.layout.getRadii(starts[index].page)[0])
			}
		}
		s.prefetchSink += vector.PrefetchSlices(groupData[:len(group)])
		for len(group) > 0 {
			runCount := 1
			for runCount < len(group) && starts[runCount].rank == starts[0].rank {
				runCount++
			}
			s.estimateListRuns(s.getProbe(int(starts[0].rank)), group[:runCount], starts[:runCount])
			group, starts = group[runCount:], starts[runCount:]
		}
	}
}

// estimateListRuns takes runs of one list, and the first block of each.
func (s *listScanner) estimateListRuns(probe ivf.Probe, runs []ivf.Run, starts []scannedBlock) {
	firstBlock, blockSize := len(s.blocks), s.lists.layout.blockSize
	byteCount, hasGroups := 0, false
	for index := range runs {
		byteCount, hasGroups = byteCount+len(runs[index].Blocks), hasGroups || s.lists.layout.hasGroups(starts[index].page)
	}
	rowCount := byteCount / blockSize * ivf.BlockRowCount
	s.estimates, s.blocks, s.scannedRowCount = growBuffer(s.estimates, rowCount), growBuffer(s.blocks, rowCount/ivf.BlockRowCount), s.scannedRowCount+rowCount
	output := s.estimates[len(s.estimates):][:rowCount]
	minEstimate := s.query.EstimateRuns(probe, runs, output)
	if hasGroups {
		s.radii = s.radii[:0]
		for index, start := range starts {
			s.radii = append(s.radii, s.lists.layout.getRadii(start.page)[start.firstRow:][:len(runs[index].Blocks)/blockSize*ivf.BlockRowCount]...)
		}
		minEstimate = s.query.LowerGroupEstimates(probe, s.radii, output)
	}
	if minEstimate > s.retentionLimit {
		return
	}
	for index, block := range starts {
		for offset := 0; offset < len(runs[index].Blocks); offset += blockSize {
			s.blocks = append(s.blocks, block)
			block.firstRow += ivf.BlockRowCount
		}
	}
	if s.retentionLimit < infinity {
		s.blocks = s.blocks[:s.retainBlocks(firstBlock, firstBlock, len(s.blocks))]
	}
	s.estimates = s.estimates[:len(s.blocks)*ivf.BlockRowCount]
	if last := len(s.scannedLists) - 1; last >= 0 && s.scannedLists[last].rank == starts[0].rank {
		s.scannedLists[last].end, s.scannedLists[last].minEstimate = len(s.blocks), min(s.scannedLists[last].minEstimate, minEstimate)
	} else {
		s.scannedLists = append(s.scannedLists, scannedList{firstBlock, len(s.blocks), starts[0].rank, minEstimate})
	}
}

// dropRepeated filters candidates in place.
func (s *listScanner) dropRepeated(candidates []candidate) []candidate {
	// This loop has no dependent branch, so the CPU overlaps its cache misses.
	for _, row := range candidates {
		block := &s.blocks[row.getIndex()/ivf.BlockRowCount]
		s.prefetchSink += byte(s.ranks[s.lists.layout.getLink(block.page, int(block.firstRow)+row.getIndex()%ivf.BlockRowCount).GetOtherList()])
	}
	return slices.DeleteFunc(candidates, func(row candidate) bool {
		block := &s.blocks[row.getIndex()/ivf.BlockRowCount]
		return s.isRepeated(block.page, int(block.firstRow)+row.getIndex()%ivf.BlockRowCount, block.rank)
	})
}
