package ivf

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// listErrors returns each estimate less its distance, for the first 30 lists of each query.
func (i *testIndex) listErrors(rows, queries [][]float32, errorMargin float64) (errors []float64) {
	query := i.book.NewQuery()
	query.SetErrorMargin(errorMargin)
	query.SetUnitRows(IsUnitSquaredNorm(vector.ComputeWideSquaredNorm(rows[0])))
	for _, values := range queries {
		query.Prepare(values)
		for _, estimate := range i.scanLists(query, query.GetProbes(30)) {
			errors = append(errors, estimate.distance-computeDistance(i.book.Space().Metric, values, rows[estimate.row]))
		}
	}
	return errors
}

func TestErrorMarginGivesLowerConfidenceBounds(t *testing.T) {
	for _, dimension := range []int{24, 64, 384} {
		for metricName, metric := range metrics {
			t.Run(fmt.Sprint(metricName, "/", dimension), func(t *testing.T) {
				rows := generateRows(dimension, 0, 4000)
				errors, exceededCount := buildIndex(trainCodebook(t, metric, rows, 200), rows).listErrors(rows, generateRows(dimension, 1<<30, 50), 1), 0
				for _, value := range errors {
					if value > 0 {
						exceededCount++
					}
				}
				// A normal distribution has 16% beyond one standard deviation.
				require.InDelta(t, 0.16, float64(exceededCount)/float64(len(errors)), 0.08)
			})
		}
	}
}

// Like texts among images, these queries lie mostly along a direction in which the rows do not vary.
func TestRemoteQueriesHaveSmallerErrorsWithAnErrorMargin(t *testing.T) {
	const dimension = 384
	rows, queries := generateRows(dimension, 0, 4000), generateRows(dimension, 1<<30, 50)
	for _, row := range rows {
		row[0], row[1] = 1, 0
	}
	for _, query := range queries {
		query[0], query[1] = 0, 2
	}
	for _, values := range slices.Concat(rows, queries) {
		scaleRow(values, 1/computeWideNorm(values))
	}
	for _, metric := range []vector.Metric{vector.Cosine, vector.L2} {
		index := buildIndex(trainCodebook(t, metric, rows, 200), rows)
		require.Positive(t, index.book.SketchSize())
		computeError := func(errorMargin float64) float64 {
			errors, sum := index.listErrors(rows, queries, errorMargin), 0.0
			for _, value := range errors {
				sum += value * value
			}
			return math.Sqrt(sum / float64(len(errors)))
		}
		require.Less(t, computeError(0.001), 0.7*computeError(0), metric)
	}
}
