package liveindex

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// A category has too many rows to list them for each search, but they lie in few lists. So the lists of each frequent term are
// cached, and a search skips all others (journal/filter-planner.md).
//
// Invariant: a search selects the list of every row that it may return. An entry covers the rows up to its marks, and the search
// adds the later ones itself. It uses no entry with a mark beyond its own view, because that may lack a row which is still live there:
//
//  1. Search A loads a view in which row 7 has the term, and is then preempted.
//  2. Row 7 is deleted, and the term index drops it. Search B records the term's lists without that of row 7.
//  3. A skips that list, and omits a row of its view.

const (
	termListCacheSize, maxCachedTermCount = 32 << 20, 4096
	// maxLeafTermCount bounds the bitmaps that one test of a filter combines.
	maxLeafTermCount = 256
	// A term in over maxTermListShare of the lists is recorded as being in all, which stops the listing of its rows early.
	maxTermListShare = 0.5
	// An entry is extended once it lacks maxRecentPositionCount positions, and replaced at maxTermListAge, which drops the lists of dead rows.
	maxRecentPositionCount = 16384
	maxTermListAge         = 10 * time.Minute
	// One search updates at most maxUpdatedTermCount entries, and starts none after it has listed maxListedRowCount rows.
	maxUpdatedTermCount, maxListedRowCount = 8, 1 << 18
)

type termKey struct {
	column termquery.Column
	term   string
}

// termLists is immutable.
type termLists struct {
	// bitmap is nil for a term in most lists.
	bitmap []uint64
	// marks is indexed by shard.
	marks            []shardMark
	placementVersion uint64
	buildTime        time.Time
}

// shardMark is the rows of slot up to position.
type shardMark struct {
	position uint64
	slot     postings.Slot
}

// termListCache belongs to a layerSet.
type termListCache struct {
	entries *lru.Cache[termKey, *termLists]
	// updateMutex lets one search at a time update entries. No search waits for it.
	updateMutex sync.Mutex
}

func newTermListCache(listCount, shardCount int) *termListCache {
	// lru.New fails only for a size below 1.
	entries, _ := lru.New[termKey, *termLists](min(1+termListCacheSize/(1+listCount/8+16*shardCount), maxCachedTermCount))
	return &termListCache{entries: entries}
}

// termListSearch finds the lists of one selector.
type termListSearch struct {
	*Search
	terms            *termindex.Collection
	applied          []uint64
	placementVersion uint64
	now              time.Time
	// floors is indexed by shard. The bitmaps so far cover the positions up to it.
	floors                           []uint64
	updatedTermCount, listedRowCount int
}

// SelectTermLists returns the lists that may hold a row of matches, which is the lookup of selector at applied and covers every row.
// It returns nil unless the selector requires one of a few terms whose lists are known.
func (s *Search) SelectTermLists(terms *termindex.Collection, selector *termquery.Selector, matches *termindex.Matches, applied []uint64) *postings.Selection {
	search := termListSearch{Search: s, terms: terms, applied: applied, placementVersion: s.layers.lists.GetPlacementVersion(), now: time.Now(), floors: slices.Clone(applied)}
	if search.placementVersion == 0 {
		return nil
	}
	bitmap := search.findLists(selector)
	if bitmap == nil {
		return nil
	}
	selection := s.searcher.StartSelection()
	selection.AddLists(bitmap)
	matches.VisitRows(search.floors, func(rows []termindex.RowID) bool {
		s.AddRows(selection, rows)
		return true
	})
	if s.layers.lists.GetPlacementVersion() != search.placementVersion {
		return nil
	}
	return selection
}

// findLists returns nil for all lists.
func (s *termListSearch) findLists(selector *termquery.Selector) (bitmap []uint64) {
	switch selector.Operation {
	case termquery.OperationLookup:
		return s.findLeafLists(selector)
	case termquery.OperationAnd:
		for _, operand := range selector.Operands {
			if lists := s.findLists(operand); bitmap == nil {
				bitmap = lists
			} else {
				for index, word := range lists {
					bitmap[index] &= word
				}
			}
		}
	case termquery.OperationOr:
		for _, operand := range selector.Operands {
			lists := s.findLists(operand)
			if lists == nil {
				return nil
			}
			bitmap = addLists(bitmap, lists)
		}
	}
	return bitmap
}

