package ivf

import (
	"encoding/binary"
	"math"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

const (
	// A sketch is the signs of the first components of a row's tail. The tail's norm replaces the first normBitCount.
	normBitCount = 16
	// A query's tail is quantized with sketchPlaneCount bits, at the step with the least squared error.
	sketchPlaneCount = 3
	maxSketchLevel   = 1<<sketchPlaneCount - 1
	sketchLevelStep  = 0.586
	// meanSignedLevel is the expected product of a row's sign and a query's odd integer level, per unit of their cosine.
	meanSignedLevel = 2.62
	// maxUnrelatedCosine is about twice the error of a sketch.
	maxUnrelatedCosine = 0.1
	// The excess of a tail is sqrt(norm² - usualNorm²), which a scan approximates by excessSlope*(norm - usualNorm).
	excessSlope = 2
	// An unrelated tail rarely has a cosine of significantErrorCount errors of a sketch.
	significantErrorCount = 3.5
	// The estimate for a tail of more than maxShrunkTailRatio times the usual limit is never shrunk.
	maxShrunkTailRatio = 3
	// The margin of a shrunk cosine grows by up to maxBiasDeviationCount deviations of the part that shrinkage removes, while the usual share of
	// the squared norm of a query's tail falls from maxBiasedUsualShare to minBiasedUsualShare. That of a text among images is higher.
	minBiasedUsualShare, maxBiasedUsualShare, maxBiasDeviationCount = 0.05, 0.1, 0.75
	// Hardly any row like those of the training has a tail of minDriftedTailRatio times their usual limit.
	minDriftedTailRatio = 1.2
)

// encodeSketch takes the row's split vector, whose scratch it overwrites.
func (c *Codebook) encodeSketch(sketch []byte, v *splitVector) {
	count := 8 * len(sketch)
	c.kernel.encodeLevels(sketch, v.scratch[:count], v.working[:count], float32(1/getDeviation(v.tailSquaredNorm, len(v.working))))
	putTailNorm(sketch, math.Sqrt(v.tailSquaredNorm))
}

// tailBound maps the norm of a row's tail to the most by which the tail is assumed to lower the row's score:
// norm*weight + max(0, norm - usualNorm)*excessWeight.
type tailBound struct{ weight, usualNorm, excessWeight float32 }

func (b *tailBound) computeBound(norm float32) float32 {
	excess := norm - b.usualNorm
	if excess < 0 {
		excess = 0
	}
	return float32(norm*b.weight) + float32(excess*b.excessWeight)
}

// tailEstimator accounts for the dot product of a query's tail with that of a row. A scan knows only the norms of the
// two, and assumes the bound. The row's sketch then estimates by how much the product is lower.
type tailEstimator struct {
	bound tailBound
	// parallelWeight times the norm of a row's tail is by how much parallel tails lower the score.
	parallelWeight float64
	levels         sketchLevels
	// cosineUnit is the cosine for which one level of agreement with a sketch stands.
	cosineUnit, maxAgreement float64
	// A sketch's cosine below significantCosine is multiplied by shrinkage, and gains shrunkMargin. Any other gains cosineMargin.
	significantCosine, shrinkage, shrunkMargin, cosineMargin float64
}

// sketchLevels is the first components of a query's tail, quantized from 0 to maxSketchLevel, in two forms.
type sketchLevels struct {
	// planes holds the bit planes, each as long as a sketch.
	planes []uint64
	// differences[i][bit][j] is the difference of level 64*i+j from the extreme level for which a sketch's bit stands.
	// It is 0 for the first normBitCount.
	differences [][2][64]byte
}

func (c *Codebook) newTailEstimator() tailEstimator {
	wordCount, signCount := c.sketchSize/8, float64(8*c.sketchSize-normBitCount)
	return tailEstimator{
		levels:     sketchLevels{make([]uint64, sketchPlaneCount*wordCount), make([][2][64]byte, wordCount)},
		cosineUnit: 1 / (meanSignedLevel * signCount), maxAgreement: maxSketchLevel * signCount,
	}
}

// setQuery overwrites the scratch of v.
//
// The part of a tail that exceeds those of the training rows holds a subject which the basis lacks. It counts as
// parallel to the excess of a row, so that a search reads the sketches of drifted rows, and as unrelated to other rows.
func (t *tailEstimator) setQuery(book *Codebook, v *splitVector, errorMargin, codeError float64) {
	scale := 1.0
	if book.getQueryObjective() == distanceObjective {
		scale = 2
	}
	usualSquaredNorm := min(v.tailSquaredNorm, float64(float64(book.MaxShare)*(v.tailSquaredNorm+book.computeDot(v.head, v.head))))
	usualNorm, excessNorm := math.Sqrt(usualSquaredNorm), math.Sqrt(v.tailSquaredNorm-usualSquaredNorm)
	t.parallelWeight = scale * math.Sqrt(v.tailSquaredNorm)
	t.bound = tailBound{
		weight:       float32(scale * getAssumptionScale(errorMargin) * (float64(float64(book.MaxCosine)*usualNorm) + float64(maxUnrelatedCosine*excessNorm))),
		usualNorm:    book.MaxNorm,
		excessWeight: float32(scale * excessSlope * (1 - float64(book.MaxCosine)) * excessNorm),
	}

	count := 8 * book.sketchSize
	t.shrinkage, t.shrunkMargin, t.cosineMargin = 1, 0, 0
	if errorMargin > 0 {
		t.setErrorModel(book, usualSquaredNorm, max(v.tailSquaredNorm, minWorkingNorm), errorMargin, codeError)
	}
	step := sketchLevelStep * getDeviation(v.tailSquaredNorm, len(v.working))
	book.kernel.encodeLevels(cast.Slice[byte](t.levels.planes), v.scratch[:count], v.working[:count], float32(1/step))
	for index := normBitCount; index < count; index++ {
		level, differences := byte(int32(v.scratch[index])+maxSketchLevel)/2, &t.levels.differences[index/64]
		differences[0][index%64], differences[1][index%64] = level, maxSketchLevel-level
	}
}

// setErrorModel takes the squared norm of the query's tail without and with its excess.
//
// The sketch's error grows with the whole tail of the query, but its dot product with an unrelated row stays small. The estimate of
// such a query is therefore shrunk towards 0, by up to the ratio of the variances (journal/rescoring-by-bounds.md).
//
// The scan subtracts errorMargin errors of a row's code, which are about codeError each. The two errors are independent, so the sketch
// adds only what errorMargin errors of their sum exceed that by.
func (t *tailEstimator) setErrorModel(book *Codebook, usualSquaredNorm, squaredNorm, errorMargin, codeError float64) {
	sketchVariance := math.Pi/2/float64(8*book.sketchSize-normBitCount) - 1/float64(len(book.center))
	unrelatedVariance := 1 / float64(len(book.center)-book.componentCount)
	t.shrinkage = max(usualSquaredNorm/squaredNorm, unrelatedVariance/(unrelatedVariance+sketchVariance))
	t.significantCosine = significantErrorCount * math.Sqrt(sketchVariance)
	computeMargin := func(cosineVariance, rowNorm float64) float64 {
		cosineError := math.Sqrt(cosineVariance)
		ratio := codeError / max(t.parallelWeight*rowNorm*cosineError, minWorkingNorm)
		return errorMargin * cosineError / (math.Sqrt(1+float64(ratio*ratio)) + ratio)
	}
	t.shrunkMargin = computeMargin(float64(t.shrinkage*t.shrinkage*sketchVariance)+float64((1-t.shrinkage)*(1-t.shrinkage)*unrelatedVariance), float64(book.MaxNorm))
	// The neighbors of a query that is nearly all excess are the rows whose tails are most parallel to it, so shrinkage understates their
	// cosines more than those of other rows (journal/bugs/recall-of-filtered-new-topics.md).
	biasWeight := min(max((maxBiasedUsualShare-usualSquaredNorm/squaredNorm)/(maxBiasedUsualShare-minBiasedUsualShare), 0), 1)
	t.shrunkMargin += float64(biasWeight * maxBiasDeviationCount * (1 - t.shrinkage) * math.Sqrt(unrelatedVariance))
	// A related row shares the query's excess.
	t.cosineMargin = computeMargin(sketchVariance, max(float64(book.MaxNorm), math.Sqrt(squaredNorm)))
}

// estimateCosine compares the query's tail with that of the row with sketch.
func (t *tailEstimator) estimateCosine(k *kernel, sketch []byte) float64 {
	return float64((t.maxAgreement - float64(2*k.sumDifferences(sketch, &t.levels))) * t.cosineUnit)
}

// computeCorrection returns what to add to the score that a scan has estimated. With an error margin, it is negative for a
// tail that is more parallel than the scan assumes, such as that of a near-duplicate.
func (t *tailEstimator) computeCorrection(k *kernel, sketch []byte) float64 {
	cosine := t.estimateCosine(k, sketch)
	norm := expandBfloat16(binary.LittleEndian.Uint16(sketch))
	// The tails of two new topics can lie in one subspace, so a long tail is not assumed to be unrelated.
	if cosine < t.significantCosine && norm <= maxShrunkTailRatio*t.bound.usualNorm {
		cosine = float64(cosine*t.shrinkage) + t.shrunkMargin
	} else {
		cosine += t.cosineMargin
	}
	if correction := float64(t.bound.computeBound(norm)) - float64(t.parallelWeight*float64(norm)*cosine); correction > 0 || t.cosineMargin > 0 {
		return correction
	}
	return 0
}

// IsDrifted reports whether the row with entry in list has a far longer tail than the training rows, as those of a new topic do.
func (c *Codebook) IsDrifted(list uint32, entry []byte) bool {
	return c.sketchSize > 0 && getTailNorm(entry) > minDriftedTailRatio*float64(c.findLayer(list).MaxNorm)
}
