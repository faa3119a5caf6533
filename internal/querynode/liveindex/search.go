package liveindex

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

const (
	// Evaluating a filter on a scattered row costs about as much as scanning filterCostRatio rows exactly.
	filterCostRatio = 50
	// The limit on evaluations is at least minFilteredRowCount, plus filteredRowsPerHit for each hit.
	minFilteredRowCount = 32768
	filteredRowsPerHit  = 16
	// maxIdleSearcherSize suffices for a search that scans about a million rows.
	maxIdleSearcherSize = 6 << 20
)

func getMinFilteredRowCount(topK int) int { return minFilteredRowCount + filteredRowsPerHit*topK }

// Search is one use of the lists. It must begin before its views are acquired.
type Search struct {
	generation   *generation
	endSearch    func()
	searcher     *searcher
	probeFactor  float64
	liveRowCount int64
	isCovered    bool
	isTrial      bool
}

// searcher is the buffers of one search.
type searcher struct {
	*postings.Searcher
	views postings.Views
}

// returnSearcher keeps buffers for the next search, unless an unusual search has made them large.
func (g *generation) returnSearcher(buffers *searcher) {
	if buffers.GetByteCount() <= maxIdleSearcherSize {
		g.searchers.returnBuffer(buffers)
	}
}

// BeginSearch returns nil if there are no lists, or only a scan reaches targetRecall, which is 0 for that of the
// index. Otherwise the caller must call End.
func (c *Collection) BeginSearch(plan Plan, targetRecall float64) *Search {
	c.searchCount.Add(1)
	metadata := c.metadata.Load()
	probeFactor := getCurve(metadata.GetCalibration()).chooseProbeFactor(cmp.Or(targetRecall, metadata.GetTargetRecall()))
	// Lists are closed only after they have stopped serving.
	for g := c.serving.Load(); g != nil && metadata != nil && !math.IsInf(probeFactor, 1); g = c.serving.Load() {
		if endSearch, isOpen := g.lists.BeginSearch(); isOpen {
			return &Search{generation: g, endSearch: endSearch, searcher: g.searchers.takeBuffer(), probeFactor: probeFactor, isCovered: true, isTrial: plan.Method == MethodTrial}
		}
	}
	return nil
}

// AddView includes a shard in the search. view must not move until End.
func (s *Search) AddView(source *Shard, view *replica.View) {
	m := source.findMember(s.generation)
	if s.isCovered = s.isCovered && m.covers(view); s.isCovered {
		s.searcher.views.SetView(m.slot, source.id.Index, view)
		s.liveRowCount += view.LiveRowCount()
	}
}

// HasLists reports whether the lists have every live row of the views.
func (s *Search) HasLists() bool { return s.isCovered }

// FindHits needs HasLists. Its result is valid until End, and is absent unless isAnswered, because the filter is too
// selective for the plan. It chooses the ProbeFactor and MaxFilteredRowCount of query.
func (s *Search) FindHits(ctx context.Context, query postings.Query) (result postings.Result, isAnswered bool, err error) {
	c := s.generation.collection
	query.ProbeFactor, query.MaxFilteredRowCount = s.probeFactor, getMinFilteredRowCount(query.TopK)
	if !s.isTrial {
		query.MaxFilteredRowCount = max(query.MaxFilteredRowCount, int(s.liveRowCount/filterCostRatio))
	}
	if result, err = s.searcher.Search(ctx, s.searcher.views, &query); errors.Is(err, postings.ErrFilterTooSelective) {
		return postings.Result{}, false, nil
	}
	if query.Accept == nil && c.isLeader.Load() {
		c.queries.offerQuery(query.Vector)
	}
	c.metrics.searches.Inc()
	c.metrics.probes.Add(float64(result.ProbeCount))
	c.metrics.scannedRows.Add(float64(result.ScannedRowCount))
	c.metrics.rescoredRows.Add(float64(result.RescoredRowCount))
	return result, err == nil, err
}

// End lets the lists reclaim what the search could read.
func (s *Search) End() {
	clear(s.searcher.views)
	s.generation.returnSearcher(s.searcher)
	s.endSearch()
}
