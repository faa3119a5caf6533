package ivf

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/racetest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// distortion changes a generated row. index is the row's index.
type distortion func(row []float32, index int, random *rand.Rand)

func scaleRow(row []float32, scale float64) {
	for index := range row {
		row[index] = float32(float64(row[index]) * scale)
	}
}

var distortions = map[string]distortion{
	"unit":         func([]float32, int, *rand.Rand) {},
	"huge":         func(row []float32, _ int, _ *rand.Rand) { scaleRow(row, 6e18) },
	"tiny":         func(row []float32, _ int, _ *rand.Rand) { scaleRow(row, 2e-15) },
	"unnormalized": func(row []float32, _ int, random *rand.Rand) { scaleRow(row, math.Exp(random.NormFloat64()/2)) },
	"heavy tail":   func(row []float32, _ int, random *rand.Rand) { scaleRow(row, math.Exp(1.5*random.NormFloat64())) },
	"offset": func(row []float32, _ int, _ *rand.Rand) {
		for index := range row {
			row[index] += 3
		}
	},
	"outliers": func(row []float32, index int, _ *rand.Rand) {
		if index%101 == 0 {
			scaleRow(row, 1e12)
		}
	},
	"tight clusters":    func(row []float32, index int, _ *rand.Rand) { row[index%5] += 100 },
	"separate clusters": func(row []float32, index int, _ *rand.Rand) { row[index%5] += 8 },
	"sparse": func(row []float32, _ int, _ *rand.Rand) {
		clear(row[6:])
	},
}

func generateDistortedRows(dimension, start, count int, distort distortion) [][]float32 {
	rows, random := generateRows(dimension, start, count), rand.New(rand.NewPCG(uint64(start), 2))
	for index, row := range rows {
		distort(row, index+1, random)
	}
	return rows
}

func TestRecall(t *testing.T) {
	racetest.SkipSequentialTest(t)
	for name, distort := range distortions {
		// A trainer considers a projection only above 320 dimensions, which takes longer.
		dimensions := []int{8, 320}
		if slices.Contains([]string{"offset", "outliers", "tight clusters"}, name) {
			dimensions[1] = 384
		}
		for metricName, metric := range metrics {
			for _, dimension := range dimensions {
				t.Run(fmt.Sprint(name, "/", metricName, "/", dimension), func(t *testing.T) {
					t.Parallel()
					rows := generateDistortedRows(dimension, 0, 3000, distort)
					index := buildIndex(trainCodebook(t, metric, rows, 100), rows)
					recall, scannedShare := index.measureRecall(rows, generateDistortedRows(dimension, len(rows), 20, distort), 20, 50)
					require.GreaterOrEqual(t, recall, 0.9)
					require.Less(t, scannedShare, 0.3)
				})
			}
		}
	}
}

// queryResults holds every output for one vector.
type queryResults struct {
	list      uint32
	entry     []byte
	probes    []Probe
	estimates []candidate
}

func computeResults(index *testIndex, book *Codebook, values []float32, errorMargin float64) queryResults {
	results, query := queryResults{entry: make([]byte, book.EntrySize())}, book.NewQuery()
	results.list = book.NewEncoder().EncodeRow(values, results.entry)
	query.SetErrorMargin(errorMargin)
	query.Prepare(values)
	results.probes = query.GetProbes(book.ListCount())
	results.estimates = index.scanLists(query, results.probes)
	return results
}

// decodeWithKernel returns a copy of book that has derived its routing data with the chosen kernel, and uses it.
func decodeWithKernel(t testing.TB, book *Codebook, chosen *kernel) *Codebook {
	defer func(previous *kernel) { activeKernel = previous }(activeKernel)
	activeKernel = chosen
	decode := DecodeCodebook
	if book.earlier != nil {
		decode = decodeWithKernel(t, book.earlier, chosen).DecodeExtension
	}
	decoded, err := decode(book.Encode())
	require.NoError(t, err)
	return decoded
}

// getExtremeVectors returns valid vectors far from any ordinary training set.
func getExtremeVectors(space vector.Space) (vectors [][]float32) {
	for _, scale := range []float64{0, 1e-44, 1e-30, 1e-21, 2e-15, 1, 1e9, 6.4e18, -6.4e18} {
		dense, sparse := generateRows(space.Dimension, 1<<30, 1)[0], make([]float32, space.Dimension)
		scaleRow(dense, scale)
		sparse[space.Dimension-1] = float32(scale)
		vectors = append(vectors, dense, sparse)
	}
	return slices.DeleteFunc(vectors, func(values []float32) bool { return space.Validate(values) != nil })
}

