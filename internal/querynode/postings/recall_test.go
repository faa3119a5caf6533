package postings_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/bench/vectorset"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	topicCount       = 100
	recallRowCount   = 30_000
	recallQueryCount = 200
	defaultTarget    = 0.95
)

var recallSpace = vector.Space{Dimension: 48, Metric: vector.Cosine}

// functionSet is a vectorSet.
type functionSet struct {
	fillRow, fillQuery func(output []float32, index uint64)
}

func (s functionSet) FillRow(output []float32, index uint64)   { s.fillRow(output, index) }
func (s functionSet) FillQuery(output []float32, index uint64) { s.fillQuery(output, index) }

func addNoise(output []float32, stream, index uint64, deviation float64) {
	random := rand.New(rand.NewPCG(stream, index))
	for component := range output {
		output[component] += float32(deviation * random.NormFloat64())
	}
}

// newClusteredSet has a cluster for each topic.
func newClusteredSet() vectorSet {
	newFill := func(stream uint64) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			addNoise(output, 0, index%topicCount, 1)
			addNoise(output, stream, index, 0.6)
		}
	}
	return functionSet{newFill(1), newFill(2)}
}

// newDuplicateSet has copies of three rows, with noise of the given deviation, from recallRowCount on. Its queries are near those.
func newDuplicateSet(deviation float64) vectorSet {
	generator := synthetic.New(1, recallSpace.Dimension)
	return functionSet{
		func(output []float32, index uint64) {
			if generator.FillRow(output, index); index >= recallRowCount {
				generator.FillRow(output, index%3)
				addNoise(output, 1, index, deviation)
			}
		},
		func(output []float32, index uint64) {
			generator.FillRow(output, index%3)
			addNoise(output, 2, index, 0.002)
		},
	}
}

func cloneRoute(route ivf.Route) ivf.Route {
	return ivf.Route{Probes: slices.Clone(route.Probes), OwnEntry: slices.Clone(route.OwnEntry)}
}

func (c *corpus) selectNodeSlots(node, nodeCount int) postings.Views {
	slots := make(postings.Views, len(c.slots))
	for slot := node; slot < len(slots); slot += nodeCount {
		slots[slot] = c.slots[slot]
	}
	return slots
}

// searchNodes merges the hits of nodeCount searches, each of its share of the shards. The first plans the others.
func (c *corpus) searchNodes(t *testing.T, query postings.Query, nodeCount int, totals *searchTotals) (hits []replica.Hit) {
	query.HitShare = cmp.Or(query.HitShare, 1/float64(nodeCount))
	for node := range nodeCount {
		result, err := c.searcher.Search(t.Context(), c.selectNodeSlots(node, nodeCount), &query)
		require.NoError(t, err)
		if hits = append(hits, result.Hits...); node == 0 && !c.searcher.HasSkippedBlocks() {
			query.Extent, query.Route = new(c.searcher.GetExtent()), cloneRoute(c.searcher.GetRoute(40))
		}
		totals.probeCount, totals.rescoredCount = totals.probeCount+result.ProbeCount, totals.rescoredCount+result.RescoredRowCount
	}
	slices.SortFunc(hits, func(left, right replica.Hit) int { return cmp.Compare(left.Distance, right.Distance) })
	return hits[:query.TopK]
}

// requireRecall checks the mean recall, and that under 1% of the searches find under half of their neighbors.
func (c *corpus) requireRecall(t *testing.T, w workload, target float64, nodeCount int, name string) (totals searchTotals) {
	poorCount := 0
	for index, query := range w.queries {
		query.TargetRecall = target
		bound := w.expected[index][query.TopK-1].Distance
		found := slices.DeleteFunc(c.searchNodes(t, query, nodeCount, &totals), func(hit replica.Hit) bool { return hit.Distance > bound })
		if totals.foundCount, totals.expectedCount = totals.foundCount+len(found), totals.expectedCount+query.TopK; 2*len(found) < query.TopK {
			poorCount++
		}
	}
	t.Logf("%s on %d nodes: recall %.3f, %d poor searches, %d lists, %d rescored rows", name, nodeCount, totals.getRecall(), poorCount,
		totals.probeCount/len(w.queries), totals.rescoredCount/len(w.queries))
	require.GreaterOrEqual(t, totals.getRecall(), target, name)
	require.Less(t, 100*poorCount, len(w.queries), name)
	return totals
}

