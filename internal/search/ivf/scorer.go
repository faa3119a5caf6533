package ivf

import (
	"math"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// tableRange is the greatest sum of four signed components that a table represents, in standard deviations of a component.
	tableRange = 7
	// Under Dot, the best rows of a node are assumed to lie dotRadiusWeight radii from its centroid in the query's direction.
	dotRadiusWeight = 0.25
	// Under Cosine, the centroid of a wide node is near the origin, and so nearer to most queries than any of its rows.
	// Its rank includes cosineRadiusWeight times its squared radius. That lowers the recall under L2, where norms can differ.
	cosineRadiusWeight = 0.4
)

// table holds, for each four bits of a code, their 16 possible contributions to the code's dot product with one vector.
type table struct {
	entries []byte
	step    float32
	// weight is the multiple of a centroid from which the query's residual is taken. It is 1 for distanceObjective.
	weight float32
	// squaredNorm is that of the vector.
	squaredNorm float64
}

// scorer computes the scores of nodes, and estimates those of entries, for one working vector.
type scorer struct {
	book      *Codebook
	objective objective
	// splitVector is the vector. For dotObjective it is the query's direction less a multiple of the center.
	*splitVector
	residual []float32
	// rankWeight is the weight of getRankTerm in a query's order of the nodes.
	rankWeight float32
	rootScore  float64
	// The collection's distance is distanceUnit*score + distanceOffset.
	distanceUnit, distanceOffset float64

	fixedHead []int16
	// dotScale converts the dot product of fixedHead and an offset to a score.
	dotScale float64

	sharedTable, localTable table
	// localNode is the node of localTable, or 0. localSquaredNorm is that of the vector's residual from it.
	localNode        uint32
	localSquaredNorm float64
	terms            scanTerms
	// magnification multiplies the normalized vector. It is 1 unless the scorer is that of a remote query.
	magnification float64
	// isUnitVector is set if the vector has a norm of 1, which it always has under Cosine.
	isUnitVector bool
}

func (c *Codebook) newScorer(objective objective) *scorer {
	tableSize := c.getCodeSize() * c.kernel.tableSizePerByte
	return &scorer{
		book: c, objective: objective, splitVector: c.newSplitVector(), residual: c.newVector(), fixedHead: make([]int16, c.componentCount),
		magnification: 1, sharedTable: table{entries: make([]byte, tableSize), weight: 1}, localTable: table{entries: make([]byte, tableSize), weight: 1},
	}
}

// setVector takes a vector that passes Space.Validate.
func (s *scorer) setVector(input []float32) {
	padVector(s.working, input)
	if s.objective == dotObjective {
		s.mapDotQuery()
	} else {
		s.mapRow()
	}
	s.book.separateTail(s.splitVector)
	s.prepareValues()
}

// setSampleRow takes the head of a row.
func (s *scorer) setSampleRow(row *sampleRow) {
	clear(s.head)
	row.addTo(s.head, 1)
	s.prepareValues()
}

func (s *scorer) mapRow() {
	s.book.kernel.normalizeRow(s.working, s.book.space.Metric)
	s.isUnitVector = s.book.space.Metric == vector.Cosine || IsUnitSquaredNorm(s.book.computeDot(s.working, s.working))
	if s.magnification != 1 {
		s.book.kernel.combine(s.working, s.working, s.working, float32(s.magnification), 0)
	}
	unit := s.book.mapRow(s.working, s.scratch)
	s.distanceUnit = float64(unit*unit*s.book.getDistanceScale()) / s.magnification
	s.distanceOffset = -float64((s.magnification-1)*(s.magnification-1)*s.book.getDistanceScale()) / s.magnification
}

func (s *scorer) mapDotQuery() {
	book, norm := s.book, max(computeWideNorm(s.working), minUnit)
	book.kernel.combine(s.working, s.working, s.working, float32(1/norm), 0)
	book.rotation.rotateVector(book.kernel, s.working, s.scratch)
	centerDot := float64(book.axis.centerNorm * book.axis.computeComponent(s.working))
	// This is the least-squares weight for centroids at a distance of about 1 from the center.
	s.sharedTable.weight = float32(centerDot / book.axis.getTypicalSquaredNorm())
	book.axis.addComponent(s.working, -float64(s.sharedTable.weight)*book.axis.centerNorm)
	book.axis.scaleComponent(s.working, 1/book.axis.stretch)
	s.distanceUnit = float64(norm * float64(book.unit))
	s.distanceOffset = float64(-centerDot * s.distanceUnit)
}

