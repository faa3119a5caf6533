package postings_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const outerRowCount = 40_000

// newInnerRowSet has outerRowCount rows at a distance of 1 from a point whose norm is about offset. Further rows have a distance of
// innerNorm. The queries belong to no cluster.
func newInnerRowSet(innerNorm float32, offset float64) vectorSet {
	return functionSet{func(output []float32, index uint64) {
		clear(output)
		addNoise(output, 0, rand.New(rand.NewPCG(3, index)).Uint64N(200), 1)
		addNoise(output, 1, index, 0.6)
		for component := range output {
			output[component] /= float32(math.Sqrt(float64(component + 1)))
		}
		if checker.NormalizeVector(output); index >= outerRowCount {
			for component := range output {
				output[component] *= innerNorm
			}
		}
		addNoise(output, 4, 0, offset/math.Sqrt(float64(len(output))))
	}, func(output []float32, index uint64) {
		clear(output)
		addNoise(output, 2, index, 1/math.Sqrt(float64(len(output))))
		addNoise(output, 4, 0, offset/math.Sqrt(float64(len(output))))
	}}
}

// See journal/bugs/recall-of-short-rows.md.
func TestRecallHoldsUnderL2IfAFewRowsAreNearTheOriginOrTheCenter(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]float64{"origin": 0, "center": 3} {
		set := newInnerRowSet(0.3, offset)
		c := newCorpus(t, set, vector.Space{Dimension: 64, Metric: vector.L2}, outerRowCount, outerRowCount+12)
		w := c.newWorkload(t, 300, 10, "")
		w.setCalibration(postings.Calibration{ThresholdOffset: -1.25, UsualProbeCount: 12})
		for _, nodeCount := range []int{1, 3} {
			c.requireRecall(t, w, defaultTarget, nodeCount, name)
		}
	}
}

// See journal/bugs/recall-of-slightly-short-rows.md.
func TestRecallHoldsUnderL2IfAFewRowsAreSlightlyShort(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, newInnerRowSet(0.78, 0), vector.Space{Dimension: 192, Metric: vector.L2}, outerRowCount, outerRowCount+12)
	w := c.newWorkload(t, 300, 10, "")
	w.setCalibration(postings.Calibration{ThresholdOffset: -1.25, UsualProbeCount: 12})
	totals := searchTotals{expectedCount: 10 * len(w.queries)}
	for index, query := range w.queries {
		query.TargetRecall = defaultTarget
		for _, hit := range c.searchNodes(t, query, 1, &searchTotals{}) {
			if hit.Distance <= w.expected[index][query.TopK-1].Distance {
				totals.foundCount++
			}
		}
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.GreaterOrEqual(t, totals.getRecall(), defaultTarget) })
}

// Most lists are local at 16 dimensions, and entries have sketches at 768. The mean of the rows is far from the origin.
func TestOnlyShortRowsAreInnerRows(t *testing.T) {
	t.Parallel()
	const rowCount, shortRowCount = 10_000, 20
	for _, dimension := range []int{16, 64, 768} {
		space, outer := vector.Space{Dimension: dimension, Metric: vector.L2}, newInnerRowSet(1, 1)
		set := functionSet{fillRow: func(output []float32, index uint64) {
			outer.FillRow(output, index)
			if checker.NormalizeVector(output); index >= rowCount {
				for component := range output {
					output[component] *= 0.65
				}
			}
		}}
		usual := newCorpus(t, set, space, rowCount, rowCount)
		usualListCount := usual.lists.CountOutlierLists()
		require.Less(t, usualListCount, usual.codebook.ListCount()/10, "dimension %d", dimension)
		// A list can have two of the short rows, or another outlier.
		listCount := newCorpusWithCodebook(t, set, space, usual.codebook, rowCount+shortRowCount).lists.CountOutlierLists()
		require.Greater(t, listCount-usualListCount, shortRowCount*2/3, "dimension %d", dimension)
	}
}
