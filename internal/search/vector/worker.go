package vector

import (
	"math"
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/pagecache"
)

// worker scans tiles for all queries of a scan. A row passes up to four stages, each more precise and more
// expensive than the last: its sketch (sketch.go), its codes (bound.go), then its estimated and exact distances
// (rescore.go). Skipping any stage but the last affects only the speed.
type worker struct {
	*kernelOperands
	*scan
	core        Core
	cutoffs     []cachedCutoff
	codeStates  []codeScanState
	deficitUnit float64
	rescorer
	// Queries need different stages, so each stage collects its own until it has a quad.
	sketchQueries, codeQueries []int
	sketchTables               quadTables
	// mixedQuad holds codeQueries if they are not one of the scan's quads.
	mixedQuad queryQuad

	// These fields describe the current tile. Bit 0 of a mask is firstRow.
	tile
	tileVerification
	tileIndex, firstRow int
	block               *Block
	tileMask            tileMask
	sketches            []sketchLine
	// summary is the zero value until a query needs it.
	summary sketchSummary
	// The rows after a growing block's last full panel have no codes or sketches.
	codedPanelCount, unsketchedRowCount int
	// tilePanels holds the codes of a tile whose block omits them. It is empty until a query needs it.
	tilePanels []panelLine
	// needsReadahead is set until scanCodes first reads a mapped tile without codes.
	needsReadahead bool
	// missingPages holds the pages of the tile that are to be evicted again.
	missingPages [][]byte
}

// kernelOperands has no pointers, so that it has no allocation header and is aligned to a cache line.
type kernelOperands struct {
	dots     panelDots
	deficits quadDeficits
	// The masks are those of sketchQueries and of codeQueries.
	sketchMasks, codeMasks quadMasks
	terms                  quadTerms
}

// cachedCutoff holds the cutoff of threshold, which is NaN at first.
type cachedCutoff struct{ threshold, cutoff float32 }

// bypass skips a stage while it prunes too few rows.
type bypass struct {
	// failureCount is the number of consecutive attempts in which the stage discarded no row.
	failureCount int
	skipCount    int
}

// A bypass grows slowly, because a stage also discards nothing until a query has top-k hits.
const (
	failuresPerSkip = 4
	maxSkipCount    = 16
)

func (b *bypass) shouldSkip() bool {
	b.skipCount--
	return b.skipCount >= 0
}

func (b *bypass) recordResult(discardedRows bool) {
	if b.failureCount++; discardedRows {
		b.failureCount = 0
	}
	b.skipCount = min(b.failureCount/failuresPerSkip, maxSkipCount)
}

func newWorker(shared *scan, core Core) *worker {
	w := &worker{
		kernelOperands: new(kernelOperands), scan: shared, core: core,
		codeStates: make([]codeScanState, len(shared.quads)), cutoffs: make([]cachedCutoff, len(shared.collectors)),
	}
	w.candidates = acquirePairList(shared.space, shared.queryVectors)
	if activeSketchKernel != nil {
		w.deficitUnit = shared.space.getDeficitUnit()
		if shared.skippedStages&prefixStage == 0 {
			w.deficits.prefixStepCount = shared.space.getPrefixStepCount()
		}
	}
	for index := range w.cutoffs {
		w.cutoffs[index].threshold = float32(math.NaN())
	}
	return w
}

// quadsPerYield keeps the cost of yielding small beside that of scanning sketches.
const quadsPerYield = 4

