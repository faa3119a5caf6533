package querynode

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// errDeadlineTooNear has a code of its own, so that the gateway does not repeat the search on another replica.
var errDeadlineTooNear = status.Error(codes.Aborted, "the search has waited for other searches until it could no longer meet its deadline")

// errCostlySearchRefused has a code of its own, because it does not show that the node is slow for other searches.
var errCostlySearchRefused = status.Error(codes.FailedPrecondition, "the search is costly, and other costly searches are already waiting")

// outcomeKind is how an attempt to answer a search has ended.
type outcomeKind uint8

const (
	// outcomeAnswered and outcomeFailed end the search. After any other kind, the planner chooses the next attempt.
	outcomeAnswered outcomeKind = iota + 1
	outcomeFailed
	// outcomeIndexMissing means that the attempt's index does not cover every shard of the search.
	outcomeIndexMissing
	// outcomeIndexChanged means that the attempt has stopped because its index has changed in a way that may make a new one cheaper.
	outcomeIndexChanged
	// outcomeTooCostly means that the attempt's method cannot reach the target recall within its limit on work.
	outcomeTooCostly
	// outcomeFilterTooSelective means that the attempt has read too many rows which the filter then rejected.
	outcomeFilterTooSelective
	// outcomeTooManyMatches means that a scan is cheaper than reading the candidates of the filter one by one.
	outcomeTooManyMatches
)

// attemptOutcome is the result of one attempt.
//
// Invariant: attempts share no views and no hits. Each loads its own views, and either answers the whole search or
// contributes nothing to the response. Otherwise a response could mix two states of a shard:
//
//  1. The first attempt finds row a in the view at position 10, and stops because it is too costly.
//  2. The shard applies a delete of row a at position 11.
//  3. The second attempt reads the view at position 11. With the first one's hits, it would return row a and report position 11.
type attemptOutcome struct {
	kind outcomeKind
	// response is set with outcomeAnswered, and err, a gRPC status, with outcomeFailed.
	response *querypb.SearchResponse
	err      error
	cost     searchCost
	// method is set if the answer comes from another method than the planned one.
	method querypb.SearchMethod
}

// newFinalOutcome ignores response unless err is nil.
func newFinalOutcome(response *querypb.SearchResponse, err error) attemptOutcome {
	if err != nil {
		return newFailure(err)
	}
	return attemptOutcome{kind: outcomeAnswered, response: response}
}

func newFailure(err error) attemptOutcome { return attemptOutcome{kind: outcomeFailed, err: err} }

// buildOutcome ends an attempt that has found hits, or has failed with err. views are those of coverage. lookup may be nil.
func (q *searchQuery) buildOutcome(hits []replica.Hit, err error, lookup *termLookup, coverage *querypb.Coverage, views []*replica.View) attemptOutcome {
	switch filterErr := q.filter.getError(); {
	case filterErr != nil:
		return newFailure(status.Error(codes.InvalidArgument, filterErr.Error()))
	case lookup != nil && lookup.getError() != nil:
		return attemptOutcome{kind: outcomeIndexChanged}
	case err != nil:
		return newFailure(status.Error(codes.Unavailable, err.Error()))
	}
	if err := checkCorruption(views); err != nil {
		return newFailure(err)
	}
	var response *querypb.SearchResponse
	if q.handoff != nil {
		response = q.handoff.holdHits(coverage, hits, views)
	} else {
		response, err = buildResponse(coverage, hits, q)
	}
	if err == nil {
		response.IsQueryVectorOutdated = q.row.isOutdated(coverage, func(index int) *replica.View { return views[index] })
	}
	return newFinalOutcome(response, err)
}

// runSearch answers query from one view of each of shards, which must not be empty. indexes are those of their collection.
func (n *queryNode) runSearch(ctx context.Context, indexes *collectionIndexSet, shards []*servedShard, query searchQuery) (*querypb.SearchResponse, error) {
	query.terms = indexes.terms
	planner := searchPlanner{indexes: indexes, query: &query}
	var cost searchCost
	for attempt := planner.planFirstAttempt(); ; {
		query.method = attempt.method
		outcome := n.runAttempt(ctx, indexes, shards, &query, attempt)
		switch cost.add(outcome.cost); outcome.kind {
		case outcomeAnswered:
			outcome.response.Cost = cost.encode(cmp.Or(outcome.method, attempt.method))
			return outcome.response, nil
		case outcomeFailed:
			return nil, outcome.err
		}
		attempt = planner.planNextAttempt(attempt, outcome.kind)
	}
}

func (n *queryNode) runAttempt(ctx context.Context, indexes *collectionIndexSet, shards []*servedShard, query *searchQuery, attempt plannedAttempt) attemptOutcome {
	switch {
	case attempt.method == methodLists:
		return n.searchLists(ctx, listSearch{indexes: indexes, shards: shards, query: query})
	case attempt.method == methodText:
		return n.searchText(ctx, shards, query)
	case query.requiresLists && lacksLists(attempt.scanMethod):
		return newFinalOutcome(newResponseWithoutLists(), nil)
	case attempt.method == methodMatches || attempt.method == methodFullPass:
		return n.searchCandidates(ctx, indexes, shards, query, attempt)
	default:
		return n.searches.Search(ctx, shards, *query)
	}
}
