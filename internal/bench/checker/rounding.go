package checker

import "math"

// precision is the set of values of a vector type, within its range.
type precision struct {
	// droppedBitCount low bits of a float32 are zero.
	droppedBitCount uint
	// A magnitude below minNormal is a multiple of subnormalStep.
	minNormal, subnormalStep float64
}

var precisionsByVectorType = map[string]precision{"float16": {13, 0x1p-14, 0x1p-24}, "bfloat16": {droppedBitCount: 16}}

// roundValues rounds to the nearest value, and ties to even.
func (p precision) roundValues(values []float32) {
	if p.droppedBitCount == 0 {
		return
	}
	mask := uint32(1)<<p.droppedBitCount - 1
	for index, value := range values {
		if bits := math.Float32bits(value); math.Abs(float64(value)) >= p.minNormal {
			values[index] = math.Float32frombits((bits + mask/2 + bits>>p.droppedBitCount&1) &^ mask)
		} else {
			values[index] = float32(math.RoundToEven(float64(value)/p.subnormalStep) * p.subnormalStep)
		}
	}
}

// getRelativeError returns the bound for a normal value, which is 0 for float32.
func (p precision) getRelativeError() float64 {
	if p.droppedBitCount == 0 {
		return 0
	}
	return math.Ldexp(1, int(p.droppedBitCount)-24)
}
