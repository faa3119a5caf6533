//go:build goexperiment.simd && amd64 && !go1.27

package ivf

import (
	"math"
	"math/bits"
	"simd/archsimd"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// octet is the eight components that one AVX2 register holds.
type octet = [8]float32

// nibbleTables holds the entries of the low and then of the high nibbles of four code bytes, which are one line of a block.
type nibbleTables [2][4][16]byte

func detectSIMDKernels() []*kernel {
	if !archsimd.X86.AVX2() {
		return nil
	}
	avx2 := kernel{
		name: "avx2", combine: combineAVX2, multiply: multiplyAVX2, computeDot: computeDotAVX2, applyButterflies: applyButterfliesAVX2,
		roundValues: roundValuesAVX2, addOffset: addOffsetAVX2, addFixedPoint: addFixedPointAVX2, computeOffsetDot: computeOffsetDotAVX2,
		encodeLevels: encodeLevelsAVX2, fillTable: fillTableAVX2, tableSizePerByte: 2 * 16, scanRuns: scanRunsAVX2,
		roundToBytes: roundToBytesAVX2, addMatrixProduct: addMatrixProductAVX2, sumDifferences: sumDifferencesPortable,
		compareSigns: compareSignsAVX2, subtractRadii: subtractRadiiAVX2,
		findMinimum: findMinimumAVX2, countAtMost: countAtMostAVX2, appendIndexesAtMost: appendIndexesAtMostAVX2,
	}
	if !archsimd.X86.AVX512() {
		return []*kernel{&avx2}
	}
	avx512 := avx2
	avx512.name, avx512.computeOffsetDot, avx512.scanRuns = "avx512", computeOffsetDotAVX512, scanRunsAVX512
	avx512.countAtMost, avx512.appendIndexesAtMost = countAtMostAVX512, appendIndexesAtMostAVX512
	avx512.sumDifferences = sumDifferencesAVX512
	avx512.computeDot, avx512.applyButterflies, avx512.addMatrixProduct = computeDotAVX512, applyButterfliesAVX512, addMatrixProductAVX512
	return []*kernel{&avx512, &avx2}
}

// getFirst returns the first Element that values holds, and panics if it has none.
func getFirst[Element, Value any](values []Value) *Element {
	_ = values[unsafe.Sizeof(*new(Element))/unsafe.Sizeof(values[0])-1]
	return cast.Pointer[Element](&values[0])
}

// getNext takes an element of an array that has a following one.
//
// The compiler spends up to two instructions on the address of each indexed load, which would be 40% of most kernels, and none if a
// loop advances a pointer. Such a loop ends before its last advance, so that no pointer leaves its array (journal/encoding-kernels.md).
func getNext[Element any](element *Element) *Element {
	return addBytes(element, int(unsafe.Sizeof(*element)))
}

// addBytes returns the element that lies byteCount bytes after element in the same array.
func addBytes[Element any](element *Element, byteCount int) *Element {
	return (*Element)(unsafe.Add(unsafe.Pointer(element), byteCount))
}

func multiplyOctets(left, right *octet) archsimd.Float32x8 {
	return archsimd.LoadFloat32x8(left).Mul(archsimd.LoadFloat32x8(right))
}

func combineAVX2(output, left, right []float32, leftWeight, rightWeight float32) {
	count := len(output) / BlockRowCount
	if count == 0 {
		return
	}
	result, a, b := getFirst[[2]octet](output), getFirst[[2]octet](left[:len(output)]), getFirst[[2]octet](right[:len(output)])
	leftWeights, rightWeights := archsimd.BroadcastFloat32x8(leftWeight), archsimd.BroadcastFloat32x8(rightWeight)
	for ; ; result, a, b = getNext(result), getNext(a), getNext(b) {
		archsimd.LoadFloat32x8(&a[0]).Mul(leftWeights).Add(archsimd.LoadFloat32x8(&b[0]).Mul(rightWeights)).Store(&result[0])
		archsimd.LoadFloat32x8(&a[1]).Mul(leftWeights).Add(archsimd.LoadFloat32x8(&b[1]).Mul(rightWeights)).Store(&result[1])
		if count--; count == 0 {
			break
		}
	}
	archsimd.ClearAVXUpperBits()
}

func multiplyAVX2(output, left, right []float32) {
	outputs := cast.Slice[octet](output)
	lefts, rights := cast.Slice[octet](left)[:len(outputs)], cast.Slice[octet](right)[:len(outputs)]
	for index := range outputs {
		multiplyOctets(&lefts[index], &rights[index]).Store(&outputs[index])
	}
	archsimd.ClearAVXUpperBits()
}

func computeDotAVX2(left, right []float32) float32 {
	var sum0, sum1, sum2, sum3 archsimd.Float32x8
	for count, a, b := len(left)/laneCount, getFirst[[4]octet](left), getFirst[[4]octet](right[:len(left)]); ; a, b = getNext(a), getNext(b) {
		sum0, sum1 = sum0.Add(multiplyOctets(&a[0], &b[0])), sum1.Add(multiplyOctets(&a[1], &b[1]))
		sum2, sum3 = sum2.Add(multiplyOctets(&a[2], &b[2])), sum3.Add(multiplyOctets(&a[3], &b[3]))
		if count--; count == 0 {
			break
		}
	}
	var sums octet
	sum0.Add(sum1).Add(sum2.Add(sum3)).Store(&sums)
	archsimd.ClearAVXUpperBits()
	return addOctet(&sums)
}

func applyButterfliesAVX2(output, input, signs []float32) {
	count, quarterSize := len(output)/laneCount, len(output)
	results, values, weights := getFirst[[4]octet](output), getFirst[octet](input[:len(output)]), getFirst[octet](signs[:len(output)])
	for ; ; results, values, weights = getNext(results), getNext(values), getNext(weights) {
		a, b := multiplyOctets(values, weights), multiplyOctets(addBytes(values, quarterSize), addBytes(weights, quarterSize))
		c, d := multiplyOctets(addBytes(values, 2*quarterSize), addBytes(weights, 2*quarterSize)), multiplyOctets(addBytes(values, 3*quarterSize), addBytes(weights, 3*quarterSize))
		a, b, c, d = a.Add(b), a.Sub(b), c.Add(d), c.Sub(d)
		first, second, third, fourth := a.Add(c).AsInt32x8(), b.Add(d).AsInt32x8(), a.Sub(c).AsInt32x8(), b.Sub(d).AsInt32x8()
		evenLow, evenHigh := first.InterleaveLoGrouped(third), first.InterleaveHiGrouped(third)
		oddLow, oddHigh := second.InterleaveLoGrouped(fourth), second.InterleaveHiGrouped(fourth)
		first, second = evenLow.InterleaveLoGrouped(oddLow), evenLow.InterleaveHiGrouped(oddLow)
		third, fourth = evenHigh.InterleaveLoGrouped(oddHigh), evenHigh.InterleaveHiGrouped(oddHigh)
		first.Select128FromPair(0, 2, second).AsFloat32x8().Store(&results[0])
		third.Select128FromPair(0, 2, fourth).AsFloat32x8().Store(&results[1])
		first.Select128FromPair(1, 3, second).AsFloat32x8().Store(&results[2])
		third.Select128FromPair(1, 3, fourth).AsFloat32x8().Store(&results[3])
		if count--; count == 0 {
			break
		}
	}
	archsimd.ClearAVXUpperBits()
}

// packedPairOrder undoes the interleaving of a pack instruction, which works on each half of a register.
var packedPairOrder = [8]uint32{0, 1, 4, 5, 2, 3, 6, 7}

func roundValuesAVX2(output []int16, values []float32, multiplier float32) {
	outputs := cast.Slice[[8]int32](output)
	inputs := cast.Slice[[2]octet](values)[:len(outputs)]
	multipliers, order := archsimd.BroadcastFloat32x8(multiplier), archsimd.LoadUint32x8(&packedPairOrder)
	for index := range outputs {
		low := archsimd.LoadFloat32x8(&inputs[index][0]).Mul(multipliers).RoundToEven().ConvertToInt32()
		high := archsimd.LoadFloat32x8(&inputs[index][1]).Mul(multipliers).RoundToEven().ConvertToInt32()
		low.SaturateToInt16ConcatGrouped(high).AsInt32x8().Permute(order).Store(&outputs[index])
	}
	archsimd.ClearAVXUpperBits()
}

func addOffsetAVX2(values []float32, offset []int8, scale float32) {
	sums := cast.Slice[[2]octet](values)
	offsets, scales := cast.Slice[[16]int8](offset)[:len(sums)], archsimd.BroadcastFloat32x8(scale)
	for index := range sums {
		words, sum := archsimd.LoadInt8x16(&offsets[index]).ExtendToInt16(), &sums[index]
		words.GetLo().ExtendToInt32().ConvertToFloat32().Mul(scales).Add(archsimd.LoadFloat32x8(&sum[0])).Store(&sum[0])
		words.GetHi().ExtendToInt32().ConvertToFloat32().Mul(scales).Add(archsimd.LoadFloat32x8(&sum[1])).Store(&sum[1])
	}
	archsimd.ClearAVXUpperBits()
}

func addFixedPointAVX2(sums []float32, values []int16, scale float32) {
	outputs := cast.Slice[octet](sums)
	inputs, scales := cast.Slice[[8]int16](values)[:len(outputs)], archsimd.BroadcastFloat32x8(scale)
	for index := range outputs {
		archsimd.LoadInt16x8(&inputs[index]).ExtendToInt32().ConvertToFloat32().Mul(scales).Add(archsimd.LoadFloat32x8(&outputs[index])).Store(&outputs[index])
	}
	archsimd.ClearAVXUpperBits()
}

func addIntegerLanes(lanes archsimd.Int32x8) int32 {
	half := lanes.GetLo().Add(lanes.GetHi())
	half = half.Add(half.PermuteScalars(2, 3, 0, 1))
	return half.GetElem(0) + half.GetElem(1)
}

func computeOffsetDotAVX2(values []int16, offset []int8) int32 {
	var sum0, sum1 archsimd.Int32x8
	for count, left, right := len(values)/laneCount, getFirst[[2][16]int16](values), getFirst[[2][16]int8](offset[:len(values)]); ; left, right = getNext(left), getNext(right) {
		sum0 = sum0.Add(archsimd.LoadInt8x16(&right[0]).ExtendToInt16().DotProductPairs(archsimd.LoadInt16x16(&left[0])))
		sum1 = sum1.Add(archsimd.LoadInt8x16(&right[1]).ExtendToInt16().DotProductPairs(archsimd.LoadInt16x16(&left[1])))
		if count--; count == 0 {
			break
		}
	}
	sum := addIntegerLanes(sum0.Add(sum1))
	archsimd.ClearAVXUpperBits()
	return sum
}

func encodeLevelsAVX2(code []byte, levels, values []float32, multiplier float32) {
	inputs := cast.Slice[octet](values)
	outputs, bitCount := cast.Slice[octet](levels)[:len(inputs)], len(code)/len(inputs)
	middle := float32(int32(1) << (bitCount - 1))
	multipliers, middles := archsimd.BroadcastFloat32x8(multiplier), archsimd.BroadcastFloat32x8(middle)
	maxLevels, zeros := archsimd.BroadcastInt32x8(1<<bitCount-1), archsimd.Int32x8{}
	for plane := range bitCount {
		planeBits, planeCode := archsimd.BroadcastInt32x8(1<<plane), code[plane*len(inputs):][:len(inputs)]
		for index := range inputs {
			level := archsimd.LoadFloat32x8(&inputs[index]).Mul(multipliers).Add(middles).ConvertToInt32().Min(maxLevels).Max(zeros)
			level.Add(level).Sub(maxLevels).ConvertToFloat32().Store(&outputs[index])
			planeCode[index] = level.And(planeBits).Equal(planeBits).ToBits()
		}
	}
	archsimd.ClearAVXUpperBits()
}

// highBitSigns holds the signs of the third and fourth component of a nibble, by the nibble's two high bits.
var highBitSigns = [2]octet{{-1, 1, -1, 1, -1, 1, -1, 1}, {-1, -1, 1, 1, -1, -1, 1, 1}}

// fillTableAVX2 computes one nibble in each half of a register. Its high bits select a lane, and its low bits a byte of that lane.
func fillTableAVX2(table []byte, values []float32, multiplier float32) {
	inputs, tables := cast.Slice[octet](values), cast.Slice[nibbleTables](table)
	multipliers, middles := archsimd.BroadcastFloat32x8(multiplier), archsimd.BroadcastFloat32x8(tableMean+0.5)
	thirdSigns, fourthSigns := archsimd.LoadFloat32x8(&highBitSigns[0]), archsimd.LoadFloat32x8(&highBitSigns[1])
	maxEntries, zeros := archsimd.BroadcastInt16x16(maxTableEntry), archsimd.Int16x16{}
	for index := range inputs {
		scaled := archsimd.LoadFloat32x8(&inputs[index]).Mul(multipliers).AsInt32x8()
		a, b := scaled.PermuteScalarsGrouped(0, 0, 0, 0).AsFloat32x8(), scaled.PermuteScalarsGrouped(1, 1, 1, 1).AsFloat32x8()
		c, d := scaled.PermuteScalarsGrouped(2, 2, 2, 2).AsFloat32x8(), scaled.PermuteScalarsGrouped(3, 3, 3, 3).AsFloat32x8()
		highSums, sum, difference := c.Mul(thirdSigns).Add(d.Mul(fourthSigns)).Add(middles), a.Add(b), a.Sub(b)
		even := highSums.Sub(sum).ConvertToInt32().SaturateToInt16ConcatGrouped(highSums.Sub(difference).ConvertToInt32()).Min(maxEntries).Max(zeros)
		odd := highSums.Add(difference).ConvertToInt32().SaturateToInt16ConcatGrouped(highSums.Add(sum).ConvertToInt32()).Min(maxEntries).Max(zeros)
		pairs := even.Or(odd.ShiftAllLeft(8))
		entries := pairs.InterleaveLoGrouped(pairs.AsInt32x8().PermuteScalarsGrouped(2, 3, 2, 3).AsInt16x16()).AsUint8x32()
		line := &tables[index/4]
		entries.GetLo().Store(&line[0][index&3])
		entries.GetHi().Store(&line[1][index&3])
	}
	archsimd.ClearAVXUpperBits()
}

// A scan shifts right by taking the high half of a product with these factors. ShiftAllRight would load its count
// with an SSE instruction, which Intel CPUs run slowly between AVX instructions.
const (
	nibbleShiftFactor = 1 << (16 - 4)
	byteShiftFactor   = 1 << (16 - 8)
)

func lookUpHalfLine(codes archsimd.Uint8x32, lowTable, highTable *[32]byte, nibbleMask archsimd.Uint8x32, nibbleShift archsimd.Uint16x16) archsimd.Uint8x32 {
	highNibbles := codes.AsUint16x16().MulHigh(nibbleShift).AsUint8x32().And(nibbleMask)
	return archsimd.LoadUint8x32(lowTable).PermuteOrZeroGrouped(codes.And(nibbleMask).AsInt8x32()).
		Add(archsimd.LoadUint8x32(highTable).PermuteOrZeroGrouped(highNibbles.AsInt8x32()))
}

// separateRows turns the two accumulators of a scan into the sums of rows 0 to 7 and 8 to 15. Each uint16 of words
// holds the sum of an even row plus 256 times that of the next row, which odd holds alone.
func separateRows(words, odd archsimd.Uint16x16) (low, high archsimd.Uint16x8) {
	even := words.Sub(odd.ShiftAllLeft(8))
	evenRows, oddRows := even.GetLo().Add(even.GetHi()), odd.GetLo().Add(odd.GetHi())
	return evenRows.InterleaveLo(oddRows), evenRows.InterleaveHi(oddRows)
}

// scanRunsAVX2 makes two passes, because the terms and the table's operands do not fit the registers together. No loop may
// carry a 128-bit value: the compiler would move it with an SSE instruction, which some CPUs run very slowly between AVX instructions.
func scanRunsAVX2(estimates []float32, runs []Run, table []byte, terms *scanTerms) float32 {
	outputs := cast.Slice[[2]octet](estimates)
	sumCodesAVX2(outputs, runs, cast.Slice[[2][4][32]byte](table), terms)
	return applyFactorsAVX2(outputs, runs, terms)
}

// sumCodesAVX2 writes (sum - terms.zeroSum)*terms.step for each row.
//
//go:norace
func sumCodesAVX2(outputs [][2]octet, runs []Run, tables [][2][4][32]byte, terms *scanTerms) {
	nibbleMask, nibbleShift, byteShift := archsimd.BroadcastUint8x32(15), archsimd.BroadcastUint16x16(nibbleShiftFactor), archsimd.BroadcastUint16x16(byteShiftFactor)
	zeroSums, steps := archsimd.BroadcastFloat32x8(terms.zeroSum), archsimd.BroadcastFloat32x8(terms.step)
	blockIndex, blockSize := 0, terms.blockSize
	for index := range runs {
		blocks := runs[index].Blocks
		for offset := blockHeaderSize; offset < len(blocks); offset, blockIndex = offset+blockSize, blockIndex+1 {
			var words, odd archsimd.Uint16x16
			count, entries, codes := len(tables), &tables[0], cast.Pointer[[2][2][32]byte](&blocks[offset])
			for ; ; entries, codes = getNext(entries), getNext(codes) {
				first := lookUpHalfLine(archsimd.LoadUint8x32(&codes[0][0]), &entries[0][0], &entries[0][2], nibbleMask, nibbleShift).
					Add(lookUpHalfLine(archsimd.LoadUint8x32(&codes[0][1]), &entries[0][1], &entries[0][3], nibbleMask, nibbleShift)).AsUint16x16()
				second := lookUpHalfLine(archsimd.LoadUint8x32(&codes[1][0]), &entries[1][0], &entries[1][2], nibbleMask, nibbleShift).
					Add(lookUpHalfLine(archsimd.LoadUint8x32(&codes[1][1]), &entries[1][1], &entries[1][3], nibbleMask, nibbleShift)).AsUint16x16()
				words, odd = words.Add(first.Add(second)), odd.Add(first.MulHigh(byteShift).Add(second.MulHigh(byteShift)))
				if count--; count == 0 {
					break
				}
			}
			low, high := separateRows(words, odd)
			low.ExtendToUint32().AsInt32x8().ConvertToFloat32().Sub(zeroSums).Mul(steps).Store(&outputs[blockIndex][0])
			high.ExtendToUint32().AsInt32x8().ConvertToFloat32().Sub(zeroSums).Mul(steps).Store(&outputs[blockIndex][1])
		}
	}
	archsimd.ClearAVXUpperBits()
}

// exclusionMasks[bits][lane] has all bits set, which is a NaN, if bits has the bit of lane.
var exclusionMasks = func() (masks [256][8]uint32) {
	for bits := range masks {
		for lane := range masks[bits] {
			masks[bits][lane] = -uint32(bits >> lane & 1)
		}
	}
	return masks
}()

// applyFactorsAVX2 turns the outputs of sumCodesAVX2 into estimates, and returns the lowest.
//
//go:norace
func applyFactorsAVX2(outputs [][2]octet, runs []Run, terms *scanTerms) float32 {
	weights, tailWeights := archsimd.BroadcastFloat32x8(terms.weight), archsimd.BroadcastFloat32x8(terms.tail.weight)
	usualNorms, excessWeights := archsimd.BroadcastFloat32x8(terms.tail.usualNorm), archsimd.BroadcastFloat32x8(terms.tail.excessWeight)
	units, bases, scaleMask := archsimd.BroadcastFloat32x8(terms.unit), archsimd.BroadcastFloat32x8(terms.base), archsimd.BroadcastUint32x8(0xffff0000)
	maxValues, minValues := archsimd.BroadcastFloat32x8(math.MaxFloat32), archsimd.BroadcastFloat32x8(-math.MaxFloat32)
	minimums, blockIndex, blockSize := archsimd.BroadcastFloat32x8(-negativeInfinity), 0, terms.blockSize
	for index := range runs {
		blocks, excludedRows := runs[index].Blocks, runs[index].ExcludedRows
		for offset := 0; offset < len(blocks); offset, blockIndex = offset+blockSize, blockIndex+1 {
			factors, output := (*[2][2]octet)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(blocks)), offset)), &outputs[blockIndex]
			for half := range output {
				halves := archsimd.LoadFloat32x8(&factors[0][half]).AsUint32x8()
				norms := halves.ShiftAllLeft(16).AsFloat32x8()
				values := archsimd.LoadFloat32x8(&output[half]).Mul(halves.And(scaleMask).AsFloat32x8()).
					Add(archsimd.LoadFloat32x8(&factors[1][half]).Mul(weights)).Sub(norms.Mul(tailWeights).Add(norms.Max(usualNorms).Sub(usualNorms).Mul(excessWeights))).
					Mul(units).Add(bases).Min(maxValues).Max(minValues).AsUint32x8().Or(archsimd.LoadUint32x8(&exclusionMasks[uint8(excludedRows)])).AsFloat32x8()
				values.Store(&output[half])
				minimums, excludedRows = values.Merge(minimums, values.Less(minimums)), excludedRows>>8
			}
		}
	}
	return reduceMinimumAVX2(minimums)
}

