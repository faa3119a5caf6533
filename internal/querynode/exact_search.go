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
	views      []replica.View
	sources    replica.SourceList
	attributes replica.AttributeReader
}

var scanInputPool = sync.Pool{New: func() any { return new(scanInput) }}

// checkCorruption covers every report for the replicas, because another read may have indexed corrupt attributes.
func checkCorruption[View interface{ GetCorruption() error }](views []View) error {
	for _, view := range views {
		if err := view.GetCorruption(); err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
	}
	return nil
}

// acquireScanInput takes references, because a scan can take seconds and must not delay the release of later views.
func acquireScanInput(shards []*servedShard) (input *scanInput, coverage *querypb.Coverage) {
	read := shards[0].readers.BeginRead()
	defer read.EndRead()
	input = scanInputPool.Get().(*scanInput)
	coverage = loadViews(read, shards, func(_ *servedShard, view *replica.View) {
		view.Retain()
		input.views = append(input.views, *view)
	})
	input.sources.Reset(input.views)
	input.attributes.Reset(&input.sources)
	return input, coverage
}

func (s *scanInput) iterateViews(yield func(*replica.View) bool) {
	for index := range s.views {
		if !yield(&s.views[index]) {
			return
		}
	}
}

func (s *scanInput) release() {
	s.sources.Reset(nil)
	s.attributes.Reset(&s.sources)
	replica.ReleaseAll(s.views)
	clear(s.views)
	s.views = s.views[:0]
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

// newScanner returns a scanner for the batch of query, whose workers belong to job.
func (n *queryNode) newScanner(job *scheduler.Job, query *searchQuery) *vector.Scanner {
	workerCount := n.cores.GetCoreCount()
	if query.isBackground {
		workerCount = 1
	} else if query.method == methodScanDuringBuild {
		workerCount = max(1, workerCount/2)
	}
	return vector.NewSharedScanner(workerCount, func(ctx context.Context) (vector.Core, error) { return job.AcquireCore(ctx) })
}

// scanShards is the node's scanFunc.
func (n *queryNode) scanShards(ctx context.Context, space vector.Space, shards []*servedShard, queries []searchQuery) (results []attemptOutcome) {
	input, coverage := acquireScanInput(shards)
	defer n.releaseInBackground(input)
	job := n.cores.StartJob(ctx, queries[0].getClass(shards))
	err := replica.GuardReads(input.iterateViews, func() error {
		results = n.scanViews(ctx, space, job, input, coverage, queries)
		return nil
	})
	usage := job.Finish()
	if err != nil {
		return repeatFailure(status.Error(codes.Unavailable, err.Error()), len(queries))
	}
	cost := searchCost{queueTime: usage.WaitTime, cpuTime: usage.RunTime / time.Duration(len(queries))}
	for view := range input.iterateViews {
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

func (n *queryNode) scanViews(
	ctx context.Context, space vector.Space, job *scheduler.Job, input *scanInput, coverage *querypb.Coverage, queries []searchQuery,
) []attemptOutcome {
	coverage.LacksLists, coverage.LagMs = lacksLists(queries[0].method), n.lagMs.Load()
	scanQueries := make([]vector.Query, len(queries))
	for index := range queries {
		scanQueries[index] = queries[index].Query
		if filter := queries[index].filter; filter != nil {
			filter.attachToQuery(ctx, &scanQueries[index], &input.attributes, n.memory.attributeIndexes)
			if queries[index].appliesFilterFirst {
				selectAcceptedRows(&scanQueries[index])
			}
		}
	}
	n.metrics.batchSizes.Observe(float64(len(queries)))
	scanner := n.newScanner(job, &queries[0])
	scan := func(queries []vector.Query) ([][]vector.Hit, error) {
		return scanner.Search(ctx, space, queries, input.sources.Sources)
	}
	var hits [][]vector.Hit
	var err error
	if queries[0].grouping == nil {
		hits, err = scan(scanQueries)
	} else {
		hits, err = scanGroups(scan, queries, scanQueries, &input.attributes, n.memory.attributeIndexes)
	}
	if err != nil {
		return repeatFailure(status.FromContextError(err).Err(), len(queries))
	}
	if err := checkCorruption(input.views); err != nil {
		return repeatFailure(err, len(queries))
	}
	results := make([]attemptOutcome, len(queries))
	scanner.VisitResults(hits, func(index int) {
		if filterErr := queries[index].filter.getError(); filterErr != nil {
			results[index] = newFailure(status.Error(codes.InvalidArgument, filterErr.Error()))
		} else {
			results[index] = newFinalOutcome(buildResponse(coverage, input.sources.LocateHits(hits[index]), &queries[index]))
		}
		if response := results[index].response; response != nil {
			response.IsQueryVectorOutdated = queries[index].row.isOutdated(coverage, func(viewIndex int) *replica.View { return &input.views[viewIndex] })
		}
	})
	return results
}
