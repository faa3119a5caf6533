package ivf

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// generateMixture returns rows around clusterCount centers. Both have the same variance in every direction.
func generateMixture(dimension, rowCount, clusterCount int, radius float64) [][]float32 {
	rows, random := newMatrix(rowCount, dimension), rand.New(rand.NewPCG(1, 1))
	for index, row := range rows {
		center := rand.New(rand.NewPCG(2, uint64(index%clusterCount)))
		for component := range row {
			row[component] = float32(center.NormFloat64() + radius*random.NormFloat64())
		}
	}
	return rows
}

func TestOnlyConcentratedVarianceIsProjected(t *testing.T) {
	require.Positive(t, trainCodebook(t, vector.L2, generateRows(384, 0, 2100), 10).SketchSize())
	for name, rows := range map[string][][]float32{
		"isotropic":           generateMixture(384, 2100, 1, 1),
		"few tight clusters":  generateMixture(384, 2100, 20, 0.1),
		"many tight clusters": generateMixture(384, 4000, 70, 0.1),
	} {
		require.Equal(t, newLayout(384), trainCodebook(t, vector.L2, rows, 10).layout, name)
	}
}

func TestInvariantsWithAProjection(t *testing.T) {
	for metricName, metric := range metrics {
		for name, distort := range map[string]distortion{"unit": distortions["unit"], "singular": func(row []float32, _ int, _ *rand.Rand) { clear(row[20:]) }} {
			t.Run(fmt.Sprint(metricName, "/", name), func(t *testing.T) {
				rows := generateDistortedRows(380, 0, 2100, distort)
				book := trainCodebook(t, metric, rows, 20)
				require.Positive(t, book.SketchSize())
				requireInvariants(t, book, append(rows[:8], getExtremeVectors(book.Space())...))
			})
		}
	}
}

func TestSketchesEstimateTheCosineOfTails(t *testing.T) {
	const dimension, pairCount = 768, 400
	book := &Codebook{}
	book.kernel, book.layout, book.tailStatistics = activeKernel, layout{128, 2, 56}, tailStatistics{1, 1, 0}
	book.center, book.basis = make([]float32, dimension), make([]int8, 1)
	estimator, query, row, sketch := book.newTailEstimator(), book.newSplitVector(), book.newSplitVector(), make([]byte, book.sketchSize)
	random := rand.New(rand.NewPCG(1, 1))
	for _, cosine := range []float64{-0.3, 0, 0.2, 0.6} {
		var sum float64
		for range pairCount {
			for index := range dimension {
				value := random.NormFloat64()
				query.working[index], row.working[index] = float32(value), float32(cosine*value+math.Sqrt(1-cosine*cosine)*random.NormFloat64())
			}
			query.tailSquaredNorm, row.tailSquaredNorm = book.computeDot(query.working, query.working), book.computeDot(row.working, row.working)
			book.encodeSketch(sketch, row)
			estimator.setQuery(book, query, 0, 0)
			correction := estimator.computeCorrection(&portableKernel, sketch)
			require.Equal(t, correction, estimator.computeCorrection(activeKernel, sketch))
			sum += 1 - correction/(2*math.Sqrt(query.tailSquaredNorm*row.tailSquaredNorm))
		}
		require.InDelta(t, cosine, sum/pairCount, 0.015)
	}
}
