package liveindex

import (
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// missShare is the part of the misses that a target recall allows which searches aim for. The rest is a
	// margin for the error of the measurement, and for searches that are harder than the measured ones.
	missShare = 0.7
	// minMissRate stands for a recall of 1 on a logarithmic scale.
	minMissRate = 1e-4
)

// recallCurve is the recall of top-10 searches at ascending probe factors. The recalls do not descend.
type recallCurve struct {
	probeFactors, recalls []float64
}

// initialCurve serves until the first measurement. It is below the curve of every data set in journal/index-probing.md.
var initialCurve = recallCurve{[]float64{2, 4, 8, 16, 32, 64}, []float64{0.4, 0.7, 0.9, 0.97, 0.99, 0.997}}

// getCurve also accepts the calibration of an earlier codebook, because a probe factor is relative to the lists.
func getCurve(calibration *metapb.Calibration) recallCurve {
	if factors := calibration.GetProbeFactors(); len(factors) > 0 && len(factors) == len(calibration.Recalls) {
		return recallCurve{factors, calibration.Recalls}
	}
	return initialCurve
}

func getAimedRecall(targetRecall float64) float64 { return 1 - missShare*(1-targetRecall) }

func getLogMissRate(recall float64) float64 { return math.Log(max(1-recall, minMissRate)) }

// chooseProbeFactor returns infinity if no measured factor reaches targetRecall. Between two points, the miss rate
// is taken to be a power of the factor.
func (c recallCurve) chooseProbeFactor(targetRecall float64) float64 {
	aim := getAimedRecall(targetRecall)
	upper := slices.IndexFunc(c.recalls, func(recall float64) bool { return recall >= aim })
	switch {
	case upper < 0 || 1-aim <= minMissRate:
		return math.Inf(1)
	case upper == 0:
		return c.probeFactors[0]
	}
	lower := getLogMissRate(c.recalls[upper-1])
	weight := (getLogMissRate(aim) - lower) / (getLogMissRate(c.recalls[upper]) - lower)
	return c.probeFactors[upper-1] * math.Pow(c.probeFactors[upper]/c.probeFactors[upper-1], weight)
}

// estimateRecall is the inverse of chooseProbeFactor, without its margin.
func (c recallCurve) estimateRecall(probeFactor float64) float64 {
	upper, _ := slices.BinarySearch(c.probeFactors, probeFactor)
	switch {
	case math.IsInf(probeFactor, 1):
		return 1
	case upper == 0 || upper == len(c.recalls) || c.recalls[upper-1] == 1:
		return c.recalls[max(upper-1, 0)]
	}
	weight := math.Log(probeFactor/c.probeFactors[upper-1]) / math.Log(c.probeFactors[upper]/c.probeFactors[upper-1])
	return 1 - math.Exp((1-weight)*getLogMissRate(c.recalls[upper-1])+weight*getLogMissRate(c.recalls[upper]))
}

// buildCalibration returns the calibration that follows a measurement of the current codebook of index. It keeps the
// stored curve while that gives about the recall that it promises, because a new probe factor changes results.
//
// It never lowers the factor while most of the codebook's rows are deleted. Any factor finds the neighbors in a nearly
// empty collection, and the rows can return before the next measurement.
func buildCalibration(index *metapb.Index, measured recallCurve, imbalance float64, liveRowCount int64) *metapb.Calibration {
	previous, target, curve := index.Calibration, index.TargetRecall, measured
	stored := getCurve(previous)
	factor := stored.chooseProbeFactor(target)
	if 2*liveRowCount < int64(index.Codebook.RowCount) && measured.chooseProbeFactor(target) < factor {
		curve = stored
	}
	if previous.GetCodebookId() == index.Codebook.Id {
		imbalance = previous.ListImbalance
		if missRate := 1 - measured.estimateRecall(factor); missRate <= 0.9*(1-target) && measured.chooseProbeFactor(target) >= 0.8*factor {
			curve = stored
		}
	}
	return &metapb.Calibration{
		CodebookId: index.Codebook.Id, ProbeFactors: curve.probeFactors, Recalls: curve.recalls,
		MeasuredRecall: measured.estimateRecall(curve.chooseProbeFactor(target)), ListImbalance: imbalance,
	}
}
