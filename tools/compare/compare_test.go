package main

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/encoding"
)

const testRowCount, testDimension = 300, 8

// fakeStore searches exactly among the rows that were inserted at least visibilityDelay ago.
type fakeStore struct {
	store
	visibilityDelay time.Duration

	mutex     sync.Mutex
	vectors   map[int][]float32
	visibleAt map[int]time.Time
}

func (s *fakeStore) countRows(context.Context) (int, error) { return len(s.vectors), nil }

func (s *fakeStore) insertRows(_ context.Context, firstRow int, vectors [][]float32) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for offset, vector := range vectors {
		s.vectors[firstRow+offset], s.visibleAt[firstRow+offset] = vector, time.Now().Add(s.visibilityDelay)
	}
	return nil
}

func (s *fakeStore) searchRows(_ context.Context, query []float32, _ float64) (hits []int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var candidates []neighbor
	for row, vector := range s.vectors {
		if !time.Now().Before(s.visibleAt[row]) {
			candidate := neighbor{Row: row}
			for index := range query {
				candidate.Distance -= query[index] * vector[index]
			}
			candidates = append(candidates, candidate)
		}
	}
	for _, hit := range mergeNeighbors(candidates, nil)[:topK] {
		hits = append(hits, hit.Row)
	}
	return hits, nil
}

func runFakeTrial(t *testing.T, visibilityDelay time.Duration) (result trialResult) {
	synctest.Test(t, func(t *testing.T) {
		data, err := openDataset("", testDimension)
		require.NoError(t, err)
		target := &fakeStore{vectors: map[int][]float32{}, visibleAt: map[int]time.Time{}}
		require.NoError(t, target.insertRows(t.Context(), 0, data.generateRows(0, testRowCount)))
		target.visibilityDelay = visibilityDelay
		c := config{rowCount: testRowCount, searchRate: 100, rowRate: 100, probeRate: 2, duration: 4 * time.Second, timeout: 5 * time.Second}
		result, err = runTrial(t.Context(), c, target, data, 1, data.findNeighbors(0, testRowCount))
		require.NoError(t, err)
		require.Len(t, target.vectors, testRowCount+400+8)
	})
	return result
}

func TestTrialGivesFullRecallWhenRowsAreVisibleWithinOneSecond(t *testing.T) {
	result := runFakeTrial(t, 500*time.Millisecond)
	require.Positive(t, result.FreshRecall.NeighborCount)
	require.Equal(t, result.Recall.NeighborCount, result.Recall.FoundCount)
	require.Equal(t, requestSummary{Count: 400, Rate: 100}, result.Search)
	require.InDelta(t, 525, result.Findable.P99, 25)
}

func TestTrialCountsInvisibleRowsAsMisses(t *testing.T) {
	result := runFakeTrial(t, time.Hour)
	require.Positive(t, result.FreshRecall.NeighborCount)
	require.Zero(t, result.FreshRecall.FoundCount)
	require.Equal(t, result.Recall.NeighborCount-result.FreshRecall.NeighborCount, result.Recall.FoundCount)
	require.Equal(t, requestSummary{Count: 8, FailedCount: 8, P50: 5000, P99: 5000, Max: 5000}, result.Findable)
}

func TestNeighborsFileIsRefusedForOtherRows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "neighbors.json")
	data, dataErr := openDataset("", testDimension)
	written, writeErr := data.loadNeighbors(path, topK)
	read, readErr := data.loadNeighbors(path, topK)
	require.NoError(t, errors.Join(dataErr, writeErr, readErr))
	require.Equal(t, written, read)
	_, err := data.loadNeighbors(path, topK+1)
	require.ErrorContains(t, err, "other --rows")
}

func TestDecodeHitsReadsIDsAndRefusesTruncatedResponses(t *testing.T) {
	// Two points with the IDs 0 and 300 and a score each, then the response's time.
	response := slices.Concat(
		[]byte{0x0a, 9, 0x0a, 2, 0x08, 0, 0x1d, 0, 0, 0x80, 0x3f},
		[]byte{0x0a, 10, 0x0a, 3, 0x08, 0xac, 0x02, 0x1d, 0, 0, 0, 0x3f},
		[]byte{0x11, 0, 0, 0, 0, 0, 0, 0, 0},
	)
	rows, err := decodeHits(response)
	require.NoError(t, err)
	require.Equal(t, []int{0, 300}, rows)
	_, err = decodeHits(response[:15])
	require.Error(t, err)
}

// grpc-go offers every linked compressor to the server. Qdrant then compresses each response, which costs it about half of its CPU.
func TestGzipIsNotLinked(t *testing.T) {
	require.Nil(t, encoding.GetCompressor("gzip"))
}
