package jsonvector

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// Decimal approximations of the midpoint of two float32 values are the inputs that rounding twice gets wrong.
func TestPlainDecimalsRoundLikeStrconv(t *testing.T) {
	random, parsedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		lower := float32(random.NormFloat64() * math.Pow10(random.IntN(30)-12))
		midpoint := (float64(lower) + float64(math.Nextafter32(lower, math.MaxFloat32))) / 2
		for precision := range 25 {
			text := strconv.AppendFloat(nil, midpoint, 'f', precision, 64)
			actual, size := parsePlainDecimal(text)
			if size == 0 {
				continue
			}
			parsedCount++
			if expected, _ := parseAnyNumber(text); size != len(text) || math.Float32bits(actual) != math.Float32bits(expected) {
				t.Fatalf("%s: parsed %d bytes as %v, expected %v", text, size, actual, expected)
			}
		}
	}
	require.Greater(t, parsedCount, 100_000)
}
