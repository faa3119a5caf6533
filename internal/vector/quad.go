package vector

// quadSize is the number of queries that a kernel bounds in one pass over a panel.
const quadSize = 4

// quadMasks holds one bit per row of a panel for each query of a quad.
type quadMasks [quadSize]uint32

func (m *quadMasks) isEmpty() bool { return m[0]|m[1]|m[2]|m[3] == 0 }

// panelDots holds the dot products of the codes of a quad and of a panel.
type panelDots [quadSize][PanelRowCount]int32

// quadTerms holds a quad's side of the full bound or of the prefix bound.
type quadTerms struct {
	scales, weights, cutoffs [quadSize]float32
	// slackLine is the term line that the weights multiply.
	slackLine int
}

// queryQuad holds the quantized form of up to quadSize queries.
type queryQuad struct {
	// spans covers all steps, and so do prefixSpans and suffixSpans together.
	spans, prefixSpans, suffixSpans []querySpan
	terms, prefixTerms              quadTerms
}

// querySpan holds a quad's codes for all or part of one span, in the layouts of the SIMD and portable kernels.
type querySpan struct {
	steps [spanSteps][quadSize][stepSize]int8
	// initialLanes holds, for each query, the two int16 values that cancel the rows' codeOffset.
	initialLanes [quadSize]uint32
	packedLanes  [2]packedLane
	// steps[0] is step startStep of the vector.
	startStep, endStep int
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
	quad := queryQuad{terms: quadTerms{slackLine: slackLine}, prefixTerms: quadTerms{slackLine: prefixSlackLine}}
	stepCount, prefixStepCount := getStepCount(s.Dimension), getPrefixStepCount(s.Dimension)
	offsetCodes := make([][]uint32, len(collectors))
	var padded []float32
	for query := range collectors {
		offsetCodes[query] = make([]uint32, stepCount)
		quantized := quantize(collectors[query].Vector, offsetCodes[query], 1, &padded)
		quad.terms.scales[query], quad.terms.weights[query], quad.prefixTerms.weights[query] = s.computeQueryTerms(collectors[query].Vector, quantized)
	}
	quad.prefixTerms.scales = quad.terms.scales
	quad.spans = buildSpans(offsetCodes, 0, stepCount)
	quad.prefixSpans, quad.suffixSpans = buildSpans(offsetCodes, 0, prefixStepCount), buildSpans(offsetCodes, prefixStepCount, stepCount)
	return quad
}

// buildSpans splits the steps [startStep, endStep) of each query's codes at the span boundaries.
func buildSpans(offsetCodes [][]uint32, startStep, endStep int) []querySpan {
	spans := make([]querySpan, (endStep-1)/spanSteps-startStep/spanSteps+1)
	for index := range spans {
		span := &spans[index]
		span.startStep, span.endStep = startStep, min(endStep, startStep-startStep%spanSteps+spanSteps)
		span.packedLanes[0].initialSum, span.packedLanes[1].initialSum = packedLaneBias, packedLaneBias
		for query, codes := range offsetCodes {
			for component, code := range castSlice[int8](codes[span.startStep:span.endStep]) {
				span.setCode(query, component/stepSize, component%stepSize, code-codeOffset)
			}
		}
		startStep = span.endStep
	}
	return spans
}
