package postings

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

const (
	initialProbeCount = 16
	// The probe count is derived from the lists of samplesPerHit matches for each hit, and of at least minSampleHitCount hits.
	samplesPerHit     = 3
	minSampleHitCount = 10
	// A search is exact if fewer than minMatchCount rows pass its filter.
	minMatchCount = 128
	// maxProbeGrowth bounds a step of the probe count, and is the step while there are too few matches.
	maxProbeGrowth = 4
	minProbeGrowth = 1.25
	// The probe factor applies as it is to samples with a mean rank of referenceSpread. It falls with spreadExponent
	// for a greater one, but not below minSpreadFactor (journal/index-probing.md).
	referenceSpread = 16
	spreadExponent  = 0.2
	minSpreadFactor = 2.5
	// maxRelativeResidual bounds the growth of the probe factor for a query that is unlike the codebook's training rows.
	maxRelativeResidual = 3
	// minRescoringStep is large enough to overlap the cache misses of the vectors.
	minRescoringStep = 16
	// Duplicates of the query are rescored in steps, so that the hits so far exclude most of them from the sort.
	ownRescoringStep = 256
)

// Query is one search.
type Query struct {
	Vector []float32
	TopK   int
	// MaxDistance, if not nil, is an inclusive bound on the distance of a hit.
	MaxDistance *float32
	// ProbeFactor trades time for recall: see computeNeededProbeCount. A Curve maps a target recall to it.
	ProbeFactor float64
	// Accept is nil, or the filter. Summaries is nil, or excludes only rows that Accept rejects.
	Accept    func(replica.StoredRow) bool
	Summaries *attributeindex.SummaryFilter
	// MaxFilteredRowCount bounds the calls of Accept.
	MaxFilteredRowCount int
	// Yield is nil, or is called between steps of the search. It may wait while other searches run.
	Yield func()
}

// Result is valid until the searcher's next call, and while the views are held.
type Result struct {
	// Hits ascend by distance, then by key.
	Hits []replica.Hit
	// IsExact means that every live row that passes the filter was rescored.
	IsExact                                                        bool
	ProbeCount, ScannedRowCount, RefinedRowCount, RescoredRowCount int
}

// DistanceFunc writes the exact distance from query to each of vectors.
type DistanceFunc func(query []float32, vectors [][]byte, distances []float32)

// Searcher holds the buffers of one search at a time.
type Searcher struct {
	finder           matchFinder
	computeDistances DistanceFunc
	// probeFactor is that of the query, times its relative residual.
	probeFactor float64
	// hits holds the rescored rows. It is sorted and cut to TopK after each step.
	hits             []replica.Hit
	rescoredRowCount int

	ownMatches []match
	vectors    [][]byte
	distances  []float32
}

// NewSearcher returns a searcher of l.
func (l *Lists) NewSearcher(computeDistances DistanceFunc) *Searcher {
	scanner := listScanner{lists: l, query: l.codebook.NewQuery()}
	return &Searcher{computeDistances: computeDistances, finder: matchFinder{refiner: refiner{scanner: scanner}}}
}

// GetByteCount returns the memory of the buffers that grow with a search.
func (s *Searcher) GetByteCount() int {
	refiner := &s.finder.refiner
	return getCapacitySize(refiner.scanner.estimates) + getCapacitySize(refiner.scanner.blocks) + getCapacitySize(refiner.rows) +
		getCapacitySize(s.finder.matches) + getCapacitySize(s.ownMatches) + getCapacitySize(s.hits)
}

func getCapacitySize[T any](values []T) int { return cap(values) * int(unsafe.Sizeof(*new(T))) }

// Search returns the nearest of the rows that it finds in views. The caller must have acquired the views after
// Lists.BeginSearch, and each slot must have an entry for every live row of its view.
func (s *Searcher) Search(ctx context.Context, views Views, query *Query) (Result, error) {
	finder := &s.finder
	finder.startQuery(views, query)
	defer finder.finishQuery()
	s.hits, s.rescoredRowCount = s.hits[:0], 0
	s.probeFactor = query.ProbeFactor * min(finder.refiner.scanner.query.GetRelativeResidual(), maxRelativeResidual)
	finder.scanLists(initialProbeCount)

	// These rows are rescored whatever their number and estimates, so a row's own vector always finds it.
	var err error
	s.ownMatches, err = finder.appendOwnMatches(ctx, s.ownMatches[:0])
	for batch := range slices.Chunk(s.ownMatches, max(query.TopK, ownRescoringStep)) {
		s.rescoreMatches(batch)
	}
	clear(s.ownMatches)
	if err != nil {
		return Result{}, err
	}
	// With a bound on the distance, TopK is often far above the number of hits, so the effort grows with the hits.
	hitCount := query.TopK
	if query.MaxDistance != nil {
		hitCount = min(hitCount, minSampleHitCount)
	}
	for ; ; hitCount = min(4*hitCount, query.TopK) {
		if err := s.widenProbes(ctx, hitCount); err != nil {
			return Result{}, err
		}
		isExhausted, err := s.rescoreBestMatches(ctx, hitCount)
		if err != nil {
			return Result{}, err
		}
		if isExact := isExhausted && finder.refiner.scanner.hasScannedAllLists(); isExact || hitCount == query.TopK || len(s.hits) < hitCount {
			return Result{s.hits, isExact, finder.refiner.scanner.probeCount, len(finder.refiner.scanner.estimates), len(finder.refiner.rows), s.rescoredRowCount}, nil
		}
	}
}

