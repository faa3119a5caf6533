package service

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/searchstream"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// nodeHits is the response of one query node to a search.
type nodeHits struct {
	*querypb.SearchResponse
	// topK is the number of hits that the node was asked for.
	topK int
	// isFirstRound means that the other calls have waited for this one, even if it has returned no probe set.
	isFirstRound bool
}

// isScanned infers the method of a node of feature version 4, which reports none.
func (h nodeHits) isScanned() bool {
	switch h.Cost.GetMethod() {
	case querypb.SearchMethod_SEARCH_METHOD_SCAN, querypb.SearchMethod_SEARCH_METHOD_SCAN_DURING_BUILD, querypb.SearchMethod_SEARCH_METHOD_SCAN_WITHOUT_LISTS:
		return true
	case querypb.SearchMethod_SEARCH_METHOD_UNSPECIFIED:
		return !h.IsApproximate
	default:
		return false
	}
}

// searchResult is the merged answer of the query nodes.
type searchResult struct {
	hits []*querypb.Hit
	// nearestHits is hits, or with reranking the candidates of the ranking by distance.
	nearestHits               []*querypb.Hit
	position                  string
	isApproximate, lacksLists bool
	// mayOmitMatches means that rank_by had candidate_count rows to reorder, so that a further match could have a higher score.
	mayOmitMatches bool
	// isScanned is true if every node has answered from a scan, which concurrent searches share.
	isScanned bool
	// isQueryVectorOutdated means that the row of a search by key has changed since its vector was read.
	isQueryVectorOutdated bool
	// queueWait is that of the planning node, plus the longest of the others.
	queueWait time.Duration
}

// hasIndex is also true for an index that is not trained yet.
func (r *reader) hasIndex(route *fanout.ReadRoute) bool {
	return r.Catalog.GetState().Indexes[route.Schema.Id] != nil
}

// usesIndex reports whether query nodes are expected to answer a search from their inverted lists.
func (r *reader) usesIndex(route *fanout.ReadRoute, isExact bool) bool {
	return !isExact && r.Catalog.GetState().Indexes[route.Schema.Id].GetCodebook() != nil
}

// hitRead is one attempt to read the hits of a search.
//
// Keys are hashed, so a node's shards hold a random share of the hits, and the first attempt asks each node only for the most
// that its share plausibly holds. If that proves too few, the next asks for all.
type hitRead struct {
	query *querypb.SearchRequest
	// packedVector is nil, or replaces the vector of query.
	packedVector []byte
	topK         int
	shardCount   int
	// hasIndex is from the gateway's catalog. DropIndex waits for the gateways, but query nodes may learn of it later.
	hasIndex bool
	// asksForAllHits makes each node return topK hits, whatever its share.
	asksForAllHits bool
	// reranking replaces that of query. It is nil exactly if that is.
	reranking *querypb.Reranking
	// earlierResponses cover the shards that this read omits, and are merged with its own.
	earlierResponses []nodeHits
	// hits is the merge of the latest responses.
	hits []*querypb.Hit
	// nearestHits and mayOmitMatches are those of searchResult.
	nearestHits    []*querypb.Hit
	mayOmitMatches bool
}

