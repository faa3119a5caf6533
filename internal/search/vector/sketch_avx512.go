//go:build goexperiment.simd && amd64 && !go1.27

package vector

import (
	"math"
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// A step has three levels, which index a table of 64 entries. The even columns hold the first half of the rows.
var sketchKernelAVX512 = sketchKernel{
	name: "avx512", stepSize: 3, spanSteps: spanStepsAVX512, getColumn: func(row int) int { return 2*(row%32) + row/32 },
	subtractCenter: subtractCenterAVX2, quantize: quantizeSketchAVX2, computeNorm: computeMaskedNormAVX2,
	fillTables: newTableLayout(3, 3).fillTables, applyBound: applySketchBoundAVX512, applyLoneBound: applyLoneSketchBoundAVX512,
}

const spanStepsAVX512 = 22

// applySketchBoundAVX512 takes two instructions for 192 products. See addSpanAVX512 about its stepped pointers.
func applySketchBoundAVX512(panels []sketchLine, tables quadTables, deficits *quadDeficits, masks *quadMasks) {
	stepCount := len(tables[0])
nextPanel:
	for panel := 0; len(panels) > 0; panel, panels = panel+1, panels[sketchHeaderLineCount+stepCount:] {
		steps, previous := cast.Pointer[stepPair](&panels[sketchHeaderLineCount]), &deficits.initial
		table0, table1 := cast.Pointer[stepPair](&tables[0][0]), cast.Pointer[stepPair](&tables[1][0])
		table2, table3 := cast.Pointer[stepPair](&tables[2][0]), cast.Pointer[stepPair](&tables[3][0])
		var sum0, sum1, sum2, sum3, zero archsimd.Uint8x64
		for spanEnd := min(spanStepsAVX512, stepCount); ; spanEnd = min(spanEnd+spanStepsAVX512, stepCount) {
			for last := &panels[sketchHeaderLineCount+spanEnd-2]; ; {
				even, odd := archsimd.LoadUint8x64(&steps[0]), archsimd.LoadUint8x64(&steps[1])
				sum0, sum1 = sum0.AddSaturated(lookUpDeficits(table0, even, odd)), sum1.AddSaturated(lookUpDeficits(table1, even, odd))
				sum2, sum3 = sum2.AddSaturated(lookUpDeficits(table2, even, odd)), sum3.AddSaturated(lookUpDeficits(table3, even, odd))
				if &steps[0] == last {
					break
				}
				steps, table0, table1, table2, table3 = advancePointer(steps), advancePointer(table0), advancePointer(table1), advancePointer(table2), advancePointer(table3)
			}
			if spanEnd == stepCount {
				break
			}
			partial, limits := &deficits.partial, &deficits.prefixLimits
			endSpan(sum0, &previous[0], &partial[0])
			endSpan(sum1, &previous[1], &partial[1])
			endSpan(sum2, &previous[2], &partial[2])
			endSpan(sum3, &previous[3], &partial[3])
			if spanEnd == deficits.prefixStepCount &&
				exceedsLimit(&partial[0], limits[0]) && exceedsLimit(&partial[1], limits[1]) && exceedsLimit(&partial[2], limits[2]) && exceedsLimit(&partial[3], limits[3]) {
				masks[0][panel], masks[1][panel], masks[2][panel], masks[3][panel] = 0, 0, 0, 0
				continue nextPanel
			}
			sum0, sum1, sum2, sum3, previous = zero, zero, zero, zero, partial
			steps, table0, table1, table2, table3 = advancePointer(steps), advancePointer(table0), advancePointer(table1), advancePointer(table2), advancePointer(table3)
		}
		header := cast.Pointer[sketchHeader](&panels[0])
		masks[0][panel] &^= header.compareSlacks(addSpanSums(sum0, &previous[0]))
		masks[1][panel] &^= header.compareSlacks(addSpanSums(sum1, &previous[1]))
		masks[2][panel] &^= header.compareSlacks(addSpanSums(sum2, &previous[2]))
		masks[3][panel] &^= header.compareSlacks(addSpanSums(sum3, &previous[3]))
	}
	archsimd.ClearAVXUpperBits()
}

// applyLoneSketchBoundAVX512 has fewer instructions per cache line, so the CPU overlaps more cache misses.
func applyLoneSketchBoundAVX512(panels, tables []sketchLine, deficits *quadDeficits, mask *tileMask) {
	tablePairs := cast.Slice[stepPair](tables)
	for panel := 0; len(panels) > 0; panel, panels = panel+1, panels[sketchHeaderLineCount+len(tables):] {
		steps, previous := cast.Slice[stepPair](panels[sketchHeaderLineCount:])[:len(tablePairs)], &deficits.initial[0]
		for pair := 0; ; previous = &deficits.partial[0] {
			var sum archsimd.Uint8x64
			for end := min(pair+spanStepsAVX512/2, len(steps)); pair < end; pair++ {
				sum = sum.AddSaturated(lookUpDeficits(&tablePairs[pair], archsimd.LoadUint8x64(&steps[pair][0]), archsimd.LoadUint8x64(&steps[pair][1])))
			}
			if pair == len(steps) {
				mask[panel] &^= cast.Pointer[sketchHeader](&panels[0]).compareSlacks(addSpanSums(sum, previous))
				break
			}
			if endSpan(sum, previous, &deficits.partial[0]); 2*pair == deficits.prefixStepCount && exceedsLimit(&deficits.partial[0], deficits.prefixLimits[0]) {
				mask[panel] = 0
				break
			}
		}
	}
	archsimd.ClearAVXUpperBits()
}

func lookUpDeficits(tables *stepPair, even, odd archsimd.Uint8x64) archsimd.Uint8x64 {
	return archsimd.LoadUint8x64(&tables[0]).Permute(even).AddSaturated(archsimd.LoadUint8x64(&tables[1]).Permute(odd))
}

// addSpanSums returns the deficits of both halves of a panel. See splitNibbles about MulHigh.
func addSpanSums(sums archsimd.Uint8x64, previous *[2][32]int16) (low, high archsimd.Int16x32) {
	return sums.AsUint16x32().And(archsimd.BroadcastUint16x32(0xff)).AsInt16x32().Add(archsimd.LoadInt16x32(&previous[0])),
		sums.AsUint16x32().MulHigh(archsimd.BroadcastUint16x32(1 << 8)).AsInt16x32().Add(archsimd.LoadInt16x32(&previous[1]))
}

func endSpan(sums archsimd.Uint8x64, previous, deficits *[2][32]int16) {
	low, high := addSpanSums(sums, previous)
	low.Store(&deficits[0])
	high.Store(&deficits[1])
}

// compareSlacks returns the rows whose deficit exceeds their slack.
func (h *sketchHeader) compareSlacks(low, high archsimd.Int16x32) uint64 {
	return uint64(low.Greater(archsimd.LoadInt16x32(&h.slacks[0])).ToBits()) | uint64(high.Greater(archsimd.LoadInt16x32(&h.slacks[1])).ToBits())<<32
}

// exceedsLimit reports whether every deficit is above limit.
func exceedsLimit(deficits *[2][32]int16, limit int16) bool {
	return archsimd.LoadInt16x32(&deficits[0]).Min(archsimd.LoadInt16x32(&deficits[1])).Greater(archsimd.BroadcastInt16x32(limit)).ToBits() == math.MaxUint32
}