// scanTile passes every query over a tile. Tiles start with different quads, so that concurrent workers
// rarely share a collector and profit from each other's thresholds.
func (w *worker) scanTile(tileIndex int) {
	w.tile, w.tileIndex, w.summary = w.tiles[tileIndex], tileIndex, sketchSummary{}
	source := &w.sources[w.source]
	w.firstRow, w.block = w.getFirstRow(), source.Block
	w.tileMask.selectTile(w.tile)
	w.prefetchedRows, w.tileVerification = tileMask{}, tileVerification{verifier: source.Verifier}
	quantizedEnd, sketchedEnd := w.block.getEncodedEnds(source.End, w.block.isFinal(source.End))
	sketchedEnd = min(w.end, sketchedEnd)
	w.sketches, w.unsketchedRowCount = w.block.getSketches(w.firstRow, sketchedEnd), w.end-sketchedEnd
	if w.block.space.Centers != w.space.Centers || w.skippedStages&sketchStage != 0 {
		w.sketches = nil
	}
	if w.block.space.OmitsCodes && len(w.collectors) >= minEncodingQueryCount {
		quantizedEnd = w.end
	}
	w.codedPanelCount, w.tilePanels = getPanelCount(max(0, min(w.end, quantizedEnd)-w.firstRow)), w.tilePanels[:0]
	w.needsReadahead = w.block.space.OmitsCodes && source.Verifier != nil
	fullQuadCount := len(w.collectors) / quadSize
	for quad := range w.quads {
		if quad%quadsPerYield == 0 {
			w.core.Yield()
		}
		if quad < fullQuadCount {
			quad = (quad + tileIndex) % fullQuadCount
		}
		for query := quad * quadSize; query < min((quad+1)*quadSize, len(w.collectors)); query++ {
			if !w.addSketchQuery(query) {
				mask := &w.codeMasks[len(w.codeQueries)]
				*mask = w.tileMask
				w.routeRows(query, mask, false)
			}
		}
	}
	w.scanSketches()
	w.scanCodes()
	w.rescoreCandidates()
	pagecache.Evict(w.missingPages)
	w.missingPages = nil
}

// getCandidateCost returns the number of rows whose codes cost a query as much as one candidate. A candidate has
// four times the bytes, is read at half the rate, and starts with a cache miss that costs about as much as 96 components.
func (s Space) getCandidateCost(queryCount int) int {
	return 8 * (s.Dimension + 96) / max(s.Dimension, 32) * min(queryCount, quadSize)
}

// routeRows applies the query's filter if many rows remain in mask. A few rows become candidates, and
// many are left for scanCodes.
func (w *worker) routeRows(query int, mask *tileMask, isSketched bool) {
	collector, tileRowCount := &w.collectors[query], w.end-w.firstRow
	elements := mask[:w.getElementCount()]
	rowCount, nonzeroElements := countRows(elements)
	if isSketched {
		// Sketches cost up to half as much as codes. A single row is no evidence against them in a short tile.
		collector.sketchBackoff.recordResult(w.tileIndex, (rowCount-w.unsketchedRowCount-1)*w.candidateCost <= tileRowCount/2)
	}
	if collector.Select != nil && (!isSketched || rowCount > maxUnselectedRowCount) {
		collector.Select(w.source, w.firstRow, mask.getPanelMasks()[:getPanelCount(tileRowCount)])
		rowCount, nonzeroElements = countRows(elements)
	}
	if rowCount*w.candidateCost <= tileRowCount {
		w.addMaskedRows(query, mask, nonzeroElements)
		return
	}
	w.codeMasks[len(w.codeQueries)] = *mask
	if w.codeQueries = append(w.codeQueries, query); len(w.codeQueries) == quadSize {
		w.scanCodes()
	}
}

// maxUnselectedRowCount is the number of rows whose estimates cost about as much as a call of Query.Select.
const maxUnselectedRowCount = 6

// zeroDots is the sum before the first span. Reading it is cheaper than clearing the sums of every panel.
var zeroDots = new(panelDots)

// codeScanState is a worker's state for the codes and one quad. A mixed quad uses that of its first query.
type codeScanState struct {
	bypass
	// runLength is the number of mask elements that are bounded with the same thresholds. It is short while
	// many rows pass, because those will tighten the thresholds.
	runLength int
}

// getCodeQuad returns a quad that starts with codeQueries.
func (w *worker) getCodeQuad() *queryQuad {
	quad, isMixed := w.codeQueries[0]/quadSize, false
	for index, query := range w.codeQueries {
		isMixed = isMixed || query != quad*quadSize+index
	}
	if !isMixed {
		return &w.quads[quad]
	}
	if w.mixedQuad.spans == nil {
		w.mixedQuad.spans = make([]querySpan, len(w.quads[quad].spans))
	}
	for index, query := range w.codeQueries {
		w.mixedQuad.copyQuery(index, &w.quads[query/quadSize], query%quadSize)
	}
	w.mixedQuad.packLanes()
	return &w.mixedQuad
}

