package recallmeter

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
)

const (
	// windowSize is the most results that describe a stratum, and the most samples that wait for their comparison.
	windowSize = 256
	// searchCountDecayTime is the mean lifetime of a search in stratum.searchCount.
	searchCountDecayTime = 30 * time.Second
	maxSampleAge         = 2 * time.Minute
	maxResultAge         = time.Hour
)

// stratum holds the searches of one class in one collection, so that a rare class gets as many samples as a common one.
type stratum struct {
	class searchClass
	// searchCount decays exponentially. It was last updated at countedAt.
	searchCount float64
	countedAt   time.Time
	pending     []*sample
	// results is in order of time.
	results []result
	effort  effortController
}

type result struct {
	recall, targetRecall float64
	measuredAt           time.Time
	// isExact means that the answer needed no comparison. If isFailed, the comparison failed and recall is unknown.
	isExact, isFailed bool
}

func (s *stratum) getSearchCount(now time.Time) float64 {
	return s.searchCount * math.Exp(-now.Sub(s.countedAt).Seconds()/searchCountDecayTime.Seconds())
}

// countSearch reports whether to sample the search. This is reservoir sampling with a count that decays: a burst is
// sampled uniformly, and a steady load at windowSize searches per searchCountDecayTime.
func (s *stratum) countSearch(now time.Time) (isSampled bool) {
	s.searchCount, s.countedAt = s.getSearchCount(now)+1, now
	return rand.Float64()*s.searchCount < windowSize
}

// removeRandomSample requires a pending sample.
func (s *stratum) removeRandomSample() *sample {
	index := rand.IntN(len(s.pending))
	removed := s.pending[index]
	s.pending = slices.Delete(s.pending, index, index+1)
	return removed
}

func (s *stratum) addResult(added result) {
	s.results = append(s.results[max(0, len(s.results)+1-windowSize):], added)
}

// sumResults omits the same share of the exact answers as the comparisons lost by failing. Exact answers would otherwise
// stand for the approximate ones.
func (s *stratum) sumResults(now time.Time) *gatewaypb.RecallTally {
	results := slices.DeleteFunc(slices.Clone(s.results), func(r result) bool { return now.Sub(r.measuredAt) >= maxResultAge })
	exactCount, failedCount := 0, 0
	for _, r := range results {
		if r.isExact {
			exactCount++
		} else if r.isFailed {
			failedCount++
		}
	}
	omittedCount := int(math.Ceil(float64(exactCount*failedCount) / float64(max(1, len(results)-exactCount))))
	tally := &gatewaypb.RecallTally{SearchCount: s.getSearchCount(now)}
	for _, r := range results {
		if r.isExact && omittedCount > 0 {
			omittedCount--
		} else if !r.isFailed {
			tally.SampleCount++
			tally.RecallSum += r.recall
			tally.SquaredRecallSum += r.recall * r.recall
			tally.TargetRecallSum += r.targetRecall
		}
	}
	return tally
}
