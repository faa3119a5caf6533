package querynode

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestRoundsFindTheNearestRowsOfEachGroup(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		// A row is its rank. Runs of any length share a group, and group 0 lacks the attribute.
		g, topK, groupCount := &grouping{name: "shoot", size: 1 + random.IntN(4)}, 1+random.IntN(20), 1+random.IntN(40)
		var rows [][]byte
		var expected []int
		rowCounts := map[int]int{}
		for range random.IntN(60) {
			group, encoded, runLength := random.IntN(groupCount), []byte(nil), 1
			if group > 0 {
				var err error
				encoded, err = attributes.EncodeMap(map[string]any{"shoot": group})
				require.NoError(t, err)
				runLength = 1 << random.IntN(1+random.IntN(10))
			}
			for range runLength {
				if rowCounts[group]++; len(expected) < topK && (group == 0 || rowCounts[group] <= g.size) {
					expected = append(expected, len(rows))
				}
				rows = append(rows, encoded)
			}
		}
		collector := newGroupCollector[int](g, topK)
		var hits []int
		for roundCount, isComplete := 0, false; !isComplete; roundCount++ {
			require.LessOrEqual(t, roundCount, topK)
			var candidates []int
			for row := 0; row < len(rows) && len(candidates) < collector.fetchCount; row++ {
				if !collector.isExcluded(rows[row]) {
					candidates = append(candidates, row)
				}
			}
			hits, isComplete = collector.addRound(candidates, func(row int) []byte { return rows[row] }, cmp.Compare)
		}
		require.Equal(t, expected, hits)

		// Pairs of rows tie, and arrive in any order.
		selection := groupedTopK[vector.Hit]{
			getDistance: func(hit vector.Hit) float32 { return hit.Distance },
			grouping:    g, topK: topK, getAttributes: func(hit vector.Hit) []byte { return rows[hit.Row] },
			compare: func(left, right vector.Hit) int { return cmp.Compare(left.Row, right.Row) },
		}
		maxDistance := float32(len(rows))
		for _, row := range random.Perm(len(rows)) {
			if distance := float32(row / 2); distance <= maxDistance {
				maxDistance = min(maxDistance, selection.collectHits([]vector.Hit{{Row: row, Distance: distance}}))
			}
		}
		hits = nil
		for _, hit := range selection.appendResult(nil) {
			hits = append(hits, hit.Row)
		}
		require.Equal(t, expected, hits)
	}
}
