package service

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// hitList is the ordered result of one query node.
type hitList struct {
	hits []*querypb.Hit
	// isTruncated is true if the node may hold further hits, all worse than those of the list.
	isTruncated bool
}

func compareHits(left, right *querypb.Hit) int {
	if left.Distance != right.Distance {
		return cmp.Compare(left.Distance, right.Distance)
	}
	return strings.Compare(left.Key, right.Key)
}

// groupCounts keeps the first size hits of each group.
type groupCounts struct {
	size   int
	counts map[string]int
}

func newGroupCounts(size int) groupCounts { return groupCounts{size, map[string]int{}} }

func (g groupCounts) admitHit(hit *querypb.Hit) bool {
	if len(hit.Group) > 0 {
		if g.counts[string(hit.Group)] == g.size {
			return false
		}
		g.counts[string(hit.Group)]++
	}
	return true
}

// mergeHits returns the topK best hits, unless it needs one after the end of a truncated list. The lists
// cover disjoint shards, so no key repeats.
//
// It keeps the best groupSize hits of a group. A node has dropped only rows that the merge would drop too, and every
// prefix of its list gives the merge at least as many hits, so a list with topK hits still completes it.
func mergeHits(lists []hitList, topK, groupSize int) (hits []*querypb.Hit, isComplete bool) {
	hitCount := 0
	for _, list := range lists {
		hitCount += len(list.hits)
	}
	hits, usedCounts, groups := make([]*querypb.Hit, 0, min(topK, hitCount)), make([]int, len(lists)), newGroupCounts(groupSize)
	for len(hits) < topK {
		var best *querypb.Hit
		var bestIndex int
		for index, list := range lists {
			if usedCounts[index] < len(list.hits) {
				if hit := list.hits[usedCounts[index]]; best == nil || compareHits(hit, best) < 0 {
					best, bestIndex = hit, index
				}
			} else if list.isTruncated {
				return nil, false
			}
		}
		if best == nil {
			break
		}
		if usedCounts[bestIndex]++; groups.admitHit(best) {
			hits = append(hits, best)
		}
	}
	return hits, true
}

// listStageDepths returns the top_k of each stage that the page at offset needs. They are 1, 2, 3, 5, 8, ... pages, so
// the work of all stages is a small multiple of that of the last.
func listStageDepths(offset, topK int) []int {
	depths := []int{topK}
	for pageCount := 1; depths[len(depths)-1] < offset+topK; {
		pageCount += (pageCount + 1) / 2
		depths = append(depths, min(pageCount*topK, limits.MaxTopK))
	}
	return depths
}

// mergeStages returns the ranking of which every page is a slice, or the first stage that mergeHits cannot complete.
//
// Stage i fills the ranks from depths[i-1] to depths[i] with its best hits that have no rank yet. It thus repeats no
// hit, and takes those that earlier stages missed. A rank that its stage cannot fill is nil. journal/result-pages.md
// has the alternatives.
func mergeStages(responses []nodeHits, depths []int, groupSize int) (ranking []*querypb.Hit, incompleteStage int, isComplete bool) {
	lists := make([]hitList, len(responses))
	isRanked, groups := map[*querypb.Hit]bool{}, newGroupCounts(groupSize)
	for stage, depth := range depths {
		for index, response := range responses {
			lists[index] = response.selectStage(stage)
		}
		hits, isComplete := mergeHits(lists, depth, groupSize)
		if !isComplete || len(depths) == 1 {
			return hits, stage, isComplete
		}
		for _, hit := range hits {
			if len(ranking) < depth && !isRanked[hit] && groups.admitHit(hit) {
				ranking, isRanked[hit] = append(ranking, hit), true
			}
		}
		ranking = append(ranking, make([]*querypb.Hit, depth-len(ranking))...)
	}
	return ranking, 0, true
}

// selectPage returns the ordered hits with ranks from offset to offset+topK.
func selectPage(ranking []*querypb.Hit, offset, topK int) []*querypb.Hit {
	page := slices.DeleteFunc(ranking[min(offset, len(ranking)):min(offset+topK, len(ranking))], func(hit *querypb.Hit) bool { return hit == nil })
	slices.SortFunc(page, compareHits)
	return page
}
