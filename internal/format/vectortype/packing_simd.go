//go:build goexperiment.simd && amd64 && !go1.27

package vectortype

import "simd/archsimd"

// Right shifts take their counts from vectors. ShiftAllRight loads its count with an SSE instruction, which costs
// hundreds of cycles between AVX instructions on some processors.

func narrowComponents(output *narrowGroup, input *wideGroup, base uint32) (hasExceptions bool) {
	if activeInstructionSet == portable {
		return narrowComponentsPortable(output, input, base)
	}
	bases, magnitudes, signs := archsimd.BroadcastUint32x8(base), archsimd.BroadcastUint32x8(magnitudeMask), archsimd.BroadcastUint32x8(narrowSignBit)
	one, four := archsimd.BroadcastUint32x8(1), archsimd.BroadcastUint32x8(4)
	bits := archsimd.LoadUint32x8(&input[len(output)])
	// smallest holds the lowest magnitudes less one, in which zero wraps around.
	smallest := bits.And(magnitudes).Sub(one)
	last := narrowLine(bits, bases, magnitudes, signs, four)
	for line := range output {
		bits = archsimd.LoadUint32x8(&input[line])
		narrowLine(bits, bases, magnitudes, signs, four).Or(last.ShiftAllLeft(28)).Store(&output[line])
		smallest, last = smallest.Min(bits.And(magnitudes).Sub(one)), last.ShiftRight(four)
	}
	// The store keeps the compiler from moving these instructions past the clearing.
	var differences [laneCount]uint32
	smallest.Min(bases).Xor(bases).Store(&differences)
	archsimd.ClearAVXUpperBits()
	return differences != [laneCount]uint32{}
}

func narrowLine(bits, bases, magnitudes, signs, four archsimd.Uint32x8) archsimd.Uint32x8 {
	return bits.And(magnitudes).Max(bases).Sub(bases).Or(bits.ShiftRight(four).And(signs))
}

func widenComponents(outputs []wideGroup, inputs []narrowGroup, base uint32) {
	if activeInstructionSet == portable {
		widenComponentsPortable(outputs, inputs, base)
		return
	}
	bases, magnitudes, signs := archsimd.BroadcastUint32x8(base), archsimd.BroadcastUint32x8(narrowMagnitudeMask), archsimd.BroadcastUint32x8(narrowSignBit)
	nibbleShifts := archsimd.BroadcastUint32x8(28)
	for index := range outputs {
		output, input := &outputs[index], &inputs[index]
		var last archsimd.Uint32x8
		for line := len(input) - 1; line >= 0; line-- {
			words := archsimd.LoadUint32x8(&input[line])
			widenLine(words, bases, magnitudes, signs).Store(&output[line])
			last = last.ShiftAllLeft(4).Or(words.ShiftRight(nibbleShifts))
		}
		widenLine(last, bases, magnitudes, signs).Store(&output[len(input)])
	}
	archsimd.ClearAVXUpperBits()
}

func widenLine(words, bases, magnitudes, signs archsimd.Uint32x8) archsimd.Uint32x8 {
	magnitude := words.And(magnitudes)
	// CopySign gives 0 where magnitude is 0, and otherwise its receiver.
	return magnitude.Add(bases.AsInt32x8().CopySign(magnitude.AsInt32x8()).AsUint32x8()).Or(words.And(signs).ShiftAllLeft(4))
}
