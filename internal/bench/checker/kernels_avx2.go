//go:build goexperiment.simd && amd64 && !go1.27

package checker

import (
	"math"
	"simd/archsimd"
	"unsafe"
)

// panelRegisters is one component of a panel, or one row of a tile.
type panelRegisters struct{ low, high archsimd.Float32x8 }

func castRegisters(lanes *[panelWidth]float32) *panelRegisters {
	return (*panelRegisters)(unsafe.Pointer(lanes))
}

// multiplyTile computes the same as multiplyTilePortable, up to rounding.
func multiplyTile(output *tile, rows []float32, components [][panelWidth]float32) {
	if !archsimd.X86.AVX2() || !archsimd.X86.FMA() {
		multiplyTilePortable(output, rows, components)
		return
	}
	dimension := len(components)
	row0, row1, row2, row3 := rows[:dimension], rows[dimension:][:dimension], rows[2*dimension:][:dimension], rows[3*dimension:][:dimension]
	var low0, low1, low2, low3, high0, high1, high2, high3 archsimd.Float32x8
	for index := range components {
		queries := castRegisters(&components[index])
		low, high := queries.low, queries.high
		value := archsimd.BroadcastFloat32x8(row0[index])
		low0, high0 = value.MulAdd(low, low0), value.MulAdd(high, high0)
		value = archsimd.BroadcastFloat32x8(row1[index])
		low1, high1 = value.MulAdd(low, low1), value.MulAdd(high, high1)
		value = archsimd.BroadcastFloat32x8(row2[index])
		low2, high2 = value.MulAdd(low, low2), value.MulAdd(high, high2)
		value = archsimd.BroadcastFloat32x8(row3[index])
		low3, high3 = value.MulAdd(low, low3), value.MulAdd(high, high3)
	}
	*castRegisters(&output[0]), *castRegisters(&output[1]) = panelRegisters{low0, high0}, panelRegisters{low1, high1}
	*castRegisters(&output[2]), *castRegisters(&output[3]) = panelRegisters{low2, high2}, panelRegisters{low3, high3}
	archsimd.ClearAVXUpperBits()
}

func computeDotProduct(first, second []float32) float64 {
	if !archsimd.X86.AVX2() || len(first)%4 != 0 {
		return computeDotProductPortable(first, second)
	}
	var lanes archsimd.Float64x4
	for ; len(first) >= 4 && len(second) >= 4; first, second = first[4:], second[4:] {
		left, right := archsimd.LoadFloat32x4((*[4]float32)(first)), archsimd.LoadFloat32x4((*[4]float32)(second))
		lanes = lanes.Add(left.ConvertToFloat64().Mul(right.ConvertToFloat64()))
	}
	var sums [4]float64
	lanes.Store(&sums)
	archsimd.ClearAVXUpperBits()
	return sums[0] + sums[1] + sums[2] + sums[3]
}

// estimateDotProduct sums in float32.
func estimateDotProduct(first, second []float32) float64 {
	if !archsimd.X86.AVX2() || len(first)%32 != 0 {
		return computeDotProductPortable(first, second)
	}
	var sum0, sum1, sum2, sum3 archsimd.Float32x8
	for ; len(first) >= 32 && len(second) >= 32; first, second = first[32:], second[32:] {
		sum0 = sum0.Add(archsimd.LoadFloat32x8Slice(first[:8]).Mul(archsimd.LoadFloat32x8Slice(second[:8])))
		sum1 = sum1.Add(archsimd.LoadFloat32x8Slice(first[8:16]).Mul(archsimd.LoadFloat32x8Slice(second[8:16])))
		sum2 = sum2.Add(archsimd.LoadFloat32x8Slice(first[16:24]).Mul(archsimd.LoadFloat32x8Slice(second[16:24])))
		sum3 = sum3.Add(archsimd.LoadFloat32x8Slice(first[24:32]).Mul(archsimd.LoadFloat32x8Slice(second[24:32])))
	}
	var sums [8]float32
	sum0.Add(sum1).Add(sum2.Add(sum3)).Store(&sums)
	archsimd.ClearAVXUpperBits()
	return float64(sums[0] + sums[1] + sums[2] + sums[3] + sums[4] + sums[5] + sums[6] + sums[7])
}

func scaleValues(values []float32, scale float32) {
	if archsimd.X86.AVX2() {
		for scales := archsimd.BroadcastFloat32x8(scale); len(values) >= 8; values = values[8:] {
			archsimd.LoadFloat32x8Slice(values).Mul(scales).StoreSlice(values)
		}
		archsimd.ClearAVXUpperBits()
	}
	scaleValuesPortable(values, scale)
}

// roundValues gives the bits of roundValuesPortable.
func (p precision) roundValues(values []float32) {
	if archsimd.X86.AVX2() {
		mask, step := uint32(1)<<p.droppedBitCount-1, float32(max(p.subnormalStep, 0x1p-100))
		steps, inverseSteps := archsimd.BroadcastFloat32x8(step), archsimd.BroadcastFloat32x8(1/step)
		minNormals, magnitudeMasks := archsimd.BroadcastFloat32x8(float32(p.minNormal)).AsInt32x8(), archsimd.BroadcastInt32x8(math.MaxInt32)
		halves, keptMasks := archsimd.BroadcastUint32x8(mask/2), archsimd.BroadcastUint32x8(^mask)
		ones, shifts := archsimd.BroadcastUint32x8(1), archsimd.BroadcastUint32x8(uint32(p.droppedBitCount))
		for ; len(values) >= 8; values = values[8:] {
			loaded := archsimd.LoadFloat32x8Slice(values)
			bits := loaded.AsUint32x8()
			normal := bits.Add(halves).Add(bits.ShiftRight(shifts).And(ones)).And(keptMasks).AsFloat32x8()
			isSubnormal := minNormals.Greater(loaded.AsInt32x8().And(magnitudeMasks))
			loaded.Mul(inverseSteps).RoundToEven().Mul(steps).Merge(normal, isSubnormal).StoreSlice(values)
		}
		archsimd.ClearAVXUpperBits()
	}
	p.roundValuesPortable(values)
}
