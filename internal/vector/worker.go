package vector

import (
	"math"
	"math/bits"
)

// worker scans tiles for all queries of a scan.
type worker struct {
	*scan
	states     []queryState
	quadStates []quadState
	// rowMasks selects the current tile's rows; queryMasks and quadMasks are its filtered copies.
	rowMasks, queryMasks []uint32
	quadMasks            []quadMasks
	// dots is a separate allocation, which aligns it to a cache line.
	dots *panelDots
	rows rowGroup
}

// queryState is one worker's state for one query.
type queryState struct {
	// candidates[:candidateCount] passed the bound. They are rescored together, which overlaps their cache misses.
	candidates     [groupSize]Hit
	candidateCount int
	// threshold is the one from which the query's cutoff was computed, or NaN.
	threshold float32
}

// The prefix bound pays off if it eliminates about half of the panels, which depends on how much
// nearer the neighbors are than other rows. A worker suspends it whenever its failures outnumber its successes.
const (
	maxPrefixCredit        = 32
	prefixSuspensionPanels = 16
)

// quadState is one worker's state for one quad.
type quadState struct {
	terms, prefixTerms quadTerms
	// prefixCredit is the excess of the prefix bound's successes over its failures. A negative value
	// counts the panels until the next attempt.
	prefixCredit int
}

func newWorker(shared *scan) *worker {
	w := &worker{scan: shared, dots: new(panelDots), states: make([]queryState, len(shared.collectors))}
	for index := range w.states {
		w.states[index].threshold = float32(math.NaN())
	}
	w.quadStates = make([]quadState, len(shared.quads))
	for index := range w.quadStates {
		w.quadStates[index] = quadState{terms: shared.quads[index].terms, prefixTerms: shared.quads[index].prefixTerms}
	}
	return w
}

// scanTile passes every query over t. Tiles start with different quads, so that concurrent workers
// rarely share a collector and profit from each other's thresholds.
func (w *worker) scanTile(t tile, tileIndex int) {
	firstRow := t.start - t.start%PanelRowCount
	w.rowMasks = w.rowMasks[:0]
	for row := firstRow; row < t.end; row += PanelRowCount {
		w.rowMasks = append(w.rowMasks, math.MaxUint32>>max(0, row+PanelRowCount-t.end))
	}
	w.rowMasks[0] &= math.MaxUint32 << (t.start - firstRow)

	source, boundedCount := &w.sources[t.source], 0
	if !w.skipBound {
		boundedCount = min(len(w.rowMasks), getPanelCount(source.Block.getQuantizedEnd(source.End)-firstRow))
	}
	for offset := range w.quads {
		quad := (tileIndex + offset) % len(w.quads)
		masks := w.selectRows(quad, t.source, firstRow)
		w.boundPanels(quad, t.source, firstRow, masks[:boundedCount])
		for panel := boundedCount; panel < len(masks); panel++ {
			w.addCandidates(quad, t.source, firstRow+panel*PanelRowCount, &masks[panel])
		}
	}
}

// zeroDots is the sum before the first span. Reading it is cheaper than clearing the sums of every panel.
var zeroDots = new(panelDots)

// boundPanels adds the masked rows that pass the bound as candidates.
func (w *worker) boundPanels(quad, source, firstRow int, masks []quadMasks) {
	panels, lineCount := w.sources[source].Block.getPanels(firstRow), w.space.getPanelLineCount()
	w.updateCutoffs(quad)
	for index := range masks {
		if mask := &masks[index]; !mask.isEmpty() && w.boundPanel(&w.quads[quad], &w.quadStates[quad], panels[index*lineCount:][:lineCount], mask) {
			w.addCandidates(quad, source, firstRow+index*PanelRowCount, mask)
			w.updateCutoffs(quad)
		}
	}
}

