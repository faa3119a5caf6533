package vector

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

func drawSources(t *rapid.T, random *rand.Rand, space Space, generate func(count int) []float32) []Source {
	hiddenShare := rapid.SampledFrom([]float64{0, 0.1, 0.99}).Draw(t, "hiddenShare")
	sources := make([]Source, rapid.IntRange(0, 5).Draw(t, "sourceCount"))
	for index := range sources {
		if random.IntN(2) == 0 {
			center := generate(1)
			normalizeVector(center, random.Float64())
			space.Centers.centers = append(space.Centers.centers, center)
		}
		capacity := random.IntN(min([]int{100, 3000, 3000}[random.IntN(3)], 200_000/space.Dimension))
		rows := &testRows{keys: make([][]byte, capacity), hidden: make([]bool, capacity)}
		for row := range capacity {
			rows.keys[row], rows.hidden[row] = fmt.Appendf(nil, "%x", random.Uint64()), random.Float64() < hiddenShare
		}
		space.OmitsCodes = random.IntN(4) == 0
		block, end := NewBlock(space, encodeVectors(space, generate(capacity)), bytes.Repeat([]byte{0xff}, space.GetCodeSize(capacity))), capacity
		if random.IntN(2) == 0 {
			end = random.IntN(capacity + 1)
		}
		block.Extend(random.IntN(end + 1))
		block.Extend(end)
		if random.IntN(2) == 0 {
			block.Freeze(min(end+random.IntN(2), capacity))
		}
		sources[index] = Source{Block: block, Start: random.IntN(end/4 + 1), End: end, Rows: rows}
	}
	return sources
}

func drawQueries(t *rapid.T, space Space, generate func(count int) []float32, sources []Source) []Query {
	queries := make([]Query, rapid.IntRange(1, 19).Draw(t, "queryCount"))
	for index := range queries {
		query := Query{Vector: generate(1), TopK: rapid.SampledFrom([]int{1, 10, 100, 16384}).Draw(t, "topK")}
		if modulus := rapid.SampledFrom([]int{1, 1, 2, 50}).Draw(t, "filterModulus"); modulus > 1 {
			query.Accept = func(source, row int) bool { return (source+row)%modulus == 0 }
		}
		if rapid.IntRange(0, 3).Draw(t, "hasSelect") == 3 {
			pattern := rapid.Uint32().Draw(t, "selectPattern")
			accept := query.Accept
			query.Accept = func(source, row int) bool {
				return pattern*uint32(source+row/PanelRowCount)>>(row%PanelRowCount)&1 != 0 && (accept == nil || accept(source, row))
			}
			query.Select = func(source, firstRow int, masks []uint32) {
				for panel := range masks {
					masks[panel] &= pattern * uint32(source+firstRow/PanelRowCount+panel)
				}
			}
		}
		if rapid.Bool().Draw(t, "hasMaxDistance") {
			if hits := searchOracle(space, query, sources); len(hits) > 0 {
				query.MaxDistance = &hits[len(hits)/2].Distance
			}
		}
		queries[index] = query
	}
	return queries
}

func activateKernel(t testing.TB, kernel kernel) {
	previous := activeKernel
	activeKernel = kernel
	t.Cleanup(func() { activeKernel = previous })
}

func activateSketchKernel(t testing.TB, kernel *sketchKernel) {
	previous := activeSketchKernel
	activeSketchKernel = kernel
	t.Cleanup(func() { activeSketchKernel = previous })
}

func TestSearchMatchesOracle(t *testing.T) {
	activateSketchKernel(t, activeSketchKernel)
	activateKernel(t, activeKernel)
	rapid.Check(t, func(t *rapid.T) {
		activeKernel = supportedKernels[rapid.IntRange(0, len(supportedKernels)-1).Draw(t, "encodingKernel")]
		activeSketchKernel = supportedSketchKernels[rapid.IntRange(0, len(supportedSketchKernels)-1).Draw(t, "sketchKernel")]
		scanner := NewScanner(rapid.IntRange(1, 8).Draw(t, "workerCount"))
		if rapid.IntRange(0, 3).Draw(t, "skipsStages") == 3 {
			scanner.skippedStages = stageSet(rapid.Uint8().Draw(t, "skippedStages"))
		}
		space := Space{
			Dimension: rapid.OneOf(rapid.IntRange(1, 130), rapid.IntRange(1, 4096), rapid.SampledFrom([]int{64, 768, 4096})).Draw(t, "dimension"),
			Metric:    rapid.SampledFrom([]Metric{L2, Cosine, Dot}).Draw(t, "metric"),
			Type:      rapid.SampledFrom(vectorTypes).Draw(t, "vectorType"),
			Centers:   new(CenterTracker),
		}
		fill := distributions[rapid.SampledFrom(slices.Sorted(maps.Keys(distributions))).Draw(t, "distribution")]
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		center := make([]float32, space.Dimension)
		fillGaussian(random, center, 1)
		generate := func(count int) []float32 { return generateVectors(random, space, fill, center, count) }
		sources := drawSources(t, random, space, generate)
		queries := drawQueries(t, space, generate, sources)

		var expected [][]Hit
		for _, query := range queries {
			expected = append(expected, searchOracle(space, query, sources))
		}
		for _, activeKernel = range supportedKernels {
			results, err := scanner.Search(context.Background(), space, queries, sources)
			require.NoError(t, err)
			require.Equal(t, expected, results, "%s kernel", activeKernel.name)
		}
	})
}

