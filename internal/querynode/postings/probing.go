package postings

import (
	"context"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	initialProbeCount = 16
	// Fewer than minListSampleCount lists do not describe what a list can hold, and give missingSampleScore.
	minListSampleCount = 8
	missingSampleScore = -10
	// A search is exact if fewer than minMatchCount rows pass its filter.
	minMatchCount = 128
	// The lists that follow the scanned ones, by lookaheadShare of their number, stand for all unscanned lists.
	lookaheadShare = 0.15
	// The stopping score grows by less than stoppingScoreSlope while the probe count grows e times, so a step rarely overshoots.
	stoppingScoreSlope = 3.5
	minProbeGrowth     = 1.12
	maxProbeGrowth     = 3
)

// These were fitted so that every data set of journal/index-stopping.md reaches each target. It has the ablations.
const (
	// marginWeight applies to the margin by which the last hit is nearer than the samples. That counts up to maxMargin, and so
	// does the margin by which a sample is nearer than the last hit. Beyond maxFewHitMargin, it must hold for minJudgedHitCount matches.
	marginWeight               = 0.84
	maxMargin, maxFewHitMargin = 4, 1.1
	// These weigh the terms of computeRankScore, which count up to maxRewardedProbeCount lists and maxWeightedHitCount hits.
	sampleRankWeight, hitRankWeight, probeCountWeight, fewHitWeight = 1.26, 0.156, 0.61, 1.58
	maxRewardedProbeCount, maxWeightedHitCount                      = 1024, 50
	// These weigh the terms of computeDispersionPenalty. Each list beyond usualListCount among dispersionMatchCount matches counts.
	concentrationWeight, dispersionWeight = 0.63, 0.17
	dispersionMatchCount, usualListCount  = 32, 24
	// nearnessWeight applies to the logarithm of the distance ratio between minNearRatio and maxNearRatio.
	nearnessWeight             = 1
	minNearRatio, maxNearRatio = 0.01, 0.5
	// A search needs probeScore at a recall adjustment of 0. The slopes apply to recall adjustments above and below that.
	probeScore                       = 8.55
	upperProbeSlope, lowerProbeSlope = 1.15, 0.75
	// A codebook with second entries needs secondEntryScore less (journal/index-second-entry.md).
	secondEntryScore = 0.57
	// prober.residualAdjustment adds up to maxResidualAdjustment. A filtered search adds it again, with a weight that rises to remoteProbeAdjustment
	// or remoteRescoringAdjustment while its last hit goes from nearHitRatio to remoteHitRatio times as far as the query's centroid.
	maxResidualAdjustment                            = 0.3
	remoteProbeAdjustment, remoteRescoringAdjustment = 1.6, 0.8
	nearHitRatio, remoteHitRatio                     = 0.35, 0.75
	maxRelativeResidual                              = 16
	// An unfiltered search adds unfilteredRemoteShare of that while the ratio goes on to isolatedHitRatio. A filtered one adds those
	// weights once more while it goes from excludedClusterRatio to e times that (journal/bugs/recall-mixed-density.md).
	unfilteredRemoteShare, isolatedHitRatio, excludedClusterRatio = 0.5, 0.95, 4
	// For an unfiltered search, remoteThresholdOffsetShare of the threshold offset replaces a lower residual adjustment.
	remoteThresholdOffsetShare = 0.5
	// These weigh prober.getDotAdjustment (journal/bugs/recall-mixed-density.md).
	dotProbeWeight, dotRescoringWeight = 0.75, 3
	// referenceMissRate is that of the target recall whose recall adjustment is 0.
	referenceMissRate = 0.05
)

// prober decides how many lists a search scans.
type prober struct {
	finder  matchFinder
	sampler listSampler
	// orderKeys is indexed by rank.
	orderKeys []float64
	// residualAdjustment is the logarithm of the query's relative residual. It is 0 unless the codebook lacks the query's topic.
	residualAdjustment float64
}

func (p *prober) startQuery(ctx context.Context, views Views, query *Query) error {
	p.finder.startQuery(views, query)
	p.finder.refiner.scanner.query.Prepare(query.Vector)
	p.sampler.reset()
	p.orderKeys, p.residualAdjustment = p.orderKeys[:0], math.Log(min(p.finder.refiner.scanner.query.GetRelativeResidual(), maxRelativeResidual))
	return p.scanLists(ctx, initialProbeCount)
}

// getDistanceRatio returns distance as a multiple of that of the query's centroid. It is 1 under Dot, whose distances have no origin.
func (p *prober) getDistanceRatio(distance float32) float64 {
	scanner := &p.finder.refiner.scanner
	centroidDistance := scanner.query.GetProbes(1)[0].Distance
	if centroidDistance <= 0 || scanner.lists.codebook.Space().Metric == vector.Dot {
		return 1
	}
	return float64(distance) / float64(centroidDistance)
}

// getTargetRecallAdjustment is 0 for the default target, and grows by 1 when the allowed misses fall e times.
func (q *Query) getTargetRecallAdjustment() float64 {
	return math.Log(referenceMissRate / (1 - q.TargetRecall))
}

