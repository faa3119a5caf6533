package vector

import (
	"math"
	"slices"
)

// minSketchCosine is about the slack of a sketch, so a lower bound on the cosine discards few rows.
const minSketchCosine = 0.45

// querySketch is the form of a query that is compared with the sketches of one center.
type querySketch struct {
	tables                  []sketchLine
	residualNorm, maxCosine float64
	// maxSuffixCosine is the suffix's part of maxCosine. The norms are |v[p]| and |v[s]|.
	maxSuffixCosine, prefixNorm, suffixNorm float64
}

// newQuerySketch requires a positive norm.
func (s Space) newQuerySketch(vector []float32, norm float64, centers centerList, centerIndex int) querySketch {
	tables := make([]sketchLine, s.getSketchStepCount())
	weights := centers.copyCenter(centerIndex, len(tables)*activeSketchKernel.stepSize)
	for index, value := range vector {
		weights[index] = float32(float64(value)/norm) - weights[index]
	}
	residualNorm := max(math.Sqrt(ComputeWideSquaredNorm(weights)), minSketchNorm)
	sketch, prefixStepCount := querySketch{tables: tables, residualNorm: residualNorm}, s.getPrefixStepCount()
	for components := range slices.Chunk(weights, len(tables)) {
		prefix, suffix := components[:prefixStepCount], components[prefixStepCount:]
		maxLevelValue := sketchLevelOffset * s.getLevelStep() / residualNorm
		maxSuffixCosine := sumMagnitudes(suffix) * maxLevelValue
		sketch.maxCosine += sumMagnitudes(prefix)*maxLevelValue + maxSuffixCosine
		sketch.maxSuffixCosine += maxSuffixCosine
		sketch.prefixNorm += ComputeWideSquaredNorm(prefix)
		sketch.suffixNorm += ComputeWideSquaredNorm(suffix)
	}
	sketch.prefixNorm, sketch.suffixNorm = math.Sqrt(sketch.prefixNorm)/residualNorm, math.Sqrt(sketch.suffixNorm)/residualNorm
	scale := float32(s.getLevelStep() / s.getDeficitUnit() / residualNorm)
	for index := range weights {
		weights[index] *= scale
	}
	activeSketchKernel.fillTables(weights, tables)
	return sketch
}

func sumMagnitudes(vector []float32) (sum float64) {
	for _, value := range vector {
		sum += math.Abs(float64(value))
	}
	return sum
}

// getPrefixSlack returns the term that replaces a row's slack and the deficits of its suffix in the bound.
func (q *querySketch) getPrefixSlack(rows *sketchSummary) float64 {
	return q.prefixNorm*float64(rows.maxPrefixSlack) + q.suffixNorm*float64(rows.maxSuffixNorm) - q.maxSuffixCosine
}

// computeMinCosine returns a lower bound on the cosine of any row with one of norms whose score reaches
// cutoff (see bound.go). A result that is not positive is no bound.
func computeMinCosine(metric Metric, queryNorm, cutoff float64, norms normRange) float64 {
	if metric != Cosine && cutoff <= 2*minSketchNorm*queryNorm || queryNorm == 0 {
		return 0
	}
	switch metric {
	case L2:
		norm := math.Sqrt(2 * cutoff)
		if norm > float64(norms.maximum) {
			norm = float64(norms.maximum)
		} else if norm < float64(norms.minimum) {
			norm = float64(norms.minimum)
		}
		cutoff = (cutoff + norm*norm/2) / (norm * queryNorm)
	case Dot:
		cutoff /= float64(norms.maximum) * queryNorm
	}
	if cutoff > 1 {
		cutoff = 1
	}
	return cutoff - sketchMargin
}

// addSketchQuery returns false if the query's threshold is too loose for the sketches of the current tile.
func (w *worker) addSketchQuery(query int) bool {
	if len(w.sketches) == 0 {
		return false
	}
	sketch, minCosine := w.boundResidualCosine(query)
	// A corrupt header can make minCosine NaN.
	if isTight := minCosine >= minSketchCosine; !isTight {
		return false
	}
	// Headers that only made the scan skip the sketches have rejected no row, so they need no verification.
	if !w.verifySketches() {
		w.sketches = nil
		return false
	}
	index := len(w.sketchQueries)
	w.deficits.setInitial(index, int16((minCosine-sketch.maxCosine)/w.deficitUnit)-1)
	w.deficits.prefixLimits[index] = int16(sketch.getPrefixSlack(&w.summary)/w.deficitUnit) + 1
	w.sketchTables[index] = sketch.tables
	if w.sketchQueries = append(w.sketchQueries, query); len(w.sketchQueries) == quadSize {
		w.scanSketches()
	}
	return true
}

// scanSketches empties sketchQueries, and passes on their rows that the sketches do not discard.
func (w *worker) scanSketches() {
	switch len(w.sketchQueries) {
	case 0:
		return
	case 1:
		w.sketchMasks[0] = w.tileMask
		activeSketchKernel.applyLoneBound(w.sketches, w.sketchTables[0], &w.deficits, &w.sketchMasks[0])
	default:
		for index := range quadSize {
			if w.sketchMasks[index] = w.tileMask; index >= len(w.sketchQueries) {
				w.sketchTables[index], w.deficits.prefixLimits[index] = w.sketchTables[0], math.MinInt16
			}
		}
		activeSketchKernel.applyBound(w.sketches, w.sketchTables, &w.deficits, &w.sketchMasks)
	}
	for index, query := range w.sketchQueries {
		w.routeRows(query, &w.sketchMasks[index], true)
	}
	w.sketchQueries = w.sketchQueries[:0]
}

// boundResidualCosine returns the least cosine between the residuals of query and of a hit in the current tile,
// or 0 if the query should not use the tile's sketches.
func (w *worker) boundResidualCosine(query int) (sketch *querySketch, minCosine float64) {
	collector, cutoff := &w.collectors[query], w.getCutoff(query)
	if cutoff <= 0 || w.tileIndex < int(collector.sketchBackoff.resumeIndex.Load()) {
		return nil, 0
	}
	if w.summary.norms.maximum == 0 {
		w.summary = w.space.summarizeSketches(w.sketches)
	}
	centerIndex := int(w.summary.centerIndex)
	rowCosine := computeMinCosine(w.space.Metric, collector.wideNorm, float64(cutoff), w.summary.norms)
	// The range check also covers a corrupt header.
	if rowCosine < minSketchCosine || centerIndex < 0 || uint(w.centers.getLatestIndex()-centerIndex) >= maxScannedCenters {
		return nil, 0
	}
	cached := &collector.sketches[centerIndex%maxScannedCenters]
	cached.once.Do(func() {
		cached.querySketch = w.space.newQuerySketch(collector.Vector, collector.wideNorm, w.centers, centerIndex)
	})
	// The residuals are as far apart as the directions, whose squared distance is 2 - 2*rowCosine.
	norm := cached.residualNorm
	return &cached.querySketch, computeMinCosine(L2, norm, norm*norm/2-(1-rowCosine), w.summary.residualNorms)
}
