package vectortype

import (
	"encoding/binary"
	"math"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// An Int8 vector is a float32 scale, followed by one code for each component, whose value is the code times the scale.
//
// A code has at most 7 significant bits and the scale 16, so their product is exact in float32. The largest component
// has the code 127 or -127, so a decoded vector has the same scale and codes again (journal/int8-vectors.md).
const (
	scaleSize = 4
	maxCode   = 127
	// scaleMask keeps the 16 most significant bits of a float64.
	scaleMask = ^uint64(1<<(53-16) - 1)
	// minScale is the smallest normal float32. A subnormal scale would have fewer bits, and is slow on some CPUs.
	minScale = 0x1p-126
	// maxScale is the scale of math.MaxFloat32.
	maxScale = 0x1.0204p121
)

// ComputeScale returns the scale that all components of vector share, which is 1 unless t is Int8. It is 0 if the
// vector rounds to zero, and is not finite if a component is not.
func (t Type) ComputeScale(vector []float32) float32 {
	if !t.HasScale() {
		return 1
	}
	quotient := float64(FindMaxMagnitude(vector)) / maxCode
	switch {
	case math.IsNaN(quotient):
		return float32(quotient)
	case quotient < minScale:
		return 0
	default:
		return float32(math.Float64frombits(math.Float64bits(quotient) & scaleMask))
	}
}

func encodeInt8Vector(data []byte, vector []float32) {
	scale := Int8.ComputeScale(vector)
	binary.LittleEndian.PutUint32(data, math.Float32bits(scale))
	encodeCodes(cast.Slice[int8](data[scaleSize:]), vector, scale)
}

func decodeInt8Vector(vector []float32, data []byte) {
	decodeCodes(vector, cast.Slice[int8](data[scaleSize:]), math.Float32frombits(binary.LittleEndian.Uint32(data)))
}

// encodeCodes rounds each value divided by scale to nearest even. The float32 division adds no error to that: the midpoint
// of two codes times scale is itself a float32, so the quotient of any other value differs from the midpoint.
func encodeCodes(codes []int8, values []float32, scale float32) {
	if !(0 < scale && scale <= maxScale) {
		clear(codes)
		return
	}
	for index := encodeCodesSIMD(codes, values, scale); index < len(values); index++ {
		codes[index] = int8(math.RoundToEven(float64(values[index] / scale)))
	}
}

func decodeCodes(values []float32, codes []int8, scale float32) {
	count := decodeCodesSIMD(values, codes, scale)
	values = values[count:len(codes)]
	for index, code := range codes[count:] {
		values[index] = float32(code) * scale
	}
}
