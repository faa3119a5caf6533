// Package liveindex keeps a query node's inverted lists complete while rows arrive, shards move and codebooks
// change. It also asks for training. docs/design.md describes the design.
package liveindex

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// Config holds what the indexes of a node need from it.
type Config struct {
	NodeName string
	Objects  objectstore.Store
	// Faults and Panics may be nil.
	Faults *faults.Injector
	Panics *panics.Recorder
	// UpdateIndex is metastore.Store.UpdateIndex.
	UpdateIndex func(ctx context.Context, collectionID uint64, update func(*metapb.Index) (isChanged bool)) error
	Logger      *slog.Logger
	Metrics     promauto.Factory
	// GetMemoryLimit returns the bytes that all lists and codebooks may take at present.
	GetMemoryLimit func() int64
	// IdleSearcherLimit bounds the bytes of the searchers above maxIdleSearcherSize that are kept for later searches.
	IdleSearcherLimit int64
	// TrainingRowCount is the size of a collection at which its index is first trained.
	TrainingRowCount int64
	// HasReadBacklog reports whether reads wait for cores.
	HasReadBacklog func() bool
	// AcquireSearchCore waits for one of the cores that reads share. A time slice has the priority of a cheap read.
	AcquireSearchCore func(context.Context) (release func(), err error)
	// AcquireSpareCore is AcquireSearchCore with the priority of a costly read.
	AcquireSpareCore func(context.Context) (release func(), err error)
}

// Node is the state that the indexes of all collections share.
type Node struct {
	Config
	metrics *metrics
	// Beyond the idle cores, a build takes buildSlots while searches wait for it. See getLargeExtensionWorkers for extensionSlot.
	buildSlots, extensionSlot *semaphore.Weighted
	// fileSlots bounds the index files that are being read.
	fileSlots *semaphore.Weighted
	// highPriorityExtensionMutex is held with the cores of acquireExtensionWorkers.
	highPriorityExtensionMutex sync.Mutex
	// idleSearchers is shared by the pools of all layerSets.
	idleSearchers bufferpool.Budget
	// listSets is a set of *codebookLists.
	listSets  sync.Map
	readahead readaheadPolicy
	// fileTimeoutTime is nil, or when the read of an index file last timed out.
	fileTimeoutTime atomic.Pointer[time.Time]
	// byteCountSample is nil, or the last result of getRecentByteCount.
	byteCountSample atomic.Pointer[byteCountSample]
}

// shouldReadFiles is false for fileRetryDelay after a timeout. A stalled object store would otherwise cost one
// timeout for each segment, while encoding its rows needs no store.
func (n *Node) shouldReadFiles() bool {
	timeoutTime := n.fileTimeoutTime.Load()
	return timeoutTime == nil || time.Since(*timeoutTime) > fileRetryDelay
}

// NewNode registers the metrics of config.
func NewNode(config Config) *Node {
	n := &Node{Config: config, buildSlots: semaphore.NewWeighted(int64(getHighPriorityWorkers().Count))}
	n.extensionSlot, n.fileSlots = semaphore.NewWeighted(1), semaphore.NewWeighted(maxFileSlotCount*int64(max(minFileReaderCount, processors.GetComputeWorkerCount())))
	n.idleSearchers.MaxByteCount = config.IdleSearcherLimit
	n.metrics = newMetrics(n)
	return n
}

// getHighPriorityWorkers returns the workers of background work that searches are waiting for.
func getHighPriorityWorkers() parallel.Workers {
	return processors.NewLowPriorityWorkers(max(1, processors.GetComputeWorkerCount()/4))
}

// getRoutineWorkers returns the workers of background work that recurs under a steady load.
func getRoutineWorkers() parallel.Workers {
	return processors.NewLowPriorityWorkers(max(1, processors.GetComputeWorkerCount()/12))
}

func (n *Node) sumListSets(getValue func(*codebookLists) int64) (sum int64) {
	for key := range n.listSets.Range {
		sum += getValue(key.(*codebookLists))
	}
	return sum
}

func (n *Node) sumLists(getValue func(*postings.Lists) int64) int64 {
	return n.sumListSets(func(g *codebookLists) int64 { return getValue(g.getLists()) })
}

func (n *Node) getByteCount() int64 { return n.sumListSets((*codebookLists).getByteCount) }

// maxByteCountAge lets the periodic checks of all collections share a sum, which would otherwise cost the square of their number.
const maxByteCountAge = checkInterval / 4

type byteCountSample struct {
	byteCount int64
	time      time.Time
}

// getRecentByteCount returns a result of getByteCount that is at most maxByteCountAge old, and current if it exceeds limit.
func (n *Node) getRecentByteCount(limit int64) int64 {
	sample := n.byteCountSample.Load()
	if sample == nil || sample.byteCount > limit || time.Since(sample.time) > maxByteCountAge {
		sample = &byteCountSample{n.getByteCount(), time.Now()}
		n.byteCountSample.Store(sample)
	}
	return sample.byteCount
}

func (n *Node) getServingMemoryLimit() int64 {
	return int64(ServingMemoryShare * float64(n.GetMemoryLimit()))
}

// GetMemoryUse returns the bytes of the serving lists, and those that their successor needs beside them during a retraining.
func (c *Collection) GetMemoryUse() (servingByteCount, rebuildByteCount int64) {
	if g := c.serving.Load(); g != nil {
		servingByteCount = g.getByteCount()
	}
	return servingByteCount, int64(MemoryMargin * float64(servingByteCount))
}

func (g *codebookLists) getByteCount() int64 {
	layers := g.getLayers()
	return layers.lists.GetByteCount() + layers.codebook.GetByteCount() + g.getCodedColumns().getByteCount() + recentRowSize*layers.recentRowCount.Load()
}

// chooseEviction returns the largest of the node's list sets that do not serve, or else of all. It must have one.
func (n *Node) chooseEviction() *codebookLists {
	var serving, others []*codebookLists
	for key := range n.listSets.Range {
		if g := key.(*codebookLists); g.collection.serving.Load() == g {
			serving = append(serving, g)
		} else {
			others = append(others, g)
		}
	}
	if len(others) == 0 {
		others = serving
	}
	return slices.MaxFunc(others, func(left, right *codebookLists) int { return cmp.Compare(left.getByteCount(), right.getByteCount()) })
}
