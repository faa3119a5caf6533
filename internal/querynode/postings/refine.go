package postings

import (
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// A first pass over the scan's estimates refines refinementRatio times the rows that are needed, and a further
	// pass up to refinementGrowth times as many as the previous one.
	refinementRatio  = 3
	refinementGrowth = 8
	// A pass over all estimates costs as much as hundreds of refinements. Once a search has refined minReadAheadRowCount rows, such a
	// pass therefore takes their number divided by readAheadDivisor, even if it needs fewer.
	minReadAheadRowCount, readAheadDivisor = 512, 4
	// The first estimate of a near-duplicate of the query is about the scan's slack. A row beyond maxSlackRatio times that gets no slack.
	maxSlackRatio = 4
	// recordGroupSize records are loaded together.
	recordGroupSize = 64
)

// refinedRow is a scanned row whose record has been read.
type refinedRow struct {
	reference reference
	rank      uint32
}

// refiner lists the scanned rows in the order of their refined estimates. A refined estimate is at most scanSlack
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
	// The scan overestimates the near-duplicates of the query, by about equal amounts. They are in the first lists, so scanSlack is the
	// greatest excess that the first call of takeCandidates meets.
	scanSlack           float32
	isSlackFinal, isDot bool
}

func (r *refiner) startQuery(query *Query) {
	r.scanner.startQuery(query)
	r.isDot = r.scanner.lists.codebook.Space().Metric == vector.Dot
	if r.scanSlack, r.isSlackFinal = 0, query.Extent != nil; r.isSlackFinal {
		r.scanSlack = query.Extent.ScanSlack
	}
	r.clearRows()
}

func (r *refiner) clearRows() {
	r.estimates, r.rows, r.completeCount, r.completeThrough = r.estimates[:0], r.rows[:0], 0, infinity
}

// getRetainedLimit returns the refined estimate up to which the scanner has kept every row.
func (r *refiner) getRetainedLimit() float32 {
	return r.getMinRefinedEstimate(r.scanner.retentionLimit)
}

// getScanLimit returns the highest first estimate of a row whose refined one is at most limit. Under Dot, distances have no origin.
func (r *refiner) getScanLimit(limit float32) float32 {
	if r.isDot {
		return limit + r.scanSlack
	}
	return max(limit, min(limit+r.scanSlack, maxSlackRatio*r.scanSlack))
}

// getMinRefinedEstimate is the inverse of getScanLimit.
func (r *refiner) getMinRefinedEstimate(scanEstimate float32) float32 {
	if !r.isDot && scanEstimate > maxSlackRatio*r.scanSlack {
		return scanEstimate
	}
	return scanEstimate - r.scanSlack
}

// takeCandidates is candidateSelector.takeCandidates for the refined estimates. A candidate's index is that in rows.
func (r *refiner) takeCandidates(count int, limit float32) (taken []candidate, threshold float32) {
	threshold = limit
	for batchSize := refinementRatio * count; ; batchSize *= refinementGrowth {
		start := r.completeCount
		if threshold = ivf.FindThreshold(r.estimates, count, threshold); r.getScanLimit(threshold) > r.completeThrough {
			start = 0
		}
		if start == len(r.scanner.scannedLists) {
			r.isSlackFinal = true
			return r.selector.takeCandidates(r.estimates, []scannedList{{end: len(r.estimates) / ivf.BlockRowCount, minEstimate: -infinity}}, count, threshold)
		}
		passCount, passLimit := batchSize, threshold
		if isFirstPass := batchSize == refinementRatio*count; start == 0 && isFirstPass && len(r.rows) >= minReadAheadRowCount {
			passCount, passLimit = max(batchSize, len(r.rows)/readAheadDivisor), limit
		}
		taken, r.completeThrough = r.selector.takeCandidates(r.scanner.estimates, r.scanner.scannedLists[start:], passCount, r.getScanLimit(passLimit))
		r.completeCount = len(r.scanner.scannedLists)
		r.refineCandidates(taken)
	}
}

func (r *refiner) refineCandidates(candidates []candidate) {
	layout := r.scanner.lists.layout
	r.estimates = r.estimates[:len(r.rows)]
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
			if !r.isSlackFinal && estimate < row.getEstimate()-r.scanSlack {
				r.scanSlack = min(row.getEstimate()-estimate, math.MaxFloat32)
			}
			if lowest := r.getMinRefinedEstimate(row.getEstimate()); estimate < lowest && r.isSlackFinal {
				estimate = lowest
			}
			r.estimates = append(r.estimates, estimate)
		}
	}
	r.estimates = padEstimates(r.estimates)
}
