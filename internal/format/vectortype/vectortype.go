// Package vectortype defines the types in which a collection stores the components of its vectors, and converts
// between them and float32. Stored vectors are little-endian, at any alignment. The components of a vector may share a
// scale, so sizes and conversions apply to exactly one whole vector.
package vectortype

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/x448/float16"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// Type is the encoding of a stored vector. The values are stored in records and segments, and equal those of metapb.VectorType.
type Type uint8

const (
	// Float32 is IEEE 754 binary32.
	Float32 Type = iota
	// Float16 is IEEE 754 binary16.
	Float16
	// BFloat16 is the upper half of a binary32.
	BFloat16
	// Int8 is one byte for each component, and a scale for the vector.
	Int8
)

var names = [...]string{Float32: "float32", Float16: "float16", BFloat16: "bfloat16", Int8: "int8"}

// Parse returns the type with the given name. An empty name means Float32.
func Parse(name string) (Type, error) {
	if index := slices.Index(names[:], name); index >= 0 || name == "" {
		return Type(max(index, 0)), nil
	}
	return 0, fmt.Errorf(`value is %.64q, expected "float32", "float16", "bfloat16" or "int8"`, name)
}

// IsValid reports whether t is one of the constants.
func (t Type) IsValid() bool { return int(t) < len(names) }

// String returns the name that Parse accepts.
func (t Type) String() string {
	if !t.IsValid() {
		return fmt.Sprintf("unknown type %d", uint8(t))
	}
	return names[t]
}

// getLayout returns the sizes in bytes of the parts of a stored vector: its header, and each component after that.
func (t Type) getLayout() (headerSize, componentSize int) {
	switch t {
	case Float32:
		return 0, 4
	case Int8:
		return scaleSize, 1
	default:
		return 0, 2
	}
}

// GetSize returns the size in bytes of one stored vector.
func (t Type) GetSize(dimension int) int {
	headerSize, componentSize := t.getLayout()
	return headerSize + dimension*componentSize
}

// GetDimension is the inverse of GetSize. The result has a fraction, or is 0, if no vector has that size.
func (t Type) GetDimension(size float64) float64 {
	headerSize, componentSize := t.getLayout()
	return max(size-float64(headerSize), 0) / float64(componentSize)
}

// GetComponentSize returns the size in bytes of one component. It divides every result of GetSize.
func (t Type) GetComponentSize() int {
	_, componentSize := t.getLayout()
	return componentSize
}

// HasScale reports whether the components of a vector share a scale. Several encodings then decode to the same
// values, and only the one that AppendEncoded returns may be stored.
func (t Type) HasScale() bool { return t == Int8 }

// GetMaxValue returns the largest finite value.
func (t Type) GetMaxValue() float32 {
	return [...]float32{Float32: math.MaxFloat32, Float16: 0x1.ffcp15, BFloat16: 0x1.fep127, Int8: maxCode * maxScale}[t]
}

// AppendEncoded appends vector, rounded to nearest even. In a 16-bit type, a NaN or a value that overflows becomes
// an infinity. In Int8, no value overflows, and one that is not finite makes all values NaN.
func (t Type) AppendEncoded(data []byte, vector []float32) []byte {
	if t == Float32 {
		return append(data, cast.Slice[byte](vector)...)
	}
	start, size := len(data), t.GetSize(len(vector))
	data = slices.Grow(data, size)[:start+size]
	if t == Int8 {
		encodeInt8Vector(data[start:], vector)
	} else {
		t.encodeHalves(cast.Slice[uint16](data[start:]), vector)
	}
	return data
}

// AppendDecoded appends the exact values of the stored vector in data.
func (t Type) AppendDecoded(values []float32, data []byte) []float32 {
	start := len(values)
	switch t {
	case Float32:
		return append(values, cast.Slice[float32](data)...)
	case Int8:
		values = slices.Grow(values, len(data)-scaleSize)[:start+len(data)-scaleSize]
		decodeInt8Vector(values[start:], data)
	default:
		halves := cast.Slice[uint16](data)
		values = slices.Grow(values, len(halves))[:start+len(halves)]
		t.decodeHalves(values[start:], halves)
	}
	return values
}

