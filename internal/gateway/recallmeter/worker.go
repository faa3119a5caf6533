package recallmeter

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// maxBurstDuration is the search time that the meter can save up while it is idle.
	maxBurstDuration = time.Second
	// One pass over the rows compares up to minBatchSize samples, which takes little longer than one. If it lasts slowPassDuration,
	// the rows are probably on disk, and the next pass compares up to maxBatchSize (journal/recall-metering-in-batches.md).
	minBatchSize, maxBatchSize = 16, 64
	slowPassDuration           = 10 * time.Second
	// indexedSearchTimeout covers one repeated search, or the reading of the stored rows with all their searches.
	indexedSearchTimeout = 30 * time.Second
	// cleanupInterval is how often an idle meter looks for dropped collections.
	cleanupInterval = 10 * time.Second
)

type metrics struct {
	samples, recallSums, targetSums, failures *prometheus.CounterVec
	effortLevels                              *prometheus.GaugeVec
	// collectionNames has each collection that may have series. Only Run uses it.
	collectionNames map[uint64]string
}

func newMetrics(factory promauto.Factory) metrics {
	newCounters := func(name, help string) *prometheus.CounterVec {
		counters := factory.NewCounterVec(prometheus.CounterOpts{Name: "veclog_gateway_recall_" + name, Help: help}, []string{"collection", "kind"})
		// This series stays 0. It exports the family before the first sample.
		counters.WithLabelValues("", "")
		return counters
	}
	effortLevels := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "veclog_gateway_recall_effort_level", Help: "Greatest number of times that the gateway halves the allowed misses of searches of a kind, so that they reach their target. The limit is 6.",
	}, []string{"collection", "kind"})
	effortLevels.WithLabelValues("", "")
	return metrics{
		effortLevels:    effortLevels,
		samples:         newCounters("samples_total", "Sampled searches that were compared with exact ones."),
		recallSums:      newCounters("measured_total", "Sum of the recalls of those searches."),
		targetSums:      newCounters("target_total", "Sum of the target recalls of those searches."),
		failures:        newCounters("failures_total", "Comparisons that failed or timed out."),
		collectionNames: map[uint64]string{},
	}
}

type task struct {
	measurement *measurement
	stratum     *stratum
}

// Run compares one batch of samples at a time until ctx ends. Every stratum of every collection gets a turn in each round.
func (m *Meter) Run(ctx context.Context, searcher Searcher) {
	if m == nil {
		return
	}
	// The budget is a token bucket, which is empty at exhaustedAt.
	var exhaustedAt time.Time
	for ctx.Err() == nil {
		tasks := m.listTasks()
		for _, t := range tasks {
			start, share := time.Now(), m.config.CPUShare/float64(m.countGateways())
			if earliest := start.Add(-time.Duration(float64(maxBurstDuration) / m.config.CPUShare)); exhaustedAt.Before(earliest) {
				exhaustedAt = earliest
			}
			m.runTask(ctx, searcher, t)
			cost := time.Duration(float64(time.Since(start)) / share)
			if cost > maxResultAge/2 {
				// Gateways start together, so the results of all would otherwise expire together.
				cost = cost/2 + rand.N(cost)
			}
			exhaustedAt = exhaustedAt.Add(cost)
			if wait.Sleep(ctx, time.Until(exhaustedAt)) != nil {
				return
			}
		}
		if len(tasks) == 0 {
			select {
			case <-m.wakeup:
			case <-time.After(cleanupInterval):
			case <-ctx.Done():
			}
		}
	}
}

func (m *Meter) countGateways() (count int) {
	state := m.config.Catalog.GetState()
	for name, registration := range state.Nodes {
		if registration.Role == metapb.RoleGateway && state.LiveNodes[name] {
			count++
		}
	}
	return max(1, count)
}

