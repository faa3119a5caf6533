//go:build goexperiment.simd && amd64 && !go1.27

package ivf

import (
	"math"
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

const infinityBits, nanBits = 0x7f800000, 0x7fc00000

func computeOffsetDotAVX512(values []int16, offset []int8) int32 {
	lefts := cast.Slice[[32]int16](values)
	rights := cast.Slice[[32]int8](offset)[:len(lefts)]
	var sums archsimd.Int32x16
	for index := range lefts {
		sums = sums.Add(archsimd.LoadInt8x32(&rights[index]).ExtendToInt16().DotProductPairs(archsimd.LoadInt16x32(&lefts[index])))
	}
	sum := addIntegerLanes(sums.GetLo().Add(sums.GetHi()))
	archsimd.ClearAVXUpperBits()
	return sum
}

func lookUpLine(codes archsimd.Uint8x64, tables *[2][lineSize]byte, nibbleMask archsimd.Uint8x64, nibbleShift archsimd.Uint16x32) archsimd.Uint8x64 {
	highNibbles := codes.AsUint16x32().MulHigh(nibbleShift).AsUint8x64().And(nibbleMask)
	return archsimd.LoadUint8x64(&tables[0]).PermuteOrZeroGrouped(codes.And(nibbleMask).AsInt8x64()).
		Add(archsimd.LoadUint8x64(&tables[1]).PermuteOrZeroGrouped(highNibbles.AsInt8x64()))
}

//go:norace
func scanRunsAVX512(estimates []float32, runs []Run, table []byte, terms *scanTerms) float32 {
	tables, outputs, nibbleMask := cast.Slice[[2][2][lineSize]byte](table), cast.Slice[[BlockRowCount]float32](estimates), archsimd.BroadcastUint8x64(15)
	nibbleShift, byteShift := archsimd.BroadcastUint16x32(nibbleShiftFactor), archsimd.BroadcastUint16x32(byteShiftFactor)
	maxValues, minValues := archsimd.BroadcastFloat32x16(math.MaxFloat32), archsimd.BroadcastFloat32x16(-math.MaxFloat32)
	zeroSums, steps := archsimd.BroadcastFloat32x16(terms.zeroSum), archsimd.BroadcastFloat32x16(terms.step)
	weights, tailWeights := archsimd.BroadcastFloat32x16(terms.weight), archsimd.BroadcastFloat32x16(terms.tail.weight)
	usualNorms, excessWeights := archsimd.BroadcastFloat32x16(terms.tail.usualNorm), archsimd.BroadcastFloat32x16(terms.tail.excessWeight)
	units, bases, scaleMask := archsimd.BroadcastFloat32x16(terms.unit), archsimd.BroadcastFloat32x16(terms.base), archsimd.BroadcastUint32x16(0xffff0000)
	minimums, excludedValues := archsimd.BroadcastUint32x16(infinityBits).AsFloat32x16(), archsimd.BroadcastUint32x16(nanBits).AsFloat32x16()
	for _, run := range runs {
		includedRows := ^run.ExcludedRows
		for linePairs := cast.Slice[[2][lineSize]byte](run.Blocks); len(linePairs) > len(tables); linePairs = linePairs[1+len(tables):] {
			factors, codePairs := cast.Pointer[[2][BlockRowCount]float32](&linePairs[0]), linePairs[1:][:len(tables)]
			var words, odd archsimd.Uint16x32
			for index := range tables {
				entries, codes := &tables[index], &codePairs[index]
				sums := lookUpLine(archsimd.LoadUint8x64(&codes[0]), &entries[0], nibbleMask, nibbleShift).
					Add(lookUpLine(archsimd.LoadUint8x64(&codes[1]), &entries[1], nibbleMask, nibbleShift)).AsUint16x32()
				words, odd = words.Add(sums), odd.Add(sums.MulHigh(byteShift))
			}
			low, high := separateRows(words.GetLo().Add(words.GetHi()), odd.GetLo().Add(odd.GetHi()))
			halves := archsimd.LoadFloat32x16(&factors[0]).AsUint32x16()
			norms, isIncluded := halves.ShiftAllLeft(16).AsFloat32x16(), archsimd.Mask32x16FromBits(uint16(includedRows))
			values := archsimd.Uint16x16{}.SetLo(low).SetHi(high).ExtendToUint32().AsInt32x16().ConvertToFloat32().
				Sub(zeroSums).Mul(steps).Mul(halves.And(scaleMask).AsFloat32x16()).
				Add(archsimd.LoadFloat32x16(&factors[1]).Mul(weights)).Sub(norms.Mul(tailWeights).Add(norms.Max(usualNorms).Sub(usualNorms).Mul(excessWeights))).
				Mul(units).Add(bases).Min(maxValues).Max(minValues)
			values.Merge(excludedValues, isIncluded).Store(&outputs[0])
			minimums, outputs = values.Min(minimums).Merge(minimums, isIncluded), outputs[1:]
			includedRows = includedRows>>BlockRowCount | math.MaxUint16<<(64-BlockRowCount)
		}
	}
	lanes := minimums.GetLo().Min(minimums.GetHi())
	lanes = lanes.Min(lanes.Select128FromPair(1, 0, lanes))
	lanes = lanes.Min(lanes.AsInt32x8().PermuteScalarsGrouped(2, 3, 0, 1).AsFloat32x8())
	var results octet
	lanes.Min(lanes.AsInt32x8().PermuteScalarsGrouped(1, 0, 3, 2).AsFloat32x8()).Store(&results)
	archsimd.ClearAVXUpperBits()
	return results[0]
}

// sumDifferencesAVX512 adds in bytes, which suffice for the longest sketch.
func sumDifferencesAVX512(sketch []byte, levels *sketchLevels) int {
	words := cast.Slice[uint64](sketch)[:len(levels.differences)]
	var sums archsimd.Uint8x64
	for index, word := range words {
		differences := &levels.differences[index]
		sums = sums.Add(archsimd.LoadUint8x64(&differences[1]).Merge(archsimd.LoadUint8x64(&differences[0]), archsimd.Mask8x64FromBits(word)))
	}
	octetSums := sums.SumAbsDiff(archsimd.Uint8x64{}).AsInt32x16()
	sum := addIntegerLanes(octetSums.GetLo().Add(octetSums.GetHi()))
	archsimd.ClearAVXUpperBits()
	return int(sum)
}

func countAtMostAVX512(values []float32, limit float32) (count int) {
	rows, limits := cast.Slice[[16]float32](values), archsimd.BroadcastFloat32x16(limit)
	var counts archsimd.Int32x16
	for index := range rows {
		counts = counts.Sub(archsimd.LoadFloat32x16(&rows[index]).LessEqual(limits).ToInt32x16())
	}
	count = int(addIntegerLanes(counts.GetLo().Add(counts.GetHi())))
	archsimd.ClearAVXUpperBits()
	return count
}

func appendIndexesAtMostAVX512(indexes []uint32, values []float32, limit float32) []uint32 {
	groups, limits := cast.Slice[[4][16]float32](values), archsimd.BroadcastFloat32x16(limit)
	for index := range groups {
		group := &groups[index]
		low := uint64(archsimd.LoadFloat32x16(&group[0]).LessEqual(limits).ToBits()) | uint64(archsimd.LoadFloat32x16(&group[1]).LessEqual(limits).ToBits())<<16
		high := uint64(archsimd.LoadFloat32x16(&group[2]).LessEqual(limits).ToBits()) | uint64(archsimd.LoadFloat32x16(&group[3]).LessEqual(limits).ToBits())<<16
		indexes = appendSetBits(indexes, low|high<<32, 64*index)
	}
	archsimd.ClearAVXUpperBits()
	return appendIndexesFrom(indexes, values, 64*len(groups), limit)
}