// The source with all hits comes early in the scan for some of the queries, whose first threshold is then too low.
func TestSearchIsExactIfOneSourceHoldsAllHits(t *testing.T) {
	space, random := Space{Dimension: 16, Metric: L2}, rand.New(rand.NewPCG(1, 0))
	var sources []Source
	var queries []Query
	for range 20 {
		center := generateVectors(random, space, distributions["gaussian"], nil, 1)
		block := buildFullBlock(space, generateVectors(random, space, distributions["one_cluster"], center, 200))
		sources = append(sources, Source{Block: block, End: 200, Rows: newVisibleRows(random, 200)})
		queries = append(queries, Query{Vector: center, TopK: 100})
	}
	scanner, incompleteCount := NewScanner(1), 0
	collectors := scanner.runScan(t.Context(), space, queries, sources, 0)
	results, err := scanner.Search(t.Context(), space, queries, sources)
	require.NoError(t, err)
	for index, query := range queries {
		require.Equal(t, searchOracle(space, query, sources), results[index])
		if !collectors[index].isComplete() {
			incompleteCount++
		}
	}
	require.Positive(t, incompleteCount)
}

func TestExtrapolationRarelyRepeatsScanOfShuffledRows(t *testing.T) {
	space := Space{Dimension: 8, Metric: L2}
	sources, queryVectors := generateDataSet(space, "gaussian", 6400, 100)
	var queries []Query
	for vector := range slices.Chunk(queryVectors[:200*space.Dimension], space.Dimension) {
		queries = append(queries, Query{Vector: vector, TopK: 100})
	}
	collectors, incompleteCount := NewScanner(1).runScan(t.Context(), space, queries, sources, 0), 0
	for index := range collectors {
		if !collectors[index].isComplete() {
			incompleteCount++
		}
	}
	require.LessOrEqual(t, incompleteCount, 1)
}

func TestRoundQueryChecksTheRoundedVector(t *testing.T) {
	for _, test := range []struct {
		vectorType vectortype.Type
		query      []float32
		expected   string
	}{
		{vectortype.Float16, []float32{1, -65520}, "component 1 is -65520, which overflows float16; the largest magnitude is 65504"},
		{vectortype.BFloat16, []float32{math.MaxFloat32, 1}, "component 0 is 3.4028235e+38, which overflows bfloat16"},
		{vectortype.BFloat16, []float32{1e19, 1e19}, "overflows float32 distances"},
		{vectortype.Float16, []float32{1, float32(math.NaN())}, "component 1 is NaN, expected a finite float16"},
		{vectortype.Float16, []float32{1e-9, -2e-8}, "the largest component, 1, is -2e-08, which rounds to 0 as float16"},
		{vectortype.BFloat16, []float32{1e-43, 0}, "rounds to 0 as bfloat16"},
		{vectortype.Int8, []float32{1, float32(math.NaN())}, "component 1 is NaN, expected a finite int8"},
		{vectortype.Int8, []float32{1, float32(math.Inf(-1))}, "component 1 is -Inf, expected a finite int8"},
		{vectortype.Int8, []float32{math.MaxFloat32, 1}, "overflows float32 distances"},
		{vectortype.Int8, []float32{1e-43, -1e-36}, "the largest component, 1, is -1e-36, which rounds to 0 as int8"},
		{vectortype.Int8, []float32{0, 0}, "requires a nonzero vector"},
	} {
		_, err := Space{Dimension: 2, Metric: Cosine, Type: test.vectorType}.RoundQuery(test.query)
		require.ErrorContains(t, err, test.expected)
	}
	query := []float32{65519, 0.1, 1e-9}
	rounded, err := Space{Dimension: 3, Metric: Cosine, Type: vectortype.Float16}.RoundQuery(query)
	require.NoError(t, err)
	require.Equal(t, []float32{65504, 0.099975586, 0}, rounded)
	require.Equal(t, []float32{65519, 0.1, 1e-9}, query)
}

func TestValidateNamesTheCause(t *testing.T) {
	for expected, vector := range map[string][]float32{
		"dimension is 1, expected 2": {1},
		"component 1 is NaN":         {1, float32(math.NaN())},
		"component 0 is -Inf":        {float32(math.Inf(-1)), 1},
		"overflows float32":          {1e19, 1e19},
		"requires a nonzero vector":  {0, 0},
	} {
		require.ErrorContains(t, Space{Dimension: 2, Metric: Cosine}.Validate(vector), expected)
	}
	require.NoError(t, Space{Dimension: 2, Metric: L2}.Validate([]float32{0, 0}))
}

func TestOnlyScansThatWaitForMemoryUseFewerWorkers(t *testing.T) {
	const tileCount = 1000
	countWorkers := func(rowCount, quadCount int, query Query) int {
		return (&scan{
			sources: []Source{{End: rowCount}}, tiles: make([]tile, tileCount),
			quads: make([]queryQuad, quadCount), collectors: []collector{{Query: query}},
		}).countUsefulWorkers()
	}
	require.Equal(t, memoryBoundWorkerCount, countWorkers(rowsPerWorker, 1, Query{TopK: 10}))
	require.Equal(t, 20, countWorkers(20*rowsPerWorker, 1, Query{TopK: 10}))
	require.Equal(t, tileCount, countWorkers(rowsPerWorker, 2, Query{TopK: 10}))
	require.Equal(t, tileCount, countWorkers(rowsPerWorker, 1, Query{TopK: 1000}))
	require.Equal(t, tileCount, countWorkers(rowsPerWorker, 1, Query{TopK: 10, Accept: func(_, _ int) bool { return true }}))
}