// listTasks also removes the state and the series of dropped indexes and collections.
func (m *Meter) listTasks() (tasks []task) {
	state := m.config.Catalog.GetState()
	for id, name := range m.metrics.collectionNames {
		if state.CollectionsByName[name].GetId() != id {
			for _, counters := range []*prometheus.CounterVec{m.metrics.samples, m.metrics.recallSums, m.metrics.targetSums, m.metrics.failures} {
				counters.DeletePartialMatch(prometheus.Labels{"collection": name})
			}
			delete(m.metrics.collectionNames, id)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, current := range m.measurements {
		if !current.matchesIndex(m.config.Catalog.GetState().Indexes[id]) {
			m.removeMeasurementLocked(current)
			continue
		}
		for class, s := range current.strata {
			if len(s.pending) > 0 || class.kind == storedRows && current.storedRowsDone != nil {
				tasks = append(tasks, task{current, s})
			}
		}
	}
	return tasks
}

// updateMeasurement calls update with the mutex held, unless current has been replaced or removed.
func (m *Meter) updateMeasurement(current *measurement, update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.measurements[current.schema.Id] == current {
		update()
	}
}

func (m *Meter) runTask(ctx context.Context, searcher Searcher, t task) {
	current, s := t.measurement, t.stratum
	var batch []*comparison
	var needsStoredRows bool
	m.updateMeasurement(current, func() {
		for len(batch) < max(current.batchSize, minBatchSize) && len(s.pending) > 0 {
			if removed := m.removeSampleLocked(s); time.Since(removed.takenAt) < maxSampleAge {
				batch = append(batch, &comparison{sample: removed})
			}
		}
		if len(batch) == 0 && s.class.kind == storedRows {
			if needsStoredRows, current.needsStoredRows = current.needsStoredRows, false; !needsStoredRows {
				current.finishStoredRows()
			}
		}
	})
	m.metrics.collectionNames[current.schema.Id] = current.schema.Name
	countFailure := func(err error) {
		if err != nil {
			m.metrics.failures.WithLabelValues(current.schema.Name, kindNames[s.class.kind]).Inc()
		}
	}
	if needsStoredRows {
		countFailure(m.sampleStoredRows(ctx, searcher, current))
	}
	startTime := time.Now()
	if findCurrentNeighbors(ctx, searcher, current.schema, batch); time.Since(startTime) >= slowPassDuration {
		current.batchSize = maxBatchSize
	}
	for _, compared := range batch {
		countFailure(m.recordComparison(ctx, searcher, t, compared))
	}
}

// recordComparison records the recall of the answer that the user got, and passes its recall at each level to the effortController.
func (m *Meter) recordComparison(ctx context.Context, searcher Searcher, t task, compared *comparison) error {
	schema, s := t.measurement.schema, t.stratum
	if compared.err != nil {
		m.updateMeasurement(t.measurement, func() { s.addResult(result{measuredAt: time.Now(), isFailed: true}) })
		return compared.err
	}
	sampled, hasNeighbors, err := compared.computeRecalls(compared.neighbors, schema.ShardCount)
	if err != nil || !hasNeighbors && compared.exactQuery != nil {
		return err
	}
	recall := sampled.nearest
	if compared.isExact {
		// The compared hits may be those of a repeated search at a lower level.
		recall = 1
	}
	m.updateMeasurement(t.measurement, func() {
		s.addResult(result{recall: recall, targetRecall: compared.targetRecall, measuredAt: time.Now(), isExact: compared.exactQuery == nil})
	})
	m.metrics.samples.WithLabelValues(schema.Name, kindNames[s.class.kind]).Inc()
	m.metrics.recallSums.WithLabelValues(schema.Name, kindNames[s.class.kind]).Add(recall)
	m.metrics.targetSums.WithLabelValues(schema.Name, kindNames[s.class.kind]).Add(compared.targetRecall)
	if s.class.kind == storedRows {
		return nil
	}
	recallsByLevel, err := compared.measureLevels(ctx, searcher, schema)
	if err == nil {
		m.updateEffort(ctx, t, recallsByLevel, compared.targetRecall)
	}
	return err
}
