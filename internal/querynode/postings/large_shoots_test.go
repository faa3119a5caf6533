package postings_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// newLargeShootSet has shoots of 1 to 2,048 rows, half of which are identical copies. Its queries belong to no stored shoot.
func newLargeShootSet(dimension, rowCount, queryCount int) (set storedSet) {
	random := rand.New(rand.NewPCG(1, 0))
	drawNeighbor := func(center []float32, deviation float64) []float32 {
		values := slices.Clone(center)
		for component := range values {
			values[component] += float32(deviation * random.NormFloat64() / math.Sqrt(1+float64(component)/8))
		}
		return values
	}
	topics := make([][]float32, 30)
	for index := range topics {
		topics[index] = drawNeighbor(make([]float32, dimension), 1)
	}
	drawCenter := func() []float32 { return drawNeighbor(topics[random.IntN(len(topics))], 1) }
	for len(set.rows) < rowCount {
		center, deviation := drawCenter(), []float64{0, 0.15}[random.IntN(2)]
		for range 1 << random.IntN(12) {
			set.rows = append(set.rows, drawNeighbor(center, deviation))
		}
	}
	random.Shuffle(len(set.rows), func(left, right int) { set.rows[left], set.rows[right] = set.rows[right], set.rows[left] })
	for range queryCount {
		set.queries = append(set.queries, drawCenter())
	}
	return set
}

// See journal/bugs/recall-among-large-shoots.md.
func TestFewQueriesMissTheirNeighborsAmongLargeShoots(t *testing.T) {
	t.Parallel()
	const dimension, rowCount, queryCount, topK = 64, 60_000, 2000, 10
	c := newCorpus(t, newLargeShootSet(dimension, rowCount, queryCount), vector.Space{Dimension: dimension, Metric: vector.Cosine}, rowCount, rowCount)
	w := c.newWorkload(t, queryCount, topK, "")
	w.setCalibration(c.measureNodeCalibration(t, postings.CalibrationQueryCount, 1))
	var totals searchTotals
	poorCount := 0
	for range queryCount {
		previousCount := totals.foundCount
		if c.runSearch(t, w, defaultTarget, &totals); 2*(totals.foundCount-previousCount) < topK {
			poorCount++
		}
	}
	t.Logf("recall %.3f, %d poor searches", totals.getRecall(), poorCount)
	require.GreaterOrEqual(t, totals.getRecall(), defaultTarget)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, 100*poorCount, queryCount) })
}

// The last quarter of the rows follows the training and the calibration. See journal/bugs/recall-among-large-shoots.md.
func TestRecallHoldsUnderDotAmongLaterShootsOfUnequalNorms(t *testing.T) {
	t.Parallel()
	const dimension, rowCount, queryCount, shootSize = 48, 60_000, 1000, 200
	fillRow := func(output []float32, index uint64) {
		shoot := index / shootSize
		clear(output)
		addNoise(output, 0, shoot%30, 1)
		addNoise(output, 1, shoot, 1)
		addNoise(output, 2, index, 0.05)
		scale := math.Exp(rand.New(rand.NewPCG(3, shoot)).NormFloat64())
		for component := range output {
			output[component] *= float32(scale / math.Sqrt(1+float64(component)/8))
		}
	}
	set := functionSet{fillRow, func(output []float32, index uint64) { fillRow(output, index*7919%rowCount) }}
	space := vector.Space{Dimension: dimension, Metric: vector.Dot}
	trained := newCorpus(t, set, space, rowCount*3/4, rowCount*3/4)
	c := newCorpusWithCodebook(t, set, space, trained.codebook, rowCount)
	w := c.newWorkload(t, queryCount, 10, "")
	w.setCalibration(trained.measureNodeCalibration(t, postings.CalibrationQueryCount, 1))
	var totals searchTotals
	for range queryCount {
		c.runSearch(t, w, defaultTarget, &totals)
	}
	t.Logf("recall %.3f", totals.getRecall())
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.GreaterOrEqual(t, totals.getRecall(), defaultTarget) })
}
