package postings_test

import (
	"fmt"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// A cluster has 200 rows, so a top 10 is easy and the calibration low. See journal/bugs/recall-beyond-the-first-cluster.md.
func TestRecallHoldsBeyondTheClusterOfTheQuery(t *testing.T) {
	t.Parallel()
	const dimension, clusterCount, rowCount, queryCount = 256, 301, 60_200, 100
	newFill := func(stream uint64) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			addNoise(output, 0, index%clusterCount, 1)
			addNoise(output, stream, index, 0.6)
			for component := range output {
				output[component] /= float32(math.Hypot(1, float64(component)/32))
			}
			checker.NormalizeVector(output)
		}
	}
	c := newCorpus(t, functionSet{newFill(1), newFill(2)}, vector.Space{Dimension: dimension, Metric: vector.L2}, rowCount, rowCount)
	c.searcher.SetUnitRows(true)
	calibration := c.measureCalibration(t, postings.CalibrationQueryCount/4)
	hashCluster := func(row replica.StoredRow) uint64 {
		rowIndex, _ := strconv.ParseUint(string(row.GetKey()[len("key-"):]), 10, 64)
		return 1 + rowIndex%clusterCount
	}
	for _, topK := range []int{205, 400, 1600} {
		w := c.newWorkload(t, queryCount, topK, "")
		w.setCalibration(calibration)
		t.Run(fmt.Sprint("rows of a top ", topK), func(t *testing.T) { c.requireRecall(t, w, defaultTarget, 1, "ungrouped") })
		t.Run(fmt.Sprint("first row of each group of a top ", topK), func(t *testing.T) {
			var totals searchTotals
			for index, query := range w.queries {
				query.TargetRecall, query.HashGroup = defaultTarget, hashCluster
				result, err := c.searcher.Search(t.Context(), c.slots, &query)
				require.NoError(t, err)
				actual := findFirstDistances(result.Hits, hashCluster)
				for group, distance := range findFirstDistances(w.expected[index], hashCluster) {
					if totals.expectedCount++; actual[group] == distance {
						totals.foundCount++
					}
				}
			}
			require.GreaterOrEqual(t, totals.getRecall(), defaultTarget)
		})
	}
}

func findFirstDistances(hits []replica.Hit, hashGroup func(replica.StoredRow) uint64) map[uint64]float32 {
	distances := map[uint64]float32{}
	for _, hit := range hits {
		if _, exists := distances[hashGroup(hit.StoredRow)]; !exists {
			distances[hashGroup(hit.StoredRow)] = hit.Distance
		}
	}
	return distances
}
