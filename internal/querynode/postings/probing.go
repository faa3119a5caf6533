package postings

import (
	"cmp"
	"context"
	"math"
	"slices"
)

const (
	initialProbeCount = 16
	// listSampleCount lists describe what a list can hold. Fewer than minListSampleCount describe nothing.
	listSampleCount    = 32
	minListSampleCount = 8
	// rankSampleCount matches, or one for hitsPerRankSample hits, describe where in the probe order the neighbors are.
	rankSampleCount   = 32
	hitsPerRankSample = 3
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
	boundWeight     = 0.5
	reachWeight     = 1.4
	diversityWeight = 0.9
	// A search needs probeEvidence at an effort of 0. The slopes apply to efforts above and below that.
	probeEvidence                      = 7.33
	upperProbeSlope, lowerProbeSlope   = 1.15, 0.5
	noveltyEffort, filterNoveltyEffort = 0.25, 1
	maxRelativeResidual                = 8
	// referenceMissRate is that of the target recall whose effort is 0.
	referenceMissRate = 0.05
)

// listSample is the best match of one list.
type listSample struct{ orderKey, estimate float32 }

// prober decides how many lists a search scans.
type prober struct {
	finder matchFinder
	// samples holds the lists with the best matches, best first. One for each list keeps the near-duplicates of a few
	// rows from passing for independent evidence.
	samples []listSample
	ranks   []uint32
	// novelty is the logarithm of the query's relative residual. It is 0 unless the codebook lacks the query's topic.
	novelty float64
}

func (p *prober) startQuery(ctx context.Context, views Views, query *Query) error {
	p.finder.startQuery(views, query)
	p.samples, p.novelty = p.samples[:0], math.Log(min(p.finder.refiner.scanner.query.GetRelativeResidual(), maxRelativeResidual))
	return p.scanLists(ctx, initialProbeCount)
}

// getEffort is 0 for the default target and a known topic, and grows by 1 when the allowed misses fall e times.
func (p *prober) getEffort() float64 {
	return math.Log(referenceMissRate/(1-p.finder.query.TargetRecall)) + float64(noveltyEffort*p.novelty)
}

// scanLists extends the scanned prefix to probeCount lists, and samples the new ones.
func (p *prober) scanLists(ctx context.Context, probeCount int) error {
	finder, scanner := &p.finder, &p.finder.refiner.scanner
	start := len(scanner.blocks)
	if finder.scanLists(probeCount); scanner.hasScannedAllLists() {
		return ctx.Err()
	}
	probes := scanner.query.GetProbes(scanner.probeCount)
	for end := start; start < len(scanner.blocks); start = end {
		rank, limit := scanner.blocks[start].rank, infinity
		for end < len(scanner.blocks) && scanner.blocks[end].rank == rank {
			end++
		}
		if len(p.samples) == listSampleCount {
			limit = p.samples[listSampleCount-1].estimate
		}
		estimate, err := finder.findBestEstimate(ctx, start, end, limit)
		if err != nil {
			return err
		}
		if estimate < limit {
			index, _ := slices.BinarySearchFunc(p.samples, estimate, func(sample listSample, value float32) int { return cmp.Compare(sample.estimate, value) })
			p.samples = slices.Insert(p.samples, index, listSample{scanner.query.GetOrderKey(probes[rank]), estimate})
			p.samples = p.samples[:min(len(p.samples), listSampleCount)]
		}
	}
	finder.mergeNewMatches()
	return ctx.Err()
}

// widenProbes scans lists until they have hitCount matches, and the others are unlikely to hold one of the best neededCount.
func (p *prober) widenProbes(ctx context.Context, hitCount, neededCount int) error {
	finder, scanner := &p.finder, &p.finder.refiner.scanner
	sampleCount := max(neededCount, rankSampleCount)
	requiredCount := max(hitCount, sampleCount)
	effort := p.getEffort()
	if finder.query.Accept != nil {
		// The filter may exclude the rows of an unknown topic that share the query's lists, and no list hints at the others.
		requiredCount, effort = max(requiredCount, minMatchCount), effort+float64(filterNoveltyEffort*p.novelty)
	}
	requiredEvidence := probeEvidence + max(upperProbeSlope*effort, lowerProbeSlope*effort)
	for !scanner.hasScannedAllLists() {
		matches, err := finder.findMatches(ctx, sampleCount)
		if err != nil {
			return err
		}
		growth := 0.0
		if len(matches) == sampleCount {
			evidence := p.computeDistanceEvidence(matches[neededCount-1].estimate) + p.computeRankEvidence(matches[:max(rankSampleCount, neededCount/hitsPerRankSample)])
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

// computeDistanceEvidence returns how far the unscanned lists lie beyond the sampled ones, and those beyond bound, the
// estimate of the last hit. Its unit is the standard deviation of the difference between a list's key and its best match,
// so it does not depend on how many lists in between a filter or a delete has emptied.
func (p *prober) computeDistanceEvidence(bound float32) float64 {
	if len(p.samples) < minListSampleCount {
		return 0
	}
	var meanKey, meanEstimate, variance, nextKey float64
	count := float64(len(p.samples))
	for _, sample := range p.samples {
		meanKey, meanEstimate = meanKey+float64(sample.orderKey)/count, meanEstimate+float64(sample.estimate)/count
	}
	for _, sample := range p.samples {
		difference := float64(sample.orderKey) - meanKey - (float64(sample.estimate) - meanEstimate)
		variance += float64(difference*difference) / count
	}
	if variance == 0 {
		return 0
	}
	scanner := &p.finder.refiner.scanner
	nextProbes := scanner.query.GetProbes(scanner.probeCount + 1 + int(lookaheadShare*float64(scanner.probeCount)))[scanner.probeCount:]
	for _, probe := range nextProbes {
		nextKey += float64(scanner.query.GetOrderKey(probe)) / float64(len(nextProbes))
	}
	const maxBoundDeviation = 4
	deviation := math.Sqrt(variance)
	return (nextKey-meanKey)/deviation + float64(boundWeight*min((meanEstimate-float64(bound))/deviation, maxBoundDeviation))
}

// computeRankEvidence grows with how far the search has reached beyond the lists of matches, and with the number of those
// lists: hits from a few lists are found or missed together.
func (p *prober) computeRankEvidence(matches []match) float64 {
	rankSum := 0
	p.ranks = p.ranks[:0]
	for index := range matches {
		if rankSum += int(matches[index].rank) + 1; index < rankSampleCount {
			p.ranks = append(p.ranks, matches[index].rank)
		}
	}
	slices.Sort(p.ranks)
	reach := float64(p.finder.refiner.scanner.probeCount*len(matches)) / float64(rankSum)
	return float64(reachWeight*math.Log(reach)) + float64(diversityWeight*math.Log(float64(len(slices.Compact(p.ranks)))))
}
