package querynode

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestOnlyLikelyHitsOfARerankingHaveContent(t *testing.T) {
	const candidateCount, hitCount = 1000, 10
	m := startFilterModel(t)
	m.writeRows(3000, 0, func(index int) int { return index })
	m.sealShard(0)
	for _, groupBy := range []string{"", "owner"} {
		request := &querypb.SearchRequest{
			Selection: m.selectHeads(testTimeout), Vector: makeVector(0), TopK: candidateCount, GroupBy: groupBy, GroupSize: 1,
			Reranking: &querypb.Reranking{RankBy: "attributes.price", HitCount: hitCount},
		}
		response, err := m.node.Search(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, response.Hits, candidateCount)
		candidates := response.Candidates
		require.Greater(t, int(candidates.FirstContentIndex), candidateCount*3/4)
		for index, hit := range response.Hits {
			require.Equal(t, index >= int(candidates.FirstContentIndex), len(hit.Attributes) > 0)
		}
		// The gateway may keep any long prefix of the ranking.
		for _, prefixLength := range []int{candidateCount / 2, candidateCount * 3 / 4, candidateCount} {
			best := slices.MaxFunc(candidates.VectorRanking[:prefixLength], func(left, right uint32) int { return int(candidates.Scores[left] - candidates.Scores[right]) })
			require.GreaterOrEqual(t, best, candidates.FirstContentIndex)
		}

		request.Reranking.HitCount = 0
		response, err = m.node.Search(t.Context(), request)
		require.NoError(t, err)
		require.Zero(t, response.Candidates.FirstContentIndex)
	}
}
