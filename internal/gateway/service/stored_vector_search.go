package service

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

// findHitsOfStoredVector is findBestHits for a search by key over all shards. The shard of the key answers first, with the vector
// that the row has at that time, and the other shards then get that vector.
//
// A search with a vector that the gateway has read would never end if the row gets a new one within each round trip.
func (r *reader) findHitsOfStoredVector(ctx context.Context, route *fanout.ReadRoute, query *querypb.SearchRequest, read fanout.Query[nodeHits]) (searchResult, error) {
	result, lacksContent, err := r.readHitsOfStoredVector(ctx, route, query, read, false)
	if err == nil && lacksContent {
		result, _, err = r.readHitsOfStoredVector(ctx, route, query, read, true)
	}
	return result, err
}

// readHitsOfStoredVector is one attempt. Unless it has needsAllContent, it reports lacksContent if reranking selects a row without content.
func (r *reader) readHitsOfStoredVector(
	ctx context.Context, route *fanout.ReadRoute, query *querypb.SearchRequest, read fanout.Query[nodeHits], needsAllContent bool,
) (_ searchResult, lacksContent bool, _ error) {
	keyShard, topK, shardCount := shard.RouteKey(query.Key, route.Schema.ShardCount), int(query.TopK), len(route.AllShards)
	// This response cannot be repeated with the same vector, so it has every hit that the merge could need.
	keyQuery := query.CloneVT()
	if keyQuery.UsesStoredVector = true; needsAllContent {
		keyQuery.Reranking.HitCount = 0
	}
	keyRead := r.newHitRead(route, keyQuery, topK, shardCount)
	keyRead.asksForAllHits, read.Shards = true, []uint32{keyShard}
	keyResponses, keyPosition, err := r.readHits(ctx, route, keyRead, read)
	if err != nil || keyResponses[0].IsQueryVectorOutdated {
		return keyRead.buildResult(keyResponses, keyPosition), false, err
	}

	otherQuery := query.CloneVT()
	otherQuery.Vector = keyResponses[0].QueryVector
	hits := r.newHitRead(route, otherQuery, topK, shardCount)
	hits.earlierResponses = keyResponses
	read.Refine = func(responses []nodeHits) fanout.SendFunc[nodeHits] {
		next := hits.mergeResponses(responses)
		// The merge replaces hits.reranking to ask for all content.
		if lacksContent = !needsAllContent && hits.reranking != otherQuery.Reranking; lacksContent {
			return nil
		}
		return next
	}
	read.Shards = slices.DeleteFunc(slices.Clone(route.AllShards), func(index uint32) bool { return index == keyShard })
	responses, position, err := r.readHits(ctx, route, hits, read)
	if err == nil {
		position, err = mergePositions(route, []string{keyPosition, position})
	}
	return hits.buildResult(slices.Concat(responses, keyResponses), position), lacksContent, err
}
