package liveindex

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	recallHitCount = 10
	// neighborCount leaves enough neighbors after those that are overwritten during a measurement.
	neighborCount = 3 * recallHitCount
	// minSeparateQueryCount gives a standard error of about 0.008.
	minSeparateQueryCount = 128
)

var (
	measuredProbeFactors = []float64{1.5, 2, 2.8, 4, 5.6, 8, 11, 16, 23, 32, 45, 64, 128}

	errListsClosed = errors.New("the lists were closed")
	errNoShards    = errors.New("the lists hold no loaded shard")
)

// rowID names a row of the collection.
type rowID struct {
	shardIndex uint32
	position   uint64
}

type neighbor struct {
	rowID
	distance float32
}

// sampleQuery is a query with its exact answer.
type sampleQuery struct {
	vector []float32
	// sourceKey is nil, or the key of the stored row that vector was taken from. That row counts as no neighbor.
	sourceKey []byte
	neighbors []neighbor
}

// recallMeasurement compares searches of the lists with exact searches.
//
// The exact scan can take minutes, and holding views for that long would pin the growing rows. Each worker therefore
// reads one shard at a time. The comparison then considers, on both sides, the rows that it has read and that are still live.
type recallMeasurement struct {
	*generation
	// mutex guards the following fields until every shard is scanned.
	mutex   sync.Mutex
	queries []sampleQuery
	// scannedPositions is keyed by shard index.
	scannedPositions map[uint32]uint64
}

func measureRecall(g *generation, workers parallel.Workers) (recallCurve, error) {
	m := recallMeasurement{generation: g, scannedPositions: map[uint32]uint64{}}
	shards := g.collection.listShards()
	for _, values := range g.collection.queries.takeQueries() {
		m.queries = append(m.queries, sampleQuery{vector: values})
	}
	searchedCount := len(m.queries)
	m.addStoredQueries()
	if err := workers.RunEach(g.ctx, len(shards), func(index int) error { return m.scanShard(shards[index]) }); err != nil {
		return recallCurve{}, err
	}
	if len(m.scannedPositions) == 0 {
		return recallCurve{}, errNoShards
	}

	// Searches may predate a change of the rows or of the traffic, and stored rows need not resemble searches. So both
	// must reach the recall, unless the searches are too few to be measured apart.
	if searchedCount < minSeparateQueryCount {
		return m.measureCurve(workers, m.queries)
	}
	searched, searchedErr := m.measureCurve(workers, m.queries[:searchedCount])
	stored, storedErr := m.measureCurve(workers, m.queries[searchedCount:])
	for index, recall := range stored.recalls {
		searched.recalls[index] = min(searched.recalls[index], recall)
	}
	return searched, cmp.Or(searchedErr, storedErr)
}

func (m *recallMeasurement) measureCurve(workers parallel.Workers, queries []sampleQuery) (recallCurve, error) {
	missCounts, expectedSum := make([]int, len(measuredProbeFactors)), 0
	err := workers.RunEach(m.ctx, len(queries), func(index int) error {
		queryMissCounts, expectedCount, err := m.countMisses(&queries[index])
		m.mutex.Lock()
		defer m.mutex.Unlock()
		expectedSum += expectedCount
		for factorIndex, count := range queryMissCounts {
			missCounts[factorIndex] += count
		}
		return err
	})
	// A recall counts for a factor only if every higher factor reaches it too.
	curve, missCount := recallCurve{measuredProbeFactors, make([]float64, len(missCounts))}, 0
	for index, count := range slices.Backward(missCounts) {
		missCount = max(missCount, count)
		curve.recalls[index] = 1 - float64(missCount)/float64(max(expectedSum, 1))
	}
	return curve, err
}

