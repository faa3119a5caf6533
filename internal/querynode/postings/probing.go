package postings

import (
	"context"
	"math"
)

const (
	initialProbeCount = 16
	// Fewer than minListSampleCount lists do not describe what a list can hold, and give missingSampleEvidence.
	minListSampleCount    = 8
	missingSampleEvidence = -10
	// A search is exact if fewer than minMatchCount rows pass its filter.
	minMatchCount = 128
	// The lists that follow the scanned ones, by lookaheadShare of their number, stand for all unscanned lists.
	lookaheadShare = 0.15
	// The evidence grows by less than evidenceSlope while the probe count grows e times, so a step rarely overshoots.
	evidenceSlope  = 3.5
	minProbeGrowth = 1.12
	maxProbeGrowth = 3
)

// These were fitted so that every data set of journal/index-stopping.md reaches each target. It has the ablations.
const (
	// These apply to the margin by which the last hit is nearer than the samples, if it is positive and if it is negative.
	upperMarginWeight, lowerMarginWeight = 0.5, 0.2
	// The margin counts up to maxMargin, and so does that by which a sample is nearer than the last hit. Beyond
	// maxFewHitMargin, it must hold for minEffortHitCount matches.
	maxMargin, maxFewHitMargin = 4, 1.1
	// These weigh the terms of computeRankEvidence.
	sampleRankWeight, hitRankWeight, concentrationWeight = 2, 0.42, 0.7
	// A search needs probeEvidence at an effort of 0. The slopes apply to efforts above and below that.
	probeEvidence                    = 5.75
	upperProbeSlope, lowerProbeSlope = 1.15, 0.5
	// A codebook with second entries needs secondEntryEvidence less (journal/index-second-entry.md).
	secondEntryEvidence = 0.7
	// prober.novelty adds up to maxNoveltyEffort. A filtered search adds it again, with a weight that rises to
	// remoteNoveltyEffort while its last hit goes from nearHitRatio to remoteHitRatio times as far as the query's centroid.
	maxNoveltyEffort, remoteNoveltyEffort = 0.3, 1.6
	nearHitRatio, remoteHitRatio          = 0.35, 0.75
	maxRelativeResidual                   = 16
	// referenceMissRate is that of the target recall whose effort is 0.
	referenceMissRate = 0.05
)

// prober decides how many lists a search scans.
type prober struct {
	finder  matchFinder
	sampler listSampler
	// orderKeys is indexed by rank.
	orderKeys []float64
	// novelty is the logarithm of the query's relative residual. It is 0 unless the codebook lacks the query's topic.
	novelty float64
}

func (p *prober) startQuery(ctx context.Context, views Views, query *Query) error {
	p.finder.startQuery(views, query)
	p.finder.refiner.scanner.query.Prepare(query.Vector)
	p.sampler.reset()
	p.orderKeys, p.novelty = p.orderKeys[:0], math.Log(min(p.finder.refiner.scanner.query.GetRelativeResidual(), maxRelativeResidual))
	return p.scanLists(ctx, initialProbeCount)
}

// getEffort is 0 for the default target and a known topic, and grows by 1 when the allowed misses fall e times. bound is
// the distance of the last hit.
func (p *prober) getEffort(bound float32) float64 {
	effort := math.Log(referenceMissRate/(1-p.finder.query.TargetRecall)) + min(p.novelty, maxNoveltyEffort)
	if p.finder.query.Accept != nil {
		// Hits far nearer than the query's centroid share its lists. If the filter excludes such rows of an unknown
		// topic, the topic's other rows can be in any list. Distances under Dot can be negative, and have no such ratio.
		remoteness := 1.0
		if centroid := p.finder.refiner.scanner.query.GetProbes(1)[0].Distance; centroid > 0 {
			remoteness = min(max((float64(bound)/float64(centroid)-nearHitRatio)/(remoteHitRatio-nearHitRatio), 0), 1)
		}
		effort += float64(remoteNoveltyEffort * remoteness * p.novelty)
	}
	return effort
}

// scanLists extends the scanned prefix to probeCount lists, and samples the new ones.
func (p *prober) scanLists(ctx context.Context, probeCount int) error {
	if err := p.finder.scanLists(ctx, probeCount); err != nil || p.finder.refiner.scanner.hasScannedAllLists() {
		return err
	}
	return p.sampler.sampleLists(ctx, &p.finder)
}

// widenProbes scans lists until they have hitCount matches, and the others are unlikely to hold one of the best neededCount.
func (p *prober) widenProbes(ctx context.Context, hitCount, neededCount int) error {
	finder, scanner := &p.finder, &p.finder.refiner.scanner
	bestCount := max(neededCount, minEffortHitCount)
	requiredCount := max(hitCount, bestCount)
	if finder.query.Accept != nil {
		requiredCount = max(requiredCount, minMatchCount)
	}
	for !scanner.hasScannedAllLists() {
		matches, err := finder.findMatches(ctx, bestCount)
		if err != nil {
			return err
		}
		growth := 0.0
		if len(matches) == bestCount {
			samples := p.sampler.listSamples(matches[:neededCount])
			evidence := p.computeDistanceEvidence(samples, matches, neededCount) + p.computeRankEvidence(samples, matches)
			effort := p.getEffort(matches[neededCount-1].estimate)
			requiredEvidence := probeEvidence + max(upperProbeSlope*effort, lowerProbeSlope*effort)
			requiredEvidence -= float64(secondEntryEvidence * float64(scanner.lists.codebook.GetEntriesPerRow()-1))
			growth = math.Exp((requiredEvidence - evidence) / evidenceSlope)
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

// computeDistanceEvidence returns how far the unscanned lists lie beyond the sampled ones, and their best matches beyond
// the last needed one. Its unit is the standard deviation of the difference between a list's key and its best match, so it
// does not depend on how many lists in between a filter or a delete has emptied.
func (p *prober) computeDistanceEvidence(samples []listSample, matches []match, neededCount int) float64 {
	hits, scanner := matches[:neededCount], &p.finder.refiner.scanner
	if len(samples) < minListSampleCount {
		return missingSampleEvidence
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
	commonMargin := (meanEstimate - float64(matches[minEffortHitCount-1].estimate)) / deviation
	margin = min(margin, max(commonMargin, maxFewHitMargin))
	return (nextKey-meanKey-excess)/deviation + max(upperMarginWeight*min(margin, maxMargin), lowerMarginWeight*min(margin, 0))
}

// computeRankEvidence grows with how far the search has reached beyond the mean ranks of samples and of the best matches.
// The samples weigh more, because near-duplicates can put all the best matches in one list. Such hits are found or missed
// together, so the share of matches in the list of the first one lowers the evidence.
func (p *prober) computeRankEvidence(samples []listSample, matches []match) float64 {
	sampleRankSum, hitRankSum, probeCount := len(samples), len(matches), p.finder.refiner.scanner.probeCount
	for _, sample := range samples {
		sampleRankSum += int(sample.rank)
	}
	firstListCount := 0
	for index := range matches {
		if hitRankSum += int(matches[index].rank); matches[index].rank == matches[0].rank {
			firstListCount++
		}
	}
	return float64(sampleRankWeight*math.Log(float64(probeCount*len(samples))/float64(sampleRankSum))) +
		float64(hitRankWeight*math.Log(float64(probeCount*len(matches))/float64(hitRankSum))) - concentrationWeight*float64(firstListCount)/float64(len(matches))
}
