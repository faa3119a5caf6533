package vectortype

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

var instructionSetNames = [...]string{portable: "portable", avx2: "avx2", avx512: "avx512"}

func runWithEachInstructionSet[T interface {
	Run(string, func(T)) bool
}](runner T, test func(T)) {
	defer func() { activeInstructionSet = detectInstructionSet() }()
	for activeInstructionSet = range detectInstructionSet() + 1 {
		runner.Run(instructionSetNames[activeInstructionSet], test)
	}
}

// computeMagnitude follows the definition of the format. For the bits of infinity it returns the next power of two.
func computeMagnitude(vectorType Type, half uint16) float64 {
	mantissaBitCount, bias := 10, 15
	if vectorType == BFloat16 {
		mantissaBitCount, bias = 7, 127
	}
	exponent, mantissa := int(half>>mantissaBitCount), int(half&(1<<mantissaBitCount-1))
	return math.Ldexp(float64(mantissa+min(exponent, 1)<<mantissaBitCount), max(exponent, 1)-bias-mantissaBitCount)
}

var infinities = map[Type]uint16{Float16: 0x7c00, BFloat16: 0x7f80}

func TestDecodeReturnsEveryValueExactly(t *testing.T) {
	halves := make([]uint16, 1<<16+5)
	for index := range halves {
		halves[index] = uint16(index)
	}
	runWithEachInstructionSet(t, func(t *testing.T) {
		for vectorType, infinity := range infinities {
			require.EqualValues(t, computeMagnitude(vectorType, infinity-1), vectorType.GetMaxValue())
			values := vectorType.AppendDecoded([]float32{7}, cast.Slice[byte](halves))
			require.Len(t, values, 1+len(halves))
			for index, half := range halves {
				expected, actual := computeMagnitude(vectorType, half&0x7fff), values[1+index]
				if half&0x7fff == infinity {
					expected = math.Inf(1)
				}
				isEqual := math.Float32bits(actual) == math.Float32bits(float32(expected))|uint32(half&0x8000)<<16
				if half&0x7fff > infinity {
					isEqual = math.IsNaN(float64(actual))
				}
				if !isEqual {
					t.Fatalf("%v bits %04x decode as %v, expected magnitude %v", vectorType, half, actual, expected)
				}
			}
		}
	})
}

func TestEncodeRoundsToNearestEven(t *testing.T) {
	for vectorType, infinity := range infinities {
		var values []float32
		var expected []uint16
		addCase := func(value float32, half uint16) {
			values, expected = append(values, value, -value), append(expected, half, half|0x8000)
		}
		addCase(math.MaxFloat32, infinity)
		addCase(float32(math.Inf(1)), infinity)
		addCase(math.Float32frombits(magnitudeMask), infinity)
		addCase(math.SmallestNonzeroFloat32, 0)
		for half := range infinity {
			midpoint := float32((computeMagnitude(vectorType, half) + computeMagnitude(vectorType, half+1)) / 2)
			addCase(float32(computeMagnitude(vectorType, half)), half)
			addCase(math.Nextafter32(midpoint, 0), half)
			addCase(midpoint, half+half%2)
			addCase(math.Nextafter32(midpoint, math.MaxFloat32), half+1)
		}
		runWithEachInstructionSet(t, func(t *testing.T) {
			// The prefix misaligns the output.
			for index, half := range cast.Slice[uint16](vectorType.AppendEncoded([]byte{0}, values)[1:])[:len(values)] {
				if half != expected[index] {
					t.Fatalf("%v encodes as %v bits %04x, expected %04x", values[index], vectorType, half, expected[index])
				}
			}
		})
	}
}

func generateValues(count int) []float32 {
	random, values := rand.New(rand.NewPCG(1, uint64(count))), make([]float32, count)
	for index := range values {
		values[index] = float32(random.NormFloat64() / 28)
	}
	return values
}

func TestRoundAndFindMaxMagnitudeAcceptEveryLength(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T) {
		for count := 1; count < 300; count += 7 {
			for _, vectorType := range []Type{Float32, Float16, BFloat16} {
				values := generateValues(count)
				expected := vectorType.AppendDecoded(nil, vectorType.AppendEncoded(nil, values))
				require.Equal(t, expected[count-1], vectorType.RoundValue(values[count-1]))
				vectorType.Round(values)
				require.Equal(t, expected, values)
				values[count*int(vectorType)/3] = -3
				require.EqualValues(t, 3, FindMaxMagnitude(values))
				if vectorType != Float32 {
					stored := vectorType.AppendEncoded(nil, values)
					require.EqualValues(t, 3, vectorType.FindMaxHalfMagnitude(stored))
					cast.Slice[uint16](stored)[count/2] = math.MaxUint16
					require.True(t, math.IsNaN(float64(vectorType.FindMaxHalfMagnitude(stored))))
				}
			}
		}
	})
}

func BenchmarkConvert768(b *testing.B) {
	values := generateValues(768)
	runWithEachInstructionSet(b, func(b *testing.B) {
		for _, vectorType := range []Type{Float16, BFloat16, Int8} {
			data, decoded := vectorType.AppendEncoded(nil, values), make([]float32, len(values))
			b.Run(fmt.Sprint("encode/", vectorType), func(b *testing.B) {
				for b.Loop() {
					vectorType.AppendEncoded(data[:0], values)
				}
			})
			b.Run(fmt.Sprint("decode/", vectorType), func(b *testing.B) {
				for b.Loop() {
					vectorType.AppendDecoded(decoded[:0], data)
				}
			})
		}
	})
}