// addStoredQueries adds the vectors of calibrationQueryCount random rows.
func (m *recallMeasurement) addStoredQueries() {
	queryCount := len(m.queries) + calibrationQueryCount
	views := m.acquireViews()
	defer views.release()
	candidates := slices.DeleteFunc(slices.Clone(views.slots), func(s postings.ShardView) bool { return s.View == nil || s.View.LiveRowCount() == 0 })
	for attempt := 0; len(candidates) > 0 && len(m.queries) < queryCount && attempt < 4*calibrationQueryCount; attempt++ {
		view := candidates[rand.IntN(len(candidates))].View
		if row, isLive := view.ChooseRow(rand.Uint64()); isLive && new(replica.RowVerifier).VerifyRow(row) == nil {
			m.queries = append(m.queries, sampleQuery{vector: slices.Clone(row.GetVector()), sourceKey: slices.Clone(row.GetKey())})
		}
	}
}

// scanShard merges the shard's nearest rows into the neighbors of each query.
func (m *recallMeasurement) scanShard(s *Shard) error {
	view, isLoaded := s.acquireView()
	if !isLoaded {
		return nil
	}
	defer view.Release()
	var sources replica.SourceList
	sources.Reset([]replica.View{view})
	queries := make([]vector.Query, len(m.queries))
	m.mutex.Lock()
	for index, query := range m.queries {
		queries[index] = vector.Query{Vector: query.vector, TopK: neighborCount}
		if len(query.neighbors) == neighborCount {
			queries[index].MaxDistance = new(query.neighbors[neighborCount-1].distance)
		}
	}
	m.mutex.Unlock()
	// A scanner with one worker runs on its caller, which has a low priority.
	results, err := vector.NewScanner(1).Search(m.ctx, m.collection.space, queries, sources.Sources)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, hits := range results {
		query := &m.queries[index]
		for _, hit := range hits {
			if rows := &sources.Rows[hit.Source]; !slices.Equal(rows.GetKey(hit.Row), query.sourceKey) {
				query.neighbors = append(query.neighbors, neighbor{rowID{s.id.Index, rows.GetPosition(hit.Row)}, hit.Distance})
			}
		}
		slices.SortFunc(query.neighbors, func(left, right neighbor) int { return cmp.Compare(left.distance, right.distance) })
		query.neighbors = query.neighbors[:min(len(query.neighbors), neighborCount)]
	}
	m.scannedPositions[s.id.Index] = view.Applied()
	return nil
}

// countMisses searches with each of measuredProbeFactors until one misses nothing.
func (m *recallMeasurement) countMisses(query *sampleQuery) (missCounts []int, expectedCount int, err error) {
	endSearch, isOpen := m.lists.BeginSearch()
	if !isOpen {
		return nil, 0, errListsClosed
	}
	defer endSearch()
	views := m.acquireViews()
	defer views.release()
	for index := range views.slots {
		slot := &views.slots[index]
		slot.MaxPosition = min(slot.MaxPosition, m.scannedPositions[slot.ShardIndex])
	}
	// Keys are hashed, so the node's shards hold a proportional share of a search's hits.
	share := float64(len(m.scannedPositions)) / float64(m.collection.schema.ShardCount)
	expected := slices.DeleteFunc(query.neighbors, func(row neighbor) bool {
		view := views.byShard[row.shardIndex]
		if view == nil {
			return true
		}
		_, isLive := view.FindLiveRow(row.position)
		return !isLive
	})
	if expected = expected[:min(len(expected), int(math.Ceil(recallHitCount*share)))]; len(expected) == 0 {
		return nil, 0, nil
	}
	search := postings.Query{Vector: query.vector, TopK: vector.ComputeSampleCapacity(recallHitCount, share)}
	if query.sourceKey != nil {
		search.TopK++
	}
	buffers := m.searchers.takeBuffer()
	defer m.returnSearcher(buffers)
	for _, search.ProbeFactor = range measuredProbeFactors {
		result, err := buffers.Search(m.ctx, views.slots, &search)
		if err != nil {
			return nil, 0, err
		}
		missCount := len(expected)
		for _, hit := range result.Hits {
			if hit.Distance <= expected[len(expected)-1].distance && !slices.Equal(hit.GetKey(), query.sourceKey) {
				missCount--
			}
		}
		if missCount <= 0 {
			break
		}
		missCounts = append(missCounts, missCount)
	}
	return missCounts, len(expected), nil
}
