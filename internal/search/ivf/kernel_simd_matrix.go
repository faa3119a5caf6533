//go:build goexperiment.simd && amd64 && !go1.27

package ivf

import (
	"math"
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

// maxSpanPairCount is the number of pairs of spans in the longest vector.
const maxSpanPairCount = (limits.MaxDimension + laneCount - 1) / laneCount

func roundToBytesAVX2(output [][4]int8, values []float32, multiplier float32) {
	outputs := cast.Slice[[32]int8](output)
	inputs := cast.Slice[[4]octet](values)[:len(outputs)]
	multipliers, middles := archsimd.BroadcastFloat32x8(multiplier), archsimd.BroadcastFloat32x8(byteVectorLimit+0.5)
	maxLevels, zeros, offsets := archsimd.BroadcastInt32x8(2*byteVectorLimit-1), archsimd.Int32x8{}, archsimd.BroadcastInt8x32(byteVectorLimit)
	for index := range outputs {
		packed := zeros
		for member := 3; member >= 0; member-- {
			packed = packed.ShiftAllLeft(8).Or(archsimd.LoadFloat32x8(&inputs[index][member]).Mul(multipliers).Add(middles).ConvertToInt32().Min(maxLevels).Max(zeros))
		}
		packed.AsInt8x32().Sub(offsets).Store(&outputs[index])
	}
	archsimd.ClearAVXUpperBits()
}

// spanSums describes the spans of a byte vector.
type spanSums struct {
	// offsetProducts holds -matrixOffset times the sum of each span, modulo 2^16, with two spans in each element.
	offsetProducts [maxSpanPairCount]uint32
	// offsetProduct is that of the whole vector.
	offsetProduct int32
	// fitsInt16 is set if the product of every span with one of the matrix does.
	fitsInt16 bool
}

// addSpanLanes adds the lanes of a register that belong to the same span.
func addSpanLanes(lanes archsimd.Int16x16) archsimd.Int16x16 {
	lanes = lanes.Add(lanes.Select128FromPair(1, 0, lanes))
	lanes = lanes.Add(lanes.AsInt32x8().PermuteScalarsGrouped(2, 3, 0, 1).AsInt16x16())
	return lanes.Add(lanes.AsInt32x8().PermuteScalarsGrouped(1, 0, 3, 2).AsInt16x16())
}

func (s *spanSums) measureVector(matrix *byteMatrix, values [][4]int8) {
	// The squared norms are rounded up to multiples of normUnit, so that they fit an int16.
	const normShift, normUnit = 2, 1 << 2
	ones, roundings := archsimd.BroadcastUint8x32(1), archsimd.BroadcastInt16x16(normUnit-1)
	offsets, normFactors := archsimd.BroadcastInt16x16(-matrixOffset), archsimd.BroadcastInt16x16(1<<(16-normShift))
	var maxNorms archsimd.Int16x16
	var totals archsimd.Int32x8
	pairs := cast.Slice[[32]int8](values)
	for index := range pairs {
		pair := archsimd.LoadInt8x32(&pairs[index])
		sums, magnitudes := ones.DotProductPairsSaturated(pair), pair.Abs()
		totals = totals.Add(sums.DotProductPairs(offsets))
		s.offsetProducts[index] = addSpanLanes(sums).Mul(offsets).AsUint32x8().GetLo().GetElem(0)
		maxNorms = maxNorms.Max(addSpanLanes(magnitudes.AsUint8x32().DotProductPairsSaturated(magnitudes).Add(roundings).MulHigh(normFactors)))
	}
	norms := maxNorms.GetLo()
	s.offsetProduct = addIntegerLanes(totals)
	// This is the Cauchy-Schwarz inequality.
	s.fitsInt16 = normUnit*int(max(norms.GetElem(0), norms.GetElem(1)))*matrix.maxSpanSquaredNorm <= math.MaxInt16*math.MaxInt16
	archsimd.ClearAVXUpperBits()
}

func multiplyTile(tile *[32]uint8, factors archsimd.Int8x32) archsimd.Int16x16 {
	return archsimd.LoadUint8x32(tile).DotProductPairsSaturated(factors)
}

// addMatrixProductAVX2 sums each span in 16 bits, which halves the multiplications. Partial sums wrap around.
func addMatrixProductAVX2(output []float32, matrix *byteMatrix, values [][4]int8, scale float32) {
	var spans spanSums
	if spans.measureVector(matrix, values); !spans.fitsInt16 {
		addWideMatrixProductAVX2(output, matrix, values, scale, spans.offsetProduct)
		return
	}
	outputs, tiles, pairs := cast.Slice[[4]octet](output), cast.Slice[[8][4][32]uint8](matrix.tiles), cast.Slice[[8]uint32](values)
	offsetProducts := spans.offsetProducts[:len(pairs)]
	scales, ones := archsimd.BroadcastFloat32x8(scale), archsimd.BroadcastInt16x16(1)
	for strip := range outputs {
		var sum0, sum1, sum2, sum3 archsimd.Int32x8
		remaining := pairs
		for _, offsetProduct := range offsetProducts {
			span0 := archsimd.BroadcastUint32x8(offsetProduct).AsInt16x16()
			span1, span2, span3 := span0, span0, span0
			block, quads := &tiles[0], &remaining[0]
			tiles, remaining = tiles[1:], remaining[1:]
			var factors archsimd.Int8x32
			factors = archsimd.BroadcastUint32x8(quads[0]).AsInt8x32()
			span0, span1, span2, span3 = span0.Add(multiplyTile(&block[0][0], factors)), span1.Add(multiplyTile(&block[0][1], factors)), span2.Add(multiplyTile(&block[0][2], factors)), span3.Add(multiplyTile(&block[0][3], factors))
			factors = archsimd.BroadcastUint32x8(quads[1]).AsInt8x32()
			span0, span1, span2, span3 = span0.Add(multiplyTile(&block[1][0], factors)), span1.Add(multiplyTile(&block[1][1], factors)), span2.Add(multiplyTile(&block[1][2], factors)), span3.Add(multiplyTile(&block[1][3], factors))
			factors = archsimd.BroadcastUint32x8(quads[2]).AsInt8x32()
			span0, span1, span2, span3 = span0.Add(multiplyTile(&block[2][0], factors)), span1.Add(multiplyTile(&block[2][1], factors)), span2.Add(multiplyTile(&block[2][2], factors)), span3.Add(multiplyTile(&block[2][3], factors))
			factors = archsimd.BroadcastUint32x8(quads[3]).AsInt8x32()
			span0, span1, span2, span3 = span0.Add(multiplyTile(&block[3][0], factors)), span1.Add(multiplyTile(&block[3][1], factors)), span2.Add(multiplyTile(&block[3][2], factors)), span3.Add(multiplyTile(&block[3][3], factors))
			factors = archsimd.BroadcastUint32x8(quads[4]).AsInt8x32()
			span0, span1, span2, span3 = span0.Add(multiplyTile(&block[4][0], factors)), span1.Add(multiplyTile(&block[4][1], factors)), span2.Add(multiplyTile(&block[4][2], factors)), span3.Add(multiplyTile(&block[4][3], factors))
			factors = archsimd.BroadcastUint32x8(quads[5]).AsInt8x32()
			span0, span1, span2, span3 = span0.Add(multiplyTile(&block[5][0], factors)), span1.Add(multiplyTile(&block[5][1], factors)), span2.Add(multiplyTile(&block[5][2], factors)), span3.Add(multiplyTile(&block[5][3], factors))
			factors = archsimd.BroadcastUint32x8(quads[6]).AsInt8x32()
			span0, span1, span2, span3 = span0.Add(multiplyTile(&block[6][0], factors)), span1.Add(multiplyTile(&block[6][1], factors)), span2.Add(multiplyTile(&block[6][2], factors)), span3.Add(multiplyTile(&block[6][3], factors))
			factors = archsimd.BroadcastUint32x8(quads[7]).AsInt8x32()
			span0, span1, span2, span3 = span0.Add(multiplyTile(&block[7][0], factors)), span1.Add(multiplyTile(&block[7][1], factors)), span2.Add(multiplyTile(&block[7][2], factors)), span3.Add(multiplyTile(&block[7][3], factors))
			sum0, sum1 = sum0.Add(span0.DotProductPairs(ones)), sum1.Add(span1.DotProductPairs(ones))
			sum2, sum3 = sum2.Add(span2.DotProductPairs(ones)), sum3.Add(span3.DotProductPairs(ones))
		}
		addScaledSums(&outputs[strip], sum0, sum1, sum2, sum3, scales)
	}
	archsimd.ClearAVXUpperBits()
}

// addWideMatrixProductAVX2 sums in 32 bits.
func addWideMatrixProductAVX2(output []float32, matrix *byteMatrix, values [][4]int8, scale float32, offsetProduct int32) {
	outputs, tiles, quads := cast.Slice[[4]octet](output), cast.Slice[[4][32]uint8](matrix.tiles), cast.Slice[uint32](values)
	scales, ones, start := archsimd.BroadcastFloat32x8(scale), archsimd.BroadcastInt16x16(1), archsimd.BroadcastInt32x8(offsetProduct)
	for strip := range outputs {
		sum0, sum1, sum2, sum3 := start, start, start, start
		for _, quad := range quads {
			tile, factors := &tiles[0], archsimd.BroadcastUint32x8(quad).AsInt8x32()
			tiles = tiles[1:]
			sum0, sum1 = sum0.Add(multiplyTile(&tile[0], factors).DotProductPairs(ones)), sum1.Add(multiplyTile(&tile[1], factors).DotProductPairs(ones))
			sum2, sum3 = sum2.Add(multiplyTile(&tile[2], factors).DotProductPairs(ones)), sum3.Add(multiplyTile(&tile[3], factors).DotProductPairs(ones))
		}
		addScaledSums(&outputs[strip], sum0, sum1, sum2, sum3, scales)
	}
	archsimd.ClearAVXUpperBits()
}

func addScaledSums(values *[4]octet, sum0, sum1, sum2, sum3 archsimd.Int32x8, scales archsimd.Float32x8) {
	sum0.ConvertToFloat32().Mul(scales).Add(archsimd.LoadFloat32x8(&values[0])).Store(&values[0])
	sum1.ConvertToFloat32().Mul(scales).Add(archsimd.LoadFloat32x8(&values[1])).Store(&values[1])
	sum2.ConvertToFloat32().Mul(scales).Add(archsimd.LoadFloat32x8(&values[2])).Store(&values[2])
	sum3.ConvertToFloat32().Mul(scales).Add(archsimd.LoadFloat32x8(&values[3])).Store(&values[3])
}

// addMatrixProductAVX512 is addMatrixProductAVX2 with half as many instructions.
func addMatrixProductAVX512(output []float32, matrix *byteMatrix, values [][4]int8, scale float32) {
	var spans spanSums
	if spans.measureVector(matrix, values); !spans.fitsInt16 {
		addWideMatrixProductAVX2(output, matrix, values, scale, spans.offsetProduct)
		return
	}
	outputs, tiles, pairs := cast.Slice[[2][16]float32](output), cast.Slice[[8][2][lineSize]uint8](matrix.tiles), cast.Slice[[8]uint32](values)
	offsetProducts := spans.offsetProducts[:len(pairs)]
	scales, ones := archsimd.BroadcastFloat32x16(scale), archsimd.BroadcastInt16x32(1)
	for strip := range outputs {
		var low, high archsimd.Int32x16
		remaining := pairs
		for _, offsetProduct := range offsetProducts {
			lowSpans := archsimd.BroadcastUint32x16(offsetProduct).AsInt16x32()
			highSpans, block, quads := lowSpans, &tiles[0], &remaining[0]
			tiles, remaining = tiles[1:], remaining[1:]
			var factors archsimd.Int8x64
			factors = archsimd.BroadcastUint32x16(quads[0]).AsInt8x64()
			lowSpans, highSpans = lowSpans.Add(multiplyLine(&block[0][0], factors)), highSpans.Add(multiplyLine(&block[0][1], factors))
			factors = archsimd.BroadcastUint32x16(quads[1]).AsInt8x64()
			lowSpans, highSpans = lowSpans.Add(multiplyLine(&block[1][0], factors)), highSpans.Add(multiplyLine(&block[1][1], factors))
			factors = archsimd.BroadcastUint32x16(quads[2]).AsInt8x64()
			lowSpans, highSpans = lowSpans.Add(multiplyLine(&block[2][0], factors)), highSpans.Add(multiplyLine(&block[2][1], factors))
			factors = archsimd.BroadcastUint32x16(quads[3]).AsInt8x64()
			lowSpans, highSpans = lowSpans.Add(multiplyLine(&block[3][0], factors)), highSpans.Add(multiplyLine(&block[3][1], factors))
			factors = archsimd.BroadcastUint32x16(quads[4]).AsInt8x64()
			lowSpans, highSpans = lowSpans.Add(multiplyLine(&block[4][0], factors)), highSpans.Add(multiplyLine(&block[4][1], factors))
			factors = archsimd.BroadcastUint32x16(quads[5]).AsInt8x64()
			lowSpans, highSpans = lowSpans.Add(multiplyLine(&block[5][0], factors)), highSpans.Add(multiplyLine(&block[5][1], factors))
			factors = archsimd.BroadcastUint32x16(quads[6]).AsInt8x64()
			lowSpans, highSpans = lowSpans.Add(multiplyLine(&block[6][0], factors)), highSpans.Add(multiplyLine(&block[6][1], factors))
			factors = archsimd.BroadcastUint32x16(quads[7]).AsInt8x64()
			lowSpans, highSpans = lowSpans.Add(multiplyLine(&block[7][0], factors)), highSpans.Add(multiplyLine(&block[7][1], factors))
			low, high = low.Add(lowSpans.DotProductPairs(ones)), high.Add(highSpans.DotProductPairs(ones))
		}
		results := &outputs[strip]
		low.ConvertToFloat32().Mul(scales).Add(archsimd.LoadFloat32x16(&results[0])).Store(&results[0])
		high.ConvertToFloat32().Mul(scales).Add(archsimd.LoadFloat32x16(&results[1])).Store(&results[1])
	}
	archsimd.ClearAVXUpperBits()
}

func multiplyLine(line *[lineSize]uint8, factors archsimd.Int8x64) archsimd.Int16x32 {
	return archsimd.LoadUint8x64(line).DotProductPairsSaturated(factors)
}