// getRecallAdjustment is getTargetRecallAdjustment for a query of a known topic. bound is the distance of the last hit.
func (p *prober) getRecallAdjustment(bound float32, remoteWeight float64) float64 {
	query, ratio := p.finder.query, p.getDistanceRatio(bound)
	recallAdjustment := query.getTargetRecallAdjustment() + min(p.residualAdjustment, maxResidualAdjustment)
	if query.Accept != nil {
		// Hits far nearer than the query's centroid share its lists. If the filter excludes such rows of an unknown
		// topic, the topic's other rows can be in any list.
		recallAdjustment += float64(remoteWeight * computeRamp(ratio, nearHitRatio, remoteHitRatio) * p.residualAdjustment)
	}
	// Seen from far outside the clusters of its hits, a wide list can have nearer rows than many dense ones that precede it.
	switch {
	case query.isCalibrating:
	case query.Accept != nil:
		recallAdjustment += float64(remoteWeight * min(math.Log(max(ratio/excludedClusterRatio, 1)), 1))
	case p.finder.refiner.scanner.lists.codebook.Space().Metric == vector.Dot:
		// The hits of such a query are the rows of the greatest norm, which can lie far outside the radius of any list.
		recallAdjustment += float64(unfilteredRemoteShare * remoteWeight * p.residualAdjustment)
	default:
		// Among near-duplicates, which raise the threshold offset, such a query loses most of its hits with one list.
		risk := max(p.residualAdjustment, float64(remoteThresholdOffsetShare*query.Calibration.ThresholdOffset))
		recallAdjustment += float64(unfilteredRemoteShare * remoteWeight * computeRamp(ratio, remoteHitRatio, isolatedHitRatio) * risk)
	}
	return recallAdjustment
}

// getDotAdjustment is the recall adjustment of a target above the default under Dot, and otherwise 0. The last misses are then rows of a great norm,
// which their lists and estimates predict badly, so they need a greater adjustment than the first.
func (p *prober) getDotAdjustment() float64 {
	if p.finder.query.isCalibrating || p.finder.refiner.scanner.lists.codebook.Space().Metric != vector.Dot {
		return 0
	}
	return max(p.finder.query.getTargetRecallAdjustment(), 0)
}

// computeRamp rises from 0 to 1 while value goes from start to end.
func computeRamp(value, start, end float64) float64 { return min(max((value-start)/(end-start), 0), 1) }

// scanLists extends the scanned prefix to probeCount lists, and samples the new ones.
func (p *prober) scanLists(ctx context.Context, probeCount int) error {
	if matches := p.finder.matches; len(matches) >= dispersionMatchCount {
		p.finder.refiner.scanner.minRetentionLimit = max(p.sampler.getMaxEstimate(), matches[dispersionMatchCount-1].estimate)
	}
	if err := p.finder.scanLists(ctx, probeCount); err != nil || p.finder.refiner.scanner.hasScannedAllLists() {
		return err
	}
	return p.sampler.sampleLists(ctx, &p.finder)
}

// widenProbes scans lists until they have hitCount matches, and the others are unlikely to hold one of the best neededCount.
func (p *prober) widenProbes(ctx context.Context, hitCount, neededCount int) error {
	finder, scanner := &p.finder, &p.finder.refiner.scanner
	bestCount := max(neededCount, minJudgedHitCount)
	requiredCount := max(hitCount, bestCount)
	if finder.query.Accept != nil || !finder.views.hasLiveRows(minMatchCount) {
		requiredCount = max(requiredCount, minMatchCount)
	}
	for !scanner.hasScannedAllLists() {
		matches, err := finder.findMatches(ctx, max(bestCount, dispersionMatchCount))
		if err != nil {
			return err
		}
		growth := 0.0
		if len(matches) >= bestCount {
			samples := p.sampler.listSamples(matches[:neededCount])
			bound := matches[neededCount-1].estimate
			stoppingScore := p.computeDistanceScore(samples, matches, neededCount) + p.computeRankScore(samples, matches[:bestCount], neededCount) +
				p.computeNearnessScore(bound) - computeDispersionPenalty(matches, bestCount)
			recallAdjustment := p.getRecallAdjustment(bound, remoteProbeAdjustment) + float64(dotProbeWeight*p.getDotAdjustment())
			requiredScore := probeScore + finder.query.Calibration.getThresholdOffset(scanner.probeCount, p.residualAdjustment > 0) + max(upperProbeSlope*recallAdjustment, lowerProbeSlope*recallAdjustment)
			requiredScore -= float64(secondEntryScore * float64(scanner.lists.codebook.GetEntriesPerRow()-1))
			if growth = math.Exp((requiredScore - stoppingScore) / stoppingScoreSlope); growth <= 1 {
				growth = float64(p.findPromisingRank(matches[:bestCount], bound)+1) / float64(scanner.probeCount)
			}
		}
		if growth <= 1 {
			matchCount, err := finder.countMatches(ctx, requiredCount)
			if err != nil || matchCount == requiredCount {
				return err
			}
			growth = float64(requiredCount+1) / float64(matchCount+1)
		}
		if err := p.scanLists(ctx, int(math.Ceil(float64(scanner.probeCount)*min(max(growth, minProbeGrowth), maxProbeGrowth)))); err != nil {
			return err
		}
	}
	return nil
}

