// Package vectortype defines the types in which a collection stores the components of its vectors, and converts
// between them and float32. Stored components are little-endian, at any alignment.
package vectortype

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/x448/float16"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// Type is a floating-point format. The values are stored in records and segments, and equal those of metapb.VectorType.
type Type uint8

const (
	// Float32 is IEEE 754 binary32.
	Float32 Type = iota
	// Float16 is IEEE 754 binary16.
	Float16
	// BFloat16 is the upper half of a binary32.
	BFloat16
)

var names = [...]string{Float32: "float32", Float16: "float16", BFloat16: "bfloat16"}

// Parse returns the type with the given name. An empty name means Float32.
func Parse(name string) (Type, error) {
	if index := slices.Index(names[:], name); index >= 0 || name == "" {
		return Type(max(index, 0)), nil
	}
	return 0, fmt.Errorf(`value is %.64q, expected "float32", "float16" or "bfloat16"`, name)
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

// GetSize returns the size in bytes of componentCount components.
func (t Type) GetSize(componentCount int) int {
	if t == Float32 {
		return 4 * componentCount
	}
	return 2 * componentCount
}

// GetMaxValue returns the largest finite value.
func (t Type) GetMaxValue() float32 {
	return [...]float32{Float32: math.MaxFloat32, Float16: 0x1.ffcp15, BFloat16: 0x1.fep127}[t]
}

// AppendEncoded appends values, rounded to nearest even. A value that overflows becomes an infinity, and so does
// a NaN in a 16-bit type.
func (t Type) AppendEncoded(data []byte, values []float32) []byte {
	if t == Float32 {
		return append(data, cast.Slice[byte](values)...)
	}
	start, size := len(data), t.GetSize(len(values))
	data = slices.Grow(data, size)[:start+size]
	t.encodeHalves(cast.Slice[uint16](data[start:]), values)
	return data
}

// AppendDecoded appends the exact values of the components in data.
func (t Type) AppendDecoded(values []float32, data []byte) []float32 {
	if t == Float32 {
		return append(values, cast.Slice[float32](data)...)
	}
	start, halves := len(values), cast.Slice[uint16](data)
	values = slices.Grow(values, len(halves))[:start+len(halves)]
	t.decodeHalves(values[start:], halves)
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

// Round replaces values with what a collection of type t returns for them.
func (t Type) Round(values []float32) {
	if t == Float32 {
		return
	}
	var halves [256]uint16
	for chunk := range slices.Chunk(values, len(halves)) {
		t.encodeHalves(halves[:len(chunk)], chunk)
		t.decodeHalves(chunk, halves[:len(chunk)])
	}
}

// RoundValue is Round for one value.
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
	magnitudeMask = 1<<31 - 1
	infinityBits  = 0xff << 23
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
