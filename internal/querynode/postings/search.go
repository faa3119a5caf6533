package postings

import (
	"context"
	"errors"
	"math"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// A search scans the lists for at least minJudgedHitCount hits, because the stopping rule cannot judge fewer.
const minJudgedHitCount = 10

// Query is one search.
type Query struct {
	Vector []float32
	TopK   int
	// MaxDistance, if not nil, is an inclusive bound on the distance of a hit.
	MaxDistance *float32
	// TargetRecall is below 1.
	TargetRecall float64
	Calibration  Calibration
	// isCalibrating omits the rule for wide lists, which would lower the threshold offset for the queries that it does not affect.
	isCalibrating bool
	// heldOutRange is nil, or Search sets it to the estimates at which it hides all rows and groups: the query's own row and its near-duplicates.
	heldOutRange *estimateRange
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
	// HasManyMatches is set if at least 128 live rows are known to pass Accept. The search then need not find that many.
	HasManyMatches bool
	// HashGroup is nil unless the caller keeps only the first hits of each group_by value. It returns 0 for a row without one.
	// TargetRecall then also applies to those hits.
	HashGroup func(replica.StoredRow) uint64
	// MaxCandidateCount bounds the memory: the rescored rows and the rejected ones.
	MaxCandidateCount int
	// Yield is nil, or is called between steps of the search. It may wait while other searches run.
	Yield func()
}

func (q *Query) isFiltered() bool { return q.Accept != nil || q.TestRows != nil || q.Selection != nil }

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
	drifted          driftedSearch
	rescoredRowCount int
	// maxNeededEstimate is the Extent.MaxEstimate of the latest result.
	maxNeededEstimate float32
	// A scan of over longScanRowCount entries may drop blocks. Tests lower it, so that small lists reach retainPossibleHits.
	longScanRowCount int

	identicalCodeMatches []match
	vectors              [][]byte
	rows                 []replica.StoredRow
	distances            []float32
}

// NewSearcher returns a searcher of l.
func (l *Lists) NewSearcher(computeDistances DistanceFunc) *Searcher {
	s := &Searcher{computeDistances: computeDistances, longScanRowCount: defaultMaxBlockCount * ivf.BlockRowCount}
	s.finder.refiner.scanner = listScanner{lists: l, query: l.codebook.NewQuery(), maxBlockCount: defaultMaxBlockCount}
	if l.layout.linkSize > 0 {
		s.finder.refiner.scanner.ranks = make([]uint32, l.codebook.ListCount())
	}
	return s
}

// SetUnitRows is ivf.Query.SetUnitRows for the next searches. A Route must come from a searcher with the same setting.
func (s *Searcher) SetUnitRows(hasUnitRows bool) {
	s.finder.refiner.scanner.query.SetUnitRows(hasUnitRows)
}

// GetByteCount returns the memory of the buffers that grow with a search.
func (s *Searcher) GetByteCount() int {
	refiner := &s.finder.refiner
	return getCapacitySize(refiner.scanner.estimates) + getCapacitySize(refiner.scanner.blocks) + getCapacitySize(refiner.rows) +
		getCapacitySize(s.finder.matches) + getCapacitySize(s.finder.newMatches) + getCapacitySize(s.identicalCodeMatches) + getCapacitySize(s.hits) +
		getCapacitySize(s.groupSample) + getCapacitySize(s.members.rescored) + getCapacitySize(s.members.pending) + getCapacitySize(refiner.scanner.ownSelection.entries)
}

func getCapacitySize[T any](values []T) int { return cap(values) * int(unsafe.Sizeof(*new(T))) }

// Search returns the nearest of the rows that it finds in views. The caller must have acquired the views after
// Lists.BeginSearch, and each slot must have an entry for every live row of its view.
func (s *Searcher) Search(ctx context.Context, views Views, query *Query) (Result, error) {
	s.Reset()
	s.finder.refiner.scanner.query.SetErrorMargin(query.getErrorMargin())
	startQuery := s.startQuery
	if query.Extent != nil {
		startQuery = s.startPlannedQuery
	}
	if err := startQuery(ctx, views, query); err != nil {
		return Result{}, err
	}
	if query.heldOutRange != nil {
		*query.heldOutRange = s.computeHeldOutRange()
		return s.Deepen(ctx, query)
	}
	var err error
	if s.identicalCodeMatches, err = s.finder.appendIdenticalCodeMatches(ctx, s.identicalCodeMatches); err != nil {
		return Result{}, err
	}
	return s.Deepen(ctx, query)
}

// Deepen continues the previous search, which must have succeeded and had no Extent. query differs from that search's only in TopK, HitShare,
// Calibration and MaxCandidateCount. The counts of the result include the earlier work.
func (s *Searcher) Deepen(ctx context.Context, query *Query) (Result, error) {
	if s.startHits(query); query.Extent != nil {
		isExhausted, err := s.rescoreWithOutliers(ctx, func() float32 { return min(query.Extent.MaxEstimate, s.getHitBound(query.TopK)) },
			func() (bool, error) { return s.rescoreExtent(ctx, *query.Extent) })
		if err != nil {
			return Result{}, err
		}
		return s.completeResult(ctx, isExhausted)
	}
	if isAnswered, err := s.searchDriftedBlocks(ctx, query); isAnswered || err != nil {
		return s.buildResult(false), err
	}
	// With a bound on the distance, TopK is often far above the number of hits, so the work grows with the hits.
	hitCount := query.TopK
	if query.MaxDistance != nil {
		hitCount = min(hitCount, minJudgedHitCount)
	}
	for ; ; hitCount = min(4*hitCount, query.TopK) {
		isExhausted, err := s.findHits(ctx, hitCount)
		if errors.Is(err, errPrefersDriftedBlocks) {
			if err := s.scanDriftedBlocks(ctx, query); err != nil {
				return Result{}, err
			}
			return s.Deepen(ctx, query)
		} else if err != nil {
			return Result{}, err
		}
		if result, err := s.completeResult(ctx, isExhausted); err != nil || result.IsExact || hitCount == query.TopK || len(s.hits) < hitCount {
			return result, err
		}
	}
}

// findHits scans and rescores for hitCount hits, and reports whether it has rescored every match of the scanned lists.
func (s *Searcher) findHits(ctx context.Context, hitCount int) (isExhausted bool, _ error) {
	if err := s.widenProbes(ctx, hitCount); err != nil {
		return false, err
	}
	return s.rescoreWithOutliers(ctx, func() float32 { return s.getHitBound(s.finder.query.countPossibleHits(hitCount)) },
		func() (bool, error) { return s.rescoreBestMatches(ctx, hitCount) })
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
	return Result{s.hits, isExact, s.drifted.discardedProbeCount + scanner.probeCount, scanner.scannedRowCount, len(finder.refiner.rows), s.rescoredRowCount, finder.rejectedCount}
}

// GetPartialResult returns the counts of the latest search so far, also if that has failed.
func (s *Searcher) GetPartialResult() Result { return s.buildResult(false) }

// Reset drops the references to the memory of the previous search.
func (s *Searcher) Reset() {
	s.finder.finishQuery()
	clear(s.identicalCodeMatches)
	s.members.reset()
	s.identicalCodeMatches, s.rescoredRowCount, s.hitTopK, s.drifted = s.identicalCodeMatches[:0], 0, 0, driftedSearch{}
}
