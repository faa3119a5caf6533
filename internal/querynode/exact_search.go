package querynode

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// searchQuery is a validated search.
type searchQuery struct {
	vector.Query
	// filter is nil if every row matches.
	filter *rowFilter
	// grouping is nil without group_by.
	grouping *grouping
	output   outputOptions
	isExact  bool
	// targetRecall is 0 for that of the index.
	targetRecall float64
}

func parseQuery(space vector.Space, request *querypb.SearchRequest) (searchQuery, error) {
	rounded, err := space.RoundQuery(request.Vector)
	if err != nil {
		return searchQuery{}, fmt.Errorf("vector: %w", err)
	}
	if request.TopK < 1 || request.TopK > limits.MaxTopK {
		return searchQuery{}, fmt.Errorf("top_k is %d, expected 1 to %d", request.TopK, limits.MaxTopK)
	}
	query := vector.Query{Vector: rounded, TopK: int(request.TopK), MaxDistance: request.MaxDistance}
	filter, err := compileRowFilter(request.Filter)
	return searchQuery{
		Query: query, filter: filter, grouping: parseGrouping(request), output: parseOutputOptions(request), isExact: request.Exact, targetRecall: request.TargetRecall,
	}, err
}

// scanInput is one view of each covered shard, with their rows listed for the scanner.
type scanInput struct {
	views   []replica.View
	sources replica.SourceList
	// attributes is empty unless a query has a filter.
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
	defer shards[0].readers.BeginRead().EndRead()
	input = scanInputPool.Get().(*scanInput)
	coverage = loadViews(shards, func(_ *servedShard, view *replica.View) {
		view.Retain()
		input.views = append(input.views, *view)
	})
	input.sources.Reset(input.views)
	return input, coverage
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

func (n *queryNode) getScanner(filter *rowFilter) *vector.Scanner {
	if filter.isExpensive() {
		return n.interpreterScanner
	}
	return n.scanner
}

// scanShards is the node's scanFunc.
func (n *queryNode) scanShards(ctx context.Context, space vector.Space, shards []*servedShard, queries []searchQuery) []searchResult {
	input, coverage := acquireScanInput(shards)
	defer n.releaseInBackground(input)
	if slices.ContainsFunc(queries, func(query searchQuery) bool { return query.filter != nil || query.grouping != nil }) {
		input.attributes.Reset(&input.sources)
	}
	scanQueries := make([]vector.Query, len(queries))
	for index := range queries {
		scanQueries[index] = queries[index].Query
		if filter := queries[index].filter; filter != nil {
			filter.attachToQuery(ctx, &scanQueries[index], &input.attributes, n.memory.attributeIndexes)
		}
	}
	n.metrics.batchSizes.Observe(float64(len(queries)))
	scanner := n.getScanner(queries[0].filter)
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
		return slices.Repeat([]searchResult{{err: status.FromContextError(err).Err()}}, len(queries))
	}
	if err := checkCorruption(input.views); err != nil {
		return slices.Repeat([]searchResult{{err: err}}, len(queries))
	}
	results := make([]searchResult, len(queries))
	scanner.VisitResults(hits, func(index int) {
		if filterErr := queries[index].filter.getError(); filterErr != nil {
			results[index].err = status.Error(codes.InvalidArgument, filterErr.Error())
		} else {
			results[index].response, results[index].err = buildResponse(coverage, input.sources.LocateHits(hits[index]), &queries[index])
		}
	})
	return results
}
