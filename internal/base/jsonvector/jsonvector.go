// Package jsonvector parses a JSON array of numbers in one pass, with the results of strconv.ParseFloat.
package jsonvector

import (
	"bytes"
	"math"
	"strconv"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

const (
	// Below maxExtendableMantissa, one more decimal digit fits in an int64.
	maxExtendableMantissa = math.MaxInt64 / 10
	// maxExactPowerOfTen is the exponent of the largest power of ten that a float64 holds exactly.
	maxExactPowerOfTen = 22
	// discardedBitCount is the number of low mantissa bits that a conversion from float64 to float32 rounds away.
	discardedBitCount = 52 - 23
	// roundingMargin, in float64 units in the last place, exceeds the error of two float64 roundings.
	roundingMargin = 4
)

// ParseArray parses the array of finite float32 numbers at the start of data, after any colon and white space.
// It does not check the JSON syntax; its result is meaningful only for valid JSON.
func ParseArray(data []byte) (components []float32, isParsed bool) {
	data = bytes.TrimLeft(data, ": \t\r\n")
	end := bytes.IndexByte(data, ']')
	if end < 0 || data[0] != '[' {
		return nil, false
	}
	data = data[1:end]
	componentCount := bytes.Count(data, []byte(",")) + 1
	if componentCount > limits.MaxDimension {
		return nil, false
	}
	components = make([]float32, 0, componentCount)
	for len(data) > 0 {
		if isSeparator(data[0]) {
			data = data[1:]
			continue
		}
		component, size := parsePlainDecimal(data)
		if size == 0 {
			component, size = parseAnyNumber(data)
		}
		if size == 0 || len(components) == componentCount {
			return nil, false
		}
		components, data = append(components, component), data[size:]
	}
	return components, true
}

func isSeparator(character byte) bool { return character <= ' ' || character == ',' }

// parseAnyNumber parses the text up to the next separator. size is 0 unless it is a finite float32.
func parseAnyNumber(data []byte) (value float32, size int) {
	for size < len(data) && !isSeparator(data[size]) {
		size++
	}
	number, err := strconv.ParseFloat(string(data[:size]), 32)
	if err != nil {
		return 0, 0
	}
	return float32(number), size
}

// parsePlainDecimal returns the same value as parseAnyNumber for most numbers without an exponent, and size 0
// otherwise. It divides in float64. The quotient is slightly inexact, but it rounds to the correct float32 unless
// it is next to the midpoint of two float32 values.
func parsePlainDecimal(data []byte) (value float32, size int) {
	var signBit uint32
	if data[0] == '-' {
		signBit, size = 1<<31, 1
	}
	integerStart := size
	mantissa, size := accumulateDigits(0, data, size)
	if size == integerStart {
		return 0, 0
	}
	fractionDigitCount := 0
	if size < len(data) && data[size] == '.' {
		fractionStart := size + 1
		mantissa, size = accumulateDigits(mantissa, data, fractionStart)
		fractionDigitCount = size - fractionStart
	}
	if size < len(data) && !isSeparator(data[size]) || fractionDigitCount > maxExactPowerOfTen {
		return 0, 0
	}
	quotient := float64(mantissa) / math.Pow10(fractionDigitCount)
	midpointDistance := int64(math.Float64bits(quotient)&(1<<discardedBitCount-1)) - 1<<(discardedBitCount-1)
	if uint64(midpointDistance+roundingMargin) <= 2*roundingMargin {
		return 0, 0
	}
	return math.Float32frombits(math.Float32bits(float32(quotient)) | signBit), size
}

// accumulateDigits appends the digits at data[offset:] to mantissa. It stops before a digit that might overflow.
func accumulateDigits(mantissa int64, data []byte, offset int) (_ int64, endOffset int) {
	for ; offset < len(data) && data[offset]-'0' <= 9 && mantissa < maxExtendableMantissa; offset++ {
		mantissa = 10*mantissa + int64(data[offset]-'0')
	}
	return mantissa, offset
}
