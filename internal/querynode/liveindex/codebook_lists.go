package liveindex

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// A sweep starts when this share of the rows is dead, or idleGarbageRatio if no rows arrive.
	maxGarbageRatio  = 0.18
	idleGarbageRatio = 0.02
	// At maxSweepDelayRatio times that ratio, it no longer waits for its turn.
	maxSweepDelayRatio = 1.5
	// sweepStepRowCount takes a worker about 50 ms, for which the step holds a view of every shard.
	sweepStepRowCount = 50_000
)

// loadedCodebook is a base codebook with some of its extensions.
type loadedCodebook struct {
	// id is that of the base.
	id           uint64
	extensionIDs []uint64
	codebook     *ivf.Codebook
}

// codebookLists is the lists of one base codebook, with the goroutines that complete, extend and sweep them.
type codebookLists struct {
	id         uint64
	base       *ivf.Codebook
	collection *Collection
	createTime time.Time
	layers     atomic.Pointer[layerSet]
	// writtenLayers is layers alone, or the previous and the next one while the extensions change.
	writtenLayers atomic.Pointer[[]*layerSet]
	rowWriters    epoch.Readers
	// viewLoaders are the searches that have chosen their layers but lack views. Arriving rows must still be added to those layers.
	viewLoaders epoch.Readers
	// extensionRequest is nil unless the extensions are about to change, or changing.
	extensionRequest atomic.Pointer[extensionRequest]
	// driftedRowCount is set on the leader. It counts the node's rows that have arrived unlike those of the base's training.
	driftedRowCount atomic.Int64
	// isMisfit is set on the leader once the base no longer fits the live rows.
	isMisfit atomic.Bool
	// interruptMaintenance ends the context of the current round of maintainLists.
	interruptMaintenance atomic.Pointer[context.CancelFunc]

	// codedColumns is nil until the first is opened.
	codedColumns atomic.Pointer[codedColumnSet]
	// codeMutex serializes the changes of codedColumns.
	codeMutex      sync.Mutex
	columnRequests chan termquery.Column
	// hasTriedInheritedCodes is set once no result of listInheritedKeys remains to be opened.
	hasTriedInheritedCodes atomic.Bool

	ctx         context.Context
	cancel      context.CancelFunc
	tasks       sync.WaitGroup
	querySample querySample
	rowNorms    rowNorms

	// Only maintainLists uses these fields.
	previousRowCount int64
	isSweepPending   bool
	// garbageTime is zero, or when the first dead entry since the last sweep was noticed.
	garbageTime time.Time
	// settling is nil unless the lists are unsettled.
	settling *relocation
}

func newCodebookLists(ctx context.Context, c *Collection, loaded loadedCodebook) *codebookLists {
	g := &codebookLists{collection: c, id: loaded.id, base: loaded.codebook.ListLayers()[0], createTime: time.Now(), columnRequests: make(chan termquery.Column, minRequestCount)}
	g.layers.Store(g.newLayerSet(loaded, postings.New(loaded.codebook)))
	g.setWrittenLayers(g.getLayers())
	g.ctx, g.cancel = context.WithCancel(ctx)
	return g
}

func (g *codebookLists) start() {
	g.tasks.Go(g.addMissingShards)
	g.tasks.Go(g.maintainLists)
	g.tasks.Go(g.maintainMemberCodes)
	g.tasks.Go(g.maintainCodedColumns)
	g.tasks.Go(g.serveColumnRequests)
	g.tasks.Go(g.followDrift)
	g.tasks.Go(g.maintainCalibrations)
	g.tasks.Go(g.maintainFit)
}

func (g *codebookLists) stop() {
	g.cancel()
	g.tasks.Wait()
}

func (g *codebookLists) listMissingShards(shards []*Shard) []*Shard {
	return slices.DeleteFunc(slices.Clone(shards), func(s *Shard) bool { return s.findPostings(g).isComplete() })
}

// isComplete reports whether the lists hold every shard that is loaded or in the serving lists. Any other adds itself.
func (g *codebookLists) isComplete() bool {
	missing, serving := g.listMissingShards(g.collection.listShards()), g.collection.serving.Load()
	_, loadedShardCount := countLiveRows(missing)
	return loadedShardCount == 0 && !slices.ContainsFunc(missing, func(s *Shard) bool { return s.findPostings(serving) != nil })
}

// requestExtensions must not be called while there is an extensionRequest.
func (g *codebookLists) requestExtensions(request *extensionRequest) {
	g.extensionRequest.Store(request)
	if interrupt := g.interruptMaintenance.Load(); interrupt != nil {
		(*interrupt)()
	}
}

// maintainLists changes the extensions, and sweeps when too many entries are dead.
func (g *codebookLists) maintainLists() {
	defer g.setSweepPending(false)
	for g.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(g.ctx)
		g.interruptMaintenance.Store(&cancel)
		if request := g.extensionRequest.Load(); request != nil {
			g.changeExtensions(request)
		} else if g.sweepListsIfNeeded(ctx); !g.finishRelocation(ctx) {
			wait.Sleep(ctx, checkInterval)
		}
		cancel()
	}
}

// measureGarbage returns the ratio of dead rows, relative to that at which a sweep is due.
func (g *codebookLists) measureGarbage() float64 {
	rowCount, limit := g.getLists().GetRowCount(), maxGarbageRatio
	if rowCount == g.previousRowCount {
		limit = idleGarbageRatio
	}
	g.previousRowCount = rowCount
	var neededCount int64
	for _, s := range g.collection.listShards() {
		neededCount += s.countNeededRows()
	}
	garbage := float64(rowCount-neededCount) / (limit * float64(max(rowCount, 1)))
	// Dead entries hold the codes of deleted rows, so any number of them is swept at this age.
	maxGarbageAge := cmp.Or(time.Duration(g.collection.metadata.Load().GetPurgeDelayNs()), metapb.MaxIndexPurgeDelay)
	switch {
	case g.garbageTime.IsZero() && (garbage > 0 || g.getLists().HasOrphans()):
		g.garbageTime = time.Now()
	case !g.garbageTime.IsZero() && time.Since(g.garbageTime) > maxGarbageAge:
		return max(garbage, maxSweepDelayRatio)
	}
	return garbage
}

// sweepListsIfNeeded does not wait for a mirror's sweep. A later call tries again.
func (g *codebookLists) sweepListsIfNeeded(ctx context.Context) {
	garbage, isShort := g.measureGarbage(), g.getLists().GetRowCount() <= sweepStepRowCount
	g.setSweepPending(garbage > 1 && !isShort)
	if garbage > 1 && (isShort || g.collection.maintenanceLock.isHeld()) || garbage > maxSweepDelayRatio {
		g.sweepLists(ctx)
		g.setSweepPending(false)
	}
}

func (g *codebookLists) setSweepPending(isPending bool) {
	if isPending && !g.isSweepPending {
		g.collection.maintenanceLock.addUsers(1)
	} else if !isPending && g.isSweepPending {
		g.collection.maintenanceLock.addUsers(-1)
	}
	g.isSweepPending = isPending
}

// sweepLists abandons its pass when ctx ends.
func (g *codebookLists) sweepLists(ctx context.Context) {
	sweep, workers := g.getLists().StartSweep(), getRoutineWorkers()
	for isComplete := false; !isComplete; {
		if ctx.Err() != nil {
			return
		}
		views := g.acquireViews()
		isComplete = sweep.RunStep(ctx, views.slots, workers.Count*sweepStepRowCount, workers)
		views.release()
	}
	g.garbageTime = time.Time{}
	g.collection.metrics.sweeps.Inc()
}
