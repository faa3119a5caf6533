package vector

import "math/bits"

// maxCandidateCount is large enough to overlap cache misses, and small enough to keep thresholds current.
const maxCandidateCount = 32

// candidate is a row of the current tile that may be a hit of a query.
type candidate struct{ query, row int }

// rescorer is a worker's state for the two float32 stages.
type rescorer struct {
	candidates     *pairList
	estimateBypass bypass
	hits           [maxCandidateCount]Hit
	prefetchedRows tileMask
}

func (w *worker) addCandidates(query, firstRow int, rows uint64) {
	for ; rows != 0; rows &= rows - 1 {
		w.candidates.pairs[w.candidates.count] = candidate{query, firstRow + bits.TrailingZeros64(rows)}
		if w.candidates.count++; w.candidates.count == maxCandidateCount {
			w.rescoreCandidates()
		}
	}
}

// rescoreCandidates collects the candidates that are within their query's threshold.
func (w *worker) rescoreCandidates() {
	count := w.candidates.count
	if count == 0 {
		return
	}
	// The CPU prefetches consecutive rows by itself.
	if pairs := w.candidates.pairs[:count]; count < maxCandidateCount || pairs[count-1].row != pairs[0].row+count-1 {
		w.prefetchRows(pairs)
	}
	if w.verifier != nil {
		for _, candidate := range w.candidates.pairs[:count] {
			w.addPendingRow(candidate.row)
		}
		w.verifyPendingRows()
	}
	w.candidates.loadRows(w.block.storage)
	if w.skippedStages&estimateStage == 0 && !w.estimateBypass.shouldSkip() {
		w.discardByEstimate()
		w.estimateBypass.recordResult(w.candidates.count < count)
	}
	w.collectHits()
	w.candidates.count = 0
}

// prefetchRows touches the rows of candidates that the tile has not yet read.
func (w *worker) prefetchRows(candidates []candidate) {
	var buffer [maxCandidateCount][]byte
	rows := buffer[:0]
	for _, candidate := range candidates {
		if w.prefetchedRows.addRow(candidate.row - w.firstRow) {
			rows = append(rows, w.block.GetStoredVector(candidate.row))
		}
	}
	PrefetchSlices(rows)
}

func (w *worker) discardByEstimate() {
	list, margin, remainingCount := w.candidates, float32(w.space.getRoundingMargin()), 0
	activeKernel.estimateSums(list)
	for index, candidate := range list.pairs[:list.count] {
		collector := &w.collectors[candidate.query]
		sum, squaredNorm := list.sums[index], list.squaredNorms[index]
		maxError := w.space.boundTermMagnitudes(float32(collector.wideNorm), sum, squaredNorm)*margin + underflowMargin
		if w.space.computeDistance(collector.orderedSquaredNorm, sum, squaredNorm)-maxError <= collector.getThreshold() {
			list.pairs[remainingCount], list.rows[remainingCount] = candidate, list.rows[index]
			remainingCount++
		}
	}
	list.count = remainingCount
}

// collectHits computes exact distances, and locks a collector once for each run of its candidates.
func (w *worker) collectHits() {
	activeKernel.computeSums(w.candidates)
	candidates, hits := w.candidates.pairs[:w.candidates.count], w.hits[:0]
	for index, candidate := range candidates {
		collector := &w.collectors[candidate.query]
		distance := w.space.computeDistance(collector.orderedSquaredNorm, w.candidates.sums[index], w.candidates.squaredNorms[index])
		if distance <= collector.getThreshold() {
			if collector.Accept != nil {
				w.core.Yield()
			}
			if collector.isEligible(w.source, candidate.row) {
				hits = append(hits, Hit{w.source, candidate.row, distance})
			}
		}
		if len(hits) > 0 && (index+1 == len(candidates) || candidates[index+1].query != candidate.query) {
			collector.addHits(hits, w.getScannedShare())
			hits = hits[:0]
		}
	}
}

// getScannedShare returns the argument of collector.addHits. A result of 1 prevents extrapolation, which on
// data on which no bound prunes would gain nothing and risk a second scan.
func (w *worker) getScannedShare() float64 {
	if w.skippedStages&extrapolationStage != 0 || w.estimateBypass.failureCount >= failuresPerSkip*maxSkipCount {
		return 1
	}
	return min(1, float64(w.startedTileCount.Load())/float64(len(w.tiles)))
}
