package postings_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// newModalityGapCorpus has unit vectors like those of images and texts: rows share one direction, and queries lie mostly along another.
func newModalityGapCorpus(t *testing.T, metric vector.Metric) *corpus {
	const rowCount = 40_000
	newFill := func(stream uint64, deviation float64, rowWeight, queryWeight float32) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			addNoise(output, 0, index%200, 1)
			addNoise(output, stream, index, deviation)
			for component := range output {
				output[component] /= float32(math.Hypot(1, float64(component)/24))
			}
			checker.NormalizeVector(output)
			output[0], output[1] = rowWeight, queryWeight
			checker.NormalizeVector(output)
		}
	}
	c := newCorpus(t, functionSet{newFill(1, 0.6, 1, 0), newFill(2, 10, 0.3, 2.5)}, vector.Space{Dimension: 384, Metric: metric}, rowCount, rowCount)
	c.searcher.SetUnitRows(true)
	return c
}

func TestRecallHoldsForQueriesOfAnotherModality(t *testing.T) {
	t.Parallel()
	for _, metric := range []vector.Metric{vector.L2, vector.Cosine, vector.Dot} {
		c := newModalityGapCorpus(t, metric)
		w := c.newWorkload(t, 500, 10, "")
		w.setCalibration(c.measureCalibration(t, postings.CalibrationQueryCount/4))
		for _, target := range []float64{defaultTarget, 0.999} {
			c.requireRecall(t, w, target, 1, fmt.Sprint(metric, ", target ", target))
		}
	}
}

// A query node passes no Accept for a filter that its term index decides.
func TestFilterWithoutAcceptScansTheSameLists(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, newClusteredSet(), recallSpace, recallRowCount, recallRowCount)
	for _, query := range c.newWorkload(t, 20, 10, "").queries {
		query.TargetRecall, query.Calibration, query.HasManyMatches = defaultTarget, postings.Calibration{ThresholdOffset: -1, UsualProbeCount: 12}, true
		query.TestRows = func(rows []termindex.RowID) (matches uint64) {
			for index, row := range rows {
				if row.GetPosition()%20 == 0 {
					matches |= 1 << index
				}
			}
			return matches
		}
		withoutAccept, err := c.searcher.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		query.Accept = func(row replica.StoredRow) bool { return row.GetPosition()%20 == 0 }
		withAccept, err := c.searcher.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		require.Equal(t, withAccept.ProbeCount, withoutAccept.ProbeCount)
	}
}
