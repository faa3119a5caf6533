package postings_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// newReplacedRowCorpus has 300 overlapping clusters, whose rows and queries fillUsual completes. replacedShare of the rows are instead
// noise around the origin, with replacedDeviation.
func newReplacedRowCorpus(t *testing.T, metric vector.Metric, replacedShare, replacedDeviation float64, fillUsual func(output []float32, stream, index uint64)) *corpus {
	const rowCount = 90_011
	newFill := func(stream uint64, share float64) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			if random := rand.New(rand.NewPCG(10+stream, index)); random.Float64() < share {
				addNoise(output, stream, index, replacedDeviation)
			} else {
				addNoise(output, 0, random.Uint64N(300), 1)
				fillUsual(output, stream, index)
			}
		}
	}
	return newCorpus(t, functionSet{newFill(1, replacedShare), newFill(2, 0)}, vector.Space{Dimension: 64, Metric: metric}, rowCount, rowCount)
}

// measureMergedRecall calibrates on one of nodeCount nodes, and returns the recall of the merged hits of all.
func (c *corpus) measureMergedRecall(t *testing.T, w workload, target float64, nodeCount, calibrationQueryCount int) float64 {
	return c.measureCalibratedRecall(t, w, target, nodeCount, c.measureNodeCalibration(t, calibrationQueryCount, nodeCount))
}

func (c *corpus) measureCalibratedRecall(t *testing.T, w workload, target float64, nodeCount int, calibration postings.Calibration) float64 {
	w.setCalibration(calibration)
	var totals searchTotals
	for index, query := range w.queries {
		query.TargetRecall, totals.expectedCount = target, totals.expectedCount+query.TopK
		for _, hit := range c.searchNodes(t, query, nodeCount, &totals) {
			if hit.Distance <= w.expected[index][query.TopK-1].Distance {
				totals.foundCount++
			}
		}
	}
	t.Logf("target %v on %d nodes: recall %.3f", target, nodeCount, totals.getRecall())
	return totals.getRecall()
}

func newDenseClusterCorpus(t *testing.T) *corpus {
	return newReplacedRowCorpus(t, vector.L2, 0.05, 0.02, func(output []float32, stream, index uint64) { addNoise(output, stream, index, 1.5) })
}

func TestRecallHoldsBesideADenseClusterAtTheMean(t *testing.T) {
	t.Parallel()
	c := newDenseClusterCorpus(t)
	w := c.newWorkload(t, 300, 10, "")
	for _, nodeCount := range []int{1, 3} {
		require.GreaterOrEqual(t, c.measureMergedRecall(t, w, defaultTarget, nodeCount, postings.CalibrationQueryCount/4), defaultTarget, "%d nodes", nodeCount)
	}
	require.GreaterOrEqual(t, c.measureMergedRecall(t, w, defaultTarget, 8, postings.CalibrationQueryCount), defaultTarget)
	// On 16 nodes no calibration reaches the target, so the gateway must raise the effort.
	calibration := c.measureNodeCalibration(t, postings.CalibrationQueryCount/8, 16)
	require.GreaterOrEqual(t, c.measureCalibratedRecall(t, w, 1-(1-defaultTarget)/4, 16, calibration), defaultTarget)
	require.GreaterOrEqual(t, c.measureRecallWithFeedback(t, w, 0.99, 16), 0.99)
}

func newLongRowCorpus(t *testing.T) *corpus {
	return newReplacedRowCorpus(t, vector.Dot, 0.002, 1.4, func(output []float32, stream, index uint64) {
		addNoise(output, stream, index, 0.8)
		for component := range output {
			output[component] /= float32(math.Sqrt(float64(component + 1)))
		}
	})
}

func TestRecallHoldsUnderDotIfAFewRowsHaveFourTimesTheNorm(t *testing.T) {
	t.Parallel()
	c := newLongRowCorpus(t)
	w := c.newWorkload(t, 300, 10, "")
	w.setCalibration(postings.GetHardestCalibration())
	c.requireRecall(t, w, defaultTarget, 3, "before the first calibration")
	require.GreaterOrEqual(t, c.measureMergedRecall(t, w, defaultTarget, 3, postings.CalibrationQueryCount), defaultTarget)
	for _, target := range []float64{defaultTarget, 0.99} {
		require.GreaterOrEqual(t, c.measureMergedRecall(t, w, target, 16, postings.CalibrationQueryCount/2), target)
	}
}

// A scale-out from 1 to 2, 3 or 4 mirror sets uses the calibrations that were measured for 1 and 8.
func TestInterpolatedCalibrationReachesTheTargetAfterAScaleOut(t *testing.T) {
	t.Parallel()
	c := newDenseClusterCorpus(t)
	w := c.newWorkload(t, 300, 10, "")
	whole, eighth := c.measureNodeCalibration(t, postings.CalibrationQueryCount, 1), c.measureNodeCalibration(t, postings.CalibrationQueryCount, 8)
	require.Less(t, c.measureCalibratedRecall(t, w, defaultTarget, 8, whole), c.measureCalibratedRecall(t, w, defaultTarget, 8, eighth), "the rows must need another calibration")
	for _, nodeCount := range []int{2, 3, 4, 8} {
		calibration := whole.Interpolate(eighth, math.Log(float64(nodeCount))/math.Log(8))
		require.GreaterOrEqual(t, c.measureCalibratedRecall(t, w, defaultTarget, nodeCount, calibration), defaultTarget, "%d nodes", nodeCount)
	}
}

func TestInterpolatedCalibrationReachesTheTargetUnderDotWithLongRows(t *testing.T) {
	t.Parallel()
	c := newLongRowCorpus(t)
	w := c.newWorkload(t, 300, 10, "")
	whole, quarter := c.measureNodeCalibration(t, postings.CalibrationQueryCount, 1), c.measureNodeCalibration(t, postings.CalibrationQueryCount, 4)
	for _, nodeCount := range []int{2, 3, 4} {
		calibration := whole.Interpolate(quarter, math.Log(float64(nodeCount))/math.Log(4))
		require.GreaterOrEqual(t, c.measureCalibratedRecall(t, w, defaultTarget, nodeCount, calibration), defaultTarget, "%d nodes", nodeCount)
	}
}
