package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// newVectorCandidates returns the response of a node that was asked for topK rows. The key of each row is its distance as a digit.
func newVectorCandidates(topK int, firstContentIndex uint32, distances ...float32) nodeHits {
	response := &querypb.SearchResponse{Candidates: &querypb.Candidates{FirstContentIndex: firstContentIndex}}
	for index, distance := range distances {
		response.Hits = append(response.Hits, &querypb.Hit{Key: string('0' + rune(distance)), Distance: distance})
		response.Candidates.VectorRanking = append(response.Candidates.VectorRanking, uint32(index))
	}
	return nodeHits{SearchResponse: response, topK: topK}
}

func TestIncompleteCandidatesAreReadAgain(t *testing.T) {
	query := &querypb.SearchRequest{Reranking: &querypb.Reranking{HitCount: 2}}
	read := &hitRead{query: query, topK: 4, reranking: query.Reranking}
	require.NotNil(t, read.mergeResponses([]nodeHits{newVectorCandidates(2, 0, 1, 2), newVectorCandidates(2, 0, 5, 6)}), "the first node may hold rows 3 and 4")
	require.Equal(t, []any{true, uint32(2)}, []any{read.asksForAllHits, read.reranking.HitCount})

	require.NotNil(t, read.mergeResponses([]nodeHits{newVectorCandidates(4, 1, 1, 2, 3, 4), newVectorCandidates(4, 0, 5, 6)}), "row 1 has no content")
	require.Zero(t, read.reranking.HitCount)

	require.Nil(t, read.mergeResponses([]nodeHits{newVectorCandidates(4, 0, 1, 2, 3, 4), newVectorCandidates(4, 2, 5, 6)}))
	require.Len(t, read.hits, 2)
	require.Equal(t, []any{"2", 1.0 / 62}, []any{read.hits[1].Key, read.hits[1].Score})
}
