//go:build goexperiment.simd && amd64 && !go1.27

package ivf

import (
	"math"
	"simd/archsimd"
	"slices"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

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

// scanRunsAVX512 makes two passes, because the compiler has only 15 vector registers, and would spill the sums of one.
func scanRunsAVX512(estimates []float32, runs []Run, table []byte, terms *scanTerms) float32 {
	outputs := cast.Slice[[BlockRowCount]float32](estimates)
	sumCodesAVX512(outputs, runs, cast.Slice[[2][2][lineSize]byte](table), terms)
	return applyFactorsAVX512(outputs, runs, terms)
}

// Together, these transpose the four columns of a line into the four bytes of each of its rows.
var (
	quadOrder = [16]uint32{0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15}
	byteOrder = [lineSize]int8(slices.Repeat([]int8{0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15}, 4))
)

// sumCodesAVX512 writes (sum - terms.zeroSum)*terms.step for each row.
//
//go:norace
func sumCodesAVX512(outputs [][BlockRowCount]float32, runs []Run, tables [][2][2][lineSize]byte, terms *scanTerms) {
	nibbleMask, nibbleShift := archsimd.BroadcastUint8x64(15), archsimd.BroadcastUint16x32(nibbleShiftFactor)
	quadIndexes, byteIndexes := archsimd.LoadUint32x16(&quadOrder), archsimd.LoadInt8x64(&byteOrder)
	byteOnes, wordOnes := archsimd.BroadcastInt8x64(1), archsimd.BroadcastInt16x32(1)
	blockIndex, blockSize := 0, terms.blockSize
	for index := range runs {
		blocks := runs[index].Blocks
		for offset := blockHeaderSize; offset < len(blocks); offset, blockIndex = offset+blockSize, blockIndex+1 {
			var words archsimd.Int16x32
			count, entries, codes := len(tables), &tables[0], cast.Pointer[[2][lineSize]byte](&blocks[offset])
			for ; ; entries, codes = getNext(entries), getNext(codes) {
				words = lookUpLine(archsimd.LoadUint8x64(&codes[0]), &entries[0], nibbleMask, nibbleShift).
					Add(lookUpLine(archsimd.LoadUint8x64(&codes[1]), &entries[1], nibbleMask, nibbleShift)).
					AsUint32x16().Permute(quadIndexes).AsUint8x64().PermuteOrZeroGrouped(byteIndexes).DotProductPairsSaturated(byteOnes).Add(words)
				if count--; count == 0 {
					break
				}
			}
			words.DotProductPairs(wordOnes).ConvertToFloat32().
				Sub(archsimd.BroadcastFloat32x16(terms.zeroSum)).Mul(archsimd.BroadcastFloat32x16(terms.step)).Store(&outputs[blockIndex])
		}
	}
	archsimd.ClearAVXUpperBits()
}

// applyFactorsAVX512 turns the outputs of sumCodesAVX512 into estimates, and returns the lowest.
//
//go:norace
func applyFactorsAVX512(outputs [][BlockRowCount]float32, runs []Run, terms *scanTerms) float32 {
	const infinityBits = 0x7f800000
	maxValues, minValues := archsimd.BroadcastFloat32x16(math.MaxFloat32), archsimd.BroadcastFloat32x16(-math.MaxFloat32)
	weights, tailWeights := archsimd.BroadcastFloat32x16(terms.weight), archsimd.BroadcastFloat32x16(terms.tail.weight)
	usualNorms, excessWeights := archsimd.BroadcastFloat32x16(terms.tail.usualNorm), archsimd.BroadcastFloat32x16(terms.tail.excessWeight)
	// scaleMask is also a NaN.
	units, bases, scaleMask := archsimd.BroadcastFloat32x16(terms.unit), archsimd.BroadcastFloat32x16(terms.base), archsimd.BroadcastUint32x16(0xffff0000)
	minimums, blockIndex, blockSize := archsimd.BroadcastUint32x16(infinityBits).AsFloat32x16(), 0, terms.blockSize
	for index := range runs {
		blocks, excludedRows := runs[index].Blocks, runs[index].ExcludedRows
		for offset := 0; offset < len(blocks); offset, blockIndex, excludedRows = offset+blockSize, blockIndex+1, excludedRows>>BlockRowCount {
			factors, output := (*[2][BlockRowCount]float32)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(blocks)), offset)), &outputs[blockIndex]
			halves := archsimd.LoadFloat32x16(&factors[0]).AsUint32x16()
			norms, isIncluded := halves.ShiftAllLeft(16).AsFloat32x16(), archsimd.Mask32x16FromBits(^uint16(excludedRows))
			values := archsimd.LoadFloat32x16(output).Mul(halves.And(scaleMask).AsFloat32x16()).
				Add(archsimd.LoadFloat32x16(&factors[1]).Mul(weights)).Sub(norms.Mul(tailWeights).Add(norms.Max(usualNorms).Sub(usualNorms).Mul(excessWeights))).
				Mul(units).Add(bases).Min(maxValues).Max(minValues)
			values.Merge(scaleMask.AsFloat32x16(), isIncluded).Store(output)
			minimums = values.Min(minimums).Merge(minimums, isIncluded)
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
	start := 64 * len(groups)
	for ; start+16 <= len(values); start += 16 {
		indexes = appendSetBits(indexes, uint64(archsimd.LoadFloat32x16Slice(values[start:]).LessEqual(limits).ToBits()), start)
	}
	archsimd.ClearAVXUpperBits()
	return appendIndexesFrom(indexes, values, start, limit)
}