// Decode is AppendDecoded without a copy for Float32: the result aliases either data or *buffer, which it overwrites.
func (t Type) Decode(data []byte, buffer *[]float32) []float32 {
	if t == Float32 {
		return cast.Slice[float32](data)
	}
	*buffer = t.AppendDecoded((*buffer)[:0], data)
	return *buffer
}

// Round replaces vector with what a collection of type t returns for it.
func (t Type) Round(vector []float32) { t.RoundComponents(vector, t.ComputeScale(vector)) }

// RoundComponents is Round for a part of a vector. scale is the result of ComputeScale for the whole vector.
func (t Type) RoundComponents(values []float32, scale float32) {
	switch t {
	case Float32:
	case Int8:
		var codes [256]int8
		for chunk := range slices.Chunk(values, len(codes)) {
			encodeCodes(codes[:len(chunk)], chunk, scale)
			decodeCodes(chunk, codes[:len(chunk)], scale)
		}
	default:
		var halves [256]uint16
		for chunk := range slices.Chunk(values, len(halves)) {
			t.encodeHalves(halves[:len(chunk)], chunk)
			t.decodeHalves(chunk, halves[:len(chunk)])
		}
	}
}

// RoundValue is Round for the largest component of a vector.
func (t Type) RoundValue(value float32) float32 {
	values := [...]float32{value}
	t.Round(values[:])
	return values[0]
}

// CanRepresent reports whether rounding values to t makes none infinite, and does not make all zero. It does not
// examine values for Float32, which changes none.
func (t Type) CanRepresent(values []float32) bool {
	if t == Float32 {
		return true
	}
	largest := FindMaxMagnitude(values)
	rounded := t.RoundValue(largest)
	return largest == 0 || 0 < rounded && rounded <= t.GetMaxValue()
}

const (
	magnitudeMask     = 1<<31 - 1
	halfMagnitudeMask = 1<<15 - 1
	infinityBits      = 0xff << 23
)

// FindMaxMagnitude returns the largest absolute value, which is NaN if any value is.
func FindMaxMagnitude(values []float32) float32 {
	// Non-negative floats order like their bits.
	maxBits, count := findMaxMagnitudeSIMD(values)
	for _, value := range values[count:] {
		maxBits = max(maxBits, math.Float32bits(value)&magnitudeMask)
	}
	return math.Float32frombits(maxBits)
}

// FindMaxHalfMagnitude is FindMaxMagnitude for a stored vector of a 16-bit type.
func (t Type) FindMaxHalfMagnitude(data []byte) float32 {
	halves := cast.Slice[uint16](data)
	maxBits, count := findMaxHalfMagnitudeSIMD(halves)
	for _, half := range halves[count:] {
		maxBits = max(maxBits, half&halfMagnitudeMask)
	}
	var largest [1]float32
	t.decodeHalves(largest[:], []uint16{maxBits})
	return largest[0]
}

func (t Type) encodeHalves(halves []uint16, values []float32) {
	for index := t.encodeHalvesSIMD(halves, values); index < len(values); index++ {
		bits := math.Float32bits(values[index])
		bits = bits&^magnitudeMask | min(bits&magnitudeMask, infinityBits)
		if t == Float16 {
			halves[index] = float16.Fromfloat32(math.Float32frombits(bits)).Bits()
		} else {
			halves[index] = uint16((bits + 0x7fff + bits>>16&1) >> 16)
		}
	}
}

func (t Type) decodeHalves(values []float32, halves []uint16) {
	count := t.decodeHalvesSIMD(values, halves)
	values, halves = values[count:len(halves)], halves[count:]
	if t == BFloat16 {
		for index, half := range halves {
			values[index] = math.Float32frombits(uint32(half) << 16)
		}
	} else if len(halves) > 0 {
		table := getFloat16Table()
		for index, half := range halves {
			values[index] = table[half]
		}
	}
}

// getFloat16Table returns the value of every float16. A lookup is several times as fast as the conversion.
var getFloat16Table = sync.OnceValue(func() *[1 << 16]float32 {
	table := new([1 << 16]float32)
	for bits := range table {
		table[bits] = float16.Frombits(uint16(bits)).Float32()
	}
	return table
})

// instructionSet selects the SIMD functions. Each converts a prefix of its input and returns the prefix's length.
// All give the same bits, except for the payload of a NaN.
type instructionSet int

const (
	portable instructionSet = iota
	avx2
	avx512
)

var activeInstructionSet = detectInstructionSet()
