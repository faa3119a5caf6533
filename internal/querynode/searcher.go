package querynode

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
)

// errDeadlineTooNear has a code of its own, so that the gateway does not repeat the search on another replica.
var errDeadlineTooNear = status.Error(codes.Aborted, "the search has waited for other searches until it could no longer meet its deadline")

// runSearch answers query from one view of each of shards, which belong to the collection of index and must not be empty.
func (n *queryNode) runSearch(ctx context.Context, index *liveindex.Collection, shards []*servedShard, query searchQuery) (*querypb.SearchResponse, error) {
	plan := liveindex.Plan{Method: liveindex.MethodScan}
	if !query.isExact {
		plan = index.PlanSearch(ctx, query.buildSignatureRequest())
	}
	for plan.Method.UsesLists() {
		query.method = plan.Method
		var attempt listAttempt
		job := n.cores.StartJob(ctx, query.getClass(shards))
		waitErr := job.Run(func(core *scheduler.Core) {
			attempt = listAttempt{ctx: ctx, index: index, shards: shards, query: &query, plan: plan}
			attempt.run(core)
		})
		waitTime := job.Finish()
		index.EndAttempt(plan)
		switch {
		case ctx.Err() != nil:
			return nil, status.FromContextError(ctx.Err()).Err()
		case waitErr != nil:
			return nil, errDeadlineTooNear
		case attempt.isOutdated && attempt.response == nil:
			plan = index.PlanSearch(ctx, query.buildSignatureRequest())
		case attempt.err != nil:
			return nil, attempt.err
		case attempt.response != nil:
			attempt.response.QueueWaitNs, attempt.response.Coverage.LagMs = uint64(waitTime), n.lagMs.Load()
			return attempt.response, nil
		case attempt.lacksLists:
			plan = index.PlanWithoutLists()
		default:
			plan = index.PlanFallback(ctx, plan)
		}
	}
	if query.method = plan.Method; query.requiresLists && plan.Method.LacksLists() {
		return newResponseWithoutLists(), nil
	}
	return n.searches.Search(ctx, shards, query)
}

// listAttempt is one attempt to answer a search from the lists.
type listAttempt struct {
	ctx    context.Context
	index  *liveindex.Collection
	shards []*servedShard
	query  *searchQuery
	plan   liveindex.Plan

	// An attempt that has neither a response nor an error needs another plan.
	response   *querypb.SearchResponse
	err        error
	lacksLists bool
	// isOutdated means that the attempt was canceled, because the codebook has been extended meanwhile.
	isOutdated bool
}

func (a *listAttempt) run(core *scheduler.Core) {
	// Both the search and the read of the views begin before the views are loaded, so that no memory of theirs is reused.
	search := a.index.BeginSearch(a.plan, a.query.targetRecall, core.RunBlocking)
	if search == nil {
		a.lacksLists = !a.index.IsServing()
		return
	}
	defer search.End()
	read := beginViewRead(a.shards[0].readers)
	defer read.end()
	coverage := loadViews(read.epoch, a.shards, func(served *servedShard, view *replica.View) {
		search.AddView(served.index, view)
		read.views = append(read.views, view)
	})
	if a.lacksLists = !search.FinishViews(); a.lacksLists {
		return
	}
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	core.Abort = cancel
	core.OnSliceEnd = func() {
		// A search in a new topic is about a hundred times cheaper once that has an extension.
		if read.leaveEpoch(); search.IsOutdated() {
			a.isOutdated = true
			cancel()
		}
	}
	if err := search.GuardReads(func() error {
		a.searchViews(ctx, search, core, read, coverage)
		return nil
	}); err != nil {
		a.response, a.err = nil, status.Error(codes.Unavailable, err.Error())
	}
}

func (a *listAttempt) searchViews(ctx context.Context, search *liveindex.Search, core *scheduler.Core, read *viewRead, coverage *querypb.Coverage) {
	result, isAnswered, err := a.findHits(ctx, search, core)
	switch filterErr := a.query.filter.getError(); {
	case filterErr != nil:
		a.err = status.Error(codes.InvalidArgument, filterErr.Error())
	case err != nil:
		a.err = status.Error(codes.Unavailable, err.Error())
	case isAnswered:
		if a.query.returnsPlan {
			coverage.Plan = search.ExportPlan()
		}
		if a.err = checkCorruption(read.views); a.err == nil {
			a.response, a.err = buildResponse(coverage, result.Hits, a.query)
		}
		if a.err == nil {
			a.response.IsApproximate = !result.IsExact
			a.response.IsQueryVectorOutdated = a.query.row.isOutdated(coverage, func(index int) *replica.View { return read.views[index] })
		}
	}
}

func (a *listAttempt) findHits(ctx context.Context, search *liveindex.Search, core *scheduler.Core) (_ postings.Result, isAnswered bool, _ error) {
	query := postings.Query{Vector: a.query.Vector, TopK: a.query.TopK, MaxDistance: a.query.MaxDistance, Yield: core.Yield}
	if a.query.filter != nil {
		a.query.filter.attachToListQuery(ctx, &query)
	}
	if a.query.grouping != nil {
		collector := newGroupCollector[replica.Hit](a.query.grouping, query.TopK)
		rounds := groupRounds{groupCollector: collector, search: search, query: query, filterSelector: a.query.filter.getSelector()}
		return rounds.findHits(ctx)
	}
	// Every row within max_distance may outlast the merge.
	if query.MaxDistance == nil {
		query.HitShare = search.GetHitShare(query.TopK)
	}
	search.ImportPlan(a.query.sharedPlan, &query)
	return search.FindHits(ctx, query)
}

// viewRead keeps the views of a search valid. A read epoch is cheaper than references, but delays the release of every
// view that the collection replaces, so a search that may wait long leaves it.
type viewRead struct {
	views []*replica.View
	// epoch is nil once the views are retained.
	epoch *epoch.Epoch
}

var viewReadPool = sync.Pool{New: func() any { return new(viewRead) }}

func beginViewRead(readers *epoch.Readers) *viewRead {
	read := viewReadPool.Get().(*viewRead)
	read.epoch = readers.BeginRead()
	return read
}

func (r *viewRead) leaveEpoch() {
	if r.epoch != nil {
		for _, view := range r.views {
			view.Retain()
		}
		r.epoch.EndRead()
		r.epoch = nil
	}
}

func (r *viewRead) end() {
	if r.epoch != nil {
		r.epoch.EndRead()
	} else {
		for _, view := range r.views {
			view.Release()
		}
	}
	clear(r.views)
	*r = viewRead{views: r.views[:0]}
	viewReadPool.Put(r)
}
