package liveindex

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// A category has too many rows to list them for each search, and a query far from it would test many others. So searches cache
// the rows of such a term by list: a bitmap of its lists, and its code in postings.EntryCodes (journal/filter-planner.md).
// For ranges, the cache divides an attribute at its quantiles, and treats each of those buckets as one term.
//
// Invariant: a search selects the entry of every row that it may return. The cache covers an attribute's rows up to its marks. One search
// at a time raises those by reading the newest rows, and each search lists the few matches beyond them. The cache may lack rows that were dead
// when it passed them, so it serves no view that is older than a minPosition:
//
//  1. Search A loads a view in which row 7 has the term, and is then preempted.
//  2. Row 7 is deleted, and the term index drops it. Search B caches the term without that row.
//  3. A skips the entry of row 7, and omits a row of its view.

const (
	// The cache holds maxCodedColumnCount attributes, and terms of at most termCacheSize bytes for each.
	maxCodedColumnCount, termCacheSize = 4, 16 << 20
	// An attribute gets terms from its minUpdateCount-th update on, so that a rare filter does not fill a cache which it never uses.
	minUpdateCount = 4
	// The marks are raised once they lag by minCatchUpCount positions. Beyond maxCatchUpCount, which take about 20 ms, the codes are discarded.
	minCatchUpCount, maxCatchUpCount = 512, 1 << 16
	// An attribute's codes are discarded at maxCodeAge, which drops those of dead rows, or once maxRewrittenShare of the lists have lost them.
	maxCodeAge, maxRewrittenShare = 30 * time.Minute, 0.3
	// One search adds at most maxAddedTermCount terms, and starts none after it has listed maxListedRowCount rows.
	maxAddedTermCount, maxListedRowCount = 8, 1 << 17
	// Up to maxListerCount searches list terms at once. The others are several times costlier until the cache is complete, as after an extension.
	maxListerCount = 4
	// Listing maxCachedRowCount rows delays a search by about 0.2 s. Testing rows is cheap for a term on over one in minCachedTermRatio of them.
	maxCachedRowCount, minCachedTermRatio = 4 << 20, 6
)

// termCodeCache belongs to a layerSet.
type termCodeCache struct {
	columns *lru.Cache[codedColumnKey, *codedColumn]
	// updateMutex lets one search at a time change the cache. No search waits for it.
	updateMutex sync.Mutex
	// listerCount counts the searches that have pending terms. It rises only under updateMutex.
	listerCount atomic.Int32
}

func newTermCodeCache() *termCodeCache {
	columns, _ := lru.New[codedColumnKey, *codedColumn](maxCodedColumnCount) // It fails only for a size below 1.
	return &termCodeCache{columns: columns}
}

func (c *termCodeCache) getByteCount() (byteCount int64) {
	for _, column := range c.columns.Values() {
		byteCount += column.codes.GetByteCount() + column.termByteCount
	}
	return byteCount
}

type codedColumnKey struct {
	termquery.Column
	hasBuckets bool
}

// codedColumn is the cached terms of one attribute. It is immutable, apart from the contents of codes and of the terms' lists.
type codedColumn struct {
	key codedColumnKey
	// bucketBounds ascend from the first term to beyond the last, if key.hasBuckets is set. terms is then keyed by the start of each bucket.
	bucketBounds []string
	codes        *postings.EntryCodes
	creationTime time.Time
	// marks is indexed by shard.
	marks         []shardMark
	terms         map[string]*codedTerm
	termByteCount int64
	// Terms share codes once codedTermCount exceeds postings.CodeCount.
	codedTermCount int
	updateCount    int
}

// listBounds returns the start and the end of each term or bucket that overlaps the bounds of selector.
func (c *codedColumn) listBounds(selector *termquery.Selector) (bounds []string) {
	if !c.key.hasBuckets {
		return selector.Bounds
	}
	index := 0
	for selected := range slices.Chunk(selector.Bounds, 2) {
		for index = max(index, c.findBucket(selected[0])); index+1 < len(c.bucketBounds) && c.bucketBounds[index] < selected[1]; index++ {
			bounds = append(bounds, c.bucketBounds[index], c.bucketBounds[index+1])
		}
	}
	return bounds
}

func (c *codedColumn) findBucket(term string) int {
	index, isStart := slices.BinarySearch(c.bucketBounds, term)
	if isStart {
		return index
	}
	return index - 1
}

// findTerm returns nil unless the column has the term of a row, or its bucket.
func (c *codedColumn) findTerm(term []byte) *codedTerm {
	if c.key.hasBuckets {
		return c.terms[c.bucketBounds[c.findBucket(string(term))]]
	}
	return c.terms[string(term)]
}

