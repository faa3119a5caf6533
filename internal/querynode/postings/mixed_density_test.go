package postings_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// newMixedDensitySet has clusters whose deviations range from 0.001 to 2. A query is a negated row, and so lies in no cluster.
func newMixedDensitySet(centerStream uint64) functionSet {
	newFill := func(stream uint64, sign float32) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			addNoise(output, centerStream, index%topicCount, 1)
			addNoise(output, stream, index, math.Pow(10, -3+3.3*float64(index%topicCount)/(topicCount-1)))
			for component := range output {
				output[component] *= sign
			}
		}
	}
	return functionSet{newFill(1, 1), newFill(2, -1)}
}

// newExcludingWorkload takes a corpus of newMixedDensitySet. Its queries lie in a cluster, which their filter excludes.
func (c *corpus) newExcludingWorkload(t *testing.T, queryCount int) workload {
	filtered := workload{queries: make([]postings.Query, queryCount)}
	for index := range filtered.queries {
		query := &filtered.queries[index]
		query.Vector, query.TopK = make([]float32, c.space.Dimension), 10
		c.set.FillQuery(query.Vector, uint64(index))
		for component := range query.Vector {
			query.Vector[component] *= -1
		}
		attachFilter(t, query, fmt.Sprint("attributes.topic != ", index%topicCount))
	}
	filtered.expected = searchExactly(t, c.space, &c.sources, filtered.queries...)
	return filtered
}

func TestRecallHoldsForRemoteQueriesAmongClustersOfMixedDensity(t *testing.T) {
	t.Parallel()
	const rowCount = 90_011
	c := newCorpus(t, newMixedDensitySet(0), vector.Space{Dimension: 64, Metric: vector.L2}, rowCount, rowCount)
	negated := c.newWorkload(t, 500, 10, "")
	filtered := c.newExcludingWorkload(t, 500)
	calibration := c.measureCalibration(t, postings.CalibrationQueryCount)
	c.set = newScaledQuerySet(newMixedDensitySet(0), 3)
	for name, w := range map[string]workload{"negated": negated, "filtered": filtered, "negated and tripled": c.newWorkload(t, 500, 10, "")} {
		w.setCalibration(calibration)
		var totals searchTotals
		for range w.queries {
			c.runSearch(t, w, defaultTarget, &totals)
		}
		assert.GreaterOrEqual(t, totals.getRecall(), defaultTarget, name)
	}
}

// newScaledQuerySet multiplies the queries of set by scale.
func newScaledQuerySet(set functionSet, scale float32) functionSet {
	return functionSet{set.fillRow, func(output []float32, index uint64) {
		set.fillQuery(output, index)
		for component := range output {
			output[component] *= scale
		}
	}}
}

// measureRecall runs 500 queries of set.
func (c *corpus) measureRecall(t *testing.T, set vectorSet, calibration postings.Calibration, target float64) float64 {
	c.set = set
	w := c.newWorkload(t, 500, 10, "")
	w.setCalibration(calibration)
	var totals searchTotals
	for range w.queries {
		c.runSearch(t, w, target, &totals)
	}
	t.Logf("target %v: recall %.3f", target, totals.getRecall())
	return totals.getRecall()
}

func TestRecallHoldsForRemoteQueriesAt32Dimensions(t *testing.T) {
	t.Parallel()
	const rowCount = 90_011
	set := newMixedDensitySet(7)
	c := newCorpus(t, set, vector.Space{Dimension: 32, Metric: vector.L2}, rowCount, rowCount)
	calibration := c.measureCalibration(t, postings.CalibrationQueryCount)
	for _, scale := range []float32{1, 3} {
		assert.GreaterOrEqual(t, c.measureRecall(t, newScaledQuerySet(set, scale), calibration, defaultTarget), defaultTarget, "scale %v", scale)
	}
}

func TestHighTargetHoldsForQueriesInsideSmallClusters(t *testing.T) {
	t.Parallel()
	const rowCount, target = 90_011, 0.99
	set := newMixedDensitySet(7)
	c := newCorpus(t, set, vector.Space{Dimension: 128, Metric: vector.Cosine}, rowCount, rowCount)
	calibration := c.measureCalibration(t, postings.CalibrationQueryCount/8)
	require.GreaterOrEqual(t, c.measureRecall(t, newScaledQuerySet(set, -1), calibration, target), target)
}

func TestHighTargetHoldsUnderDotForRowsFarOutsideTheirLists(t *testing.T) {
	t.Parallel()
	const rowCount, target = 90_011, 0.99
	set := newMixedDensitySet(7)
	c := newCorpus(t, set, vector.Space{Dimension: 64, Metric: vector.Dot}, rowCount, rowCount)
	require.GreaterOrEqual(t, c.measureRecall(t, set, c.measureCalibration(t, postings.CalibrationQueryCount/4), target), target)
}

func TestHighTargetHoldsUnderDotIfAFilterExcludesTheClusterOfTheQuery(t *testing.T) {
	t.Parallel()
	const rowCount, target = 90_011, 0.99
	c := newCorpus(t, newMixedDensitySet(7), vector.Space{Dimension: 64, Metric: vector.Dot}, rowCount, rowCount)
	w := c.newExcludingWorkload(t, 1000)
	w.setCalibration(c.measureCalibration(t, postings.CalibrationQueryCount/4))
	var totals searchTotals
	for range w.queries {
		c.runSearch(t, w, target, &totals)
	}
	t.Logf("recall %.4f", totals.getRecall())
	require.GreaterOrEqual(t, totals.getRecall(), target)
}

// Like keywords among texts, these queries are far from every row. One that misses a group of near-duplicates loses most of its hits.
func TestFewQueriesOfAnotherDistributionMissTheirNearDuplicates(t *testing.T) {
	t.Parallel()
	const dimension, groupCount, rowCount = 96, 6000, 100_000
	generator := synthetic.New(1, dimension)
	c := newCorpus(t, functionSet{func(output []float32, index uint64) {
		generator.FillRow(output, index%groupCount)
		addNoise(output, 1, index, 0.005)
	}, func(output []float32, index uint64) {
		generator.FillQuery(output, index)
		addNoise(output, 2, index, 0.25)
	}}, vector.Space{Dimension: dimension, Metric: vector.Cosine}, rowCount, rowCount)
	w := c.newWorkload(t, 1500, 10, "")
	w.setCalibration(c.measureCalibration(t, postings.CalibrationQueryCount))
	var totals searchTotals
	poorCount := 0
	for range w.queries {
		previousCount := totals.foundCount
		if c.runSearch(t, w, defaultTarget, &totals); totals.foundCount-previousCount < 5 {
			poorCount++
		}
	}
	// This set is easier than real texts, whose limit is 1%.
	assert.LessOrEqual(t, poorCount, len(w.queries)/500)
}