// requireInvariants checks the promises of Encoder and Query for each of rows, on every kernel.
func requireInvariants(t *testing.T, book *Codebook, rows [][]float32) {
	index, query := buildIndex(book, rows), book.NewQuery()
	var copies []*Codebook
	for _, kernel := range supportedKernels[1:] {
		copies = append(copies, decodeWithKernel(t, book, kernel))
	}
	for row, values := range rows {
		query.SetErrorMargin(float64(2 * (row % 2)))
		results := computeResults(index, book, values, query.GetErrorMargin())
		for _, other := range copies {
			require.Equal(t, results, computeResults(index, other, values, query.GetErrorMargin()), other.kernel.name)
		}
		require.Equal(t, results.list, results.probes[0].List)
		require.Len(t, results.estimates, len(rows))
		require.False(t, slices.ContainsFunc(results.estimates, func(estimate candidate) bool {
			return math.IsNaN(estimate.distance) || math.IsInf(estimate.distance, 0)
		}), "row %d has estimates %v", row, results.estimates)

		query.Prepare(values)
		isProbed := make([]bool, book.ListCount())
		for position, probe := range results.probes {
			if isProbed[probe.List] || query.GetProbes(position + 1)[position] != probe || query.GetProbe(probe.List) != probe {
				require.Failf(t, "probe is repeated or depends on the calls", "row %d, position %d, probe %v", row, position, probe)
			}
			isProbed[probe.List] = true
		}
		require.Len(t, query.GetProbes(math.MaxInt), book.ListCount())

		entry := slices.Clone(results.entry)
		for position, member := range index.rows[results.list] {
			block := index.blocks[results.list][position/BlockRowCount*book.BlockSize():][:book.BlockSize()]
			book.GetEntry(block, position%BlockRowCount, entry)
			isMatch := book.MatchEntry(block, query.GetOwnEntry())>>(position%BlockRowCount)&1 == 1
			require.Equal(t, slices.Equal(entry, results.entry), isMatch)
			require.True(t, isMatch || member != row)
		}
	}
}

func TestInvariantsInEveryDimension(t *testing.T) {
	for _, dimension := range []int{1, 2, 3, 31, 32, 33, 64, 100, 255, 256, 257, 768, 4095, 4096} {
		for metricName, metric := range metrics {
			t.Run(fmt.Sprint(metricName, "/", dimension), func(t *testing.T) {
				rows := generateDistortedRows(dimension, 0, 8+min(800, 20_000/dimension), distortions["unnormalized"])
				book := trainCodebook(t, metric, rows, len(rows)/2)
				requireInvariants(t, book, append(rows[:8], getExtremeVectors(book.Space())...))
			})
		}
	}
}

func TestInvariantsWithDegenerateSamples(t *testing.T) {
	for _, dimension := range []int{1, 5, 300} {
		for metricName, metric := range metrics {
			ordinary, extreme := generateRows(dimension, 0, 200), getExtremeVectors(vector.Space{Dimension: dimension, Metric: metric})
			samples := map[string][][]float32{
				"all equal":        slices.Repeat(ordinary[:1], 500),
				"three distinct":   slices.Repeat(ordinary[:3], 200),
				"heavy duplicates": append(slices.Repeat(ordinary[:1], 2000), ordinary...),
				"mixed scales":     append(slices.Clone(extreme), ordinary...),
				"extreme":          extreme,
			}
			for index := 0; index < len(extreme); index += 2 {
				samples[fmt.Sprint("extreme pair ", index)] = extreme[index : index+2]
				samples[fmt.Sprint("extreme row ", index)] = extreme[index : index+1]
			}
			for name, sample := range samples {
				t.Run(fmt.Sprint(metricName, "/", dimension, "/", name), func(t *testing.T) {
					requireInvariants(t, trainCodebook(t, metric, sample, 100), append(slices.Clone(extreme), ordinary[:4]...))
				})
			}
		}
	}
}

func TestEstimatesAreInTheCollectionsUnits(t *testing.T) {
	for metricName, metric := range metrics {
		for _, dimension := range []int{2, 20, 64, 768} {
			t.Run(fmt.Sprint(metricName, "/", dimension), func(t *testing.T) {
				rows := generateDistortedRows(dimension, 0, 1010, func(row []float32, _ int, random *rand.Rand) { scaleRow(row, 30+10*random.Float64()) })
				index := buildIndex(trainCodebook(t, metric, rows[:1000], 50), rows[:1000])
				query := index.book.NewQuery()
				var sum, squaredSum, errorSum, squaredErrorSum float64
				for _, values := range rows[1000:] {
					query.Prepare(values)
					for _, estimate := range index.scanLists(query, query.GetProbes(index.book.ListCount())) {
						distance := computeDistance(metric, values, rows[estimate.row])
						difference := estimate.distance - distance
						sum, squaredSum = sum+distance, squaredSum+distance*distance
						errorSum, squaredErrorSum = errorSum+difference, squaredErrorSum+difference*difference
					}
				}
				const pairCount = 10 * 1000
				deviation := math.Sqrt(squaredSum/pairCount - sum*sum/pairCount/pairCount)
				require.Less(t, math.Sqrt(squaredErrorSum/pairCount), 0.2*deviation)
				require.Less(t, math.Abs(errorSum/pairCount), 0.03*deviation)
			})
		}
	}
}

