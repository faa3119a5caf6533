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
	firstShare := 0.0
	if query.GroupBy != "" {
		// Other nodes can hold nearer rows of the groups of all of a node's hits.
		firstShare = 1
	}
	newSend := func(minShare float64) fanout.SendFunc[partialHits] {
		return func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (partialHits, error) {
			topK := vector.ComputeSampleCapacity(int(query.TopK), max(minShare, float64(len(selection.Shards))/float64(len(plan.AllShards))))
			// Package searchstream carries this call to querynode's Search.
			response, err := client.Search(ctx, &querypb.SearchRequest{
				Selection: selection, Vector: query.Vector, TopK: uint32(topK), Filter: query.Filter, MaxDistance: query.MaxDistance,
				Exact: query.Exact, TargetRecall: query.TargetRecall, GroupBy: query.GroupBy, GroupSize: query.GroupSize,
				IncludeVector: query.IncludeVector, OutputAttributes: query.OutputAttributes, OmitAttributes: query.OmitAttributes,
			})
			// A response with query.TopK hits completes the merge by itself.
			return partialHits{response, len(response.GetHits()) >= topK}, err
		}
	}
	var responses []partialHits
	responses, result.position, err = fanout.ReadShards(ctx, r.Reader, plan, fanout.Query[partialHits]{
		Shards: plan.AllShards, Rows: reservation, Send: newSend(firstShare),
		Refine: func(responses []partialHits) fanout.SendFunc[partialHits] {
			var isComplete bool
			if result.hits, isComplete = mergeHits(responses, int(query.TopK), int(query.GroupSize)); isComplete {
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
//
// It keeps the best groupSize hits of a group. A node has dropped only rows that the merge would drop too, and every
// prefix of its response gives the merge at least as many hits, so a response with topK hits still completes it.
func mergeHits(responses []partialHits, topK, groupSize int) (hits []*querypb.Hit, isComplete bool) {
	hitCount := 0
	for _, response := range responses {
		hitCount += len(response.Hits)
	}
	hits, usedCounts := make([]*querypb.Hit, 0, min(topK, hitCount)), make([]int, len(responses))
	hitCountsByGroup := map[string]int{}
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
		if usedCounts[bestIndex]++; len(best.Group) > 0 {
			if hitCountsByGroup[string(best.Group)] == groupSize {
				continue
			}
			hitCountsByGroup[string(best.Group)]++
		}
		hits = append(hits, best)
	}
	return hits, true
}
