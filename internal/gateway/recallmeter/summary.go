package recallmeter

import (
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// A recall is below its target if at least minSampleCount samples put it significantStandardErrors below.
	minSampleCount            = 30
	significantStandardErrors = 3
)

// estimate is a mean of tallies, each weighted by the searches that it stands for.
type estimate struct {
	sampleCount                         uint32
	recall, squaredRecall, targetRecall float64
	// meanVarianceFactor is the inverse of the effective number of samples.
	meanVarianceFactor float64
}

func combineTallies(tallies []*gatewaypb.RecallTally, isIncluded func(kind string) bool) (e estimate) {
	tallies = slices.DeleteFunc(slices.Clone(tallies), func(tally *gatewaypb.RecallTally) bool { return !isIncluded(tally.Kind) })
	// Stored rows stand for no searches, and so get equal weights.
	getWeight := func(tally *gatewaypb.RecallTally) float64 { return max(tally.SearchCount, 1e-100) }
	var totalWeight float64
	for _, tally := range tallies {
		totalWeight += getWeight(tally)
	}
	for _, tally := range tallies {
		share := getWeight(tally) / totalWeight
		sampleWeight := share / float64(tally.SampleCount)
		e.sampleCount += tally.SampleCount
		e.recall += sampleWeight * tally.RecallSum
		e.squaredRecall += sampleWeight * tally.SquaredRecallSum
		e.targetRecall += sampleWeight * tally.TargetRecallSum
		e.meanVarianceFactor += sampleWeight * share
	}
	return e
}

func (e estimate) isBelowTarget() bool {
	standardError := math.Sqrt(max(0, e.squaredRecall-e.recall*e.recall) * e.meanVarianceFactor)
	return e.meanVarianceFactor <= 1.0/minSampleCount && roundRecall(e.recall+significantStandardErrors*standardError) < roundRecall(e.targetRecall)
}

// roundRecall removes the rounding errors of the sums.
func roundRecall(recall float64) float64 { return math.Round(1e6*recall) / 1e6 }

// SetRecall sets the recall fields of description from the tallies of all gateways. It ignores those of another
// collection, index or target recall.
func SetRecall(description *veclogv1.Index, collectionID uint64, index *metapb.Index, tallies []*gatewaypb.RecallTally) {
	tallies = slices.DeleteFunc(slices.Clone(tallies), func(tally *gatewaypb.RecallTally) bool {
		return tally.CollectionId != collectionID || tally.IndexId != index.GetId() || tally.IndexTargetRecall != index.GetTargetRecall()
	})
	description.RecallByKind = map[string]*veclogv1.RecallMeasurement{}
	for _, name := range kindNames[:storedRows] {
		if e := combineTallies(tallies, func(kind string) bool { return kind == name }); e.sampleCount > 0 {
			// A tally is that of one class on one gateway. In the mean, a frequent class would hide the misses of a rare one.
			hasClassBelowTarget := slices.ContainsFunc(tallies, func(tally *gatewaypb.RecallTally) bool {
				return tally.Kind == name && combineTallies([]*gatewaypb.RecallTally{tally}, func(string) bool { return true }).isBelowTarget()
			})
			description.RecallByKind[name] = &veclogv1.RecallMeasurement{
				Recall: roundRecall(e.recall), TargetRecall: roundRecall(e.targetRecall), SampleCount: e.sampleCount,
				IsBelowTarget: e.isBelowTarget() || hasClassBelowTarget,
			}
		}
	}
	searches := combineTallies(tallies, func(kind string) bool { return kind != kindNames[storedRows] })
	stored := combineTallies(tallies, func(kind string) bool { return kind == kindNames[storedRows] })
	// Each sampled search replaces a stored row.
	storedCount := float64(min(stored.sampleCount, storedRowCount-min(storedRowCount, searches.sampleCount)))
	storedShare := storedCount / max(1, storedCount+float64(searches.sampleCount))
	description.MeasuredRecall = roundRecall(storedShare*stored.recall + (1-storedShare)*searches.recall)
}
