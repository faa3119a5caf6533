//go:build goexperiment.simd && amd64 && !go1.27

package ivf

import (
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

func multiplyLines(left, right *[16]float32) archsimd.Float32x16 {
	return archsimd.LoadFloat32x16(left).Mul(archsimd.LoadFloat32x16(right))
}

func computeDotAVX512(left, right []float32) float32 {
	lefts := cast.Slice[[2][16]float32](left)
	rights := cast.Slice[[2][16]float32](right)[:len(lefts)]
	var low, high archsimd.Float32x16
	for index := range lefts {
		low, high = low.Add(multiplyLines(&lefts[index][0], &rights[index][0])), high.Add(multiplyLines(&lefts[index][1], &rights[index][1]))
	}
	var sums octet
	low.GetLo().Add(low.GetHi()).Add(high.GetLo().Add(high.GetHi())).Store(&sums)
	archsimd.ClearAVXUpperBits()
	return addOctet(&sums)
}

// These interleave the lower and the upper halves of two registers.
var interleaveOrders = [2][16]uint32{
	{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23}, {8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31},
}

func applyButterfliesAVX512(output, input, signs []float32) {
	if len(input)%(2*laneCount) != 0 {
		applyButterfliesAVX2(output, input, signs)
		return
	}
	outputs := cast.Slice[[4][16]float32](output)
	count, inputs, weights := len(outputs), cast.Slice[[16]float32](input), cast.Slice[[16]float32](signs)[:len(input)/16]
	lowOrder, highOrder := archsimd.LoadUint32x16(&interleaveOrders[0]), archsimd.LoadUint32x16(&interleaveOrders[1])
	for index := range outputs {
		a, b := multiplyLines(&inputs[index], &weights[index]), multiplyLines(&inputs[count+index], &weights[count+index])
		c, d := multiplyLines(&inputs[2*count+index], &weights[2*count+index]), multiplyLines(&inputs[3*count+index], &weights[3*count+index])
		a, b, c, d = a.Add(b), a.Sub(b), c.Add(d), c.Sub(d)
		first, second, third, fourth := a.Add(c), b.Add(d), a.Sub(c), b.Sub(d)
		evenLow, evenHigh := first.ConcatPermute(third, lowOrder), first.ConcatPermute(third, highOrder)
		oddLow, oddHigh := second.ConcatPermute(fourth, lowOrder), second.ConcatPermute(fourth, highOrder)
		results := &outputs[index]
		evenLow.ConcatPermute(oddLow, lowOrder).Store(&results[0])
		evenLow.ConcatPermute(oddLow, highOrder).Store(&results[1])
		evenHigh.ConcatPermute(oddHigh, lowOrder).Store(&results[2])
		evenHigh.ConcatPermute(oddHigh, highOrder).Store(&results[3])
	}
	archsimd.ClearAVXUpperBits()
}
