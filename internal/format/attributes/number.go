package attributes

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// MaxSafeInteger is the magnitude up to which float64 represents every integer. Attributes within it are doubles.
const MaxSafeInteger = 1 << 53

// Number is a float64, int64 or uint64 in a form in which they compare exactly, with == as well.
type Number struct {
	// Rounded is the nearest float64.
	Rounded float64
	// Remainder is the exact value minus Rounded. Its magnitude is at most 1,024.
	Remainder int16
}

// NewUint64 returns the Number that equals integer.
func NewUint64(integer uint64) Number {
	rounded := float64(integer)
	if rounded == 1<<64 {
		return Number{rounded, int16(integer)}
	}
	return Number{rounded, int16(integer - uint64(rounded))}
}

// NewInt64 returns the Number that equals integer.
func NewInt64(integer int64) Number {
	if integer >= 0 {
		return NewUint64(uint64(integer))
	}
	magnitude := NewUint64(-uint64(integer))
	return Number{-magnitude.Rounded, -magnitude.Remainder}
}

// Compare returns -1, 0 or 1 if n is less than, equal to or greater than other. Neither may be NaN.
func (n Number) Compare(other Number) int {
	switch {
	case n.Rounded < other.Rounded:
		return -1
	case n.Rounded > other.Rounded:
		return 1
	default:
		return cmp.Compare(n.Remainder, other.Remainder)
	}
}

// ParseNumber returns a JSON number as a float64, or as an int64 or uint64 if it is an integer literal beyond
// MaxSafeInteger. It rejects an integer literal beyond 64 bits that a read would return with other digits.
func ParseNumber(text string) (any, error) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return nil, fmt.Errorf("value is %.64s, expected a finite float64 number", text)
	}
	if math.Abs(number) < MaxSafeInteger || strings.ContainsAny(text, ".eE") {
		return number, nil
	}
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		if isSafeInteger(integer) {
			return number, nil
		}
		return integer, nil
	}
	if integer, err := strconv.ParseUint(text, 10, 64); err == nil {
		return integer, nil
	}
	if strconv.FormatFloat(number, 'f', 0, 64) != text {
		return nil, fmt.Errorf("integer %.64s exceeds 64 bits and would be rounded; store it as a string", text)
	}
	return number, nil
}

func isSafeInteger(integer int64) bool {
	return -MaxSafeInteger <= integer && integer <= MaxSafeInteger
}