// reduceMinimumAVX2 takes no NaN, and ends a kernel.
func reduceMinimumAVX2(minimums archsimd.Float32x8) float32 {
	var lanes octet
	minimums = minimums.Min(minimums.Select128FromPair(1, 0, minimums))
	minimums = minimums.Min(minimums.AsInt32x8().PermuteScalarsGrouped(2, 3, 0, 1).AsFloat32x8())
	minimums.Min(minimums.AsInt32x8().PermuteScalarsGrouped(1, 0, 3, 2).AsFloat32x8()).Store(&lanes)
	archsimd.ClearAVXUpperBits()
	return lanes[0]
}

// findMinimumAVX2 compares and merges, because the compiler may swap the operands of Min, which decide about NaN.
func findMinimumAVX2(values []float32) float32 {
	pairs, low := cast.Slice[[2]octet](values), archsimd.BroadcastFloat32x8(-negativeInfinity)
	high := low
	for index := range pairs {
		first, second := archsimd.LoadFloat32x8(&pairs[index][0]), archsimd.LoadFloat32x8(&pairs[index][1])
		low, high = first.Merge(low, first.Less(low)), second.Merge(high, second.Less(high))
	}
	return reduceMinimumAVX2(low.Min(high))
}

//go:norace
func subtractRadiiAVX2(estimates []float32, radii []GroupRadius, weight float32) float32 {
	pairs := cast.Slice[[2]octet](estimates)
	rows := cast.Slice[[BlockRowCount]uint8](radii)[:len(pairs)]
	weights, minValues := archsimd.BroadcastFloat32x8(weight), archsimd.BroadcastFloat32x8(-math.MaxFloat32)
	bases, zeros := archsimd.BroadcastUint32x8(groupRadiusBase), archsimd.Uint32x8{}
	minimums := archsimd.BroadcastFloat32x8(-negativeInfinity)
	for index := range pairs {
		words := archsimd.LoadUint8x16(&rows[index]).ExtendToUint16()
		low, high := words.GetLo().ExtendToUint32(), words.GetHi().ExtendToUint32()
		first := archsimd.LoadFloat32x8(&pairs[index][0]).Sub(zeros.Merge(low.ShiftAllLeft(groupRadiusShift).Add(bases), low.Equal(zeros)).AsFloat32x8().Mul(weights))
		second := archsimd.LoadFloat32x8(&pairs[index][1]).Sub(zeros.Merge(high.ShiftAllLeft(groupRadiusShift).Add(bases), high.Equal(zeros)).AsFloat32x8().Mul(weights))
		first, second = minValues.Merge(first, first.Less(minValues)), minValues.Merge(second, second.Less(minValues))
		first.Store(&pairs[index][0])
		second.Store(&pairs[index][1])
		minimums = first.Merge(minimums, first.Less(minimums))
		minimums = second.Merge(minimums, second.Less(minimums))
	}
	return reduceMinimumAVX2(minimums)
}