// shardMark is the rows of slot up to position, for views from minPosition on. It is zero for a shard that no term covers.
type shardMark struct {
	position, minPosition uint64
	slot                  postings.Slot
}

type codedTerm struct {
	// Lists is nil for a term that is not cached.
	postings.CodedTerm
	// minPositions is indexed by shard, and replaces shardMark.minPosition if that is lower. It is notCovered for a shard whose rows the term lacks.
	minPositions []uint64
	// A term enters the column before its rows up to the marks are listed, so that it gets the later rows from whichever search raises the marks.
	// It serves no search while isPending is set. If the listing fails, hasFailed is set too, and a later search replaces the term.
	isPending, hasFailed atomic.Bool
}

// pendingTerm is a term whose rows above floors are still to be added to codes.
type pendingTerm struct {
	*codedTerm
	codes   *postings.EntryCodes
	matches *termindex.Matches
	floors  []uint64
}

const notCovered = math.MaxUint64

// codeSearch finds the cached rows of one selector.
type codeSearch struct {
	*Search
	terms                          *termindex.Collection
	applied                        []uint64
	usesBuckets                    bool
	addedTermCount, listedRowCount int
	pendingTerms                   []pendingTerm
}

// SelectCachedTerms returns entries that include those of matches, which is the lookup of selector at applied and covers every row.
// It returns nil unless the selector requires one of a few terms that are cached, or that it can add to the cache.
func (s *Search) SelectCachedTerms(terms *termindex.Collection, selector *termquery.Selector, matches *termindex.Matches, applied []uint64) *postings.Selection {
	return (&codeSearch{Search: s, terms: terms, applied: applied}).selectEntries(selector, matches)
}

// SelectCachedRange is SelectCachedTerms for a selector that requires a range, or many terms. The result includes all rows of the buckets
// that those overlap. No result of StartSelection may be in use.
func (s *Search) SelectCachedRange(terms *termindex.Collection, selector *termquery.Selector, matches *termindex.Matches, applied []uint64) *postings.Selection {
	return (&codeSearch{Search: s, terms: terms, applied: applied, usesBuckets: true}).selectEntries(selector, matches)
}

