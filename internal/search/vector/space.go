// Package vector computes distances and exact nearest neighbors.
package vector

import (
	"fmt"
	"math"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// Metric selects a distance function. The values equal those of metapb.Metric.
type Metric int32

const (
	// L2 is the squared Euclidean distance.
	L2 Metric = 1 + iota
	// Cosine is 1 minus the cosine of the angle.
	Cosine
	// Dot is the negated dot product.
	Dot
)

const (
	// maxSquaredNorm keeps every distance finite: a squared Euclidean distance is at most 4 times the
	// larger squared norm, and the remaining factor of 2 absorbs rounding.
	maxSquaredNorm = math.MaxFloat32 / 8
	// minCosineSquaredNorm keeps a float32 squared norm far from underflow, where it loses precision.
	minCosineSquaredNorm = 1e-30
)

// Space is the dimension and metric of a collection.
type Space struct {
	Dimension int
	Metric    Metric
	// Centers is optional. Searches are fastest if they share one with all blocks of the collection.
	Centers *CenterTracker
	// OmitsCodes is set for blocks that store no codes or sketches. Searches of them are as exact, but slower. It has
	// no effect on a search, which may mix both kinds of block.
	OmitsCodes bool
}

// Validate returns an error unless vector has a finite distance to every other valid vector.
func (s Space) Validate(vector []float32) error {
	if len(vector) != s.Dimension {
		return fmt.Errorf("dimension is %d, expected %d", len(vector), s.Dimension)
	}
	squaredNorm := ComputeWideSquaredNorm(vector)
	if squaredNorm <= maxSquaredNorm {
		if s.Metric == Cosine && squaredNorm < minCosineSquaredNorm {
			return fmt.Errorf("norm is %g; the cosine metric requires a nonzero vector with a norm of at least %g",
				math.Sqrt(squaredNorm), math.Sqrt(minCosineSquaredNorm))
		}
		return nil
	}
	for index, value := range vector {
		if math.IsNaN(float64(value)) || math.IsInf(float64(value), 0) {
			return fmt.Errorf("component %d is %v, expected a finite float32", index, value)
		}
	}
	return fmt.Errorf("norm is %.4g, which overflows float32 distances; the maximum is %.4g", math.Sqrt(squaredNorm), math.Sqrt(maxSquaredNorm))
}

// ComputeWideSquaredNorm sums in float64, which cannot overflow on finite input.
func ComputeWideSquaredNorm(vector []float32) float64 {
	var sum0, sum1, sum2, sum3 float64
	for ; len(vector) >= 4; vector = vector[4:] {
		sum0 += float64(vector[0]) * float64(vector[0])
		sum1 += float64(vector[1]) * float64(vector[1])
		sum2 += float64(vector[2]) * float64(vector[2])
		sum3 += float64(vector[3]) * float64(vector[3])
	}
	for _, value := range vector {
		sum0 += float64(value) * float64(value)
	}
	return sum0 + sum1 + sum2 + sum3
}

// AsBytes reinterprets values as little-endian bytes without copying.
func AsBytes(values []float32) []byte { return cast.Slice[byte](values) }

// AsFloats reinterprets little-endian bytes at any alignment without copying.
func AsFloats(data []byte) []float32 { return cast.Slice[float32](data) }
