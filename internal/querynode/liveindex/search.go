package liveindex

import (
	"cmp"
	"context"
	"errors"
	"sort"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// Reading a scattered row costs about as much as scanning candidateCostRatio rows exactly.
	candidateCostRatio = 50
	// The limit on candidates is at least minCandidateCount, plus candidatesPerHit for each hit.
	minCandidateCount = 32768
	candidatesPerHit  = 16
	// maxIdleSearcherSize suffices for a search that scans about a million rows.
	maxIdleSearcherSize = 6 << 20
)

// Search is one use of the lists. It must begin before its views are acquired.
type Search struct {
	layers       *layerSet
	codedColumns codedColumnSet
	// searchEpoch is that of the lists, and nil after End.
	searchEpoch *epoch.Epoch
	// loadEpoch is that of codebookLists.viewLoaders, and nil after FinishViews.
	loadEpoch    *epoch.Epoch
	searcher     *searcher
	targetRecall float64
	metadata     *metapb.Index
	shardCount   int
	liveRowCount int64
	isCovered    bool
	hasUnitRows  bool
	// counted is the latest result, whose counts work and the metrics include.
	counted postings.Result
	work    Work
}

// Work counts the lists and entries that a search has scanned, the stored vectors that it has rescored, and the rows that
// it has read only for postings.Query.Accept to reject them.
type Work struct{ ListCount, EntryCount, VectorCount, RejectedRowCount int }

// searcher is the buffers of one search.
type searcher struct {
	*postings.Searcher
	runBlocking func(func())
	views       postings.Views
	// slots is indexed by shard, and valid for those of views.
	slots []postings.Slot
	// isInterrupted is set once a read error or a panic has left the buffers in an unknown state.
	isInterrupted bool
}

func (s *searcher) guardReads(views postings.Views, search func() error) error {
	return replica.GuardReads(views.IterateViews, func() error {
		s.isInterrupted = true
		err := search()
		s.isInterrupted = false
		return err
	})
}

func (s *searcher) getLargeSize() int64 {
	if byteCount := s.GetByteCount(); byteCount > maxIdleSearcherSize {
		return int64(byteCount)
	}
	return 0
}

// returnSearcher keeps buffers for the next search.
func (l *layerSet) returnSearcher(buffers *searcher) {
	if !buffers.isInterrupted {
		l.searchers.Put(buffers)
	}
}

// BeginSearch returns nil if there are no lists, or only a scan reaches targetRecall, which is 0 for that of the
// index. Otherwise the caller must call FinishViews and End. runBlocking is scheduler.Core.RunBlocking.
func (c *Collection) BeginSearch(targetRecall float64, runBlocking func(func())) *Search {
	metadata := c.metadata.Load()
	targetRecall = cmp.Or(targetRecall, metadata.GetTargetRecall())
	// Lists are closed only after they have stopped serving.
	for g := c.serving.Load(); g != nil && metadata != nil && targetRecall <= limits.MaxIndexedTargetRecall; g = c.serving.Load() {
		if searchEpoch := g.getLists().BeginSearch(); searchEpoch != nil {
			loadEpoch := g.viewLoaders.BeginRead()
			// A column may lack codes in the layers that preceded its fill.
			columns := g.getCodedColumns()
			layers := g.getLayers()
			buffers := layers.searchers.Get()
			buffers.runBlocking = runBlocking
			return &Search{
				layers: layers, codedColumns: columns, searchEpoch: searchEpoch, loadEpoch: loadEpoch, searcher: buffers, targetRecall: targetRecall, metadata: metadata, isCovered: true,
			}
		}
	}
	return nil
}

// AddView includes a shard in the search. view must not move until End.
func (s *Search) AddView(source *Shard, view *replica.View) {
	s.layers.lists.AssertSearching(s.searchEpoch)
	s.layers.viewLoaders.AssertReading(s.loadEpoch)
	m := source.findPostings(s.layers.codebookLists)
	if s.isCovered = s.isCovered && m.covers(view); s.isCovered {
		s.searcher.views.SetView(m.slot, source.id.Index, view)
		s.searcher.slots[source.id.Index] = m.slot
		s.liveRowCount, s.shardCount = s.liveRowCount+view.LiveRowCount(), s.shardCount+1
	}
}

// FinishViews follows the last AddView, and reports whether the lists have every live row of the views. A change of the extensions waits for it.
func (s *Search) FinishViews() (hasLists bool) {
	s.loadEpoch.EndRead()
	s.loadEpoch = nil
	// Under Cosine the setting has no effect, and nodes that disagree about it must still follow each other's probe sets.
	s.hasUnitRows = s.layers.collection.space.Metric == vector.L2 && s.layers.rowNorms.hasOnlyUnitRows()
	s.searcher.SetUnitRows(s.hasUnitRows)
	return s.isCovered
}

