package ivf

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// maxWorkingNorm and minWorkingNorm keep the products of two working vectors far from float32's limits.
	maxWorkingNorm = 0x1p50
	minWorkingNorm = 0x1p-50
	// stretchWeight is about the number of principal components among which embeddings spread their variance.
	stretchWeight = 10
	maxStretch    = 1 << 12
	// extraPassCount is the number of butterfly passes after the one in which every component has reached every other.
	extraPassCount = 3
	// signStride is the distance between the signs of consecutive passes.
	signStride = 16
)

// transform maps vectors to the working space, in which the training rows have a center of 0, a norm of about 1,
// and components that are close to normally distributed.
type transform struct {
	kernel *kernel
	space  vector.Space
	seed   uint64
	// center is padded with zeros. unit is the length that becomes 1.
	center []float32
	unit   float32

	// signs holds ±1/2, which makes a pass orthogonal.
	signs     []float32
	passCount int

	// Under Dot, queries share the rows' center, so a row's component along the center has a greater effect on its
	// rank than any other. Rows are stretched along axis, the center's direction, so that lists and codes resolve that
	// component, and queries are shrunk by the same factor, which preserves every dot product. Otherwise stretch is 1.
	axis    []float32
	stretch float64
	// centerNorm is the norm of center, in units. It is 0 unless the metric is Dot.
	centerNorm float64
}

func newTransform(space vector.Space, seed uint64, center []float32, unit float32) transform {
	t := transform{
		kernel: activeKernel, space: vector.Space{Dimension: space.Dimension, Metric: space.Metric}, seed: seed, center: center, unit: unit,
		passCount: (bits.Len(uint(len(center)-1))+1)/2 + extraPassCount, axis: make([]float32, len(center)), stretch: 1,
	}
	t.signs = make([]float32, len(center)+t.passCount*signStride)
	generator := rand.NewPCG(seed, 0)
	for index := range t.signs {
		t.signs[index] = float32(generator.Uint64()>>63) - 0.5
	}
	if norm := computeWideNorm(center); space.Metric == vector.Dot && norm >= minUnit {
		t.kernel.combine(t.axis, center, center, float32(1/norm), 0)
		t.rotateVector(t.axis, make([]float32, len(center)))
		t.centerNorm = norm / float64(unit)
		t.stretch = min(math.Sqrt(1+float64(stretchWeight*t.centerNorm*t.centerNorm)), maxStretch)
	}
	return t
}

// scaleAlongAxis multiplies the component of values along axis by factor.
func (t *transform) scaleAlongAxis(values []float32, factor float64) {
	if factor != 1 {
		t.kernel.combine(values, values, t.axis, 1, float32((factor-1)*t.computeDot(values, t.axis)))
	}
}

// convertCentroid turns a centroid from a row's working vector into that of a query in the same direction from the
// collection's origin. That query's norm is at most that of a typical row, for which a scorer chooses its weight.
func (t *transform) convertCentroid(centroid []float32) {
	stretched := t.computeDot(centroid, t.axis)
	position := t.centerNorm + stretched/t.stretch
	squaredNorm := float64(position*position) + max(0, t.computeDot(centroid, centroid)-float64(stretched*stretched))
	scale := math.Sqrt(t.getTypicalSquaredNorm() / max(squaredNorm, t.getTypicalSquaredNorm()))
	shift := (float64(scale*position)-t.centerNorm)/t.stretch - float64(scale*stretched)
	t.kernel.combine(centroid, centroid, t.axis, float32(scale), float32(shift))
}

// getTypicalSquaredNorm returns the squared norm, in units, of a row at a distance of one unit from the center.
func (t *transform) getTypicalSquaredNorm() float64 { return float64(t.centerNorm*t.centerNorm) + 1 }

// computeCenterDot returns the dot product of a row's working vector with that of a query at the center.
func (t *transform) computeCenterDot(values []float32) float64 {
	return float64(t.centerNorm / t.stretch * t.computeDot(values, t.axis))
}

func (t *transform) computeDot(left, right []float32) float64 {
	return float64(t.kernel.computeDot(left, right))
}

// padVector copies input to output, and fills the rest of output with zeros.
func padVector(output, input []float32) { clear(output[copy(output, input):]) }

// normalizeRow scales a padded row to a norm of 1 if the metric is Cosine.
func (k *kernel) normalizeRow(row []float32, metric vector.Metric) {
	if metric == vector.Cosine {
		k.combine(row, row, row, float32(1/math.Sqrt(float64(k.computeDot(row, row)))), 0)
	}
}

// mapRow moves a padded and normalized row to the working space, and returns the length that became 1. That is unit,
// unless the row had to be shortened to maxWorkingNorm.
func (t *transform) mapRow(row, scratch []float32) float64 {
	t.kernel.combine(row, row, t.center, 1, -1)
	unit := max(float64(t.unit), math.Sqrt(t.computeDot(row, row))*t.stretch/maxWorkingNorm)
	t.kernel.combine(row, row, row, float32(1/unit), 0)
	t.rotateVector(row, scratch)
	t.scaleAlongAxis(row, t.stretch)
	return unit
}

// rotateVector applies a pseudorandom orthogonal matrix to values.
func (t *transform) rotateVector(values, scratch []float32) {
	input, output := values, scratch
	for pass := range t.passCount {
		t.kernel.applyButterflies(output, input, t.signs[pass*signStride:][:len(values)])
		input, output = output, input
	}
	if t.passCount%2 == 1 {
		copy(values, scratch)
	}
}

// fixedPointNorm is the norm of a vector's int16 values. Their dot product with an offset fits an int32 in any dimension.
const fixedPointNorm = 32000

// roundToFixedPoint writes the int16 values of a working vector, and returns their unit and the vector's squared norm.
func (k *kernel) roundToFixedPoint(output []int16, values []float32) (unit, squaredNorm float64) {
	squaredNorm = float64(k.computeDot(values, values))
	multiplier := float32(fixedPointNorm / max(math.Sqrt(squaredNorm), minWorkingNorm))
	k.roundValues(output, values, multiplier)
	return 1 / float64(multiplier), squaredNorm
}

// getDistanceScale returns the collection's distance between normalized rows at a squared distance of 1.
func (t *transform) getDistanceScale() float64 {
	if t.space.Metric == vector.Cosine {
		return 0.5
	}
	return 1
}

// computeWideNorm sums in float64, where no square overflows or underflows.
func computeWideNorm(values []float32) float64 {
	return math.Sqrt(vector.ComputeWideSquaredNorm(values))
}
