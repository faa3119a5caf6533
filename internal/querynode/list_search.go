package querynode

import (
	"context"
	"errors"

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
	index  *liveindex.Collection
	shards []*servedShard
	query  *searchQuery
}

func (n *queryNode) searchLists(ctx context.Context, search listSearch) (outcome attemptOutcome) {
	job := n.startSearchJob(ctx, search.shards, search.query)
	// The scheduler repeats work that it has aborted.
	var cost searchCost
	waitErr := job.Run(func(core *scheduler.Core) { outcome = search.run(ctx, core, &cost) })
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
	search := a.index.BeginSearch(a.query.targetRecall, core.RunBlocking)
	if search == nil && a.index.IsServing() {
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
	core.OnSliceEnd = func() {
		// A search in a new topic is about a hundred times cheaper once that has an extension.
		if read.leaveEpoch(); search.IsOutdated() {
			cancel(errCodebookExtended)
		}
	}
	if err := search.GuardReads(func() error {
		outcome = a.searchViews(ctx, search, core, read.views, coverage)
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

func (a listSearch) searchViews(ctx context.Context, search *liveindex.Search, core *scheduler.Core, views []*replica.View, coverage *querypb.Coverage) attemptOutcome {
	result, isAnswered, err := a.findHits(ctx, search, core)
	switch filterErr := a.query.filter.getError(); {
	case filterErr != nil:
		return newFailure(status.Error(codes.InvalidArgument, filterErr.Error()))
	case err != nil:
		return newFailure(status.Error(codes.Unavailable, err.Error()))
	case !isAnswered && search.GetWork().RejectedRowCount > search.GetWork().VectorCount:
		return attemptOutcome{kind: outcomeFilterTooSelective}
	case !isAnswered:
		return attemptOutcome{kind: outcomeTooCostly}
	}
	if err := checkCorruption(views); err != nil {
		return newFailure(err)
	}
	if a.query.returnsProbeSet {
		coverage.ProbeSet = search.ExportProbeSet()
	}
	response, err := buildResponse(coverage, result.Hits, a.query)
	if err == nil {
		response.IsApproximate = !result.IsExact
		response.IsQueryVectorOutdated = a.query.row.isOutdated(coverage, func(index int) *replica.View { return views[index] })
	}
	return newFinalOutcome(response, err)
}

func (a listSearch) findHits(ctx context.Context, search *liveindex.Search, core *scheduler.Core) (_ postings.Result, isAnswered bool, _ error) {
	query := postings.Query{Vector: a.query.Vector, TopK: a.query.TopK, MaxDistance: a.query.MaxDistance, Yield: core.Yield}
	if a.query.filter != nil {
		a.query.filter.attachToListQuery(ctx, &query)
	}
	if a.query.grouping != nil {
		collector := newGroupCollector[replica.Hit](a.query.grouping, query.TopK)
		rounds := groupRounds{groupCollector: collector, search: search, query: query}
		return rounds.findHits(ctx)
	}
	// Every row within max_distance may outlast the merge.
	if query.MaxDistance == nil {
		query.HitShare = search.GetHitShare(query.TopK)
	}
	search.ImportProbeSet(a.query.probeSet, &query)
	return search.FindHits(ctx, query)
}
