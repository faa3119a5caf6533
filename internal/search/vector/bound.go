package vector

import "math"

// The pass over the codes keeps a row x for a query q if
//
//	dot(codes of q, codes of x) * row.scale * query.scale + row.slack * query.weight + row.bias >= query.cutoff
//
// Write q = q' + eq and x = x' + ex, where q' and x' are the quantized vectors. Then
//
//	q·x = q'·x' + q·ex + eq·x' <= q'·x' + |q||ex| + |eq|(|x| + |ex|).
//
// With slack = max(|ex|, typicalError*|x|), the error terms are at most slack*weight, so the left
// side is an upper bound on the row's score: q·x for Dot, the same for normalized vectors for Cosine,
// and q·x - |x|²/2 for L2. The cutoff is a lower bound on the score of any row whose float32 distance
// is within the threshold. No such row is ever discarded.

const (
	// weightMargin covers the relative rounding errors of the norms, which are below 0.1%.
	weightMargin = 1.01
	// underflowMargin covers the absolute errors of 4,096 products that underflow.
	underflowMargin = 1e-37
)

// getRoundingMargin is over twice the relative error of a float32 sum of Dimension products plus the kernel's few operations.
func (s Space) getRoundingMargin() float64 { return float64(s.Dimension+32) * 0x1p-23 }

func (s Space) computeRowTerms(row quantization) (scale, slack, bias float32) {
	norm := computeSqrt(row.squaredNorm)
	scale, slack = row.scale, max(row.errorNorm, typicalError*norm)
	switch s.Metric {
	case L2:
		return scale, slack, -row.squaredNorm * float32((1-s.getRoundingMargin())/2)
	case Cosine:
		return scale / norm, slack / norm, 0
	default:
		return scale, slack, 0
	}
}

func (s Space) computeQueryTerms(query quantization, squaredNorm float64) (scale, weight float32) {
	norm := math.Sqrt(squaredNorm)
	wideWeight := weightMargin * (norm*(1+s.getRoundingMargin()/typicalError) + float64(query.errorNorm)*(1+1/typicalError))
	if s.Metric == Cosine {
		return float32(float64(query.scale) / norm), float32(wideWeight / norm)
	}
	return query.scale, float32(wideWeight)
}

func (s Space) computeCutoff(querySquaredNorm float64, threshold float32) float32 {
	margin, cutoff := s.getRoundingMargin(), -float64(threshold)
	switch s.Metric {
	case L2:
		cutoff = (querySquaredNorm*(1-margin) + cutoff*(1+margin)) / 2
	case Cosine:
		cutoff += 1 - 2*margin
	}
	return math.Nextafter32(float32(cutoff-underflowMargin), float32(math.Inf(-1)))
}

// computeDistance converts the results of kernel.computeSums. Under Cosine, equal vectors have three equal sums, whose
// product and square root are exact in float64, so their distance is exactly 0.
func (s Space) computeDistance(querySquaredNorm, sum, rowSquaredNorm float32) float32 {
	switch s.Metric {
	case L2:
		return sum
	case Cosine:
		return float32(max(0, 1-float64(sum)/math.Sqrt(float64(querySquaredNorm)*float64(rowSquaredNorm))))
	default:
		return 0 - sum
	}
}

// boundTermMagnitudes returns an upper bound on the sum of the magnitudes of a distance's terms. Two orders of
// summation differ by at most that times the rounding margin. minCodeScale covers norms that underflow.
func (s Space) boundTermMagnitudes(queryNorm, sum, rowSquaredNorm float32) float32 {
	switch s.Metric {
	case L2:
		return sum
	case Cosine:
		return 2
	default:
		return weightMargin * (queryNorm + minCodeScale) * (computeSqrt(rowSquaredNorm) + minCodeScale)
	}
}