// sendCall has a value receiver, because a call may outlive its attempt.
func (h hitRead) sendCall(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (nodeHits, error) {
	request := h.buildRequest(selection)
	response, err := client.Search(ctx, request)
	return newNodeHits(request, response), err
}

// startCallInStream is a fanout.Query.StartInStream.
func (h *hitRead) startCallInStream(stream searchstream.Starter, selection *querypb.Selection, deadline time.Time, onEnd func(nodeHits, error)) (cancel func()) {
	request := h.buildRequest(selection)
	return stream.StartSearch(request, deadline, func(response *querypb.SearchResponse, err error) { onEnd(newNodeHits(request, response), err) })
}

func newNodeHits(request *querypb.SearchRequest, response *querypb.SearchResponse) nodeHits {
	return nodeHits{response, int(request.TopK), request.Selection.ReturnsProbeSet}
}

func (h *hitRead) buildRequest(selection *querypb.Selection) *querypb.SearchRequest {
	query, topK, share := h.query, h.topK, float64(len(selection.Shards))/float64(h.shardCount)
	switch {
	case h.asksForAllHits:
	case selection.ProbeSet != nil:
		topK = vector.ComputeTightSampleCapacity(topK, share)
	default:
		topK = vector.ComputeSampleCapacity(topK, share)
	}
	request := &querypb.SearchRequest{
		Selection: selection, PackedVector: h.packedVector, Text: query.Text, Reranking: h.reranking, Key: query.Key, TopK: uint32(topK),
		Filter: query.Filter, MaxDistance: query.MaxDistance, GroupBy: query.GroupBy, GroupSize: query.GroupSize,
		Exact: query.Exact || !h.hasIndex, TargetRecall: query.TargetRecall, IsBackground: query.IsBackground, UsesStoredVector: query.UsesStoredVector,
		IncludeVector: query.IncludeVector, OutputAttributes: query.OutputAttributes, OmitAttributes: query.OmitAttributes,
	}
	if h.packedVector == nil {
		request.Vector = query.Vector
	}
	return request
}

// mergeResponses is a fanout.Query.Refine.
func (h *hitRead) mergeResponses(responses []nodeHits) fanout.SendFunc[nodeHits] {
	if responses = append(slices.Clip(responses), h.earlierResponses...); h.reranking != nil {
		return h.mergeCandidates(responses)
	}
	lists := make([]hitList, len(responses))
	for index, response := range responses {
		lists[index] = hitList{response.Hits, len(response.Hits) >= response.topK}
	}
	var isComplete bool
	if h.hits, isComplete = mergeHits(lists, h.topK, int(h.query.GroupSize)); isComplete {
		h.nearestHits = h.hits
		return nil
	}
	h.asksForAllHits = true
	return h.sendCall
}

// findBestHits returns the topK nearest rows of read.Shards. It ignores the selection and the
// top_k of query. The caller may also set the Rows, ExpectedWait and IsRefusable of read.
// With query.Reranking, topK is the length of each ranking, and the result has its hit_count best hits.
func (r *reader) findBestHits(ctx context.Context, route *fanout.ReadRoute, query *querypb.SearchRequest, topK int, read fanout.Query[nodeHits]) (searchResult, error) {
	hits := r.newHitRead(route, query, topK, len(read.Shards))
	read.Refine = hits.mergeResponses
	responses, position, err := r.readHits(ctx, route, hits, read)
	return hits.buildResult(responses, position), err
}

// hasGroupedRanking reports whether query nodes apply the group_by of query. The rankings of candidates have no groups.
func hasGroupedRanking(query *querypb.SearchRequest) bool {
	return query.GroupBy != "" && query.Reranking == nil
}

func (r *reader) newHitRead(route *fanout.ReadRoute, query *querypb.SearchRequest, topK, shardCount int) *hitRead {
	hits := &hitRead{
		query: query, topK: topK, shardCount: shardCount, hasIndex: r.hasIndex(route), reranking: query.Reranking,
		// With group_by, other nodes can hold nearer rows of the groups of all of a node's hits.
		asksForAllHits: hasGroupedRanking(query) || query.Reranking.GetRanksAllMatches(),
	}
	// A node would round the vector to the stored type anyway, so the smaller encoding changes no result. A search by text may have none.
	if len(query.Vector) > 0 && r.Catalog.GetState().FeatureVersion >= feature.Version5 {
		if hits.packedVector = vector.AsBytes(query.Vector); route.Space.Type != vectortype.Float32 {
			hits.packedVector = route.Space.Type.AppendEncoded(nil, query.Vector)
		}
	}
	return hits
}

// readHits sends the calls of hits to read.Shards.
func (r *reader) readHits(ctx context.Context, route *fanout.ReadRoute, hits *hitRead, read fanout.Query[nodeHits]) (_ []nodeHits, position string, _ error) {
	query := hits.query
	read.Send, read.StartInStream, read.IsBackground = hits.sendCall, hits.startCallInStream, query.IsBackground
	if read.UsesIndex = r.usesIndex(route, query.Exact); read.UsesIndex && !hasGroupedRanking(query) && len(read.Shards) == len(route.AllShards) {
		read.AcceptsProbeSet, read.QueryHash = true, xxhash.Sum64(vector.AsBytes(query.Vector))
	}
	return fanout.ReadShards(ctx, r.Reader, route, read)
}

// buildResult takes the responses of the latest merge.
func (h *hitRead) buildResult(responses []nodeHits, position string) searchResult {
	result := searchResult{hits: h.hits, nearestHits: h.nearestHits, position: position, mayOmitMatches: h.mayOmitMatches, isScanned: true}
	var planningWait time.Duration
	for _, response := range responses {
		result.isApproximate = result.isApproximate || response.IsApproximate
		result.isQueryVectorOutdated = result.isQueryVectorOutdated || response.IsQueryVectorOutdated
		result.isScanned = result.isScanned && response.isScanned()
		result.lacksLists = result.lacksLists || response.Coverage.LacksLists
		if result.queueWait = max(result.queueWait, planningWait+time.Duration(response.QueueWaitNs)); response.isFirstRound {
			planningWait = result.queueWait
		}
	}
	return result
}
