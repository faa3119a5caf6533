// Package vector computes distances and exact nearest neighbors.
package vector

import (
	"fmt"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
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
	// A vector whose largest magnitude is within these bounds is valid for every dimension, metric and type.
	minOrdinaryMagnitude, maxOrdinaryMagnitude = 1e-4, 6e4
)

// Space is the dimension, metric and vector type of a collection.
type Space struct {
	Dimension int
	Metric    Metric
	// Type is that of the stored rows. Distances are computed from their exact float32 values.
	Type vectortype.Type
	// Centers is optional. Searches are fastest if they share one with all blocks of the collection.
	Centers *CenterTracker
	// OmitsCodes is set for blocks that store no codes or sketches. Searches of them are as exact, but slower. It has
	// no effect on a search, which may mix both kinds of block.
	OmitsCodes bool
}

// GetVectorSize returns the size in bytes of a stored vector.
func (s Space) GetVectorSize() int { return s.Type.GetSize(s.Dimension) }

// RoundQuery validates query, and returns it rounded to the vector type. It does not modify query.
func (s Space) RoundQuery(query []float32) ([]float32, error) {
	if err := s.Validate(query); err != nil || s.Type == vectortype.Float32 {
		return query, err
	}
	query = slices.Clone(query)
	s.Type.Round(query)
	return query, nil
}

// Validate returns an error unless vector, once rounded to the vector type, has a finite distance to every other valid vector.
func (s Space) Validate(vector []float32) error {
	if len(vector) != s.Dimension {
		return fmt.Errorf("dimension is %d, expected %d", len(vector), s.Dimension)
	}
	largest := vectortype.FindMaxMagnitude(vector)
	if isOrdinaryMagnitude(largest) {
		return nil
	}
	squaredNorm := s.computeRoundedSquaredNorm(vector)
	if squaredNorm <= maxSquaredNorm {
		if s.Metric == Cosine && squaredNorm < minCosineSquaredNorm {
			if squaredNorm == 0 && largest > 0 {
				index := slices.IndexFunc(vector, func(value float32) bool { return max(value, -value) == largest })
				return fmt.Errorf("the largest component, %d, is %v, which rounds to 0 as %v; the cosine metric requires a nonzero vector", index, vector[index], s.Type)
			}
			return fmt.Errorf("norm is %g; the cosine metric requires a nonzero vector with a norm of at least %g",
				math.Sqrt(squaredNorm), math.Sqrt(minCosineSquaredNorm))
		}
		return nil
	}
	for index, value := range vector {
		if math.IsNaN(float64(value)) || math.IsInf(float64(value), 0) {
			return fmt.Errorf("component %d is %v, expected a finite %v", index, value, s.Type)
		}
		if math.IsInf(float64(s.Type.RoundValue(value)), 0) {
			return fmt.Errorf("component %d is %v, which overflows %v; the largest magnitude is %v", index, value, s.Type, s.Type.GetMaxValue())
		}
	}
	return fmt.Errorf("norm is %.4g, which overflows float32 distances; the maximum is %.4g", math.Sqrt(squaredNorm), math.Sqrt(maxSquaredNorm))
}

func isOrdinaryMagnitude(largest float32) bool {
	return largest >= minOrdinaryMagnitude && largest <= maxOrdinaryMagnitude
}

// IsOrdinaryHalfVector reports whether the space has a 16-bit type, and its stored vector in data passes Validate by its magnitude alone.
func (s Space) IsOrdinaryHalfVector(data []byte) bool {
	return s.Type.GetComponentSize() == 2 && len(data) == s.GetVectorSize() && isOrdinaryMagnitude(s.Type.FindMaxHalfMagnitude(data))
}

func (s Space) computeRoundedSquaredNorm(vector []float32) (squaredNorm float64) {
	if s.Type == vectortype.Float32 {
		return ComputeWideSquaredNorm(vector)
	}
	var buffer [256]float32
	scale := s.Type.ComputeScale(vector)
	for chunk := range slices.Chunk(vector, len(buffer)) {
		rounded := buffer[:copy(buffer[:], chunk)]
		s.Type.RoundComponents(rounded, scale)
		squaredNorm += ComputeWideSquaredNorm(rounded)
	}
	return squaredNorm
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
