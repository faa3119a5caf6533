// Package recallmeter measures the recall of the searches that a gateway answers. It samples them, and later compares
// each merged answer with that of an exact search at low priority. While a class of search misses its target, the meter raises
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
	strata       map[searchClass]*stratum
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
		current = &measurement{schema: schema, indexID: index.Id, targetRecall: index.TargetRecall, strata: map[searchClass]*stratum{}}
		m.measurements[collectionID] = current
	}
	return current
}

// getStratumLocked creates the stratum of class if necessary. It starts with the stored effort level of the class, or else of its kind.
func (m *Meter) getStratumLocked(current *measurement, class searchClass) *stratum {
	if current.strata[class] == nil {
		storedLevels := m.config.Catalog.GetState().Indexes[current.schema.Id].GetEffortLevels()
		level, isStored := storedLevels[class.getName()]
		if !isStored {
			level = storedLevels[kindNames[class.kind]]
		}
		current.strata[class] = &stratum{class: class, effort: newEffortController(int(level))}
	}
	return current.strata[class]
}

func (m *Meter) removeMeasurementLocked(removed *measurement) {
	for _, s := range removed.strata {
		for len(s.pending) > 0 {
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

// RecordSearch counts a search that allowed the index, and may copy it as a sample. query has passed RaiseEffort.
func (m *Meter) RecordSearch(collectionID uint64, query *querypb.SearchRequest, answer Answer) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.getMeasurementLocked(collectionID)
	if current == nil {
		return
	}
	targetRecall := cmp.Or(answer.Effort.targetRecall, query.TargetRecall, current.targetRecall)
	if s := m.getStratumLocked(current, classifySearch(query, targetRecall, current.targetRecall)); s.countSearch(time.Now()) {
		m.addSampleLocked(s, newSample(query, answer, targetRecall))
	}
}

// ListTallies returns the results of each stratum of one collection, or of all if collectionID is 0.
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
		for class, s := range current.strata {
			if tally := s.sumResults(time.Now()); tally.SampleCount > 0 {
				tally.CollectionId, tally.IndexId, tally.IndexTargetRecall, tally.Kind = id, current.indexID, current.targetRecall, kindNames[class.kind]
				tallies = append(tallies, tally)
			}
		}
	}
	return tallies
}
