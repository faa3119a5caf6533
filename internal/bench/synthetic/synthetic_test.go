package synthetic

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected values come from a float64 evaluation of the formula with explicit Hadamard matrices.
func TestVectorsMatchFormula(t *testing.T) {
	for _, expected := range []struct {
		dimension  int
		row, query [3]float32
	}{
		{64, [3]float32{0.1175884, 0.0428264, -0.0172076}, [3]float32{-0.0968150, 0.0666878, -0.2054270}},
		{768, [3]float32{-0.0041286, 0.0417448, 0.0163849}, [3]float32{-0.0133988, -0.0438232, -0.0275907}},
		{395, [3]float32{0.0067592, 0.0275932, 0.0676406}, [3]float32{-0.0180172, 0.0441886, 0.0313640}},
	} {
		generator, vector := New(1, expected.dimension), make([]float32, expected.dimension)
		selectComponents := func() []float32 { return []float32{vector[0], vector[len(vector)/2+1], vector[len(vector)-1]} }
		generator.FillRow(vector, 5)
		require.InDeltaSlice(t, expected.row[:], selectComponents(), 1e-6)
		generator.FillQuery(vector, 7)
		require.InDeltaSlice(t, expected.query[:], selectComponents(), 1e-6)
	}
}

func TestVectorsHaveUnitLengthInEveryDimension(t *testing.T) {
	for dimension := 1; dimension <= 4096; dimension += 1 + dimension/8 {
		generator, vector := New(2, dimension), make([]float32, dimension)
		for topic := range UnseenTopic + 1 {
			generator.FillTopicRow(vector, uint64(dimension), topic)
			require.InDelta(t, 1, math.Sqrt(sumSquares(vector)), 1e-6, "dimension %d", dimension)
		}
	}
}

func TestRowTopicIsThatOfFillRow(t *testing.T) {
	generator, expected, actual := New(3, 16), make([]float32, 16), make([]float32, 16)
	for index := range uint64(20) {
		generator.FillRow(expected, index)
		generator.FillTopicRow(actual, index, generator.GetRowTopic(index))
		require.Equal(t, expected, actual)
		generator.FillTopicRow(actual, index, UnseenTopic)
		require.NotEqual(t, expected, actual)
	}
}

func BenchmarkFillRow(b *testing.B) {
	for _, dimension := range []int{64, 768} {
		b.Run(fmt.Sprint(dimension), func(b *testing.B) {
			generator, vector := New(1, dimension), make([]float32, dimension)
			for index := uint64(0); b.Loop(); index++ {
				generator.FillRow(vector, index)
			}
		})
	}
}
