package ivf

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func newFilledTrainer(rows [][]float32, listCount int) *Trainer {
	trainer := NewTrainer(vector.Space{Dimension: len(rows[0]), Metric: vector.L2}, listCount, 1)
	for _, row := range rows {
		trainer.AddRow(row)
	}
	return trainer
}

func TestListsAreBalanced(t *testing.T) {
	for _, name := range []string{"unit", "separate clusters"} {
		const listCount = 1500
		rows := generateDistortedRows(32, 0, 20*listCount, distortions[name])
		slices.SortFunc(rows, slices.Compare)
		index := buildIndex(trainCodebook(t, vector.L2, rows, listCount), generateDistortedRows(32, len(rows), len(rows), distortions[name]))
		require.InEpsilon(t, listCount, index.book.ListCount(), 0.02, name)
		largest := slices.MaxFunc(index.rows, func(left, right []int) int { return len(left) - len(right) })
		require.Less(t, len(largest), 4*len(rows)/listCount, name)
	}
}

func TestDuplicatesTakeNoLists(t *testing.T) {
	rows := generateRows(16, 0, 1000)
	require.InDelta(t, 50, trainCodebook(t, vector.L2, append(slices.Repeat(rows[:1], 20_000), rows...), 50).ListCount(), 2)
	require.LessOrEqual(t, trainCodebook(t, vector.L2, slices.Repeat(rows[:12], 100), 50).ListCount(), 12/minClusterSize)
}

func TestTrainingDoesNotDependOnWorkerCount(t *testing.T) {
	rows := generateRows(16, 0, 5000)
	expected, err := newFilledTrainer(rows, 200).Train(t.Context(), 1)
	require.NoError(t, err)
	actual, err := newFilledTrainer(rows, 200).Train(t.Context(), 5)
	require.NoError(t, err)
	require.Equal(t, expected.Encode(), actual.Encode())
}

func TestTrainFailsWithoutRowsOrAfterCancellation(t *testing.T) {
	_, err := NewTrainer(vector.Space{Dimension: 2, Metric: vector.L2}, 10, 1).Train(t.Context(), 1)
	require.ErrorContains(t, err, "0 rows")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = newFilledTrainer(generateRows(16, 0, 100), 10).Train(ctx, 2)
	require.ErrorIs(t, err, context.Canceled)
}

func TestNoCentroidDisclosesAnIsolatedRow(t *testing.T) {
	for _, rowCount := range []int{1, 3, 4, 9, 100, 3000} {
		rows := generateRows(32, 0, rowCount)
		for index := 0; index < rowCount; index += 50 {
			activeKernel.combine(rows[index], rows[index], rows[index], float32(5+index), 0)
		}
		book := trainCodebook(t, vector.L2, rows, rowCount/2)
		query := book.NewQuery()
		for index := 0; index < rowCount; index += 50 {
			query.Prepare(rows[index])
			for _, probe := range query.GetProbes(book.ListCount()) {
				require.Greater(t, probe.Distance, 0.01*activeKernel.computeDot(rows[index], rows[index]), "row %d of %d", index, rowCount)
			}
		}
	}
}

// BenchmarkTraining reports the mean squared distance of held-out rows from their centroids as the distortion.
func BenchmarkTraining(b *testing.B) {
	for _, size := range []struct{ dimension, rowCount int }{{64, 340_000_000}, {64, 2_000_000_000}, {768, 2_500_000}, {768, 4096}} {
		b.Run(fmt.Sprintf("dimension=%d/rows=%d", size.dimension, size.rowCount), func(b *testing.B) {
			listCount := ChooseListCount(int64(size.rowCount))
			rows := generateRows(size.dimension, 0, ChooseSampleCount(int64(size.rowCount), listCount))
			var book *Codebook
			var sampleDuration time.Duration
			startCPUTime := processors.GetCPUTime()
			for b.Loop() {
				startTime := time.Now()
				trainer := newFilledTrainer(rows, listCount)
				sampleDuration += time.Since(startTime)
				var err error
				book, err = trainer.Train(b.Context(), runtime.GOMAXPROCS(0))
				require.NoError(b, err)
			}
			b.ReportMetric((processors.GetCPUTime()-startCPUTime).Seconds()/float64(b.N), "core-s/op")
			b.ReportMetric(sampleDuration.Seconds()/float64(b.N), "sample-s/op")
			query, heldOutRows, distanceSum := book.NewQuery(), generateRows(size.dimension, 1<<30, 10_000), 0.0
			for _, row := range heldOutRows {
				query.Prepare(row)
				distanceSum += float64(query.GetProbe(0).Distance)
			}
			b.ReportMetric(distanceSum/float64(len(heldOutRows)), "distortion")
		})
	}
}

func TestNearDuplicatesGetNoListsOfTheirOwn(t *testing.T) {
	const distinctCount, runCount, runLength, listCount = 3000, 90, 100, 240
	rows, random := generateRows(MinGroupedDimension, 0, distinctCount), rand.New(rand.NewPCG(1, 1))
	require.InEpsilon(t, listCount/2, trainCodebook(t, vector.L2, rows, listCount/2).ListCount(), 0.1)
	for index := range runCount * runLength {
		rows = append(rows, perturbRow(rows[index%runCount], 0.05, random))
	}
	require.InEpsilon(t, listCount/2, trainCodebook(t, vector.L2, rows, listCount).ListCount(), 0.1)
}
