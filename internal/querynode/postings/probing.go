package postings

import (
	"context"
	"math"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// A search scans lists until its stopping score reaches a threshold. The score estimates the negative logarithm of the share of
// the neighbors that lie in unscanned lists, up to a constant that depends on the data. A Calibration measures that constant.
//
// The best matches so far are a sample of where the query's neighbors lie, and the score judges how far the scan has gone beyond their
// lists in two ways. Ranks are free of the scale of the distances. Order keys do not depend on how many lists in between a filter or
// a delete has emptied. Either alone stops too early on some data (journal/list-stopping-rule.md).

const (
	initialProbeCount = 12
	// A search is exact if fewer than minMatchCount rows pass its filter.
	minMatchCount = 128
	// The lists that follow the scanned ones, by lookaheadShare of their number, stand for all unscanned lists.
	lookaheadShare = 0.15
	// The stopping score rarely grows by more than stoppingScoreSlope while the probe count grows e times, so a step rarely overshoots.
	stoppingScoreSlope = 2.2
	minProbeGrowth     = 1.12
	maxProbeGrowth     = 3
	// A match is rescored between the steps of the scan if its estimate is below nearMatchRatio of the sample's median.
	nearMatchRatio = 0.7
	// cosineRoundingError bounds the distance of a vector from itself.
	cosineRoundingError = 0x1p-21
	// referenceMissRate is that of the target recall whose recall adjustment is 0.
	referenceMissRate = 0.05
)

// These were fitted on the data sets of journal/list-stopping-rule.md.
const (
	// The weights of the terms of the score are relative to that of the ranks.
	probeCountWeight, hitGapWeight, sampleGapWeight, nearnessWeight, remotenessWeight = 0.4, 0.55, 0.8, 3.5, 0.6
	// These keep one term from deciding alone.
	maxHitGap, maxSampleGap, minNearRatio, maxDotRemoteness = 5, 12, 0.05, 6
	// defaultThreshold reaches the default target on real embeddings with queries of another kind, without a calibration.
	// The threshold grows by thresholdSlope when the allowed misses fall e times.
	defaultThreshold, thresholdSlope = 7, 1.15
)

// prober decides how many lists a search scans.
type prober struct {
	finder matchFinder
	// orderKeys and sampleCounts are indexed by rank. sampleCounts is all zeros between two uses.
	orderKeys     []float64
	sampleCounts  []int32
	thinnedSample []match
	// groupSample and sampledGroups are the buffers of selectFirstOfGroups.
	groupSample   []match
	sampledGroups map[uint64]struct{}
	// remoteness is about 0 for a usual query, and 1 if its own list describes it as badly as the worst 1% of the training rows.
	remoteness float64
}

func (p *prober) startQuery(ctx context.Context, views Views, query *Query) error {
	p.finder.startQuery(views, query)
	return p.prepareQuery(ctx, query)
}

// prepareQuery orders and scans the first lists.
func (p *prober) prepareQuery(ctx context.Context, query *Query) error {
	p.finder.refiner.scanner.query.Prepare(query.Vector)
	p.orderKeys, p.remoteness = p.orderKeys[:0], p.computeRemoteness()
	return p.finder.scanLists(ctx, initialProbeCount)
}

func (p *prober) computeRemoteness() float64 {
	scanner := &p.finder.refiner.scanner
	remoteness := max(math.Log(scanner.query.GetRelativeResidual())+1, -1)
	if remoteness <= 1 || scanner.lists.codebook.Space().Metric != vector.Dot {
		return min(remoteness, 1)
	}
	// Under Dot, the order of the lists says little about a remote query. A filter can leave too few of its neighbors to show that.
	if p.finder.query.isFiltered() {
		remoteness = float64(2*remoteness) - 1
	}
	return min(remoteness, maxDotRemoteness)
}

// getTargetRecallAdjustment is 0 for the default target, and grows by 1 when the allowed misses fall e times.
func (q *Query) getTargetRecallAdjustment() float64 {
	return math.Log(referenceMissRate / (1 - q.TargetRecall))
}

// widenProbes scans lists until they have hitCount matches, and the others are unlikely to hold a needed one of the best hitCount rows.
func (s *Searcher) widenProbes(ctx context.Context, hitCount int) error {
	finder, scanner, query := &s.finder, &s.finder.refiner.scanner, s.finder.query
	judgedCount, requiredCount := max(hitCount, minJudgedHitCount), hitCount
	if s.mayHaveFewMatches() {
		requiredCount = max(requiredCount, minMatchCount)
	}
	if requiredCount == hitCount && s.hasOnlyOwnHits() {
		return nil
	}
	for !scanner.hasScannedAllLists() {
		sample, bestCount, err := s.findSample(ctx, query.countNeededHits(judgedCount))
		if err != nil {
			return err
		}
		sampleCount := max(bestCount, sampleMatchCount)
		growth := float64(sampleCount+1) / float64(len(sample)+1)
		if len(sample) == sampleCount {
			scanner.minRetentionLimit = max(sample[sampleCount-1].estimate, finder.refiner.nearLimit)
			nearness, err := s.computeNearness(ctx, sample[len(sample)/2].estimate, query.countPossibleHits(judgedCount))
			if err != nil {
				return err
			}
			scoreOffset := float64(nearnessWeight*nearness) - float64(remotenessWeight*s.remoteness) + s.drifted.scoreOffset
			if growth = s.computeGrowth(s.computeReachScore(sample, bestCount)+scoreOffset, false); growth <= 1 {
				if growth, err = s.computeOuterGrowth(ctx, query.countNeededHits(judgedCount), scoreOffset); err != nil {
					return err
				}
			}
			if growth <= 1 {
				bound := min(finder.matches[min(query.countNeededHits(judgedCount), bestCount)-1].estimate, s.getHitBound(query.countPossibleHits(judgedCount)))
				growth = float64(s.findPromisingRank(sample[:bestCount], bound)+1) / float64(scanner.probeCount)
			}
		}
		if growth <= 1 {
			matchCount, err := finder.countMatches(ctx, requiredCount)
			if err != nil || matchCount == requiredCount {
				return err
			}
			growth = float64(requiredCount+1) / float64(matchCount+1)
		}
		probeCount := int(math.Ceil(float64(scanner.probeCount) * min(max(growth, minProbeGrowth), maxProbeGrowth)))
		if err := s.checkDriftedBlocks(ctx, probeCount); err != nil {
			return err
		}
		s.retainPossibleHits(probeCount, query.countPossibleHits(hitCount))
		if err := finder.scanLists(ctx, probeCount); err != nil {
			return err
		}
	}
	return nil
}

// computeGrowth returns the factor of the probe count at which the stopping score is expected to reach its threshold.
// isOuterSample is set for the score of the matches beyond the query's cluster, which no calibration measures.
func (p *prober) computeGrowth(score float64, isOuterSample bool) float64 {
	query, probeCount := p.finder.query, p.finder.refiner.scanner.probeCount
	if p.remoteness >= 1 {
		// Even a short search of a new topic is unlike the measured ones (journal/bugs/recall-of-wide-new-shoots.md).
		probeCount = math.MaxInt
	}
	offset := query.Calibration.getThresholdOffset(probeCount, isOuterSample || query.isFiltered() || p.remoteness >= 1)
	return math.Exp((defaultThreshold + offset + float64(thresholdSlope*query.getTargetRecallAdjustment()) - score) / stoppingScoreSlope)
}

// mayHaveFewMatches reports whether fewer than minMatchCount rows may pass the filter, in which case the search must be exact.
func (s *Searcher) mayHaveFewMatches() bool {
	return s.finder.query.isFiltered() && !s.finder.query.HasManyMatches || !s.finder.views.hasLiveRows(minMatchCount)
}

// hasOnlyOwnHits reports whether TopK rows have the query's own vector, so that no other list can have a nearer one.
func (s *Searcher) hasOnlyOwnHits() bool {
	topK, metric := s.finder.query.TopK, s.finder.refiner.scanner.lists.codebook.Space().Metric
	if len(s.hits) < topK || metric == vector.Dot {
		return false
	}
	return s.hits[topK-1].Distance == 0 || metric == vector.Cosine && s.hits[topK-1].Distance <= cosineRoundingError
}

// computeReachScore grows with how far the scan has gone beyond the lists of sample, whose first bestCount matches stand for the hits.
// Matches of one list are often near-duplicates, which are found or missed together, so n of them have the weight of √n.
func (p *prober) computeReachScore(sample []match, bestCount int) float64 {
	probeCount, nextKey := p.finder.refiner.scanner.probeCount, p.computeNextKey()
	for index := range sample {
		p.sampleCounts[sample[index].rank]++
	}
	// A match's gain is by how much it is nearer than the key of its list, relative to the first match.
	firstGain := p.orderKeys[sample[0].rank] - float64(sample[0].estimate)
	var weightSum, rankSum, gapSum, hitGapSum, gainSum, squaredGainSum, excessSum float64
	for index := range sample {
		row := &sample[index]
		weight, key := 1/math.Sqrt(float64(p.sampleCounts[row.rank])), p.orderKeys[row.rank]
		gain := key - float64(row.estimate) - firstGain
		weightSum, rankSum, gapSum = weightSum+weight, rankSum+float64(weight*float64(row.rank+1)), gapSum+float64(weight*(nextKey-key))
		gainSum, squaredGainSum = gainSum+float64(weight*gain), squaredGainSum+float64(weight*gain*gain)
		if index < bestCount {
			hitGapSum += nextKey - key
		}
		// The first eighth can be of another cluster than the rest.
		if index >= len(sample)/8 {
			excessSum += float64(sample[len(sample)-1].estimate) - float64(row.estimate)
		}
	}
	for index := range sample {
		p.sampleCounts[sample[index].rank] = 0
	}
	// gainDeviation is how well a key predicts a distance. The number of matches grows e times over a distance of growthDistance.
	gainDeviation := math.Sqrt(max(squaredGainSum/weightSum-float64(gainSum/weightSum*gainSum/weightSum), 0))
	growthDistance := excessSum / float64(len(sample)-len(sample)/8)
	score := math.Log(float64(probeCount)*weightSum/rankSum) + float64(probeCountWeight*math.Log(float64(probeCount)))
	if gainDeviation > 0 && growthDistance > 0 {
		score += float64(hitGapWeight * min(max(hitGapSum/float64(bestCount)/gainDeviation, -1), maxHitGap))
		score += float64(sampleGapWeight * math.Log1p(min(max(gapSum/weightSum/growthDistance, 0), maxSampleGap)))
	}
	return score
}

// computeNextKey returns the mean order key of the first unscanned lists, and extends orderKeys to those.
func (p *prober) computeNextKey() (nextKey float64) {
	scanner := &p.finder.refiner.scanner
	// Ordering more lists only to look ahead would cost more than it is worth.
	probes := scanner.query.GetProbes(max(min(scanner.probeCount+int(lookaheadShare*float64(scanner.probeCount)), scanner.query.CountOrderedLists()-1), scanner.probeCount) + 1)
	for _, probe := range probes[min(len(p.orderKeys), len(probes)):] {
		p.orderKeys = append(p.orderKeys, float64(scanner.query.GetOrderKey(probe)))
	}
	for _, key := range p.orderKeys[scanner.probeCount:len(probes)] {
		nextKey += key
	}
	return nextKey / float64(len(probes)-scanner.probeCount)
}

// computeNearness returns the logarithm of how many times nearer the best hitCount rows are than median, that of the sample. Near rows order the
// lists almost as the query does, so they are in its first lists. It is 0 under Dot, whose distances have no origin.
func (s *Searcher) computeNearness(ctx context.Context, median float32, hitCount int) (float64, error) {
	// The first matches are complete, because the sample is no earlier among them.
	best := s.finder.matches[:sampleMatchCount]
	if median <= 0 || s.finder.refiner.scanner.lists.codebook.Space().Metric == vector.Dot {
		return 0, nil
	}
	// Only rescoring tells how many members of a group are live and pass the filter.
	nearCount := 0
	for nearCount < min(hitCount, len(best)) && best[nearCount].estimate < nearMatchRatio*median {
		nearCount++
	}
	if err := s.rescoreMatches(ctx, best[:nearCount], min(hitCount, s.finder.query.TopK)); err != nil {
		return 0, err
	}
	bound := median
	if hitCount < len(best) {
		bound = min(bound, best[hitCount-1].estimate)
	}
	if len(s.hits) >= hitCount {
		bound = min(bound, s.hits[hitCount-1].Distance)
	}
	nearness := -math.Log(max(float64(bound/median), minNearRatio))
	if s.remoteness >= 1 {
		// The rows of a topic that the codebook lacks differ in the very directions that decide their lists.
		nearness /= 2
	}
	return nearness, nil
}