// nibbleBitCounts holds the number of set bits of each nibble, for both halves of a register.
var nibbleBitCounts = [32]byte{0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4, 0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4}

func compareSignsAVX2(signs []byte, pattern *SignPattern, maxDifference uint8) uint16 {
	pairs, patternPairs := cast.Slice[[32]byte](signs), cast.Pointer[[maxSignByteCount / 2][32]byte](pattern)
	nibbleMask, nibbleShift := archsimd.BroadcastUint8x32(15), archsimd.BroadcastUint16x16(nibbleShiftFactor)
	var counts archsimd.Uint8x32
	for index := range pairs {
		differences := archsimd.LoadUint8x32(&pairs[index]).Xor(archsimd.LoadUint8x32(&patternPairs[index]))
		counts = counts.Add(lookUpHalfLine(differences, &nibbleBitCounts, &nibbleBitCounts, nibbleMask, nibbleShift))
	}
	sums := counts.Add(counts.Select128FromPair(1, 0, counts)).AsInt8x32()
	rows := archsimd.BroadcastInt8x32(int8(maxDifference) + 1).Greater(sums).ToBits()
	archsimd.ClearAVXUpperBits()
	return uint16(rows)
}

func countAtMostAVX2(values []float32, limit float32) int {
	if len(values) == 0 {
		return 0
	}
	pairCount, pair, limits := len(values)/BlockRowCount, getFirst[[2]octet](values), archsimd.BroadcastFloat32x8(limit)
	var low, high archsimd.Int32x8
	for ; ; pair = getNext(pair) {
		low = low.Sub(archsimd.LoadFloat32x8(&pair[0]).LessEqual(limits).ToInt32x8())
		high = high.Sub(archsimd.LoadFloat32x8(&pair[1]).LessEqual(limits).ToInt32x8())
		if pairCount--; pairCount == 0 {
			break
		}
	}
	count := addIntegerLanes(low.Add(high))
	archsimd.ClearAVXUpperBits()
	return int(count)
}