func TestRecallHoldsForEachTargetTopKAndFilter(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, recallRowCount, recallRowCount)
	w, previousProbeCount := c.newWorkload(t, recallQueryCount, 10, ""), 0
	for _, target := range []float64{0.8, defaultTarget, 0.99} {
		probeCount := c.requireRecall(t, w, target, 1, fmt.Sprint("target ", target)).probeCount
		require.Greater(t, probeCount, previousProbeCount)
		require.Less(t, probeCount/recallQueryCount, c.codebook.ListCount()/5)
		previousProbeCount = probeCount
	}
	for _, topK := range []int{100, 1000, 5000} {
		c.requireRecall(t, c.newWorkload(t, 20_000/topK, topK, ""), defaultTarget, 1, fmt.Sprint("top ", topK))
	}
	for _, expression := range []string{"attributes.random < 2.0", "attributes.random < 0.02", c.getComponentFilter(0.5), c.getComponentFilter(0.02)} {
		c.requireRecall(t, c.newWorkload(t, recallQueryCount, 10, expression), defaultTarget, 1, expression)
	}
}

func TestRecallHoldsForFiltersOnClusters(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, newClusteredSet(), recallSpace, recallRowCount, recallRowCount)
	for _, expression := range []string{"attributes.topic < 10", "attributes.topic < 50", "attributes.random < 0.03"} {
		for _, topK := range []int{10, 100} {
			c.requireRecall(t, c.newWorkload(t, recallQueryCount, topK, expression), defaultTarget, 1, fmt.Sprint(expression, ", top ", topK))
		}
	}
}

func TestRecallHoldsWhenRowsAreGroupsOfNearDuplicates(t *testing.T) {
	t.Parallel()
	const groupSize = 20
	generator := synthetic.New(1, recallSpace.Dimension)
	c := newCorpus(t, functionSet{func(output []float32, index uint64) {
		generator.FillRow(output, index%(2*recallRowCount/groupSize))
		addNoise(output, 1, index, 0.005)
	}, generator.FillQuery}, recallSpace, 2*recallRowCount, 2*recallRowCount)
	c.requireRecall(t, c.newWorkload(t, 2000, 10, ""), defaultTarget, 1, "held-out queries")
}

func TestRecallHoldsAmongThousandsOfNearDuplicates(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, newDuplicateSet(0.002), recallSpace, recallRowCount, recallRowCount+6000)
	for _, nodeCount := range []int{1, 4} {
		c.requireRecall(t, c.newWorkload(t, recallQueryCount/2, 10, ""), defaultTarget, nodeCount, "near-duplicates")
	}
}

func TestRecallHoldsForATopicThatTheCodebookLacks(t *testing.T) {
	t.Parallel()
	c := newDriftedCorpus(t, 768, 16_000, 1000)
	require.Positive(t, c.codebook.SketchSize())
	c.requireRecall(t, c.newWorkload(t, recallQueryCount/2, 10, ""), defaultTarget, 1, "unseen topic")
}

// The new rows vary in the components that the projection drops, so their heads are nearly equal.
func TestRecallHoldsForATopicOutsideTheProjection(t *testing.T) {
	t.Parallel()
	const dimension, trainedRowCount, freshRowCount = 768, 30_000, 2000
	newFill := func(stream, firstFreshIndex uint64) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			topic := index % 300
			if index >= firstFreshIndex {
				topic = 300 + index%3
			}
			addNoise(output, 0, topic, 1)
			addNoise(output, stream, index, 0.6)
			for component := range output {
				output[component] /= float32(math.Hypot(1, float64(component)/32))
			}
			if index >= firstFreshIndex {
				slices.Reverse(output)
			}
		}
	}
	set := functionSet{newFill(1, trainedRowCount), newFill(2, 0)}
	for _, metric := range []vector.Metric{vector.Cosine, vector.Dot} {
		c := newCorpus(t, set, vector.Space{Dimension: dimension, Metric: metric}, trainedRowCount, trainedRowCount+freshRowCount)
		require.Positive(t, c.codebook.SketchSize())
		w := c.newWorkload(t, 300, 10, "")
		w.setCalibration(postings.Calibration{ThresholdOffset: -1, UsualProbeCount: 40})
		for _, nodeCount := range []int{1, 3} {
			c.requireRecall(t, w, defaultTarget, nodeCount, fmt.Sprint("fresh topic, ", metric))
		}
	}
}

