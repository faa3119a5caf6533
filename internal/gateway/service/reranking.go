package service

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/fusion"
)

const (
	defaultCandidateCount = 1000
	// candidatesPerRow candidates without their content take about the memory that is reserved for one row.
	candidatesPerRow = 2
)

func hasQueryVector(request *veclogv1.SearchRequest) bool {
	return request.Key != "" || len(request.Vector) > 0
}

// isReranked reports whether the hits of request are selected from candidates, by fusion or by rank_by.
func isReranked(request *veclogv1.SearchRequest) bool {
	return request.RankBy != "" || request.Text != "" && hasQueryVector(request)
}

func ranksAllMatches(request *veclogv1.SearchRequest) bool {
	return request.RankBy != "" && request.Exact
}

// countCandidates returns the length of each ranking of request, or 0 if it has no rankings to fuse or reorder.
func countCandidates(request *veclogv1.SearchRequest) int {
	if !isReranked(request) || ranksAllMatches(request) {
		return 0
	}
	return int(cmp.Or(request.GetCandidateCount(), defaultCandidateCount))
}

// validateReranking replaces the rank_by of request with the one that query nodes evaluate.
func (r *reader) validateReranking(ctx context.Context, route *fanout.ReadRoute, request *veclogv1.SearchRequest) error {
	switch count := request.CandidateCount; {
	case count != nil && (*count < 1 || *count > limits.MaxTopK):
		return apierror.NewInvalid("candidate_count: value is %d, expected 1 to %d", *count, limits.MaxTopK)
	case count != nil && !isReranked(request):
		return apierror.NewInvalid("candidate_count: value is %d, expected none without rank_by or a hybrid of text and a vector or key; top_k limits the hits", *count)
	case countCandidates(request) > 0 && countReadHits(request) > countCandidates(request):
		return apierror.NewInvalid("candidate_count: value is %d, expected at least offset + top_k, which is %d", countCandidates(request), countReadHits(request))
	case request.RankBy == "":
		return nil
	}
	compiled, err := filter.CompileContext(ctx, request.RankBy, filter.Options{IsRanking: true, Schema: route.Attributes, RefusesExcess: true})
	if err != nil {
		return convertCompilationError(ctx, "rank_by", err)
	} else if compiled.ReadsDistance() && !hasQueryVector(request) {
		return apierror.NewInvalid("rank_by: the expression reads distance, which needs vector or key")
	}
	request.RankBy = compiled.GetExpression()
	return r.requireVersion5("rank_by")
}

// candidate is a hit of a query node's response with querypb.Candidates.
type candidate struct {
	*querypb.Hit
	textScore  float32
	fusedScore float64
	hasContent bool
}

// nodeRanking is the best rows of one query node in one ranking.
type nodeRanking struct {
	rows []*candidate
	// isTruncated is true if the node may hold further rows, all worse than these.
	isTruncated bool
}

// mergeRanking returns the count best rows of the collection, unless it needs one after the end of a truncated ranking.
func mergeRanking(rankings []nodeRanking, count int, compare func(left, right *candidate) int) (rows []*candidate, isComplete bool) {
	for _, ranking := range rankings {
		rows = append(rows, ranking.rows...)
	}
	slices.SortFunc(rows, compare)
	for _, ranking := range rankings {
		if ranking.isTruncated && (len(rows) < count || compare(ranking.rows[len(ranking.rows)-1], rows[count-1]) < 0) {
			return nil, false
		}
	}
	return rows[:min(len(rows), count)], true
}

// orderByScore returns a comparison that puts the highest score first, and then the lowest key.
func orderByScore(getScore func(*candidate) float64) func(left, right *candidate) int {
	return func(left, right *candidate) int {
		if result := cmp.Compare(getScore(right), getScore(left)); result != 0 {
			return result
		}
		return strings.Compare(left.Key, right.Key)
	}
}

