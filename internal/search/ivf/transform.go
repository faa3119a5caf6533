package ivf

import (
	"math"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// maxWorkingNorm and minWorkingNorm keep the products of two working vectors far from float32's limits.
	maxWorkingNorm = 0x1p50
	minWorkingNorm = 0x1p-50
	// stretchWeight is about the number of principal components among which embeddings spread their variance.
	stretchWeight = 10
	maxStretch    = 1 << 12
)

// transform maps vectors to the working space, in which the training rows have a center of 0, a norm of about 1,
// and components that are close to normally distributed.
type transform struct {
	kernel *kernel
	space  vector.Space
	seed   uint64
	// center is padded with zeros. unit is the length that becomes 1.
	center   []float32
	unit     float32
	rotation rotation
	axis     centerAxis
}

func newTransform(space vector.Space, seed uint64, center []float32, unit float32) transform {
	t := transform{
		kernel: activeKernel, space: vector.Space{Dimension: space.Dimension, Metric: space.Metric}, seed: seed, center: center, unit: unit,
		rotation: newRotation(len(center), seed), axis: centerAxis{kernel: activeKernel, direction: make([]float32, len(center)), stretch: 1},
	}
	if norm := computeWideNorm(center); space.Metric == vector.Dot && norm >= minUnit {
		t.kernel.combine(t.axis.direction, center, center, float32(1/norm), 0)
		t.rotation.rotateVector(t.kernel, t.axis.direction, make([]float32, len(center)))
		t.axis.centerNorm = norm / float64(unit)
		t.axis.stretch = min(math.Sqrt(1+float64(stretchWeight*t.axis.centerNorm*t.axis.centerNorm)), maxStretch)
	}
	return t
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
	unit := max(float64(t.unit), math.Sqrt(t.computeDot(row, row))*t.axis.stretch/maxWorkingNorm)
	t.kernel.combine(row, row, row, float32(1/unit), 0)
	t.rotation.rotateVector(t.kernel, row, scratch)
	t.axis.scaleComponent(row, t.axis.stretch)
	return unit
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
