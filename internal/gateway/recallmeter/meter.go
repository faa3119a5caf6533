// Package recallmeter measures the recall of the searches that a gateway answers. It samples them, and later compares
// each merged answer with that of an exact search at low priority. While a kind of search misses its target, the meter raises
// the effort of those searches. journal/measured-recall.md and journal/recall-feedback.md have the alternatives.
package recallmeter

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// maxPendingBytes limits the samples of all collections. Beyond it, each stratum may hold one.
const maxPendingBytes = 32 << 20

// The kinds of search. A search with a filter and a grouping is grouped.
const (
	unfiltered = iota
	filtered
	grouped
	// storedRows are the meter's own searches, which stand in until users have sent enough.
	storedRows
	kindCount
)

var kindNames = [kindCount]string{"unfiltered", "filtered", "grouped", "stored_rows"}

func getKind(query *querypb.SearchRequest) int {
	switch {
	case query.GroupBy != "":
		return grouped
	case query.Filter != "":
		return filtered
	}
	return unfiltered
}

// Catalog is the watched copy of the metadata.
type Catalog interface {
	GetState() *metastore.CatalogState
}

// Config holds what a Meter needs from its gateway.
type Config struct {
	Catalog Catalog
	// UpdateIndex is metastore.Store.UpdateIndex.
	UpdateIndex func(ctx context.Context, collectionID uint64, update func(*metapb.Index) (isChanged bool)) error
	// The searches of the meter, with those of all other gateways, run during at most CPUShare of the time. Each takes one core of every query node.
	CPUShare float64
	Logger   *slog.Logger
	Metrics  promauto.Factory
}

// Meter is safe for concurrent use. A nil Meter measures nothing.
type Meter struct {
	config  Config
	metrics metrics
	// wakeup tells Run that there is work.
	wakeup wait.Signal

	mutex        sync.Mutex
	measurements map[uint64]*measurement
	pendingBytes int
}

// measurement is the state of one collection, for one index and one value of its target recall.
type measurement struct {
	schema       *metapb.Collection
	indexID      uint64
	targetRecall float64
	strata       [kindCount]stratum
	// storedRowsDone is nil unless stored rows are requested. It is closed once they have been measured.
	storedRowsDone chan struct{}
	// storedRowsRequestedAt is the time of the latest request that was accepted.
	storedRowsRequestedAt time.Time
	needsStoredRows       bool
	// batchSize is 0 until a pass has been slow. Only Run uses it.
	batchSize int
}

// New returns nil if config.CPUShare is 0.
func New(config Config) *Meter {
	if config.CPUShare == 0 {
		return nil
	}
	return &Meter{config: config, metrics: newMetrics(config.Metrics), wakeup: wait.NewSignal(), measurements: map[uint64]*measurement{}}
}

func (m *measurement) matchesIndex(index *metapb.Index) bool {
	return index.GetId() == m.indexID && index.GetTargetRecall() == m.targetRecall
}

// getMeasurementLocked returns nil unless the collection has a trained index.
func (m *Meter) getMeasurementLocked(collectionID uint64) *measurement {
	state := m.config.Catalog.GetState()
	index, schema, current := state.Indexes[collectionID], state.Collections[collectionID], m.measurements[collectionID]
	if current != nil && !current.matchesIndex(index) {
		m.removeMeasurementLocked(current)
		current = nil
	}
	if current == nil && schema != nil && index.GetCodebook() != nil {
		current = &measurement{schema: schema, indexID: index.Id, targetRecall: index.TargetRecall}
		for kind, name := range kindNames {
			current.strata[kind].effort = newEffortController(int(index.EffortLevels[name]))
		}
		m.measurements[collectionID] = current
	}
	return current
}

func (m *Meter) removeMeasurementLocked(removed *measurement) {
	for kind := range removed.strata {
		for s := &removed.strata[kind]; len(s.pending) > 0; {
			m.removeSampleLocked(s)
		}
	}
	removed.finishStoredRows()
	m.metrics.effortLevels.DeletePartialMatch(prometheus.Labels{"collection": removed.schema.Name})
	delete(m.measurements, removed.schema.Id)
}

func (m *Meter) addSampleLocked(s *stratum, added *sample) {
	for len(s.pending) == windowSize || len(s.pending) > 0 && m.pendingBytes+added.getSize() > maxPendingBytes {
		m.removeSampleLocked(s)
	}
	s.pending = append(s.pending, added)
	m.pendingBytes += added.getSize()
	m.wakeup.Notify()
}

func (m *Meter) removeSampleLocked(s *stratum) *sample {
	removed := s.removeRandomSample()
	m.pendingBytes -= removed.getSize()
	return removed
}

// RecordSearch counts a search that allowed the index, and may copy it as a sample.
func (m *Meter) RecordSearch(collectionID uint64, query *querypb.SearchRequest, answer Answer) {
	if m == nil {
		return
	}
	kind := getKind(query)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if current := m.getMeasurementLocked(collectionID); current != nil && current.strata[kind].countSearch(time.Now()) {
		m.addSampleLocked(&current.strata[kind], newSample(query, answer, cmp.Or(answer.Effort.targetRecall, query.TargetRecall, current.targetRecall)))
	}
}

// ListTallies returns the results of one collection, or of all if collectionID is 0.
func (m *Meter) ListTallies(collectionID uint64) (tallies []*gatewaypb.RecallTally) {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, current := range m.measurements {
		if collectionID != 0 && id != collectionID {
			continue
		}
		for kind := range current.strata {
			if tally := current.strata[kind].sumResults(time.Now()); tally.SampleCount > 0 {
				tally.CollectionId, tally.IndexId, tally.IndexTargetRecall, tally.Kind = id, current.indexID, current.targetRecall, kindNames[kind]
				tallies = append(tallies, tally)
			}
		}
	}
	return tallies
}
