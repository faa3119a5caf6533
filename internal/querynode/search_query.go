package querynode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// maxStageCount is the width of querypb.Hit.Stages.
const maxStageCount = 32

// searchQuery is a validated search.
type searchQuery struct {
	vector.Query
	// stageTopKs ascend, and end with TopK.
	stageTopKs []int
	// filter is nil if every row matches.
	filter *rowFilter
	// grouping is nil without group_by.
	grouping                             *grouping
	output                               outputOptions
	isExact, isBackground, requiresLists bool
	// targetRecall is 0 for that of the index.
	targetRecall float64
	// sharedPlan may be nil.
	sharedPlan  *querypb.SearchPlan
	returnsPlan bool
	// row is nil unless the search is by a key of its shards.
	row *queryRow
	// deadline may be zero.
	deadline time.Time
	// method is that of the current attempt.
	method liveindex.Method
	// finished comes from the previous attempt.
	finished finishedStages
}

func parseQuery(ctx context.Context, space vector.Space, request *querypb.SearchRequest) (searchQuery, error) {
	rounded, err := space.RoundQuery(request.Vector)
	if err != nil {
		return searchQuery{}, fmt.Errorf("vector: %w", err)
	}
	if request.TopK < 1 || request.TopK > limits.MaxTopK {
		return searchQuery{}, fmt.Errorf("top_k is %d, expected 1 to %d", request.TopK, limits.MaxTopK)
	}
	stageTopKs := make([]int, 0, len(request.EarlierTopKs)+1)
	for _, topK := range request.EarlierTopKs {
		stageTopKs = append(stageTopKs, int(topK))
	}
	if stageTopKs = append(stageTopKs, int(request.TopK)); len(stageTopKs) > maxStageCount || stageTopKs[0] < 1 || !slices.IsSorted(stageTopKs) {
		return searchQuery{}, fmt.Errorf("earlier_top_ks is %v, expected under %d ascending values from 1 to top_k", request.EarlierTopKs, maxStageCount)
	}
	plan := request.Selection.GetPlan()
	if plan != nil && (len(plan.ProbeCounts) != len(stageTopKs) || len(plan.MaxEstimates) != len(stageTopKs) || len(plan.ListDistances) != len(plan.Lists)) {
		return searchQuery{}, fmt.Errorf("plan has %d probe_counts, %d max_estimates and %d list_distances, expected %d stages and %d lists",
			len(plan.ProbeCounts), len(plan.MaxEstimates), len(plan.ListDistances), len(stageTopKs), len(plan.Lists))
	}
	filter, err := compileRowFilter(ctx, request.Filter)
	return searchQuery{
		Query: vector.Query{Vector: rounded, TopK: int(request.TopK), MaxDistance: request.MaxDistance}, stageTopKs: stageTopKs,
		filter: filter, grouping: parseGrouping(request), output: parseOutputOptions(ctx, request), targetRecall: request.TargetRecall,
		isExact: request.Exact, isBackground: request.IsBackground, requiresLists: request.Selection.GetRequiresLists(),
		sharedPlan: plan, returnsPlan: request.Selection.GetReturnsPlan(),
	}, err
}

// countFetchedHits returns the most hits that a scan holds for the query.
func (q *searchQuery) countFetchedHits() int {
	if q.grouping != nil {
		return getFirstFetchCount(q.TopK)
	}
	return q.TopK
}

// buildSignatureRequest names the signature columns of all rounds of the search, which depend on no particular group.
func (q *searchQuery) buildSignatureRequest() *attributeindex.SignatureFilter {
	selector := q.filter.getSelector()
	if q.grouping != nil {
		selector = attributeindex.Intersect(selector, q.grouping.selectOtherGroups(attributeindex.EncodeBool(true)))
	}
	return selector.NewSignatureFilter()
}

// The kind of a read is a liveindex.Method or kindRowRead, plus flags. Reads of one kind have similar costs.
const (
	kindRowRead = 1 << (iota + 3)
	kindFiltered
	kindExpensiveFilter
	kindGrouped
)

// getReadClass returns the class of a read of shards. filter may be nil.
func getReadClass(shards []*servedShard, kind uint8, filter *rowFilter) scheduler.Class {
	if filter.isExpensive() {
		kind |= kindExpensiveFilter
	} else if filter != nil {
		kind |= kindFiltered
	}
	return scheduler.Class{CollectionID: shards[0].id.Collection, Kind: kind}
}

func (q *searchQuery) getClass(shards []*servedShard) scheduler.Class {
	class := getReadClass(shards, uint8(q.method), q.filter)
	if class.IsBackground = q.isBackground; q.grouping != nil {
		class.Kind |= kindGrouped
	}
	return class
}
