package checker

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/racetest"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
)

const indexedKeyCount = 500

// indexedFixture is an indexed collection with a copy of its rows, which gives exact answers.
type indexedFixture struct {
	*fixture
	random     *rand.Rand
	position   uint64
	vectors    map[string][]float32
	attributes map[string]map[string]any
}

func newIndexedFixture(metric string) *indexedFixture { return newTypedFixture(metric, "float32") }

func newTypedFixture(metric, vectorType string) *indexedFixture {
	f := &indexedFixture{
		fixture: &fixture{}, random: rand.New(rand.NewPCG(1, 2)), vectors: map[string][]float32{}, attributes: map[string]map[string]any{},
	}
	f.Checker = newChecker(Config{Dimension: 24, ShardCount: 1, Metric: metric, VectorType: vectorType, HasAttributes: true, Clock: func() time.Duration { return f.now }})
	f.PermitApproximateResults()
	f.writeKeys(0, indexedKeyCount, false)
	return f
}

// writeKeys writes and settles the keys in [first, end).
func (f *indexedFixture) writeKeys(first, end uint64, isDelete bool) {
	var keys []uint64
	for key := first; key < end; key++ {
		keys = append(keys, key)
	}
	write := f.BeginWrite(keys, isDelete)
	for index, name := range write.Keys {
		if delete(f.vectors, name); !isDelete {
			f.vectors[name] = make([]float32, f.dimension)
			write.FillVector(f.vectors[name], index)
			f.attributes[name] = write.GetAttributes(index, f.vectors[name])
		}
	}
	f.position += end - first
	write.End(acknowledgeAt(f.position))
	f.settleAll()
}

// rankRows returns every row that passes the filter, nearest first.
func (f *indexedFixture) rankRows(vector []float32, filter Filter) (hits []Hit) {
	attribute := map[bool]string{false: "rank", true: "projection_rank"}[filter.IsCorrelated]
	for name, row := range f.vectors {
		if rank := f.attributes[name][attribute].(int); filter == (Filter{}) || filter.FirstRank <= rank && rank < filter.EndRank {
			hits = append(hits, Hit{name, float32(f.ComputeDistance(vector, row))})
		}
	}
	slices.SortFunc(hits, func(a, b Hit) int { return cmp.Or(cmp.Compare(a.Distance, b.Distance), cmp.Compare(a.Key, b.Key)) })
	return hits
}

func (f *indexedFixture) checkSearch(query Query, result Result) {
	read := f.BeginRead(ReadOptions{})
	defer read.End()
	read.CheckSearch(query, result)
}

