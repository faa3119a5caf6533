package querynode

import (
	"cmp"
	"context"
	"errors"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
)

var errCodebookExtended = errors.New("the codebook has been extended during the search")

// listSearch is one attempt to answer a search from the inverted lists of the vector index.
type listSearch struct {
	indexes *collectionIndexSet
	shards  []*servedShard
	query   *searchQuery
}

func (n *queryNode) searchLists(ctx context.Context, search listSearch) attemptOutcome {
	return n.runSearchJob(ctx, search.shards, search.query, func(core *scheduler.Core, cost *searchCost) attemptOutcome { return search.run(ctx, core, cost) })
}

// runSearchJob runs an attempt that takes one core. attempt adds what it reads to its second argument.
func (n *queryNode) runSearchJob(ctx context.Context, shards []*servedShard, query *searchQuery, attempt func(*scheduler.Core, *searchCost) attemptOutcome) (outcome attemptOutcome) {
	job := n.startSearchJob(ctx, shards, query)
	defer job.Finish()
	// The scheduler repeats work that it has aborted.
	var cost searchCost
	waitErr := job.Run(func(core *scheduler.Core) { outcome = attempt(core, &cost) })
	usage := job.Finish()
	cost.queueTime, cost.cpuTime = usage.WaitTime, usage.RunTime
	switch {
	case ctx.Err() != nil:
		return newFailure(status.FromContextError(ctx.Err()).Err())
	case errors.Is(waitErr, scheduler.ErrOverloaded):
		return newFailure(errCostlySearchRefused)
	case waitErr != nil:
		return newFailure(errDeadlineTooNear)
	case outcome.kind == outcomeAnswered:
		outcome.response.QueueWaitNs, outcome.response.Coverage.LagMs = uint64(usage.WaitTime), n.lagMs.Load()
	}
	outcome.cost = cost
	return outcome
}