// Each video is a random walk, whose frames form no group. The last videos follow the training, and so have no lists of their own.
func TestFewQueriesMissTheirNeighborsAmongVideoFrames(t *testing.T) {
	t.Parallel()
	const dimension, frameCount, videoCount = 64, 300, 450
	random := rand.New(rand.NewPCG(1, 0))
	addStep := func(values []float32, deviation float64) {
		for component := range values {
			values[component] += float32(deviation * random.NormFloat64() / math.Sqrt(1+float64(component)/8))
		}
	}
	var topics [30][dimension]float32
	for index := range topics {
		addStep(topics[index][:], 1)
	}
	var set storedSet
	for video := range videoCount + 2000 {
		frame := topics[video%len(topics)]
		if addStep(frame[:], 1); video >= videoCount {
			set.queries = append(set.queries, frame[:])
			continue
		}
		for range frameCount {
			addStep(frame[:], 0.03)
			set.rows = append(set.rows, slices.Clone(frame[:]))
		}
	}
	c := newCorpus(t, set, vector.Space{Dimension: dimension, Metric: vector.L2}, len(set.rows)*2/3, len(set.rows))
	w := c.newWorkload(t, len(set.queries), 10, "")
	// This is the calibration before the last videos.
	w.setCalibration(postings.Calibration{ThresholdOffset: -1.25, UsualProbeCount: 22})
	c.requireRecall(t, w, defaultTarget, 1, "other videos")
}

// Derived rows differ by the difference of two other rows, and so in the directions of the queries.
func TestGroupsOfAnisotropicNearDuplicatesHideFewNeighbors(t *testing.T) {
	t.Parallel()
	const dimension, rowCount = 768, 50_000
	fillSource := func(output []float32, index uint64) {
		clear(output)
		addNoise(output, 0, index, 1)
		for component := range output {
			output[component] /= float32(math.Hypot(1, float64(component)/48))
		}
		checker.NormalizeVector(output)
	}
	set := &vectorset.Set{}
	for index := range uint64(rowCount / 25) {
		set.Rows = append(set.Rows, make([]float32, dimension))
		fillSource(set.Rows[index], rowCount+index)
	}
	fillRow := func(output []float32, index uint64) { set.FillRow(output, rowCount+index) }
	c := newCorpus(t, functionSet{fillRow, fillSource}, vector.Space{Dimension: dimension, Metric: vector.L2}, rowCount, rowCount)
	w := c.newWorkload(t, 1000, 10, "")
	w.setCalibration(postings.GetHardestCalibration())
	require.Greater(t, c.requireRecall(t, w, defaultTarget, 1, "derived rows").getRecall(), 0.965)
}

// The members of a shoot have nearly parallel tails, which the scan does not expect of a query and a row.
func TestRecallHoldsForQueriesInsideShootsWithSketches(t *testing.T) {
	t.Parallel()
	const dimension, rowCount = 768, 60_000
	generator := synthetic.New(1, dimension)
	codebook := trainCodebook(t, generator, vector.Space{Dimension: dimension, Metric: vector.Cosine}, 20_000)
	require.Positive(t, codebook.SketchSize())
	c := newCorpusWithCodebook(t, functionSet{
		func(output []float32, index uint64) { checker.FindShoot(index).FillPhoto(output, generator, index) },
		func(output []float32, index uint64) {
			checker.FindShoot(index*7919%rowCount).FillPhoto(output, generator, rowCount+index)
		},
	}, vector.Space{Dimension: dimension, Metric: vector.Cosine}, codebook, rowCount)
	w := c.newWorkload(t, 500, 10, "")
	for _, nodeCount := range []int{1, 3} {
		require.Greater(t, c.requireRecall(t, w, defaultTarget, nodeCount, "in a shoot").getRecall(), 0.98)
	}
}

