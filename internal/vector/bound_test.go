package vector

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// Random data leaves the Cauchy-Schwarz bound loose. It is tight for a query parallel to the row's
// quantization error, and the integer lanes are fullest for a query parallel to the row.
func TestBoundKeepsRowInTheWorstDirections(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, kernel := range supportedKernels {
		activateKernel(t, kernel)
		for _, name := range slices.Sorted(maps.Keys(distributions)) {
			for trial := range 150 {
				space := Space{[]int{1, 3, 64, 100, 4096}[trial%5], []Metric{L2, Cosine, Dot}[trial%3]}
				center := make([]float32, space.Dimension)
				fillGaussian(random, center, 1)
				row := generateVectors(random, space, distributions[name], center, 1)
				for _, other := range buildWorstDirections(row) {
					if space.Validate(other) == nil {
						requireFoundAtExactDistance(t, space, other, row)
						requireFoundAtExactDistance(t, space, row, other)
					}
				}
			}
		}
	}
}

func buildWorstDirections(row []float32) [][]float32 {
	codes := make([]uint32, getStepCount(len(row)))
	quantized := quantize(row, codes, 1, new([]float32))
	quantizationError, negated := slices.Clone(row), slices.Clone(row)
	for index := range row {
		quantizationError[index] -= quantized.scale * float32(castSlice[int8](codes)[index]-codeOffset)
		negated[index] *= -1
	}
	return [][]float32{quantizationError, row, negated}
}

func requireFoundAtExactDistance(t *testing.T, space Space, query, row []float32) {
	t.Helper()
	distance := computeOracleDistance(space.Metric, query, row)
	sources := []Source{{Block: buildFullBlock(space, row), End: 1, Rows: visibleRows{}}}
	hits, err := NewScanner(1).Search(t.Context(), space, []Query{{Vector: query, TopK: 1, MaxDistance: &distance}}, sources)
	require.NoError(t, err)
	require.Equal(t, []Hit{{Distance: distance}}, hits[0], "%s kernel, %+v", activeKernel.name, space)
}

func TestBoundDiscardsMostRows(t *testing.T) {
	const rowCount = 100_000
	for _, metric := range []Metric{L2, Cosine, Dot} {
		space := Space{64, metric}
		sources, queryVectors := generateDataSet(space, "gaussian", rowCount, 8)
		for _, kernel := range supportedKernels {
			var rescoredCount atomic.Int64
			counting := kernel
			counting.computeSums = func(metric Metric, query []float32, rows *rowGroup) (_, _ [groupSize]float32) {
				rescoredCount.Add(groupSize)
				return kernel.computeSums(metric, query, rows)
			}
			activateKernel(t, counting)
			_, err := NewScanner(1).Search(t.Context(), space, []Query{{Vector: queryVectors[:space.Dimension], TopK: 10}}, sources)
			require.NoError(t, err)
			require.Less(t, rescoredCount.Load(), int64(rowCount/100), "%s kernel, %+v", kernel.name, space)
		}
	}
}
