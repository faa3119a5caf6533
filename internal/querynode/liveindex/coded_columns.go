package liveindex

import (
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

// codedColumn is the codes of one attribute. Only the contents of usage and codes change.
type codedColumn struct {
	key          termquery.Column
	buckets      *termindex.Buckets
	codes        *postings.CodeColumn
	creationTime time.Time
	// firstRowCount is that of the lists at creationTime.
	firstRowCount int64
	usage         *columnUsage
	// coverage is indexed by shard.
	coverage []shardCoverage
}

// columnUsage passes from a column to its successor. Its times are in Unix seconds.
type columnUsage struct {
	// lastUseTime is that of the latest search with the codes, and lastDistantTime that of the latest call of RecordDistantMatches.
	lastUseTime, lastDistantTime atomic.Int64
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

// RequestCodes asks for the codes of a single-valued column, in place of those that searches do not use.
func (s *Search) RequestCodes(key termquery.Column) {
	if s.codedColumns.findColumn(key) == nil {
		select {
		case s.layers.columnRequests <- key:
		default:
		}
	}
}

// RecordDistantMatches notes that a filter on key has excluded the surroundings of a query.
func (s *Search) RecordDistantMatches(key termquery.Column) {
	if column := s.codedColumns.findColumn(key); column != nil {
		column.usage.lastDistantTime.Store(time.Now().Unix())
	}
}

// DependsOnVectors reports whether RecordDistantMatches has been called for key in the last minute. After that, one search finds out again.
func (s *Search) DependsOnVectors(key termquery.Column) bool {
	column := s.codedColumns.findColumn(key)
	return column != nil && time.Since(time.Unix(column.usage.lastDistantTime.Load(), 0)) < time.Minute
}

// SelectCodes returns entries that include those of the rows which lookup selects, or nil unless all rows of the views have
// codes in its column. It invalidates the previous selection.
func (s *Search) SelectCodes(lookup *termquery.Selector) *postings.Selection {
	column := s.codedColumns.findColumn(lookup.Column)
	if column == nil {
		return nil
	}
	if now := time.Now().Unix(); column.usage.lastUseTime.Load() < now {
		column.usage.lastUseTime.Store(now)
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
