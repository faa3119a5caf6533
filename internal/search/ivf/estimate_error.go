package ivf

import (
	"math"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// A code's error is that of a projection on a random direction, so it is normally distributed for every row and query. Its standard
// deviation is the product of the row's scale and the norm of the query's residual. A query can therefore lower each estimate by
// a number of that row's own standard errors, which costs the scan nothing (journal/rescoring-by-bounds.md).

const (
	// A query is remote if its dot product with its own centroid is below maxRemoteDotShare of a usual row's.
	maxRemoteDotShare   = 0.55
	remoteMagnification = 5
	// The limits that are assumed for tails and groups suit margins up to usualErrorMargin.
	usualErrorMargin = 2
	// maxUnitError allows for the rounding of a unit vector to a stored type. It adds a fifth of the usual error of an estimate at most.
	maxUnitError = 0.005
)

// SetErrorMargin sets the number of standard errors by which the estimates after the next Prepare are too low. It is 0 at first,
// which gives plain estimates. A positive margin also reduces the errors of a remote query, which changes the distances of its probes.
func (q *Query) SetErrorMargin(errorMargin float64) { q.errorMargin = errorMargin }

// GetErrorMargin returns the argument of SetErrorMargin.
func (q *Query) GetErrorMargin() float64 { return q.errorMargin }

// getAssumptionScale returns the factor by which errorMargin widens the limits that are assumed for tails and for the members of groups.
func getAssumptionScale(errorMargin float64) float64 { return max(errorMargin/usualErrorMargin, 1) }

// SetUnitRows declares from the next Prepare on whether all rows have a norm of 1. That lets L2 magnify a remote query, as Cosine does.
// Its estimates for a shorter row are then too high.
func (q *Query) SetUnitRows(hasUnitRows bool) { q.hasUnitRows = hasUnitRows }

// IsUnitSquaredNorm reports whether a row with squaredNorm agrees with SetUnitRows.
func IsUnitSquaredNorm(squaredNorm float64) bool { return math.Abs(squaredNorm-1) <= maxUnitError }

// IsUnitRow is IsUnitSquaredNorm for the latest row.
func (e *Encoder) IsUnitRow() bool { return e.layers[0].router.isUnitVector }

// computeSquaredResidual returns the squared norm of the head's residual from a node with score, which is estimated with table.
func (s *scorer) computeSquaredResidual(table *table, score float64) float64 {
	if s.objective == dotObjective || table == &s.localTable {
		return table.squaredNorm
	}
	return max(score-s.tailSquaredNorm, 0)
}

// computeSumError returns the standard error of the sum of a code's entries in table, for a row below a node with score.
func (s *scorer) computeSumError(table *table, score float64) float64 {
	codeError := codeErrors[s.book.bitCount]
	levelFactor := 2 / (levelSteps[s.book.bitCount] * (1 + codeError) * float64(table.step))
	// Each of the two entries for a byte of the code is rounded to an integer.
	roundingVariance := float64(s.book.getCodeSize()) / 6
	return math.Sqrt(float64(s.computeSquaredResidual(table, score)*codeError*levelFactor*levelFactor) + roundingVariance)
}

// computeUsualCodeError returns the standard error of the score of a row at the radius of the node at index.
func (s *scorer) computeUsualCodeError(index uint32) float64 {
	squaredResidual := s.computeSquaredResidual(&s.sharedTable, s.computePathScore(index))
	dotError := float64(s.book.nodes[index].radius) * math.Sqrt(squaredResidual*codeErrors[s.book.bitCount]/float64(s.book.componentCount))
	if s.objective == dotObjective {
		return dotError
	}
	return 2 * dotError
}

// chooseMagnification takes the list of the scorer's vector, and returns 1 unless that vector is a remote query.
//
// If all rows have a norm of 1, any multiple m of the query ranks them alike. The errors are then proportional to the
// query's distance from centroid/m. For a query far from all rows, such as a text among images, that is least for an m far above 1.
// The result depends only on the vector and list, so that the distances of a Route mean the same on every node.
func (s *scorer) chooseMagnification(list uint32, hasUnitRows bool) float64 {
	if metric := s.book.space.Metric; metric != vector.Cosine && (metric != vector.L2 || !hasUnitRows || !s.isUnitVector) {
		return 1
	}
	index := s.book.getListNode(list)
	radius, squaredUnit := float64(s.book.nodes[index].radius), s.distanceUnit/s.book.getDistanceScale()
	// This is the law of cosines, for a centroid whose squared norm is 1 less its squared radius.
	dot := 1 - float64((s.computePathScore(index)+float64(radius*radius))*squaredUnit/2)
	if usualSquaredNorm := 1 - float64(s.book.meanSquaredListRadius*squaredUnit); dot < maxRemoteDotShare*usualSquaredNorm {
		return remoteMagnification
	}
	return 1
}

// selectScorer makes the layer share rowScorer if magnification is 1.
func (l *layerQuery) selectScorer(rowScorer *scorer, magnification float64) {
	if l.scorer = rowScorer; magnification == 1 {
		return
	} else if l.remoteScorer == nil {
		l.remoteScorer = l.book.newScorer(distanceObjective)
	}
	l.scorer, l.remoteScorer.magnification = l.remoteScorer, magnification
}
