package liveindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/racetest"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/training"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestMisfitIsFoundOnlyAfterWritesThatMakeSearchesCostly(t *testing.T) {
	const rowCount, rewrittenRowCount, dimension = 40_000, 2000, 64
	generator := synthetic.New(1, dimension)
	newScaledFill := func(scale float32, scaledRowCount uint64) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			generator.FillRow(output, index)
			for component := 0; component < len(output) && index < scaledRowCount; component++ {
				output[component] *= scale
			}
		}
	}
	for name, test := range map[string]struct {
		metric         vector.Metric
		fillTrainedRow func([]float32, uint64)
		isMisfit       bool
	}{
		"usual rows":      {vector.Dot, generator.FillQuery, false},
		"placeholders":    {vector.L2, newScaledFill(0, rowCount), true},
		"normalized rows": {vector.Dot, newScaledFill(15, rewrittenRowCount), true},
	} {
		t.Run(name, func(t *testing.T) {
			if test.isMisfit {
				racetest.SkipSequentialTest(t)
			}
			buildRows := func(fillRow func([]float32, uint64), count uint64) (rows []record.Row) {
				for index := range count {
					values := make([]float32, dimension)
					fillRow(values, index)
					rows = append(rows, record.Row{Key: fmt.Append(nil, index), Vector: vector.AsBytes(values)})
				}
				return rows
			}
			trainedRows := buildRows(test.fillTrainedRow, rowCount)
			trainer := ivf.NewTrainer(vector.Space{Dimension: dimension, Metric: test.metric}, ivf.ChooseListCount(rowCount), 1)
			for _, row := range trainedRows {
				trainer.AddRow(vector.AsFloats(row.Vector))
			}
			base, err := trainer.Train(t.Context(), 2)
			require.NoError(t, err)
			runLeaderTest(t, func(t *testing.T) {
				f := startListFixture(t, base, 1<<30)
				f.applyRows(trainedRows)
				f.becomeLeader(&metapb.Index{
					Calibration: &metapb.Calibration{CodebookId: f.id, FirstShardPosition: rowCount, ShardCount: 1}, Fit: &metapb.CodebookFit{TrainingPosition: rowCount},
				})
				f.waitForMeasurements()
				require.False(t, f.isMisfit.Load())

				f.applyRows(buildRows(generator.FillRow, rewrittenRowCount))
				f.waitForMeasurements()
				require.Equal(t, test.isMisfit, f.isMisfit.Load())
			})
		})
	}
}

func TestTrainingsThatDoNotHelpEnd(t *testing.T) {
	countTrainings := func(fit *metapb.CodebookFit, cost float64) (trainingCount int) {
		for codebookID := uint64(1); trainingCount < 100; codebookID, trainingCount = codebookID+1, trainingCount+1 {
			fit = &metapb.CodebookFit{CodebookId: codebookID, ExpectedSearchCost: computeExpectedCost(fit, codebookID, cost)}
			if cost < training.RetrainingGrowth*fit.ExpectedSearchCost {
				break
			}
		}
		return trainingCount
	}
	require.Zero(t, countTrainings(nil, 0.4))
	require.Equal(t, 2, countTrainings(nil, 1), "the rows are as costly as an exact scan with any codebook")
	require.Zero(t, countTrainings(&metapb.CodebookFit{CodebookId: 1, ExpectedSearchCost: 0.05}, 0.09))
	require.Equal(t, 2, countTrainings(&metapb.CodebookFit{CodebookId: 1, ExpectedSearchCost: 0.05}, 0.3), "the rows have become six times as costly")
	require.Equal(t, 0.1, computeExpectedCost(&metapb.CodebookFit{CodebookId: 1, ExpectedSearchCost: 1}, 1, 0.1), "cheaper rows lower the expected cost")
}