// computeDistanceScore returns how far the unscanned lists lie beyond the sampled ones, and their best matches beyond
// the last needed one. Its unit is the standard deviation of the difference between a list's key and its best match, so it
// does not depend on how many lists in between a filter or a delete has emptied.
func (p *prober) computeDistanceScore(samples []listSample, matches []match, neededCount int) float64 {
	hits, scanner := matches[:neededCount], &p.finder.refiner.scanner
	if len(samples) < minListSampleCount {
		return missingSampleScore
	}
	probes := scanner.query.GetProbes(scanner.probeCount + 1 + int(lookaheadShare*float64(scanner.probeCount)))
	for _, probe := range probes[len(p.orderKeys):] {
		p.orderKeys = append(p.orderKeys, float64(scanner.query.GetOrderKey(probe)))
	}
	var meanKey, meanEstimate, variance, nextKey float64
	for _, sample := range samples {
		meanKey, meanEstimate = meanKey+p.orderKeys[sample.rank], meanEstimate+float64(sample.estimate)
	}
	meanKey, meanEstimate = meanKey/float64(len(samples)), meanEstimate/float64(len(samples))
	for _, sample := range samples {
		difference := p.orderKeys[sample.rank] - meanKey - (float64(sample.estimate) - meanEstimate)
		variance += float64(difference * difference)
	}
	if variance == 0 {
		return 0
	}
	for _, key := range p.orderKeys[scanner.probeCount:] {
		nextKey += key
	}
	nextKey /= float64(len(probes) - scanner.probeCount)
	deviation := math.Sqrt(variance / float64(len(samples)))
	// Rows far nearer than the last hit, such as those of the query's own cluster, say nothing about where that one is.
	bound, excess := float64(hits[len(hits)-1].estimate), 0.0
	for _, sample := range samples {
		excess += max(bound-float64(sample.estimate)-float64(maxMargin*deviation), 0) / float64(len(samples))
	}
	margin := (meanEstimate + excess - bound) / deviation
	// In real data, one or two very near rows say little about the lists of further hits.
	commonMargin := (meanEstimate - float64(matches[minJudgedHitCount-1].estimate)) / deviation
	margin = min(margin, max(commonMargin, maxFewHitMargin))
	return (nextKey-meanKey-excess)/deviation + float64(marginWeight*min(margin, maxMargin))
}

// computeNearnessScore grows as the last hit, at distance bound, gets nearer than the query's centroid. Such rows order the
// lists almost as the query does, so they are in its first lists, whatever the samples of other lists show.
func (p *prober) computeNearnessScore(bound float32) float64 {
	return float64(nearnessWeight * math.Log(maxNearRatio/min(max(p.getDistanceRatio(bound), minNearRatio), maxNearRatio)))
}

// computeRankScore grows with how far the search has reached beyond the mean ranks of samples and of the best matches. The
// probe count also counts by itself, because the ranks of a few lists are a noisy sample. The matches weigh more when more are needed.
func (p *prober) computeRankScore(samples []listSample, matches []match, neededCount int) float64 {
	sampleRankSum, hitRankSum, probeCount := len(samples), len(matches), p.finder.refiner.scanner.probeCount
	for _, sample := range samples {
		sampleRankSum += int(sample.rank)
	}
	for index := range matches {
		hitRankSum += int(matches[index].rank)
	}
	sampleReach := math.Log(float64(probeCount*len(samples)) / float64(sampleRankSum))
	hitReach := math.Log(float64(probeCount*len(matches)) / float64(hitRankSum))
	return float64(sampleRankWeight*sampleReach) + float64(hitRankWeight*math.Log(float64(min(neededCount, maxWeightedHitCount)))*hitReach) +
		float64(probeCountWeight*math.Log(float64(min(probeCount, maxRewardedProbeCount)))) + fewHitWeight/float64(neededCount)
}

// computeDispersionPenalty is positive at both extremes. If the best bestCount matches share one list, they are near-duplicates,
// which are found or missed together. If nearly every match has its own list, the lists describe the rows badly.
func computeDispersionPenalty(matches []match, bestCount int) float64 {
	firstListCount := 0
	for index := range bestCount {
		if matches[index].rank == matches[0].rank {
			firstListCount++
		}
	}
	ranks := make([]uint32, 0, dispersionMatchCount)
	for index := range min(len(matches), dispersionMatchCount) {
		if !slices.Contains(ranks, matches[index].rank) {
			ranks = append(ranks, matches[index].rank)
		}
	}
	return concentrationWeight*float64(firstListCount)/float64(bestCount) + float64(dispersionWeight*float64(max(len(ranks)-usualListCount, 0)))
}
