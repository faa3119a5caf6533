package querynode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
)

// These abbreviate the values of querypb.SearchMethod, which describes them.
const (
	methodScan                   = querypb.SearchMethod_SEARCH_METHOD_SCAN
	methodScanDuringBuild        = querypb.SearchMethod_SEARCH_METHOD_SCAN_DURING_BUILD
	methodScanWithoutLists       = querypb.SearchMethod_SEARCH_METHOD_SCAN_WITHOUT_LISTS
	methodLists                  = querypb.SearchMethod_SEARCH_METHOD_LISTS
	methodListsWithoutSignatures = querypb.SearchMethod_SEARCH_METHOD_LISTS_WITHOUT_SIGNATURES
)

func usesLists(method querypb.SearchMethod) bool {
	return method == methodLists || method == methodListsWithoutSignatures
}

// lacksLists reports whether a replica with lists would have used them in place of method.
func lacksLists(method querypb.SearchMethod) bool {
	return method == methodScanDuringBuild || method == methodScanWithoutLists
}

// plannedAttempt is the next attempt to answer a search. The caller must pass it to runAttempt, which releases what it holds.
type plannedAttempt struct {
	method querypb.SearchMethod
	// lists belongs to the methods that use the lists.
	lists liveindex.SearchAttempt
	// appliesFilterFirst makes a scan evaluate the filter on every row, and read only the vectors of the matches.
	appliesFilterFirst bool
}

// searchPlanner makes every choice of a method for one search. The indexes only report their state, and an attempt only
// reports its outcome, so no index depends on another. An exact scan always ends the search, so it is the last resort.
type searchPlanner struct {
	indexes *collectionIndexSet
	query   *searchQuery
}

// planFirstAttempt may wait for an index to prepare the filter.
func (p searchPlanner) planFirstAttempt(ctx context.Context) plannedAttempt {
	switch {
	case p.query.isExact:
		return plannedAttempt{method: methodScan}
	case !p.indexes.vectors.IsServing():
		return p.planWithoutLists()
	}
	if lists := p.indexes.vectors.BeginAttempt(ctx, p.query.buildSignatureRequest()); lists.IsTrial() {
		return plannedAttempt{method: methodListsWithoutSignatures, lists: lists}
	}
	return plannedAttempt{method: methodLists}
}

// planNextAttempt takes the outcome of previous, which has not ended the search.
func (p searchPlanner) planNextAttempt(ctx context.Context, previous plannedAttempt, outcome outcomeKind) plannedAttempt {
	switch {
	case outcome == outcomeIndexChanged:
		return p.planFirstAttempt(ctx)
	case outcome == outcomeIndexMissing:
		return p.planWithoutLists()
	case previous.method == methodListsWithoutSignatures:
		previous.lists.WaitForSignatures(ctx)
		return plannedAttempt{method: methodLists}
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
