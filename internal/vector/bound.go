package vector

import "math"

// The first pass keeps a row x for a query q if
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
//
// The prefix bound applies the same test after half of the components. With sq and sx the norms of
// the remaining components, those add at most sq*sx to the score, and for any b > 0
//
//	sq*sx + slack*weight <= hypot(sx, slack*b) * hypot(sq, weight/b) = prefixSlack * prefixWeight.

const (
	// weightMargin covers the relative rounding errors of the norms, which are below 0.1%.
	weightMargin = 1.01
	// underflowMargin covers the absolute errors of 4,096 products that underflow.
	underflowMargin = 1e-37
	// prefixBalance is b. It makes slack*b and weight/b about equal for unit vectors, where the inequality is tight.
	prefixBalance = 14
)

// getRoundingMargin is over twice the relative error of a float32 sum of Dimension products plus the kernel's few operations.
func (s Space) getRoundingMargin() float64 { return float64(s.Dimension+32) * 0x1p-23 }

func getPrefixStepCount(dimension int) int { return getStepCount(dimension) / 2 }

// computePrefixTerm returns the hypotenuse of term and the norm of the components after the prefix.
func computePrefixTerm(vector []float32, term float64) float64 {
	suffix := vector[min(len(vector), stepSize*getPrefixStepCount(len(vector))):]
	return math.Sqrt(computeWideSquaredNorm(suffix) + term*term)
}

func (s Space) computeRowTerms(row []float32, quantized quantization) (terms [termLineCount]float32) {
	norm := computeSqrt(quantized.squaredNorm)
	terms[scaleLine], terms[slackLine] = quantized.scale, max(quantized.errorNorm, typicalError*norm)
	terms[prefixSlackLine] = float32(computePrefixTerm(row, float64(terms[slackLine])*prefixBalance))
	switch s.Metric {
	case L2:
		terms[biasLine] = -quantized.squaredNorm * float32((1-s.getRoundingMargin())/2)
	case Cosine:
		for line := range terms {
			terms[line] /= norm
		}
	}
	return terms
}

func (s Space) computeQueryTerms(query []float32, quantized quantization) (scale, weight, prefixWeight float32) {
	norm, divisor := math.Sqrt(computeWideSquaredNorm(query)), 1.0
	if s.Metric == Cosine {
		divisor = norm
	}
	wideWeight := weightMargin * (norm*(1+s.getRoundingMargin()/typicalError) + float64(quantized.errorNorm)*(1+1/typicalError))
	widePrefixWeight := weightMargin * computePrefixTerm(query, wideWeight/prefixBalance)
	return float32(float64(quantized.scale) / divisor), float32(wideWeight / divisor), float32(widePrefixWeight / divisor)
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