// Each case alters a held-out top-10 query or its exact answer, which is marked as approximate.
func TestIndexedResultMayOnlyOmitNeighbors(t *testing.T) {
	racetest.SkipSequentialTest(t)
	t.Parallel()
	type alteration func(f *indexedFixture, query *Query, result *Result)
	omitNearest := func(f *indexedFixture, query *Query, result *Result) {
		result.Hits = f.rankRows(query.Vector, query.Filter)[1:11]
	}
	searchOwnVector := func(f *indexedFixture, query *Query, result *Result) {
		query.Vector, query.TargetKey = f.vectors["7"], 7
		result.Hits = f.rankRows(query.Vector, query.Filter)[:10]
	}
	searchByKey := func(_ *indexedFixture, query *Query, _ *Result) { query.Vector = nil }
	addFilter := func(selectivity float64, isCorrelated bool) alteration {
		return func(f *indexedFixture, query *Query, _ *Result) {
			query.Filter = NewFilter(f.random, selectivity, isCorrelated)
		}
	}
	answerExactly := func(f *indexedFixture, query *Query, result *Result) {
		result.Hits = f.rankRows(query.Vector, query.Filter)
		result.Hits = result.Hits[:min(10, len(result.Hits))]
	}
	writeFirstHit := func(isDelete bool) alteration {
		return func(f *indexedFixture, _ *Query, result *Result) {
			key, _ := f.ParseKey(result.Hits[0].Key)
			f.writeKeys(key, key+1, isDelete)
		}
	}
	dropLastHit := func(_ *indexedFixture, _ *Query, result *Result) { result.Hits = result.Hits[:len(result.Hits)-1] }
	alterDistance := func(_ *indexedFixture, _ *Query, result *Result) { result.Hits[9].Distance += 0.001 }
	repeatHit := func(_ *indexedFixture, _ *Query, result *Result) { result.Hits[1] = result.Hits[0] }
	requestExact := func(_ *indexedFixture, query *Query, _ *Result) { query.Exact = true }
	claimExact := func(_ *indexedFixture, _ *Query, result *Result) { result.IsExact = true }
	removeIndex := func(f *indexedFixture, _ *Query, _ *Result) { f.mayHaveIndex.Store(false) }

	for name, test := range map[string]struct {
		alterations []alteration
		expected    Kind
	}{
		"omitted neighbor":                    {[]alteration{omitNearest}, ""},
		"omitted filtered neighbor":           {[]alteration{addFilter(0.5, true), omitNearest}, ""},
		"few rows pass the filter":            {[]alteration{addFilter(0.01, false), answerExactly}, ""},
		"few rows pass the correlated filter": {[]alteration{addFilter(0.01, true), answerExactly}, ""},
		"own vector":                          {[]alteration{searchOwnVector}, ""},
		"own key":                             {[]alteration{searchOwnVector, searchByKey}, ""},
		"exact":                               {[]alteration{requestExact, claimExact}, ""},
		"deleted hit":                         {[]alteration{writeFirstHit(true)}, WrongVersion},
		"replaced hit":                        {[]alteration{writeFirstHit(false)}, WrongVersion},
		"estimated distance":                  {[]alteration{alterDistance}, WrongVersion},
		"repeated hit":                        {[]alteration{repeatHit}, DuplicateKey},
		"ignored filter":                      {[]alteration{addFilter(0.1, false)}, WrongVersion},
		"ignored correlated filter":           {[]alteration{addFilter(0.01, true)}, WrongVersion},
		"too few hits":                        {[]alteration{dropLastHit}, MissingRow},
		"too few filtered hits":               {[]alteration{addFilter(0.01, false), answerExactly, dropLastHit}, MissingRow},
		"omitted own vector":                  {[]alteration{searchOwnVector, omitNearest}, MissingRow},
		"omitted own key":                     {[]alteration{searchOwnVector, omitNearest, searchByKey}, MissingRow},
		"key with a replaced vector":          {[]alteration{searchOwnVector, searchByKey, writeFirstHit(false)}, WrongVersion},
		"deleted key":                         {[]alteration{searchOwnVector, searchByKey, writeFirstHit(true)}, WrongVersion},
		"exact request ignored":               {[]alteration{requestExact}, InexactResult},
		"false claim of exactness":            {[]alteration{omitNearest, claimExact}, MissingRow},
		"omitted neighbor without index":      {[]alteration{omitNearest, removeIndex}, MissingRow},
	} {
		t.Run(name, func(t *testing.T) {
			vectorTypes := []string{"float32", "float16", "bfloat16", "int8"}
			for index := range 6 * len(vectorTypes) {
				f := newTypedFixture([]string{"l2", "cosine", "dot"}[index%3], vectorTypes[index/6])
				query, result := f.NewHeldOutQuery(f.random, 10), Result{}
				query.ChecksAllKeys, query.IsSampled = index%6 < 3, index%6 >= 3
				answerExactly(f, &query, &result)
				for _, alter := range test.alterations {
					alter(f, &query, &result)
				}
				f.checkSearch(query, result)
				_, err := f.EvaluateSamples(t.Context())
				require.NoError(t, err)
				if test.expected == "" {
					require.Empty(t, getKinds(f.Checker))
				} else {
					require.Contains(t, getKinds(f.Checker), test.expected)
				}
			}
		})
	}
}

// Later overwrites and deletes must not change the exact answer of an earlier sample.
func TestRecallIsThatOfTheRowsAtTheTimeOfTheSearch(t *testing.T) {
	for _, vectorType := range []string{"float32", "bfloat16", "int8"} {
		for _, metric := range []string{"l2", "cosine", "dot"} {
			t.Run(vectorType+"/"+metric, func(t *testing.T) { checkRecallOfEarlierSamples(t, newTypedFixture(metric, vectorType)) })
		}
	}
}

func checkRecallOfEarlierSamples(t *testing.T, f *indexedFixture) {
	for range 2 {
		var expected []RecallCounts
		for index := range 50 {
			query, omittedCount := f.NewHeldOutQuery(f.random, 10), index%4
			if query.IsSampled = true; index%3 > 0 {
				query.Filter = NewFilter(f.random, 0.2, index%3 == 1)
			}
			f.checkSearch(query, Result{Hits: f.rankRows(query.Vector, query.Filter)[omittedCount:][:10]})
			expected = append(expected, RecallCounts{Expected: 10, Returned: 10 - omittedCount})
			first := f.random.Uint64N(indexedKeyCount)
			f.writeKeys(first, first+50, index%5 == 0)
		}
		evaluations, err := f.EvaluateSamples(t.Context())
		require.NoError(t, err)
		require.Len(t, evaluations, len(expected))
		for index, evaluation := range evaluations {
			require.Equal(t, expected[index], evaluation.Neighbors, "sample %d", index)
		}
	}
	require.Empty(t, getKinds(f.Checker))
}

func TestRecentRecallCountsOnlyRecentRows(t *testing.T) {
	f := newIndexedFixture("l2")
	query := f.NewHeldOutQuery(f.random, 2*indexedKeyCount)
	query.IsSampled = true
	for _, delay := range []time.Duration{0, RecentRowAge, 0} {
		f.checkSearch(query, Result{Hits: f.rankRows(query.Vector, Filter{})})
		f.writeKeys(0, 30, false)
		f.now += delay
	}
	evaluations, err := f.EvaluateSamples(t.Context())
	require.NoError(t, err)
	for index, recentCount := range []int{0, 30, 0} {
		require.Equal(t, RecallCounts{recentCount, recentCount}, evaluations[index].RecentNeighbors)
		require.Equal(t, RecallCounts{indexedKeyCount, indexedKeyCount}, evaluations[index].Neighbors)
	}
}

