package liveindex

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	// A sweep starts when this share of the entries is dead, or idleGarbageRatio if no rows arrive.
	maxGarbageRatio  = 0.18
	idleGarbageRatio = 0.02
	// At maxSweepDelayRatio times that ratio, it no longer waits for its turn.
	maxSweepDelayRatio = 1.5
	// sweepStepEntryCount takes a worker about 50 ms, for which the step holds a view of every shard.
	sweepStepEntryCount = 50_000
)

// loadedCodebook is a base codebook with some of its extensions.
type loadedCodebook struct {
	// id is that of the base.
	id           uint64
	extensionIDs []uint64
	codebook     *ivf.Codebook
}

// codebookLists is the lists of one codebook, with the goroutines that complete and sweep them.
type codebookLists struct {
	loadedCodebook
	collection *Collection
	lists      *postings.Lists
	detector   *driftDetector
	// driftedRowCount is set on the leader. It counts the node's rows that have arrived unlike those of the base's training.
	driftedRowCount atomic.Int64
	// encoders holds *rowEncoder.
	encoders  sync.Pool
	searchers bufferpool.Pool[searcher]
	// signaturesRequested signals that a search waits for signatureProgress.
	signaturesRequested wait.Signal
	signatureProgress   atomic.Pointer[signatureProgress]

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// Only maintainLists uses these fields.
	signatureKeys      []attributeindex.SignatureKey
	previousEntryCount int64
	isSweepPending     bool
}

func newCodebookLists(ctx context.Context, c *Collection, loaded loadedCodebook) *codebookLists {
	keys, version := c.signatures.listKeys()
	g := &codebookLists{collection: c, loadedCodebook: loaded, signatureKeys: keys, signaturesRequested: wait.NewSignal()}
	g.signatureProgress.Store(&signatureProgress{version, make(chan struct{})})
	g.lists = postings.New(g.codebook, g.signatureKeys)
	g.encoders.New = func() any { return newRowEncoder(g.codebook) }
	g.searchers.New = func() *searcher {
		s := &searcher{}
		s.Searcher = g.lists.NewSearcher(func(query []float32, vectors [][]byte, distances []float32) {
			c.computeDistances(query, vectors, distances, s.runBlocking)
		})
		return s
	}
	g.detector = &driftDetector{}
	if source := c.findLists(g.id); source != nil {
		g.detector = source.detector
	}
	g.ctx, g.cancel = context.WithCancel(ctx)
	return g
}

func (g *codebookLists) start() {
	g.tasks.Go(func() {
		// A copy must end before the maintenance starts.
		if source := g.findCopySource(); source != nil {
			g.addMissingShards(source)
		}
		g.tasks.Go(g.maintainLists)
		for ; g.ctx.Err() == nil; wait.Sleep(g.ctx, checkInterval) {
			g.addMissingShards(nil)
		}
	})
	g.tasks.Go(g.followDrift)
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

// maintainLists builds the signatures that filters need, and sweeps when too many entries are dead.
func (g *codebookLists) maintainLists() {
	defer g.setSweepPending(false)
	for g.ctx.Err() == nil {
		g.updateSignatures()
		g.sweepListsIfNeeded()
		select {
		case <-g.signaturesRequested:
		case <-time.After(checkInterval):
		case <-g.ctx.Done():
		}
	}
}

// measureGarbage returns the ratio of dead entries, relative to that at which a sweep is due.
func (g *codebookLists) measureGarbage() float64 {
	entryCount, limit := g.lists.GetEntryCount(), maxGarbageRatio
	if entryCount == g.previousEntryCount {
		limit = idleGarbageRatio
	}
	g.previousEntryCount = entryCount
	var neededCount int64
	for _, s := range g.collection.listShards() {
		neededCount += s.countNeededRows() * int64(g.codebook.GetEntriesPerRow())
	}
	return float64(entryCount-neededCount) / (limit * float64(max(entryCount, 1)))
}

// sweepListsIfNeeded does not wait for a mirror's sweep, because searches may wait for signatures. A later call tries again.
func (g *codebookLists) sweepListsIfNeeded() {
	garbage, isShort := g.measureGarbage(), g.lists.GetEntryCount() <= sweepStepEntryCount
	g.setSweepPending(garbage > 1 && !isShort)
	if garbage > 1 && (isShort || g.collection.maintenanceLock.isHeld()) || garbage > maxSweepDelayRatio {
		g.sweepLists()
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

func (g *codebookLists) sweepLists() {
	sweep, workers := g.lists.StartSweep(), getRoutineWorkers()
	for isComplete := false; !isComplete && g.ctx.Err() == nil; {
		views := g.acquireViews()
		isComplete = sweep.RunStep(views.slots, workers.Count*sweepStepEntryCount, workers)
		views.release()
		g.updateSignatures()
	}
	g.collection.metrics.sweeps.Inc()
}