// The test is meaningful under the race detector, which must not report the bytes that a scan reads and ignores.
func TestScanBesideWritesToOtherRows(t *testing.T) {
	rows := generateRows(64, 0, BlockRowCount)
	for _, kernel := range supportedKernels {
		book := decodeWithKernel(t, trainCodebook(t, vector.L2, rows, 1), kernel)
		block, entry, query := make([]byte, book.BlockSize()), make([]byte, book.EntrySize()), book.NewQuery()
		book.NewEncoder().EncodeRow(rows[0], entry)
		book.PutEntry(block, 0, entry)
		query.Prepare(rows[0])
		expected, actual := make([]float32, BlockRowCount), make([]float32, BlockRowCount)
		query.EstimateRuns(query.GetProbe(0), []Run{{Blocks: block}}, expected)
		var writer sync.WaitGroup
		writer.Go(func() {
			random := rand.NewChaCha8([32]byte{})
			for index := range 1000 {
				_, _ = random.Read(entry)
				book.PutEntry(block, 1+index%(BlockRowCount-1), entry)
			}
		})
		for range 1000 {
			vector.PrefetchSlices([][]byte{block[factorSize:]})
			query.EstimateRuns(query.GetProbe(0), []Run{{Blocks: block}}, actual)
			require.Equal(t, expected[0], actual[0])
			require.EqualValues(t, 1, book.MatchEntry(block, query.GetOwnEntry()))
		}
		writer.Wait()
	}
}

func TestSteadyStateAllocatesNothing(t *testing.T) {
	for _, metric := range metrics {
		rows := generateRows(64, 0, 2000)
		book := trainCodebook(t, metric, rows, 200)
		encoder, query := book.NewEncoder(), book.NewQuery()
		block, entry, estimates := make([]byte, book.BlockSize()), make([]byte, book.EntrySize()), make([]float32, BlockRowCount)
		runs := []Run{{Blocks: block}}
		require.Zero(t, testing.AllocsPerRun(5, func() {
			for _, row := range rows[:10] {
				encoder.EncodeRow(row, entry)
				query.Prepare(row)
				query.EstimateRuns(query.GetProbes(100)[0], runs, estimates)
				book.MatchEntry(block, query.GetOwnEntry())
			}
		}))
	}
}

func TestRunsExcludeRowsAndReturnTheLowestEstimate(t *testing.T) {
	rows := generateRows(64, 0, BlockRowCount)
	for _, kernel := range supportedKernels {
		book, random := decodeWithKernel(t, trainCodebook(t, vector.L2, rows, 1), kernel), rand.New(rand.NewPCG(1, 2))
		blocks, entry, query := make([]byte, 4*book.BlockSize()), make([]byte, book.EntrySize()), book.NewQuery()
		for row := range 4 * BlockRowCount {
			book.NewEncoder().EncodeRow(rows[row%len(rows)], entry)
			book.PutEntry(blocks[row/BlockRowCount*book.BlockSize():], row%BlockRowCount, entry)
		}
		query.Prepare(rows[0])
		all := make([]float32, 4*BlockRowCount)
		query.EstimateRuns(query.GetProbe(0), []Run{{Blocks: blocks}}, all)
		for range 100 {
			runs, expected := make([]Run, 3), []float32(nil)
			for index := range runs {
				blockCount := 1 + random.IntN(4)
				runs[index] = Run{blocks[:blockCount*book.BlockSize()], random.Uint64() | -random.Uint64N(2)}
				for row, estimate := range all[:blockCount*BlockRowCount] {
					if runs[index].ExcludedRows>>row&1 != 0 {
						estimate = -negativeInfinity
					}
					expected = append(expected, estimate)
				}
			}
			actual := make([]float32, len(expected))
			require.Equal(t, slices.Min(expected), query.EstimateRuns(query.GetProbe(0), runs, actual), kernel.name)
			for row, estimate := range expected {
				require.True(t, estimate == actual[row] || estimate == -negativeInfinity && math.IsNaN(float64(actual[row])), "%s, row %d", kernel.name, row)
			}
		}
	}
}
