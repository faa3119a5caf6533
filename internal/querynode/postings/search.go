package postings

import (
	"context"
	"math"
	"sort"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	// A search does the work for at least minJudgedHitCount hits, because the stopping rules cannot judge fewer.
	minJudgedHitCount = 10
	// Rescoring needs rescoringScore at a recall adjustment of 0 (journal/index-stopping.md).
	rescoringScore, rescoringSlope = 5, 1
	// The order of the estimates is judged by at least minOrderSampleCount rows.
	minOrderSampleCount = 4
	orderWeight         = 2
	// minRescoringCount rows measure the error of the estimates. minRescoringStep overlaps the cache misses of the vectors.
	minRescoringCount = 16
	minRescoringStep  = 8
	// An Extent includes at least minPlannedRescoringCount matches, because fewer are a poor sample of the other shards.
	minPlannedRescoringCount = 6
)

// Query is one search.
type Query struct {
	Vector []float32
	TopK   int
	// MaxDistance, if not nil, is an inclusive bound on the distance of a hit.
	MaxDistance *float32
	// TargetRecall is below 1.
	TargetRecall float64
	Calibration  Calibration
	// isCalibrating omits the rules for remote queries and wide lists. They would lower the threshold offset for the queries that they do not affect.
	isCalibrating bool
	// HitShare is 0, or the share of the TopK hits that are expected to outlast a merge with the hits of other shards.
	// TargetRecall applies to those.
	HitShare float64
	// Extent, if not nil, replaces TargetRecall, Calibration and HitShare. Route may then be that of the same search.
	Extent *Extent
	Route  ivf.Route
	// Accept is nil, or the filter.
	Accept func(replica.StoredRow) bool
	// TestRows is nil, or a termindex.Mask.TestRows, which excludes rows without reading them. Accept must reject every row that it excludes.
	TestRows func([]termindex.RowID) uint64
	// Selection is nil, or a result of StartSelection with every row that Accept may pass. The scan skips the other entries.
	Selection *Selection
	// MaxCandidateCount bounds the memory: the rescored rows and the rejected ones.
	MaxCandidateCount int
	// Yield is nil, or is called between steps of the search. It may wait while other searches run.
	Yield func()
}

// countNeededHits returns how many of hitCount hits the target applies to.
func (q *Query) countNeededHits(hitCount int) int {
	if q.HitShare == 0 {
		return hitCount
	}
	return min(int(math.Ceil(float64(hitCount)*q.HitShare)), hitCount)
}

// Result is valid until the searcher's next call, and while the views are held.
type Result struct {
	// Hits ascend by distance, then by key.
	Hits []replica.Hit
	// IsExact means that every live row that passes the filter was rescored.
	IsExact                                                        bool
	ProbeCount, ScannedRowCount, RefinedRowCount, RescoredRowCount int
	// RejectedRowCount counts the calls of Query.Accept that returned false.
	RejectedRowCount int
}

// DistanceFunc writes the exact distance from query to each of vectors.
type DistanceFunc func(query []float32, vectors [][]byte, distances []float32)

// Searcher holds the buffers of one search at a time.
type Searcher struct {
	prober
	computeDistances DistanceFunc
	// hits holds the rescored rows. It is sorted and cut to TopK after each step.
	hits []replica.Hit
	// hitTopK and hitShare are those of the query for which hits was collected, or 0.
	hitTopK          int
	hitShare         float64
	members          memberSearch
	rescoredRowCount int
	// maxNeededEstimate is the Extent.MaxEstimate of the latest result.
	maxNeededEstimate float32

	identicalCodeMatches []match
	vectors              [][]byte
	rows                 []replica.StoredRow
	distances            []float32
}

// NewSearcher returns a searcher of l.
func (l *Lists) NewSearcher(computeDistances DistanceFunc) *Searcher {
	s := &Searcher{computeDistances: computeDistances}
	s.finder.refiner.scanner = listScanner{lists: l, query: l.codebook.NewQuery(), maxBlockCount: defaultMaxBlockCount}
	if l.layout.linkSize > 0 {
		s.finder.refiner.scanner.ranks = make([]uint32, l.codebook.ListCount())
	}
	return s
}

