package service

import (
	"cmp"
	"strings"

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
