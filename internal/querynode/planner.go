package querynode

import (
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
)

// These abbreviate the values of querypb.SearchMethod, which describes them.
const (
	methodScan             = querypb.SearchMethod_SEARCH_METHOD_SCAN
	methodScanDuringBuild  = querypb.SearchMethod_SEARCH_METHOD_SCAN_DURING_BUILD
	methodScanWithoutLists = querypb.SearchMethod_SEARCH_METHOD_SCAN_WITHOUT_LISTS
	methodLists            = querypb.SearchMethod_SEARCH_METHOD_LISTS
)

// lacksLists reports whether a replica with lists would have used them in place of method.
func lacksLists(method querypb.SearchMethod) bool {
	return method == methodScanDuringBuild || method == methodScanWithoutLists
}

// plannedAttempt is the next attempt to answer a search.
type plannedAttempt struct {
	method querypb.SearchMethod
	// appliesFilterFirst makes a scan evaluate the filter on every row, and read only the vectors of the matches.
	appliesFilterFirst bool
}

// searchPlanner makes every choice of a method for one search. The indexes only report their state, and an attempt only
// reports its outcome, so no index depends on another. An exact scan always ends the search, so it is the last resort.
type searchPlanner struct {
	indexes *collectionIndexSet
	query   *searchQuery
}

func (p searchPlanner) planFirstAttempt() plannedAttempt {
	switch {
	case p.query.isExact:
		return plannedAttempt{method: methodScan}
	case !p.indexes.vectors.IsServing():
		return p.planWithoutLists()
	}
	return plannedAttempt{method: methodLists}
}

// planNextAttempt takes the outcome of an attempt that has not ended the search.
func (p searchPlanner) planNextAttempt(outcome outcomeKind) plannedAttempt {
	switch {
	case outcome == outcomeIndexChanged:
		return p.planFirstAttempt()
	case outcome == outcomeIndexMissing:
		return p.planWithoutLists()
	default:
		p.indexes.vectors.RecordExactFallback()
		// An expensive filter costs more than a distance, so a scan evaluates it only on rows that would enter the top-k.
		return plannedAttempt{method: methodScan, appliesFilterFirst: outcome == outcomeFilterTooSelective && !p.query.filter.isExpensive()}
	}
}

func (p searchPlanner) planWithoutLists() plannedAttempt {
	switch p.indexes.vectors.GetMissingListsCause() {
	case liveindex.BuildIsRunning:
		return plannedAttempt{method: methodScanDuringBuild}
	case liveindex.BuildHasFailed:
		return plannedAttempt{method: methodScanWithoutLists}
	default:
		return plannedAttempt{method: methodScan}
	}
}
