//go:build goexperiment.simd && amd64 && !go1.27

package vector

import (
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// addSpanAVX512 keeps eight accumulators in registers: two halves of a panel times four queries.
//
// The compiler allocates only 15 vector registers and schedules a block's multiplications before its
// additions. The bounds check in the middle of the loop ends the block, which prevents spills. Stepping
// pointers instead of indexing lets it fold the offsets into the loads; the term lines and
// querySpan.initialLanes keep the final pointers inside their allocations.
func addSpanAVX512(lines []panelLine, span *querySpan, previous, dots *panelDots) {
	low0, low1 := archsimd.BroadcastUint32x16(span.initialLanes[0]).AsInt16x32(), archsimd.BroadcastUint32x16(span.initialLanes[1]).AsInt16x32()
	low2, low3 := archsimd.BroadcastUint32x16(span.initialLanes[2]).AsInt16x32(), archsimd.BroadcastUint32x16(span.initialLanes[3]).AsInt16x32()
	high0, high1, high2, high3 := low0, low1, low2, low3
	line, codes := cast.Pointer[[2][64]uint8](&lines[0]), cast.Pointer[[quadSize]float32](&span.steps[0])
	for step := range lines {
		low, high := archsimd.LoadUint8x64(&line[0]), archsimd.LoadUint8x64(&line[1])
		query0, query1 := archsimd.BroadcastFloat32x16(codes[0]).AsInt8x64(), archsimd.BroadcastFloat32x16(codes[1]).AsInt8x64()
		low0, high0 = low0.Add(low.DotProductPairsSaturated(query0)), high0.Add(high.DotProductPairsSaturated(query0))
		low1, high1 = low1.Add(low.DotProductPairsSaturated(query1)), high1.Add(high.DotProductPairsSaturated(query1))
		_ = span.steps[step]
		query2, query3 := archsimd.BroadcastFloat32x16(codes[2]).AsInt8x64(), archsimd.BroadcastFloat32x16(codes[3]).AsInt8x64()
		low2, high2 = low2.Add(low.DotProductPairsSaturated(query2)), high2.Add(high.DotProductPairsSaturated(query2))
		low3, high3 = low3.Add(low.DotProductPairsSaturated(query3)), high3.Add(high.DotProductPairsSaturated(query3))
		line, codes = advancePointer(line), advancePointer(codes)
	}
	ones, input, output := archsimd.BroadcastInt16x32(1), cast.Pointer[[8][16]int32](previous), cast.Pointer[[8][16]int32](dots)
	widen := func(lanes archsimd.Int16x32, index int) {
		lanes.DotProductPairs(ones).Add(archsimd.LoadInt32x16(&input[index])).Store(&output[index])
	}
	widen(low0, 0)
	widen(high0, 1)
	widen(low1, 2)
	widen(high1, 3)
	widen(low2, 4)
	widen(high2, 5)
	widen(low3, 6)
	widen(high3, 7)
	archsimd.ClearAVXUpperBits()
}

func applyBoundAVX512(dots *panelDots, termLines *[termLineCount]panelLine, queries *quadTerms, masks *quadMasks, panel int) (discardedRows uint32) {
	terms, halves := cast.Pointer[[termLineCount][2][16]float32](termLines), cast.Pointer[[quadSize][2][16]int32](dots)
	lowScale, highScale := archsimd.LoadFloat32x16(&terms[scaleLine][0]), archsimd.LoadFloat32x16(&terms[scaleLine][1])
	lowSlack, highSlack := archsimd.LoadFloat32x16(&terms[slackLine][0]), archsimd.LoadFloat32x16(&terms[slackLine][1])
	lowBias, highBias := archsimd.LoadFloat32x16(&terms[biasLine][0]), archsimd.LoadFloat32x16(&terms[biasLine][1])
	boundQuery := func(index int) {
		query := &queries[index]
		scale, weight, cutoff := archsimd.BroadcastFloat32x16(query.scale), archsimd.BroadcastFloat32x16(query.weight), archsimd.BroadcastFloat32x16(query.cutoff)
		low := archsimd.LoadInt32x16(&halves[index][0]).ConvertToFloat32().Mul(lowScale).MulAdd(scale, lowSlack.MulAdd(weight, lowBias))
		high := archsimd.LoadInt32x16(&halves[index][1]).ConvertToFloat32().Mul(highScale).MulAdd(scale, highSlack.MulAdd(weight, highBias))
		discardedRows |= masks[index].retainRows(panel, uint32(low.GreaterEqual(cutoff).ToBits())|uint32(high.GreaterEqual(cutoff).ToBits())<<16)
	}
	boundQuery(0)
	boundQuery(1)
	boundQuery(2)
	boundQuery(3)
	archsimd.ClearAVXUpperBits()
	return discardedRows
}
