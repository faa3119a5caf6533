// Package termindex maps the terms of attributes to the rows that have them, across the shards of a query node. It indexes an
// attribute from its first lookup on. It names rows by position, so handoffs and compactions do not concern it, and it is derived
// data: where it lacks rows, a lookup says so. journal/term-index.md compares the alternatives.
package termindex

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// ErrCorrupt means that a lookup has read a corrupt file. The index has dropped that file, so the next lookup is valid.
var ErrCorrupt = errors.New("a file of the term index is corrupt")

// Config holds what the term indexes of a node need from it.
type Config struct {
	Logger  *slog.Logger
	Metrics promauto.Factory
	// Faults may be nil.
	Faults *faults.Injector
	// MemoryLimit bounds the rows that are not in files. It does not bound the number of indexed rows.
	MemoryLimit int64
	// BuildWorkerCount bounds the cores that index stored rows.
	BuildWorkerCount int
	// AcquireCore waits for one of the cores that reads share, for the work that must keep pace with the writes. AcquireSpareCore
	// yields to cheap reads, and serves the work that grows with the stored rows.
	AcquireCore, AcquireSpareCore func(context.Context) (release func(), err error)
	// MapFile maps a file for reading, or returns an os.PathError.
	MapFile func(file *os.File, size int64) (data []byte, unmap func(), err error)
	// UpdateIndex is metastore.Store.UpdateIndex. It is called only while CanShareColumns returns true.
	UpdateIndex     func(ctx context.Context, collectionID uint64, update func(*metapb.Index) (isChanged bool)) error
	CanShareColumns func() bool
	// Without ReadBranches, the files of the previous process are not compared with the logs.
	ReadBranches BranchReader
}

// tuning holds the constants that tests change.
type tuning struct {
	// memtableRowCount trades the scan of a memtable by each range lookup against the number of merges.
	memtableRowCount int
	// maxMergedRowCount bounds the time and the memory of one merge, and keeps a term ordinal within 24 bits.
	maxMergedRowCount                  int64
	retryDelay, minMaintenanceInterval time.Duration
}

// Node is the state that the term indexes of all collections share.
type Node struct {
	Config
	tuning
	metrics                        metrics
	flushSlots, buildSlots         *semaphore.Weighted
	mergeSlots                     [sizeClassCount]*semaphore.Weighted
	memoryByteCount, diskByteCount atomic.Int64
	// memtableByteCount is the part of memoryByteCount that holds applied rows: the deferred ones, the memtables and the spare tables.
	memtableByteCount atomic.Int64
	// purgeDelay is a time.Duration, or 0 if it is unknown.
	purgeDelay atomic.Int64
	// collections is a set of *Collection.
	collections sync.Map
}

type metrics struct {
	lookups, incompleteLookups  prometheus.Counter
	builtRows, mergedRows       prometheus.Counter
	corruptFiles, writeFailures prometheus.Counter
}

// NewNode registers the metrics of config.
func NewNode(config Config) *Node {
	workerCount := int64(config.BuildWorkerCount)
	n := &Node{
		Config: config, tuning: tuning{memtableRowCount: 16 << 10, maxMergedRowCount: min(16_000_000, config.MemoryLimit/2/mergeBytesPerRow), retryDelay: 5 * time.Second},
		flushSlots: semaphore.NewWeighted(max(workerCount/2, 2)), buildSlots: semaphore.NewWeighted(workerCount),
		mergeSlots: [...]*semaphore.Weighted{semaphore.NewWeighted(max(workerCount/2, 2)), semaphore.NewWeighted(max(workerCount/4, 1))},
	}
	n.registerMetrics()
	return n
}

// ObserveNodes takes the cluster's registrations, for the shortest purge delay of a flush node.
func (n *Node) ObserveNodes(nodes map[string]*metapb.Node) {
	var purgeDelay int64
	for _, registration := range nodes {
		if delay := registration.PurgeDelayNs; delay > 0 && (purgeDelay == 0 || delay < purgeDelay) {
			purgeDelay = delay
		}
	}
	n.purgeDelay.Store(purgeDelay)
}

// getErasureDelay returns the time for which a file may hold the terms of a dead row. It leaves half of the purge delay to the rewrites.
func (n *Node) getErasureDelay() time.Duration {
	const assumedPurgeDelay, minErasureDelay = time.Hour, time.Second
	return max(cmp.Or(time.Duration(n.purgeDelay.Load()), assumedPurgeDelay)/2, minErasureDelay)
}

func (n *Node) registerMetrics() {
	const prefix = "veclog_query_term_"
	newCounter := func(name, help string) prometheus.Counter {
		return n.Metrics.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	n.metrics = metrics{
		lookups:           newCounter("lookups_total", "Lookups of a filter in the term index."),
		incompleteLookups: newCounter("incomplete_lookups_total", "Lookups for which the term index lacked some rows."),
		builtRows:         newCounter("built_rows_total", "Stored rows that were read to index an attribute."),
		mergedRows:        newCounter("merged_rows_total", "Rows that merges of term files wrote."),
		corruptFiles:      newCounter("corrupt_files_total", "Term files that were discarded as corrupt or missing."),
		writeFailures:     newCounter("write_failures_total", "Term files that could not be written to the disk."),
	}
	registerGauge := func(name, help string, getValue func() int64) {
		n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	registerGauge("memory_bytes", "Memory of the terms that are not in files.", n.memoryByteCount.Load)
	registerGauge("disk_bytes", "Size of the term files, including replaced ones that are not yet deleted.", n.diskByteCount.Load)
	registerGauge("columns", "Attributes that are indexed, by value, time or element.", n.sumColumns(func(*column) int64 { return 1 }))
	registerGauge("building_columns", "Attributes whose stored rows are being indexed.", n.sumColumns(func(c *column) int64 { return int64(convertBool(c.isBuilding.Load())) }))
	registerGauge("files", "Term files that lookups read.", n.sumSegments(func(*segment) int64 { return 1 }))
	registerGauge("postings", "Pairs of a term and a row in the files that lookups read.", n.sumSegments(func(s *segment) int64 { return s.GetPostingCount() }))
}

func (n *Node) sumColumns(getValue func(*column) int64) func() int64 {
	return func() (sum int64) {
		for collection := range n.collections.Range {
			for _, target := range collection.(*Collection).getColumns() {
				sum += getValue(target)
			}
		}
		return sum
	}
}

func (n *Node) sumSegments(getValue func(*segment) int64) func() int64 {
	return n.sumColumns(func(c *column) (sum int64) {
		c.lock()
		defer c.unlock()
		for s := range c.layout.iterateSegments {
			sum += getValue(s)
		}
		return sum
	})
}
