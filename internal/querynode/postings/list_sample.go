package postings

import (
	"cmp"
	"context"
	"math"
	"slices"
)

const (
	// listSampleCount lists describe what a list can hold.
	listSampleCount = 32
	// Each round takes sampleRoundGrowth times as many rows from a list as the previous one.
	sampleRoundGrowth = 16
)

// listSample is the match with the lowest scanEstimate in the list at rank. estimate is its refined estimate.
type listSample struct {
	scanEstimate, estimate float32
	rank                   uint32
}

func (m *match) toSample() listSample { return listSample{m.scanEstimate, m.estimate, m.rank} }

func compareSamples(left, right listSample) int {
	return cmp.Or(cmp.Compare(left.scanEstimate, right.scanEstimate), cmp.Compare(left.rank, right.rank), cmp.Compare(left.estimate, right.estimate))
}

// listSampler finds the lists with the best matches. One match for each list keeps the near-duplicates of a few rows from
// passing for independent evidence. It reads only about one row of a list, and the samples depend only on the live rows.
type listSampler struct {
	// samples ascend.
	samples []listSample
	// bestEstimates is indexed by rank. An element is infinity until the list has a match that could be a sample.
	bestEstimates []float32
	// pendingLists holds the indexes in listScanner.newLists of the lists whose best match is being sought.
	pendingLists []int
	candidates   []candidate
	hitSamples   []listSample
	isHitList    []bool
}

func (s *listSampler) reset() { s.samples, s.bestEstimates = s.samples[:0], s.bestEstimates[:0] }

// listSamples returns the samples, or the best match of every list among hits if those lists are more. hits are the best
// matches. The result is valid until the next call.
func (s *listSampler) listSamples(hits []match) []listSample {
	if len(hits) <= listSampleCount {
		return s.samples
	}
	s.hitSamples, s.isHitList = s.hitSamples[:0], append(s.isHitList[:0], make([]bool, len(s.bestEstimates))...)
	for index := range hits {
		if hit := &hits[index]; !s.isHitList[hit.rank] {
			s.hitSamples, s.isHitList[hit.rank] = append(s.hitSamples, hit.toSample()), true
		}
	}
	if len(s.hitSamples) <= listSampleCount {
		return s.samples
	}
	return s.hitSamples
}

// getMaxEstimate returns the estimate above which no match changes a sample.
func (s *listSampler) getMaxEstimate() float32 {
	if len(s.samples) < listSampleCount {
		return infinity
	}
	return s.samples[listSampleCount-1].scanEstimate
}

// getLimit is getMaxEstimate for the list at rank.
func (s *listSampler) getLimit(rank uint32) float32 {
	return min(s.bestEstimates[rank], s.getMaxEstimate())
}

// sampleLists takes the lists that finder has just scanned, before any other candidate is taken from them.
// Each round reads the next rows of all those lists together, so that their cache misses overlap.
func (s *listSampler) sampleLists(ctx context.Context, finder *matchFinder) error {
	refiner := &finder.refiner
	for len(s.bestEstimates) < refiner.scanner.probeCount {
		s.bestEstimates = append(s.bestEstimates, infinity)
	}
	s.pendingLists = s.pendingLists[:0]
	lists := refiner.scanner.newLists
	for index := range lists {
		s.pendingLists = append(s.pendingLists, index)
	}
	isFinished := func(index int) bool {
		return lists[index].minEstimate > min(s.getLimit(lists[index].rank), math.MaxFloat32)
	}
	for count := 1; ; count *= sampleRoundGrowth {
		if s.pendingLists, s.candidates = slices.DeleteFunc(s.pendingLists, isFinished), s.candidates[:0]; len(s.pendingLists) == 0 {
			break
		}
		for _, index := range s.pendingLists {
			limit := lists[index].minEstimate
			if count > 1 {
				limit = s.getLimit(lists[index].rank)
			}
			taken, _ := refiner.selector.takeCandidates(refiner.scanner.estimates, lists[index:index+1], count, limit)
			s.candidates = append(s.candidates, taken...)
		}
		if err := s.resolveCandidates(ctx, finder); err != nil {
			return err
		}
	}
	finder.mergeNewMatches()
	return nil
}

// resolveCandidates refines the candidates, and reads the rows of those that could still change a sample.
func (s *listSampler) resolveCandidates(ctx context.Context, finder *matchFinder) error {
	refiner, first := &finder.refiner, len(finder.refiner.rows)
	refiner.refineCandidates(s.candidates)
	rest := s.candidates[:0]
	for index := first; index < len(refiner.rows); index++ {
		if row := &refiner.rows[index]; row.scanEstimate <= s.getLimit(row.rank) {
			rest = append(rest, newCandidate(row.scanEstimate, uint32(index)))
		}
	}
	for slices.Sort(rest); len(rest) > 0; {
		group, previousCount := rest[:0], len(finder.newMatches)
		for ; len(rest) > 0 && len(group) < filterGroupSize; rest = rest[1:] {
			if index := rest[0].getIndex(); rest[0].getEstimate() <= s.getLimit(refiner.rows[index].rank) {
				group = append(group, newCandidate(refiner.estimates[index], uint32(index)))
			}
		}
		if err := finder.resolveCandidates(ctx, group); err != nil {
			return err
		}
		for _, row := range finder.newMatches[previousCount:] {
			s.addSample(row.toSample())
		}
	}
	return nil
}

func (s *listSampler) addSample(sample listSample) {
	previous := &s.bestEstimates[sample.rank]
	if sample.scanEstimate > *previous {
		return
	}
	if index := slices.IndexFunc(s.samples, func(other listSample) bool { return other.rank == sample.rank }); index >= 0 {
		if compareSamples(sample, s.samples[index]) >= 0 {
			return
		}
		s.samples = slices.Delete(s.samples, index, index+1)
	}
	index, _ := slices.BinarySearchFunc(s.samples, sample, compareSamples)
	*previous, s.samples = sample.scanEstimate, slices.Insert(s.samples, index, sample)
	s.samples = s.samples[:min(len(s.samples), listSampleCount)]
}
