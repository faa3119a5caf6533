// Package callstats counts a gateway's public calls by method and collection, for Prometheus and for the cluster status.
// Only existing collections have counters, so no request can increase the number of series.
package callstats

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Catalog supplies the existing collections.
type Catalog interface {
	GetState() *metastore.CatalogState
}

// Table holds the counters of all methods. It is a prometheus.Collector.
type Table struct {
	catalog   Catalog
	startTime time.Time
	// mutex guards methods, and in each Method the field dropped and the replacement of byCollectionID.
	mutex   sync.Mutex
	methods map[string]*Method
}

// Method holds the counters of one method.
type Method struct {
	table        *Table
	unattributed Counters
	// byCollectionID points to a map that is never modified.
	byCollectionID atomic.Pointer[map[uint64]*Counters]
	// dropped keeps the sums over collections from decreasing at a drop.
	dropped totals
}

// NewTable returns a table without methods.
func NewTable(catalog Catalog) *Table {
	return &Table{catalog: catalog, startTime: time.Now(), methods: map[string]*Method{}}
}

// GetMethod returns the method that has name in veclog.proto, and adds it if necessary.
func (t *Table) GetMethod(name string) *Method {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.methods[name] == nil {
		t.methods[name] = &Method{table: t}
		t.methods[name].byCollectionID.Store(&map[uint64]*Counters{})
	}
	return t.methods[name]
}

// ResolveCounters returns the counters of the collection or alias that has name, which need not exist.
func (m *Method) ResolveCounters(name string) *Counters {
	if name != "" {
		if schema := m.table.catalog.GetState().ResolveName(name); schema != nil {
			return m.GetCounters(schema)
		}
	}
	return &m.unattributed
}

// GetCounters takes a lock only for the first call of a collection.
func (m *Method) GetCounters(schema *metapb.Collection) *Counters {
	if counters := (*m.byCollectionID.Load())[schema.Id]; counters != nil {
		return counters
	}
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	existing := m.copyExisting()
	if existing[schema.Id] == nil {
		existing[schema.Id] = &Counters{collectionName: schema.Name}
	}
	m.byCollectionID.Store(&existing)
	return existing[schema.Id]
}

// copyExisting returns byCollectionID without the dropped collections, which it adds to m.dropped. The caller must store the result.
func (m *Method) copyExisting() map[uint64]*Counters {
	state, existing := m.table.catalog.GetState(), map[uint64]*Counters{}
	for collectionID, counters := range *m.byCollectionID.Load() {
		if state.CollectionsByName[counters.collectionName].GetId() == collectionID {
			existing[collectionID] = counters
		} else {
			m.dropped.addCounters(counters)
		}
	}
	return existing
}

// listCounters removes the counters of dropped collections. It returns the others, and the method's totals since the start.
func (m *Method) listCounters() (all []*Counters, sum totals) {
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	existing := m.copyExisting()
	m.byCollectionID.Store(&existing)
	all, sum = []*Counters{&m.unattributed}, m.dropped
	for _, collectionID := range slices.Sorted(maps.Keys(existing)) {
		all = append(all, existing[collectionID])
	}
	for _, counters := range all {
		sum.addCounters(counters)
	}
	return all, sum
}
