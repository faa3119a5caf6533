package service

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// partialHits is the response of one query node to a search.
type partialHits struct {
	*querypb.SearchResponse
	// isTruncated is true if the node may hold further hits, all worse than those of the response.
	isTruncated bool
}

// searchResult is the merged answer of the query nodes.
type searchResult struct {
	hits          []*querypb.Hit
	position      string
	isApproximate bool
}

// findBestHits returns the ordered hits of query, which has no selection, over all shards.
//
// Keys are hashed, so a node's shards hold a random share of the hits, and the first attempt asks each node only
// for the most that its share plausibly holds. If that proves too few, the second asks for all.
func (r *reader) findBestHits(
	ctx context.Context, plan *fanout.Plan, reservation *fanout.RowReservation, query *querypb.SearchRequest,
) (result searchResult, err error) {
	if index := r.Catalog.Snapshot().Indexes[plan.Schema.Id]; index.GetCodebook() != nil && !query.Exact {
		indexPlan := *plan
		indexPlan.UsesIndex, plan = true, &indexPlan
	}
	newSend := func(minShare float64) fanout.SendFunc[partialHits] {
		return func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (partialHits, error) {
			topK := vector.ComputeSampleCapacity(int(query.TopK), max(minShare, float64(len(selection.Shards))/float64(len(plan.AllShards))))
			response, err := client.Search(ctx, &querypb.SearchRequest{
				Selection: selection, Vector: query.Vector, TopK: uint32(topK), Filter: query.Filter, MaxDistance: query.MaxDistance,
				Exact: query.Exact, TargetRecall: query.TargetRecall,
			})
			// A response with query.TopK hits completes the merge by itself.
			return partialHits{response, len(response.GetHits()) >= topK}, err
		}
	}
	var responses []partialHits
	responses, result.position, err = fanout.ReadShards(ctx, r.Reader, plan, fanout.Query[partialHits]{
		Shards: plan.AllShards, Rows: reservation, Send: newSend(0),
		Refine: func(responses []partialHits) fanout.SendFunc[partialHits] {
			var isComplete bool
			if result.hits, isComplete = mergeHits(responses, int(query.TopK)); isComplete {
				return nil
			}
			return newSend(1)
		},
	})
	result.isApproximate = slices.ContainsFunc(responses, partialHits.GetIsApproximate)
	return result, err
}

// mergeHits returns the topK best hits, unless it needs one after the end of a truncated response. The responses
// cover disjoint shards, so no key repeats.
func mergeHits(responses []partialHits, topK int) (hits []*querypb.Hit, isComplete bool) {
	hitCount := 0
	for _, response := range responses {
		hitCount += len(response.Hits)
	}
	hits, usedCounts := make([]*querypb.Hit, 0, min(topK, hitCount)), make([]int, len(responses))
	for len(hits) < topK {
		var best *querypb.Hit
		var bestIndex int
		for index, response := range responses {
			if usedCounts[index] < len(response.Hits) {
				if hit := response.Hits[usedCounts[index]]; best == nil || hit.Distance < best.Distance || hit.Distance == best.Distance && hit.Key < best.Key {
					best, bestIndex = hit, index
				}
			} else if response.isTruncated {
				return nil, false
			}
		}
		if best == nil {
			break
		}
		hits = append(hits, best)
		usedCounts[bestIndex]++
	}
	return hits, true
}
