package querynode

import (
	"cmp"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/fusion"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// contentMargin times the expected hits get their content, because the node knows their ranks in the collection only approximately.
const contentMargin = 2

// bestRows keeps the first rows in an order. The zero value is empty.
type bestRows []*rankedRow

// admitsRow reports whether fewer than count of b precede row.
func (b bestRows) admitsRow(row *rankedRow, count int, compare func(left, right *rankedRow) int) bool {
	return len(b) < count || compare(row, b[count-1]) < 0
}

func (b bestRows) addRow(row *rankedRow, count int, compare func(left, right *rankedRow) int) bestRows {
	index, _ := slices.BinarySearchFunc(b, row, compare)
	b = slices.Insert(b, index, row)
	return b[:min(len(b), count)]
}

// divideCandidates separates the rows that may be among the hits of the search from the others, whose attributes the gateway does not need.
// A wrong guess costs only time: if the gateway selects a row without content, it repeats the search with a hitCount of 0.
//
// The gateway keeps an unknown prefix of the rows in the order of their fusion. With rank_by, a row can therefore be a hit unless
// enough rows precede it both in that order and by score.
func (r *reranker) divideCandidates(rows []*rankedRow) (withContent, withoutContent []*rankedRow) {
	grouping, share := r.query.grouping, r.share
	if grouping != nil {
		// Other nodes can hold better rows of the groups of all of this node's hits.
		share = 1
	}
	contentCount := contentMargin * vector.ComputeSampleCapacity(r.hitCount, share)
	if r.hitCount == 0 || 2*contentCount >= len(rows) || r.query.output.omitsAttributes && !r.query.output.includesVector {
		return rows, nil
	}
	for _, row := range rows {
		row.fusedScore = r.estimateFusedScore(row)
	}
	slices.SortFunc(rows, compareFusion)
	compare := compareFusion
	if r.rankBy != nil {
		// The prefix is almost surely longer than half of one ranking.
		compare = compareScores
		slices.SortFunc(rows[:min(r.query.TopK/2, len(rows))], compare)
	}
	var best bestRows
	var group []byte
	bestByGroup := map[string]bestRows{}
	for _, row := range rows {
		hasContent, isCounted := r.isInRange(row) && best.admitsRow(row, contentCount, compare), true
		if hasContent && grouping != nil {
			if group = grouping.appendGroup(group[:0], row.GetAttributes()); len(group) > 0 {
				members, memberLimit := bestByGroup[string(group)], contentMargin*(grouping.size+1)
				if hasContent, isCounted = members.admitsRow(row, memberLimit, compare), len(members) < grouping.size; hasContent {
					bestByGroup[string(group)] = members.addRow(row, memberLimit, compare)
				}
			}
		}
		if !hasContent {
			withoutContent = append(withoutContent, row)
		} else if withContent = append(withContent, row); isCounted {
			best = best.addRow(row, contentCount, compare)
		}
	}
	return withContent, withoutContent
}

func compareFusion(left, right *rankedRow) int {
	if left.fusedScore != right.fusedScore {
		return cmp.Compare(right.fusedScore, left.fusedScore)
	}
	return cmp.Compare(left.id, right.id)
}

// estimateFusedScore assumes that the other nodes have as many better rows for each of their shards as this one.
func (r *reranker) estimateFusedScore(row *rankedRow) (score float64) {
	for _, rank := range [...]int{row.vectorRank, row.textRank} {
		if rank > 0 {
			score += fusion.ComputeScore(float64(rank) / r.share)
		}
	}
	return score
}
