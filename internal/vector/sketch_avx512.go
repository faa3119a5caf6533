//go:build goexperiment.simd && amd64

package vector

import (
	"math"
	"simd/archsimd"
)

func detectSketchKernel() *sketchKernel {
	if !archsimd.X86.AVX512() || !archsimd.X86.AVX512VBMI() {
		return nil
	}
	return &sketchKernel{subtractCenterAVX512, quantizeSketchAVX512, computeMaskedNormAVX512, fillTablesAVX512, applySketchBoundAVX512, applyLoneSketchBoundAVX512}
}

type stepPair = [2]sketchLine

// applySketchBoundAVX512 takes two instructions for 192 products. See addSpanAVX512 about its stepped pointers.
func applySketchBoundAVX512(panels []sketchLine, tables quadTables, deficits *quadDeficits, masks *quadMasks) {
	stepCount := len(tables[0])
nextPanel:
	for panel := 0; len(panels) > 0; panel, panels = panel+1, panels[sketchHeaderLineCount+stepCount:] {
		steps, previous := castPointer[stepPair](&panels[sketchHeaderLineCount]), &deficits.initial
		table0, table1 := castPointer[stepPair](&tables[0][0]), castPointer[stepPair](&tables[1][0])
		table2, table3 := castPointer[stepPair](&tables[2][0]), castPointer[stepPair](&tables[3][0])
		var sum0, sum1, sum2, sum3, zero archsimd.Uint8x64
		for spanEnd := min(sketchSpanSteps, stepCount); ; spanEnd = min(spanEnd+sketchSpanSteps, stepCount) {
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
		header := castPointer[sketchHeader](&panels[0])
		masks[0][panel] &^= header.compareSlacks(addSpanSums(sum0, &previous[0]))
		masks[1][panel] &^= header.compareSlacks(addSpanSums(sum1, &previous[1]))
		masks[2][panel] &^= header.compareSlacks(addSpanSums(sum2, &previous[2]))
		masks[3][panel] &^= header.compareSlacks(addSpanSums(sum3, &previous[3]))
	}
	archsimd.ClearAVXUpperBits()
}

// applyLoneSketchBoundAVX512 has fewer instructions per cache line, so the CPU overlaps more cache misses.
func applyLoneSketchBoundAVX512(panels, tables []sketchLine, deficits *quadDeficits, mask *tileMask) {
	tablePairs := castSlice[stepPair](tables)
	for panel := 0; len(panels) > 0; panel, panels = panel+1, panels[sketchHeaderLineCount+len(tables):] {
		steps, previous := castSlice[stepPair](panels[sketchHeaderLineCount:])[:len(tablePairs)], &deficits.initial[0]
		for pair := 0; ; previous = &deficits.partial[0] {
			var sum archsimd.Uint8x64
			for end := min(pair+sketchSpanSteps/2, len(steps)); pair < end; pair++ {
				sum = sum.AddSaturated(lookUpDeficits(&tablePairs[pair], archsimd.LoadUint8x64(&steps[pair][0]), archsimd.LoadUint8x64(&steps[pair][1])))
			}
			if pair == len(steps) {
				mask[panel] &^= castPointer[sketchHeader](&panels[0]).compareSlacks(addSpanSums(sum, previous))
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

// addSpanSums returns the deficits of both halves of a panel.
func addSpanSums(sums archsimd.Uint8x64, previous *[2][32]int16) (low, high archsimd.Int16x32) {
	return sums.AsUint16x32().And(archsimd.BroadcastUint16x32(0xff)).AsInt16x32().Add(archsimd.LoadInt16x32(&previous[0])),
		sums.AsUint16x32().ShiftAllRight(8).AsInt16x32().Add(archsimd.LoadInt16x32(&previous[1]))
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

func subtractCenterAVX512(vector, center []componentGroup) (norm, residualNorm float32) {
	var squares, residualSquares archsimd.Float32x16
	for index := range vector {
		values := archsimd.LoadFloat32x16(&vector[index])
		squares = squares.Add(values.Mul(values))
	}
	norms := sumWideLanes(squares).Sqrt()
	scale := archsimd.BroadcastFloat32x4(1).Div(norms.Max(archsimd.BroadcastFloat32x4(minSketchNorm))).Broadcast1To16()
	for index := range vector {
		values := archsimd.LoadFloat32x16(&vector[index]).Mul(scale).Sub(archsimd.LoadFloat32x16(&center[index]))
		values.Store(&vector[index])
		residualSquares = residualSquares.Add(values.Mul(values))
	}
	norm, residualNorm = norms.GetElem(0), sumWideLanes(residualSquares).Sqrt().GetElem(0)
	archsimd.ClearAVXUpperBits()
	return norm, residualNorm
}

func quantizeSketchAVX512(residual []componentGroup, scale float32, levels []uint8) {
	var minLevel archsimd.Float32x16
	maxLevel, offset := archsimd.BroadcastFloat32x16(maxSketchLevel), archsimd.BroadcastFloat32x16(sketchLevelOffset)
	scales, output := archsimd.BroadcastFloat32x16(scale), castSlice[[16]int8](levels)[:len(residual)]
	for index := range residual {
		values := archsimd.LoadFloat32x16(&residual[index]).MulAdd(scales, offset)
		rounded := values.RoundToEvenScaled(0).Max(minLevel).Min(maxLevel)
		rounded.ConvertToInt32().TruncateToInt8().Store(&output[index])
		values.Sub(rounded).Store(&residual[index])
	}
	archsimd.ClearAVXUpperBits()
}

func computeMaskedNormAVX512(vector, mask []componentGroup) float32 {
	var squares archsimd.Float32x16
	for index := range vector {
		values := archsimd.LoadFloat32x16(&vector[index]).Mul(archsimd.LoadFloat32x16(&mask[index]))
		squares = squares.Add(values.Mul(values))
	}
	norm := sumWideLanes(squares).Sqrt().GetElem(0)
	archsimd.ClearAVXUpperBits()
	return norm
}

func sumWideLanes(values archsimd.Float32x16) archsimd.Float32x4 {
	return sumLanes(values.GetLo().Add(values.GetHi()))
}

// tableLevels[c] holds the level of a step's component c for each table index.
var tableLevels = func() (levels [sketchStepSize][4][16]float32) {
	for component := range levels {
		for index := range sketchRowCount {
			levels[component][index/16][index%16] = float32(index >> (2 * component) & maxSketchLevel)
		}
	}
	return levels
}()

func fillTablesAVX512(weights []float32, tables []sketchLine) {
	var zero archsimd.Float32x16
	maxLevel, maxDeficit := archsimd.BroadcastFloat32x16(maxSketchLevel), archsimd.BroadcastFloat32x16(math.MaxUint8)
	for step := range tables {
		quarters := castPointer[[4][16]int8](&tables[step])
		for quarter := range quarters {
			deficits := zero
			for component := range sketchStepSize {
				weight := archsimd.BroadcastFloat32x16(weights[component*len(tables)+step])
				deficits = deficits.Add(weight.Max(zero).Mul(maxLevel).Sub(weight.Mul(archsimd.LoadFloat32x16(&tableLevels[component][quarter]))))
			}
			deficits.Min(maxDeficit).ConvertToInt32().TruncateToInt8().Store(&quarters[quarter])
		}
	}
	archsimd.ClearAVXUpperBits()
}
