package querynode

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// searchQuery is a validated search.
type searchQuery struct {
	vector.Query
	// filter is nil if every row matches.
	filter *rowFilter
	// text may be nil. Otherwise Vector may be nil.
	text *textQuery
	// grouping is nil without group_by.
	grouping                             *grouping
	output                               outputOptions
	isExact, isBackground, requiresLists bool
	// isRefusable is described in querypb.Selection.
	isRefusable bool
	// targetRecall is 0 for that of the index.
	targetRecall float64
	// probeSet may be nil.
	probeSet        *querypb.ProbeSet
	returnsProbeSet bool
	// row is nil unless the search is by a key of its shards.
	row *queryRow
	// handoff is nil unless the search is the first stage of a reranking.
	handoff *candidateHandoff
	// deadline may be zero.
	deadline time.Time
	// terms is the term index of the collection, and method that of the current plannedAttempt.
	terms  *termindex.Collection
	method querypb.SearchMethod
}

func parseQuery(ctx context.Context, space vector.Space, request *querypb.SearchRequest) (searchQuery, error) {
	rounded, err := decodeQueryVector(space, request)
	if err != nil {
		return searchQuery{}, fmt.Errorf("vector: %w", err)
	}
	if request.TopK < 1 || request.TopK > limits.MaxTopK {
		return searchQuery{}, fmt.Errorf("top_k is %d, expected 1 to %d", request.TopK, limits.MaxTopK)
	}
	// A gateway of feature version 4 would drop every hit of an answer that ignored the field.
	if len(request.EarlierTopKs) > 0 {
		return searchQuery{}, errors.New("offset: the collection has an index, so send the next_page_token of the previous page as page_token, or set exact")
	}
	probeSet := request.Selection.GetProbeSet()
	if probeSet != nil && (len(probeSet.ProbeCounts) != 1 || len(probeSet.MaxEstimates) != 1 || len(probeSet.ListDistances) != len(probeSet.Lists)) {
		return searchQuery{}, fmt.Errorf("probe_set has %d probe_counts, %d max_estimates and %d list_distances, expected 1, 1 and %d",
			len(probeSet.ProbeCounts), len(probeSet.MaxEstimates), len(probeSet.ListDistances), len(probeSet.Lists))
	}
	filter, err := compileRowFilter(ctx, request.Filter)
	return searchQuery{
		Query:  vector.Query{Vector: rounded, TopK: int(request.TopK), MaxDistance: request.MaxDistance},
		filter: filter, grouping: parseGrouping(request), output: parseOutputOptions(ctx, request), targetRecall: request.TargetRecall,
		isExact: request.Exact, isBackground: request.IsBackground, requiresLists: request.Selection.GetRequiresLists(),
		probeSet: probeSet, returnsProbeSet: request.Selection.GetReturnsProbeSet(), isRefusable: request.Selection.GetIsRefusable(),
	}, err
}

// decodeQueryVector returns the vector of request, rounded to the type of space. It is nil in a search by text alone.
func decodeQueryVector(space vector.Space, request *querypb.SearchRequest) ([]float32, error) {
	if request.Text != nil && len(request.Vector)+len(request.PackedVector) == 0 {
		return nil, nil
	}
	if len(request.PackedVector) == 0 {
		return space.RoundQuery(request.Vector)
	}
	if len(request.PackedVector) != space.GetVectorSize() {
		return nil, fmt.Errorf("packed_vector has %d bytes, expected %d", len(request.PackedVector), space.GetVectorSize())
	}
	values := space.Type.AppendDecoded(nil, request.PackedVector)
	return values, space.Validate(values)
}

// countFetchedHits returns the most hits that a scan holds for the query.
func (q *searchQuery) countFetchedHits() int {
	if q.grouping != nil {
		return getFirstFetchCount(q.TopK)
	}
	return q.TopK
}

// The kind of a read is a querypb.SearchMethod or kindRowRead, plus flags. Reads of one kind have similar costs.
const (
	kindRowRead = 1 << (iota + 4)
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

// startSearchJob returns a job that serves only query. The caller must call its Finish.
func (n *queryNode) startSearchJob(ctx context.Context, shards []*servedShard, query *searchQuery) *scheduler.Job {
	class, selector := query.getClass(shards), query.filter.getSelector()
	// Without terms, a filter is evaluated on thousands of rows. In the class of the other filters, such searches would delay them all.
	lacksTerms := selector != nil && query.terms.AwaitsBuild(selector, minFullPassRowCount)
	if lacksTerms {
		class.Kind |= kindRowRead
	}
	job := n.cores.StartJob(ctx, class)
	job.IsRefusable = query.isRefusable
	if lacksTerms {
		job.DeclareCostly()
	}
	return job
}
