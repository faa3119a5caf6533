package vector

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/racetest"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

var vectorTypes = []vectortype.Type{vectortype.Float32, vectortype.Float16, vectortype.BFloat16, vectortype.Int8}

// visitDataSets calls visit with rows of every distribution, for several dimensions and every vector type and kernel.
func visitDataSets(t *testing.T, metrics []Metric, visit func(space Space, vectors []float32)) {
	activateKernel(t, activeKernel)
	for _, dimension := range []int{1, 3, 64, 100, 768} {
		for _, metric := range metrics {
			for _, fill := range distributions {
				for _, vectorType := range vectorTypes {
					space, random := Space{Dimension: dimension, Metric: metric, Type: vectorType}, rand.New(rand.NewPCG(uint64(dimension), 0))
					center := make([]float32, dimension)
					fillGaussian(random, center, 1)
					vectors := generateVectors(random, space, fill, center, 70)
					for _, activeKernel = range supportedKernels {
						visit(space, vectors)
					}
				}
			}
		}
	}
}

func TestComputeDistancesMatchesOracle(t *testing.T) {
	visitDataSets(t, []Metric{L2, Cosine, Dot}, func(space Space, vectors []float32) {
		rows := slices.Collect(slices.Chunk(vectors, space.Dimension))
		stored := slices.Collect(slices.Chunk(encodeVectors(space, vectors), space.GetVectorSize()))
		slices.Reverse(rows)
		slices.Reverse(stored)
		for _, count := range []int{0, 1, 5, 32, 70} {
			expected, actual := make([]float32, count), make([]float32, count)
			for index := range expected {
				expected[index] = computeOracleDistance(space.Metric, rows[count/2], rows[index])
			}
			space.ComputeDistances(rows[count/2], stored[:count], actual)
			require.Equal(t, expected, actual, "%s kernel, %v", activeKernel.name, space)
		}
	})
}

func TestEqualVectorsHaveDistanceZero(t *testing.T) {
	racetest.SkipSequentialTest(t)
	visitDataSets(t, []Metric{L2, Cosine}, func(space Space, vectors []float32) {
		rowCount := len(vectors) / space.Dimension
		sources := []Source{{Block: buildFullBlock(space, vectors), End: rowCount, Rows: newVisibleRows(rand.New(rand.NewPCG(1, 0)), rowCount)}}
		var queries []Query
		for row := range slices.Chunk(vectors, space.Dimension) {
			queries = append(queries, Query{Vector: row, TopK: rowCount, MaxDistance: new(float32)})
		}
		results, err := NewScanner(1).Search(t.Context(), space, queries, sources)
		require.NoError(t, err)
		for row, hits := range results {
			require.True(t, slices.Contains(hits, Hit{0, row, 0}), "row %d, %s kernel, %v", row, activeKernel.name, space)
			require.Zero(t, hits[0].Distance, "a distance is negative")
		}
	})
}

func TestSpaceThatOmitsCodesWritesNone(t *testing.T) {
	space, output := Space{Dimension: 8, Metric: L2, OmitsCodes: true}, new(bytes.Buffer)
	require.NoError(t, space.WriteCodes(output, make([]byte, 3200)))
	require.Zero(t, output.Len())
	require.Zero(t, space.GetCodeSize(100))
}