// widenProbes scans lists until the matches in them ask for no more.
func (s *Searcher) widenProbes(ctx context.Context, hitCount int) error {
	finder := &s.finder
	sampleCount := samplesPerHit * max(hitCount, minSampleHitCount)
	for scanner := &finder.refiner.scanner; !scanner.hasScannedAllLists(); {
		neededCount, err := s.estimateProbeCount(ctx, sampleCount)
		probeCount := float64(scanner.probeCount)
		if err != nil || neededCount <= probeCount {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		finder.scanLists(int(math.Ceil(min(max(neededCount, minProbeGrowth*probeCount), maxProbeGrowth*probeCount))))
	}
	return nil
}

// estimateProbeCount returns how many lists the search needs, based on those that it has scanned.
func (s *Searcher) estimateProbeCount(ctx context.Context, sampleCount int) (float64, error) {
	finder, requiredCount := &s.finder, sampleCount
	probeCount := float64(finder.refiner.scanner.probeCount)
	if finder.query.Accept != nil {
		requiredCount = max(sampleCount, minMatchCount)
	}
	samples, err := finder.findMatches(ctx, sampleCount)
	if err != nil {
		return 0, err
	}
	if len(samples) == sampleCount {
		if neededCount := computeNeededProbeCount(samples, s.probeFactor); neededCount > probeCount {
			return neededCount, nil
		}
	}
	matchCount, err := finder.countMatches(ctx, requiredCount)
	return probeCount * float64(requiredCount+1) / float64(matchCount+1), err
}

// computeNeededProbeCount reaches probeFactor times as far as the lists of samples do on average.
//
// How many lists hold a query's neighbors varies with the query, top_k, the filter's selectivity and the size of the
// collection. The mean rank measures the scale of their distribution over the probe order, whose tail gets lighter as
// that scale grows. Ranks count from the first list with a sample, because a filter may exclude all the nearest lists.
func computeNeededProbeCount(samples []match, probeFactor float64) float64 {
	firstRank, rankSum := samples[0].rank, 0.0
	for index := range samples {
		firstRank, rankSum = min(firstRank, samples[index].rank), rankSum+float64(samples[index].rank)
	}
	spread := rankSum/float64(len(samples)) - float64(firstRank) + 1
	return float64(firstRank) + spread*max(probeFactor*math.Pow(referenceSpread/spread, spreadExponent), min(probeFactor, minSpreadFactor))
}

// getErrorMargin returns how many standard errors above the last hit an estimate must be for its row to be skipped.
// It grows with the probe factor, so that one number sets the recall.
func getErrorMargin(probeFactor float64) float64 { return 0.4 + 0.5*math.Log2(probeFactor) }

// rescoreBestMatches rescores matches in the order of their estimates, until the next one is unlikely to be among the
// best hitCount. It measures the error of the estimates on the rows that it has rescored.
func (s *Searcher) rescoreBestMatches(ctx context.Context, hitCount int) (isExhausted bool, err error) {
	query := s.finder.query
	count := 2 * max(hitCount, minRescoringStep)
	if s.finder.refiner.scanner.hasScannedAllLists() {
		count = max(count, minMatchCount)
	}
	for {
		matches, err := s.finder.findMatches(ctx, count+1)
		if err != nil {
			return false, err
		}
		if s.rescoreMatches(matches[:min(count, len(matches))]); len(matches) <= count {
			return true, nil
		}
		bound := infinity
		if len(s.hits) >= hitCount {
			bound = s.hits[hitCount-1].Distance
		} else if query.MaxDistance != nil {
			bound = *query.MaxDistance
		}
		if float64(matches[count].estimate) > float64(bound)+getErrorMargin(s.probeFactor)*computeStandardError(matches[:count]) {
			return false, nil
		}
		if err := ctx.Err(); err != nil {
			return false, err
		}
		count += max(minRescoringStep, count/4)
	}
}

func computeStandardError(rescored []match) float64 {
	var sum float64
	for index := range rescored {
		difference := float64(rescored[index].distance) - float64(rescored[index].estimate)
		sum += difference * difference
	}
	return math.Sqrt(sum / float64(len(rescored)))
}

// rescoreMatches computes the exact distances that matches lack, and merges those rows into the hits.
func (s *Searcher) rescoreMatches(matches []match) {
	query := s.finder.query
	s.vectors = s.vectors[:0]
	for index := range matches {
		if !matches[index].isRescored {
			s.vectors = append(s.vectors, matches[index].row.GetStoredVector())
		}
	}
	s.distances = slices.Grow(s.distances[:0], len(s.vectors))[:len(s.vectors)]
	s.computeDistances(query.Vector, s.vectors, s.distances)
	s.rescoredRowCount += len(s.vectors)
	clear(s.vectors)

	bound, distances, isFull := infinity, s.distances, len(s.hits) == query.TopK
	if isFull {
		bound = s.hits[query.TopK-1].Distance
	} else if query.MaxDistance != nil {
		bound = *query.MaxDistance
	}
	for index := range matches {
		if row := &matches[index]; !row.isRescored {
			row.distance, row.isRescored, distances = distances[0], true, distances[1:]
			if row.distance < bound || row.distance == bound && (!isFull || bytes.Compare(row.row.GetKey(), s.hits[query.TopK-1].GetKey()) < 0) {
				s.hits = append(s.hits, replica.Hit{StoredRow: row.row, Distance: row.distance})
			}
		}
	}
	slices.SortFunc(s.hits, compareHits)
	s.hits = s.hits[:min(len(s.hits), query.TopK)]
}

func compareHits(left, right replica.Hit) int {
	if order := cmp.Compare(left.Distance, right.Distance); order != 0 {
		return order
	}
	return bytes.Compare(left.GetKey(), right.GetKey())
}
