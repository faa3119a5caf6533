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
	keyShard, topK, shardCount := shard.RouteKey(query.Key, route.Schema.ShardCount), int(query.TopK), len(route.AllShards)
	// This response cannot be repeated with the same vector, so it has every hit and all content that the merge could need.
	keyQuery := query.CloneVT()
	if keyQuery.UsesStoredVector = true; keyQuery.Reranking != nil {
		keyQuery.Reranking.HitCount = 0
	}
	keyRead := r.newHitRead(route, keyQuery, topK, shardCount)
	keyRead.asksForAllHits, read.Shards = true, []uint32{keyShard}
	keyResponses, keyPosition, err := r.readHits(ctx, route, keyRead, read)
	if err != nil || keyResponses[0].IsQueryVectorOutdated {
		return keyRead.buildResult(keyResponses, keyPosition), err
	}

	otherQuery := query.CloneVT()
	otherQuery.Vector = keyResponses[0].QueryVector
	hits := r.newHitRead(route, otherQuery, topK, shardCount)
	hits.earlierResponses, read.Refine = keyResponses, hits.mergeResponses
	read.Shards = slices.DeleteFunc(slices.Clone(route.AllShards), func(index uint32) bool { return index == keyShard })
	responses, position, err := r.readHits(ctx, route, hits, read)
	if err == nil {
		position, err = mergePositions(route, []string{keyPosition, position})
	}
	return hits.buildResult(slices.Concat(responses, keyResponses), position), err
}
