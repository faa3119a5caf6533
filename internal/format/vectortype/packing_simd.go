//go:build goexperiment.simd && amd64 && !go1.27

package vectortype

import "simd/archsimd"

func narrowComponents(output *narrowGroup, input *wideGroup, base uint32) (hasExceptions bool) {
	if activeInstructionSet == portable {
		return narrowComponentsPortable(output, input, base)
	}
	bases, magnitudes, signs := archsimd.BroadcastUint32x8(base), archsimd.BroadcastUint32x8(magnitudeMask), archsimd.BroadcastUint32x8(narrowSignBit)
	one := archsimd.BroadcastUint32x8(1)
	bits := archsimd.LoadUint32x8(&input[len(output)])
	// smallest holds the lowest magnitudes less one, in which zero wraps around.
	smallest := bits.And(magnitudes).Sub(one)
	last := narrowLine(bits, bases, magnitudes, signs)
	for line := range output {
		bits = archsimd.LoadUint32x8(&input[line])
		narrowLine(bits, bases, magnitudes, signs).Or(last.ShiftAllLeft(28)).Store(&output[line])
		smallest, last = smallest.Min(bits.And(magnitudes).Sub(one)), last.ShiftAllRight(4)
	}
	hasExceptions = !smallest.Min(bases).Xor(bases).IsZero()
	archsimd.ClearAVXUpperBits()
	return hasExceptions
}

func narrowLine(bits, bases, magnitudes, signs archsimd.Uint32x8) archsimd.Uint32x8 {
	return bits.And(magnitudes).Max(bases).Sub(bases).Or(bits.ShiftAllRight(4).And(signs))
}

func widenComponents(outputs []wideGroup, inputs []narrowGroup, base uint32) {
	if activeInstructionSet == portable {
		widenComponentsPortable(outputs, inputs, base)
		return
	}
	bases, magnitudes, signs := archsimd.BroadcastUint32x8(base), archsimd.BroadcastUint32x8(narrowMagnitudeMask), archsimd.BroadcastUint32x8(narrowSignBit)
	for index := range outputs {
		output, input := &outputs[index], &inputs[index]
		var last archsimd.Uint32x8
		for line := len(input) - 1; line >= 0; line-- {
			words := archsimd.LoadUint32x8(&input[line])
			widenLine(words, bases, magnitudes, signs).Store(&output[line])
			last = last.ShiftAllLeft(4).Or(words.ShiftAllRight(28))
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
