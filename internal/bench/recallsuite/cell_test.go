package recallsuite

import (
	"cmp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

// sortAllRows returns the best row of each group that passes the filter, in order of distance.
func sortAllRows(cell *Cell, queryIndex int) (hits []client.Hit) {
	rows, distances := make([]int, cell.dataset.CountRows(cell.set.HasFreshRows)), map[int]float64{}
	for row := range rows {
		rows[row], distances[row] = row, cell.computeDistance(queryIndex, row)
	}
	slices.SortFunc(rows, func(a, b int) int { return cmp.Compare(distances[a], distances[b]) })
	isReturned := map[int]bool{}
	for _, row := range rows {
		if cell.passesRow(queryIndex, row) && !isReturned[cell.getGroup(row)] {
			isReturned[cell.getGroup(row)], hits = true, append(hits, client.Hit{Key: strconv.Itoa(row)})
		}
	}
	return hits
}

func TestRecallCountsTheNeighborsOfAFullSort(t *testing.T) {
	for _, spec := range ListDatasets(nil) {
		dataset := spec.Build(Config{Seed: 1, Dimension: 24, RowCount: 9001, QueryCount: 2})
		var names []string
		for index := range dataset.QuerySets {
			for _, cell := range dataset.BuildCells(&dataset.QuerySets[index], func(string) bool { return true }) {
				names = append(names, cell.Name)
				hits, topK := sortAllRows(cell, 1), cell.Queries[1].TopK
				hitCount := min(topK, len(hits))
				recall, err := cell.ComputeRecall(1, hits[:hitCount], topK)
				require.NoError(t, err)
				require.Equal(t, 1.0, recall, cell.Name)
				if hitCount == 0 {
					continue
				}
				recall, err = cell.ComputeRecall(1, hits[1:hitCount], topK)
				require.NoError(t, err)
				require.Equal(t, float64(hitCount-1)/float64(hitCount), recall, cell.Name)
				if len(hits) > 20*topK {
					recall, err = cell.ComputeRecall(1, hits[len(hits)-topK:], topK)
					require.NoError(t, err)
					require.Zero(t, recall, cell.Name)
				}
				_, err = cell.ComputeRecall(1, []client.Hit{hits[0], hits[0]}, topK)
				require.ErrorContains(t, err, "repeats a key")
			}
		}
		require.Equal(t, spec.ListCellNames(), names)
	}
}
