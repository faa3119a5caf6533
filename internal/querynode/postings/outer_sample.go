package postings

import "context"

// The stopping score averages over its sample, so matches that are easy to find can hide that the others are not:
//
//  1. A query's own cluster has 300 rows in its first lists, and a search needs 800 rows.
//  2. Those 300 raise the score so far that the scan stops at 76 lists, and misses a fifth of the other 500.
//  3. If the search groups by cluster, most of its hits are of clusters with few rows among the 800. It misses most of those.
//
// The matches beyond the query's cluster, and the first match of each group_by value, must therefore each reach the threshold
// by themselves (journal/bugs/recall-beyond-the-first-cluster.md).

const (
	// The matches before a gap, and without groups also those after it, count only if they are 1/minPartDivisor of the sample.
	minPartDivisor = 16
	// A grouped search judges extraGroupedMatchCount further matches, because even one match beyond a gap is a whole hit.
	extraGroupedMatchCount = 16
	// Fewer than minOuterMatchCount matches say too little.
	minOuterMatchCount = 8
)

// computeOuterGrowth is computeGrowth for the parts of the best neededCount rows that are hardest to find, or 0 if there are none.
// scoreOffset adds to their reach scores.
func (p *prober) computeOuterGrowth(ctx context.Context, neededCount int, scoreOffset float64) (growth float64, _ error) {
	bestCount, err := p.countBestMatches(ctx, neededCount)
	if err != nil {
		return 0, err
	}
	count, maxInnerCount, isGrouped := bestCount, bestCount-max(bestCount/minPartDivisor, minOuterMatchCount), p.finder.query.HashGroup != nil
	if isGrouped {
		count, maxInnerCount = bestCount+extraGroupedMatchCount, bestCount-1
	} else if bestCount <= sampleMatchCount {
		// The calibration covers these searches.
		return 0, nil
	}
	sample, err := p.finder.findMatches(ctx, count)
	if err != nil || len(sample) < count {
		return 0, err
	}
	innerCount := countInnerMatches(sample, maxInnerCount)
	if sample = sample[innerCount:]; innerCount > 0 {
		growth = p.computeGrowth(p.computeReachScore(sample, len(sample))+scoreOffset, true)
	}
	if isGrouped && growth <= 1 {
		if first := p.selectFirstOfGroups(sample); len(first) >= minOuterMatchCount && len(first) < len(sample) {
			growth = p.computeGrowth(p.computeReachScore(first, len(first))+scoreOffset, innerCount > 0)
		}
	}
	return growth, nil
}

// countInnerMatches returns the highest count up to maxCount after which the estimates of sample have a gap that exceeds
// the range of all later ones, or 0.
func countInnerMatches(sample []match, maxCount int) int {
	last := sample[len(sample)-1].estimate
	for count := maxCount; count > len(sample)/minPartDivisor; count-- {
		if next := sample[count].estimate; next-sample[count-1].estimate > last-next {
			return count
		}
	}
	return 0
}

// selectFirstOfGroups returns the estimates and ranks of the first match of each group_by value, and of the matches without one.
// The result is valid until the next call.
func (p *prober) selectFirstOfGroups(sample []match) []match {
	if p.sampledGroups == nil {
		p.sampledGroups = map[uint64]struct{}{}
	}
	clear(p.sampledGroups)
	p.groupSample = p.groupSample[:0]
	for index := range sample {
		if index%filterGroupSize == 0 {
			p.finder.yieldCore()
		}
		row := &sample[index]
		hash := p.finder.query.HashGroup(row.row)
		if _, isSampled := p.sampledGroups[hash]; !isSampled || hash == 0 {
			p.sampledGroups[hash] = struct{}{}
			p.groupSample = append(p.groupSample, match{refinedRow: row.refinedRow, estimate: row.estimate})
		}
	}
	return p.groupSample
}
