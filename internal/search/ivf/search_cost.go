package ivf

import (
	"math"
)

// The model of a top-10 search has its cost in scanned bytes. journal/index-projection.md compares it with measurements.
const (
	modelHitCount = 10
	// The numbers of scanned rows and of candidates grow together with a collection, so one size stands for all.
	modelScannedRowCount = 15_000
	// refinementCost covers the sketches of a candidate, and rescoringCost locating a row, beside reading its vector.
	refinementCost = 1000
	rescoringCost  = 4000
	// A row is a candidate if its estimate is within errorMargin standard errors of the last hit.
	errorMargin = 3.5
	// tailQuantile defines tailStatistics.
	tailQuantile = 0.95
)

// codeErrors holds, by bit count, the mean squared error of an estimated dot product of two unit vectors, times their length.
var codeErrors = [...]float64{1: 0.571, 2: 0.135, 4: 0.0117}

// splitDot is a dot product, as that of the heads and that of the tails.
type splitDot struct{ head, tail float64 }

func (r projectedRow) computeSplitDot(other projectedRow, headCount int) splitDot {
	dot := float64(activeKernel.computeDot(r.values, other.values))
	if headCount == len(r.values) {
		return splitDot{dot, 0}
	}
	head := float64(activeKernel.computeDot(r.coordinates[:headCount], other.coordinates[:headCount]))
	return splitDot{head, dot - head}
}

// computeRelativeErrors returns the standard errors of a distance after a scan and after refinement. Their unit is the
// difference of distances over which the number of neighbors grows e times.
//
// Both have the quantization error of the head, for which half of the squared distance of two neighbors stands for
// a row's squared residual. A scan also lacks the dot product of the tails, which a sketch estimates.
func (n neighborhood) computeRelativeErrors(candidate layout) (scanError, refinedError float64) {
	headCount, count := candidate.componentCount, float64(len(n.neighbors))
	sketchError := math.Pi/2/float64(max(8*candidate.sketchSize-normBitCount, 1)) - 1/float64(len(n.probe.values))
	probe := n.probe.computeSplitDot(n.probe, headCount)
	var distanceSum, maxDistance float64
	for _, neighbor := range n.neighbors {
		row, dot := neighbor.computeSplitDot(neighbor, headCount), n.probe.computeSplitDot(neighbor, headCount)
		headDistance := (probe.head+row.head)/2 - dot.head
		distance := headDistance + (probe.tail+row.tail)/2 - dot.tail
		distanceSum, maxDistance = distanceSum+distance, max(maxDistance, distance)
		headError := codeErrors[candidate.bitCount] * headDistance * headDistance / float64(headCount)
		// Rounding adds noise to a vector before its projection, and to its head before that is subtracted.
		var noise float64
		if candidate.sketchSize > 0 {
			noise = byteVectorError * (probe.head + probe.tail + row.head + row.tail)
		}
		headError += noise*2*math.Abs(headDistance)/float64(len(neighbor.values)) + noise*noise/float64(headCount)
		scanError += headError + dot.tail*dot.tail
		refinedError += headError + sketchError*math.Abs((probe.tail+noise)*(row.tail+noise))
	}
	scale := max(maxDistance-distanceSum/count, minWorkingNorm)
	return math.Sqrt(scanError/count) / scale, math.Sqrt(refinedError/count) / scale
}

// estimateSearchCost takes the full layout, or one whose head is no longer than the coordinates of the rows.
func estimateSearchCost(neighborhoods []neighborhood, candidate layout) float64 {
	scanErrors, refinedErrors := make([]float64, len(neighborhoods)), make([]float64, len(neighborhoods))
	for index, n := range neighborhoods {
		scanErrors[index], refinedErrors[index] = n.computeRelativeErrors(candidate)
	}
	countCandidates := func(errors []float64) float64 {
		return modelHitCount * math.Exp(errorMargin*selectQuantile(errors, 0.5))
	}
	return float64(modelScannedRowCount*candidate.getScannedSize()) + refinementCost*countCandidates(scanErrors) +
		float64(rescoringCost+4*len(neighborhoods[0].probe.values))*countCandidates(refinedErrors)
}

func computeTailStatistics(neighborhoods []neighborhood, headCount int) tailStatistics {
	var cosines, shares, norms []float64
	for _, n := range neighborhoods {
		probe := n.probe.computeSplitDot(n.probe, headCount)
		shares = append(shares, probe.tail/max(probe.head+probe.tail, minWorkingNorm))
		norms = append(norms, math.Sqrt(max(probe.tail, 0)))
		for _, row := range n.neighbors {
			normProduct := math.Sqrt(max(probe.tail*row.computeSplitDot(row, headCount).tail, minWorkingNorm))
			cosines = append(cosines, n.probe.computeSplitDot(row, headCount).tail/normProduct)
		}
	}
	selectLimit := func(values []float64) float32 { return float32(max(0, min(selectQuantile(values, tailQuantile), 1))) }
	return tailStatistics{selectLimit(cosines), selectLimit(shares), float32(selectQuantile(norms, tailQuantile))}
}
