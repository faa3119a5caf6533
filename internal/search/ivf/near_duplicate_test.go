package ivf

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// perturbRow returns row with isotropic noise whose norm is about spread times that of row.
func perturbRow(row []float32, spread float64, random *rand.Rand) []float32 {
	perturbed, deviation := slices.Clone(row), spread*computeWideNorm(row)/math.Sqrt(float64(len(row)))
	for index := range perturbed {
		perturbed[index] += float32(deviation * random.NormFloat64())
	}
	return perturbed
}

// runForEachSpace calls test with a codebook of its rows.
func runForEachSpace(t *testing.T, test func(t *testing.T, book *Codebook, rows [][]float32)) {
	for _, dimension := range []int{24, 100, 384} {
		for metricName, metric := range metrics {
			for _, distortionName := range []string{"unit", "huge", "tiny"} {
				t.Run(fmt.Sprint(metricName, "/", dimension, "/", distortionName), func(t *testing.T) {
					t.Parallel()
					rows := generateDistortedRows(dimension, 0, MinProjectedRowCount+100, distortions[distortionName])
					test(t, trainCodebook(t, metric, rows, 40), rows)
				})
			}
		}
	}
}

func TestComparerSeparatesNearDuplicatesFromNeighbors(t *testing.T) {
	runForEachSpace(t, func(t *testing.T, book *Codebook, rows [][]float32) {
		comparer, encoder, random, block := book.NewComparer(), book.NewEncoder(), rand.New(rand.NewPCG(1, 1)), make([]byte, book.BlockSize())
		encodeInList := func(row []float32, list uint32) *ListEntry {
			entry := make([]byte, book.EntrySize())
			encoder.EncodeInList(row, list, entry)
			first, _ := book.SplitEntry(list, entry)
			return &first
		}
		isNearDuplicate := func(left, right *ListEntry) bool {
			row := random.IntN(BlockRowCount)
			book.PutEntry(block, row, left.Scanned)
			_, isNear := comparer.MeasureSeparation(left, right)
			var pattern SignPattern
			comparer.SetPattern(&pattern, right.Scanned)
			similarRows := comparer.FindSimilarRows(block, &pattern)
			require.Equal(t, compareSignsPortable(comparer.GetSigns(block), &pattern, comparer.maxSignDifference), similarRows)
			return isNear && similarRows>>row&1 != 0
		}
		previousRows, duplicateCount, neighborCount := map[uint32]*ListEntry{}, 0, 0
		for _, row := range rows[:1000] {
			entry := encodeInList(row, encoder.EncodeRow(row, make([]byte, book.EntrySize())))
			require.True(t, isNearDuplicate(entry, entry))
			if isNearDuplicate(entry, encodeInList(perturbRow(row, 0.002, random), entry.List)) {
				duplicateCount++
			}
			if previous := previousRows[entry.List]; previous != nil && isNearDuplicate(entry, previous) {
				neighborCount++
			}
			previousRows[entry.List] = entry
		}
		require.Greater(t, duplicateCount, 900)
		require.Less(t, neighborCount, 5)
	})
}

func TestMemberCodesBoundAndRankTheDistances(t *testing.T) {
	runForEachSpace(t, func(t *testing.T, book *Codebook, rows [][]float32) {
		const memberCount = 20 * BlockRowCount
		coder, random := book.NewMemberCoder(), rand.New(rand.NewPCG(1, 1))
		members := make([][]float32, memberCount)
		for index := range members {
			members[index] = perturbRow(rows[0], 0.02, random)
		}
		center, code, blocks := make([]byte, coder.CenterSize()), make([]byte, coder.CodeSize()), make([]byte, memberCount*coder.CodeSize())
		coder.EncodeCenter(center, 32, func(index int) []float32 { return members[index] })
		coder.SetCenter(center)
		for index, member := range members {
			coder.EncodeMember(code, member)
			coder.PutEntry(blocks[index/BlockRowCount*coder.BlockSize():], index%BlockRowCount, code)
		}
		for _, query := range [][]float32{perturbRow(rows[0], 0.02, random), rows[1]} {
			estimates, distances, exceededCount := make([]float32, memberCount), make([]float64, memberCount), 0
			require.True(t, coder.SetQuery(query))
			coder.EstimateMembers(blocks, 2.5, estimates)
			for index, member := range members {
				if distances[index] = computeDistance(book.space.Metric, query, member); float64(estimates[index]) > distances[index] {
					exceededCount++
				}
			}
			require.Less(t, exceededCount, memberCount/25, "lower bounds above their distance")
			slices.Sort(distances)
			require.Less(t, len(AppendIndexesAtMost(nil, estimates, float32(distances[4]))), memberCount*3/5, "members that the best five do not exclude")
		}
	})
}

func TestDerivedSecondEntryEstimatesItsRow(t *testing.T) {
	runForEachSpace(t, func(t *testing.T, book *Codebook, rows [][]float32) {
		encoder, query, entry, block := book.NewEncoder(), book.NewQuery(), make([]byte, book.EntrySize()), make([]byte, book.BlockSize())
		estimate := func(entry ListEntry) float64 {
			var estimates [BlockRowCount]float32
			book.PutEntry(block, 0, entry.Scanned)
			query.EstimateRuns(query.GetProbe(entry.List), []Run{{Blocks: block}}, estimates[:])
			return float64(query.RefineEstimate(estimates[0], 0, entry.Sketch))
		}
		var firstErrorSum, secondErrorSum float64
		for index, row := range rows[:300] {
			first, _ := book.SplitEntry(encoder.EncodeRow(row, entry), entry)
			second := encoder.DeriveSecondEntry(&first, make([]byte, book.EntrySize()))
			require.NotEqual(t, first.List, second.List)
			query.Prepare(rows[1000+index])
			distance := computeDistance(book.space.Metric, rows[1000+index], row)
			firstErrorSum, secondErrorSum = firstErrorSum+math.Abs(estimate(first)-distance), secondErrorSum+math.Abs(estimate(second)-distance)
		}
		require.Less(t, secondErrorSum, 2.2*firstErrorSum)
	})
}

func TestKernelsSubtractRadiiAlike(t *testing.T) {
	radii, values := make([]GroupRadius, 256), make([]float32, 256)
	for index := range radii {
		radii[index], values[index] = GroupRadius(index), []float32{1, -3e38, float32(math.NaN())}[index%3]
		require.GreaterOrEqual(t, NewGroupRadius(radii[index].getSeparation()), max(radii[index], 1))
	}
	for _, weight := range []float32{0.3, math.MaxFloat32} {
		expected := slices.Clone(values)
		expectedMinimum := subtractRadiiPortable(expected, radii, weight)
		require.Equal(t, values[0], expected[0])
		for _, kernel := range supportedKernels {
			actual := slices.Clone(values)
			require.Equal(t, expectedMinimum, kernel.subtractRadii(actual, radii, weight), kernel.name)
			require.Equal(t, cast.Slice[uint32](expected), cast.Slice[uint32](actual), kernel.name)
		}
	}
}