func TestNodesDoOnlyTheirShareOfTheWork(t *testing.T) {
	t.Parallel()
	const nodeCount = 8
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, 2*recallRowCount, 2*recallRowCount)
	w := c.newWorkload(t, recallQueryCount/2, 40, "")
	shared := c.requireRecall(t, w, defaultTarget, nodeCount, "a share of the top 40")
	for index := range w.queries {
		w.queries[index].HitShare = 1
	}
	whole := c.requireRecall(t, w, defaultTarget, nodeCount, "each node's own top 40")
	require.Less(t, shared.rescoredCount, whole.rescoredCount*2/3)
	require.Less(t, shared.probeCount, whole.probeCount*4/5)
}

func TestPlannedResultIsTheSameForEveryDivisionOfTheShards(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, recallRowCount, recallRowCount)
	searchSlots := func(query postings.Query, start, end int) postings.Result {
		slots := make(postings.Views, len(c.slots))
		copy(slots[start:end], c.slots[start:end])
		result, err := c.searcher.Search(t.Context(), slots, &query)
		require.NoError(t, err)
		result.Hits = slices.Clone(result.Hits)
		return result
	}
	for _, expression := range []string{"", "attributes.random < 0.2"} {
		w := c.newWorkload(t, recallQueryCount, 10, expression)
		c.requireRecall(t, w, defaultTarget, 8, expression)
		for _, query := range w.queries {
			query.TargetRecall, query.HitShare = 0.5, 0.25
			searchSlots(query, 0, 4)
			route := cloneRoute(c.searcher.GetRoute(20))
			query.Extent = new(c.searcher.GetExtent())
			whole := searchSlots(query, 4, 16)
			query.Route = route
			first, second := searchSlots(query, 4, 7), searchSlots(query, 7, 16)
			merged := slices.SortedFunc(slices.Values(append(first.Hits, second.Hits...)), func(left, right replica.Hit) int { return cmp.Compare(left.Distance, right.Distance) })
			require.True(t, slices.Equal(whole.Hits, merged[:min(len(merged), query.TopK)]))
			require.Equal(t, whole.RescoredRowCount, first.RescoredRowCount+second.RescoredRowCount)
		}
	}
}

func TestPlanOmitsTheMinimumRescoringOfItsOwnSearch(t *testing.T) {
	t.Parallel()
	const nodeCount = 8
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, recallRowCount, recallRowCount)
	// A node has about 190 matches for the filter, so it scans all lists.
	for expression, minimumCount := range map[string]int{"": 16, "attributes.random < 0.05": 128} {
		totals := c.requireRecall(t, c.newWorkload(t, recallQueryCount, 10, expression), defaultTarget, nodeCount, expression)
		require.Less(t, totals.rescoredCount/recallQueryCount, nodeCount*minimumCount*3/4)
	}
}

func TestPlannedSearchFindsItsOwnRowAtAnyExtent(t *testing.T) {
	t.Parallel()
	c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), recallSpace, 5000, 5000)
	for index := range uint64(20) {
		query := postings.Query{Vector: make([]float32, recallSpace.Dimension), TopK: 1, TargetRecall: defaultTarget, MaxCandidateCount: 5000}
		c.set.FillRow(query.Vector, index)
		_, err := c.searcher.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		planned := c.lists.NewSearcher(recallSpace.ComputeDistances)
		// The plan of a search of all lists has no route.
		for _, route := range []ivf.Route{{}, c.searcher.GetRoute(1)} {
			for _, probeCount := range []int{1, c.codebook.ListCount()} {
				query.Extent, query.Route = &postings.Extent{ProbeCount: probeCount, MaxEstimate: -1000}, route
				result, err := planned.Search(t.Context(), c.slots, &query)
				require.NoError(t, err)
				require.Equal(t, probeCount, result.ProbeCount)
				require.Len(t, result.Hits, 1, "ProbeCount is %d", probeCount)
				require.Equal(t, fmt.Sprint("key-", index), string(result.Hits[0].GetKey()))
			}
		}

		query.Route.OwnEntry = nil
		_, err = planned.Search(t.Context(), c.slots, &query)
		require.ErrorContains(t, err, "route has an entry of 0 bytes")
	}
}

