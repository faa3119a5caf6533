package vector

import "math/bits"

// maxCandidateCount is large enough to overlap cache misses, and small enough to keep thresholds current.
const maxCandidateCount = 32

// candidate is a row of the current tile that may be a hit of a query.
type candidate struct{ query, row int }

// rescorer is a worker's state for the two float32 stages.
type rescorer struct {
	candidates     [maxCandidateCount]candidate
	candidateCount int
	pairs          pairGroup
	estimateBypass bypass
	hits           [maxCandidateCount]Hit
	prefetchedRows tileMask
	// prefetchedBits keeps the compiler from removing the loads of prefetchRows.
	prefetchedBits uint32
}

func (w *worker) addCandidates(query, firstRow int, rows uint64) {
	for ; rows != 0; rows &= rows - 1 {
		w.candidates[w.candidateCount] = candidate{query, firstRow + bits.TrailingZeros64(rows)}
		if w.candidateCount++; w.candidateCount == maxCandidateCount {
			w.rescoreCandidates()
		}
	}
}

// rescoreCandidates collects the candidates that are within their query's threshold.
func (w *worker) rescoreCandidates() {
	candidates := w.candidates[:w.candidateCount]
	w.prefetchRows(candidates)
	if len(candidates) > 0 && w.skippedStages&estimateStage == 0 && !w.estimateBypass.shouldSkip() {
		candidates = w.discardByEstimate(candidates)
		w.estimateBypass.recordResult(len(candidates) < w.candidateCount)
	}
	w.collectHits(candidates)
	w.candidateCount = 0
}

// prefetchRows loads a component from each cache line of the rows. Go has no prefetch instruction, but this
// loop is short enough for the CPU to overlap the cache and TLB misses of many rows.
func (w *worker) prefetchRows(candidates []candidate) {
	const componentsPerLine = 16
	var buffer [maxCandidateCount]int
	starts, dimension := buffer[:0], w.space.Dimension
	for _, candidate := range candidates {
		offset := uint(candidate.row - w.firstRow)
		if element, bit := &w.prefetchedRows[offset/64], uint64(1)<<(offset%64); *element&bit == 0 {
			*element, starts = *element|bit, append(starts, candidate.row*dimension)
		}
	}
	storage, loadedBits := castSlice[uint32](w.block.storage), uint32(0)
	for component := 0; component < dimension+componentsPerLine-1 && len(starts) > 0; component += componentsPerLine {
		column := storage[min(component, dimension-1):]
		for _, start := range starts {
			loadedBits |= column[start]
		}
	}
	w.prefetchedBits = loadedBits
}

// loadPairs fills w.pairs from the first candidates, and returns those.
func (w *worker) loadPairs(candidates []candidate) []candidate {
	group := candidates[:min(groupSize, len(candidates))]
	for index := range groupSize {
		candidate := group[min(index, len(group)-1)]
		w.pairs.queries[index], w.pairs.rows[index] = w.collectors[candidate.query].Vector, w.block.getRow(candidate.row)
	}
	return group
}

func (w *worker) discardByEstimate(candidates []candidate) []candidate {
	remaining := candidates[:0]
	for start := 0; start < len(candidates); start += groupSize {
		group := w.loadPairs(candidates[start:])
		sums, squaredNorms := activeKernel.estimateSums(w.space.Metric, &w.pairs)
		for index, candidate := range group {
			collector := &w.collectors[candidate.query]
			if w.space.computeMinDistance(float32(collector.wideNorm), sums[index], squaredNorms[index]) <= collector.getThreshold() {
				remaining = append(remaining, candidate)
			}
		}
	}
	return remaining
}

// collectHits computes exact distances, and locks a collector once for each run of its candidates.
func (w *worker) collectHits(candidates []candidate) {
	var sums, squaredNorms [groupSize]float32
	hits := w.hits[:0]
	for index, candidate := range candidates {
		if index%groupSize == 0 {
			w.loadPairs(candidates[index:])
			sums, squaredNorms = activeKernel.computeSums(w.space.Metric, &w.pairs)
		}
		collector := &w.collectors[candidate.query]
		distance := w.space.computeDistance(collector.norm, sums[index%groupSize], squaredNorms[index%groupSize])
		if distance <= collector.getThreshold() && collector.isEligible(w.source, candidate.row) {
			hits = append(hits, Hit{w.source, candidate.row, distance})
		}
		if len(hits) > 0 && (index+1 == len(candidates) || candidates[index+1].query != candidate.query) {
			collector.addHits(hits, w.getScannedShare())
			hits = hits[:0]
		}
	}
}

// getScannedShare returns the argument of collector.addHits. A result of 1 prevents extrapolation, which on
// data that defeats every bound would gain nothing and risk a second scan.
func (w *worker) getScannedShare() float64 {
	if w.skippedStages&extrapolationStage != 0 || w.estimateBypass.failureCount >= failuresPerSkip*maxSkipCount {
		return 1
	}
	return min(1, float64(w.startedTileCount.Load())/float64(len(w.tiles)))
}
