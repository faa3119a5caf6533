//go:build !(goexperiment.simd && amd64 && !go1.27)

package vectortype

func detectInstructionSet() instructionSet { return portable }

func findMaxMagnitudeSIMD([]float32) (maxBits uint32, count int) { return 0, 0 }

func findMaxHalfMagnitudeSIMD([]uint16) (maxBits uint16, count int) { return 0, 0 }

func (Type) encodeHalvesSIMD([]uint16, []float32) int { return 0 }

func (Type) decodeHalvesSIMD([]float32, []uint16) int { return 0 }

func encodeCodesSIMD([]int8, []float32, float32) int { return 0 }

func decodeCodesSIMD([]float32, []int8, float32) int { return 0 }

func narrowComponents(output *narrowGroup, input *wideGroup, base uint32) (hasExceptions bool) {
	return narrowComponentsPortable(output, input, base)
}

func widenComponents(outputs []wideGroup, inputs []narrowGroup, base uint32) {
	widenComponentsPortable(outputs, inputs, base)
}
