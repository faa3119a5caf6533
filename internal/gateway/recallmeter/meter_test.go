package recallmeter

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

const appliedPosition = 100

// buildAnswer returns one hit for each distance. Its key names the collection and the distance.
func buildAnswer(collectionID uint64, distances ...float32) Answer {
	answer := Answer{HitLimit: len(distances), Position: token.FromPositions(collectionID, []uint64{appliedPosition}).Encode()}
	for _, distance := range distances {
		answer.Hits = append(answer.Hits, &querypb.Hit{Key: fmt.Sprint(collectionID, "-", distance), Distance: distance, Position: 1})
	}
	return answer
}

func TestRecallCountsTiesAndIgnoresLaterWrites(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(neighbors []*querypb.Hit)
		expected float64
	}{
		"same rows":               {func([]*querypb.Hit) {}, 1},
		"missed row":              {func(n []*querypb.Hit) { n[3] = &querypb.Hit{Key: "other", Distance: 3.5, Position: appliedPosition} }, 0.75},
		"tie":                     {func(n []*querypb.Hit) { n[3].Key = "other" }, 1},
		"tie of a returned row":   {func(n []*querypb.Hit) { n[3] = &querypb.Hit{Key: "other", Distance: 3, Position: 1} }, 0.75},
		"other rounding of a hit": {func(n []*querypb.Hit) { n[0].Distance += 1e-6 }, 1},
		"later insert":            {func(n []*querypb.Hit) { n[3] = &querypb.Hit{Key: "other", Position: appliedPosition + 1} }, 1},
		"later insert and a miss": {func(n []*querypb.Hit) {
			n[0], n[3] = &querypb.Hit{Key: "new", Position: appliedPosition + 1}, &querypb.Hit{Key: "other", Distance: 3.5, Position: 1}
		}, 2.0 / 3},
		"later update of a hit and a miss": {func(n []*querypb.Hit) {
			n[0].Position, n[3] = appliedPosition+1, &querypb.Hit{Key: "other", Distance: 3.5, Position: 1}
		}, 0.75},
		"later update of a missed row": {func(n []*querypb.Hit) {
			n[3] = &querypb.Hit{Key: "other", Distance: 3.5, Position: appliedPosition + 1}
		}, 1},
	} {
		neighbors := buildAnswer(1, 1, 2, 3, 4).Hits
		test.change(neighbors)
		sampled := newSample(&querypb.SearchRequest{}, buildAnswer(1, 1, 2, 3, 4), 0.95)
		expectedOfFirstAnswer := test.expected
		if name == "later update of a hit and a miss" {
			// Without earlierNeighbors, nothing shows that the updated row was a neighbor at the time of the answer.
			expectedOfFirstAnswer = 2.0 / 3
		}
		measured, _, err := sampled.computeRecalls(neighbors, 1)
		require.NoError(t, err)
		require.Equal(t, recalls{expectedOfFirstAnswer, expectedOfFirstAnswer}, measured, name)

		sampled.earlierNeighbors = buildAnswer(1, 1, 2, 3, 4).Hits
		measured, hasNeighbors, err := sampled.computeRecalls(neighbors, 1)
		require.NoError(t, err)
		require.True(t, hasNeighbors)
		require.Equal(t, recalls{test.expected, test.expected}, measured, name)
	}
}

// fixture has two gateways, and collections 1 and 2. The true neighbors of any query have the distances 1 and 2.
type fixture struct {
	*Meter
	catalogState   atomic.Pointer[metastore.CatalogState]
	registry       *prometheus.Registry
	searchDuration time.Duration
	searchError    error
	searchCount    atomic.Int64
}

func startFixture(t *testing.T, searchDuration time.Duration) *fixture {
	f := newFixture(searchDuration)
	go f.Run(t.Context(), f)
	return f
}

func newFixture(searchDuration time.Duration) *fixture {
	f := &fixture{registry: prometheus.NewRegistry(), searchDuration: searchDuration}
	state := &metastore.CatalogState{
		Collections: map[uint64]*metapb.Collection{}, CollectionsByName: map[string]*metapb.Collection{}, Indexes: map[uint64]*metapb.Index{},
		Nodes: map[string]*metapb.Node{"a": {Role: metapb.RoleGateway}, "b": {Role: metapb.RoleGateway}}, LiveNodes: map[string]bool{"a": true, "b": true},
	}
	for id := uint64(1); id <= 2; id++ {
		schema := &metapb.Collection{Id: id, Name: fmt.Sprint("c", id), ShardCount: 1}
		state.Collections[id], state.CollectionsByName[schema.Name] = schema, schema
		state.Indexes[id] = &metapb.Index{Id: id, TargetRecall: 0.95, Codebook: &metapb.Codebook{}}
	}
	f.catalogState.Store(state)
	f.Meter = New(Config{Catalog: f, UpdateIndex: f.updateIndex, CPUShare: 0.1, Logger: slog.New(slog.DiscardHandler), Metrics: promauto.With(f.registry)})
	return f
}

