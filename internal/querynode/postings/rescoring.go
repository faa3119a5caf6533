package postings

import (
	"context"
	"math"
)

// An estimate is a lower confidence bound: it lies getErrorMargin standard errors of its own row's code below the expected distance.
// Rescoring therefore takes the matches in the order of their estimates, and ends once the next estimate exceeds the last hit's
// distance (journal/rescoring-by-bounds.md).

const (
	// defaultErrorMargin is the margin at the default target. It loses about 1% of the neighbors, and 3% of those of a remote query.
	defaultErrorMargin = 1.8
	// The limit on the estimates rises by excessWeight times the mean excess of the hits' estimates over their distances.
	excessWeight = 2
	// The distance of fewer than minPossibleHitCount hits would be a poor bound for other shards.
	minPossibleHitCount = 3
	// minRescoringStep overlaps the cache misses of the vectors.
	minRescoringStep = 8
)

// getErrorMargin returns the point of a normal distribution whose tail shrinks in proportion to the allowed misses. Above the default
// target it grows faster, because the errors of real embeddings have heavier tails.
func (q *Query) getErrorMargin() float64 {
	adjustment := q.getTargetRecallAdjustment()
	return math.Sqrt(max(defaultErrorMargin*defaultErrorMargin+max(2*adjustment, 3*adjustment), 1))
}

// countPossibleHits returns how many of hitCount hits may outlast a merge with those of other shards.
func (q *Query) countPossibleHits(hitCount int) int {
	if q.HitShare == 0 {
		return hitCount
	}
	mean := float64(float64(hitCount) * q.HitShare)
	return min(max(int(mean+float64(q.getErrorMargin()*math.Sqrt(mean*max(1-q.HitShare, 0))))+1, minPossibleHitCount), hitCount)
}

// rescoreBestMatches rescores matches until it has hitCount hits, and the other matches are unlikely to be among the needed ones.
func (s *Searcher) rescoreBestMatches(ctx context.Context, hitCount int) (isExhausted bool, err error) {
	query := s.finder.query
	first, err := s.finder.findMatches(ctx, min(hitCount, sampleMatchCount))
	if err != nil {
		return false, err
	}
	neededCount, count := query.countPossibleHits(hitCount), estimateMatchCount(first, hitCount)
	if s.finder.refiner.scanner.hasScannedAllLists() && s.mayHaveFewMatches() {
		count = max(count, minMatchCount)
	}
	for rescoredCount, limit := 0, infinity; ; count += max(minRescoringStep, count/4) {
		matches, err := s.finder.findMatchesThrough(ctx, count, limit)
		if err == nil && len(matches) > rescoredCount {
			err = s.rescoreMatches(ctx, matches, hitCount)
		}
		if err != nil {
			return false, err
		} else if len(matches) < count && limit == infinity {
			s.maxNeededEstimate = infinity
			return true, nil
		} else if len(matches) <= rescoredCount {
			return false, ctx.Err()
		}
		rescoredCount, count, s.maxNeededEstimate = len(matches), len(matches), s.computeEstimateLimit(matches, neededCount)
		// The other members of a group may have been dead, or have failed the filter.
		if limit = s.maxNeededEstimate; len(s.hits) < hitCount && count < hitCount {
			limit = infinity
		}
	}
}

// computeEstimateLimit returns the estimate up to which a match may be among the best neededCount hits.
//
// The limit exceeds the last hit's distance if the hits' estimates have turned out to be no lower bounds. That happens among
// near-duplicates of the query, which share one error, and for rows that the codebook does not describe.
func (s *Searcher) computeEstimateLimit(rescored []match, neededCount int) float32 {
	bound, excessSum, hitCount := s.getHitBound(neededCount), 0.0, 0
	for index := range rescored {
		if row := &rescored[index]; row.distance <= bound {
			excessSum, hitCount = excessSum+max(float64(row.estimate)-float64(row.distance), 0), hitCount+1
		}
	}
	return bound + float32(excessWeight*excessSum/float64(max(hitCount, 1)))
}
