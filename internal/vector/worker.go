package vector

import (
	"math"
	"math/bits"
	"slices"
)

// minQueriesToQuantizeTail is the batch size at which quantizing a row costs less than its exact distances.
const minQueriesToQuantizeTail = 6

// worker scans tiles for all queries of a scan.
type worker struct {
	*scan
	states   []queryState
	bypasses []boundBypass
	// rowMasks selects the current tile's rows; queryMasks and quadMasks are its filtered copies.
	rowMasks, queryMasks []uint32
	quadMasks            []quadMasks
	terms                quadTerms
	candidates           quadMasks
	// dots is a separate allocation, which aligns it to a cache line.
	dots      *panelDots
	rows      rowGroup
	tailPanel []panelLine
}

// queryState is one worker's state for one query.
type queryState struct {
	// candidates[:candidateCount] passed the bound. They are rescored together, which overlaps their cache misses.
	candidates     [groupSize]Hit
	candidateCount int
	// cutoff was computed from threshold, which is NaN at first.
	threshold, cutoff float32
}

// boundBypass skips the bound of one quad while the data defeats it.
type boundBypass struct {
	// failureCount is the number of consecutive panels in which the bound discarded no row.
	failureCount int
	// panelCount is the number of panels before the next attempt.
	panelCount int
}

// The bypass grows slowly, because the bound also discards nothing until a query has top-k hits.
const (
	failuresPerBypassedPanel = 4
	maxBypassedPanels        = 16
)

func (b *boundBypass) recordResult(discardedRows bool) {
	if b.failureCount++; discardedRows {
		b.failureCount = 0
	}
	b.panelCount = min(b.failureCount/failuresPerBypassedPanel, maxBypassedPanels)
}

func newWorker(shared *scan) *worker {
	w := &worker{scan: shared, dots: new(panelDots), bypasses: make([]boundBypass, len(shared.quads)), states: make([]queryState, len(shared.collectors))}
	for index := range w.states {
		w.states[index].threshold = float32(math.NaN())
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

	block, storedCount := w.sources[t.source].Block, 0
	if !w.skipBound {
		storedCount = min(len(w.rowMasks), getPanelCount(block.getQuantizedEnd(w.sources[t.source].End)-firstRow))
	}
	// The rows after a growing block's last full panel have no stored codes.
	tailRow := firstRow + storedCount*PanelRowCount
	boundTail := !w.skipBound && tailRow < t.end && len(w.collectors) >= minQueriesToQuantizeTail
	if boundTail {
		w.tailPanel = slices.Grow(w.tailPanel[:0], w.space.getPanelLineCount())[:w.space.getPanelLineCount()]
		w.space.encodePanels(w.tailPanel, block.storage[tailRow*w.space.Dimension:t.end*w.space.Dimension])
	}
	for offset := range w.quads {
		quad := (tileIndex + offset) % len(w.quads)
		masks := w.selectRows(quad, t.source, firstRow)
		w.boundPanels(quad, t.source, firstRow, block.getPanels(firstRow), masks[:storedCount])
		if boundTail {
			w.boundPanels(quad, t.source, tailRow, w.tailPanel, masks[storedCount:])
			continue
		}
		for panel := storedCount; panel < len(masks); panel++ {
			w.addCandidates(quad, t.source, firstRow+panel*PanelRowCount, &masks[panel])
		}
	}
}

// zeroDots is the sum before the first span. Reading it is cheaper than clearing the sums of every panel.
var zeroDots = new(panelDots)

// boundPanels adds the masked rows that pass the bound as candidates.
func (w *worker) boundPanels(quad, source, firstRow int, panels []panelLine, masks []quadMasks) {
	lineCount := w.space.getPanelLineCount()
	spans, bypass := w.quads[quad].spans, &w.bypasses[quad]
	w.terms = w.quads[quad].terms
	w.updateCutoffs(quad)
	for index := range masks {
		if masks[index].isEmpty() {
			continue
		}
		if w.candidates = masks[index]; bypass.panelCount > 0 {
			bypass.panelCount--
		} else {
			steps, previous := panels[index*lineCount:][:lineCount-termLineCount], zeroDots
			for span := range spans {
				activeKernel.addSpan(steps[span*spanSteps:min((span+1)*spanSteps, len(steps))], &spans[span], previous, w.dots)
				previous = w.dots
			}
			activeKernel.applyBound(w.dots, (*[termLineCount]panelLine)(steps[len(steps):lineCount]), &w.terms, &w.candidates)
			if w.candidates.isEmpty() {
				bypass.failureCount = 0
				continue
			}
			bypass.recordResult(w.candidates != masks[index])
		}
		w.addCandidates(quad, source, firstRow+index*PanelRowCount, &w.candidates)
		w.updateCutoffs(quad)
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
			state.threshold, state.cutoff = threshold, w.space.computeCutoff(collector.squaredNorm, threshold)
		}
		w.terms[query%quadSize].cutoff = state.cutoff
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