// GuardReads is replica.GuardReads for the views of the search. After a read error, only End may be called.
func (s *Search) GuardReads(read func() error) error {
	return s.searcher.guardReads(s.searcher.views, read)
}

// IsOutdated reports whether the extensions have changed since BeginSearch.
func (s *Search) IsOutdated() bool { return s.layers != s.layers.getLayers() }

// GetHitShare returns the postings.Query.HitShare of a search for the topK nearest rows. Keys are hashed, so the views hold
// a proportional share of the collection's hits, and a gateway asks for the most that this share plausibly holds.
func (s *Search) GetHitShare(topK int) float64 {
	share := float64(s.shardCount) / float64(s.layers.collection.schema.ShardCount)
	mergedTopK := sort.Search(int(float64(topK)/share), func(count int) bool { return vector.ComputeSampleCapacity(count, share) >= topK })
	return share * float64(mergedTopK) / float64(topK)
}

// ScaleMissRate multiplies the share of the neighbors that further results may miss by factor.
func (s *Search) ScaleMissRate(factor float64) {
	s.targetRecall = min(1-float64(factor*(1-s.targetRecall)), limits.MaxIndexedTargetRecall)
}

// FindHits needs lists for all views. Its result is valid until the next call, and its rows until End. It is absent unless isAnswered,
// because the search has no view, or too many candidates. It chooses the TargetRecall, Calibration and MaxCandidateCount of query.
func (s *Search) FindHits(ctx context.Context, query postings.Query) (_ postings.Result, isAnswered bool, _ error) {
	s.layers.lists.AssertSearching(s.searchEpoch)
	if s.shardCount == 0 {
		// Every selected shard has become unreadable. Without a match to stop at, the search would refine all entries of the node.
		return postings.Result{}, false, nil
	}
	s.counted = postings.Result{}
	s.layers.querySample.addVector(query.Vector)
	result, isAnswered, err := s.recordResult(s.searcher.Search(ctx, s.searcher.views, s.completeQuery(query)))
	if isAnswered {
		s.layers.collection.metrics.searches.Inc()
	}
	return result, isAnswered, err
}

// DeepenHits is FindHits for a query that differs from the previous one only in TopK and HitShare. It repeats none of its work.
func (s *Search) DeepenHits(ctx context.Context, query postings.Query) (_ postings.Result, isAnswered bool, _ error) {
	s.layers.lists.AssertSearching(s.searchEpoch)
	return s.recordResult(s.searcher.Deepen(ctx, s.completeQuery(query)))
}

func (s *Search) completeQuery(query postings.Query) *postings.Query {
	query.TargetRecall, query.Calibration = s.targetRecall, getCalibration(s.metadata, s.shardCount)
	query.MaxCandidateCount = max(minCandidateCount+candidatesPerHit*query.TopK, int(s.liveRowCount/candidateCostRatio))
	return &query
}

func (s *Search) recordResult(result postings.Result, err error) (_ postings.Result, isAnswered bool, _ error) {
	current, metrics := s.searcher.GetPartialResult(), s.layers.collection.metrics
	addIncrease := func(total *int, counter prometheus.Counter, count, previousCount int) {
		*total += count - previousCount
		counter.Add(float64(count - previousCount))
	}
	addIncrease(&s.work.ListCount, metrics.probes, current.ProbeCount, s.counted.ProbeCount)
	addIncrease(&s.work.EntryCount, metrics.scannedRows, current.ScannedRowCount, s.counted.ScannedRowCount)
	addIncrease(&s.work.VectorCount, metrics.rescoredRows, current.RescoredRowCount, s.counted.RescoredRowCount)
	addIncrease(&s.work.RejectedRowCount, metrics.rejectedRows, current.RejectedRowCount, s.counted.RejectedRowCount)
	if s.counted = current; errors.Is(err, postings.ErrTooManyCandidates) {
		return result, false, nil
	}
	return result, err == nil, err
}

// GetByteCount returns the size of the buffers that grow with the scanned rows and the hits.
func (s *Search) GetByteCount() int64 { return int64(s.searcher.GetByteCount()) }

// GetWork sums all calls of FindHits and DeepenHits, including those without an answer.
func (s *Search) GetWork() Work { return s.work }

// End lets the lists reclaim what the search could read.
func (s *Search) End() {
	if s.loadEpoch != nil {
		s.loadEpoch.EndRead()
	}
	if !s.searcher.isInterrupted {
		s.searcher.Reset()
		clear(s.searcher.views)
		s.searcher.runBlocking = nil
	}
	s.layers.returnSearcher(s.searcher)
	s.searchEpoch.EndRead()
	s.searchEpoch, s.loadEpoch = nil, nil
}
