package vector

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

func forEachTestRow(trialCount int, visit func(space Space, row []float32)) {
	random := rand.New(rand.NewPCG(1, 0))
	for index, name := range slices.Sorted(maps.Keys(distributions)) {
		for trial := range trialCount {
			space := Space{Dimension: []int{1, 3, 64, 100}[trial%4], Metric: []Metric{L2, Cosine, Dot}[(index+trial)%3]}
			switch trial % 13 {
			case 6:
				space.Dimension = 301
			case 12:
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
				quantizationError[index] -= quantized.scale * float32(cast.Slice[int8](codes)[index]-codeOffset)
				negated[index] *= -1
			}
			requireFoundAtExactDistance(t, buildFullBlock(space, row), quantizationError, row, negated)
			if space.Validate(quantizationError) == nil {
				requireFoundAtExactDistance(t, buildFullBlock(space, quantizationError), row)
			}
		})
	}
}

func runWithEachSketchKernel(t *testing.T, test func(*testing.T)) {
	if activeSketchKernel == nil {
		t.Skip("this build or CPU has no sketch kernel")
	}
	for _, kernel := range supportedSketchKernels[:len(supportedSketchKernels)-1] {
		activateSketchKernel(t, kernel)
		t.Run(kernel.name, test)
	}
}

// The bound is tight for a query whose residual is parallel to the row's quantization error, and that of the
// prefix if the suffix is the row's own. The query needs a part of the row itself to reach minSketchCosine.
func TestSketchKeepsRowInTheWorstDirections(t *testing.T) {
	runWithEachSketchKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(2, 0))
		forEachTestRow(25, func(space Space, row []float32) {
			center, direction := make([]float32, len(row)), slices.Clone(row)
			fillGaussian(random, center, float64(random.IntN(2))*0.5/math.Sqrt(float64(len(row))))
			space.Centers = &CenterTracker{centers: [][]float32{center}}
			normalizeVector(direction, 1)
			residual := slices.Clone(direction)
			for index := range residual {
				residual[index] -= center[index]
			}
			levelStep := space.getLevelStep() * math.Sqrt(ComputeWideSquaredNorm(residual))
			queries := [][]float32{row}
			for _, changedStepCount := range []int{space.getPrefixStepCount(), space.getSketchStepCount()} {
				for _, quantizedWeight := range []float64{1, 0.95, 0.9, 0.8, 0.6} {
					query := slices.Clone(direction)
					for index, value := range residual {
						if index%space.getSketchStepCount() < changedStepCount {
							level := min(max(math.Round(float64(value)/levelStep+sketchLevelOffset), 0), maxSketchLevel)
							query[index] -= float32(quantizedWeight * (level - sketchLevelOffset) * levelStep)
						}
					}
					normalizeVector(query, math.Sqrt(ComputeWideSquaredNorm(row)))
					queries = append(queries, query)
				}
			}
			requireFoundAtExactDistance(t, buildFullBlock(space, slices.Repeat(row, sketchRowCount)), queries...)
		})
	})
}

// requireFoundAtExactDistance searches the last row of block for each valid query, alone and in a batch.
func requireFoundAtExactDistance(t *testing.T, block *Block, vectors ...[]float32) {
	t.Helper()
	space, row := block.space, len(block.storage)/block.space.GetVectorSize()-1
	sources := []Source{{Block: block, Start: row, End: row + 1, Rows: visibleRows{}}}
	var queries []Query
	for _, vector := range vectors {
		if space.Validate(vector) == nil {
			queries = append(queries, Query{Vector: vector, TopK: 1, MaxDistance: new(computeOracleDistance(space.Metric, vector, AsFloats(block.GetStoredVector(row))))})
		}
	}
	for _, batch := range append(slices.Collect(slices.Chunk(queries, 1)), queries) {
		results, err := NewScanner(1).Search(t.Context(), space, batch, sources)
		require.NoError(t, err)
		for index, query := range batch {
			require.Equal(t, []Hit{{Row: row, Distance: *query.MaxDistance}}, results[index], "%s kernel, %+v", activeKernel.name, space)
		}
	}
}

// stageCounts holds the numbers of rows that reached the stages after the sketches. Codes count once per quad.
type stageCounts struct{ coded, estimated, exact int }

func countStageRows(t *testing.T, kernel kernel, space Space, queries []Query, sources []Source) (counts stageCounts) {
	counting := kernel
	counting.applyBound = func(dots *panelDots, termLines *[termLineCount]panelLine, queries *quadTerms, masks *quadMasks, panel int) (discardedRows uint32) {
		counts.coded += PanelRowCount
		return kernel.applyBound(dots, termLines, queries, masks, panel)
	}
	counting.estimateSums = func(list *pairList) {
		counts.estimated += list.count
		kernel.estimateSums(list)
	}
	counting.computeSums = func(list *pairList) {
		counts.exact += list.count
		kernel.computeSums(list)
	}
	activateKernel(t, counting)
	_, err := NewScanner(1).Search(t.Context(), space, queries, sources)
	require.NoError(t, err)
	return counts
}

