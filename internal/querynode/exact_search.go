package querynode

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// scanInput is one view of each covered shard, with their rows listed for the scanner.
type scanInput struct {
	views []replica.View
	// viewPointers[i] points to views[i], which is that of coverage.Shards[i].
	viewPointers []*replica.View
	coverage     *querypb.Coverage
	sources      replica.SourceList
	attributes   replica.AttributeReader
}

var scanInputPool = sync.Pool{New: func() any { return new(scanInput) }}

// checkCorruption covers every report for the replicas.
func checkCorruption(views []*replica.View) error {
	for _, view := range views {
		if err := view.GetCorruption(); err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
	}
	return nil
}

// acquireScanInput takes references, because a scan can take seconds and must not delay the release of later views.
func acquireScanInput(shards []*servedShard) *scanInput {
	read := shards[0].readers.BeginRead()
	defer read.EndRead()
	input := scanInputPool.Get().(*scanInput)
	input.coverage = loadViews(read, shards, func(_ *servedShard, view *replica.View) {
		view.Retain()
		input.views = append(input.views, *view)
	})
	for index := range input.views {
		input.viewPointers = append(input.viewPointers, &input.views[index])
	}
	input.sources.Reset(input.views)
	input.attributes.Reset(&input.sources)
	return input
}

func (s *scanInput) release() {
	s.sources.Reset(nil)
	s.attributes.Reset(&s.sources)
	replica.ReleaseAll(s.views)
	clear(s.views)
	s.views, s.viewPointers, s.coverage = s.views[:0], s.viewPointers[:0], nil
	scanInputPool.Put(s)
}

const maxPendingReleases = 64

// releaseInBackground uses another goroutine, because the last view of a chunk unmaps it, which must not delay results.
func (n *queryNode) releaseInBackground(input *scanInput) {
	n.releaseSlots <- struct{}{}
	go func() {
		input.release()
		<-n.releaseSlots
	}()
}

// waitForReleases returns once the inputs of all finished scans are released.
func (n *queryNode) waitForReleases() {
	for range maxPendingReleases {
		n.releaseSlots <- struct{}{}
	}
	for range maxPendingReleases {
		<-n.releaseSlots
	}
}

// getWorkerCount returns how many cores an exact search may use at a time.
func (n *queryNode) getWorkerCount(query *searchQuery) int {
	switch {
	case query.isBackground:
		return 1
	case query.method == methodScanDuringBuild:
		return max(1, n.cores.GetCoreCount()/2)
	default:
		return n.cores.GetCoreCount()
	}
}

// scanShards is the node's scanFunc.
func (n *queryNode) scanShards(ctx context.Context, space vector.Space, shards []*servedShard, queries []searchQuery) (results []attemptOutcome) {
	input := acquireScanInput(shards)
	defer n.releaseInBackground(input)
	job := n.cores.StartJob(ctx, queries[0].getClass(shards))
	defer job.Finish()
	err := replica.GuardReads(slices.Values(input.viewPointers), func() error {
		results = n.scanViews(ctx, space, job, input, queries)
		return nil
	})
	usage := job.Finish()
	if err != nil {
		return repeatFailure(status.Error(codes.Unavailable, err.Error()), len(queries))
	}
	cost := searchCost{queueTime: usage.WaitTime, cpuTime: usage.RunTime / time.Duration(len(queries))}
	for _, view := range input.viewPointers {
		cost.vectorCount += int(view.LiveRowCount())
	}
	for index := range results {
		results[index].cost = cost
	}
	return results
}

func repeatFailure(err error, queryCount int) []attemptOutcome {
	return slices.Repeat([]attemptOutcome{newFailure(err)}, queryCount)
}

// scannedQuery is one search of a batch.
type scannedQuery struct {
	*searchQuery
	// lookup is nil without a filter or grouping, and limited without a filter.
	lookup  *termLookup
	limited *limitedFilter
}

func (n *queryNode) scanViews(ctx context.Context, space vector.Space, job *scheduler.Job, input *scanInput, queries []searchQuery) []attemptOutcome {
	input.coverage.LacksLists, input.coverage.LagMs = lacksLists(queries[0].method), n.lagMs.Load()
	batch, scanQueries := make([]scannedQuery, len(queries)), make([]vector.Query, len(queries))
	for index := range queries {
		query := &batch[index]
		query.searchQuery, scanQueries[index] = &queries[index], queries[index].Query
		if query.filter != nil || query.grouping != nil {
			query.lookup = lookUpTerms(query.terms, query.filter, input.coverage, input.viewPointers)
			defer query.lookup.release()
			if query.lookup.isRefused {
				// The scan continues for the other queries of the batch.
				query.lookup.uncoverAllRows()
				query.filter.stopEvaluation()
			}
		}
		if query.filter != nil {
			query.limited = &limitedFilter{rowFilter: query.filter, rejectionLimit: query.lookup.getRejectionLimit(query.TopK)}
			query.limited.attachToScan(ctx, &scanQueries[index], &input.attributes)
			query.lookup.attachToScan(&scanQueries[index], input)
		}
	}
	n.metrics.batchSizes.Observe(float64(len(queries)))
	scanner := vector.NewSharedScanner(n.getWorkerCount(&queries[0]), func(ctx context.Context) (vector.Core, error) { return job.AcquireCore(ctx) })
	scanner.PreservesPageCache = queries[0].isBackground
	scan := func(queries []vector.Query) ([][]vector.Hit, error) {
		return scanner.Search(ctx, space, queries, input.sources.Sources)
	}
	var hits [][]vector.Hit
	var err error
	if queries[0].grouping == nil {
		hits, err = scan(scanQueries)
	} else {
		hits, err = scanGroups(scan, batch, scanQueries, input)
	}
	if err != nil {
		return repeatFailure(status.FromContextError(err).Err(), len(queries))
	}
	results := make([]attemptOutcome, len(queries))
	scanner.VisitResults(hits, func(index int) {
		if query := batch[index]; query.limited.isOverLimit() && query.filter.getError() == nil {
			results[index] = attemptOutcome{kind: outcomeFilterTooSelective}
		} else {
			results[index] = query.buildOutcome(input.sources.LocateHits(hits[index]), nil, query.lookup, input.coverage, input.viewPointers)
		}
	})
	return results
}