func (s *codeSearch) selectEntries(selector *termquery.Selector, matches *termindex.Matches) *postings.Selection {
	if selector.Operation == termquery.OperationAnd {
		for _, operand := range selector.Operands {
			if selection := s.selectEntries(operand, matches); selection != nil {
				return selection
			}
		}
	}
	// A list has too many terms for the codes of an entry.
	if selector.Operation != termquery.OperationLookup || !selector.Column.IsSingleValued() || len(selector.Bounds) == 0 || isTermSet(selector) == s.usesBuckets {
		return nil
	}
	column := s.findColumn(selector)
	if column == nil {
		return nil
	}
	var codes postings.CodeSet
	lists, floors := make([]uint64, (s.layers.codebook.ListCount()+63)/64), make([]uint64, len(s.applied))
	for bounds := range slices.Chunk(column.listBounds(selector), 2) {
		term := column.terms[bounds[0]]
		for index := range term.Lists {
			lists[index] |= term.Lists[index].Load()
		}
		codes.Add(term.Code)
	}
	for shardIndex := range floors {
		floors[shardIndex] = column.marks[shardIndex].position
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

// isTermSet reports whether selector, a lookup, has at most postings.CodeCount terms and no range.
func isTermSet(selector *termquery.Selector) bool {
	if len(selector.Bounds) > 2*postings.CodeCount {
		return false
	}
	for bounds := range slices.Chunk(selector.Bounds, 2) {
		if term, end := bounds[0], bounds[1]; len(end) != len(term)+1 || end[len(term)] != 0 || end[:len(term)] != term {
			return false
		}
	}
	return true
}

// findColumn returns nil unless the cache has or gets all terms of selector, in a state that suits the search.
func (s *codeSearch) findColumn(selector *termquery.Selector) *codedColumn {
	cache := s.layers.termCodes
	column, lag := s.loadColumn(codedColumnKey{selector.Column, s.usesBuckets})
	isUsable, isComplete := s.checkTerms(column, selector)
	if (isUsable && lag >= minCatchUpCount || !isComplete) && cache.updateMutex.TryLock() {
		column = s.updateAndListTerms(selector)
		isUsable, _ = s.checkTerms(column, selector)
	}
	if !isUsable {
		return nil
	}
	return column
}

// loadColumn returns nil unless the column has valid codes. lag counts the positions of the search's views beyond its marks.
func (s *codeSearch) loadColumn(key codedColumnKey) (_ *codedColumn, lag uint64) {
	lists := s.layers.lists
	column, _ := s.layers.termCodes.columns.Get(key)
	if column == nil || !column.codes.IsValid(lists) || time.Since(column.creationTime) > maxCodeAge || column.codes.EstimateRewrittenShare(lists) > maxRewrittenShare {
		return nil, 0
	}
	for shardIndex, applied := range s.applied {
		if mark := column.marks[shardIndex]; applied > 0 && mark.position > 0 {
			if lag += applied - min(mark.position, applied); mark.slot != s.searcher.slots[shardIndex] || lag > maxCatchUpCount {
				return nil, 0
			}
		}
	}
	return column, lag
}

// checkTerms takes a result of loadColumn. isComplete is false if an update could make the column usable for selector.
func (s *codeSearch) checkTerms(column *codedColumn, selector *termquery.Selector) (isUsable, isComplete bool) {
	if column == nil {
		return false, false
	}
	isUsable, isComplete = true, true
	for bounds := range slices.Chunk(column.listBounds(selector), 2) {
		switch term := column.terms[bounds[0]]; {
		case term != nil && term.isPending.Load():
			isUsable, isComplete = false, isComplete && !term.hasFailed.Load()
		case term == nil:
			isUsable, isComplete = false, column.termByteCount >= termCacheSize
		case term.Lists == nil:
			return false, true
		default:
			for shardIndex, applied := range s.applied {
				if minPosition := term.minPositions[shardIndex]; applied < minPosition && applied > 0 {
					isUsable, isComplete = false, isComplete && minPosition != notCovered
				}
			}
		}
	}
	for shardIndex, applied := range s.applied {
		isUsable = isUsable && (applied == 0 || applied >= column.marks[shardIndex].minPosition)
	}
	return isUsable, isComplete
}

// updateAndListTerms is updateColumn, after which it unlocks updateMutex and lists the rows of the terms that it has added.
func (s *codeSearch) updateAndListTerms(selector *termquery.Selector) *codedColumn {
	cache := s.layers.termCodes
	// An unreadable page of a row ends the search with a panic.
	defer func() {
		for _, term := range s.pendingTerms {
			term.hasFailed.Store(term.isPending.Load())
			term.matches.Release()
		}
		cache.listerCount.Add(-int32(min(len(s.pendingTerms), 1)))
		s.pendingTerms = nil
	}()
	column := func() *codedColumn {
		defer cache.updateMutex.Unlock()
		return s.updateColumn(selector)
	}()
	for _, term := range s.pendingTerms {
		term.matches.VisitRows(term.floors, func(rows []termindex.RowID) bool {
			term.codes.AddRows(s.layers.lists, s.searcher.slots, rows, func(int) *postings.CodedTerm { return &term.CodedTerm })
			return true
		})
		term.isPending.Store(term.matches.GetError() != nil)
	}
	return column
}

// updateColumn raises the marks to the search's views, and adds some of the missing terms of selector. It needs updateMutex.
func (s *codeSearch) updateColumn(selector *termquery.Selector) *codedColumn {
	cache, key := s.layers.termCodes, codedColumnKey{selector.Column, s.usesBuckets}
	previous, _ := s.loadColumn(key)
	if previous == nil {
		// Without this condition, more attributes than the cache holds would replace each other in every search.
		if _, oldest, _ := cache.columns.GetOldest(); cache.columns.Len() == maxCodedColumnCount && !cache.columns.Contains(key) && time.Since(oldest.creationTime) < maxCodeAge {
			return nil
		}
		previous = &codedColumn{key: key, codes: s.layers.lists.NewEntryCodes(), creationTime: time.Now(), marks: make([]shardMark, len(s.searcher.slots))}
		if previous.codes == nil {
			return nil
		} else if key.hasBuckets {
			// Every term starts with a tag below 0xff.
			previous.bucketBounds = slices.Concat([]string{""}, s.terms.FindQuantiles(key.Column, postings.CodeCount), []string{"\xff"})
		}
	}
	column := new(*previous)
	if column.updateCount++; !s.raiseMarks(column) {
		return nil
	}
	for bounds := range slices.Chunk(column.listBounds(selector), 2) {
		if column.updateCount < minUpdateCount || s.addedTermCount == maxAddedTermCount || s.listedRowCount >= maxListedRowCount ||
			len(s.pendingTerms) == 0 && cache.listerCount.Load() >= maxListerCount {
			break
		}
		single := &termquery.Selector{Column: selector.Column, Bounds: bounds}
		if _, isComplete := s.checkTerms(column, single); !isComplete {
			s.addTerm(column, single)
		}
	}
	cache.columns.Add(key, column)
	return column
}

// raiseMarks adds the rows of the search's views beyond the marks to their terms. It fails if a row is corrupt.
func (s *codeSearch) raiseMarks(column *codedColumn) (isIntact bool) {
	column.marks = slices.Clone(column.marks)
	var rowIDs []termindex.RowID
	var rows []replica.StoredRow
	for shardIndex, applied := range s.applied {
		mark, slot := &column.marks[shardIndex], s.searcher.slots[shardIndex]
		if applied <= mark.position {
			continue
		}
		view := s.searcher.views[slot].View
		for position := mark.position + 1; column.codedTermCount > 0 && mark.position > 0 && position <= applied; position++ {
			if row, isStored := view.FindStoredRow(position); isStored {
				rowIDs, rows = append(rowIDs, termindex.NewRowID(uint32(shardIndex), position)), append(rows, row)
			} else {
				// Only a write up to the checkpoint can have made a compaction drop the row.
				mark.minPosition = max(mark.minPosition, view.Manifest().Checkpoint)
			}
		}
		if mark.position, mark.slot = applied, slot; view.GetCorruption() != nil {
			return false
		}
	}
	return s.addNewRows(column, rowIDs, rows)
}

// addNewRows adds those of rows that have a cached term. rowIDs[i] is the ID of rows[i], and is overwritten.
func (s *codeSearch) addNewRows(column *codedColumn, rowIDs []termindex.RowID, rows []replica.StoredRow) (isIntact bool) {
	extractor, rowTerms := termquery.NewExtractor(column.key.Column), make([]*postings.CodedTerm, 0, len(rows))
	for index, row := range rows {
		if index%replica.PrefetchRowCount == 0 && new(replica.RowVerifier).VerifyRowFields(rows[index:min(index+replica.PrefetchRowCount, len(rows))]) != nil {
			return false
		}
		// A row has one term.
		terms, ends := extractor.ExtractTerms(row.GetKey(), row.GetAttributes())
		if term := column.findTerm(terms[ends[0]:ends[1]]); term != nil && term.Lists != nil {
			rowIDs[len(rowTerms)], rowTerms = rowIDs[index], append(rowTerms, &term.CodedTerm)
		}
	}
	column.codes.AddRows(s.layers.lists, s.searcher.slots, rowIDs[:len(rowTerms)], func(index int) *postings.CodedTerm { return rowTerms[index] })
	return true
}

// addTerm adds the term or bucket of selector, with a pending listing of the shards whose marks are at the search's views.
func (s *codeSearch) addTerm(column *codedColumn, selector *termquery.Selector) {
	s.addedTermCount++
	matches := s.terms.Lookup(selector, s.applied)
	if len(matches.GetUncoveredRanges()) > 0 || matches.GetError() != nil {
		matches.Release()
		return
	}
	listCount, previous := s.layers.codebook.ListCount(), column.terms[selector.Bounds[0]]
	term := &codedTerm{}
	switch {
	case previous != nil:
		term.CodedTerm = previous.CodedTerm
	case matches.GetMaxCount() <= maxCachedRowCount && matches.EstimateCount() <= s.liveRowCount/minCachedTermRatio:
		term.CodedTerm = postings.CodedTerm{Code: uint8(postings.FirstCode + column.codedTermCount%postings.CodeCount), Lists: make([]atomic.Uint64, (listCount+63)/64)}
	}
	if term.Lists == nil {
		matches.Release()
	} else {
		if term.minPositions = slices.Repeat([]uint64{notCovered}, len(column.marks)); previous != nil && !previous.isPending.Load() {
			copy(term.minPositions, previous.minPositions)
		}
		floors := slices.Clone(s.applied)
		for shardIndex, applied := range s.applied {
			if term.minPositions[shardIndex] == notCovered && applied > 0 && applied == column.marks[shardIndex].position {
				floors[shardIndex], term.minPositions[shardIndex] = 0, applied
				s.listedRowCount += int(matches.EstimateCount())/s.shardCount + 1
			}
		}
		if term.isPending.Store(true); len(s.pendingTerms) == 0 {
			s.layers.termCodes.listerCount.Add(1)
		}
		s.pendingTerms = append(s.pendingTerms, pendingTerm{term, column.codes, matches, floors})
	}
	if previous == nil {
		const mapEntrySize = 128
		column.termByteCount += int64(mapEntrySize + len(selector.Bounds[0]) + 8*(len(term.Lists)+len(term.minPositions)))
		column.codedTermCount += min(len(term.Lists), 1)
	}
	terms := map[string]*codedTerm{}
	maps.Copy(terms, column.terms)
	terms[selector.Bounds[0]], column.terms = term, terms
}
