//go:build goexperiment.simd && amd64 && !go1.27

package vector

import (
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

func detectSIMDKernels() []kernel {
	var kernels []kernel
	if archsimd.X86.AVX512() {
		kernels = append(kernels, kernel{"avx512", quantizeAVX2, addSpanAVX512, computeLoneDotsAVX2, applyBoundAVX512, computeSumsAVX2, estimateSumsAVX2, false})
	}
	if archsimd.X86.AVX2() && archsimd.X86.FMA() {
		kernels = append(kernels, kernel{"avx2", quantizeAVX2, addSpanAVX2, computeLoneDotsAVX2, applyBoundAVX2, computeSumsAVX2, estimateSumsAVX2, false})
	}
	return kernels
}

// addSpanAVX2 is addSpanAVX512 on each half of the panel in turn.
func addSpanAVX2(lines []panelLine, span *querySpan, previous, dots *panelDots) {
	input, output := cast.Pointer[[quadSize][2][2][8]int32](previous), cast.Pointer[[quadSize][2][2][8]int32](dots)
	for half := range 2 {
		low0, low1 := archsimd.BroadcastUint32x8(span.initialLanes[0]).AsInt16x16(), archsimd.BroadcastUint32x8(span.initialLanes[1]).AsInt16x16()
		low2, low3 := archsimd.BroadcastUint32x8(span.initialLanes[2]).AsInt16x16(), archsimd.BroadcastUint32x8(span.initialLanes[3]).AsInt16x16()
		high0, high1, high2, high3 := low0, low1, low2, low3
		line, codes := cast.Pointer[[4][32]uint8](&lines[0][half*PanelRowCount/2]), cast.Pointer[[quadSize]float32](&span.steps[0])
		for step := range lines {
			low, high := archsimd.LoadUint8x32(&line[0]), archsimd.LoadUint8x32(&line[1])
			query0, query1 := archsimd.BroadcastFloat32x8(codes[0]).AsInt8x32(), archsimd.BroadcastFloat32x8(codes[1]).AsInt8x32()
			low0, high0 = low0.Add(low.DotProductPairsSaturated(query0)), high0.Add(high.DotProductPairsSaturated(query0))
			low1, high1 = low1.Add(low.DotProductPairsSaturated(query1)), high1.Add(high.DotProductPairsSaturated(query1))
			_ = span.steps[step]
			query2, query3 := archsimd.BroadcastFloat32x8(codes[2]).AsInt8x32(), archsimd.BroadcastFloat32x8(codes[3]).AsInt8x32()
			low2, high2 = low2.Add(low.DotProductPairsSaturated(query2)), high2.Add(high.DotProductPairsSaturated(query2))
			low3, high3 = low3.Add(low.DotProductPairsSaturated(query3)), high3.Add(high.DotProductPairsSaturated(query3))
			line, codes = advancePointer(line), advancePointer(codes)
		}
		ones := archsimd.BroadcastInt16x16(1)
		widen := func(query int, low, high archsimd.Int16x16) {
			low.DotProductPairs(ones).Add(archsimd.LoadInt32x8(&input[query][half][0])).Store(&output[query][half][0])
			high.DotProductPairs(ones).Add(archsimd.LoadInt32x8(&input[query][half][1])).Store(&output[query][half][1])
		}
		widen(0, low0, high0)
		widen(1, low1, high1)
		widen(2, low2, high2)
		widen(3, low3, high3)
	}
	archsimd.ClearAVXUpperBits()
}

func computeLoneDotsAVX2(lines []panelLine, spans []querySpan, dots *[PanelRowCount]int32) {
	var sum0, sum1, sum2, sum3 archsimd.Int32x8
	ones, line := archsimd.BroadcastInt16x16(1), cast.Pointer[[4][32]uint8](&lines[0])
	for index := range spans {
		span := &spans[index]
		lanes0 := archsimd.BroadcastUint32x8(span.initialLanes[0]).AsInt16x16()
		lanes1, lanes2, lanes3 := lanes0, lanes0, lanes0
		codes := cast.Pointer[[quadSize]float32](&span.steps[0])
		for range min(spanSteps, len(lines)-index*spanSteps) {
			query := archsimd.BroadcastFloat32x8(codes[0]).AsInt8x32()
			lanes0 = lanes0.Add(archsimd.LoadUint8x32(&line[0]).DotProductPairsSaturated(query))
			lanes1 = lanes1.Add(archsimd.LoadUint8x32(&line[1]).DotProductPairsSaturated(query))
			lanes2 = lanes2.Add(archsimd.LoadUint8x32(&line[2]).DotProductPairsSaturated(query))
			lanes3 = lanes3.Add(archsimd.LoadUint8x32(&line[3]).DotProductPairsSaturated(query))
			line, codes = advancePointer(line), advancePointer(codes)
		}
		sum0, sum1 = sum0.Add(lanes0.DotProductPairs(ones)), sum1.Add(lanes1.DotProductPairs(ones))
		sum2, sum3 = sum2.Add(lanes2.DotProductPairs(ones)), sum3.Add(lanes3.DotProductPairs(ones))
	}
	output := cast.Pointer[[4][8]int32](dots)
	sum0.Store(&output[0])
	sum1.Store(&output[1])
	sum2.Store(&output[2])
	sum3.Store(&output[3])
	archsimd.ClearAVXUpperBits()
}

func applyBoundAVX2(dots *panelDots, termLines *[termLineCount]panelLine, queries *quadTerms, masks *quadMasks, panel int) (discardedRows uint32) {
	terms, quarters := cast.Pointer[[termLineCount][4][8]float32](termLines), cast.Pointer[[quadSize][4][8]int32](dots)
	for index := range quadSize {
		query, queryDots := &queries[index], &quarters[index]
		scale, weight, cutoff := archsimd.BroadcastFloat32x8(query.scale), archsimd.BroadcastFloat32x8(query.weight), archsimd.BroadcastFloat32x8(query.cutoff)
		boundQuarter := func(quarter int) uint32 {
			margin := archsimd.LoadFloat32x8(&terms[slackLine][quarter]).MulAdd(weight, archsimd.LoadFloat32x8(&terms[biasLine][quarter]))
			score := archsimd.LoadInt32x8(&queryDots[quarter]).ConvertToFloat32().Mul(archsimd.LoadFloat32x8(&terms[scaleLine][quarter]))
			return uint32(score.MulAdd(scale, margin).GreaterEqual(cutoff).ToBits()) << (8 * quarter)
		}
		discardedRows |= masks[index].retainRows(panel, boundQuarter(0)|boundQuarter(1)|boundQuarter(2)|boundQuarter(3))
	}
	archsimd.ClearAVXUpperBits()
	return discardedRows
}

// lowByteIndexes gathers the low byte of each of four words into the first word, in both register halves.
var lowByteIndexes = [32]int8{0, 4, 8, 12, 16: 0, 4, 8, 12}

func packLowBytes(words archsimd.Int32x8) (first, second uint32) {
	packed := words.AsUint8x32().PermuteOrZeroGrouped(archsimd.LoadInt8x32(&lowByteIndexes)).AsUint32x8()
	return packed.GetLo().GetElem(0), packed.GetHi().GetElem(0)
}

// quantizeAVX2 is quantizePortable, two steps at a time.
func quantizeAVX2(vector []float32, codes []uint32, stride int) quantization {
	stepPairs := cast.Slice[[2 * stepSize]float32](vector)
	var maxSquare, squaredNorm, squaredError archsimd.Float32x8
	var maxLane archsimd.Float32x4
	for start := 0; start < len(stepPairs); start += spanSteps / 2 {
		var sum archsimd.Float32x8
		span := stepPairs[start:min(start+spanSteps/2, len(stepPairs))]
		for index := range span {
			values := archsimd.LoadFloat32x8(&span[index])
			square := values.Mul(values)
			maxSquare, sum = maxSquare.Max(square), sum.Add(square)
		}
		components := sum.GetLo().Add(sum.GetHi())
		maxLane, squaredNorm = maxLane.Max(components.AddPairs(components)), squaredNorm.Add(sum)
	}
	var reduced [3][4]float32
	maxSquare.GetLo().Max(maxSquare.GetHi()).Store(&reduced[0])
	maxLane.Store(&reduced[1])
	sumLanes(squaredNorm).Store(&reduced[2])
	archsimd.ClearAVXUpperBits()
	scale := chooseScale(max(reduced[0][0], reduced[0][1], reduced[0][2], reduced[0][3]), max(reduced[1][0], reduced[1][1]))

	inverseScale, bias := archsimd.BroadcastFloat32x8(1/scale), archsimd.BroadcastFloat32x8(roundingBias)
	for index := range stepPairs {
		values := archsimd.LoadFloat32x8(&stepPairs[index]).Mul(inverseScale)
		biased := values.Add(bias)
		roundingError := values.Sub(biased.Sub(bias))
		squaredError = squaredError.Add(roundingError.Mul(roundingError))
		codes[2*index*stride], codes[(2*index+1)*stride] = packLowBytes(biased.AsInt32x8())
	}
	sumLanes(squaredError).Store(&reduced[0])
	archsimd.ClearAVXUpperBits()
	return quantization{scale, reduced[2][0], computeErrorNorm(scale, reduced[0][0])}
}

// sumLanes returns the sum of all lanes in every lane.
func sumLanes(values archsimd.Float32x8) archsimd.Float32x4 {
	sum := values.GetLo().Add(values.GetHi())
	sum = sum.AddPairs(sum)
	return sum.AddPairs(sum)
}