// run adds what it reads to cost.
func (a listSearch) run(ctx context.Context, core *scheduler.Core, cost *searchCost) (outcome attemptOutcome) {
	// Both the search and the read of the views begin before the views are loaded, so that no memory of theirs is reused.
	search := a.indexes.vectors.BeginSearch(a.query.targetRecall, core.RunBlocking)
	if search == nil && a.indexes.vectors.IsServing() {
		return attemptOutcome{kind: outcomeTooCostly}
	} else if search == nil {
		return attemptOutcome{kind: outcomeIndexMissing}
	}
	defer search.End()
	read := beginViewRead(a.shards[0].readers)
	defer read.end()
	coverage := loadViews(read.epoch, a.shards, func(served *servedShard, view *replica.View) {
		search.AddView(served.indexes.vectors, view)
		read.views = append(read.views, view)
	})
	if !search.FinishViews() {
		return attemptOutcome{kind: outcomeIndexMissing}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	core.Abort = func() { cancel(nil) }
	// A search that holds a core is one of few. It is charged before it may wait beside many others.
	buffers := memoryCharge{memory: getReadMemory(ctx)}
	defer buffers.release()
	core.OnSliceEnd = func() {
		buffers.growTo(search.GetByteCount())
		// A search in a new topic is about a hundred times cheaper once that has an extension.
		if read.leaveEpoch(); search.IsOutdated() {
			cancel(errCodebookExtended)
		}
	}
	if err := search.GuardReads(func() error {
		outcome = a.searchViews(ctx, search, core, read.views, coverage, cost)
		return nil
	}); err != nil {
		outcome = newFailure(status.Error(codes.Unavailable, err.Error()))
	}
	work := search.GetWork()
	cost.add(searchCost{listCount: work.ListCount, entryCount: work.EntryCount, vectorCount: work.VectorCount})
	if outcome.kind != outcomeAnswered && errors.Is(context.Cause(ctx), errCodebookExtended) {
		return attemptOutcome{kind: outcomeIndexChanged}
	}
	return outcome
}

func (a listSearch) searchViews(
	ctx context.Context, search *liveindex.Search, core *scheduler.Core, views []*replica.View, coverage *querypb.Coverage, cost *searchCost,
) attemptOutcome {
	query := postings.Query{Vector: a.query.Vector, TopK: a.query.TopK, MaxDistance: a.query.MaxDistance, Yield: core.Yield}
	var lookup *termLookup
	if a.query.filter != nil || a.query.grouping != nil {
		lookup = lookUpTerms(a.indexes.terms, a.query.filter, coverage, views)
		defer lookup.release()
	}
	var result postings.Result
	var isAnswered bool
	var err error
	if a.query.filter == nil {
		result, isAnswered, err = a.findHits(ctx, search, query, lookup)
	} else {
		if lookup.uncoveredRowCount > 0 && lookup.uncoveredRowCount < lookup.liveRowCount && lookup.estimateCandidateCount() <= minFullPassRowCount && !lookup.prefersScan() {
			return attemptOutcome{kind: outcomeTooCostly}
		}
		filter := &listFilter{limitedFilter: limitedFilter{rowFilter: a.query.filter, rejectionLimit: lookup.getRejectionLimit(query.TopK)}, lookup: lookup, search: search}
		defer filter.release()
		result, isAnswered, err = a.findFilteredHits(ctx, query, filter)
		switch {
		case filter.listedRows != nil:
			scorer := newCandidateScorer(a.indexes.vectors, a.query)
			err := scorer.scoreSelectedRows(ctx, core, lookup, *filter.listedRows)
			cost.vectorCount += int(scorer.vectorCount.Load())
			return scorer.buildOutcome(err, lookup, coverage, views)
		case filter.getError() != nil:
			err = filter.getError()
		case filter.isOverLimit() || err == nil && !isAnswered && filter.rejectionCount.Load() > int64(search.GetWork().VectorCount):
			return attemptOutcome{kind: outcomeFilterTooSelective}
		}
	}
	if err == nil && !isAnswered {
		return attemptOutcome{kind: outcomeTooCostly}
	}
	outcome := a.query.buildOutcome(result.Hits, err, lookup, coverage, views)
	if outcome.kind == outcomeAnswered {
		if outcome.response.IsApproximate = !result.IsExact; a.query.returnsProbeSet {
			coverage.ProbeSet = search.ExportProbeSet()
		}
	}
	return outcome
}

// findFilteredHits has no result if it has set filter.listedRows.
func (a listSearch) findFilteredHits(ctx context.Context, query postings.Query, filter *listFilter) (result postings.Result, isAnswered bool, err error) {
	scoredCountLimit := filter.lookup.getMaxScoredCount(query.TopK, a.indexes.vectors.ReadsVectorsFromDisk())
	for filter.prepare(scoredCountLimit); filter.listedRows == nil; {
		searchContext, stop := context.WithCancel(ctx)
		result, isAnswered, err = a.findHits(searchContext, filter.search, filter.restrictQuery(searchContext, query, stop), filter.lookup)
		switch stop(); {
		case filter.isOverLimit() || ctx.Err() != nil:
			return result, isAnswered, cmp.Or(err, ctx.Err())
		case filter.needsRestart && !isAnswered:
			if filter.prefersListing {
				filter.listMatches(scoredCountLimit, math.MaxInt64)
			}
		case isAnswered && filter.evaluatesOnlyHits && !filter.acceptHits(ctx, result.Hits):
			filter.evaluatesOnlyHits = false
		default:
			return result, isAnswered, err
		}
	}
	return result, isAnswered, err
}

func (a listSearch) findHits(ctx context.Context, search *liveindex.Search, query postings.Query, lookup *termLookup) (_ postings.Result, isAnswered bool, _ error) {
	if a.query.grouping != nil {
		collector := newGroupCollector[replica.Hit](a.query.grouping, query.TopK)
		rounds := groupRounds{groupCollector: collector, search: search, query: query, lookup: lookup}
		return rounds.findHits(ctx)
	}
	// Every row within max_distance may outlast the merge.
	if query.MaxDistance == nil {
		query.HitShare = search.GetHitShare(query.TopK)
	}
	search.ImportProbeSet(a.query.probeSet, &query)
	return search.FindHits(ctx, query)
}
