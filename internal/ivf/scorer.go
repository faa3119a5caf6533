package ivf

import (
	"math"
)

const (
	// tableRange is the greatest sum of four signed components that a table represents, in standard deviations of a component.
	tableRange = 7
	// dotOptimism is the share of a node's radius that its best rows are assumed to extend in the query's direction.
	dotOptimism = 0.3
)

// table holds, for each four bits of a code, their 16 possible contributions to the code's dot product with one vector.
type table struct {
	entries []byte
	step    float32
}

// scorer computes the scores of nodes, and estimates those of entries, for one working vector.
type scorer struct {
	book      *Codebook
	objective objective
	// values is the vector. For dotObjective it is the query's direction less weight times the rotated center.
	values, scratch []float32
	// weight is the multiple of a centroid that best approximates the query. It is 1 for distanceObjective.
	weight float32
	// optimism is subtracted from a node's score for each unit of its radius when nodes are ranked.
	optimism  float64
	rootScore float64
	// The collection's distance is distanceUnit*score + distanceOffset.
	distanceUnit, distanceOffset float64

	fixedValues []int16
	// dotScale converts the dot product of fixedValues and an offset to a score.
	dotScale float64

	sharedTable, localTable table
	// localNode is the node of localTable, or 0. localSquaredNorm is that of the vector's residual from it.
	localNode        uint32
	localSquaredNorm float64
	terms            scanTerms
}

func (c *Codebook) newScorer(objective objective) *scorer {
	tableSize := c.getCodeSize() * c.kernel.tableSizePerByte
	return &scorer{
		book: c, objective: objective, values: c.newVector(), scratch: c.newVector(), fixedValues: make([]int16, c.componentCount),
		sharedTable: table{entries: make([]byte, tableSize)}, localTable: table{entries: make([]byte, tableSize)},
	}
}

// setVector takes a vector that passes Space.Validate.
func (s *scorer) setVector(input []float32) {
	padVector(s.values, input)
	if s.objective == dotObjective {
		s.mapDotQuery()
	} else {
		s.mapRow()
	}
	s.prepareValues()
}

func (s *scorer) mapRow() {
	s.book.kernel.normalizeRow(s.values, s.book.space.Metric)
	unit := s.book.mapRow(s.values, s.scratch)
	s.weight, s.distanceUnit = 1, float64(unit*unit*s.book.getDistanceScale())
}

func (s *scorer) mapDotQuery() {
	book, norm := s.book, max(computeWideNorm(s.values), minUnit)
	book.kernel.combine(s.values, s.values, s.values, float32(1/norm), 0)
	book.rotateVector(s.values, s.scratch)
	centerDot := book.computeDot(s.values, book.rotatedCenter)
	// This is the least-squares weight for centroids at a distance of about 1 from the center.
	s.weight = float32(centerDot / (book.computeDot(book.rotatedCenter, book.rotatedCenter) + 1))
	book.kernel.combine(s.values, s.values, book.rotatedCenter, 1, -s.weight)
	s.distanceUnit = float64(norm * float64(book.unit))
	s.distanceOffset = float64(-centerDot * s.distanceUnit)
}

// prepareValues derives the fixed-point values and the shared table.
func (s *scorer) prepareValues() {
	unit, squaredNorm := s.book.kernel.roundToFixedPoint(s.fixedValues, s.values)
	if s.objective == dotObjective {
		s.dotScale, s.optimism = -unit, float64(dotOptimism*math.Sqrt(squaredNorm))
	} else {
		s.dotScale, s.rootScore = -2*unit, squaredNorm
	}
	s.fillTable(&s.sharedTable, s.values, squaredNorm)
	s.localNode = 0
}

func (s *scorer) fillTable(table *table, values []float32, squaredNorm float64) {
	book := s.book
	table.step = float32(book.getDeviation(squaredNorm) * float64(int(tableRange)<<(book.bitCount-1)) / tableMean)
	planeSize := len(table.entries) / book.bitCount
	for plane := range book.bitCount {
		book.kernel.fillTable(table.entries[plane*planeSize:][:planeSize], values, float32(int(1)<<plane)/table.step)
	}
}

// computeScore returns the score of the node at index, given that of its parent.
func (s *scorer) computeScore(index uint32, parentScore float64) float64 {
	node := &s.book.nodes[index]
	dot := s.book.kernel.computeOffsetDot(s.fixedValues, s.book.getOffset(index))
	return parentScore + float64(float64(s.weight)*node.biases[s.objective]) + float64(s.dotScale*float64(node.scale)*float64(dot))
}

// computePathScore returns the score of the node at index.
func (s *scorer) computePathScore(index uint32) float64 {
	if index == 0 {
		return s.rootScore
	}
	return s.computeScore(index, s.computePathScore(s.book.nodes[index].parent))
}

// getOptimism returns the amount by which the node at index ranks better than its score.
func (s *scorer) getOptimism(index uint32) float64 {
	return float64(s.optimism * float64(s.book.nodes[index].radius))
}

func (s *scorer) convertScore(score float64) float32 {
	return saturateFloat32(float64(score*s.distanceUnit) + s.distanceOffset)
}

// estimateBlocks writes base + unit*(the score of an entry less that of the node at index) for each entry of blocks.
// base is unit times the node's score, plus any constant for dotObjective.
func (s *scorer) estimateBlocks(index uint32, base float32, unit float64, blocks []byte, estimates []float32) {
	book, table := s.book, &s.sharedTable
	if book.nodes[index].isLocal {
		table = s.getLocalTable(index)
		if s.objective == distanceObjective {
			// A score is a difference of terms that are much larger than this node's radius.
			base = saturateFloat32(s.localSquaredNorm * unit)
		}
	}
	s.terms = scanTerms{float32(2 * tableMean * float64(book.getCodeSize())), table.step, s.weight, saturateFloat32(unit), base}
	book.kernel.scanBlocks(estimates[:len(blocks)/book.EntrySize()], blocks, table.entries, &s.terms)
}

func (s *scorer) getLocalTable(index uint32) *table {
	if s.localNode != index {
		s.book.computeCentroid(s.scratch, index)
		s.book.kernel.combine(s.scratch, s.values, s.scratch, 1, -s.weight)
		s.localNode, s.localSquaredNorm = index, s.book.computeDot(s.scratch, s.scratch)
		s.fillTable(&s.localTable, s.scratch, s.localSquaredNorm)
	}
	return &s.localTable
}
