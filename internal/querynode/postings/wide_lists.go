package postings

import "math"

// The stopping score judges by the lists of the best matches, and the order of the lists nearly ignores their radii. A list with
// a far larger radius can have nearer rows than many lists before it. The rule in this
// file therefore judges each such list by its own radius (journal/bugs/recall-mixed-density.md).
const (
	// A list is wide if its radius exceeds wideRadiusRatio times that of the lists of the best matches.
	wideRadiusRatio = 1.5
	// A wide list is scanned if a row at scanDeviationCount standard deviations from its centroid would be a hit.
	scanDeviationCount = 3.5
	// Those apply to the default target, and to up to referenceListCount lists. The rows of a list grow with the number of lists.
	referenceListCount = 1500
	// From similarRadiusRatio on, a list is scanned for a row at similarDeviationCount, such as the last lists of the query's own cluster.
	similarRadiusRatio, similarDeviationCount = 0.5, 3
)

// scaleDeviationCount returns the point of a normal distribution whose tail is about exp(recallAdjustment) times smaller than at deviationCount.
func scaleDeviationCount(deviationCount, recallAdjustment float64) float64 {
	return math.Sqrt(max(float64(deviationCount*deviationCount)+float64(2*recallAdjustment), 0))
}

// getWideListAdjustment adds the logarithm of the relative size of a list to that of the target.
func (p *prober) getWideListAdjustment() float64 {
	return p.finder.query.getTargetRecallAdjustment() + math.Log(max(float64(p.finder.refiner.scanner.lists.codebook.ListCount())/referenceListCount, 1))
}

// computeMeanRadius returns the root mean square of the radii of the lists of matches.
func (p *prober) computeMeanRadius(matches []match) float64 {
	scanner, sum := &p.finder.refiner.scanner, 0.0
	for index := range matches {
		radius := scanner.query.GetRadius(scanner.rankedLists[matches[index].rank])
		sum += float64(radius * radius)
	}
	return math.Sqrt(sum / float64(len(matches)))
}

// findPromisingRank returns the rank of an unscanned list that may have a row nearer than bound, or 0. matches are the best ones.
func (p *prober) findPromisingRank(matches []match, bound float32) int {
	if p.finder.query.isCalibrating {
		return 0
	}
	meanRadius := p.computeMeanRadius(matches)
	if rank := p.findRankByRadius(similarRadiusRatio*meanRadius, scaleDeviationCount(similarDeviationCount, p.finder.query.getTargetRecallAdjustment()), bound); rank > 0 {
		return rank
	}
	return p.findRankByRadius(wideRadiusRatio*meanRadius, scaleDeviationCount(scanDeviationCount, p.getWideListAdjustment()), bound)
}

// findRankByRadius returns the rank of the first unscanned list with a radius above minRadius whose row at deviationCount is nearer than bound, or 0.
func (p *prober) findRankByRadius(minRadius, deviationCount float64, bound float32) int {
	scanner := &p.finder.refiner.scanner
	query, maxRadius := scanner.query, scanner.query.GetMaxRadius()
	for rank := scanner.probeCount; minRadius < maxRadius && rank < scanner.lists.codebook.ListCount(); rank++ {
		if rank%listGroupSize == 0 {
			p.finder.yieldCore()
		}
		probe := query.GetProbes(rank + 1)[rank]
		key, radius := float64(query.GetOrderKey(probe)), query.GetRadius(probe.List)
		if query.EstimateMinDistance(key, minRadius, maxRadius, deviationCount) >= float64(bound) {
			break
		}
		if radius > minRadius && query.EstimateMinDistance(key, radius, radius, deviationCount) < float64(bound) {
			return rank
		}
	}
	return 0
}
