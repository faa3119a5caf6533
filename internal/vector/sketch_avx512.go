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
	return &sketchKernel{subtractCenterAVX512, quantizeSketchAVX512, fillTablesAVX512, applySketchBoundAVX512}
}

// applySketchBoundAVX512 takes two instructions for 192 products. See addSpanAVX512 about its stepped pointers.
func applySketchBoundAVX512(panels []sketchLine, tables quadTables, deficits *quadDeficits, masks *quadMasks) {
	type stepPair = [2]sketchLine
	stepCount := len(tables[0])
	lowBytes := archsimd.BroadcastUint16x32(0xff)
	for panel := 0; len(panels) > 0; panel, panels = panel+1, panels[sketchHeaderLineCount+stepCount:] {
		codes, previous := castPointer[stepPair](&panels[sketchHeaderLineCount]), &deficits.initial
		table0, table1 := castPointer[stepPair](&tables[0][0]), castPointer[stepPair](&tables[1][0])
		table2, table3 := castPointer[stepPair](&tables[2][0]), castPointer[stepPair](&tables[3][0])
		var sum0, sum1, sum2, sum3, zero archsimd.Uint8x64
		widen := func(sum archsimd.Uint8x64, previous *[2][32]int16) (low, high archsimd.Int16x32) {
			return sum.AsUint16x32().And(lowBytes).AsInt16x32().Add(archsimd.LoadInt16x32(&previous[0])),
				sum.AsUint16x32().ShiftAllRight(8).AsInt16x32().Add(archsimd.LoadInt16x32(&previous[1]))
		}
		for step, spanEnd := 2, min(sketchSpanSteps, stepCount); ; step += 2 {
			first, second := archsimd.LoadUint8x64(&codes[0]), archsimd.LoadUint8x64(&codes[1])
			sum0, sum1 = sum0.AddSaturated(lookUpDeficits(table0, first, second)), sum1.AddSaturated(lookUpDeficits(table1, first, second))
			sum2, sum3 = sum2.AddSaturated(lookUpDeficits(table2, first, second)), sum3.AddSaturated(lookUpDeficits(table3, first, second))
			if step == spanEnd {
				if step == stepCount {
					break
				}
				endSpan := func(query int, sum archsimd.Uint8x64, previous *sketchDeficits) {
					low, high := widen(sum, &previous[query])
					low.Store(&deficits.partial[query][0])
					high.Store(&deficits.partial[query][1])
				}
				endSpan(0, sum0, previous)
				endSpan(1, sum1, previous)
				endSpan(2, sum2, previous)
				endSpan(3, sum3, previous)
				sum0, sum1, sum2, sum3 = zero, zero, zero, zero
				previous, spanEnd = &deficits.partial, min(step+sketchSpanSteps, stepCount)
			}
			codes, table0, table1 = advancePointer(codes), advancePointer(table0), advancePointer(table1)
			table2, table3 = advancePointer(table2), advancePointer(table3)
		}
		header := castPointer[sketchHeader](&panels[0])
		lowSlacks, highSlacks := archsimd.LoadInt16x32(&header.slacks[0]), archsimd.LoadInt16x32(&header.slacks[1])
		compareSlacks := func(sum archsimd.Uint8x64, previous *[2][32]int16) uint64 {
			low, high := widen(sum, previous)
			return uint64(low.Greater(lowSlacks).ToBits()) | uint64(high.Greater(highSlacks).ToBits())<<32
		}
		masks[0][panel] &^= compareSlacks(sum0, &previous[0])
		masks[1][panel] &^= compareSlacks(sum1, &previous[1])
		masks[2][panel] &^= compareSlacks(sum2, &previous[2])
		masks[3][panel] &^= compareSlacks(sum3, &previous[3])
	}
	archsimd.ClearAVXUpperBits()
}

func lookUpDeficits(tables *[2]sketchLine, first, second archsimd.Uint8x64) archsimd.Uint8x64 {
	return archsimd.LoadUint8x64(&tables[0]).Permute(first).AddSaturated(archsimd.LoadUint8x64(&tables[1]).Permute(second))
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

func quantizeSketchAVX512(residual []componentGroup, dimension int, scale float32, levels []uint8) (squaredError float32) {
	var minLevel, squares, lastSquares archsimd.Float32x16
	maxLevel, offset := archsimd.BroadcastFloat32x16(maxSketchLevel), archsimd.BroadcastFloat32x16(sketchLevelOffset)
	scales, output := archsimd.BroadcastFloat32x16(scale), castSlice[[16]int8](levels)[:len(residual)]
	for index := range residual {
		values := archsimd.LoadFloat32x16(&residual[index]).MulAdd(scales, offset)
		rounded := values.RoundToEvenScaled(0).Max(minLevel).Min(maxLevel)
		rounded.ConvertToInt32().TruncateToInt8().Store(&output[index])
		squares, lastSquares = squares.Add(lastSquares), values.Sub(rounded).Mul(values.Sub(rounded))
	}
	unpaddedLanes := archsimd.Mask32x16FromBits(math.MaxUint16 >> (16*len(residual) - dimension))
	squaredError = sumWideLanes(squares.Add(lastSquares.Masked(unpaddedLanes))).GetElem(0)
	archsimd.ClearAVXUpperBits()
	return squaredError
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
