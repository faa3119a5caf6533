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
	// selectableRows has a bit for each row that may match and is not one of identicalCodeRows.
	selectableRows uint16
	// firstRow is the index of the block's first row in page.
	firstRow uint8
	// layer is that of the block's list in the codebook.
	layer uint8
}

// scannedList is the blocks [start, end) of the list at rank.
type scannedList struct {
	start, end int
	rank       uint32
}

// blockRun is adjacent blocks of one page.
type blockRun struct {
	data []byte
	rank int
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
	// newLists are those of the latest step that have blocks.
	newLists []scannedList
	// estimates is NaN for a row that is not selectable, or has been taken as a candidate.
	estimates []float32
	// identicalCodeRows holds the indexes in estimates of the rows that have the entry of the query itself.
	identicalCodeRows []uint32

	pendingLists []uint32
	loadedLists  [listGroupSize]loadedList
	runs         []blockRun
	masks        []uint64
	// prefetchSink keeps the compiler from removing the prefetching loads.
	prefetchSink byte
}

func (s *listScanner) startQuery(query *Query) {
	s.query.Prepare(query.Vector)
	s.filter, s.probeCount = query.Signatures, 0
	s.blocks, s.estimates, s.identicalCodeRows = s.blocks[:0], s.estimates[:0], s.identicalCodeRows[:0]
}

func (s *listScanner) hasScannedAllLists() bool { return s.probeCount == len(s.lists.lists) }

// scanLists extends the scanned prefix to probeCount lists. If that is half of them, it scans all, which need no order.
func (s *listScanner) scanLists(probeCount int, yieldCore func()) {
	s.runs, s.pendingLists, s.newLists = s.runs[:0], s.pendingLists[:0], s.newLists[:0]
	var probes []ivf.Probe
	if probeCount > initialProbeCount && 2*probeCount >= len(s.lists.lists) {
		s.addRemainingLists()
	} else {
		probes = s.query.GetProbes(probeCount)[s.probeCount:]
		for _, probe := range probes {
			s.pendingLists = append(s.pendingLists, probe.List)
		}
	}
	firstRank := s.probeCount
	for group := range slices.Chunk(s.pendingLists, listGroupSize) {
		yieldCore()
		s.loadLists(group)
		for index := range group {
			start := len(s.blocks)
			if s.addRuns(&s.loadedLists[index], s.probeCount+index, s.query.GetLayer(group[index])); len(s.blocks) > start {
				s.newLists = append(s.newLists, scannedList{start, len(s.blocks), uint32(s.probeCount + index)})
			}
		}
		s.probeCount += len(group)
	}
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
	layout := s.lists.layout
	for pageIndex, pageMask := range s.computeMasks(loaded) {
		current, runLength := loaded.pages[pageIndex], 0
		for block := 0; pageMask != 0; block, pageMask = block+1, pageMask>>ivf.BlockRowCount {
			if pageMask&blockMask == 0 {
				runLength = 0
				continue
			}
			s.blocks = append(s.blocks, scannedBlock{current, uint32(rank), uint16(pageMask), uint8(block * ivf.BlockRowCount), layer})
			if runLength++; runLength == 1 {
				s.runs = append(s.runs, blockRun{rank: rank})
			}
			s.runs[len(s.runs)-1].data = layout.getBlocks(current, block+1-runLength, runLength)
		}
	}
}

// getReference takes the index of an estimate.
func (s *listScanner) getReference(index int) reference {
	block := &s.blocks[index/ivf.BlockRowCount]
	return *s.lists.layout.getRecord(block.page, int(block.firstRow)+index%ivf.BlockRowCount).reference
}

func (s *listScanner) takeIdenticalCodeRows(blockIndex int) {
	scanned := &s.blocks[blockIndex]
	data := s.lists.layout.getBlocks(scanned.page, int(scanned.firstRow)/ivf.BlockRowCount, 1)
	own := s.query.MatchOwnEntry(data) & scanned.selectableRows
	for scanned.selectableRows &^= own; own != 0; own &= own - 1 {
		s.identicalCodeRows = append(s.identicalCodeRows, uint32(blockIndex*ivf.BlockRowCount+bits.TrailingZeros16(own)))
	}
}

func (s *listScanner) estimateRuns(yieldCore func(), getProbe func(rank int) ivf.Probe) {
	start, blockSize := len(s.estimates), s.lists.codebook.BlockSize()
	s.estimates = slices.Grow(s.estimates, len(s.blocks)*ivf.BlockRowCount-start)[:len(s.blocks)*ivf.BlockRowCount]
	output, rank, probe := s.estimates[start:], -1, ivf.Probe{}
	for group := range slices.Chunk(s.runs, runGroupSize) {
		yieldCore()
		var groupData [runGroupSize][]byte
		for index := range group {
			groupData[index] = group[index].data
		}
		s.prefetchSink += vector.PrefetchSlices(groupData[:len(group)])
		for _, run := range group {
			count := len(run.data) / blockSize * ivf.BlockRowCount
			if run.rank != rank {
				rank, probe = run.rank, getProbe(run.rank)
			}
			s.query.EstimateBlocks(probe, run.data, output[:count])
			output = output[count:]
		}
	}
	for index := start / ivf.BlockRowCount; index < len(s.blocks); index++ {
		if s.blocks[index].rank == 0 {
			s.takeIdenticalCodeRows(index)
		}
		for rows := ^s.blocks[index].selectableRows; rows != 0; rows &= rows - 1 {
			s.estimates[index*ivf.BlockRowCount+bits.TrailingZeros16(rows)] = noEstimate
		}
	}
}
