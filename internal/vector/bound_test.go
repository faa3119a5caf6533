package vector

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func forEachTestRow(trialCount int, visit func(space Space, row []float32)) {
	random := rand.New(rand.NewPCG(1, 0))
	for index, name := range slices.Sorted(maps.Keys(distributions)) {
		for trial := range trialCount {
			space := Space{Dimension: []int{1, 3, 64, 100}[trial%4], Metric: []Metric{L2, Cosine, Dot}[(index+trial)%3]}
			if trial%13 == 12 {
				space.Dimension = 4096
			}
			center := make([]float32, space.Dimension)
			fillGaussian(random, center, 1)
			visit(space, generateVectors(random, space, distributions[name], center, 1))
		}
	}
}

// Random data leaves the Cauchy-Schwarz bound loose. It is tight for a query parallel to the row's
// quantization error, and the integer lanes are fullest for a query parallel to the row.
func TestCodesKeepRowInTheWorstDirections(t *testing.T) {
	for _, kernel := range supportedKernels {
		activateKernel(t, kernel)
		forEachTestRow(52, func(space Space, row []float32) {
			codes := make([]uint32, getStepCount(len(row)))
			quantized := quantize(row, codes, 1, new([]float32))
			quantizationError, negated := slices.Clone(row), slices.Clone(row)
			for index := range row {
				quantizationError[index] -= quantized.scale * float32(castSlice[int8](codes)[index]-codeOffset)
				negated[index] *= -1
			}
			requireFoundAtExactDistance(t, buildFullBlock(space, row), quantizationError, row, negated)
			if space.Validate(quantizationError) == nil {
				requireFoundAtExactDistance(t, buildFullBlock(space, quantizationError), row)
			}
		})
	}
}

// A query parallel to the error needs a part of the row itself to reach minSketchCosine.
func TestSketchKeepsRowInTheWorstDirections(t *testing.T) {
	if supportedSketchKernel == nil {
		t.Skip("this build or CPU has no sketch kernel")
	}
	forEachTestRow(25, func(space Space, row []float32) {
		levelStep := space.getLevelStep() * math.Sqrt(computeWideSquaredNorm(row))
		queries := [][]float32{row}
		for _, quantizedWeight := range []float64{1, 0.95, 0.9, 0.8, 0.6} {
			query := slices.Clone(row)
			for index, value := range row {
				level := min(max(math.Round(float64(value)/levelStep+sketchLevelOffset), 0), maxSketchLevel)
				query[index] -= float32(quantizedWeight * (level - sketchLevelOffset) * levelStep)
			}
			queries = append(queries, query)
		}
		requireFoundAtExactDistance(t, buildFullBlock(space, slices.Repeat(row, sketchRowCount)), queries...)
	})
}

// requireFoundAtExactDistance searches the last row of block for each valid query.
func requireFoundAtExactDistance(t *testing.T, block *Block, queries ...[]float32) {
	t.Helper()
	space, row := block.space, len(block.storage)/block.space.Dimension-1
	sources := []Source{{Block: block, Start: row, End: row + 1, Rows: visibleRows{}}}
	for _, query := range queries {
		if space.Validate(query) != nil {
			continue
		}
		distance := computeOracleDistance(space.Metric, query, block.storage[row*space.Dimension:])
		hits, err := NewScanner(1).Search(t.Context(), space, []Query{{Vector: query, TopK: 1, MaxDistance: &distance}}, sources)
		require.NoError(t, err)
		require.Equal(t, []Hit{{Row: row, Distance: distance}}, hits[0], "%s kernel, %+v", activeKernel.name, space)
	}
}

func TestEachStageDiscardsMostRows(t *testing.T) {
	const rowCount = 30_000
	for _, metric := range []Metric{L2, Cosine, Dot} {
		space := Space{Dimension: 100, Metric: metric, Centers: new(CenterTracker)}
		sources, queryVectors := generateDataSet(space, "offset_clusters", rowCount, 30)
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
			_, err := NewScanner(1).Search(t.Context(), space, []Query{{Vector: queryVectors[:space.Dimension], TopK: 2}}, sources)
			require.NoError(t, err)
			if kernel.scansSketches && supportedSketchKernel != nil {
				require.Less(t, codedCount, rowCount/5, "%s kernel, %+v", kernel.name, space)
			}
			require.Less(t, estimatedCount, rowCount/50, "%s kernel, %+v", kernel.name, space)
			require.Less(t, exactCount, estimatedCount, "%s kernel, %+v", kernel.name, space)
		}
	}
}

func TestCenterFollowsTheMeanDirectionButNotSamplingNoise(t *testing.T) {
	var tracker CenterTracker
	random, row := rand.New(rand.NewPCG(1, 0)), make([]float32, 64)
	addSamples := func(count int, offset float32) {
		for range count {
			fillGaussian(random, row, 1)
			row[0] += offset
			tracker.addSample(row)
		}
	}
	addSamples(1000, 0)
	tracker.addSample(make([]float32, len(row)))
	require.Empty(t, tracker.getCenters())
	addSamples(20_000, 8)
	centers := tracker.getCenters()
	require.InDelta(t, math.Sqrt(0.5), centers.copyCenter(centers.getLatestIndex(), 1)[0], 0.16)
}