// GetByteCount returns the memory of the buffers that grow with a search.
func (s *Searcher) GetByteCount() int {
	refiner := &s.finder.refiner
	return getCapacitySize(refiner.scanner.estimates) + getCapacitySize(refiner.scanner.blocks) + getCapacitySize(refiner.rows) +
		getCapacitySize(s.finder.matches) + getCapacitySize(s.finder.newMatches) + getCapacitySize(s.identicalCodeMatches) + getCapacitySize(s.hits) +
		getCapacitySize(s.members.rescored) + getCapacitySize(s.members.pending) + getCapacitySize(refiner.scanner.ownSelection.entries)
}

func getCapacitySize[T any](values []T) int { return cap(values) * int(unsafe.Sizeof(*new(T))) }

// Search returns the nearest of the rows that it finds in views. The caller must have acquired the views after
// Lists.BeginSearch, and each slot must have an entry for every live row of its view.
func (s *Searcher) Search(ctx context.Context, views Views, query *Query) (Result, error) {
	s.Reset()
	startQuery := s.startQuery
	if query.Extent != nil {
		startQuery = s.startPlannedQuery
	}
	if err := startQuery(ctx, views, query); err != nil {
		return Result{}, err
	}
	var err error
	if s.identicalCodeMatches, err = s.finder.appendIdenticalCodeMatches(ctx, s.identicalCodeMatches); err != nil {
		return Result{}, err
	}
	return s.Deepen(ctx, query)
}

// Deepen continues the previous search, which must have succeeded and had no Extent. query differs from that search's only in TopK, HitShare,
// Calibration and MaxCandidateCount. The counts of the result include the earlier work, unless that is too shallow to be continued.
func (s *Searcher) Deepen(ctx context.Context, query *Query) (Result, error) {
	result, err := s.continueSearch(ctx, query)
	if err == nil && s.finder.settledLayerCount == 0 && s.finder.refiner.scanner.lists.hasReplacedLayer.Load() {
		// The search began on settled lists, and so has not allowed for the duplicates that they may have by now.
		return s.Search(ctx, s.finder.views, query)
	}
	return result, err
}

func (s *Searcher) continueSearch(ctx context.Context, query *Query) (Result, error) {
	if s.startHits(query); query.Extent != nil {
		isExhausted, err := s.rescoreExtent(ctx, *query.Extent)
		if err != nil {
			return Result{}, err
		}
		return s.completeResult(ctx, isExhausted)
	}
	// With a bound on the distance, TopK is often far above the number of hits, so the work grows with the hits.
	hitCount := query.TopK
	if query.MaxDistance != nil {
		hitCount = min(hitCount, minJudgedHitCount)
	}
	for ; ; hitCount = min(4*hitCount, query.TopK) {
		if err := s.widenProbes(ctx, hitCount, query.countNeededHits(max(hitCount, minJudgedHitCount))); err != nil {
			return Result{}, err
		}
		isExhausted, err := s.rescoreBestMatches(ctx, hitCount)
		if err != nil {
			return Result{}, err
		}
		if result, err := s.completeResult(ctx, isExhausted); err != nil || result.IsExact || hitCount == query.TopK || len(s.hits) < hitCount {
			return result, err
		}
	}
}

// completeResult takes whether every match of the scanned lists has been rescored.
func (s *Searcher) completeResult(ctx context.Context, isExhausted bool) (_ Result, err error) {
	isExact := isExhausted && s.finder.refiner.scanner.hasScannedAllLists()
	if isExact {
		isExact, err = s.rescoreFewMembers(ctx)
	}
	return s.buildResult(isExact), err
}

func (s *Searcher) buildResult(isExact bool) Result {
	finder, scanner := &s.finder, &s.finder.refiner.scanner
	return Result{s.hits, isExact, scanner.probeCount, scanner.scannedRowCount, len(finder.refiner.rows), s.rescoredRowCount, finder.rejectedCount}
}

// GetPartialResult returns the counts of the latest search so far, also if that has failed.
func (s *Searcher) GetPartialResult() Result { return s.buildResult(false) }

// Reset drops the references to the memory of the previous search.
func (s *Searcher) Reset() {
	s.finder.finishQuery()
	clear(s.identicalCodeMatches)
	s.members.reset()
	s.identicalCodeMatches, s.rescoredRowCount, s.hitTopK = s.identicalCodeMatches[:0], 0, 0
}

