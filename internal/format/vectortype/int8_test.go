package vectortype

import (
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// computeExpectedScale follows the definition of the format, in arbitrary precision.
func computeExpectedScale(vector []float32) float64 {
	var maxMagnitude float64
	for _, value := range vector {
		maxMagnitude = max(maxMagnitude, math.Abs(float64(value)))
	}
	scale, _ := new(big.Float).SetPrec(16).SetMode(big.ToZero).Quo(big.NewFloat(maxMagnitude), big.NewFloat(127)).Float64()
	if scale < 0x1p-126 {
		return 0
	}
	return scale
}

// drawInt8Input returns a finite vector of any magnitude. Many components are at or beside the midpoint of two codes.
func drawInt8Input(t *rapid.T) []float32 {
	boundaries := []float32{0, math.SmallestNonzeroFloat32, math.Nextafter32(maxCode*minScale, 0), maxCode * minScale, maxCode, math.MaxFloat32}
	anyMagnitude := rapid.Map(rapid.Uint32Range(0, infinityBits-1), math.Float32frombits)
	largest := rapid.OneOf(rapid.SampledFrom(boundaries), anyMagnitude, rapid.Float32Range(0.01, 1)).Draw(t, "largest")
	scale := float32(computeExpectedScale([]float32{largest}))
	component := rapid.Custom(func(t *rapid.T) float32 {
		midpoint := (float32(rapid.IntRange(-maxCode, maxCode-1).Draw(t, "code")) + 0.5) * scale
		other := rapid.Float32Range(-1, 1).Draw(t, "ratio") * largest
		return rapid.SampledFrom([]float32{midpoint, math.Nextafter32(midpoint, largest), math.Nextafter32(midpoint, -largest), other}).Draw(t, "value")
	})
	dimension := rapid.OneOf(rapid.IntRange(1, 40), rapid.IntRange(250, 530)).Draw(t, "dimension")
	vector := rapid.SliceOfN(component, dimension, dimension).Draw(t, "vector")
	vector[rapid.IntRange(0, dimension-1).Draw(t, "largest_index")] = largest * rapid.SampledFrom([]float32{1, -1}).Draw(t, "sign")
	return vector
}

func TestInt8RoundsExactlyAndIdempotently(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T) {
		rapid.Check(t, func(t *rapid.T) {
			vector := drawInt8Input(t)
			scale := computeExpectedScale(vector)
			expectedData, expectedValues := binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(scale))), make([]float64, len(vector))
			for index, value := range vector {
				var code int
				if scale > 0 {
					code = int(math.RoundToEven(float64(value) / scale))
				}
				expectedData, expectedValues[index] = append(expectedData, byte(code)), float64(code)*scale
			}
			// The prefix misaligns the output, and the spare capacity is not zero.
			data := Int8.AppendEncoded(slices.Repeat([]byte{9}, 1000)[:1], vector)[1:]
			require.Equal(t, expectedData, data)
			require.Len(t, data, Int8.GetSize(len(vector)))

			decoded := Int8.AppendDecoded([]float32{7}, data)[1:]
			require.True(t, slices.EqualFunc(expectedValues, decoded, func(expected float64, actual float32) bool { return expected == float64(actual) }))
			require.Equal(t, data, Int8.AppendEncoded(nil, decoded))
			require.Equal(t, scale > 0 || FindMaxMagnitude(vector) == 0, Int8.CanRepresent(vector))
			Int8.Round(vector)
			require.Equal(t, cast.Slice[uint32](decoded), cast.Slice[uint32](vector))
		})
	})
}

func TestInt8ScaleOfEveryMantissaIsStable(t *testing.T) {
	require.Equal(t, Int8.GetMaxValue(), Int8.RoundValue(math.MaxFloat32))
	for mantissa := 1 << 15; mantissa < 1<<16; mantissa++ {
		scale := float32(mantissa)
		require.Equal(t, scale, Int8.ComputeScale([]float32{maxCode * scale}))
		require.Less(t, Int8.ComputeScale([]float32{math.Nextafter32(maxCode*scale, 0)}), scale)
	}
}

func TestInt8KeepsAVectorInvalidThatIsNotFinite(t *testing.T) {
	runWithEachInstructionSet(t, func(t *testing.T) {
		for _, bits := range []uint32{infinityBits, 1<<31 | infinityBits, infinityBits + 1, magnitudeMask} {
			vector := generateValues(40)
			vector[5] = math.Float32frombits(bits)
			require.False(t, Int8.CanRepresent(vector))
			for _, value := range Int8.AppendDecoded(nil, Int8.AppendEncoded(nil, vector)) {
				require.True(t, math.IsNaN(float64(value)))
			}
		}
	})
}

// FuzzDecodeInt8 takes the bytes of a request, whose scale and codes are arbitrary.
func FuzzDecodeInt8(f *testing.F) {
	f.Add(Int8.AppendEncoded(nil, generateValues(20)))
	f.Add([]byte{0xff, 0xff, 0x7f, 0x3f, 0x80, 1, 0})
	f.Add([]byte{1, 0, 0, 0x80, 127})
	f.Add([]byte{0, 0, 0x80, 0x7f, 0, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) < Int8.GetSize(1) {
			return
		}
		vector := Int8.AppendDecoded(nil, data)
		require.EqualValues(t, Int8.GetDimension(float64(len(data))), len(vector))
		if FindMaxMagnitude(vector) <= math.MaxFloat32 {
			stored := Int8.AppendEncoded(nil, vector)
			require.Equal(t, stored, Int8.AppendEncoded(nil, Int8.AppendDecoded(nil, stored)))
		}
	})
}
