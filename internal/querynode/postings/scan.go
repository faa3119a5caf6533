package postings

import (
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/ivf"
)

const blockMask = 1<<ivf.BlockRowCount - 1

// scannedBlock describes ivf.BlockRowCount consecutive estimates.
type scannedBlock struct {
	references *[ivf.BlockRowCount]reference
	// rank is the index of the block's list in the query's probe order.
	rank uint32
	// pendingRows has a bit for each row that may match and has not been taken as a candidate.
	pendingRows uint16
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
	filter     *attributeindex.SummaryFilter
	probeCount int
	blocks     []scannedBlock
	estimates  []float32
	// ownRows have the entry of the query itself. They are not pending in blocks.
	ownRows []reference

	states  []*listState
	runs    []blockRun
	columns [][]uint64
	masks   []uint64
	// touchedSum keeps the compiler from removing the prefetching loads.
	touchedSum byte
}

func (s *listScanner) startQuery(vector []float32, filter *attributeindex.SummaryFilter) {
	s.query.Prepare(vector)
	s.filter, s.probeCount = filter, 0
	s.blocks, s.estimates, s.ownRows = s.blocks[:0], s.estimates[:0], s.ownRows[:0]
}

func (s *listScanner) hasScannedAllLists() bool { return s.probeCount == len(s.lists.lists) }

// scanLists extends the scanned prefix to probeCount lists.
func (s *listScanner) scanLists(probeCount int) {
	probes := s.query.GetProbes(probeCount)
	// Each of these short loops lets the CPU overlap the cache misses of many lists.
	s.states, s.runs = s.states[:0], s.runs[:0]
	for _, probe := range probes[s.probeCount:] {
		s.states = append(s.states, s.lists.lists[probe.List].state.Load())
	}
	for _, state := range s.states {
		if len(state.pages) > 0 && state.pages[0].references != nil {
			s.touchedSum++
		}
	}
	for index, state := range s.states {
		s.addRuns(state, s.probeCount+index)
	}
	clear(s.states)
	s.estimateRuns(probes)
	s.probeCount = len(probes)
}

// computeMasks returns a word for each page of the first rowCount rows, with a bit for each row that may match.
func (s *listScanner) computeMasks(state *listState, rowCount int) []uint64 {
	pageCount := (rowCount + pageRowCount - 1) / pageRowCount
	s.masks = slices.Grow(s.masks[:0], pageCount)[:pageCount]
	if s.filter == nil {
		for index := range s.masks {
			s.masks[index] = ^uint64(0) >> max(0, (index+1)*pageRowCount-rowCount)
		}
		return s.masks
	}
	s.columns = s.columns[:0]
	for _, key := range s.filter.Keys() {
		column := state.findSummaries(key)
		if column != nil {
			column = column[:rowCount]
		}
		s.columns = append(s.columns, column)
	}
	s.filter.FilterRows(s.columns, rowCount, s.masks)
	clear(s.columns)
	return s.masks
}

// addRuns appends the blocks of a list in which a row may match.
func (s *listScanner) addRuns(state *listState, rank int) {
	blockSize := s.lists.codebook.BlockSize()
	for pageIndex, pageMask := range s.computeMasks(state, int(state.rowCount.Load())) {
		current, runLength := state.pages[pageIndex], 0
		for block := 0; pageMask != 0; block, pageMask = block+1, pageMask>>ivf.BlockRowCount {
			if pageMask&blockMask == 0 {
				runLength = 0
				continue
			}
			scanned := scannedBlock{(*[ivf.BlockRowCount]reference)(current.references[block*ivf.BlockRowCount:]), uint32(rank), uint16(pageMask)}
			if rank == 0 {
				s.takeOwnRows(&scanned, current.getBlocks(block*blockSize, blockSize))
			}
			s.blocks = append(s.blocks, scanned)
			if runLength++; runLength == 1 {
				s.runs = append(s.runs, blockRun{rank: rank})
			}
			s.runs[len(s.runs)-1].data = current.getBlocks((block+1-runLength)*blockSize, runLength*blockSize)
		}
	}
}

func (s *listScanner) takeOwnRows(scanned *scannedBlock, data []byte) {
	own := s.query.MatchOwnEntry(data) & scanned.pendingRows
	for scanned.pendingRows &^= own; own != 0; own &= own - 1 {
		s.ownRows = append(s.ownRows, scanned.references[bits.TrailingZeros16(own)])
	}
}

func (s *listScanner) estimateRuns(probes []ivf.Probe) {
	start, blockSize := len(s.estimates), s.lists.codebook.BlockSize()
	s.estimates = slices.Grow(s.estimates, len(s.blocks)*ivf.BlockRowCount-start)[:len(s.blocks)*ivf.BlockRowCount]
	output := s.estimates[start:]
	for _, run := range s.runs {
		s.touchedSum += ivf.TouchLines(run.data)
		count := len(run.data) / blockSize * ivf.BlockRowCount
		s.query.EstimateBlocks(probes[run.rank], run.data, output[:count])
		output = output[count:]
	}
}
