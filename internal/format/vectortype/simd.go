//go:build goexperiment.simd && amd64 && !go1.27

package vectortype

import (
	"simd/archsimd"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// Package archsimd lacks the F16C instructions, so float16 is converted with integer arithmetic. No operand is a
// subnormal float32 unless the input is, because some CPUs are very slow with those.
const (
	// A normal float16 magnitude is that of the float32, less exponentOffset, shifted right by mantissaShift.
	exponentOffset = (127 - 15) << 23
	mantissaShift  = 13
	// These are float16 magnitudes.
	minNormalHalf, infiniteHalf = 0x0400, 0x7c00
	// subnormalUnit is the smallest positive float16, and also the unit in the last place of subnormalBias.
	subnormalUnit, subnormalBias = 0x1p-24, 0.5
)

func detectInstructionSet() instructionSet {
	switch {
	case archsimd.X86.AVX512():
		return avx512
	case archsimd.X86.AVX2():
		return avx2
	default:
		return portable
	}
}

func findMaxMagnitudeSIMD(values []float32) (maxBits uint32, count int) {
	if activeInstructionSet == portable {
		return 0, 0
	}
	inputs, mask := cast.Slice[[2][8]uint32](values), archsimd.BroadcastUint32x8(magnitudeMask)
	var first, second archsimd.Uint32x8
	for index := range inputs {
		first, second = first.Max(archsimd.LoadUint32x8(&inputs[index][0]).And(mask)), second.Max(archsimd.LoadUint32x8(&inputs[index][1]).And(mask))
	}
	var lanes [8]uint32
	first.Max(second).Store(&lanes)
	archsimd.ClearAVXUpperBits()
	return slices.Max(lanes[:]), 16 * len(inputs)
}

func findMaxHalfMagnitudeSIMD(halves []uint16) (maxBits uint16, count int) {
	if activeInstructionSet == portable {
		return 0, 0
	}
	inputs, mask := cast.Slice[[16]uint16](halves), archsimd.BroadcastUint16x16(halfMagnitudeMask)
	var maxima archsimd.Uint16x16
	for index := range inputs {
		maxima = maxima.Max(archsimd.LoadUint16x16(&inputs[index]).And(mask))
	}
	var lanes [16]uint16
	maxima.Store(&lanes)
	archsimd.ClearAVXUpperBits()
	return slices.Max(lanes[:]), 16 * len(inputs)
}

func (t Type) encodeHalvesSIMD(halves []uint16, values []float32) int {
	if activeInstructionSet == portable {
		return 0
	}
	inputs := cast.Slice[[8]int32](values)
	outputs := cast.Slice[[8]int16](halves)[:len(inputs)]
	magnitudes, one := archsimd.BroadcastInt32x8(magnitudeMask), archsimd.BroadcastInt32x8(1)
	if t == Float16 {
		offset, bias := archsimd.BroadcastInt32x8(1<<(mantissaShift-1)-1-exponentOffset), archsimd.BroadcastFloat32x8(subnormalBias)
		minNormal, overflow := archsimd.BroadcastFloat32x8(0x1p-14).AsInt32x8(), archsimd.BroadcastFloat32x8(0x1p16).AsInt32x8()
		for index := range inputs {
			bits := archsimd.LoadInt32x8(&inputs[index])
			magnitude := bits.And(magnitudes).Min(overflow)
			normal := magnitude.Add(offset).Add(magnitude.ShiftAllRight(mantissaShift).And(one)).ShiftAllRight(mantissaShift)
			subnormal := magnitude.AsFloat32x8().Add(bias).AsInt32x8().Sub(bias.AsInt32x8())
			storeHalves(&outputs[index], subnormal.Merge(normal, minNormal.Greater(magnitude)).Or(bits.AndNot(magnitudes).ShiftAllRight(16)))
		}
	} else {
		offset, infinity := archsimd.BroadcastInt32x8(0x7fff), archsimd.BroadcastInt32x8(infinityBits)
		for index := range inputs {
			bits := archsimd.LoadInt32x8(&inputs[index])
			magnitude := bits.And(magnitudes).Min(infinity)
			storeHalves(&outputs[index], magnitude.Add(offset).Add(magnitude.ShiftAllRight(16).And(one)).Or(bits.AndNot(magnitudes)).ShiftAllRight(16))
		}
	}
	archsimd.ClearAVXUpperBits()
	return 8 * len(inputs)
}

// storeHalves requires sign-extended halves.
func storeHalves(output *[8]int16, halves archsimd.Int32x8) {
	halves.GetLo().SaturateToInt16Concat(halves.GetHi()).Store(output)
}

func (t Type) decodeHalvesSIMD(values []float32, halves []uint16) int {
	switch activeInstructionSet {
	case avx512:
		return t.decodeHalvesAVX512(cast.Slice[[16]int32](values), cast.Slice[[16]int16](halves))
	case avx2:
		return t.decodeHalvesAVX2(cast.Slice[[8]int32](values), cast.Slice[[8]int16](halves))
	default:
		return 0
	}
}

func (t Type) decodeHalvesAVX2(outputs [][8]int32, inputs [][8]int16) int {
	outputs = outputs[:len(inputs)]
	if t == Float16 {
		magnitudes, signs, offset := archsimd.BroadcastInt32x8(0x7fff), archsimd.BroadcastInt32x8(^magnitudeMask), archsimd.BroadcastInt32x8(exponentOffset)
		minNormal, maxFinite, unit := archsimd.BroadcastInt32x8(minNormalHalf), archsimd.BroadcastInt32x8(infiniteHalf-1), archsimd.BroadcastFloat32x8(subnormalUnit)
		for index := range inputs {
			half := archsimd.LoadInt16x8(&inputs[index]).ExtendToInt32()
			magnitude := half.And(magnitudes)
			normal := magnitude.ShiftAllLeft(mantissaShift).Add(offset).Add(offset.Masked(magnitude.Greater(maxFinite)))
			magnitude.ConvertToFloat32().Mul(unit).AsInt32x8().Merge(normal, minNormal.Greater(magnitude)).Or(half.And(signs)).Store(&outputs[index])
		}
	} else {
		for index := range inputs {
			archsimd.LoadInt16x8(&inputs[index]).ExtendToInt32().ShiftAllLeft(16).Store(&outputs[index])
		}
	}
	archsimd.ClearAVXUpperBits()
	return 8 * len(inputs)
}

// decodeHalvesAVX512 is decodeHalvesAVX2 with twice the lanes. Searches decode far more components than writes encode.
func (t Type) decodeHalvesAVX512(outputs [][16]int32, inputs [][16]int16) int {
	outputs = outputs[:len(inputs)]
	if t == Float16 {
		magnitudes, signs, offset := archsimd.BroadcastInt32x16(0x7fff), archsimd.BroadcastInt32x16(^magnitudeMask), archsimd.BroadcastInt32x16(exponentOffset)
		minNormal, maxFinite, unit := archsimd.BroadcastInt32x16(minNormalHalf), archsimd.BroadcastInt32x16(infiniteHalf-1), archsimd.BroadcastFloat32x16(subnormalUnit)
		for index := range inputs {
			half := archsimd.LoadInt16x16(&inputs[index]).ExtendToInt32()
			magnitude := half.And(magnitudes)
			normal := magnitude.ShiftAllLeft(mantissaShift).Add(offset)
			normal = normal.Add(offset).Merge(normal, magnitude.Greater(maxFinite))
			magnitude.ConvertToFloat32().Mul(unit).AsInt32x16().Merge(normal, minNormal.Greater(magnitude)).Or(half.And(signs)).Store(&outputs[index])
		}
	} else {
		for index := range inputs {
			archsimd.LoadInt16x16(&inputs[index]).ExtendToInt32().ShiftAllLeft(16).Store(&outputs[index])
		}
	}
	archsimd.ClearAVXUpperBits()
	return 16 * len(inputs)
}
