package postings_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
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
	for _, nodeCount := range []int{1, 3} {
		w.setCalibration(c.measureNodeCalibration(t, postings.CalibrationQueryCount, nodeCount))
		c.requireRecall(t, w, defaultTarget, nodeCount, "other shoots")
	}
}

// Such a query is remote, but varies in the same directions as the members of a group. See journal/bugs/closed-groups-of-remote-queries.md.
func TestQueriesBetweenTightShootsOpenTheirGroups(t *testing.T) {
	t.Parallel()
	const dimension, rowCount, queryCount = 768, 60_000, 3000
	c := newCorpus(t, newLargeShootSet(dimension, rowCount, queryCount), vector.Space{Dimension: dimension, Metric: vector.Cosine}, rowCount, rowCount)
	w, missedCount := c.newWorkload(t, queryCount, 10, ""), 0
	w.setCalibration(postings.Calibration{ThresholdOffset: -1, UsualProbeCount: 100})
	for index, query := range w.queries {
		query.TargetRecall = defaultTarget
		// Identical rows share the error of one code, whether or not their group is opened.
		nearest, isIdentical := w.expected[index][0], w.expected[index][0].Distance == w.expected[index][1].Distance
		if hits := c.searchNodes(t, query, 1, &searchTotals{}); !isIdentical && hits[0].Distance > nearest.Distance {
			missedCount++
		}
	}
	t.Logf("%d of %d searches missed their nearest row", missedCount, queryCount)
	require.Less(t, float64(missedCount)/queryCount, 0.006)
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
	for _, nodeCount := range []int{1, 3} {
		c.requireRecall(t, w, defaultTarget, nodeCount, "later shoots")
	}
}

// The planning search has no outlier, so its route lacks the outlier's list.
func TestPlannedSearchScansTheOutliersOfItsOwnLists(t *testing.T) {
	t.Parallel()
	const rowCount, queryCount = 20_000, 1000
	space, usual := vector.Space{Dimension: 48, Metric: vector.Dot}, newClusteredSet()
	set := functionSet{func(output []float32, index uint64) {
		if usual.FillRow(output, index); index == rowCount {
			clear(output)
			addNoise(output, 5, 0, 30)
		}
	}, usual.FillQuery}
	planning := newCorpus(t, set, space, rowCount, rowCount)
	planned := newCorpusWithCodebook(t, set, space, planning.codebook, rowCount+1)
	w, outlierKey, outlierCount, foundCount := planned.newWorkload(t, queryCount, 10, ""), fmt.Sprint("key-", rowCount), 0, 0
	for index, query := range w.queries {
		if string(w.expected[index][0].GetKey()) != outlierKey {
			continue
		}
		query.TargetRecall = defaultTarget
		_, err := planning.searcher.Search(t.Context(), planning.slots, &query)
		require.NoError(t, err)
		query.Extent, query.Route = new(planning.searcher.GetExtent()), planning.searcher.GetRoute(math.MaxInt)
		result, err := planned.searcher.Search(t.Context(), planned.slots, &query)
		require.NoError(t, err)
		if outlierCount++; string(result.Hits[0].GetKey()) == outlierKey {
			foundCount++
		}
	}
	t.Logf("%d of %d searches found the outlier", foundCount, outlierCount)
	require.GreaterOrEqual(t, float64(foundCount), defaultTarget*float64(outlierCount))
	require.Greater(t, outlierCount, queryCount/10)
}

func TestSweepForgetsRemovedOutliers(t *testing.T) {
	m := newModel(t, 1)
	s, values := &m.shards[0], make([]float32, m.space.Dimension)
	values[0] = 1000
	m.addEntry(m.lists, s.slot, 1, record.Row{Vector: vector.AsBytes(values)})
	require.Equal(t, 1, m.lists.CountOutlierLists())
	m.lists.RetireSlot(s.slot)
	s.slot = m.allocateSlot(m.lists)
	m.sweepLists()
	require.Zero(t, m.lists.CountOutlierLists())
}

// A wide shoot of a topic that the codebook lacks is spread over many lists, and fills the sample from the first few. See journal/bugs/recall-of-wide-new-shoots.md.
func TestRecallHoldsInWideShootsOfANewTopicAtTheLowestThreshold(t *testing.T) {
	t.Parallel()
	// The rows from 200,704 on are four such shoots. The trained rows are in random order, so that their first ones are a uniform sample.
	const dimension, trainedRowCount, firstNewRow, newRowCount = 384, 200_000, 200_704, 2048
	generator := synthetic.New(3, dimension)
	fillNewPhoto := func(output []float32, index, photoSeed uint64) {
		checker.FindShoot(firstNewRow+index%newRowCount).FillPhoto(output, generator.SelectTopic(synthetic.UnseenTopic), photoSeed)
	}
	set := functionSet{func(output []float32, index uint64) {
		if index >= trainedRowCount {
			fillNewPhoto(output, index, index)
		} else {
			checker.FindShoot(index*7919%trainedRowCount).FillPhoto(output, generator, index)
		}
	}, func(output []float32, index uint64) { fillNewPhoto(output, index*7919, ^index) }}
	c := newCorpus(t, set, vector.Space{Dimension: dimension, Metric: vector.L2}, trainedRowCount, trainedRowCount+newRowCount)
	w := c.newWorkload(t, 500, 10, "")
	w.setCalibration(postings.Calibration{ThresholdOffset: -1.25, UsualProbeCount: 90})
	// The recall varies by 0.02 with the codebook, so one corpus must exceed the target by that.
	require.Greater(t, c.requireRecall(t, w, defaultTarget, 8, "new shoots").getRecall(), defaultTarget+0.02)
}
