package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

// maxBatchConcurrency is enough searches for a query node to use all its cores and to share its scans.
const maxBatchConcurrency = 64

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
	var startedCount, responseSize atomic.Int64
	workers, workerContext := errgroup.WithContext(ctx)
	runSearches := func() (err error) {
		for index := int(startedCount.Add(1)) - 1; index < len(results); index = int(startedCount.Add(1)) - 1 {
			search := searches[index]
			search.isInBatch = true
			gate := getSearchGate(route, search.SearchRequest, admission.SearchIsInBatch)
			if results[index], positions[index], err = r.runSearch(reservations[index].Attach(workerContext), route, search, gate); err != nil {
				return prependSearchIndex(index, err)
			}
			if countCandidates(search.SearchRequest) > 0 {
				// The candidates of all searches together could take most of the gateway's limit.
				reservations[index].ShrinkPart(admission.RequestOverheadBytes + search.SizeVT() + results[index].GetMemorySize())
			}
			if err := encode.CheckResponseSize(int(responseSize.Add(int64(results[index].SizeVT())))); err != nil {
				return err
			}
		}
		return nil
	}
	for range concurrency {
		workers.Go(func() error { return r.Panics.Contain(runSearches) })
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	position, err := mergePositions(route, positions)
	return encode.NewBatch(results, position), err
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
