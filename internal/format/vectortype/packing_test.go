package vectortype

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// checkPacking returns the size of the packed vector, after checking that all instruction sets restore it bit for bit.
func checkPacking(t testing.TB, vector []byte) int {
	defer func() { activeInstructionSet = detectInstructionSet() }()
	// The prefix misaligns the output.
	expected := AppendPacked([]byte{9}, vector)
	require.LessOrEqual(t, len(expected), 2+len(vector))
	for activeInstructionSet = range detectInstructionSet() + 1 {
		packed := AppendPacked([]byte{9}, vector)
		require.Equal(t, expected, packed)
		packed = append(packed[1:], 7)
		size, err := GetPackedSize(packed, len(vector)/4)
		require.NoError(t, err)
		require.Equal(t, len(packed)-1, size)
		_, err = GetPackedSize(packed[:size-1], len(vector)/4)
		require.Error(t, err)
		actual := make([]byte, len(vector))
		require.Equal(t, []byte{7}, Unpack(actual, packed))
		require.Equal(t, vector, actual)
	}
	return len(expected) - 1
}

func TestPackingRestoresEveryBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		values := make([]uint32, []int{1, 63, 64, 65, 200, 768}[random.IntN(6)])
		maxExponent, exponentRange := random.Uint32N(256), []uint32{1, 15, 16, 17, 256}[random.IntN(5)]
		for index := range values {
			exponent := maxExponent - min(maxExponent, random.Uint32N(exponentRange))
			mantissa := []uint32{0, 1, 1<<23 - 1, random.Uint32N(1 << 23)}[random.IntN(4)]
			values[index] = random.Uint32N(2)<<31 | exponent<<23 | mantissa
		}
		Type(random.IntN(3)).Round(cast.Slice[float32](values))
		for range random.IntN(3) {
			values[random.IntN(len(values))] = random.Uint32N(2)<<31 | []uint32{0, 1, 1<<23 - 1, 1 << 23, 1 << 12}[random.IntN(5)]
		}
		checkPacking(t, cast.Slice[byte](values))
	}
}

func TestPackedSizes(t *testing.T) {
	values := make([]float32, 768)
	for index := range values {
		values[index] = 0.1 * float32(index%100-50)
	}
	values[3] = float32(math.Copysign(0, -1))
	require.Equal(t, 4+768*28/8, checkPacking(t, cast.Slice[byte](values)), "zeros are no exceptions")
	values[70] = math.SmallestNonzeroFloat32
	require.Equal(t, 4+768*28/8+6, checkPacking(t, cast.Slice[byte](values)))
	for _, vectorType := range []Type{Float16, BFloat16} {
		vectorType.Round(values)
		require.Equal(t, 1+768*2, checkPacking(t, cast.Slice[byte](values)))
	}
	values[767] = 1e30
	require.Equal(t, 1+768*4, checkPacking(t, cast.Slice[byte](values)), "nearly all components are exceptions")
}

// Logs hold these bytes, which docs/formats/record.md describes.
func TestNarrowEncodingKeepsItsBytes(t *testing.T) {
	values := make([]float32, 65)
	values[0], values[9], values[57], values[64] = 1.5, 0x1p-20, -math.Float32frombits(120<<23|0x123456), 2
	expected := make([]uint32, 57)
	expected[0], expected[56] = 15<<23|1<<22, math.Float32bits(2)
	// Component 57 is lane 1 of the eighth line, and narrows to 0xc123456.
	for line, nibble := range []uint32{6, 5, 4, 3, 2, 1, 0xc} {
		expected[8*line+1] = nibble << 28
	}
	header, exception := []byte{3, 112, 1, 0}, []byte{9, 0, 0, 0, 0x80, 0x35}
	require.Equal(t, slices.Concat(header, cast.Slice[byte](expected), exception), AppendPacked(nil, cast.Slice[byte](values)))
}

func FuzzPacking(f *testing.F) {
	for _, vectorType := range []Type{Float32, Float16, BFloat16} {
		values := generateValues(70)
		values[5] = 1e-20
		vectorType.Round(values)
		f.Add(AppendPacked(nil, cast.Slice[byte](values)), uint8(len(values)))
	}
	f.Fuzz(func(t *testing.T, data []byte, dimension uint8) {
		checkPacking(t, append([]byte{}, data[:len(data)&^3]...))
		if size, err := GetPackedSize(data, int(dimension)); err == nil {
			require.Len(t, Unpack(make([]byte, 4*int(dimension)), data), len(data)-size)
		}
	})
}

func BenchmarkPacking768(b *testing.B) {
	runWithEachInstructionSet(b, func(b *testing.B) {
		for _, vectorType := range []Type{Float32, Float16, BFloat16} {
			values := generateValues(768)
			vectorType.Round(values)
			vector := cast.Slice[byte](values)
			packed := AppendPacked(nil, vector)
			b.Run("pack/"+vectorType.String(), func(b *testing.B) {
				for b.Loop() {
					AppendPacked(packed[:0], vector)
				}
			})
			b.Run("unpack/"+vectorType.String(), func(b *testing.B) {
				for b.Loop() {
					Unpack(vector, packed)
				}
			})
		}
	})
}
