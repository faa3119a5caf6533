package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

const (
	// maxBatchConcurrency is enough searches for a query node to use all its cores and to share its scans.
	maxBatchConcurrency = 64
	// Each further round of a batch divides its concurrency by batchConcurrencyDivisor.
	batchConcurrencyDivisor = 4
	// batchRoundDelay lets other query nodes release the memory of the calls that a refusal has canceled.
	batchRoundDelay = 20 * time.Millisecond
)

// searchBatch runs all searches with one route, so none can reach another collection, even if an alias is switched.
func (r *reader) searchBatch(ctx context.Context, request *veclogv1.BatchSearchRequest) (*encode.Batch, error) {
	route, searches, err := r.routeBatch(ctx, request)
	if err != nil {
		return nil, err
	}
	concurrency := min(maxBatchConcurrency, len(request.Searches))
	for _, search := range request.Searches {
		// The searches in flight take at most the memory of the largest single search.
		concurrency = min(concurrency, limits.MaxTopK/max(countReadHits(search), countCandidates(search)))
	}
	results, positions := make([]*encode.Rows, len(request.Searches)), make([]string, len(request.Searches))
	reservations := admission.GetReservation(ctx).Split(len(request.Searches))
	var responseSize atomic.Int64
	err = r.runBatchSearches(ctx, len(searches), concurrency, func(ctx context.Context, index int) (err error) {
		search, reservation := searches[index], &reservations[index]
		search.isInBatch = true
		gate := getSearchGate(route, search.SearchRequest, admission.SearchIsInBatch)
		if results[index], positions[index], err = r.runSearch(reservation.Attach(ctx), route, search, gate); err != nil {
			reservation.ShrinkPart(admission.RequestOverheadBytes + search.SizeVT())
			return prependSearchIndex(index, err)
		}
		if countCandidates(search.SearchRequest) > 0 {
			// The candidates of all searches together could take most of the gateway's limit.
			reservation.ShrinkPart(admission.RequestOverheadBytes + search.SizeVT() + results[index].GetMemorySize())
		}
		return encode.CheckResponseSize(int(responseSize.Add(int64(results[index].SizeVT()))))
	})
	if err != nil {
		return nil, err
	}
	position, err := mergePositions(route, positions)
	return encode.NewBatch(results, position), err
}

// runBatchSearches calls runSearch until it has succeeded for each index below searchCount, with up to concurrency workers.
//
// The searches of one batch can exhaust a query node's limits by themselves. A worker whose search is refused therefore exits, and the
// next round has fewer workers. Only the refusal of a search that runs alone fails the batch (journal/bugs/batch-refused-on-idle-node.md).
func (r *reader) runBatchSearches(ctx context.Context, searchCount, concurrency int, runSearch func(ctx context.Context, index int) error) error {
	pendingIndexes := make(chan int, searchCount)
	for index := range searchCount {
		pendingIndexes <- index
	}
	runWorker := func(ctx context.Context) error {
		for {
			select {
			case index := <-pendingIndexes:
				if err := runSearch(ctx, index); err != nil {
					if concurrency == 1 || !apierror.Convert(err).IsQueryNodeFull {
						return err
					}
					pendingIndexes <- index
					return nil
				}
			default:
				return nil
			}
		}
	}
	for {
		workers, workerContext := errgroup.WithContext(ctx)
		for range concurrency {
			workers.Go(func() error { return r.Panics.Contain(func() error { return runWorker(workerContext) }) })
		}
		if err := workers.Wait(); err != nil || len(pendingIndexes) == 0 {
			return err
		}
		concurrency = max(concurrency/batchConcurrencyDivisor, 1)
		if err := wait.Sleep(ctx, batchRoundDelay); err != nil {
			return err
		}
	}
}

// routeBatch admits and validates every search before any runs.
func (r *reader) routeBatch(ctx context.Context, request *veclogv1.BatchSearchRequest) (*fanout.ReadRoute, []validSearch, error) {
	if len(request.Searches) == 0 {
		return nil, nil, apierror.NewInvalid("searches: list is empty, expected 1 to %d searches", limits.MaxBatchSearchCount)
	}
	if err := mergeRequirements(request); err != nil {
		return nil, nil, err
	}
	route, err := r.RouteRead(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	hitCount, searches := 0, make([]validSearch, len(request.Searches))
	for index, search := range request.Searches {
		if err := checkSearchGate(ctx, getSearchGate(route, search, admission.SearchIsInBatch)); err != nil {
			return nil, nil, err
		}
		searches[index], err = r.validateSearch(ctx, route, search)
		if err := cmp.Or(validateSearchTarget(route, request, search), err); err != nil {
			return nil, nil, prependSearchIndex(index, err)
		}
		hitCount += countReadHits(search)
	}
	if hitCount > limits.MaxBatchHitCount {
		return nil, nil, apierror.NewInvalid("searches: offset and top_k add up to %d, expected at most %d", hitCount, limits.MaxBatchHitCount)
	}
	route, err = r.ResolveHeads(ctx, route)
	return route, searches, err
}

// mergeRequirements adds the positions and consistency of each search to those of the batch.
func mergeRequirements(batch *veclogv1.BatchSearchRequest) error {
	if err := fanout.ValidateConsistency(batch.Consistency); err != nil {
		return err
	}
	for index, search := range batch.Searches {
		if err := fanout.ValidateConsistency(search.Consistency); err != nil {
			return prependSearchIndex(index, err)
		}
		if batch.Positions = append(batch.Positions, search.Positions...); search.Consistency == fanout.ConsistencyStrong {
			batch.Consistency = fanout.ConsistencyStrong
		}
	}
	return nil
}

func validateSearchTarget(route *fanout.ReadRoute, batch *veclogv1.BatchSearchRequest, search *veclogv1.SearchRequest) error {
	switch {
	case search.Collection != "" && search.Collection != batch.Collection:
		return apierror.NewInvalid("collection: value is %.80q, expected none or that of the batch, %q", search.Collection, batch.Collection)
	case !route.MatchesID(search.ExpectedId):
		return apierror.NewInvalid("expected_id: value is %.64q, expected none or the ID of the batch's collection, %q", search.ExpectedId, shard.FormatCollectionID(route.Schema.Id))
	}
	return nil
}

func prependSearchIndex(index int, err error) error {
	failure := *apierror.Convert(err)
	failure.Message = fmt.Sprintf("searches[%d]: %s", index, failure.Message)
	return &failure
}

// mergePositions returns the token with the highest position of each shard.
func mergePositions(route *fanout.ReadRoute, tokens []string) (string, error) {
	positions := make([]uint64, route.Schema.ShardCount)
	for _, text := range slices.Compact(tokens) {
		decoded, err := token.Decode(text)
		if err != nil {
			return "", err
		}
		for _, entry := range decoded.Entries {
			positions[entry.Shard] = max(positions[entry.Shard], entry.Position)
		}
	}
	return token.FromPositions(route.Schema.Id, positions).Encode(), nil
}
