package vector

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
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
			for trial := range 75 {
				space := Space{[]int{1, 3, 64, 100, 4096}[trial%5], []Metric{L2, Cosine, Dot}[trial%3]}
				if space.Dimension == 4096 && trial >= 15 {
					continue
				}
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
	sketchError := slices.Clone(row)
	levelStep := Space{Dimension: len(row)}.getLevelStep() * math.Sqrt(computeWideSquaredNorm(row))
	for index, value := range row {
		level := min(max(math.Round(float64(value)/levelStep+sketchLevelOffset), 0), maxSketchLevel)
		sketchError[index] -= float32((level - sketchLevelOffset) * levelStep)
	}
	// A part of the row itself lifts the cosine above minSketchCosine.
	mixed := slices.Clone(sketchError)
	for index := range mixed {
		mixed[index] += row[index] / 12
	}
	return [][]float32{quantizationError, sketchError, mixed, row, negated}
}

type firstRowOnly struct{ visibleRows }

func (firstRowOnly) IsVisible(row int) bool { return row == 0 }

func requireFoundAtExactDistance(t *testing.T, space Space, query, row []float32) {
	t.Helper()
	distance := computeOracleDistance(space.Metric, query, row)
	// Only a full panel has sketches.
	sources := []Source{{Block: buildFullBlock(space, slices.Repeat(row, sketchRowCount)), End: sketchRowCount, Rows: firstRowOnly{}}}
	hits, err := NewScanner(1).Search(t.Context(), space, []Query{{Vector: query, TopK: 1, MaxDistance: &distance}}, sources)
	require.NoError(t, err)
	require.Equal(t, []Hit{{Distance: distance}}, hits[0], "%s kernel, %+v", activeKernel.name, space)
}

func TestEachStageDiscardsMostRows(t *testing.T) {
	const rowCount = 100_000
	for _, metric := range []Metric{L2, Cosine, Dot} {
		space := Space{100, metric}
		sources, queryVectors := generateDataSet(space, "unit_clusters", rowCount, 8)
		for _, kernel := range supportedKernels {
			var codedCount, estimatedCount, exactCount int
			counting := kernel
			counting.applyBound = func(dots *panelDots, termLines *[termLineCount]panelLine, queries *quadTerms, masks *quadMasks, panel int) (discardedRows uint32) {
				codedCount += PanelRowCount
				return kernel.applyBound(dots, termLines, queries, masks, panel)
			}
			counting.estimateSums = func(list *pairList) {
				estimatedCount += list.count
				kernel.estimateSums(list)
			}
			counting.computeSums = func(list *pairList) {
				exactCount += list.count
				kernel.computeSums(list)
			}
			activateKernel(t, counting)
			_, err := NewScanner(1).Search(t.Context(), space, []Query{{Vector: queryVectors[:space.Dimension], TopK: 10}}, sources)
			require.NoError(t, err)
			if kernel.scansSketches && supportedSketchKernel != nil {
				require.Less(t, codedCount, rowCount/5, "%s kernel, %+v", kernel.name, space)
			}
			require.Less(t, estimatedCount, rowCount/100, "%s kernel, %+v", kernel.name, space)
			require.Less(t, exactCount, estimatedCount, "%s kernel, %+v", kernel.name, space)
		}
	}
}
