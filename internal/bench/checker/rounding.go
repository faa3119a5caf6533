package checker

import "math"

// roundersByVectorType has the function that rounds a whole vector in place, for each type but float32.
var roundersByVectorType = map[string]func(vector []float32){
	"float16": precision{13, 0x1p-14, 0x1p-24}.roundValues, "bfloat16": precision{droppedBitCount: 16}.roundValues, "int8": roundToInt8,
}

// precision is the set of values of a floating-point type, within its range.
type precision struct {
	// droppedBitCount low bits of a float32 are zero.
	droppedBitCount uint
	// A magnitude below minNormal is a multiple of subnormalStep.
	minNormal, subnormalStep float64
}

// roundValuesPortable rounds to the nearest value, and ties to even.
func (p precision) roundValuesPortable(values []float32) {
	// The bits of a magnitude are ordered like its value.
	minNormalBits, shift := math.Float32bits(float32(p.minNormal)), p.droppedBitCount%32
	mask := uint32(1)<<shift - 1
	for index, value := range values {
		if bits := math.Float32bits(value); bits&math.MaxInt32 >= minNormalBits {
			values[index] = math.Float32frombits((bits + mask/2 + bits>>shift&1) &^ mask)
		} else {
			values[index] = float32(math.RoundToEven(float64(value)/p.subnormalStep) * p.subnormalStep)
		}
	}
}

// roundToInt8 rounds a unit vector to multiples of its scale: the largest magnitude over 127, truncated to 16 bits.
func roundToInt8(vector []float32) {
	var maxMagnitudeBits uint32
	for _, value := range vector {
		maxMagnitudeBits = max(maxMagnitudeBits, math.Float32bits(value)&math.MaxInt32)
	}
	fraction, exponent := math.Frexp(float64(math.Float32frombits(maxMagnitudeBits)) / 127)
	scale := float32(math.Ldexp(math.Floor(fraction*(1<<16)), exponent-16))
	// A float32 of this magnitude has no fraction, so the addition rounds to an integer, and ties to even.
	const roundingBias = 3 << 22
	for index, value := range vector {
		vector[index] = (float32(value/scale+roundingBias) - roundingBias) * scale
	}
}

// roundVector replaces vector with what the collection stores for it.
func (d *Dataset) roundVector(vector []float32) {
	if d.isRounded() {
		d.rounder(vector)
	}
}

func (d *Dataset) isRounded() bool { return d.rounder != nil }

// computeNormError returns how far rounding has moved the squared norm of a unit vector from 1. The sum of the results
// for two vectors bounds the error of convertCosine on their dot product.
func (d *Dataset) computeNormError(vector []float32) float64 {
	if !d.isRounded() {
		return 0
	}
	return math.Abs(computeDotProduct(vector, vector) - 1)
}
