package postings_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func (c *corpus) measureCalibration(t *testing.T, queryCount int) postings.Calibration {
	return c.measureNodeCalibration(t, queryCount, 1)
}

// measureNodeCalibration measures on the shards and rows of the first of nodeCount nodes.
func (c *corpus) measureNodeCalibration(t *testing.T, queryCount, nodeCount int) postings.Calibration {
	calibrator, values := postings.NewRowCalibrator(1/float64(nodeCount)), make([]float32, c.space.Dimension)
	slots := c.selectNodeSlots(0, nodeCount)
	for index := range queryCount {
		rowIndex := index * int(c.lists.GetRowCount()) / queryCount
		c.set.FillRow(values, uint64(rowIndex-rowIndex%len(c.slots)%nodeCount))
		require.NoError(t, calibrator.MeasureQuery(t.Context(), c.searcher, slots, values))
	}
	t.Logf("%+v", calibrator.GetCalibration())
	return calibrator.GetCalibration()
}

func (w workload) setCalibration(calibration postings.Calibration) {
	for index := range w.queries {
		w.queries[index].Calibration = calibration
	}
}

func TestCalibrationLowersTheCostOfEasyData(t *testing.T) {
	t.Parallel()
	for _, metric := range []vector.Metric{vector.L2, vector.Cosine, vector.Dot} {
		c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), vector.Space{Dimension: recallSpace.Dimension, Metric: metric}, recallRowCount, recallRowCount)
		calibration := c.measureCalibration(t, postings.CalibrationQueryCount/2)
		for _, expression := range []string{"", c.getComponentFilter(0.5)} {
			w := c.newWorkload(t, recallQueryCount, 10, expression)
			uncalibrated := c.requireRecall(t, w, defaultTarget, 1, "uncalibrated "+expression)
			w.setCalibration(calibration)
			require.Less(t, c.requireRecall(t, w, defaultTarget, 1, "calibrated "+expression).probeCount, uncalibrated.probeCount*3/4)
		}
	}
}

func TestCalibrationHoldsAmongNearDuplicates(t *testing.T) {
	t.Parallel()
	const groupCount, groupSize = 10_000, 12
	newFill := func(stream, groupCount uint64) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			addNoise(output, stream, index%groupCount, 1)
			addNoise(output, stream+1, index, 0.02)
		}
	}
	space, rowCount := vector.Space{Dimension: 32, Metric: vector.Cosine}, groupCount*groupSize
	c := newCorpus(t, functionSet{newFill(1, groupCount), newFill(3, math.MaxUint64)}, space, rowCount/2, rowCount)
	calibration := c.measureCalibration(t, postings.CalibrationQueryCount)
	w := c.newWorkload(t, 2000, 10, "")
	w.setCalibration(calibration)
	c.requireRecall(t, w, defaultTarget, 1, "held-out queries")
}

func TestNegativeThresholdOffsetIsWithdrawnInATopicThatTheCalibrationLacks(t *testing.T) {
	t.Parallel()
	const dimension, trainedRowCount = 128, 30_000
	calibration := newDriftedCorpus(t, dimension, trainedRowCount, 0).measureCalibration(t, postings.CalibrationQueryCount/2)
	require.Negative(t, calibration.ThresholdOffset)
	c := newDriftedCorpus(t, dimension, trainedRowCount, 3000)
	w := c.newWorkload(t, recallQueryCount, 10, "")
	w.setCalibration(calibration)
	limited := c.requireRecall(t, w, defaultTarget, 1, "unseen topic")

	w.setCalibration(postings.Calibration{ThresholdOffset: calibration.ThresholdOffset, UsualProbeCount: math.MaxInt})
	var unlimited searchTotals
	for range w.queries {
		c.runSearch(t, w, defaultTarget, &unlimited)
	}
	require.Less(t, 2*(1-limited.getRecall()), 1-unlimited.getRecall())
}

func TestQueryCalibrationRaisesAThresholdThatMissesTheTarget(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, recallRowCount, recallRowCount)
	w, tooLow := c.newWorkload(t, 1000, 10, ""), postings.Calibration{ThresholdOffset: -2.5}
	require.Less(t, c.measureCalibratedRecall(t, w, defaultTarget, 1, tooLow), defaultTarget)
	calibrator := postings.NewQueryCalibrator(1, tooLow)
	for _, query := range w.queries[:500] {
		require.NoError(t, calibrator.MeasureQuery(t.Context(), c.searcher, c.slots, query.Vector))
	}
	recall := c.measureCalibratedRecall(t, workload{w.queries[500:], w.expected[500:]}, defaultTarget, 1, calibrator.GetCalibration())
	require.InDelta(t, defaultTarget+0.015, recall, 0.015)
}

func TestIdenticalVectorsGiveNoNegativeThresholdOffset(t *testing.T) {
	t.Parallel()
	generator := synthetic.New(1, recallSpace.Dimension)
	c := newCorpus(t, functionSet{fillRow: func(output []float32, _ uint64) { generator.FillRow(output, 0) }}, recallSpace, 10_000, 10_000)
	require.GreaterOrEqual(t, c.measureCalibration(t, 256).ThresholdOffset, 0.0)
}

func TestCalibrationOfEasyDataDoesNotRiseWithTheMirrorSets(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, recallRowCount, recallRowCount)
	measureOffset := func(setCount float64) float64 {
		calibrator, values := postings.NewQueryCalibrator(1/setCount, postings.Calibration{ThresholdOffset: -2.5}), make([]float32, c.space.Dimension)
		for index := range uint64(postings.CalibrationQueryCount) {
			c.set.FillQuery(values, index)
			require.NoError(t, calibrator.MeasureQuery(t.Context(), c.searcher, c.slots, values))
		}
		return calibrator.GetCalibration().ThresholdOffset
	}
	require.InDelta(t, measureOffset(10), measureOffset(80), 0.4)
}
