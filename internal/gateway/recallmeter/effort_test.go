package recallmeter

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// modelIndex answers a top 10 in collection 1. Filtered searches miss nothing.
type modelIndex struct {
	Searcher
	mutex  sync.Mutex
	random *rand.Rand
	// getMissRate takes the share of the neighbors that the search allows the index to miss.
	getMissRate func(allowedMissRate float64) float64
}

func (m *modelIndex) setMissRate(getMissRate func(float64) float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getMissRate = getMissRate
}

func (m *modelIndex) FindExactHits(ctx context.Context, _ *metapb.Collection, queries []*querypb.SearchRequest) []ExactAnswer {
	return findEachExactAnswer(ctx, m, queries)
}

func (m *modelIndex) FindHits(_ context.Context, _ *metapb.Collection, query *querypb.SearchRequest) (Answer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isExact := query.Exact || query.TargetRecall == 1
	// The query's vector decides which neighbors are hard to find, so a higher target never finds fewer.
	random, distances := rand.New(rand.NewPCG(uint64(math.Float32bits(query.Vector[0])), 0)), make([]float32, 10)
	for index := range distances {
		distances[index] = float32(index)
		if !isExact && query.Filter == "" && random.Float64() < m.getMissRate(1-cmp.Or(query.TargetRecall, 0.95)) {
			distances[index] += 10
		}
	}
	answer := buildAnswer(1, slices.Sorted(slices.Values(distances))...)
	answer.IsExact = isExact
	return answer, nil
}

// runSearches sends one search a second as a gateway does, and returns the effort level of each.
func (m *modelIndex) runSearches(t *testing.T, meter *Meter, count int, template *querypb.SearchRequest) (levels []int) {
	for range count {
		query := template.CloneVT()
		query.Vector = []float32{m.random.Float32()}
		effort := meter.RaiseEffort(1, query)
		answer, err := m.FindHits(t.Context(), nil, query)
		require.NoError(t, err)
		answer.Effort, levels = effort, append(levels, effort.level)
		meter.RecordSearch(1, query, answer)
		time.Sleep(time.Second)
	}
	return levels
}

func startModelIndex(t *testing.T, getMissRate func(float64) float64) (*fixture, *modelIndex) {
	f, index := newFixture(0), &modelIndex{random: rand.New(rand.NewPCG(1, 0)), getMissRate: getMissRate}
	go f.Run(t.Context(), index)
	return f, index
}

func getHealthyMissRate(allowedMissRate float64) float64 { return 0.7 * allowedMissRate }

func TestEffortRisesWithAMissAndFallsWithoutIt(t *testing.T) {
	for name, test := range map[string]struct {
		getMissRate   func(float64) float64
		targetRecall  float64
		expectedLevel int
	}{
		"recall of 0.93":            {func(allowed float64) float64 { return 1.4 * allowed }, 0, 1},
		"recall of 0.7":             {func(allowed float64) float64 { return 6 * allowed }, 0, 3},
		"0.984 for 0.99":            {func(allowed float64) float64 { return 1.6 * allowed }, 0.99, 1},
		"more effort does not help": {func(float64) float64 { return 0.12 }, 0, exactEffortLevel},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, index := startModelIndex(t, getHealthyMissRate)
				query := &querypb.SearchRequest{TargetRecall: test.targetRecall}
				require.Equal(t, []int{0}, slices.Compact(index.runSearches(t, f.Meter, 5000, query)), "a healthy index")

				index.setMissRate(test.getMissRate)
				require.True(t, slices.IsSorted(index.runSearches(t, f.Meter, 1000, query)))
				require.Equal(t, []int{test.expectedLevel}, slices.Compact(index.runSearches(t, f.Meter, 5000, query)), "the level oscillates")
				measured := f.describeIndex(1).RecallByKind["unfiltered"]
				require.Equal(t, cmp.Or(test.targetRecall, 0.95), measured.TargetRecall)
				require.GreaterOrEqual(t, measured.Recall, measured.TargetRecall)
				require.Equal(t, []int{0}, index.runSearches(t, f.Meter, 1, &querypb.SearchRequest{Filter: "true"}), "another kind of search")
				restarted := New(Config{Catalog: f, CPUShare: 0.1})
				require.Equal(t, test.expectedLevel, restarted.RaiseEffort(1, query.CloneVT()).level, "a gateway that starts")

				index.setMissRate(getHealthyMissRate)
				index.runSearches(t, f.Meter, 2000, query)
				require.Equal(t, []int{0}, slices.Compact(index.runSearches(t, f.Meter, 1000, query)), "the miss is gone")
			})
		})
	}
}

func TestEffortNeverMakesTheSearchesOfALargeCollectionExact(t *testing.T) {
	for _, targetRecall := range []float64{0.95, 0.99} {
		synctest.Test(t, func(t *testing.T) {
			f, index := startModelIndex(t, func(float64) float64 { return 0.3 })
			f.GetState().Collections[1].Dimension, f.GetState().Indexes[1].Codebook.RowCount = 768, 1_000_000
			index.runSearches(t, f.Meter, 500, &querypb.SearchRequest{TargetRecall: targetRecall})
			require.True(t, f.describeIndex(1).RecallByKind["unfiltered"].IsBelowTarget)

			query := &querypb.SearchRequest{TargetRecall: targetRecall}
			f.RaiseEffort(1, query)
			require.Equal(t, limits.MaxIndexedTargetRecall, query.TargetRecall)
			query.TargetRecall = 1
			f.RaiseEffort(1, query)
			require.Equal(t, 1.0, query.TargetRecall, "the caller asks for a scan")
		})
	}
}

func TestSearchesWithALowTargetDoNotHideAMiss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, index := startModelIndex(t, func(allowed float64) float64 { return min(2.4*allowed, 0.2) })
		for range 200 {
			index.runSearches(t, f.Meter, 1, &querypb.SearchRequest{})
			index.runSearches(t, f.Meter, 1, &querypb.SearchRequest{TargetRecall: 0.5})
		}
		require.Positive(t, index.runSearches(t, f.Meter, 1, &querypb.SearchRequest{})[0])
	})
}
