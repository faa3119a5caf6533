package ivf

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// An inner row is far nearer to the origin, or to the center of the rows, than the training rows are. Under L2 it is an outlier even if its
// residual has a usual norm, because that residual points towards every query that is far from the list:
//
//  1. The rows have a norm of 1. One has a norm of 0.3, and joins the list of the rows with its direction.
//  2. A query of another topic has a distance of 1.2 from its tenth neighbor, and of 1.1 from that row.
//  3. The row's centroid has a distance of 1.8, like most others, so its list has a rank of 700.
//
// journal/bugs/recall-of-short-rows.md has the measurements.
const (
	// The squared distance of an inner row from a referencePoint is below innerDistanceRatio times that of the rows of nearly all lists,
	// which is the innerListQuantile of the lists. Where the distances vary, usual rows come that near too, so the limit on the distance is
	// also multiplied by the ratio of that quantile to the median.
	innerDistanceRatio, innerListQuantile = 0.6, 0.02
	// referenceBitCount quantizes the head of a referencePoint with a small part of the error of a row's code.
	referenceBitCount = 4
)

// referencePoint estimates the squared distance of an entry from one point of the working space. It is immutable.
type referencePoint struct {
	// levelUnit times the levels of code approximates the point's head.
	code      []byte
	levelUnit float64
	tail      tailEstimator
	// listDistances holds the distance, not squared, from the centroid of each of the layer's own lists.
	listDistances    []float32
	maxInnerDistance float64
}

// deriveReferencePoints needs the biases of the nodes.
func (c *Codebook) deriveReferencePoints() {
	if c.space.Metric == vector.L2 {
		c.referencePoints = []referencePoint{c.newReferencePoint(nil), c.newReferencePoint(c.center)}
	}
}

// newReferencePoint pads point with zeros.
func (c *Codebook) newReferencePoint(point []float32) referencePoint {
	s, levels := c.newScorer(distanceObjective), c.newVector()
	s.setVector(point)
	p := referencePoint{code: make([]byte, c.componentCount*referenceBitCount/8), listDistances: make([]float32, c.getOwnListCount())}
	squaredNorm := c.computeDot(s.head, s.head)
	c.kernel.encodeLevels(p.code, levels, s.head, float32(1/(levelSteps[referenceBitCount]*getDeviation(squaredNorm, c.componentCount))))
	p.levelUnit = squaredNorm / max(c.computeDot(levels, s.head), minWorkingNorm)
	if c.sketchSize > 0 {
		p.tail = c.newTailEstimator()
		p.tail.setQuery(c, s.splitVector, 0, 0)
	}
	squaredRowDistances := make([]float64, len(p.listDistances))
	for index := range p.listDistances {
		nodeIndex := uint32(len(c.children) + index)
		score, radius := max(s.computePathScore(nodeIndex), 0), float64(c.nodes[nodeIndex].radius)
		p.listDistances[index], squaredRowDistances[index] = saturateFloat32(math.Sqrt(score)), score+float64(radius*radius)
	}
	quantile, median := selectQuantile(squaredRowDistances, innerListQuantile), selectQuantile(squaredRowDistances, 0.5)
	p.maxInnerDistance = math.Sqrt(innerDistanceRatio*quantile) * quantile / max(median, minWorkingNorm)
	return p
}

// isInnerRow takes a first entry of one of the layer's own lists, and the norm of its residual.
func (c *Codebook) isInnerRow(entry *ListEntry, residualNorm float64) bool {
	for index := range c.referencePoints {
		p := &c.referencePoints[index]
		listDistance, limit := float64(p.listDistances[entry.List-c.firstList]), p.maxInnerDistance
		// The triangle inequality spares most rows of a narrow list the estimate.
		if listDistance-residualNorm < limit && float64(listDistance*listDistance)+c.estimateScoreOffset(p, entry) < float64(limit*limit) {
			return true
		}
	}
	return false
}

// estimateScoreOffset returns the squared distance of the row from p, less that of its centroid.
func (c *Codebook) estimateScoreOffset(p *referencePoint, entry *ListEntry) float64 {
	offset := float64(math.Float32frombits(binary.LittleEndian.Uint32(entry.Scanned[factorSize:])))
	if index := c.getListNode(entry.List); c.isLocal(index) {
		// The bias of any other list includes this term.
		offset += float64(2 * c.getLevelFactor(entry.Scanned) * c.computeCentroidDot(index, c.getCode(entry.Scanned)))
	}
	if p.levelUnit > 0 {
		offset -= float64(2 * c.getLevelFactor(entry.Scanned) * p.levelUnit * c.computeLevelDot(c.getCode(entry.Scanned), p.code))
	}
	if p.tail.parallelWeight > 0 {
		offset -= float64(p.tail.parallelWeight * getTailNorm(entry.Scanned) * p.tail.estimateCosine(c.kernel, entry.Sketch))
	}
	return offset
}

// computeCentroidDot returns the dot product of the levels of code with the centroid of the node at index.
func (c *Codebook) computeCentroidDot(index uint32, code []byte) (dot float64) {
	// The buffer avoids an allocation in the low dimensions in which most lists are local.
	var buffer [128]float32
	levels := slices.Grow(buffer[:0], c.componentCount)[:c.componentCount]
	c.decodeLevels(levels, code)
	for ; index != 0; index = c.nodes[index].parent {
		sum := 0
		for component, offset := range c.getOffset(index) {
			sum += int(levels[component]) * int(offset)
		}
		dot += float64(float64(c.nodes[index].scale) * float64(sum))
	}
	return dot
}