func TestFiltersPassTheirSelectivityAndOnlyOneIsCorrelated(t *testing.T) {
	t.Parallel()
	const rowCount = 10_000
	f := newIndexedFixture("l2")
	f.writeKeys(0, rowCount, false)
	for _, isCorrelated := range []bool{false, true} {
		for _, selectivity := range []float64{0.5, 0.1, 0.01} {
			hits := f.rankRows(f.vectors["0"], NewFilter(f.random, selectivity, isCorrelated))
			require.InEpsilon(t, selectivity*rowCount, len(hits), 0.35)
		}
		lowestTenth := Filter{EndRank: RankCount / 10, IsCorrelated: isCorrelated}
		passing := f.rankRows(f.vectors["0"], lowestTenth)
		passingNeighborCount := 0
		for _, row := range passing[len(passing)/2:][:20] {
			cutoff := f.rankRows(f.vectors[row.Key], Filter{})[10].Distance
			passingNeighborCount += slices.IndexFunc(f.rankRows(f.vectors[row.Key], lowestTenth), func(hit Hit) bool { return hit.Distance > cutoff }) - 1
		}
		require.Equal(t, isCorrelated, passingNeighborCount > 20*10/3, "%d of 200 neighbors pass", passingNeighborCount)
	}
	require.Equal(t, "attributes.projection_rank >= 5 && attributes.projection_rank < 9", Filter{FirstRank: 5, EndRank: 9, IsCorrelated: true}.FormatExpression())
}

func TestDriftChangesOnlyLaterRows(t *testing.T) {
	f := newIndexedFixture("l2")
	var before [][]float32
	for sequence := range uint64(3 * indexedKeyCount) {
		before = append(before, f.NewVector(0, sequence+1))
	}
	for _, fraction := range []float64{0.25, 0} {
		f.SetDrift(synthetic.New(99, f.dimension), fraction)
		f.writeKeys(0, indexedKeyCount, false)
	}
	var changedCounts [3]int
	for index, vector := range before {
		if !slices.Equal(vector, f.NewVector(0, uint64(index)+1)) {
			changedCounts[index/indexedKeyCount]++
		}
	}
	require.InDelta(t, indexedKeyCount/4, changedCounts[1], 30)
	require.Zero(t, changedCounts[0]+changedCounts[2])
}

func BenchmarkMultiplyTile(b *testing.B) {
	const dimension = 768
	for index, multiply := range []func(*tile, []float32, [][panelWidth]float32){multiplyTilePortable, multiplyTile} {
		b.Run(fmt.Sprint("portable=", index == 0), func(b *testing.B) {
			output, rows, components := new(tile), make([]float32, tileRowCount*dimension), make([][panelWidth]float32, dimension)
			for b.Loop() {
				multiply(output, rows, components)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tileRowCount*panelWidth), "ns/pair")
		})
	}
}

func TestSubjectsHaveEqualSharesAndFollowTheVector(t *testing.T) {
	const dimension, rowCount = 32, 40_000
	c := New(Config{Seed: 1, Dimension: dimension, ShardCount: 1, Source: synthetic.New(1, dimension), HasAttributes: true, HasSubjects: true})
	random := rand.New(rand.NewPCG(1, 1))
	for _, selectivity := range []float64{0.5, 0.1, 0.01} {
		filter, passCount := NewSubjectFilter(random, selectivity), 0
		expression := filter.FormatExpression()
		for sequence := range uint64(rowCount) {
			vector := c.NewVector(0, rowCount+sequence)
			isPassing := filter.containsRank(c.computeCorrelatedRank(filter, vector))
			require.Equal(t, isPassing, strings.Contains(expression, fmt.Sprintf("%q", c.computeAttributes(versionID{}, vector)[subjectAttribute])))
			if isPassing {
				passCount++
			}
		}
		require.InEpsilon(t, selectivity, float64(passCount)/rowCount, 0.3)
	}
}

func TestPhotosOfOneShootAreNearDuplicates(t *testing.T) {
	const dimension = 64
	c := New(Config{Seed: 1, Dimension: dimension, ShardCount: 1, Source: synthetic.New(1, dimension), HasShoots: true})
	pairCount := 0
	for index := uint64(0); index < 100*shootBlockSize; index += 101 {
		if shoot := FindShoot(index); shoot == FindShoot(index+1) {
			distance := c.ComputeDistance(c.NewVector(0, index+1), c.NewVector(1, index+2))
			require.InEpsilon(t, 2*shoot.spread*shoot.spread, distance, 0.8)
			pairCount++
		}
	}
	require.Greater(t, pairCount, 1000)
}