// rescoreBestMatches rescores at least hitCount matches in the order of their estimates, until the others are unlikely
// to be among the needed hits.
func (s *Searcher) rescoreBestMatches(ctx context.Context, hitCount int) (isExhausted bool, err error) {
	query := s.finder.query
	neededCount := query.countNeededHits(hitCount)
	bestCount := max(neededCount, min(2*query.countNeededHits(minJudgedHitCount), minJudgedHitCount), minOrderSampleCount)
	count := max(hitCount, 3*neededCount/2, minRescoringCount)
	if s.finder.refiner.scanner.hasScannedAllLists() {
		count = max(count, minMatchCount)
	}
	for firstCount := count; ; count += max(minRescoringStep, count/4) {
		matches, err := s.finder.findMatches(ctx, count+1)
		if err != nil {
			return false, err
		}
		if err := s.rescoreMatches(ctx, matches[:min(count, len(matches))], hitCount); err != nil {
			return false, err
		} else if len(matches) <= count {
			s.maxNeededEstimate = infinity
			return true, nil
		}
		bound := infinity
		if len(s.hits) >= neededCount {
			bound = s.hits[neededCount-1].Distance
		} else if query.MaxDistance != nil {
			bound = *query.MaxDistance
		}
		standardError, meanBestIndex := computeStandardError(matches[:count]), s.computeMeanBestIndex(matches[:count], bestCount)
		requiredScore := rescoringScore + float64(rescoringSlope*s.getRecallAdjustment(bound, remoteRescoringAdjustment)) + float64(dotRescoringWeight*s.getDotAdjustment())
		wideListLimit := s.computeWideListLimit(matches[:count], bound, standardError)
		// Rows that the codebook cannot tell apart share their errors. The rescored ones can then have a small error, and the best can come
		// early, although all estimates are noise. So neither term counts for more errors than the exact distances have spanned beyond bound.
		maxTerm := (float64(findMaxDistance(matches[:count])) - float64(bound)) / max(standardError, s.predictError(matches[:count]))
		// The second term stays near log 2 while the codes cannot tell the matches apart, as among near-duplicates, whose
		// common error says nothing about the next match.
		isSufficient := func(prefixLength int) bool {
			nextEstimate := float64(matches[prefixLength].estimate)
			distanceTerm, orderTerm := (nextEstimate-float64(bound))/standardError, float64(orderWeight*math.Log(float64(prefixLength)/meanBestIndex))
			return nextEstimate > wideListLimit && min(distanceTerm, maxTerm)+min(orderTerm, maxTerm) > requiredScore
		}
		if err := ctx.Err(); err != nil || isSufficient(count) {
			if count == firstCount {
				// Planned searches need no minimum: they neither measure the error nor count the matches.
				count = minPlannedRescoringCount + sort.Search(count-minPlannedRescoringCount, func(offset int) bool { return isSufficient(minPlannedRescoringCount + offset) })
			}
			// The stopping score excludes only rows from the next match on. Other shards can have needed rows in the gap before it.
			s.maxNeededEstimate = max(matches[count-1].estimate, math.Nextafter32(matches[count].estimate, -infinity))
			return false, err
		}
	}
}

func findMaxDistance(rescored []match) float32 {
	maxDistance := -infinity
	for index := range rescored {
		maxDistance = max(maxDistance, rescored[index].distance)
	}
	return maxDistance
}

// predictError returns the standard error that the estimates of matches would have if their rows were independent.
func (s *Searcher) predictError(matches []match) float64 {
	scanner := &s.finder.refiner.scanner
	return scanner.query.PredictError(scanner.getProbe(0), s.computeMeanRadius(matches))
}

func computeStandardError(rescored []match) float64 {
	var sum float64
	for index := range rescored {
		difference := float64(rescored[index].distance) - float64(rescored[index].estimate)
		sum += float64(difference * difference)
	}
	return math.Sqrt(max(sum/float64(len(rescored)), math.SmallestNonzeroFloat64))
}

// computeMeanBestIndex returns the mean index in rescored of its nearest bestCount rows, plus a half.
func (s *Searcher) computeMeanBestIndex(rescored []match, bestCount int) float64 {
	s.distances = s.distances[:0]
	for index := range rescored {
		s.distances = append(s.distances, min(max(rescored[index].distance, -math.MaxFloat32), math.MaxFloat32))
	}
	s.distances = padEstimates(s.distances)
	threshold, indexSum, count := ivf.FindThreshold(s.distances, bestCount, infinity), 0, 0
	for index, distance := range s.distances {
		if distance <= threshold {
			indexSum, count = indexSum+index, count+1
		}
	}
	return float64(indexSum)/float64(count) + 0.5
}