// boundPanel clears the mask bits of the rows that fail the bound, and reports whether any row remains.
func (w *worker) boundPanel(quad *queryQuad, state *quadState, panel []panelLine, mask *quadMasks) bool {
	terms := (*[termLineCount]panelLine)(panel[len(panel)-termLineCount:])
	if state.prefixCredit < 0 {
		state.prefixCredit++
		addSpans(panel, quad.spans, zeroDots, w.dots)
	} else {
		addSpans(panel, quad.prefixSpans, zeroDots, w.dots)
		if activeKernel.applyBound(w.dots, terms, &state.prefixTerms, mask); mask.isEmpty() {
			state.prefixCredit = min(state.prefixCredit+1, maxPrefixCredit)
			return false
		}
		if state.prefixCredit--; state.prefixCredit < 0 {
			state.prefixCredit = -prefixSuspensionPanels
		}
		addSpans(panel, quad.suffixSpans, w.dots, w.dots)
	}
	activeKernel.applyBound(w.dots, terms, &state.terms, mask)
	return !mask.isEmpty()
}

func addSpans(panel []panelLine, spans []querySpan, previous, dots *panelDots) {
	for index := range spans {
		span := &spans[index]
		activeKernel.addSpan(panel[span.startStep:span.endStep], span, previous, dots)
		previous = dots
	}
}

func (w *worker) getQueryRange(quad int) (start, end int) {
	return quad * quadSize, min((quad+1)*quadSize, len(w.collectors))
}

// selectRows returns, for each panel of the current tile, the rows that each query of quad considers.
func (w *worker) selectRows(quad, source, firstRow int) []quadMasks {
	w.quadMasks = append(w.quadMasks[:0], make([]quadMasks, len(w.rowMasks))...)
	for query, end := w.getQueryRange(quad); query < end; query++ {
		masks := w.rowMasks
		if selectRows := w.collectors[query].Select; selectRows != nil {
			w.queryMasks = append(w.queryMasks[:0], masks...)
			masks = w.queryMasks
			selectRows(source, firstRow, masks)
		}
		destination := w.quadMasks[:len(masks)]
		for panel, mask := range masks {
			destination[panel][uint(query)%quadSize] = mask
		}
	}
	return w.quadMasks
}

func (w *worker) updateCutoffs(quad int) {
	for query, end := w.getQueryRange(quad); query < end; query++ {
		state, collector := &w.states[query], &w.collectors[query]
		if threshold := collector.getThreshold(); threshold != state.threshold {
			state.threshold = threshold
			cutoff := w.space.computeCutoff(collector.squaredNorm, threshold)
			w.quadStates[quad].terms.cutoffs[query%quadSize], w.quadStates[quad].prefixTerms.cutoffs[query%quadSize] = cutoff, cutoff
		}
	}
}

func (w *worker) addCandidates(quad, source, firstRow int, candidates *quadMasks) {
	for query, end := w.getQueryRange(quad); query < end; query++ {
		state := &w.states[query]
		for mask := candidates[query%quadSize]; mask != 0; mask &= mask - 1 {
			state.candidates[state.candidateCount] = Hit{Source: source, Row: firstRow + bits.TrailingZeros32(mask)}
			if state.candidateCount++; state.candidateCount == groupSize {
				w.rescoreCandidates(query)
			}
		}
	}
}

func (w *worker) rescoreRemaining() {
	for query := range w.states {
		if w.states[query].candidateCount > 0 {
			w.rescoreCandidates(query)
		}
	}
}

// rescoreCandidates computes the exact distances of a query's candidates and collects those that qualify.
func (w *worker) rescoreCandidates(query int) {
	state, collector := &w.states[query], &w.collectors[query]
	candidates := state.candidates[:state.candidateCount]
	state.candidateCount = 0
	for index := range w.rows {
		candidate := &candidates[min(index, len(candidates)-1)]
		w.rows[index] = w.sources[candidate.Source].Block.getRow(candidate.Row)
	}
	distances, squaredNorms := activeKernel.computeSums(w.space.Metric, collector.Vector, &w.rows)
	hits, threshold := candidates[:0], collector.getThreshold()
	for index := range candidates {
		distance := distances[index]
		switch w.space.Metric {
		case Cosine:
			distance = 1 - distance/(collector.norm*computeSqrt(squaredNorms[index]))
		case Dot:
			distance = 0 - distance
		}
		if source, row := candidates[index].Source, candidates[index].Row; distance <= threshold && collector.isEligible(source, row) {
			hits = append(hits, Hit{source, row, distance})
		}
	}
	if len(hits) > 0 {
		collector.addHits(hits)
	}
}