func appendSetBits(indexes []uint32, mask uint64, start int) []uint32 {
	for ; mask != 0; mask &= mask - 1 {
		indexes = append(indexes, uint32(start+bits.TrailingZeros64(mask)))
	}
	return indexes
}

func appendIndexesAtMostAVX2(indexes []uint32, values []float32, limit float32) []uint32 {
	groups, limits := cast.Slice[[4]octet](values), archsimd.BroadcastFloat32x8(limit)
	for index := range groups {
		group := &groups[index]
		low := uint64(archsimd.LoadFloat32x8(&group[0]).LessEqual(limits).ToBits()) | uint64(archsimd.LoadFloat32x8(&group[1]).LessEqual(limits).ToBits())<<8
		high := uint64(archsimd.LoadFloat32x8(&group[2]).LessEqual(limits).ToBits()) | uint64(archsimd.LoadFloat32x8(&group[3]).LessEqual(limits).ToBits())<<8
		indexes = appendSetBits(indexes, low|high<<16, 32*index)
	}
	start := 32 * len(groups)
	for ; start+8 <= len(values); start += 8 {
		indexes = appendSetBits(indexes, uint64(archsimd.LoadFloat32x8Slice(values[start:]).LessEqual(limits).ToBits()), start)
	}
	archsimd.ClearAVXUpperBits()
	return appendIndexesFrom(indexes, values, start, limit)
}
