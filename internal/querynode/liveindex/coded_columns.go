package liveindex

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// A category has too many rows to list them for each search, and a query far from it would test many others. The attributes of such
// filters therefore get a postings.CodeColumn, whose codes are buckets of their values (journal/entry-codes.md).
//
// Invariant: a search selects the entry of every row that it may return. An arriving or moved row is added with its codes. The other rows,
// which are older than the column or come from a segment, get theirs from fillColumn, and a search uses a column only if that covers its views.

const (
	// One postings.CodeColumn is left for the successor of another.
	maxCodedColumnCount = postings.MaxCodeColumnCount - 1
	// An attribute gets codes at its minRequestCount-th request, so that a rare filter does not pay for codes that it never uses.
	minRequestCount = 4
	// At maxCodeAge, or once the rows have grown by maxCodeGrowth times, a column is replaced. That drops the codes of dead rows, and fits
	// the buckets to the new ones. A column without a search for maxCodeAge is closed, and after minReplacedIdleTime it yields to another.
	maxCodeAge, minReplacedIdleTime = 30 * time.Minute, time.Minute
	maxCodeGrowth                   = 2
)

// codedColumn is the codes of one attribute. Only lastUseTime changes, and the contents of codes.
type codedColumn struct {
	columnRequest
	buckets      *termindex.Buckets
	codes        *postings.CodeColumn
	creationTime time.Time
	// firstRowCount is that of the lists at creationTime.
	firstRowCount int64
	// lastUseTime is in Unix seconds.
	lastUseTime *atomic.Int64
	// coverage is indexed by shard.
	coverage []shardCoverage
}

// columnRequest asks for the codes of an attribute.
type columnRequest struct {
	key   termquery.Column
	terms *termindex.Collection
}

// shardCoverage means that the rows of postings up to end have codes, unless they were dead at minApplied. It is zero for a shard without any.
type shardCoverage struct {
	shard           *Shard
	postings        *shardPostings
	end, minApplied uint64
}

// isCurrent reports whether all rows of the shard have codes.
func (c *shardCoverage) isCurrent(g *codebookLists) bool {
	return c.shard != nil && c.shard.findPostings(g) == c.postings && c.end >= c.postings.lastStoredPosition.Load()
}

// codedColumnSet is immutable. A column precedes its successor.
type codedColumnSet []*codedColumn

func (g *codebookLists) getCodedColumns() codedColumnSet {
	if columns := g.codedColumns.Load(); columns != nil {
		return *columns
	}
	return nil
}

func (s codedColumnSet) findColumn(key termquery.Column) *codedColumn {
	for _, column := range s {
		if column.key == key {
			return column
		}
	}
	return nil
}

// computeCodes must be called within a read of codebookLists.rowWriters that has loaded s, and that lasts until the row is added.
func (s codedColumnSet) computeCodes(key, encodedAttributes []byte) (codes postings.RowCodes) {
	for _, column := range s {
		codes[column.codes.GetIndex()] = column.buckets.FindRowBucket(key, encodedAttributes)
	}
	return codes
}

func (s codedColumnSet) getByteCount() (byteCount int64) {
	for _, column := range s {
		byteCount += column.codes.GetByteCount()
	}
	return byteCount
}

// RequestCodes asks for the codes of a single-valued column of terms, which later searches can then use.
func (s *Search) RequestCodes(terms *termindex.Collection, key termquery.Column) {
	if s.codedColumns.findColumn(key) == nil {
		select {
		case s.layers.columnRequests <- columnRequest{key, terms}:
		default:
		}
	}
}

// SelectCodes returns entries that include those of the rows which lookup selects, or nil unless all rows of the views have
// codes in its column. It invalidates the previous selection.
func (s *Search) SelectCodes(lookup *termquery.Selector) *postings.Selection {
	column := s.codedColumns.findColumn(lookup.Column)
	if column == nil {
		return nil
	}
	if now := time.Now().Unix(); column.lastUseTime.Load() < now {
		column.lastUseTime.Store(now)
	}
	for slot := range s.searcher.views {
		if view := &s.searcher.views[slot]; view.View != nil {
			if coverage := &column.coverage[view.ShardIndex]; !coverage.isCurrent(s.layers.codebookLists) || int(coverage.postings.slot) != slot || view.MaxPosition < coverage.minApplied {
				return nil
			}
		}
	}
	buckets := column.buckets.ListBuckets(lookup.Bounds)
	if len(buckets) == 0 {
		return nil
	}
	s.layers.collection.metrics.codedSearches.Inc()
	return s.searcher.SelectCodes(column.codes, buckets)
}

