package liveindex

import (
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// A build makes its last pass once it is at most finalBacklogCount positions behind, or once a pass has left
// more than maxBacklogRatio of the previous one's work.
const (
	finalBacklogCount = 16384
	maxBacklogRatio   = 0.7
)

// buildLockTimeout bounds the wait for a mirror's build.
const buildLockTimeout = time.Minute

// A successor has outgrownListRatio times the lists once the collection has grown nine times.
const outgrownListRatio = 3

// FaultBeforeBuild is the fault injection point at which the build of a new base has its turn. The subject is the collection's name.
const FaultBeforeBuild = "index.before_list_build"

var errShardUnloaded = errors.New("the shard's replica is being replaced")

// getBuildWorkers returns workers that take the idle cores, and slots, which may be nil.
func (n *Node) getBuildWorkers(slots *semaphore.Weighted) parallel.Workers {
	workers := processors.NewLowPriorityWorkers(processors.GetComputeWorkerCount())
	workers.Acquire = func(ctx context.Context) (release func(), err error) {
		if slots != nil {
			return processors.AcquireSlotOrIdleCore(ctx, slots)
		}
		return processors.AcquireIdleCore(ctx)
	}
	return workers
}

// getSearchCoreWorkers returns workers that share the cores fairly with the reads, which are slow until the work is done.
func (n *Node) getSearchCoreWorkers() parallel.Workers {
	workers := processors.NewLowPriorityWorkers(processors.GetComputeWorkerCount())
	workers.Acquire = n.AcquireSearchCore
	return workers
}

// chooseBuildWorkers takes more than the idle cores only if searches are slow without g, and so may leave none.
func (g *codebookLists) chooseBuildWorkers() parallel.Workers {
	c := g.collection
	switch serving := c.serving.Load(); {
	case serving == nil:
		// Exact searches leave no core idle.
		return c.getSearchCoreWorkers()
	case !g.canWait():
		return c.getBuildWorkers(c.buildSlots)
	}
	return c.getBuildWorkers(nil)
}

// canWait reports whether the lists of another base serve, and the collection has not far outgrown them.
func (g *codebookLists) canWait() bool {
	serving := g.collection.serving.Load()
	return serving != nil && serving.id != g.id && g.base.ListCount() < outgrownListRatio*serving.base.ListCount()
}

// addMissingShards adds the shards that were loaded before the list set existed.
func (g *codebookLists) addMissingShards() {
	for ; g.ctx.Err() == nil; wait.Sleep(g.ctx, checkInterval) {
		if missing := g.listMissingShards(g.collection.listShards()); len(missing) > 0 {
			if g.buildShards(missing); g.isComplete() {
				g.collection.changed.Notify()
			}
		}
	}
}

// buildShards catches up with the logs in passes. Only in the last do the shards add their arriving rows themselves,
// so a long build does not double the cost of applying the log, and the log never waits for it.
func (g *codebookLists) buildShards(shards []*Shard) {
	if g.canWait() {
		c := g.collection
		c.maintenanceLock.addUsers(1)
		defer c.maintenanceLock.addUsers(-1)
		c.maintenanceLock.waitUntilHeld(g.ctx, buildLockTimeout, func() bool { return !g.canWait() })
		if g.ctx.Err() != nil || c.Faults.Inject(g.ctx, FaultBeforeBuild, c.schema.Name) != nil {
			return
		}
	}
	var builds []*shardBuild
	for _, s := range shards {
		if build := s.startBuild(g); build != nil {
			builds = append(builds, build)
		}
	}
	workers := g.chooseBuildWorkers()
	for previousCount, isLast := math.Inf(1), false; !isLast; {
		var count float64
		for _, build := range builds {
			count += float64(build.countBacklog())
		}
		isLast, previousCount = count <= finalBacklogCount || count > maxBacklogRatio*previousCount || g.ctx.Err() != nil, count
		workers.WithoutTimeSlices().ForEach(len(builds), func(index int) { builds[index].runPass(g.ctx, workers, isLast) })
	}
}

// shardBuild adds the stored rows of a shard to a shardPostings.
type shardBuild struct {
	shard         *Shard
	shardPostings *shardPostings
	rows          backlog
	// applied is that of the newest view in which the build has skipped dead rows.
	applied uint64
}

// startBuild returns nil if there is nothing to do. Otherwise the caller must run a last pass.
func (s *Shard) startBuild(g *codebookLists) *shardBuild {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view, isLoaded := s.acquireView()
	if !isLoaded {
		return nil
	}
	defer view.Release()
	if s.findPostings(g) != nil {
		return nil
	}
	m, err := s.attachPostingsLocked(g)
	if err != nil {
		s.collection.logger.Warn("cannot add a shard to the lists", "shard", s.id.Index, "error", err)
		return nil
	}
	m.referenceCount.Add(1)
	return &shardBuild{shard: s, shardPostings: m, rows: backlog{end: view.Applied()}, applied: view.Applied()}
}

// withView is called for each step, because a view that is held for long pins the growing rows.
func (b *shardBuild) withView(step func(*replica.View) error) error {
	view, isLoaded := b.shard.acquireView()
	if !isLoaded {
		return errShardUnloaded
	}
	defer view.Release()
	if view.Applied() < b.applied || b.shard.findPostings(b.shardPostings.codebookLists) != b.shardPostings {
		return errShardUnloaded
	}
	b.applied = view.Applied()
	return step(&view)
}

func (b *shardBuild) countBacklog() (positionCount uint64) {
	if b.withView(func(*replica.View) error { return nil }) == nil {
		return b.applied - b.rows.start
	}
	return 0
}

// runPass adds the rows that the shard has now. The last pass completes the shardPostings, or removes it if rows are missing.
func (b *shardBuild) runPass(ctx context.Context, workers parallel.Workers, isLast bool) {
	err := b.extendBacklog(isLast)
	for err == nil && b.rows.start < b.rows.end {
		// Index files are read between time slices, because the store may stall.
		err = b.withView(func(view *replica.View) error {
			b.shardPostings.loadNextFile(ctx, view, &b.rows)
			return nil
		})
		if err == nil {
			err = workers.RunTimeSlice(ctx, func() error {
				return b.withView(func(view *replica.View) error { return b.shardPostings.encodeNextRows(ctx, view, &b.rows) })
			})
		}
	}
	if !isLast {
		return
	}
	defer b.shardPostings.release()
	if err == nil {
		b.shardPostings.firstCovered.Store(b.applied)
		return
	}
	b.shard.removePostings(func(m *shardPostings) bool { return m == b.shardPostings })
	if !errors.Is(err, errShardUnloaded) && ctx.Err() == nil {
		b.shard.collection.logger.Warn("cannot add a shard to the lists", "shard", b.shard.id.Index, "error", err)
	}
}

// extendBacklog leaves the rows after the backlog to the shard if isLast is set.
func (b *shardBuild) extendBacklog(isLast bool) error {
	if isLast {
		b.shard.mutex.Lock()
		defer b.shard.mutex.Unlock()
	}
	return b.withView(func(view *replica.View) error {
		if b.rows.end = view.Applied(); isLast {
			b.shardPostings.lastCovered.Store(b.rows.end)
			b.shardPostings.isReceiving = true
		}
		return nil
	})
}
