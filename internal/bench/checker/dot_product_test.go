package checker

import (
	"math/rand/v2"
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
