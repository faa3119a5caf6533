package querynode

import (
	"cmp"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// These abbreviate the values of querypb.SearchMethod, which describes them.
const (
	methodScan             = querypb.SearchMethod_SEARCH_METHOD_SCAN
	methodScanDuringBuild  = querypb.SearchMethod_SEARCH_METHOD_SCAN_DURING_BUILD
	methodScanWithoutLists = querypb.SearchMethod_SEARCH_METHOD_SCAN_WITHOUT_LISTS
	methodLists            = querypb.SearchMethod_SEARCH_METHOD_LISTS
	methodMatches          = querypb.SearchMethod_SEARCH_METHOD_MATCHES
	methodFullPass         = querypb.SearchMethod_SEARCH_METHOD_FULL_PASS
	methodText             = querypb.SearchMethod_SEARCH_METHOD_TEXT
)

// The thresholds come from journal/filter-planner.md.
const (
	// Scoring a scattered row costs as much as scanning scanCostRatio rows, and a scan has the fixed cost of scanSetupRowCount scattered ones.
	scanCostRatio, scanSetupRowCount = 32, 256
	// Evaluating a filter on a scattered row and verifying that costs as much as a full pass over rejectionCostRatio rows.
	rejectionCostRatio = 50
	// A search may reject rejectionsPerHit rows for each hit, plus minFullPassRowCount, or maxRejectionCountDuringBuild.
	rejectionsPerHit, maxRejectionCountDuringBuild = 16, 4096
	// Finding few matches through the lists costs as much as scoring maxScoredCount vectors in memory, or one in scoredRowRatio rows if that is less.
	maxScoredCount, scoredRowRatio = 1024, 64
	// A search of the lists tests about as many rows as hold testsPerMatch matches. Up to minListedCount matches are always listed.
	testsPerMatch, minListedCount = 200, 16384
	// The codes of an attribute serve a lookup of one in maxCodedRowRatio to maxCodedShare of the rows. Above maxSelectiveShare they
	// cost more than they save, unless the attribute depends on the vectors.
	maxCodedRowRatio                 = 1000
	maxCodedShare, maxSelectiveShare = 0.75, 0.07
	// With a selection, a search tests about selectedTestCount members of its groups.
	selectedTestCount = 4096
)

// These are the usual CPU times of the steps of a search of the lists. Only their ratios matter.
const (
	rowTestTime, entryScanTime, matchLocationTime = 50 * time.Nanosecond, 10 * time.Nanosecond, 80 * time.Nanosecond
	// Without a selection, a search with a selective filter spends about unselectedScanTime on entries that do not match.
	unselectedScanTime = time.Millisecond
	// A search that starts again repeats work of about restartTime.
	restartTime = 2 * time.Millisecond
	// A filter depends on the vectors if, after minJudgedTestCount tests, minCorrelationRatio times fewer of the tested rows have passed than of all rows.
	minJudgedTestCount, minCorrelationRatio = 8192, 4
	// Such a search usually needs several times the work that it has done, so its work limit is farWorkDivisor times lower.
	farWorkDivisor = 4
)

// getMaxScoredCount returns the most matches that a search scores one by one although it may use the lists.
func (l *termLookup) getMaxScoredCount(topK int, readsVectorsFromDisk bool) int {
	count := postings.MinMatchCount + 2*topK
	if readsVectorsFromDisk {
		return count
	}
	return count + int(min(l.liveRowCount/scoredRowRatio, maxScoredCount))
}

// estimateTestCount returns about how many rows a search of the lists tests if the filter does not depend on the vectors.
func (l *termLookup) estimateTestCount() int64 {
	return min(testsPerMatch*l.liveRowCount/max(l.estimateCandidateCount(), 1), l.liveRowCount)
}

// prefersCodes reports whether the matches are too many to be listed for each search. The entries with the codes of an operand can be
// far more than the matches of a conjunction.
func (l *termLookup) prefersCodes(scoredCountLimit int) bool {
	return !l.prefersListing() || l.fillsItsBuckets() && l.matches.GetMaxCount() > int64(2*scoredCountLimit)
}

// fillsItsBuckets reports whether listing the matches would exclude few more entries than their codes do.
func (l *termLookup) fillsItsBuckets() bool {
	return l.selector.Operation == termquery.OperationLookup && l.matches.GetMaxCount() > l.liveRowCount/maxCodedRowRatio
}

// listCodableOperands returns the lookups that every match passes, and whose codes could serve a search, the most selective first.
// A list has too many terms for the codes of an entry.
func (l *termLookup) listCodableOperands() []*termquery.Selector {
	operands := []*termquery.Selector{l.selector}
	if l.selector.Operation == termquery.OperationAnd {
		operands = slices.Clone(l.selector.Operands)
	}
	operands = slices.DeleteFunc(operands, func(operand *termquery.Selector) bool {
		return operand.Operation != termquery.OperationLookup || !operand.Column.IsSingleValued() || l.matches.EstimateShare(operand) > maxCodedShare
	})
	slices.SortFunc(operands, func(left, right *termquery.Selector) int {
		return cmp.Compare(l.matches.EstimateShare(left), l.matches.EstimateShare(right))
	})
	return operands
}

func (l *termLookup) estimateTestingTime() time.Duration {
	return time.Duration(l.estimateTestCount())*rowTestTime + unselectedScanTime
}

func (l *termLookup) estimateListingTime() time.Duration {
	return l.matches.EstimateListingTime() + time.Duration(l.matches.EstimateCount())*matchLocationTime
}

// prefersListing reports whether listing all matches costs less than testing the rows that a search of the lists meets.
func (l *termLookup) prefersListing() bool {
	return l.matches.GetMaxCount() <= minListedCount || l.estimateListingTime() <= l.estimateTestingTime()
}

// isFarFromMatches takes the counts of the tests that a search has made so far, and reports whether they show that the filter excludes the query's surroundings.
func (l *termLookup) isFarFromMatches(testCount, passedCount int64) bool {
	return testCount >= minJudgedTestCount && float64(minCorrelationRatio*passedCount)/float64(testCount) < float64(l.matches.EstimateCount())/float64(l.liveRowCount)
}

// getMaxLocatedCount returns the number of listed matches beyond which a search tests rows after all. The operands of a conjunction can
// have far more common rows than independent ones would.
func (l *termLookup) getMaxLocatedCount() int64 {
	return max(2*l.matches.EstimateCount(), int64(l.estimateTestingTime()/matchLocationTime/2), minListedCount)
}

// getWorkLimit returns the time of tests and scans after which a search lists the matches instead. That bounds the cost of a wrong estimate.
func (l *termLookup) getWorkLimit() time.Duration {
	return max(l.estimateListingTime()+restartTime, 2*l.estimateTestingTime())
}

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
	case p.query.Vector == nil:
		return plannedAttempt{method: methodText}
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
