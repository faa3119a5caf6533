package postings

import (
	"cmp"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// The target applies to the merged hits of all mirror sets, and a calibration sees one set. With over minJudgedHitCount sets, even the first
// hit of that set is usually not among them. Its misses then stand for those of the merged hits in two ways (journal/merged-recall-calibration.md):
//
//   - A first hit that outlasts the merge stands out from the later hits, so only the queries with the largest gaps are judged.
//   - If rows have near-duplicates in other sets, one miss takes most of the merged hits with it. Every miss then counts as that of a merged hit.

const (
	// minJudgedQueryShare of the queries are judged even if fewer first hits outlast the merge, which keeps their misses countable.
	minJudgedQueryShare = 0.25
	// A row with poorDuplicateCount near-duplicates in the collection makes a search poor if it is missed.
	poorDuplicateCount = minJudgedHitCount / 2
)

// measuredQuery is the outcome of Calibrator.MeasureQuery.
type measuredQuery struct {
	// firstHitGap is the difference between the distances of the first two hits, relative to that between the first and the last.
	firstHitGap float32
	// hasDuplicateHit is set if a later hit may be a near-duplicate of the first.
	hasDuplicateHit bool
	// missRates is indexed by level. It describes the hits that are expected to outlast the merge, and at least the first.
	missRates []float64
}

// describeFirstHit takes minJudgedHitCount hits whose distances are not all equal. The result lacks missRates.
func (s *Searcher) describeFirstHit(hits []replica.Hit) measuredQuery {
	var vectors [minJudgedHitCount - 1][]byte
	var separations [len(vectors)]float32
	for index := range vectors {
		vectors[index] = hits[index+1].GetStoredVector()
	}
	s.computeDistances(hits[0].GetVector(), vectors[:], separations[:])
	return measuredQuery{
		firstHitGap: (hits[1].Distance - hits[0].Distance) / (hits[len(vectors)].Distance - hits[0].Distance),
		// Distances under Dot have no origin, so they cannot exclude near-duplicates.
		hasDuplicateHit: s.finder.refiner.scanner.lists.codebook.Space().Metric == vector.Dot || slices.Min(separations[:]) < duplicateRadius*hits[0].Distance,
	}
}

// measuredQueries descends by firstHitGap.
type measuredQueries []measuredQuery

func (m *measuredQueries) addQuery(added measuredQuery) {
	index, _ := slices.BinarySearchFunc(*m, added, func(left, right measuredQuery) int { return cmp.Compare(right.firstHitGap, left.firstHitGap) })
	*m = slices.Insert(*m, index, added)
}

// estimateDuplicatedShare returns about an upper bound on the share of the first hits with poorDuplicateCount near-duplicates in the collection.
func (m measuredQueries) estimateDuplicatedShare(rowShare float64) float64 {
	count := 0
	for _, query := range m {
		count += convertBool(query.hasDuplicateHit)
	}
	return min(float64(count)/float64(len(m))/(1-math.Pow(1-rowShare, poorDuplicateCount)), 1)
}

// estimateMergedMisses takes the share of the collection that was searched. It returns the miss rate of the merged hits at each of levelCount
// levels, and the number of poor merged results for which a poor result of that share stands.
func (m measuredQueries) estimateMergedMisses(rowShare float64, levelCount int) (missRates []float64, poorWeight float64) {
	outlastingShare, duplicatedShare := min(minJudgedHitCount*rowShare, 1), m.estimateDuplicatedShare(rowShare)
	judged := m[:int(max(outlastingShare, minJudgedQueryShare)*float64(len(m)))]
	for level := range levelCount {
		missRates = append(missRates, max(judged.computeMissRate(level), duplicatedShare*m.computeMissRate(level)/outlastingShare))
	}
	return missRates, max(outlastingShare, duplicatedShare)
}

// computeMissRate counts no misses for a query whose reference was at a lower level.
func (m measuredQueries) computeMissRate(level int) (missRate float64) {
	for _, query := range m {
		if level < len(query.missRates) {
			missRate += query.missRates[level]
		}
	}
	return missRate / float64(len(m))
}
