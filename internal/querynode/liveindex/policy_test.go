package liveindex

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

// newPowerCurve returns a curve whose miss rate is scale/factor^2.
func newPowerCurve(scale float64) recallCurve {
	curve := recallCurve{probeFactors: measuredProbeFactors}
	for _, factor := range curve.probeFactors {
		curve.recalls = append(curve.recalls, 1-scale/(factor*factor))
	}
	return curve
}

func TestChosenProbeFactorReachesTheTarget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		scale, target := rapid.Float64Range(1, 2).Draw(t, "scale"), rapid.Float64Range(0.6, 0.995).Draw(t, "target")
		curve := newPowerCurve(scale)
		factor := curve.chooseProbeFactor(target)
		require.InEpsilon(t, math.Sqrt(scale/(missShare*(1-target))), factor, 1e-9)
		require.InDelta(t, getAimedRecall(target), curve.estimateRecall(factor), 1e-9)
	})
}

func TestUnreachableTargetSelectsExactSearch(t *testing.T) {
	require.True(t, math.IsInf(recallCurve{[]float64{2, 4}, []float64{0.5, 0.9}}.chooseProbeFactor(0.95), 1))
	perfect := recallCurve{[]float64{2, 4}, []float64{1, 1}}
	require.Equal(t, 2.0, perfect.chooseProbeFactor(0.99))
	require.True(t, math.IsInf(perfect.chooseProbeFactor(1), 1))
}

func TestCalibrationKeepsItsCurveUnlessTheRecallMoves(t *testing.T) {
	index := &metapb.Index{TargetRecall: 0.95, Codebook: &metapb.Codebook{Id: 1}}
	index.Calibration = buildCalibration(index, newPowerCurve(1), 1.2, 0)
	require.InDelta(t, 0.965, index.Calibration.MeasuredRecall, 1e-9)

	noisy := buildCalibration(index, newPowerCurve(1.1), 1.4, 0)
	require.Equal(t, index.Calibration.Recalls, noisy.Recalls)
	require.InDelta(t, 1-1.1*0.035, noisy.MeasuredRecall, 1e-9)
	require.Equal(t, 1.2, noisy.ListImbalance)
	for _, scale := range []float64{0.5, 1.5} {
		require.Equal(t, newPowerCurve(scale).recalls, buildCalibration(index, newPowerCurve(scale), 1.2, 0).Recalls)
	}

	index.Codebook.Id = 2
	replaced := buildCalibration(index, newPowerCurve(1.1), 1.4, 0)
	require.Equal(t, newPowerCurve(1.1).recalls, replaced.Recalls)
	require.Equal(t, 1.4, replaced.ListImbalance)
}

func TestCalibrationOfAShrunkenCollectionOnlyRaisesTheProbeFactor(t *testing.T) {
	index := &metapb.Index{TargetRecall: 0.95, Codebook: &metapb.Codebook{Id: 1, RowCount: 1000}}
	require.Equal(t, initialCurve.recalls, buildCalibration(index, newPowerCurve(0), 1, 0).Recalls)
	index.Calibration = buildCalibration(index, newPowerCurve(1), 1, 1000)
	require.Equal(t, newPowerCurve(1).recalls, buildCalibration(index, newPowerCurve(0.1), 1, 499).Recalls)
	require.Equal(t, newPowerCurve(2).recalls, buildCalibration(index, newPowerCurve(2), 1, 499).Recalls)
	require.Equal(t, newPowerCurve(0.1).recalls, buildCalibration(index, newPowerCurve(0.1), 1, 500).Recalls)
}

func TestTrainingReasons(t *testing.T) {
	codebook := &metapb.Codebook{Id: 1, RowCount: 1000}
	trained := &metapb.Index{Codebook: codebook, Calibration: &metapb.Calibration{CodebookId: 1, ListImbalance: 1.5}}
	for name, test := range map[string]struct {
		inputs   trainingInputs
		expected string
	}{
		"small":     {trainingInputs{metadata: &metapb.Index{}, liveRowCount: 99}, ""},
		"first":     {trainingInputs{metadata: &metapb.Index{}, liveRowCount: 100}, "the collection has reached 100 rows"},
		"requested": {trainingInputs{metadata: &metapb.Index{TrainingRequest: &metapb.TrainingRequest{}}, liveRowCount: 100}, ""},
		"steady":    {trainingInputs{metadata: trained, liveRowCount: 1999, driftedShare: 0.4}, ""},
		"growth":    {trainingInputs{metadata: trained, liveRowCount: 2000}, "the collection has grown from 1000 to 2000 rows"},
		"drift":     {trainingInputs{metadata: trained, liveRowCount: 1000, driftedShare: 0.6}, "60% of the rows have drifted"},
		"outgrown":  {trainingInputs{metadata: &metapb.Index{Codebook: codebook, TrainingRequest: &metapb.TrainingRequest{LiveRowCount: 2000}}, liveRowCount: 4000}, "the collection has grown from 2000 to 4000 rows during the training"},
		"lost":      {trainingInputs{metadata: trained, liveRowCount: 5, isCodebookLost: true}, "the codebook is missing or corrupt"},
	} {
		test.inputs.trainingRowCount = 100
		require.Equal(t, test.expected, findTrainingReason(test.inputs), name)
	}
}

func TestSummaryColumnGivesWayOnlyWhenIdle(t *testing.T) {
	getKeys := func(index int) []attributeindex.SummaryKey {
		compiled, err := filter.Compile(fmt.Sprintf("attributes.a%d == 1", index))
		require.NoError(t, err)
		return compiled.GetSelector().NewSummaryFilter().Keys()
	}
	var set summarySet
	start := time.Now()
	updateKeys := func(maxCount int, age time.Duration) []attributeindex.SummaryKey {
		set.updateKeys(maxCount, start.Add(age))
		keys, version := set.listKeys()
		require.Equal(t, set.version, version)
		return keys
	}
	require.EqualValues(t, 1, set.recordUse(getKeys(0), start))
	require.EqualValues(t, 1, set.recordUse(getKeys(0), start))
	require.Equal(t, getKeys(0), updateKeys(1, 0))

	require.EqualValues(t, 2, set.recordUse(getKeys(1), start.Add(summaryIdleTime/2)))
	require.Equal(t, getKeys(0), updateKeys(1, summaryIdleTime/2))
	require.Equal(t, getKeys(1), updateKeys(1, summaryIdleTime+time.Second))
	require.Empty(t, updateKeys(0, summaryIdleTime+time.Second))

	for index := range 1000 {
		set.recordUse(getKeys(index), start)
	}
	require.Len(t, set.uses, 2*maxSummaryKeyCount)
}
