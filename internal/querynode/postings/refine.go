package postings

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	// A first pass over the scan's estimates refines refinementRatio times the rows that are needed, and a further
	// pass up to refinementGrowth times as many as the previous one.
	refinementRatio  = 2
	refinementGrowth = 8
	// recordGroupSize records are loaded together.
	recordGroupSize = 64
)

// refinedRow is a scanned row whose record has been read.
type refinedRow struct {
	reference reference
	rank      uint32
}

// refiner lists the scanned rows in the order of their refined estimates. A refined estimate is never below that
// of the scan, so only the rows whose first estimate is low enough are refined, and that choice changes no result.
type refiner struct {
	scanner  listScanner
	selector candidateSelector
	// estimates[i] is that of rows[i], or noEstimate once it is taken. Its length is a multiple of ivf.BlockRowCount.
	estimates []float32
	rows      []refinedRow
	// completeThrough is an estimate up to which every scanned row is in rows.
	completeThrough float32
}

func (r *refiner) startQuery(query *Query) {
	r.scanner.startQuery(query.Vector, query.Summaries)
	r.estimates, r.rows = r.estimates[:0], r.rows[:0]
}

func (r *refiner) scanLists(probeCount int) {
	r.scanner.scanLists(probeCount)
	r.completeThrough = -infinity
}

// takeCandidates is candidateSelector.takeCandidates for the refined estimates. A candidate's index is that in rows.
func (r *refiner) takeCandidates(count int, limit float32) (taken []candidate, threshold float32) {
	batchSize := refinementRatio * count
	for threshold = ivf.FindThreshold(r.estimates, count, limit); threshold > r.completeThrough; batchSize *= refinementGrowth {
		taken, r.completeThrough = r.selector.takeCandidates(r.scanner.estimates, batchSize, threshold)
		r.refineCandidates(taken)
		threshold = ivf.FindThreshold(r.estimates, count, threshold)
	}
	return r.selector.takeCandidates(r.estimates, count, threshold)
}

func (r *refiner) refineCandidates(candidates []candidate) {
	layout := r.scanner.lists.layout
	r.estimates = r.estimates[:len(r.rows)]
	for group := range slices.Chunk(candidates, recordGroupSize) {
		var records [recordGroupSize]rowRecord
		// The first loop has no dependent branch, so the CPU overlaps its cache misses.
		for index, row := range group {
			block := &r.scanner.blocks[row.getIndex()/ivf.BlockRowCount]
			records[index] = layout.getRecord(block.page, int(block.firstRow)+row.getIndex()%ivf.BlockRowCount)
			r.rows = append(r.rows, refinedRow{*records[index].reference, block.rank})
		}
		for index, row := range group {
			r.estimates = append(r.estimates, r.scanner.query.RefineEstimate(row.getEstimate(), layout.getSketch(records[index])))
		}
	}
	r.estimates = padEstimates(r.estimates)
}
