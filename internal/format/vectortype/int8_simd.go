//go:build goexperiment.simd && amd64 && !go1.27

package vectortype

import (
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// These permutations move the low bytes of eight 16-bit lanes to one half of the result, and clear the other half.
var (
	packToLowHalf  = [16]int8{0, 2, 4, 6, 8, 10, 12, 14, -1, -1, -1, -1, -1, -1, -1, -1}
	packToHighHalf = [16]int8{-1, -1, -1, -1, -1, -1, -1, -1, 0, 2, 4, 6, 8, 10, 12, 14}
)

func encodeCodesSIMD(codes []int8, values []float32, scale float32) int {
	if activeInstructionSet == portable {
		return 0
	}
	inputs := cast.Slice[[2][8]float32](values)
	outputs := cast.Slice[[16]int8](codes)[:len(inputs)]
	scales, toLowHalf, toHighHalf := archsimd.BroadcastFloat32x8(scale), archsimd.LoadInt8x16(&packToLowHalf), archsimd.LoadInt8x16(&packToHighHalf)
	for index := range inputs {
		low := archsimd.LoadFloat32x8(&inputs[index][0]).Div(scales).RoundToEven().ConvertToInt32()
		high := archsimd.LoadFloat32x8(&inputs[index][1]).Div(scales).RoundToEven().ConvertToInt32()
		lowBytes := low.GetLo().SaturateToInt16Concat(low.GetHi()).AsInt8x16().PermuteOrZero(toLowHalf)
		lowBytes.Or(high.GetLo().SaturateToInt16Concat(high.GetHi()).AsInt8x16().PermuteOrZero(toHighHalf)).Store(&outputs[index])
	}
	archsimd.ClearAVXUpperBits()
	return 16 * len(inputs)
}

func decodeCodesSIMD(values []float32, codes []int8, scale float32) int {
	switch activeInstructionSet {
	case avx512:
		return decodeCodesAVX512(cast.Slice[[16]float32](values), cast.Slice[[16]int8](codes), scale)
	case avx2:
		return decodeCodesAVX2(cast.Slice[[2][8]float32](values), cast.Slice[[16]int8](codes), scale)
	default:
		return 0
	}
}

func decodeCodesAVX2(outputs [][2][8]float32, inputs [][16]int8, scale float32) int {
	outputs = outputs[:len(inputs)]
	scales := archsimd.BroadcastFloat32x8(scale)
	for index := range inputs {
		codes := archsimd.LoadInt8x16(&inputs[index])
		highCodes := codes.AsInt64x2().InterleaveHi(codes.AsInt64x2()).AsInt8x16()
		codes.ExtendLo8ToInt32().ConvertToFloat32().Mul(scales).Store(&outputs[index][0])
		highCodes.ExtendLo8ToInt32().ConvertToFloat32().Mul(scales).Store(&outputs[index][1])
	}
	archsimd.ClearAVXUpperBits()
	return 16 * len(inputs)
}

func decodeCodesAVX512(outputs [][16]float32, inputs [][16]int8, scale float32) int {
	outputs = outputs[:len(inputs)]
	scales := archsimd.BroadcastFloat32x16(scale)
	for index := range inputs {
		archsimd.LoadInt8x16(&inputs[index]).ExtendToInt32().ConvertToFloat32().Mul(scales).Store(&outputs[index])
	}
	archsimd.ClearAVXUpperBits()
	return 16 * len(inputs)
}
