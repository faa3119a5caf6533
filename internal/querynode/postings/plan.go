package postings

import (
	"context"
	"slices"
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// plannedBatchSize exceeds the matches of most planned searches, which thus select them in one pass.
const plannedBatchSize = 512

// Extent is the work that a search needed: to scan ProbeCount lists, and rescore their matches with an estimate of at most MaxEstimate.
//
// A search of other shards can take it in place of the stopping rules, which saves it the ordering and
// the sampling of the lists (journal/search-plan.md).
type Extent struct {
	ProbeCount  int
	MaxEstimate float32
	// ScanSlack is by how much the first estimate of such a match may exceed MaxEstimate.
	ScanSlack float32
}

// getScanLimit returns the highest first estimate of a match that the extent may include.
func (e *Extent) getScanLimit() float32 { return e.MaxEstimate + e.ScanSlack }

// GetExtent describes the latest result.
func (s *Searcher) GetExtent() Extent {
	return Extent{s.finder.refiner.scanner.probeCount, s.maxNeededEstimate, max(s.finder.refiner.nearLimit-s.maxNeededEstimate, 0)}
}

// GetRoute returns the Query.Route for the latest result, with at most maxProbeCount probes. It is valid until the next search.
func (s *Searcher) GetRoute(maxProbeCount int) ivf.Route {
	scanner := &s.finder.refiner.scanner
	if scanner.hasScannedAllLists() {
		return ivf.Route{}
	}
	return scanner.query.GetRoute(min(scanner.probeCount, maxProbeCount))
}

func (s *Searcher) startPlannedQuery(ctx context.Context, views Views, query *Query) error {
	s.finder.startQuery(views, query)
	if err := s.finder.refiner.scanner.query.PrepareWithRoute(query.Vector, query.Route); err != nil {
		return err
	}
	if s.finder.refiner.scanner.shouldScanAllLists(query.Extent.ProbeCount) {
		// rescoreExtent scans the other lists.
		return s.finder.scanLists(ctx, initialProbeCount)
	}
	return s.finder.scanLists(ctx, max(query.Extent.ProbeCount, 1))
}

// rescoreExtent reports whether it has rescored every match of the scanned lists.
func (s *Searcher) rescoreExtent(ctx context.Context, extent Extent) (isExhausted bool, err error) {
	finder := &s.finder
	if extent.ProbeCount > finder.refiner.scanner.probeCount {
		err = finder.scanLists(ctx, extent.ProbeCount)
	}
	for batchSize := plannedBatchSize; err == nil && finder.completeThrough < extent.MaxEstimate; batchSize *= 4 {
		if err = finder.addMatches(ctx, batchSize, extent.MaxEstimate); err == nil && len(finder.matches) > finder.query.MaxCandidateCount {
			err = ErrTooManyCandidates
		}
	}
	if err != nil {
		return false, err
	}
	count := sort.Search(len(finder.matches), func(index int) bool { return finder.matches[index].estimate > extent.MaxEstimate })
	for batch := range slices.Chunk(finder.matches[:count], max(finder.query.TopK, plannedBatchSize)) {
		if err := s.rescoreMatches(ctx, batch, finder.query.TopK); err != nil {
			return false, err
		}
	}
	return extent.MaxEstimate == infinity, ctx.Err()
}
