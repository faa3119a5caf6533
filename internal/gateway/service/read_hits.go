package service

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// nodeHits is the response of one query node to a search.
type nodeHits struct {
	*querypb.SearchResponse
	// topKs has the number of hits that the node was asked for in each stage.
	topKs       []uint32
	followsPlan bool
	// isFirstRound means that the other calls have waited for this one, even if it has returned no plan.
	isFirstRound bool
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
	// isQueryVectorOutdated means that the row of a search by key has changed since its vector was read.
	isQueryVectorOutdated bool
	// queueWait is that of the planning node, plus the longest of the others.
	queueWait time.Duration
}

// usesIndex reports whether query nodes are expected to answer a search from their inverted lists.
func (r *reader) usesIndex(plan *fanout.Plan, isExact bool) bool {
	return !isExact && r.Catalog.GetState().Indexes[plan.Schema.Id].GetCodebook() != nil
}

// hitRead is one attempt to read the hits of a search.
//
// Keys are hashed, so a node's shards hold a random share of the hits, and the first attempt asks each node only for the most
// that its share plausibly holds. If that proves too few, the next asks for all.
type hitRead struct {
	query      *querypb.SearchRequest
	depths     []int
	shardCount int
	// hasIndex is from the gateway's catalog. DropIndex waits for the gateways, but query nodes may learn of it later.
	hasIndex bool
	// A node is asked for all hits from firstFullStage on, or from firstFullPlannedStage if it follows a plan.
	firstFullStage, firstFullPlannedStage int
	ranking                               []*querypb.Hit
}

// sendCall has a value receiver, because a call may outlive its attempt.
func (h hitRead) sendCall(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (nodeHits, error) {
	query, topKs, firstFullStage, computeCapacity := h.query, make([]uint32, len(h.depths)), h.firstFullStage, vector.ComputeSampleCapacity
	if selection.Plan != nil {
		firstFullStage, computeCapacity = h.firstFullPlannedStage, vector.ComputeTightSampleCapacity
	}
	for stage, depth := range h.depths {
		if topKs[stage] = uint32(depth); stage < firstFullStage {
			topKs[stage] = uint32(computeCapacity(depth, float64(len(selection.Shards))/float64(h.shardCount)))
		}
	}
	// Package searchstream carries this call to querynode's Search.
	response, err := client.Search(ctx, &querypb.SearchRequest{
		Selection: selection, Vector: query.Vector, Key: query.Key, TopK: topKs[len(topKs)-1], EarlierTopKs: topKs[:len(topKs)-1],
		Filter: query.Filter, MaxDistance: query.MaxDistance, GroupBy: query.GroupBy, GroupSize: query.GroupSize,
		Exact: query.Exact || !h.hasIndex, TargetRecall: query.TargetRecall, IsBackground: query.IsBackground,
		IncludeVector: query.IncludeVector, OutputAttributes: query.OutputAttributes, OmitAttributes: query.OmitAttributes,
	})
	return nodeHits{response, topKs, selection.Plan != nil, selection.ReturnsPlan}, err
}

// mergeResponses is a fanout.Query.Refine.
func (h *hitRead) mergeResponses(responses []nodeHits) fanout.SendFunc[nodeHits] {
	ranking, incompleteStage, isComplete := mergeStages(responses, h.depths, int(h.query.GroupSize))
	if h.ranking = ranking; isComplete {
		return nil
	}
	// A greater top_k changes which rows a node finds, unless it follows a plan. Such nodes are therefore asked first.
	if h.firstFullPlannedStage == 0 || !slices.ContainsFunc(responses, func(response nodeHits) bool { return response.followsPlan }) {
		h.firstFullStage = incompleteStage
	}
	h.firstFullPlannedStage = 0
	return h.sendCall
}

// findBestHits answers query, which has neither a selection nor a top_k, over all shards. depths has the top_k of each stage.
func (r *reader) findBestHits(
	ctx context.Context, plan *fanout.Plan, reservation *fanout.RowReservation, query *querypb.SearchRequest, depths []int, expectedWait time.Duration,
) (searchResult, error) {
	return r.findBestHitsInShards(ctx, plan, plan.AllShards, reservation, query, depths, expectedWait)
}

// findBestHitsInShards takes ascending shards. Only an exact query may omit some.
func (r *reader) findBestHitsInShards(
	ctx context.Context, plan *fanout.Plan, shards []uint32, reservation *fanout.RowReservation, query *querypb.SearchRequest, depths []int, expectedWait time.Duration,
) (searchResult, error) {
	hits := &hitRead{query: query, depths: depths, shardCount: len(shards), firstFullStage: len(depths), firstFullPlannedStage: len(depths)}
	hits.hasIndex = r.Catalog.GetState().Indexes[plan.Schema.Id] != nil
	if query.GroupBy != "" {
		// Other nodes can hold nearer rows of the groups of all of a node's hits.
		hits.firstFullStage = 0
	}
	read := fanout.Query[nodeHits]{
		Shards: shards, Rows: reservation, Send: hits.sendCall, Refine: hits.mergeResponses, ExpectedWait: expectedWait, IsBackground: query.IsBackground,
	}
	if read.UsesIndex = r.usesIndex(plan, query.Exact); read.UsesIndex {
		read.QueryHash = xxhash.Sum64(vector.AsBytes(query.Vector))
		read.AcceptsPlan = query.GroupBy == "" && r.Catalog.GetState().FeatureVersion >= feature.Version3
	}
	responses, position, err := fanout.ReadShards(ctx, r.Reader, plan, read)
	result := searchResult{ranking: hits.ranking, position: position}
	var planningWait time.Duration
	for _, response := range responses {
		result.isApproximate = result.isApproximate || response.IsApproximate
		result.isQueryVectorOutdated = result.isQueryVectorOutdated || response.IsQueryVectorOutdated
		result.lacksLists = result.lacksLists || response.Coverage.LacksLists
		if result.queueWait = max(result.queueWait, planningWait+time.Duration(response.QueueWaitNs)); response.isFirstRound {
			planningWait = result.queueWait
		}
	}
	return result, err
}
