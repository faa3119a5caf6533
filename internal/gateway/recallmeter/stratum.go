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

// stratum holds the searches of one kind in one collection, so that a rare kind gets as many samples as a common one.
type stratum struct {
	// searchCount decays exponentially. It was last updated at countedAt.
	searchCount float64
	countedAt   time.Time
	pending     []*sample
	// results is in order of time.
	results []result
}

type result struct {
	recall, targetRecall float64
	measuredAt           time.Time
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

func (s *stratum) addResult(recall, targetRecall float64) {
	s.results = append(s.results[max(0, len(s.results)+1-windowSize):], result{recall, targetRecall, time.Now()})
}

func (s *stratum) sumResults(now time.Time) *gatewaypb.RecallTally {
	tally := &gatewaypb.RecallTally{SearchCount: s.getSearchCount(now)}
	for _, r := range s.results {
		if now.Sub(r.measuredAt) < maxResultAge {
			tally.SampleCount++
			tally.RecallSum += r.recall
			tally.SquaredRecallSum += r.recall * r.recall
			tally.TargetRecallSum += r.targetRecall
		}
	}
	return tally
}
