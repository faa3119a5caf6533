package recallmeter

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const (
	// storedRowCount rows serve as queries.
	storedRowCount = 100
	// storedRowsRetryDelay separates the attempts on a collection that yields no result, such as an empty one.
	storedRowsRetryDelay = 10 * time.Second
)

// MeasureStoredRows requests a measurement with stored rows as the queries, for an index that has no results.
// It returns a channel that is closed at the end, or nil if no such measurement is in progress.
func (m *Meter) MeasureStoredRows(collectionID uint64) <-chan struct{} {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.getMeasurementLocked(collectionID)
	if current == nil {
		return nil
	}
	if current.storedRowsDone == nil && time.Since(current.storedRowsRequestedAt) >= storedRowsRetryDelay {
		current.storedRowsDone, current.storedRowsRequestedAt, current.needsStoredRows = make(chan struct{}), time.Now(), true
		// Run finds its tasks among the strata.
		m.getStratumLocked(current, searchClass{kind: storedRows})
		m.wakeup.Notify()
	}
	return current.storedRowsDone
}

func (m *measurement) finishStoredRows() {
	if m.storedRowsDone != nil {
		close(m.storedRowsDone)
	}
	m.storedRowsDone, m.needsStoredRows = nil, false
}

// sampleStoredRows searches for stored rows one at a time, and adds each answer as a sample.
func (m *Meter) sampleStoredRows(ctx context.Context, searcher Searcher, current *measurement) error {
	ctx, cancel := context.WithTimeout(ctx, indexedSearchTimeout)
	defer cancel()
	vectorsByKey, err := searcher.ReadRandomRows(ctx, current.schema, storedRowCount)
	if err != nil {
		return err
	}
	for key, vector := range vectorsByKey {
		query := &querypb.SearchRequest{Vector: vector, TopK: nearestCount + 1, IsBackground: true, OmitAttributes: true}
		answer, err := searcher.FindHits(ctx, current.schema, query)
		if err != nil {
			return err
		}
		added := newSample(query, answer, current.targetRecall)
		added.ownKey = key
		m.updateMeasurement(current, func() { m.addSampleLocked(m.getStratumLocked(current, searchClass{kind: storedRows}), added) })
	}
	return nil
}
