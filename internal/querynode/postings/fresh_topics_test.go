package postings_test

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	trainedTopicCount, freshTopicCount = 300, 5
	// The rows after the first sampledRowCount, up to the fresh ones, are of the three topics whose last digits are largeTopic.
	sampledRowCount, largeTopic = 30_000, 17
)

// measureFreshTopicRecall has rows of trainedTopicCount topics, and later ones of freshTopicCount topics that vary in other components.
// The queries are of those, and pass the rows for which acceptsTopic is true.
func measureFreshTopicRecall(t *testing.T, trainedRowCount uint64, acceptsTopic func(queryTopic, rowTopic uint64) bool) float64 {
	const dimension, freshRowCount, queryCount = 768, 2000, 100
	getTopic := func(index, firstFreshIndex uint64) uint64 {
		if index >= firstFreshIndex {
			return trainedTopicCount + index%freshTopicCount
		} else if index >= sampledRowCount {
			return largeTopic + 100*(index%3)
		}
		return index % trainedTopicCount
	}
	newFill := func(stream, firstFreshIndex uint64) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			addNoise(output, 0, getTopic(index, firstFreshIndex), 1)
			addNoise(output, stream, index, 0.6)
			for component := range output {
				output[component] /= float32(math.Hypot(1, float64(component)/32))
			}
			if checker.NormalizeVector(output); index >= firstFreshIndex {
				slices.Reverse(output)
			}
		}
	}
	set, space := functionSet{newFill(1, trainedRowCount), newFill(2, 0)}, vector.Space{Dimension: dimension, Metric: vector.L2}
	c := newCorpusWithCodebook(t, set, space, trainCodebook(t, set, space, sampledRowCount), int(trainedRowCount)+freshRowCount)
	c.searcher.SetUnitRows(true)
	queries := make([]postings.Query, queryCount)
	for index := range uint64(queryCount) {
		queries[index] = postings.Query{Vector: make([]float32, dimension), TopK: 10, MaxCandidateCount: 1 << 30, Accept: func(row replica.StoredRow) bool {
			rowIndex, err := strconv.ParseUint(string(row.GetKey()[len("key-"):]), 10, 64)
			return err == nil && acceptsTopic(getTopic(index, 0), getTopic(rowIndex, trainedRowCount))
		}}
		set.FillQuery(queries[index].Vector, index)
	}
	w := workload{queries, searchExactly(t, space, &c.sources, queries...)}
	var totals searchTotals
	for range queryCount {
		c.runSearch(t, w, defaultTarget, &totals)
	}
	t.Logf("recall %.3f, %d rescored rows", totals.getRecall(), totals.rescoredCount/queryCount)
	return totals.getRecall()
}

func TestRecallHoldsIfTheNeighborsAreInAnotherNewTopic(t *testing.T) {
	t.Parallel()
	require.GreaterOrEqual(t, measureFreshTopicRecall(t, sampledRowCount, func(queryTopic, rowTopic uint64) bool { return rowTopic != queryTopic }), defaultTarget)
}

// See journal/bugs/recall-of-filtered-new-topics.md.
func TestRecallHoldsForANewTopicWithAFilterForFewOldOnes(t *testing.T) {
	t.Parallel()
	recall := measureFreshTopicRecall(t, sampledRowCount+6000, func(_, rowTopic uint64) bool { return rowTopic%100 == largeTopic })
	require.GreaterOrEqual(t, recall, defaultTarget)
}