// decodeCandidates returns the rows of all responses, and each node's part of the two rankings.
func decodeCandidates(responses []nodeHits) (all []*candidate, vectorRankings, textRankings []nodeRanking) {
	for _, response := range responses {
		source, rows := response.Candidates, make([]candidate, len(response.Hits))
		for index, hit := range response.Hits {
			if rows[index] = (candidate{Hit: hit, hasContent: index >= int(source.FirstContentIndex)}); len(source.Scores) > 0 {
				hit.Score = source.Scores[index]
			}
			all = append(all, &rows[index])
		}
		decodeRanking := func(indexes []uint32) nodeRanking {
			ranking := nodeRanking{make([]*candidate, len(indexes)), len(indexes) >= response.topK}
			for rank, index := range indexes {
				ranking.rows[rank] = &rows[index]
			}
			return ranking
		}
		for rank, index := range source.GetTextRanking() {
			rows[index].textScore = source.TextScores[rank]
		}
		vectorRankings, textRankings = append(vectorRankings, decodeRanking(source.GetVectorRanking())), append(textRankings, decodeRanking(source.GetTextRanking()))
	}
	return all, vectorRankings, textRankings
}

// fuseRankings returns the union of two rankings of the collection by descending fused score. If one is empty, the other keeps its order.
func fuseRankings(vectorRows, textRows []*candidate) (fused []*candidate) {
	for _, rows := range [...][]*candidate{vectorRows, textRows} {
		for index, row := range rows {
			if row.fusedScore == 0 {
				fused = append(fused, row)
			}
			row.fusedScore += fusion.ComputeScore(float64(index + 1))
		}
	}
	slices.SortFunc(fused, orderByScore(func(row *candidate) float64 { return row.fusedScore }))
	return fused
}

// mergeCandidates is mergeResponses for a search with reranking.
func (h *hitRead) mergeCandidates(responses []nodeHits) fanout.SendFunc[nodeHits] {
	query := h.query
	rows, vectorRankings, textRankings := decodeCandidates(responses)
	if !query.Reranking.RanksAllMatches {
		vectorRows, hasVectorRows := mergeRanking(vectorRankings, h.topK, func(left, right *candidate) int { return compareHits(left.Hit, right.Hit) })
		textRows, hasTextRows := mergeRanking(textRankings, h.topK, orderByScore(func(row *candidate) float64 { return float64(row.textScore) }))
		if !hasVectorRows || !hasTextRows {
			h.asksForAllHits = true
			return h.sendCall
		}
		h.nearestHits = make([]*querypb.Hit, len(vectorRows))
		for index, row := range vectorRows {
			h.nearestHits[index] = row.Hit
		}
		rows = fuseRankings(vectorRows, textRows)
		// The text ranking ignores max_distance.
		rows = slices.DeleteFunc(rows, func(row *candidate) bool { return query.MaxDistance != nil && row.Distance > *query.MaxDistance })
		// A fusion keeps all rows of both rankings, so that group_by has them. rank_by reorders only the best.
		if h.mayOmitMatches = query.Reranking.RankBy != "" && len(rows) >= h.topK; h.mayOmitMatches {
			rows = rows[:h.topK]
		}
	}
	if query.Reranking.RankBy != "" {
		slices.SortFunc(rows, orderByScore(func(row *candidate) float64 { return row.Score }))
	}
	h.hits = nil
	for groups := newGroupCounts(int(query.GroupSize)); len(rows) > 0 && len(h.hits) < int(query.Reranking.HitCount); rows = rows[1:] {
		row := rows[0]
		if !groups.admitHit(row.Hit) {
			continue
		} else if !row.hasContent {
			// A get of the row could find a later version, which need not match the search.
			h.reranking = &querypb.Reranking{RankBy: query.Reranking.RankBy}
			return h.sendCall
		}
		// The copy keeps a hit from retaining the response with all candidates.
		hit := row.CloneVT()
		if hit.Key = strings.Clone(hit.Key); query.Reranking.RankBy == "" {
			hit.Score = row.fusedScore
		}
		h.hits = append(h.hits, hit)
	}
	return nil
}