func TestEachStageDiscardsMostRows(t *testing.T) {
	const rowCount = 30_000
	for _, metric := range []Metric{L2, Cosine, Dot} {
		space := Space{Dimension: 100, Metric: metric, Centers: new(CenterTracker)}
		sources, queryVectors := generateDataSet(space, "offset_clusters", rowCount, 30)
		for _, kernel := range supportedKernels {
			counts := countStageRows(t, kernel, space, []Query{{Vector: queryVectors[:space.Dimension], TopK: 2}}, sources)
			require.Less(t, counts.estimated, rowCount/50, "%s kernel, %+v", kernel.name, space)
			require.Less(t, counts.exact, counts.estimated, "%s kernel, %+v", kernel.name, space)
		}
	}
}

func TestSketchesDiscardMostRowsDespiteCommonComponent(t *testing.T) {
	const rowCount = 30_000
	runWithEachSketchKernel(t, func(t *testing.T) {
		for _, metric := range []Metric{L2, Cosine, Dot} {
			space := Space{Dimension: 100, Metric: metric, Centers: new(CenterTracker)}
			sources, queryVectors := generateDataSet(space, "offset_clusters", rowCount, 30)
			for _, queryCount := range []int{1, quadSize} {
				queries := slices.Repeat([]Query{{Vector: queryVectors[:space.Dimension], TopK: 2}}, queryCount)
				require.Less(t, countStageRows(t, activeKernel, space, queries, sources).coded, rowCount/5, "%d queries, %+v", queryCount, space)
			}
		}
	})
}

func TestPrefixAloneDiscardsDistantRows(t *testing.T) {
	runWithEachSketchKernel(t, func(t *testing.T) {
		space := Space{Dimension: 768, Metric: Cosine}
		sources, queryVectors := generateDataSet(space, "gaussian", 1024, 1)
		for panel := range slices.Chunk(sources[0].Block.sketches, space.getSketchLineCount(sketchRowCount)) {
			// The whole sketch of a row with this slack discards nothing.
			copy(cast.Slice[int16](cast.Pointer[sketchHeader](&panel[0]).slacks[:]), slices.Repeat([]int16{math.MaxInt16}, sketchRowCount))
		}
		var queries []Query
		for vector := range slices.Chunk(queryVectors[:(quadSize+1)*space.Dimension], space.Dimension) {
			queries = append(queries, Query{Vector: vector, TopK: 1, MaxDistance: new(float32(0.1))})
		}
		require.Zero(t, countStageRows(t, activeKernel, space, queries, sources))
	})
}

func TestFrozenBlockEncodesRowsOfPartialPanel(t *testing.T) {
	const capacity, rowCount = sketchRowCount - 1, 50
	space, random := Space{Dimension: 768, Metric: Cosine}, rand.New(rand.NewPCG(1, 0))
	vectors := generateVectors(random, space, distributions["gaussian"], nil, capacity+1)
	block := NewBlock(space, AsBytes(vectors[space.Dimension:]), make([]byte, space.GetCodeSize(capacity)))
	queries := []Query{{Vector: vectors[:space.Dimension], TopK: 1, MaxDistance: new(float32(0.1))}}
	sources := []Source{{Block: block, End: rowCount}}
	block.Extend(rowCount)
	require.Equal(t, stageCounts{coded: PanelRowCount, estimated: rowCount - PanelRowCount}, countStageRows(t, activeKernel, space, queries, sources))

	block.Freeze(rowCount)
	var expected stageCounts
	if activeSketchKernel == nil {
		expected.coded = 2 * PanelRowCount
	}
	require.Equal(t, expected, countStageRows(t, activeKernel, space, queries, sources))
}

func TestQueriesOfDifferentQuadsShareOnePassOverTheCodes(t *testing.T) {
	const rowCount = 1024
	space := Space{Dimension: 16, Metric: L2}
	sources, queryVectors := generateDataSet(space, "gaussian", rowCount, 1)
	sources[0].Block.sketches = nil
	queries := make([]Query, quadSize*quadSize)
	for index := range queries {
		queries[index] = Query{Vector: queryVectors[index*space.Dimension:][:space.Dimension], TopK: 1, MaxDistance: new(float32(1))}
		if index%quadSize != 1 {
			queries[index].Select = func(_, _ int, masks []uint32) { clear(masks) }
		}
	}
	require.Equal(t, rowCount, countStageRows(t, activeKernel, space, queries, sources).coded)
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
