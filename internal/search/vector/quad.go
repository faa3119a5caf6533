package vector

import "github.com/gunnarsen-visual/veclog/internal/base/cast"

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

// querySpan holds one span of a quad's codes.
type querySpan struct {
	steps [spanSteps][quadSize][stepSize]int8
	// initialLanes holds, for each query, the two int16 values that cancel the rows' codeOffset.
	initialLanes [quadSize]uint32
	// packedLanes is derived from steps, and set only for a kernel with readsPackedLanes.
	packedLanes [2]packedLane
}

// packedLane holds one lane of a querySpan. Each uint64 is the sum over the queries q of a value times 2^(16q).
type packedLane struct {
	codes      [2][spanSteps]uint64
	initialSum uint64
}

func (s Space) newQueryQuad(collectors []collector) queryQuad {
	codes := make([]uint32, getStepCount(s.Dimension))
	quad := queryQuad{spans: make([]querySpan, (len(codes)+spanSteps-1)/spanSteps)}
	var padded []float32
	for query := range collectors {
		quantized := quantize(collectors[query].Vector, codes, 1, &padded)
		quad.terms[query].scale, quad.terms[query].weight = s.computeQueryTerms(quantized, collectors[query].squaredNorm)
		for index, offsetCode := range cast.Slice[int8](codes) {
			span, component, code := &quad.spans[index/spanSize], index%stepSize, offsetCode-codeOffset
			span.steps[index%spanSize/stepSize][query][component] = code
			cast.Pointer[[2]int16](&span.initialLanes[query])[component/2] -= codeOffset * int16(code)
		}
	}
	quad.packLanes()
	return quad
}

// copyQuery replaces the query at index with that at sourceIndex of source. A call of packLanes must follow.
func (q *queryQuad) copyQuery(index int, source *queryQuad, sourceIndex int) {
	q.terms[index] = source.terms[sourceIndex]
	for span := range q.spans {
		output, input := &q.spans[span], &source.spans[span]
		output.initialLanes[index] = input.initialLanes[sourceIndex]
		for step := range output.steps {
			output.steps[step][index] = input.steps[step][sourceIndex]
		}
	}
}

func (q *queryQuad) packLanes() {
	if !activeKernel.readsPackedLanes {
		return
	}
	for index := range q.spans {
		span := &q.spans[index]
		span.packedLanes[0].initialSum, span.packedLanes[1].initialSum = packedLaneBias, packedLaneBias
		for step, codes := range &span.steps {
			for component := range stepSize {
				packed := uint64(codes[0][component]) + uint64(codes[1][component])<<16 + uint64(codes[2][component])<<32 + uint64(codes[3][component])<<48
				lane := &span.packedLanes[component/2]
				lane.codes[component%2][step] = packed
				lane.initialSum -= codeOffset * packed
			}
		}
	}
}
