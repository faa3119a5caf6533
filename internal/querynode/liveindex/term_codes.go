package liveindex

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// A category has too many rows to list them for each search, and a query far from it would test many others. So searches cache
// the rows of such a term by list: a bitmap of its lists, and its code in postings.EntryCodes (journal/filter-planner.md).
//
// Invariant: a search selects the entry of every row that it may return. A cached term covers the rows up to its marks, and the search
// adds the later ones itself. It uses no term with a mark beyond its own view, because that may lack a row which is still live there:
//
//  1. Search A loads a view in which row 7 has the term, and is then preempted.
//  2. Row 7 is deleted, and the term index drops it. Search B caches the term without that row.
//  3. A skips the entry of row 7, and omits a row of its view.

const (
	// The cache holds maxCodedColumnCount attributes, and terms of at most termCacheSize bytes for each.
	maxCodedColumnCount, termCacheSize = 4, 16 << 20
	// A list element in over maxTermListShare of the lists is not cached, because a row has too many such terms for its codes.
	maxTermListShare = 0.5
	// A term is extended once it lacks maxRecentPositionCount positions.
	maxRecentPositionCount = 16384
	// An attribute's codes are discarded at maxCodeAge, which drops those of dead rows, or once maxRewrittenShare of the lists have lost them.
	maxCodeAge, maxRewrittenShare = 30 * time.Minute, 0.3
	// One search updates at most maxUpdatedTermCount terms, and starts none after it has listed maxListedRowCount rows.
	maxUpdatedTermCount, maxListedRowCount = 8, 1 << 17
	// Listing maxCachedRowCount rows delays a search by about 0.2 s. Testing rows is cheap for a term on over one in minCachedTermRatio of them.
	maxCachedRowCount, minCachedTermRatio = 4 << 20, 6
)

// termCodeCache belongs to a layerSet.
type termCodeCache struct {
	columns *lru.Cache[termquery.Column, *codedColumn]
	// updateMutex lets one search at a time change the cache. No search waits for it.
	updateMutex sync.Mutex
}

func newTermCodeCache() *termCodeCache {
	columns, _ := lru.New[termquery.Column, *codedColumn](maxCodedColumnCount) // It fails only for a size below 1.
	return &termCodeCache{columns: columns}
}

func (c *termCodeCache) getByteCount() (byteCount int64) {
	for _, column := range c.columns.Values() {
		byteCount += column.codes.GetByteCount() + column.termByteCount.Load()
	}
	return byteCount
}

// codedColumn is the cached terms of one attribute.
type codedColumn struct {
	codes        *postings.EntryCodes
	creationTime time.Time
	// terms maps a term to its *codedTerm.
	terms         sync.Map
	termByteCount atomic.Int64
	// codedTermCount needs updateMutex. Terms share codes once there are more than postings.CodeCount.
	codedTermCount int
}

// codedTerm is immutable.
type codedTerm struct {
	// lists has a bit for each list with a row. It is nil for a term that is not cached.
	lists []uint64
	code  uint8
	// marks is indexed by shard.
	marks []shardMark
}

// shardMark is the rows of slot up to position.
type shardMark struct {
	position uint64
	slot     postings.Slot
}

// codeSearch finds the cached rows of one selector.
type codeSearch struct {
	*Search
	terms                            *termindex.Collection
	applied                          []uint64
	updatedTermCount, listedRowCount int
}

// SelectCachedTerms returns entries that include those of matches, which is the lookup of selector at applied and covers every row.
// It returns nil unless the selector requires one of a few terms that are cached, or that it can add to the cache.
func (s *Search) SelectCachedTerms(terms *termindex.Collection, selector *termquery.Selector, matches *termindex.Matches, applied []uint64) *postings.Selection {
	return (&codeSearch{Search: s, terms: terms, applied: applied}).selectEntries(selector, matches)
}

func (s *codeSearch) selectEntries(selector *termquery.Selector, matches *termindex.Matches) *postings.Selection {
	if selector.Operation == termquery.OperationAnd {
		for _, operand := range selector.Operands {
			if selection := s.selectEntries(operand, matches); selection != nil {
				return selection
			}
		}
	}
	if !isTermSet(selector) {
		return nil
	}
	column := s.findColumn(selector.Column)
	if column == nil {
		return nil
	}
	var codes postings.CodeSet
	var lists, floors []uint64
	for bounds := range slices.Chunk(selector.Bounds, 2) {
		term := s.findTerm(column, &termquery.Selector{Column: selector.Column, Bounds: bounds})
		if term == nil || term.lists == nil {
			return nil
		} else if lists == nil {
			lists, floors = make([]uint64, len(term.lists)), slices.Clone(s.applied)
		}
		for shardIndex, mark := range term.marks[:len(floors)] {
			floors[shardIndex] = min(floors[shardIndex], mark.position)
		}
		for index, word := range term.lists {
			lists[index] |= word
		}
		codes.Add(term.code)
	}
	selection := s.searcher.StartSelection()
	selection.AddCodes(column.codes, codes, lists)
	matches.VisitRows(floors, func(rows []termindex.RowID) bool {
		s.AddRows(selection, rows)
		return true
	})
	if !column.codes.IsValid(s.layers.lists) {
		return nil
	}
	s.layers.collection.metrics.cachedTermSearches.Inc()
	return selection
}

