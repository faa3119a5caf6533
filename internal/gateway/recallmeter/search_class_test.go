package recallmeter

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// rankIndex has a row at each integer distance in collection 1. Its searches omit the ranks that isMissed selects.
type rankIndex struct {
	Searcher
	isMissed func(topK uint32, rank int) bool
}

// From sufficientTargetRecall on, a rankIndex misses nothing. Effort level 2 raises a target of 0.95 above it.
const sufficientTargetRecall = 0.98

func (r rankIndex) FindExactHits(ctx context.Context, _ *metapb.Collection, queries []*querypb.SearchRequest) []ExactAnswer {
	return findEachExactAnswer(ctx, r, queries)
}

func (r rankIndex) FindHits(_ context.Context, _ *metapb.Collection, query *querypb.SearchRequest) (Answer, error) {
	var distances []float32
	for rank := 0; len(distances) < int(query.TopK); rank++ {
		if query.Exact || cmp.Or(query.TargetRecall, 0.95) >= sufficientTargetRecall || !r.isMissed(query.TopK, rank) {
			distances = append(distances, float32(rank))
		}
	}
	return buildAnswer(1, distances...), nil
}

// runSearches sends each of queries roundCount times, and returns the effort level of each in the last round.
func (r rankIndex) runSearches(t *testing.T, meter *Meter, roundCount int, queries ...*querypb.SearchRequest) []int {
	levels := make([]int, len(queries))
	for range roundCount {
		for index, template := range queries {
			query := template.CloneVT()
			effort := meter.RaiseEffort(1, query)
			answer, err := r.FindHits(t.Context(), nil, query)
			require.NoError(t, err)
			answer.Effort, levels[index] = effort, effort.level
			meter.RecordSearch(1, query, answer)
			time.Sleep(time.Second)
		}
	}
	return levels
}

func TestMissesAreReportedAndCorrectedInEveryClass(t *testing.T) {
	missesNearest := func(_ uint32, rank int) bool { return rank < 3 }
	for name, test := range map[string]struct {
		query                             *querypb.SearchRequest
		isMissed                          func(topK uint32, rank int) bool
		indexTargetRecall, expectedRecall float64
	}{
		"nearest rows of a top 200": {&querypb.SearchRequest{TopK: 200}, missesNearest, 0.95, 0.7},
		"distant rows of a top 200": {&querypb.SearchRequest{TopK: 200}, func(_ uint32, rank int) bool { return rank >= 100 && rank < 150 }, 0.95, 1},
		"candidates":                {&querypb.SearchRequest{TopK: 1000, Reranking: &querypb.Reranking{}}, missesNearest, 0.95, 0.7},
		"own target of exact index": {&querypb.SearchRequest{TopK: 10, TargetRecall: 0.95}, missesNearest, 1, 0.7},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, index := newFixture(0), rankIndex{isMissed: test.isMissed}
				f.GetState().Indexes[1].TargetRecall = test.indexTargetRecall
				go f.Run(t.Context(), index)
				index.runSearches(t, f.Meter, 5, test.query)
				require.Equal(t, test.expectedRecall, f.describeIndex(1).RecallByKind["unfiltered"].Recall)
				require.Equal(t, []int{2}, index.runSearches(t, f.Meter, 30, test.query))
				restarted := New(Config{Catalog: f, CPUShare: 0.1})
				require.Equal(t, 2, restarted.RaiseEffort(1, test.query.CloneVT()).level, "a gateway that starts")
			})
		})
	}
}

func TestFrequentSearchesOfAnotherClassDoNotHideAMiss(t *testing.T) {
	for name, other := range map[string]*querypb.SearchRequest{
		"candidates":  {TopK: 1000, Reranking: &querypb.Reranking{}},
		"top 50":      {TopK: 50},
		"high target": {TopK: 10, TargetRecall: sufficientTargetRecall},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, index := newFixture(0), rankIndex{isMissed: func(topK uint32, rank int) bool { return topK == 10 && rank == 0 }}
				go f.Run(t.Context(), index)
				levels := index.runSearches(t, f.Meter, 100, &querypb.SearchRequest{TopK: 10}, other, other, other)
				require.Equal(t, []int{2, 0, 0, 0}, levels)
			})
		})
	}
}

// Earlier releases store one level for each kind.
func TestNewClassStartsWithTheStoredLevelOfItsKind(t *testing.T) {
	f := newFixture(0)
	f.GetState().Indexes[1].EffortLevels = map[string]uint32{"filtered": 2}
	require.Equal(t, 2, f.RaiseEffort(1, &querypb.SearchRequest{TopK: 50, Filter: "true"}).level)
	require.Zero(t, f.RaiseEffort(1, &querypb.SearchRequest{TopK: 50}).level)
}
