package vector

import "math"

// A vector x is approximated by scale*codes, with integer codes. Kernels multiply a step of 4 codes
// at a time into two int16 lanes (components 0-1 and 2-3 of each step), and widen the lanes to int32
// only once per span of 64 components. Two limits on the codes make that exact:
//
//   - |code| <= maxCode, so a pair of products with an offset row code cannot saturate: 2*180*90 < 2^15.
//   - The codes of one lane in one span have a norm of at most 181, so by Cauchy-Schwarz their dot
//     product fits an int16: 181*181 < 2^15. Partial sums may wrap around, which cancels out.
const (
	stepSize     = 4
	spanSteps    = 16
	spanSize     = stepSize * spanSteps
	maxCode      = 90
	codeOffset   = maxCode
	maxLaneNorm  = 178 // Rounding 32 codes adds at most sqrt(32)/2.
	minCodeScale = 1e-18

	// typicalError is the usual ratio of the quantization error to the norm. It affects only how tight the bound is.
	typicalError = 0.01

	// Adding roundingBias rounds a small float32 to an integer, and leaves it plus codeOffset in the low byte.
	roundingBias = 3<<22 + codeOffset
)

// quantization describes the codes of one vector, up to float32 rounding.
type quantization struct {
	scale       float32
	squaredNorm float32
	// errorNorm is the norm of x - scale*codes.
	errorNorm float32
}

// getStepCount pads a vector with zeros to an even number of steps, which is one AVX2 register.
func getStepCount(dimension int) int { return (dimension + 2*stepSize - 1) / (2 * stepSize) * 2 }

func computeSqrt(value float32) float32 { return float32(math.Sqrt(float64(value))) }

// chooseScale returns the smallest scale that meets both limits. The floor hides the underflow of tiny squares.
func chooseScale(maxSquare, maxLaneSquaredNorm float32) float32 {
	return max(computeSqrt(maxSquare)/maxCode, computeSqrt(maxLaneSquaredNorm)/maxLaneNorm, minCodeScale)
}

// computeErrorNorm converts a squared error in code units. The floor covers squares that underflow.
func computeErrorNorm(scale, squaredError float32) float32 {
	return scale * max(computeSqrt(squaredError), 0.01)
}

// quantizePortable writes the offset codes of step i to codes[i*stride]. len(vector) is a multiple of 2*stepSize.
func quantizePortable(vector []float32, codes []uint32, stride int) quantization {
	var squaredNorm float32
	// Non-negative floats order like their bits, and an integer max has no NaN handling.
	var maxSquareBits, maxLaneBits uint32
	for start := 0; start < len(vector); start += spanSize {
		var lane0, lane1 float32
		for span := vector[start:min(start+spanSize, len(vector))]; len(span) >= stepSize; span = span[stepSize:] {
			square0, square1, square2, square3 := span[0]*span[0], span[1]*span[1], span[2]*span[2], span[3]*span[3]
			maxSquareBits = max(maxSquareBits, max(math.Float32bits(square0), math.Float32bits(square1), math.Float32bits(square2), math.Float32bits(square3)))
			lane0 += square0 + square1
			lane1 += square2 + square3
		}
		maxLaneBits = max(maxLaneBits, math.Float32bits(lane0), math.Float32bits(lane1))
		squaredNorm += lane0 + lane1
	}
	scale := chooseScale(math.Float32frombits(maxSquareBits), math.Float32frombits(maxLaneBits))
	inverseScale, squaredError := 1/scale, float32(0)
	for index := 0; len(vector) >= stepSize; index, vector = index+stride, vector[stepSize:] {
		code0, error0 := roundToCode(float32(vector[0] * inverseScale))
		code1, error1 := roundToCode(float32(vector[1] * inverseScale))
		code2, error2 := roundToCode(float32(vector[2] * inverseScale))
		code3, error3 := roundToCode(float32(vector[3] * inverseScale))
		codes[index] = code0 | code1<<8 | code2<<16 | code3<<24
		squaredError += (error0*error0 + error1*error1) + (error2*error2 + error3*error3)
	}
	return quantization{scale, squaredNorm, computeErrorNorm(scale, squaredError)}
}

func roundToCode(value float32) (offsetCode uint32, roundingError float32) {
	biased := value + roundingBias
	return math.Float32bits(biased) & 0xff, value - (biased - roundingBias)
}
