package service

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// nodeHits is the response of one query node to a search.
type nodeHits struct {
	*querypb.SearchResponse
	// topKs has the number of hits that the node was asked for in each stage.
	topKs []uint32
}

func (n nodeHits) selectStage(stage int) hitList {
	hits := n.GetHits()
	if len(n.topKs) > 1 {
		hits = slices.DeleteFunc(slices.Clone(hits), func(hit *querypb.Hit) bool { return hit.Stages&(1<<stage) == 0 })
	}
	return hitList{hits, len(hits) >= int(n.topKs[stage])}
}

// searchResult is the merged answer of the query nodes.
type searchResult struct {
	// ranking is described at mergeStages.
	ranking                   []*querypb.Hit
	position                  string
	isApproximate, lacksLists bool
	// queueWait is the longest of the query nodes.
	queueWait time.Duration
}

// usesIndex reports whether query nodes are expected to answer a search from their inverted lists.
func (r *reader) usesIndex(plan *fanout.Plan, isExact bool) bool {
	return !isExact && r.Catalog.GetState().Indexes[plan.Schema.Id].GetCodebook() != nil
}

// findBestHits answers query, which has neither a selection nor a top_k, over all shards. depths has the top_k of each stage.
//
// Keys are hashed, so a node's shards hold a random share of the hits, and the first attempt asks each node only for the most
// that its share plausibly holds. If that proves too few in a stage, the second asks for all from that stage on.
func (r *reader) findBestHits(
	ctx context.Context, plan *fanout.Plan, reservation *fanout.RowReservation, query *querypb.SearchRequest, depths []int, expectedWait time.Duration,
) (result searchResult, err error) {
	newSend := func(firstFullStage int) fanout.SendFunc[nodeHits] {
		return func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (nodeHits, error) {
			topKs := make([]uint32, len(depths))
			for stage, depth := range depths {
				if topKs[stage] = uint32(depth); stage < firstFullStage {
					topKs[stage] = uint32(vector.ComputeSampleCapacity(depth, float64(len(selection.Shards))/float64(len(plan.AllShards))))
				}
			}
			// Package searchstream carries this call to querynode's Search.
			response, err := client.Search(ctx, &querypb.SearchRequest{
				Selection: selection, Vector: query.Vector, TopK: topKs[len(topKs)-1], EarlierTopKs: topKs[:len(topKs)-1],
				Filter: query.Filter, MaxDistance: query.MaxDistance, GroupBy: query.GroupBy, GroupSize: query.GroupSize,
				Exact: query.Exact, TargetRecall: query.TargetRecall, IsBackground: query.IsBackground,
				IncludeVector: query.IncludeVector, OutputAttributes: query.OutputAttributes, OmitAttributes: query.OmitAttributes,
			})
			return nodeHits{response, topKs}, err
		}
	}
	read := fanout.Query[nodeHits]{
		Shards: plan.AllShards, Rows: reservation, Send: newSend(len(depths)), ExpectedWait: expectedWait, IsBackground: query.IsBackground,
		Refine: func(responses []nodeHits) fanout.SendFunc[nodeHits] {
			ranking, incompleteStage, isComplete := mergeStages(responses, depths, int(query.GroupSize))
			if result.ranking = ranking; isComplete {
				return nil
			}
			return newSend(incompleteStage)
		},
	}
	if query.GroupBy != "" {
		// Other nodes can hold nearer rows of the groups of all of a node's hits.
		read.Send = newSend(0)
	}
	if read.UsesIndex = r.usesIndex(plan, query.Exact); read.UsesIndex {
		read.QueryHash = xxhash.Sum64(vector.AsBytes(query.Vector))
	}
	var responses []nodeHits
	responses, result.position, err = fanout.ReadShards(ctx, r.Reader, plan, read)
	for _, response := range responses {
		result.isApproximate = result.isApproximate || response.IsApproximate
		result.lacksLists = result.lacksLists || response.Coverage.LacksLists
		result.queueWait = max(result.queueWait, time.Duration(response.QueueWaitNs))
	}
	return result, err
}