// addLists allocates bitmap if it is nil.
func addLists(bitmap, added []uint64) []uint64 {
	if bitmap == nil {
		return slices.Clone(added)
	}
	for index, word := range added {
		bitmap[index] |= word
	}
	return bitmap
}

func (s *termListSearch) findLeafLists(leaf *termquery.Selector) (bitmap []uint64) {
	if len(leaf.Bounds) > 2*maxLeafTermCount {
		return nil
	}
	for bounds := range slices.Chunk(leaf.Bounds, 2) {
		if term := bounds[0]; len(bounds[1]) != len(term)+1 || bounds[1][len(term)] != 0 || bounds[1][:len(term)] != term {
			return nil
		}
	}
	for bounds := range slices.Chunk(leaf.Bounds, 2) {
		entry := s.findTermLists(leaf.Column, bounds)
		if entry == nil || entry.bitmap == nil {
			return nil
		}
		for shardIndex, mark := range entry.marks[:len(s.floors)] {
			s.floors[shardIndex] = min(s.floors[shardIndex], mark.position)
		}
		bitmap = addLists(bitmap, entry.bitmap)
	}
	return bitmap
}

// findTermLists returns nil unless the cache has or gets an entry that suits the search. bounds enclose one term.
func (s *termListSearch) findTermLists(column termquery.Column, bounds []string) *termLists {
	cache, key := s.layers.termLists, termKey{column, bounds[0]}
	entry, _ := cache.entries.Get(key)
	if entry != nil && entry.placementVersion != s.placementVersion {
		entry = nil
	}
	var recentCount uint64
	for shardIndex := 0; entry != nil && entry.bitmap != nil && shardIndex < len(s.applied); shardIndex++ {
		switch mark, applied := entry.marks[shardIndex], s.applied[shardIndex]; {
		case applied == 0:
		case mark.position > 0 && mark.slot != s.searcher.slots[shardIndex]:
			entry = nil
		case mark.position > applied:
			return nil
		default:
			recentCount += applied - mark.position
		}
	}
	isCurrent := entry != nil && s.now.Sub(entry.buildTime) < maxTermListAge
	if isCurrent && recentCount < maxRecentPositionCount || s.updatedTermCount == maxUpdatedTermCount || s.listedRowCount >= maxListedRowCount || !cache.updateMutex.TryLock() {
		if recentCount >= maxListedRowCount {
			return nil
		}
		return entry
	}
	defer cache.updateMutex.Unlock()
	if !isCurrent {
		entry = &termLists{
			bitmap: make([]uint64, (s.layers.codebook.ListCount()+63)/64), marks: make([]shardMark, s.layers.collection.schema.ShardCount),
			placementVersion: s.placementVersion, buildTime: s.now,
		}
	}
	if entry = s.extendTermLists(*entry, &termquery.Selector{Column: column, Bounds: bounds}); entry != nil {
		cache.entries.Add(key, entry)
	}
	return entry
}

// extendTermLists returns entry with the rows of the search's views, or nil if the indexes cannot tell.
func (s *termListSearch) extendTermLists(entry termLists, term *termquery.Selector) *termLists {
	s.updatedTermCount++
	matches := s.terms.Lookup(term, s.applied)
	defer matches.Release()
	if len(matches.GetUncoveredRanges()) > 0 {
		return nil
	}
	entry.bitmap, entry.marks = slices.Clone(entry.bitmap), slices.Clone(entry.marks)
	floors := make([]uint64, len(s.applied))
	for shardIndex, applied := range s.applied {
		if floors[shardIndex] = entry.marks[shardIndex].position; applied > 0 {
			entry.marks[shardIndex] = shardMark{applied, s.searcher.slots[shardIndex]}
		}
	}
	matches.VisitRows(floors, func(rows []termindex.RowID) bool {
		selection := s.searcher.StartSelection()
		s.AddRows(selection, rows)
		lists, _ := selection.GetLists()
		for _, list := range lists {
			entry.bitmap[list/64] |= 1 << (list % 64)
		}
		listCount := 0
		for _, word := range entry.bitmap {
			listCount += bits.OnesCount64(word)
		}
		if s.listedRowCount += len(rows); float64(listCount) > maxTermListShare*float64(s.layers.codebook.ListCount()) {
			entry.bitmap, entry.marks = nil, nil
		}
		return entry.bitmap != nil
	})
	if matches.GetError() != nil || s.layers.lists.GetPlacementVersion() != s.placementVersion {
		return nil
	}
	return &entry
}
