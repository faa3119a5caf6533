package postings_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestRecallHoldsForRemoteQueriesAmongClustersOfMixedDensity(t *testing.T) {
	t.Parallel()
	// The deviations of the clusters range from 0.001 to 2. A query is a negated row, and so lies in no cluster.
	newFill := func(stream uint64, sign float32) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			addNoise(output, 0, index%topicCount, 1)
			addNoise(output, stream, index, math.Pow(10, -3+3.3*float64(index%topicCount)/(topicCount-1)))
			for component := range output {
				output[component] *= sign
			}
		}
	}
	const rowCount = 90_011
	c := newCorpus(t, functionSet{newFill(1, 1), newFill(2, -1)}, vector.Space{Dimension: 64, Metric: vector.L2}, rowCount, rowCount)
	w := c.newWorkload(t, 500, 10, "")
	w.setCalibration(c.measureCalibration(t, postings.CalibrationQueryCount))
	var totals searchTotals
	for range w.queries {
		c.runSearch(t, w, defaultTarget, &totals)
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.GreaterOrEqual(t, totals.getRecall(), defaultTarget) })
}