// maintainCodedColumns is the only goroutine that changes codedColumns.
func (g *codebookLists) maintainCodedColumns() {
	const maxRequestedColumnCount = 256
	requestCounts := map[termquery.Column]int{}
	for nextCheck := (<-chan time.Time)(nil); ; {
		select {
		case <-g.ctx.Done():
			return
		case request := <-g.columnRequests:
			if len(requestCounts) == maxRequestedColumnCount {
				clear(requestCounts)
			}
			request.key = request.key.Clone()
			if requestCounts[request.key]++; requestCounts[request.key] == minRequestCount {
				delete(requestCounts, request.key)
				g.addRequestedColumn(request)
			}
		case <-nextCheck:
			nextCheck = nil
			for _, column := range g.getCodedColumns() {
				g.refreshColumn(column)
			}
		}
		if nextCheck == nil && len(g.getCodedColumns()) > 0 {
			nextCheck = time.After(checkInterval)
		}
	}
}

func (c *codedColumn) getIdleTime() time.Duration {
	return time.Since(time.Unix(c.lastUseTime.Load(), 0))
}

func (g *codebookLists) addRequestedColumn(request columnRequest) {
	columns := g.getCodedColumns()
	if columns.findColumn(request.key) != nil {
		return
	}
	if len(columns) == maxCodedColumnCount {
		idlest := slices.MaxFunc(columns, func(left, right *codedColumn) int { return cmp.Compare(left.getIdleTime(), right.getIdleTime()) })
		if idlest.getIdleTime() < minReplacedIdleTime {
			return
		}
		g.closeColumn(idlest)
	}
	lastUseTime := new(atomic.Int64)
	lastUseTime.Store(time.Now().Unix())
	g.openColumn(request, lastUseTime)
}

// refreshColumn closes, replaces or fills column, if that is due.
func (g *codebookLists) refreshColumn(column *codedColumn) {
	switch {
	case column.getIdleTime() > maxCodeAge:
		g.closeColumn(column)
	case time.Since(column.creationTime) > maxCodeAge || g.getLists().GetRowCount() > maxCodeGrowth*column.firstRowCount:
		g.openColumn(column.columnRequest, column.lastUseTime)
		g.closeColumn(column)
	default:
		g.fillColumn(column)
	}
}

// openColumn does nothing if the attribute has too few values.
func (g *codebookLists) openColumn(request columnRequest, lastUseTime *atomic.Int64) {
	buckets := request.terms.ChooseBuckets(request.key, postings.CodeCount)
	if buckets == nil || g.ctx.Err() != nil {
		return
	}
	column := &codedColumn{
		columnRequest: request, buckets: buckets, codes: g.getLists().OpenCodeColumn(), creationTime: time.Now(), firstRowCount: g.getLists().GetRowCount(),
		lastUseTime: lastUseTime, coverage: make([]shardCoverage, g.collection.schema.ShardCount),
	}
	g.codedColumns.Store(new(append(slices.Clip(g.getCodedColumns()), column)))
	if g.rowWriters.WaitForReaders(g.ctx) == nil {
		g.fillColumn(column)
	}
}

func (g *codebookLists) closeColumn(column *codedColumn) {
	g.codedColumns.Store(new(slices.DeleteFunc(slices.Clone(g.getCodedColumns()), func(other *codedColumn) bool { return other == column })))
	if g.rowWriters.WaitForReaders(g.ctx) == nil && g.getLists().WaitForSearches(g.ctx) == nil {
		var sets []*postings.Lists
		for _, set := range *g.writtenLayers.Load() {
			sets = append(sets, set.lists)
		}
		postings.CloseCodeColumn(column.codes, sets...)
	}
}
