package service

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestStagesOfTheDeepestPageFitTheirMask(t *testing.T) {
	depths := listStageDepths(limits.MaxTopK-1, 1)
	require.Less(t, len(depths), 32)
	require.Equal(t, limits.MaxTopK, depths[len(depths)-1])
	require.Equal(t, []int{24, 48, 72, 120}, listStageDepths(4*24, 24))
}

// approximateRow is a row of a node that the stages before firstStage miss.
type approximateRow struct {
	*querypb.Hit
	node, firstStage int
}

// answerStages is the response of a node to stages of depths. rows ascend.
func answerStages(rows []approximateRow, node int, depths []int, groupSize int) nodeHits {
	response := nodeHits{SearchResponse: &querypb.SearchResponse{}}
	stagesByKey := map[string]uint32{}
	for stage, depth := range depths {
		response.topKs = append(response.topKs, uint32(depth))
		groups, hitCount := newGroupCounts(groupSize), 0
		for _, row := range rows {
			if row.node == node && row.firstStage <= stage && hitCount < depth && groups.admitHit(row.Hit) {
				stagesByKey[row.Key] |= 1 << stage
				hitCount++
			}
		}
	}
	for _, row := range rows {
		if stages := stagesByKey[row.Key]; stages != 0 {
			response.Hits = append(response.Hits, &querypb.Hit{Key: row.Key, Distance: row.Distance, Group: row.Group, Stages: stages})
		}
	}
	return response
}

func TestPagesRepeatNoHitAndRecoverMissedOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const pageCount = 8
		topK, groupSize := rapid.IntRange(1, 6).Draw(t, "topK"), rapid.IntRange(1, 3).Draw(t, "groupSize")
		groupCount, maxFirstStage := rapid.SampledFrom([]int{0, 5, 40}).Draw(t, "groupCount"), rapid.IntRange(0, 2).Draw(t, "maxFirstStage")
		rows := make([]approximateRow, rapid.IntRange(0, 120).Draw(t, "rowCount"))
		for index := range rows {
			hit := &querypb.Hit{Key: strconv.Itoa(1000 + index), Distance: float32(index / 2)}
			if group := rapid.IntRange(0, groupCount).Draw(t, "group"); group > 0 {
				hit.Group = []byte{byte(group)}
			}
			rows[index] = approximateRow{hit, rapid.IntRange(0, 2).Draw(t, "node"), rapid.IntRange(0, maxFirstStage).Draw(t, "firstStage")}
		}
		var keys, exactKeys []string
		shownGroups, exactGroups := newGroupCounts(groupSize), newGroupCounts(groupSize)
		for page := range pageCount {
			depths := listStageDepths(page*topK, topK)
			responses := []nodeHits{answerStages(rows, 0, depths, groupSize), answerStages(rows, 1, depths, groupSize), answerStages(rows, 2, depths, groupSize)}
			ranking, _, isComplete := mergeStages(responses, depths, groupSize)
			require.True(t, isComplete)
			hits := selectPage(ranking, page*topK, topK)
			require.True(t, slices.IsSortedFunc(hits, compareHits))
			for _, hit := range hits {
				require.NotContains(t, keys, hit.Key)
				require.True(t, shownGroups.admitHit(hit), "group %v exceeds its size", hit.Group)
				keys = append(keys, hit.Key)
			}
		}
		for _, row := range rows {
			if exactGroups.admitHit(row.Hit) {
				exactKeys = append(exactKeys, row.Key)
			}
		}
		if maxFirstStage == 0 {
			require.Equal(t, exactKeys[:min(len(exactKeys), pageCount*topK)], keys)
		} else if groupCount == 0 {
			// The first two pages may be wasted. The others have seen every row.
			require.Subset(t, keys, exactKeys[:min(len(exactKeys), (pageCount-2)*topK)])
		}
	})
}
