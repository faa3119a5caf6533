package postings

import (
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	// A first pass over the scan's estimates refines refinementRatio times the rows that are needed, and a further
	// pass up to refinementGrowth times as many as the previous one.
	refinementRatio  = 3
	refinementGrowth = 8
	// A pass over all estimates costs as much as hundreds of refinements. Once a search has refined minReadAheadRowCount rows, such a
	// pass therefore takes their number divided by readAheadDivisor, even if it needs fewer.
	minReadAheadRowCount, readAheadDivisor = 512, 4
	// recordGroupSize records are loaded together.
	recordGroupSize = 64
)

// refinedRow is a scanned row whose record has been read.
type refinedRow struct {
	reference reference
	rank      uint32
}

// refiner lists the scanned rows in the order of their refined estimates. Beyond nearLimit, a refined estimate is rarely
// below that of the scan, so only the rows whose first estimate is low enough are refined.
type refiner struct {
	scanner  listScanner
	selector candidateSelector
	// estimates[i] is that of rows[i], or noEstimate once it is taken. Its length is a multiple of ivf.BlockRowCount.
	estimates []float32
	rows      []refinedRow
	// The rows of the first completeCount scanned lists with an estimate of at most completeThrough are in rows.
	completeCount   int
	completeThrough float32
	// The scan overestimates the near-duplicates of the query, by about equal amounts, so all rows up to nearLimit are refined. The row with the lowest
	// refined estimate so far, bestEstimate, sets it to twice that row's excess above that. An Extent has a final limit, beyond which no estimate falls.
	nearLimit, bestEstimate float32
	isNearLimitFinal        bool
}

func (r *refiner) startQuery(query *Query) {
	r.scanner.startQuery(query)
	if r.nearLimit, r.bestEstimate, r.isNearLimitFinal = -infinity, infinity, query.Extent != nil; r.isNearLimitFinal {
		r.nearLimit = query.Extent.getScanLimit()
	}
	r.clearRows()
}

func (r *refiner) clearRows() {
	r.estimates, r.rows, r.completeCount, r.completeThrough = r.estimates[:0], r.rows[:0], 0, infinity
}

// takeCandidates is candidateSelector.takeCandidates for the refined estimates. A candidate's index is that in rows.
func (r *refiner) takeCandidates(count int, limit float32) (taken []candidate, threshold float32) {
	threshold = limit
	for batchSize := refinementRatio * count; ; batchSize *= refinementGrowth {
		start := r.completeCount
		if threshold = ivf.FindThreshold(r.estimates, count, threshold); max(threshold, r.nearLimit) > r.completeThrough {
			start = 0
		}
		if start == len(r.scanner.scannedLists) {
			return r.selector.takeCandidates(r.estimates, []scannedList{{end: len(r.estimates) / ivf.BlockRowCount, minEstimate: -infinity}}, count, threshold)
		}
		passCount, passLimit := batchSize, threshold
		if isFirstPass := batchSize == refinementRatio*count; start == 0 && isFirstPass && len(r.rows) >= minReadAheadRowCount {
			passCount, passLimit = max(batchSize, len(r.rows)/readAheadDivisor), limit
		}
		taken, r.completeThrough = r.selector.takeCandidates(r.scanner.estimates, r.scanner.scannedLists[start:], passCount, max(passLimit, r.nearLimit))
		r.completeCount = len(r.scanner.scannedLists)
		r.refineCandidates(taken)
	}
}

func (r *refiner) refineCandidates(candidates []candidate) {
	layout := r.scanner.lists.layout
	r.estimates, r.rows = growBuffer(r.estimates[:len(r.rows)], len(candidates)+ivf.BlockRowCount), growBuffer(r.rows, len(candidates))
	// A selection may have only one of a row's entries.
	if r.scanner.ranks != nil && r.scanner.selection == nil {
		candidates = r.scanner.dropRepeated(candidates)
	}
	for group := range slices.Chunk(candidates, recordGroupSize) {
		var records [recordGroupSize]rowRecord
		var layers [recordGroupSize]uint8
		// The first loop has no dependent branch, so the CPU overlaps its cache misses.
		for index, row := range group {
			block := &r.scanner.blocks[row.getIndex()/ivf.BlockRowCount]
			records[index] = layout.getRecord(block.page, int(block.firstRow)+row.getIndex()%ivf.BlockRowCount)
			layers[index] = block.layer
			r.rows = append(r.rows, refinedRow{records[index].loadReference(), block.rank})
		}
		for index, row := range group {
			estimate := r.scanner.query.RefineEstimate(row.getEstimate(), layers[index], layout.getSketch(records[index]))
			if r.isNearLimitFinal && estimate < row.getEstimate() && row.getEstimate() > r.nearLimit {
				estimate = row.getEstimate()
			} else if !r.isNearLimitFinal && estimate < r.bestEstimate {
				r.bestEstimate, r.nearLimit = estimate, min(estimate+2*(row.getEstimate()-estimate), math.MaxFloat32)
			}
			r.estimates = append(r.estimates, estimate)
		}
	}
	r.estimates = padEstimates(r.estimates)
}
