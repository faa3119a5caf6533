package checker

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDotProductHasTheSameBitsOnEveryMachine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, dimension := range []int{1, 4, 7, 64, 768, 770} {
		first, second := make([]float32, dimension), make([]float32, dimension)
		for index := range first {
			first[index], second[index] = float32(random.NormFloat64()), float32(random.NormFloat64())
		}
		require.Equal(t, computeDotProductPortable(first, second), computeDotProduct(first, second))
	}
}

func TestRoundingHasTheSameBitsOnEveryMachine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	values := make([]float32, 100_003)
	for index := range values {
		// Few significant bits make ties frequent.
		values[index] = float32(math.Ldexp(float64(random.IntN(1<<14)-1<<13), -13-random.IntN(20)))
	}
	for _, p := range []precision{{13, 0x1p-14, 0x1p-24}, {droppedBitCount: 16}} {
		expected, actual := slices.Clone(values), slices.Clone(values)
		p.roundValuesPortable(expected)
		p.roundValues(actual)
		require.Equal(t, expected, actual)
	}
}
