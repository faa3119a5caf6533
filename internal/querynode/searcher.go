package querynode

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// collectionSearcher answers a query from one view of each of shards, which belong to one collection and must not be empty.
// Every search starts at an indexSearcher, which passes exact searches to the node's searchQueue.
type collectionSearcher interface {
	Search(ctx context.Context, shards []*servedShard, query searchQuery) (*querypb.SearchResponse, error)
}

// indexSearcher searches a collection's inverted lists, and passes to exact what they cannot answer.
type indexSearcher struct {
	index *liveindex.Collection
	exact collectionSearcher
	// getScanner returns the scanner whose workers a search with the filter shares.
	getScanner func(*rowFilter) *vector.Scanner
	// threads lets the log's consumers, and other nodes on the machine, run before searches.
	threads *processors.LowPriorityPool
}

var viewBufferPool = sync.Pool{New: func() any { return new([]*replica.View) }}

// Search implements collectionSearcher.
func (s indexSearcher) Search(ctx context.Context, shards []*servedShard, query searchQuery) (*querypb.SearchResponse, error) {
	if query.isExact || !s.index.IsServing() {
		return s.exact.Search(ctx, shards, query)
	}
	listQuery := postings.Query{Vector: query.Vector, TopK: query.TopK, MaxDistance: query.MaxDistance}
	if query.filter != nil {
		query.filter.attachToListQuery(ctx, &listQuery)
	}
	query.requestGroupSummaries(&listQuery)
	var response *querypb.SearchResponse
	err := s.index.RunWithSummaries(ctx, listQuery, func(listQuery postings.Query) (err error) {
		searchLists := func() { response, err = s.searchLists(ctx, shards, query, listQuery) }
		if waitErr := s.getScanner(query.filter).RunOnWorker(ctx, func() { s.threads.Run(searchLists) }); waitErr != nil {
			return status.FromContextError(waitErr).Err()
		}
		return err
	})
	if errors.Is(err, liveindex.ErrNeedsExactSearch) {
		return s.exact.Search(ctx, shards, query)
	}
	return response, err
}

func (s indexSearcher) searchLists(ctx context.Context, shards []*servedShard, query searchQuery, listQuery postings.Query) (*querypb.SearchResponse, error) {
	search, err := s.index.BeginSearch(query.targetRecall)
	if err != nil {
		return nil, err
	}
	defer search.End()
	defer shards[0].readers.BeginRead().EndRead()
	views := viewBufferPool.Get().(*[]*replica.View)
	defer func() {
		clear(*views)
		*views = (*views)[:0]
		viewBufferPool.Put(views)
	}()
	coverage := loadViews(shards, func(served *servedShard, view *replica.View) {
		search.AddView(served.index, view)
		*views = append(*views, view)
	})

	result, err := findListHits(ctx, search, listQuery, query.grouping, query.filter.getSelector())
	switch {
	case ctx.Err() != nil:
		return nil, status.FromContextError(ctx.Err()).Err()
	case query.filter.getError() != nil:
		return nil, status.Error(codes.InvalidArgument, query.filter.getError().Error())
	case errors.Is(err, liveindex.ErrNeedsExactSearch):
		return nil, err
	case err != nil:
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if err := checkCorruption(*views); err != nil {
		return nil, err
	}
	response, err := buildResponse(coverage, result.Hits, &query)
	if err == nil {
		response.IsApproximate = !result.IsExact
	}
	return response, err
}
