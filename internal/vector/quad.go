package vector

import "slices"

// quadSize is the number of queries that a kernel bounds in one pass over a panel.
const quadSize = 4

// panelDots holds the dot products of the codes of a quad and of a panel.
type panelDots [quadSize][PanelRowCount]int32

// quadTerms holds each query's terms of the bound.
type quadTerms [quadSize]struct{ scale, weight, cutoff float32 }

// queryQuad holds the quantized form of up to quadSize queries.
type queryQuad struct {
	spans []querySpan
	terms quadTerms
}

// querySpan holds one span of a quad's codes, in the layouts of the SIMD and portable kernels.
type querySpan struct {
	steps [spanSteps][quadSize][stepSize]int8
	// initialLanes holds, for each query, the two int16 values that cancel the rows' codeOffset.
	initialLanes [quadSize]uint32
	packedLanes  [2]packedLane
}

// packedLane holds one lane of a querySpan. Each uint64 is the sum over the queries q of a value times 2^(16q).
type packedLane struct {
	codes      [2][spanSteps]uint64
	initialSum uint64
}

func (s *querySpan) setCode(query, step, component int, code int8) {
	s.steps[step][query][component] = code
	castPointer[[2]int16](&s.initialLanes[query])[component/2] -= codeOffset * int16(code)
	lane, packed := &s.packedLanes[component/2], uint64(code)<<(16*query)
	lane.codes[component%2][step] += packed
	lane.initialSum -= codeOffset * packed
}

func (s Space) newQueryQuad(collectors []collector) queryQuad {
	codes := make([]uint32, getStepCount(s.Dimension))
	emptySpan := querySpan{packedLanes: [2]packedLane{{initialSum: packedLaneBias}, {initialSum: packedLaneBias}}}
	quad := queryQuad{spans: slices.Repeat([]querySpan{emptySpan}, (len(codes)+spanSteps-1)/spanSteps)}
	var padded []float32
	for query := range collectors {
		quantized := quantize(collectors[query].Vector, codes, 1, &padded)
		quad.terms[query].scale, quad.terms[query].weight = s.computeQueryTerms(quantized, collectors[query].squaredNorm)
		for index, code := range castSlice[int8](codes) {
			quad.spans[index/spanSize].setCode(query, index%spanSize/stepSize, index%stepSize, code-codeOffset)
		}
	}
	return quad
}
