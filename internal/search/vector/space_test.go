package vector

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

var validatedTypes = []vectortype.Type{vectortype.Float32, vectortype.Float16, vectortype.BFloat16, vectortype.Int8}

func TestOrdinaryMagnitudesHaveAValidNormInEveryType(t *testing.T) {
	for _, vectorType := range validatedTypes {
		space := Space{Dimension: limits.MaxDimension, Metric: Cosine, Type: vectorType}
		smallest, largest := make([]float32, space.Dimension), slices.Repeat([]float32{-maxOrdinaryMagnitude}, space.Dimension)
		smallest[0] = minOrdinaryMagnitude
		require.GreaterOrEqual(t, space.computeRoundedSquaredNorm(smallest), minCosineSquaredNorm, vectorType)
		require.LessOrEqual(t, space.computeRoundedSquaredNorm(largest), maxSquaredNorm, vectorType)
	}
}

func TestValidateFindsANonFiniteComponentAmongOrdinaryOnes(t *testing.T) {
	const dimension = 37
	for _, vectorType := range validatedTypes {
		for index := range dimension {
			for _, value := range []float32{float32(math.NaN()), math.Float32frombits(0xffc00000), float32(math.Inf(-1))} {
				values := slices.Repeat([]float32{0.5}, dimension)
				values[index] = value
				require.ErrorContains(t, Space{Dimension: dimension, Metric: L2, Type: vectorType}.Validate(values), fmt.Sprintf("component %d is", index))
			}
		}
	}
}

func BenchmarkValidate(b *testing.B) {
	values := slices.Repeat([]float32{0.03}, 768)
	for _, vectorType := range validatedTypes[:2] {
		b.Run(vectorType.String(), func(b *testing.B) {
			for b.Loop() {
				if err := (Space{Dimension: len(values), Metric: Cosine, Type: vectorType}).Validate(values); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
