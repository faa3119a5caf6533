package group

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/lognode/conflict"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

const (
	// TickInterval is the period of Host.Tick.
	TickInterval = 100 * time.Millisecond
	// ticksPerSlowTick sets the period of maintenance and of an undisturbed group's Raft clock.
	ticksPerSlowTick = 5
	// MaintenanceInterval is the period of an active group's maintenance.
	MaintenanceInterval = ticksPerSlowTick * TickInterval
)

// Worker is a set of groups whose code runs serially, in rounds.
type Worker struct {
	host      *Host
	index     int
	isTickDue atomic.Bool
	// missedTickCount counts the ticks since the last one that a round has run. Only Host.Tick uses it.
	missedTickCount int

	// The remaining fields belong to the caller of RunRound.
	random *rand.Rand
	output *Output
	groups map[shard.GroupID]*Group
	// orderedGroups holds the same groups in the order of their opening, which unlike that of a map is repeatable.
	// removeGroup replaces the slice, so that an iteration can continue.
	orderedGroups []*Group
	// tombstones holds the removed replicas. A group is in at most one of the two maps.
	tombstones map[shard.GroupID]*logstore.Group
	catchUps   []*catchUp
	// now is the time at which the round began.
	now         time.Time
	tickCount   uint64
	dirtyGroups []*Group
	// leaderlessCount is the number of unfrozen groups that had no leader at the last tick.
	leaderlessCount int
	// idleTransferCount is the number of optional transfers of throttled groups in the current tick.
	idleTransferCount int
	// noticeQueue includes every messageRouter that holds a commit notice. The notice timer runs while it is not empty.
	noticeQueue []*messageRouter
	// These buffers are reused between calls.
	entryBuffer    []byte
	decodedRecords []logentry.Record
	writeIndexes   []int
	keyHashes      []uint64
	versions       []conflict.RowVersion
}

func newWorker(host *Host, index int, seed uint64) *Worker {
	return &Worker{
		host: host, index: index, random: rand.New(rand.NewPCG(seed, 0)),
		groups: map[shard.GroupID]*Group{}, tombstones: map[shard.GroupID]*logstore.Group{},
	}
}

// GetIndex returns the worker's index in Host.Workers.
func (w *Worker) GetIndex() int { return w.index }

// Post queues a task without blocking. The caller must bound the number of its outstanding tasks.
func (w *Worker) Post(task func()) {
	w.host.environment.QueueTask(w, task)
	w.host.environment.StartRounds()
}

// requestRound is a task for work that every round does by itself.
func requestRound() {}

// RunRound runs tasks and a due tick, then collects the effects of every affected group in output. The caller must
// flush output before the worker's next round.
func (w *Worker) RunRound(now time.Time, tasks []func(), output *Output) {
	defer abortOnReadFailure()
	w.now, w.output = now, output
	for _, task := range tasks {
		task()
	}
	if w.isTickDue.Swap(false) {
		w.tickGroups()
	}
	w.runCatchUps()
	for _, g := range w.dirtyGroups {
		g.processReady()
		g.dirty = false
	}
	w.dirtyGroups = resetSlice(w.dirtyGroups)
}

// ListGroups iterates over the open replicas. Only a task of the worker may call it.
func (w *Worker) ListGroups() iter.Seq[*Group] { return slices.Values(w.orderedGroups) }

// ListCollectionGroups is ListGroups for one collection.
func (w *Worker) ListCollectionGroups(collectionID uint64) iter.Seq[*Group] {
	return func(yield func(*Group) bool) {
		c := w.host.Catalog.GetCollection(collectionID)
		for index := uint32(0); c != nil && index < c.schema.LogGroupCount; index++ {
			if g := c.GetGroup(index); g != nil && g.worker == w && !yield(g) {
				return
			}
		}
	}
}

func (w *Worker) removeGroup(g *Group) {
	delete(w.groups, g.id)
	w.orderedGroups = slices.DeleteFunc(slices.Clone(w.orderedGroups), func(other *Group) bool { return other == g })
}

func (w *Worker) tickGroups() {
	w.tickCount, w.idleTransferCount = w.tickCount+1, 0
	needsSuccessors := w.host.isLeaderIneligible()
	areAllActive, leaderlessCount := w.host.areAllGroupsActive(), 0
	defer func() { w.leaderlessCount = leaderlessCount }()
	for index, g := range w.orderedGroups {
		tickCount := w.tickCount
		if w.hasManyGroups() {
			// The offset spreads the slow and idle ticks over all rounds.
			tickCount += uint64(index)
		}
		isActive, slow := g.updateActivity() || areAllActive, tickCount%ticksPerSlowTick == 0
		if g.collection.frozen.Load() || !isActive && tickCount%ticksPerIdleTick != 0 {
			continue
		}
		if g.leaderID == raft.None {
			leaderlessCount++
		}
		if !slow && !needsSuccessors && g.isThrottled() {
			continue
		}
		g.tick(slow)
		if slow && !g.isClosed() && (isActive || tickCount%ticksPerIdleMaintenance == 0) {
			g.runMaintenance()
		}
	}
}

// resetSlice empties items for reuse and releases what its elements refer to.
func resetSlice[T any](items []T) []T {
	clear(items)
	return items[:0]
}