func (f *fixture) updateIndex(_ context.Context, collectionID uint64, update func(*metapb.Index) bool) error {
	next := *f.GetState()
	if index := next.Indexes[collectionID].CloneVT(); update(index) {
		next.Indexes = maps.Clone(next.Indexes)
		next.Indexes[collectionID] = index
		f.catalogState.Store(&next)
	}
	return nil
}

func (f *fixture) GetState() *metastore.CatalogState { return f.catalogState.Load() }

func (f *fixture) FindHits(ctx context.Context, schema *metapb.Collection, _ *querypb.SearchRequest) (Answer, error) {
	f.searchCount.Add(1)
	select {
	case <-time.After(f.searchDuration):
	case <-ctx.Done():
	}
	return buildAnswer(schema.Id, 1, 3), ctx.Err()
}

// FindExactHits takes as long as one search.
func (f *fixture) FindExactHits(ctx context.Context, schema *metapb.Collection, queries []*querypb.SearchRequest) []ExactAnswer {
	_, err := f.FindHits(ctx, schema, nil)
	return slices.Repeat([]ExactAnswer{{buildAnswer(schema.Id, 1, 2).Hits, cmp.Or(err, f.searchError)}}, len(queries))
}

// findEachExactAnswer is a FindExactHits for a searcher whose FindHits also answers exact queries.
func findEachExactAnswer(ctx context.Context, searcher Searcher, queries []*querypb.SearchRequest) (answers []ExactAnswer) {
	for _, query := range queries {
		answer, err := searcher.FindHits(ctx, nil, query)
		answers = append(answers, ExactAnswer{answer.Hits, err})
	}
	return answers
}

func (f *fixture) ReadRandomRows(_ context.Context, _ *metapb.Collection, rowCount int) (map[string][]float32, error) {
	vectors := map[string][]float32{}
	for index := range rowCount {
		vectors[fmt.Sprint(index)] = nil
	}
	return vectors, nil
}

func (f *fixture) describeIndex(collectionID uint64) *veclogv1.Index {
	description := &veclogv1.Index{}
	SetRecall(description, collectionID, f.GetState().Indexes[collectionID], f.ListTallies(0))
	return description
}

func (f *fixture) recordSearches(count int, collectionID uint64, query *querypb.SearchRequest, distances ...float32) {
	for range count {
		f.RecordSearch(collectionID, query, buildAnswer(collectionID, distances...))
	}
}

func TestRecallIsWeightedByTrafficAndSeparateByKindAndCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, time.Millisecond)
		f.recordSearches(9000, 1, &querypb.SearchRequest{}, 1, 2)
		f.recordSearches(1000, 1, &querypb.SearchRequest{Filter: "true"}, 1, 3)
		f.recordSearches(40, 2, &querypb.SearchRequest{Filter: "true", GroupBy: "shoot", TargetRecall: 0.5}, 1, 3)
		time.Sleep(time.Minute)

		first, second := f.describeIndex(1), f.describeIndex(2)
		require.Equal(t, 0.95, first.MeasuredRecall)
		require.Equal(t, map[string]*veclogv1.RecallMeasurement{
			"unfiltered": {Recall: 1, TargetRecall: 0.95, SampleCount: windowSize},
			"filtered":   {Recall: 0.5, TargetRecall: 0.95, SampleCount: windowSize, IsBelowTarget: true},
		}, first.RecallByKind)
		require.Equal(t, map[string]*veclogv1.RecallMeasurement{"grouped": {Recall: 0.5, TargetRecall: 0.5, SampleCount: 40}}, second.RecallByKind)

		time.Sleep(maxResultAge)
		require.Empty(t, f.ListTallies(0))
	})
}

func TestExactAnswersDoNotOutnumberSlowComparisons(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 100*time.Millisecond)
		for range 1000 {
			f.RecordSearch(1, &querypb.SearchRequest{}, Answer{IsExact: true})
			f.recordSearches(1, 1, &querypb.SearchRequest{}, 3, 4)
			time.Sleep(time.Second / 2)
		}
		require.InDelta(t, 0.5, f.describeIndex(1).MeasuredRecall, 0.2)
	})
}

func TestSearchTimeAndMemoryAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const searchDuration, loadDuration = time.Second, 10 * time.Minute
		f := startFixture(t, searchDuration)
		large := &querypb.SearchRequest{Filter: strings.Repeat("x", 1<<18)}
		for start := time.Now(); time.Since(start) < loadDuration; time.Sleep(time.Second) {
			f.recordSearches(3, 1, large, 1, 2)
			f.recordSearches(1, 2, &querypb.SearchRequest{}, 1, 2)
			f.mutex.Lock()
			pendingBytes := f.pendingBytes
			f.mutex.Unlock()
			require.Less(t, pendingBytes, maxPendingBytes+2*large.SizeVT())
		}
		// Each of the two gateways has half of the share of 0.1.
		require.InDelta(t, (loadDuration/20 + maxBurstDuration/2).Seconds(), f.searchCount.Load(), 2)
		require.InDelta(t, f.describeIndex(1).RecallByKind["filtered"].SampleCount, f.describeIndex(2).RecallByKind["unfiltered"].SampleCount, 2*minBatchSize)
	})
}

func TestSearchesReplaceStoredRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, time.Millisecond)
		<-f.MeasureStoredRows(1)
		require.Equal(t, 0.5, f.describeIndex(1).MeasuredRecall)
		require.Empty(t, f.describeIndex(1).RecallByKind)
		for _, expected := range []float64{0.75, 1, 1} {
			f.recordSearches(storedRowCount/2, 1, &querypb.SearchRequest{}, 1, 2)
			time.Sleep(time.Minute)
			require.Equal(t, expected, f.describeIndex(1).MeasuredRecall)
		}
	})
}

func TestNewTargetAndDropDiscardResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, time.Millisecond)
		f.recordSearches(100, 1, &querypb.SearchRequest{}, 1, 2)
		f.recordSearches(100, 2, &querypb.SearchRequest{}, 1, 2)
		time.Sleep(time.Minute)
		require.Len(t, f.ListTallies(0), 2)

		next := *f.GetState()
		next.Indexes = map[uint64]*metapb.Index{1: {Id: 1, TargetRecall: 0.99, Codebook: &metapb.Codebook{}}}
		next.CollectionsByName = maps.Clone(next.CollectionsByName)
		delete(next.CollectionsByName, "c2")
		f.catalogState.Store(&next)
		require.Zero(t, f.describeIndex(1).MeasuredRecall)
		time.Sleep(time.Minute)
		require.Empty(t, f.ListTallies(0))
		families, err := f.registry.Gather()
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(families), `"c1"`)
		require.NotContains(t, fmt.Sprint(families), `"c2"`)
	})
}

func TestRecallIsBelowTargetOnlyBeyondSamplingError(t *testing.T) {
	// Each tally has a mean of 0.9 and a standard deviation of 0.3.
	newTally := func(sampleCount, searchCount float64) *gatewaypb.RecallTally {
		return &gatewaypb.RecallTally{
			Kind: "filtered", SearchCount: searchCount, SampleCount: uint32(sampleCount),
			RecallSum: 0.9 * sampleCount, SquaredRecallSum: 0.9 * sampleCount, TargetRecallSum: 0.95 * sampleCount,
		}
	}
	isBelowTarget := func(tallies ...*gatewaypb.RecallTally) bool {
		description := &veclogv1.Index{}
		SetRecall(description, 0, nil, tallies)
		return description.RecallByKind["filtered"].IsBelowTarget
	}
	require.False(t, isBelowTarget(newTally(250, 1)))
	require.True(t, isBelowTarget(newTally(250, 1), newTally(250, 1)))
	require.False(t, isBelowTarget(newTally(250, 1), newTally(250, 1), newTally(10, 100)))
	frequentClass := newTally(1000, 100)
	frequentClass.RecallSum, frequentClass.SquaredRecallSum = 1000, 1000
	require.True(t, isBelowTarget(newTally(1000, 1), frequentClass), "a frequent class hides the misses of a rare one")
}

func TestFailedComparisonsDoNotInflateRecall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 30*time.Second)
		f.searchError = context.DeadlineExceeded
		recordBothAnswers := func() {
			f.RecordSearch(1, &querypb.SearchRequest{}, Answer{IsExact: true})
			synctest.Wait()
			f.recordSearches(1, 1, &querypb.SearchRequest{}, 1, 3)
			time.Sleep(15 * time.Minute)
			synctest.Wait()
		}
		recordBothAnswers()
		require.Empty(t, f.describeIndex(1).RecallByKind)
		f.searchDuration, f.searchError = time.Millisecond, nil
		recordBothAnswers()
		require.Equal(t, 0.75, f.describeIndex(1).MeasuredRecall)
	})
}

// An exact search of tens of millions of long vectors on one core takes this long (journal/measured-recall.md).
func TestRecallIsReportedIfAnExactSearchTakesAMinute(t *testing.T) {
	var kindCount int
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, time.Minute)
		for range 60 {
			f.recordSearches(100, 1, &querypb.SearchRequest{}, 1, 3)
			time.Sleep(time.Minute)
		}
		kindCount = len(f.describeIndex(1).RecallByKind)
	})
	require.Equal(t, 1, kindCount)
}

func TestSlowPassComparesManySamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, time.Minute)
		for range 120 {
			f.recordSearches(100, 1, &querypb.SearchRequest{}, 1, 2)
			time.Sleep(time.Minute)
		}
		// A pass is followed by about 19 minutes without one.
		require.LessOrEqual(t, f.searchCount.Load(), int64(7))
		require.GreaterOrEqual(t, int(f.describeIndex(1).RecallByKind["unfiltered"].SampleCount), 2*maxBatchSize)
	})
}
