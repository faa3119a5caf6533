package querynode

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// listFilter applies the filter of one search of the lists. The expression decides about each row, and the term index excludes
// rows beforehand in one of three ways: it tests the rows that the search meets, it also selects the entries with the codes of the filter's
// terms or range, or it lists all matches and selects their entries.
type listFilter struct {
	limitedFilter
	lookup *termLookup
	search *liveindex.Search
	// passedCount of the testCount rows that the running search has tested are in the mask.
	testCount, passedCount int64
	// workLimit is the result of getWorkLimit, or 0 if listing the matches would not make the search cheaper.
	workLimit time.Duration
	// mayRequestCodes is set while the search has no selection, until it has asked for codes.
	mayRequestCodes bool
	// needsRestart is set once the running search should start again: with the listed matches if prefersListing is set, or else with selection.
	needsRestart, prefersListing bool
	selection                    *postings.Selection
	// mask is nil without a selector, and until it is needed.
	mask *termindex.Mask
	// evaluatesOnlyHits is set while the index stands in for the expression on the other rows.
	evaluatesOnlyHits bool
	// listedRows holds the matches if they are few enough to be scored one by one. It belongs to rowIDPool.
	listedRows *[]termindex.RowID
}

var rowIDPool = sync.Pool{New: func() any { return new([]termindex.RowID) }}

func (f *listFilter) release() {
	if f.listedRows != nil {
		rowIDPool.Put(f.listedRows)
	}
}

// prepare chooses how rows are excluded. It sets listedRows if the search should score those instead.
func (f *listFilter) prepare(scoredCountLimit int) {
	if lookup := f.lookup; lookup.matches != nil && lookup.uncoveredRowCount == 0 {
		switch {
		case lookup.prefersCodes(scoredCountLimit) && f.selectCodes(false):
		case lookup.prefersListing():
			f.listMatches(scoredCountLimit, lookup.getMaxLocatedCount())
		default:
			f.workLimit, f.mayRequestCodes = lookup.getWorkLimit(), true
		}
	}
	// With fewer live matches the search must be exact, which the lists ensure only for a query with Accept.
	f.evaluatesOnlyHits = f.listedRows == nil && f.lookup.uncoveredRowCount == 0 && f.lookup.decidesFilter(f.rowFilter) && f.lookup.selectsLiveRows(postings.MinMatchCount)
}

// selectCodes sets selection to the entries of the most selective operand that has codes, and asks for the codes of the more selective ones.
// isDistant is set once the search is known to be far from its matches.
func (f *listFilter) selectCodes(isDistant bool) (isSelected bool) {
	operands := f.lookup.listCodableOperands()
	for index := 0; isDistant && index < len(operands); index++ {
		f.search.RecordDistantMatches(operands[index].Column)
	}
	for _, operand := range operands {
		if !isDistant && f.lookup.matches.EstimateShare(operand) > maxSelectiveShare && !f.search.DependsOnVectors(operand.Column) {
			continue
		}
		if f.selection = f.search.SelectCodes(operand); f.selection != nil {
			if f.workLimit = f.lookup.getWorkLimit(); f.lookup.fillsItsBuckets() {
				f.workLimit = 0
			}
			return true
		}
		f.search.RequestCodes(operand.Column)
	}
	return false
}

// acceptHits reports whether all hits pass the expression.
func (f *listFilter) acceptHits(ctx context.Context, hits []replica.Hit) bool {
	// Corruption is reported, and ends the attempt.
	return new(replica.RowVerifier).VerifyHits(hits) != nil ||
		!slices.ContainsFunc(hits, func(hit replica.Hit) bool { return !f.matchFields(ctx, hit.GetKey(), hit.GetAttributes()) })
}

// listMatches sets listedRows if there are at most scoredCountLimit matches, and otherwise selection if the lists can locate them
// and they are at most locatedCountLimit.
func (f *listFilter) listMatches(scoredCountLimit int, locatedCountLimit int64) {
	buffer := rowIDPool.Get().(*[]termindex.RowID)
	*buffer, f.selection, f.workLimit, f.prefersListing, f.mayRequestCodes = (*buffer)[:0], nil, 0, false, false
	hasFewRows := true
	visit := func(rows []termindex.RowID) bool {
		if locatedCountLimit -= int64(len(rows)); locatedCountLimit < 0 && !hasFewRows {
			f.selection, f.workLimit = nil, f.lookup.getWorkLimit()+time.Duration(f.lookup.matches.GetMaxCount())*matchLocationTime
			return false
		} else if hasFewRows && len(*buffer)+len(rows) <= scoredCountLimit {
			*buffer = append(*buffer, rows...)
			return true
		} else if hasFewRows {
			if hasFewRows, f.selection = false, f.search.StartSelection(); f.selection == nil {
				return false
			}
			f.search.AddRows(f.selection, *buffer)
		}
		f.search.AddRows(f.selection, rows)
		return true
	}
	if f.lookup.matches.GetMaxCount() <= int64(scoredCountLimit) {
		f.lookup.matches.VisitRows(visit)
	} else {
		f.mask = f.lookup.matches.BuildMask(visit)
	}
	if hasFewRows {
		f.listedRows = buffer
	} else {
		rowIDPool.Put(buffer)
	}
}

// checkWork sets needsRestart once the search has cost as much as a selection. A query far from its matches scans many lists and tests many rows.
func (f *listFilter) checkWork() {
	switch {
	case f.needsRestart:
	case f.mayRequestCodes && f.lookup.isFarFromMatches(f.testCount, f.passedCount):
		f.mayRequestCodes, f.needsRestart = false, f.selectCodes(true)
	case f.workLimit > 0 && f.exceedsWorkLimit():
		f.needsRestart, f.prefersListing = true, true
	}
}

func (f *listFilter) exceedsWorkLimit() bool {
	work := time.Duration(f.testCount)*rowTestTime + time.Duration(f.search.GetScannedEntryCount())*entryScanTime
	return work > f.workLimit || work > f.workLimit/farWorkDivisor && f.selection == nil && f.lookup.isFarFromMatches(f.testCount, f.passedCount)
}

// restrictQuery returns query with the filter. It calls stop once the search exceeds a limit of the filter.
func (f *listFilter) restrictQuery(ctx context.Context, query postings.Query, stop func()) postings.Query {
	yield := query.Yield
	f.needsRestart, f.testCount, f.passedCount = false, 0, 0
	query.Selection, query.Yield = f.selection, func() {
		if f.checkWork(); f.needsRestart {
			stop()
		}
		yield()
	}
	query.Accept = func(row replica.StoredRow) bool {
		if yield(); f.isOverLimit() {
			stop()
		}
		return f.acceptFields(ctx, row.GetKey(), row.GetAttributes())
	}
	if query.HasManyMatches = f.evaluatesOnlyHits; f.evaluatesOnlyHits {
		query.Accept = nil
	}
	if f.mask == nil {
		f.mask = f.lookup.newListMask(f.selection != nil)
	}
	if mask := f.mask; mask != nil {
		query.TestRows = func(rows []termindex.RowID) uint64 {
			passed := mask.TestRows(rows)
			f.testCount, f.passedCount = f.testCount+int64(len(rows)), f.passedCount+int64(bits.OnesCount64(passed))
			return passed
		}
	}
	return query
}

// newListMask returns nil without a selector.
func (l *termLookup) newListMask(hasSelection bool) *termindex.Mask {
	if l.matches == nil {
		return nil
	}
	if hasSelection {
		return l.matches.NewMask(min(int(l.estimateTestCount()), selectedTestCount))
	}
	return l.matches.NewMask(int(l.estimateTestCount()))
}