// isTermSet reports whether selector is a lookup of at least one term, and at most postings.CodeCount, without a range.
func isTermSet(selector *termquery.Selector) bool {
	if selector.Operation != termquery.OperationLookup || len(selector.Bounds) == 0 || len(selector.Bounds) > 2*postings.CodeCount {
		return false
	}
	for bounds := range slices.Chunk(selector.Bounds, 2) {
		if term, end := bounds[0], bounds[1]; len(end) != len(term)+1 || end[len(term)] != 0 || end[:len(term)] != term {
			return false
		}
	}
	return true
}

// findColumn returns nil if the column has no valid codes, and cannot get them now.
func (s *codeSearch) findColumn(name termquery.Column) *codedColumn {
	cache, lists := s.layers.termCodes, s.layers.lists
	column, _ := cache.columns.Get(name)
	if column != nil && column.codes.IsValid(lists) && time.Since(column.creationTime) < maxCodeAge && column.codes.EstimateRewrittenShare(lists) < maxRewrittenShare {
		return column
	}
	// Without this condition, more attributes than the cache holds would replace each other in every search.
	_, oldest, _ := cache.columns.GetOldest()
	if column == nil && cache.columns.Len() == maxCodedColumnCount && oldest != nil && time.Since(oldest.creationTime) < maxCodeAge || !cache.updateMutex.TryLock() {
		return nil
	}
	defer cache.updateMutex.Unlock()
	codes := lists.NewEntryCodes()
	if codes == nil {
		return nil
	}
	column = &codedColumn{codes: codes, creationTime: time.Now()}
	cache.columns.Add(name, column)
	return column
}

// findTerm returns nil unless column has or gets the rows of selector, a lookup of one term, in a state that suits the search.
func (s *codeSearch) findTerm(column *codedColumn, selector *termquery.Selector) *codedTerm {
	stored, _ := column.terms.Load(selector.Bounds[0])
	term, _ := stored.(*codedTerm)
	var recentCount uint64
	if term != nil && term.lists != nil {
		for shardIndex, applied := range s.applied {
			switch mark := term.marks[shardIndex]; {
			case applied == 0:
			case mark.position > applied || mark.position > 0 && mark.slot != s.searcher.slots[shardIndex]:
				return nil
			default:
				recentCount += applied - mark.position
			}
		}
	}
	mayUpdate := s.updatedTermCount < maxUpdatedTermCount && s.listedRowCount < maxListedRowCount && (term != nil || column.termByteCount.Load() < termCacheSize)
	if term != nil && recentCount < maxRecentPositionCount || !mayUpdate || !s.layers.termCodes.updateMutex.TryLock() {
		if recentCount >= 2*maxListedRowCount {
			return nil
		}
		return term
	}
	defer s.layers.termCodes.updateMutex.Unlock()
	s.updatedTermCount++
	extended := s.extendTerm(column, term, selector)
	if extended == nil {
		return nil
	}
	if _, wasCached := column.terms.Swap(selector.Bounds[0], extended); !wasCached {
		const mapEntrySize = 128
		column.termByteCount.Add(int64(mapEntrySize + len(selector.Bounds[0]) + 8*len(extended.lists) + 16*len(extended.marks)))
	}
	return extended
}

// extendTerm returns previous, which may be nil, with the rows of the search's views. It returns nil if the term index cannot tell.
func (s *codeSearch) extendTerm(column *codedColumn, previous *codedTerm, selector *termquery.Selector) *codedTerm {
	matches := s.terms.Lookup(selector, s.applied)
	defer matches.Release()
	listCount := s.layers.codebook.ListCount()
	term := &codedTerm{lists: make([]uint64, (listCount+63)/64), marks: make([]shardMark, len(s.searcher.slots))}
	switch {
	case len(matches.GetUncoveredRanges()) > 0:
		return nil
	case previous != nil:
		term.code = previous.code
		copy(term.lists, previous.lists)
		copy(term.marks, previous.marks)
	case matches.GetMaxCount() > maxCachedRowCount || matches.EstimateCount() > s.liveRowCount/minCachedTermRatio:
		return &codedTerm{}
	default:
		term.code = uint8(1 + column.codedTermCount%postings.CodeCount)
	}
	floors := make([]uint64, len(s.applied))
	for shardIndex, applied := range s.applied {
		if floors[shardIndex] = term.marks[shardIndex].position; applied > 0 {
			term.marks[shardIndex] = shardMark{applied, s.searcher.slots[shardIndex]}
		}
	}
	matches.VisitRows(floors, func(rows []termindex.RowID) bool {
		column.codes.AddRows(s.searcher.Searcher, s.searcher.slots, rows, term.code, term.lists)
		if s.listedRowCount += len(rows); !selector.Column.IsSingleValued() && float64(countBits(term.lists)) > maxTermListShare*float64(listCount) {
			term = &codedTerm{}
		}
		return term.lists != nil
	})
	if matches.GetError() != nil {
		return nil
	}
	if previous == nil && term.lists != nil {
		column.codedTermCount++
	}
	return term
}

func countBits(words []uint64) (count int) {
	for _, word := range words {
		count += bits.OnesCount64(word)
	}
	return count
}