// prepareValues derives the fixed-point values and the shared table.
func (s *scorer) prepareValues() {
	unit, squaredNorm := s.book.kernel.roundToFixedPoint(s.fixedHead, s.head)
	if s.objective == dotObjective {
		s.dotScale, s.rankWeight = -unit, float32(-dotRadiusWeight*math.Sqrt(squaredNorm))
	} else {
		s.dotScale, s.rootScore = -2*unit, squaredNorm+s.tailSquaredNorm
	}
	if s.objective == distanceObjective {
		radiusWeight := 0.0
		if s.book.space.Metric == vector.Cosine {
			radiusWeight = cosineRadiusWeight
		}
		// This gives the same order at every magnification, because the squared norm of a centroid is 1 less its squared radius.
		s.rankWeight = float32(1 - float64((1-radiusWeight)*s.magnification))
	}
	s.fillTable(&s.sharedTable, s.head, squaredNorm)
	s.localNode = 0
}

func (s *scorer) fillTable(table *table, values []float32, squaredNorm float64) {
	table.squaredNorm = squaredNorm
	table.step = s.book.fillCodeTable(s.book.kernel, table.entries, values, squaredNorm)
}

// fillCodeTable writes the entries of a table of values, and returns its step.
func (l layout) fillCodeTable(k *kernel, entries []byte, values []float32, squaredNorm float64) (step float32) {
	step = float32(getDeviation(squaredNorm, len(values)) * float64(int(tableRange)<<(l.bitCount-1)) / tableMean)
	planeSize := len(entries) / l.bitCount
	for plane := range l.bitCount {
		k.fillTable(entries[plane*planeSize:][:planeSize], values, float32(int(1)<<plane)/step)
	}
	return step
}

// computeScore returns the score of the node at index, given that of its parent.
func (s *scorer) computeScore(index uint32, parentScore float64) float64 {
	node := &s.book.nodes[index]
	dot := s.book.kernel.computeOffsetDot(s.fixedHead, s.book.getOffset(index))
	return parentScore + float64(float64(s.sharedTable.weight)*node.biases[s.objective]) + float64(s.dotScale*float64(node.scale)*float64(dot))
}

// computePathScore returns the score of the node at index.
func (s *scorer) computePathScore(index uint32) float64 {
	if index == 0 {
		return s.rootScore
	}
	return s.computeScore(index, s.computePathScore(s.book.nodes[index].parent))
}

func (s *scorer) convertScore(score float64) float32 {
	return saturateFloat32(float64(score*s.distanceUnit) + s.distanceOffset)
}

// estimateRuns writes base + unit*(the score of an entry less that of the node at index) for each entry of runs.
// base is offset plus unit times the node's score. Each result is lowered by errorMargin standard errors of its code.
func (s *scorer) estimateRuns(index uint32, base float32, unit, offset, errorMargin float64, tail tailBound, runs []Run, estimates []float32) (minEstimate float32) {
	book, table := s.book, &s.sharedTable
	if book.isLocal(index) {
		table = s.getLocalTable(index)
		if s.objective == distanceObjective {
			// A score is a difference of terms that are much larger than this node's radius.
			base = saturateFloat32(float64((s.localSquaredNorm+s.tailSquaredNorm)*unit) + offset)
		}
	}
	zeroSum := float64(2 * tableMean * float64(book.getCodeSize()))
	if errorMargin > 0 {
		zeroSum -= float64(errorMargin * s.computeSumError(table, (float64(base)-offset)/unit))
	}
	s.terms = scanTerms{float32(zeroSum), table.step, table.weight, saturateFloat32(unit), base, tail, book.BlockSize()}
	return book.kernel.scanRuns(estimates, runs, table.entries, &s.terms)
}

func (s *scorer) getLocalTable(index uint32) *table {
	if s.localNode != index {
		s.book.computeCentroid(s.residual, index)
		if s.objective == dotObjective {
			s.localTable.weight = s.subtractProjection(s.residual)
		} else {
			s.book.kernel.combine(s.residual, s.head, s.residual, 1, -1)
		}
		s.localNode, s.localSquaredNorm = index, s.book.computeDot(s.residual, s.residual)
		s.fillTable(&s.localTable, s.residual, s.localSquaredNorm)
	}
	return &s.localTable
}

// subtractProjection replaces centroid with the query's residual from the nearest multiple of the centroid, taken
// from the collection's origin, and returns that multiple.
func (s *scorer) subtractProjection(centroid []float32) (weight float32) {
	book, axis := s.book, &s.book.headAxis
	axis.convertCentroid(centroid)
	axis.addComponent(centroid, axis.centerNorm/axis.stretch)
	centerPosition := float64(float64(s.sharedTable.weight) * axis.centerNorm / axis.stretch)
	dot := book.computeDot(s.head, centroid) + float64(centerPosition*axis.computeComponent(centroid))
	weight = float32(dot / max(book.computeDot(centroid, centroid), minWorkingNorm))
	book.kernel.combine(centroid, s.head, centroid, 1, -weight)
	axis.addComponent(centroid, centerPosition)
	return weight
}
