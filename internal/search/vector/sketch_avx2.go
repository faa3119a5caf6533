//go:build goexperiment.simd && amd64 && !go1.27

package vector

import (
	"math"
	"simd/archsimd"
	"slices"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

func detectSketchKernels() []*sketchKernel {
	var kernels []*sketchKernel
	if archsimd.X86.AVX512() && archsimd.X86.AVX512VBMI() {
		kernels = append(kernels, &sketchKernelAVX512)
	}
	if archsimd.X86.AVX2() && archsimd.X86.FMA() {
		kernels = append(kernels, &sketchKernelAVX2)
	}
	return kernels
}

// A step has four levels, and each nibble indexes its own table of 16 entries.
var sketchKernelAVX2 = sketchKernel{
	name: "avx2", stepSize: 4, spanSteps: spanStepsAVX2, getColumn: func(row int) int { return row },
	subtractCenter: subtractCenterAVX2, quantize: quantizeSketchAVX2, computeNorm: computeMaskedNormAVX2,
	fillTables: newTableLayout(4, 2).fillTables, applyBound: applySketchBoundAVX2, applyLoneBound: applyLoneSketchBoundAVX2,
}

const spanStepsAVX2 = 16

// lineHalves is a step for both halves of a panel's rows, or the tables of both nibbles.
type lineHalves = [2][32]uint8

// halfDeficits holds the deficits or slacks of a half's even and odd rows at indexes 0 and 2.
type halfDeficits = [3][16]int16

func selectHalf(deficits *[2][32]int16, half int) *halfDeficits {
	return cast.Pointer[halfDeficits](&deficits[0][half&1*16])
}

// applySketchBoundAVX2 is applySketchBoundAVX512 on each half of a panel in turn.
func applySketchBoundAVX2(panels []sketchLine, tables quadTables, deficits *quadDeficits, masks *quadMasks) {
	stepCount, halfMasks := len(tables[0]), cast.Pointer[[quadSize][2 * len(tileMask{})]uint32](masks)
	lineCount := sketchHeaderLineCount + stepCount
nextHalf:
	for half := 0; half/2*lineCount < len(panels); half++ {
		lines, previous := panels[half/2*lineCount:], &deficits.initial
		steps := cast.Pointer[[3][32]uint8](&lines[sketchHeaderLineCount][half&1*32])
		table0, table1 := cast.Pointer[[2]lineHalves](&tables[0][0]), cast.Pointer[[2]lineHalves](&tables[1][0])
		table2, table3 := cast.Pointer[[2]lineHalves](&tables[2][0]), cast.Pointer[[2]lineHalves](&tables[3][0])
		advancePointers := func() {
			steps = (*[3][32]uint8)(unsafe.Add(unsafe.Pointer(steps), unsafe.Sizeof(stepPair{})))
			table0, table1, table2, table3 = advancePointer(table0), advancePointer(table1), advancePointer(table2), advancePointer(table3)
		}
		var sum0, sum1, sum2, sum3, zero archsimd.Uint8x32
		for spanEnd := min(spanStepsAVX2, stepCount); ; spanEnd = min(spanEnd+spanStepsAVX2, stepCount) {
			nibbleMask, nibbleShift := archsimd.BroadcastUint8x32(0xf), archsimd.BroadcastUint16x16(1<<12)
			for last := &lines[sketchHeaderLineCount+spanEnd-2][half&1*32]; ; advancePointers() {
				evenLow, evenHigh := splitNibbles(&steps[0], nibbleMask, nibbleShift)
				oddLow, oddHigh := splitNibbles(&steps[2], nibbleMask, nibbleShift)
				sum0 = sum0.AddSaturated(lookUpNibbles(&table0[0], evenLow, evenHigh).AddSaturated(lookUpNibbles(&table0[1], oddLow, oddHigh)))
				sum1 = sum1.AddSaturated(lookUpNibbles(&table1[0], evenLow, evenHigh).AddSaturated(lookUpNibbles(&table1[1], oddLow, oddHigh)))
				sum2 = sum2.AddSaturated(lookUpNibbles(&table2[0], evenLow, evenHigh).AddSaturated(lookUpNibbles(&table2[1], oddLow, oddHigh)))
				sum3 = sum3.AddSaturated(lookUpNibbles(&table3[0], evenLow, evenHigh).AddSaturated(lookUpNibbles(&table3[1], oddLow, oddHigh)))
				if &steps[0][0] == last {
					break
				}
			}
			if spanEnd == stepCount {
				break
			}
			partial, limits := &deficits.partial, &deficits.prefixLimits
			endHalfSpan(sum0, selectHalf(&previous[0], 0), selectHalf(&partial[0], 0))
			endHalfSpan(sum1, selectHalf(&previous[1], 0), selectHalf(&partial[1], 0))
			endHalfSpan(sum2, selectHalf(&previous[2], 0), selectHalf(&partial[2], 0))
			endHalfSpan(sum3, selectHalf(&previous[3], 0), selectHalf(&partial[3], 0))
			if spanEnd == deficits.prefixStepCount &&
				halfExceedsLimit(selectHalf(&partial[0], 0), limits[0]) && halfExceedsLimit(selectHalf(&partial[1], 0), limits[1]) &&
				halfExceedsLimit(selectHalf(&partial[2], 0), limits[2]) && halfExceedsLimit(selectHalf(&partial[3], 0), limits[3]) {
				halfMasks[0][half], halfMasks[1][half], halfMasks[2][half], halfMasks[3][half] = 0, 0, 0, 0
				continue nextHalf
			}
			sum0, sum1, sum2, sum3, previous = zero, zero, zero, zero, partial
			advancePointers()
		}
		slacks := selectHalf(&cast.Pointer[sketchHeader](&lines[0]).slacks, half)
		halfMasks[0][half] &^= compareHalfSlacks(sum0, selectHalf(&previous[0], 0), slacks)
		halfMasks[1][half] &^= compareHalfSlacks(sum1, selectHalf(&previous[1], 0), slacks)
		halfMasks[2][half] &^= compareHalfSlacks(sum2, selectHalf(&previous[2], 0), slacks)
		halfMasks[3][half] &^= compareHalfSlacks(sum3, selectHalf(&previous[3], 0), slacks)
	}
	archsimd.ClearAVXUpperBits()
}

func applyLoneSketchBoundAVX2(panels, tables []sketchLine, deficits *quadDeficits, mask *tileMask) {
	nibbleTables, partial, limit := cast.Slice[lineHalves](tables), &deficits.partial[0], deficits.prefixLimits[0]
	nibbleMask, nibbleShift := archsimd.BroadcastUint8x32(0xf), archsimd.BroadcastUint16x16(1<<12)
	for panel := 0; len(panels) > 0; panel, panels = panel+1, panels[sketchHeaderLineCount+len(tables):] {
		steps, previous := cast.Slice[lineHalves](panels[sketchHeaderLineCount:])[:len(nibbleTables)], &deficits.initial[0]
		for step := 0; ; previous = partial {
			var first, second archsimd.Uint8x32
			for end := min(step+spanStepsAVX2, len(steps)); step < end; step++ {
				firstLow, firstHigh := splitNibbles(&steps[step][0], nibbleMask, nibbleShift)
				secondLow, secondHigh := splitNibbles(&steps[step][1], nibbleMask, nibbleShift)
				first = first.AddSaturated(lookUpNibbles(&nibbleTables[step], firstLow, firstHigh))
				second = second.AddSaturated(lookUpNibbles(&nibbleTables[step], secondLow, secondHigh))
			}
			if step == len(steps) {
				slacks := &cast.Pointer[sketchHeader](&panels[0]).slacks
				mask[panel] &^= uint64(compareHalfSlacks(first, selectHalf(previous, 0), selectHalf(slacks, 0))) |
					uint64(compareHalfSlacks(second, selectHalf(previous, 1), selectHalf(slacks, 1)))<<32
				break
			}
			endHalfSpan(first, selectHalf(previous, 0), selectHalf(partial, 0))
			endHalfSpan(second, selectHalf(previous, 1), selectHalf(partial, 1))
			if step == deficits.prefixStepCount && halfExceedsLimit(selectHalf(partial, 0), limit) && halfExceedsLimit(selectHalf(partial, 1), limit) {
				mask[panel] = 0
				break
			}
		}
	}
	archsimd.ClearAVXUpperBits()
}

// splitNibbles shifts with MulHigh, because the compiler loads the count of a right shift with an SSE instruction.
func splitNibbles(step *[32]uint8, mask archsimd.Uint8x32, shift archsimd.Uint16x16) (low, high archsimd.Int8x32) {
	levels := archsimd.LoadUint8x32(step)
	return levels.And(mask).AsInt8x32(), levels.AsUint16x16().MulHigh(shift).AsUint8x32().And(mask).AsInt8x32()
}

func lookUpNibbles(tables *lineHalves, low, high archsimd.Int8x32) archsimd.Uint8x32 {
	return archsimd.LoadUint8x32(&tables[0]).PermuteOrZeroGrouped(low).AddSaturated(archsimd.LoadUint8x32(&tables[1]).PermuteOrZeroGrouped(high))
}

// byteOperands holds the mask of the low bytes, and the multiplier that shifts by one byte.
var byteOperands = [2][16]uint16{[16]uint16(slices.Repeat([]uint16{0xff}, 16)), [16]uint16(slices.Repeat([]uint16{1 << 8}, 16))}

func addHalfSums(sums archsimd.Uint8x32, previous *halfDeficits) (even, odd archsimd.Int16x16) {
	return sums.AsUint16x16().And(archsimd.LoadUint16x16(&byteOperands[0])).AsInt16x16().Add(archsimd.LoadInt16x16(&previous[0])),
		sums.AsUint16x16().MulHigh(archsimd.LoadUint16x16(&byteOperands[1])).AsInt16x16().Add(archsimd.LoadInt16x16(&previous[2]))
}

func endHalfSpan(sums archsimd.Uint8x32, previous, deficits *halfDeficits) {
	even, odd := addHalfSums(sums, previous)
	even.Store(&deficits[0])
	odd.Store(&deficits[2])
}

// compareHalfSlacks returns the rows whose deficit exceeds their slack.
func compareHalfSlacks(sums archsimd.Uint8x32, previous, slacks *halfDeficits) uint32 {
	even, odd := addHalfSums(sums, previous)
	even, odd = even.Greater(archsimd.LoadInt16x16(&slacks[0])).ToInt16x16(), odd.Greater(archsimd.LoadInt16x16(&slacks[2])).ToInt16x16()
	lowBytes := archsimd.LoadUint16x16(&byteOperands[0]).AsInt16x16()
	return archsimd.Int8x32{}.Greater(even.And(lowBytes).Or(odd.AndNot(lowBytes)).AsInt8x32()).ToBits()
}

func halfExceedsLimit(deficits *halfDeficits, limit int16) bool {
	isAbove := archsimd.LoadInt16x16(&deficits[0]).Min(archsimd.LoadInt16x16(&deficits[2])).Greater(archsimd.BroadcastInt16x16(limit))
	return archsimd.Int8x32{}.Greater(isAbove.ToInt16x16().AsInt8x32()).ToBits() == math.MaxUint32
}