// scanCodes empties codeQueries, and adds as candidates their masked rows that pass the bound of the codes.
func (w *worker) scanCodes() {
	queries := w.codeQueries
	if len(queries) == 0 {
		return
	}
	if w.needsReadahead {
		w.needsReadahead = false
		w.prefetchTile()
	}
	quad, state, elementCount := w.getCodeQuad(), &w.codeStates[queries[0]/quadSize], w.getElementCount()
	w.terms, w.codeQueries = quad.terms, queries[:0]
	clear(w.codeMasks[len(queries):])
	for start, end := 0, 0; start < elementCount; start = end {
		end = min(start+max(state.runLength, 1), elementCount)
		if w.skippedStages&codeStage == 0 && !state.shouldSkip() {
			for index, query := range queries {
				w.terms[index].cutoff = w.getCutoff(query)
			}
			state.recordResult(w.applyCodes(quad.spans, len(queries), start*panelsPerElement, min(end*panelsPerElement, w.codedPanelCount)))
		}
		passedCount := 0
		for index, query := range queries {
			rowCount, nonzeroElements := countRows(w.codeMasks[index][start:end])
			w.addMaskedRows(query, &w.codeMasks[index], nonzeroElements<<start)
			passedCount += rowCount
		}
		if passedCount > 2*maxCandidateCount {
			state.runLength /= 2
		} else {
			state.runLength = min(2*state.runLength+1, len(tileMask{}))
		}
	}
}

// applyCodes clears the mask bits of the panels [start, end) that fail the bound. It returns false if it
// bounded some rows and all passed.
func (w *worker) applyCodes(spans []querySpan, queryCount, start, end int) (isEffective bool) {
	if start >= end {
		return true
	}
	lineCount, panels := w.space.getPanelLineCount(), w.getPanels()
	var boundedRows, discardedRows uint32
	for panel := start; panel < end; panel++ {
		rows := w.codeMasks.getPanelUnion(panel)
		if rows == 0 {
			continue
		}
		lines := panels[panel*lineCount:][:lineCount]
		w.computeDots(panel, lines, spans, queryCount)
		discardedRows |= activeKernel.applyBound(&w.dots, (*[termLineCount]panelLine)(lines[lineCount-termLineCount:]), &w.terms, &w.codeMasks, panel)
		boundedRows |= rows
	}
	return discardedRows != 0 || boundedRows == 0
}

// computeDots verifies the lines of panel, and sets dots for the first queryCount queries of a quad.
func (w *worker) computeDots(panel int, lines []panelLine, spans []querySpan, queryCount int) {
	if compute := activeChecksumKernel.computeWithLoneDots; compute != nil && queryCount == 1 && w.verifier != nil && !w.block.space.OmitsCodes {
		w.comparePanelChecksum(panel, compute(lines, spans, &w.dots[0]))
		return
	}
	// The checksum streams the panel into the CPU cache faster than the kernel would.
	w.verifyPanel(panel)
	steps := lines[:len(lines)-termLineCount]
	if queryCount == 1 && activeKernel.computeLoneDots != nil {
		activeKernel.computeLoneDots(steps, spans, &w.dots[0])
		return
	}
	previous := zeroDots
	for span := range spans {
		activeKernel.addSpan(steps[span*spanSteps:min((span+1)*spanSteps, len(steps))], &spans[span], previous, &w.dots)
		previous = &w.dots
	}
}

// minEncodingQueryCount is the number of queries whose estimates cost about as much as computing a row's codes.
const minEncodingQueryCount = 4

// getPanels returns the panels from the one that starts at firstRow.
func (w *worker) getPanels() []panelLine {
	if !w.block.space.OmitsCodes {
		return w.block.getPanels(w.firstRow)
	}
	if len(w.tilePanels) == 0 {
		lineCount := w.codedPanelCount * w.space.getPanelLineCount()
		w.tilePanels = slices.Grow(w.tilePanels, lineCount)[:lineCount]
		w.space.encodePanels(w.tilePanels, w.block.getVectors(w.firstRow, w.end))
	}
	return w.tilePanels
}

func (w *worker) addMaskedRows(query int, mask *tileMask, elements uint64) {
	for ; elements != 0; elements &= elements - 1 {
		index := bits.TrailingZeros64(elements)
		w.addCandidates(query, w.firstRow+index*sketchRowCount, mask[index])
	}
}

func (w *worker) getCutoff(query int) float32 {
	cached, collector := &w.cutoffs[query], &w.collectors[query]
	if threshold := collector.getThreshold(); threshold != cached.threshold {
		*cached = cachedCutoff{threshold, w.space.computeCutoff(collector.squaredNorm, threshold)}
	}
	return cached.cutoff
}
