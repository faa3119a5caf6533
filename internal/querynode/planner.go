package querynode

import (
	"cmp"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
)

// These abbreviate the values of querypb.SearchMethod, which describes them.
const (
	methodScan             = querypb.SearchMethod_SEARCH_METHOD_SCAN
	methodScanDuringBuild  = querypb.SearchMethod_SEARCH_METHOD_SCAN_DURING_BUILD
	methodScanWithoutLists = querypb.SearchMethod_SEARCH_METHOD_SCAN_WITHOUT_LISTS
	methodLists            = querypb.SearchMethod_SEARCH_METHOD_LISTS
	methodMatches          = querypb.SearchMethod_SEARCH_METHOD_MATCHES
	methodFullPass         = querypb.SearchMethod_SEARCH_METHOD_FULL_PASS
)

// The thresholds come from journal/filter-planner.md.
const (
	// Scoring a scattered row costs as much as scanning scanCostRatio rows, and a scan has the fixed cost of scanSetupRowCount scattered ones.
	scanCostRatio, scanSetupRowCount = 32, 256
	// Evaluating a filter on a scattered row and verifying that costs as much as a full pass over rejectionCostRatio rows.
	rejectionCostRatio = 50
	// A search may reject rejectionsPerHit rows for each hit, plus minFullPassRowCount, or maxRejectionCountDuringBuild.
	rejectionsPerHit, maxRejectionCountDuringBuild = 16, 4096
	// Beyond about maxScoredCount matches, the lists are cheaper than the vectors, of which they read about maxScoredCountOnDisk.
	maxScoredCount, maxScoredCountOnDisk = 2048, 128
	// A search of the lists tests about as many rows as hold testsPerMatch matches. Up to minListedCount matches are always listed.
	testsPerMatch, minListedCount = 600, 16384
)

// getMaxScoredCount returns the most matches that a search scores one by one although it may use the lists.
func getMaxScoredCount(topK int, readsVectorsFromDisk bool) int {
	if readsVectorsFromDisk {
		return maxScoredCountOnDisk + 2*topK
	}
	return maxScoredCount + 8*topK
}

// estimateTestCount returns about how many rows a search of the lists tests if the filter does not depend on the vectors.
func (l *termLookup) estimateTestCount() int64 {
	return min(testsPerMatch*l.liveRowCount/max(l.estimateCandidateCount(), 1), l.liveRowCount)
}

// prefersListing reports whether listing all matches costs less than testing the rows that a search of the lists meets.
func (l *termLookup) prefersListing() bool {
	return l.matches.GetMaxCount() <= max(l.estimateTestCount(), minListedCount)
}

// getTestLimit returns the number of tests after which a search lists the matches instead. That bounds the cost of a wrong estimate.
func (l *termLookup) getTestLimit() int64 { return l.matches.GetMaxCount() + 2*l.estimateTestCount() }

// prefersScan reports whether an exact scan costs less than scoring the candidates one by one.
func (l *termLookup) prefersScan() bool {
	return l.estimateCandidateCount() > scanSetupRowCount+l.liveRowCount/scanCostRatio
}

// getRejectionLimit returns how many rows the filter of a search may reject before a full pass replaces its attempt. The
// limit is low while the term index is being built, because the rejections of many searches would delay that.
func (l *termLookup) getRejectionLimit(topK int) int64 {
	if l.selector != nil && l.uncoveredRowCount > minFullPassRowCount {
		return maxRejectionCountDuringBuild + rejectionsPerHit*int64(topK)
	}
	return max(minFullPassRowCount+rejectionsPerHit*int64(topK), l.liveRowCount/rejectionCostRatio)
}

// lacksLists reports whether a replica with lists would have used them in place of method.
func lacksLists(method querypb.SearchMethod) bool {
	return method == methodScanDuringBuild || method == methodScanWithoutLists
}

// plannedAttempt is the next attempt to answer a search.
type plannedAttempt struct {
	method querypb.SearchMethod
	// scanMethod is the kind of scan that the search would use. It is unspecified for methodLists.
	scanMethod querypb.SearchMethod
}

// searchPlanner makes every choice of a method for one search. The indexes only report their state, and an attempt only
// reports its outcome, so no index depends on another. The thresholds in this file apply once an attempt has looked up the filter.
type searchPlanner struct {
	indexes *collectionIndexSet
	query   *searchQuery
}

func (p searchPlanner) planFirstAttempt() plannedAttempt {
	switch {
	case p.query.isExact:
		return p.planExactSearch(methodScan)
	case !p.indexes.vectors.IsServing():
		return p.planWithoutLists()
	}
	return plannedAttempt{method: methodLists}
}

// planNextAttempt takes the outcome of previous, which has not ended the search.
func (p searchPlanner) planNextAttempt(previous plannedAttempt, outcome outcomeKind) plannedAttempt {
	switch outcome {
	case outcomeIndexChanged:
		return p.planFirstAttempt()
	case outcomeIndexMissing:
		return p.planWithoutLists()
	case outcomeTooManyMatches:
		return plannedAttempt{previous.scanMethod, previous.scanMethod}
	}
	if previous.method == methodLists {
		p.indexes.vectors.RecordExactFallback()
	}
	if outcome == outcomeFilterTooSelective {
		return plannedAttempt{methodFullPass, cmp.Or(previous.scanMethod, methodScan)}
	}
	return p.planExactSearch(methodScan)
}

func (p searchPlanner) planWithoutLists() plannedAttempt {
	switch p.indexes.vectors.GetMissingListsCause() {
	case liveindex.BuildIsRunning:
		return p.planExactSearch(methodScanDuringBuild)
	case liveindex.BuildHasFailed:
		return p.planExactSearch(methodScanWithoutLists)
	default:
		return p.planExactSearch(methodScan)
	}
}

func (p searchPlanner) planExactSearch(scanMethod querypb.SearchMethod) plannedAttempt {
	if p.query.filter.getSelector() != nil {
		return plannedAttempt{methodMatches, scanMethod}
	}
	return plannedAttempt{scanMethod, scanMethod}
}