func TestSearchForOneRowByItsOwnVectorScansOnlyTheFirstLists(t *testing.T) {
	t.Parallel()
	for _, metric := range []vector.Metric{vector.L2, vector.Cosine} {
		c := newCorpus(t, synthetic.New(1, recallSpace.Dimension), vector.Space{Dimension: recallSpace.Dimension, Metric: metric}, 10_000, 10_000)
		for index := range uint64(50) {
			query := postings.Query{Vector: make([]float32, recallSpace.Dimension), TopK: 1, TargetRecall: 0.99, MaxCandidateCount: 5000}
			c.set.FillRow(query.Vector, index)
			result, err := c.searcher.Search(t.Context(), c.slots, &query)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint("key-", index), string(result.Hits[0].GetKey()))
			require.Less(t, result.ProbeCount, 16)
		}
	}
}

func TestIdenticalVectorsCostABoundedNumberOfRows(t *testing.T) {
	t.Parallel()
	const copyCount = 20_000
	c := newCorpus(t, newDuplicateSet(0), recallSpace, recallRowCount, recallRowCount+3*copyCount)
	for _, expression := range []string{"", `key.endsWith("1") || key.endsWith("2")`} {
		w := c.newWorkload(t, 3, 10, expression)
		require.Less(t, c.requireRecall(t, w, defaultTarget, 1, "identical vectors").rescoredCount/len(w.queries), copyCount/4)
	}

	query, firstRow := c.newWorkload(t, 1, 10, "").queries[0], make([]float32, recallSpace.Dimension)
	c.set.FillRow(firstRow, 0)
	query.TargetRecall = defaultTarget
	result, err := c.searcher.Search(t.Context(), c.slots, &query)
	require.NoError(t, err)
	distance := result.Hits[9].Distance
	query.TopK = 3000
	result, err = c.searcher.Deepen(t.Context(), &query)
	require.NoError(t, err)
	require.Equal(t, distance, result.Hits[query.TopK-1].Distance, "a deeper stage lacks the duplicates that the first one hid")

	onlyCopies := query
	onlyCopies.TargetRecall = 0.999
	onlyCopies.TopK, onlyCopies.Accept = 10, func(row replica.StoredRow) bool { return slices.Equal(row.GetVector(), firstRow) }
	result, err = c.searcher.Search(t.Context(), c.slots, &onlyCopies)
	require.NoError(t, err)
	require.Equal(t, c.codebook.ListCount(), result.ProbeCount)
	require.False(t, result.IsExact, "hidden duplicates may have the first keys")

	query.Vector = firstRow
	query.MaxCandidateCount = copyCount / 2
	_, err = c.searcher.Search(t.Context(), c.slots, &query)
	require.ErrorIs(t, err, postings.ErrTooManyCandidates)
}

func TestPlannedSearchesRescoreAllNearDuplicatesOfTheQuery(t *testing.T) {
	t.Parallel()
	// The rows of a group are spread unevenly over the shards, as hashed keys are.
	const groupCount = recallRowCount / 24
	groups := newClusteredSet()
	fillRow := func(output []float32, index uint64) {
		groups.FillRow(output, rand.New(rand.NewPCG(3, index)).Uint64N(groupCount))
		addNoise(output, 4, index, 0.02)
	}
	c := newCorpus(t, functionSet{fillRow, fillRow}, recallSpace, recallRowCount, recallRowCount)
	w := c.newWorkload(t, 500, 10, "")
	for _, nodeCount := range []int{2, 3, 4, 8} {
		for _, target := range []float64{0.99, 0.999} {
			c.requireRecall(t, w, target, nodeCount, fmt.Sprint("target ", target))
		}
	}
}
