package lognode

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

const (
	tickInterval = 100 * time.Millisecond
	// ticksPerSlowTick sets the period of maintenance and of an undisturbed group's Raft clock.
	ticksPerSlowTick = 5
	// maxSubmittedBytes limits the network input that waits for one worker.
	maxSubmittedBytes = 32 << 20
	// taskOverheadBytes is charged per queued item in addition to its payload.
	taskOverheadBytes = 256
)

// worker is a set of groups whose code runs serially. In each round it runs its queued tasks, then collects the
// output of every affected group.
type worker struct {
	node           *logNode
	index          int
	submittedBytes *semaphore.Weighted
	isTickDue      atomic.Bool

	// scheduler.mutex guards the scheduling fields.
	tasks []func()
	// isScheduled is set while the worker is ready or in a round.
	isScheduled bool
	// cost is the moving average of lastDuration.
	cost time.Duration

	// The remaining fields belong to the goroutine that runs the worker's round.
	runningTasks []func()
	lastDuration time.Duration
	output       *roundOutput
	groups       map[logstore.GroupID]*group
	// tombstones holds the removed replicas. A group is in at most one of the two maps.
	tombstones   map[logstore.GroupID]*logstore.Group
	catchUpSteps []catchUpStep
	// now is the time at which the round began.
	now         time.Time
	tickCount   uint64
	dirtyGroups []*group
	// noticeDeadlines includes every group that holds a commit notice.
	noticeDeadlines  map[*group]time.Time
	isNoticeTimerSet bool
	// These buffers are reused between calls.
	entryBuffer    []byte
	decodedRecords []positionedRecord
	writeIndexes   []int
}

func newWorker(node *logNode, index int) *worker {
	return &worker{
		node:            node,
		index:           index,
		submittedBytes:  semaphore.NewWeighted(maxSubmittedBytes),
		groups:          map[logstore.GroupID]*group{},
		tombstones:      map[logstore.GroupID]*logstore.Group{},
		noticeDeadlines: map[*group]time.Time{},
	}
}

// post queues a task without blocking. The caller must bound the number of its outstanding tasks.
func (w *worker) post(task func()) {
	w.node.scheduler.queueTask(w, task)
	w.node.scheduler.wakeHelper(false)
}

// requestRound is a task for work that every round does by itself.
func requestRound() {}

// submit is scheduler.queueTask for a task that holds size bytes of network input. It blocks while the queue is full.
func (w *worker) submit(ctx context.Context, size int, task func()) error {
	weight := int64(min(size, maxSubmittedBytes))
	if !w.submittedBytes.TryAcquire(weight) {
		w.node.scheduler.wakeHelper(false)
		if err := w.submittedBytes.Acquire(ctx, weight); err != nil {
			return err
		}
	}
	w.node.scheduler.queueTask(w, func() {
		task()
		w.submittedBytes.Release(weight)
	})
	return nil
}

// tickWorkers merges the ticks that a busy worker has missed, so that its groups' timeouts do not expire at once.
func (n *logNode) tickWorkers() {
	n.scheduler.wakeHelper(true)
	n.sampleStoreUsage()
	for _, w := range n.workers {
		if !w.isTickDue.Swap(true) {
			n.scheduler.queueTask(w, requestRound)
		}
	}
	n.scheduler.wakeHelper(false)
}

// runRound returns the time at which it ends.
func (w *worker) runRound(now time.Time, output *roundOutput) time.Time {
	defer w.abortOnReadFailure()
	w.now, w.output = now, output
	for _, task := range w.runningTasks {
		task()
	}
	w.runningTasks = resetSlice(w.runningTasks)
	if w.isTickDue.Swap(false) {
		w.tickGroups()
	}
	w.runCatchUpSteps()
	for _, g := range w.dirtyGroups {
		g.processReady()
		g.dirty = false
	}
	w.dirtyGroups = resetSlice(w.dirtyGroups)
	w.lastDuration = time.Since(now)
	return now.Add(w.lastDuration)
}

func (w *worker) tickGroups() {
	w.tickCount++
	slow := w.tickCount%ticksPerSlowTick == 0
	areAllActive := w.node.areAllGroupsActive()
	for _, g := range w.groups {
		isActive := g.updateActivity() || areAllActive
		if g.collection.frozen.Load() || !isActive && w.tickCount%ticksPerIdleTick != 0 {
			continue
		}
		g.tick(slow)
		if slow && !g.isClosed() && (isActive || w.tickCount%ticksPerIdleMaintenance == 0) {
			g.runMaintenance()
		}
	}
}

// resetSlice empties items for reuse and releases what its elements refer to.
func resetSlice[T any](items []T) []T {
	clear(items)
	return items[:0]
}

// dispatcher partitions the items of one network message by worker.
type dispatcher[T any] struct {
	workers []*worker
	handle  func(*T)
	items   [][]T
	sizes   []int
}

func newDispatcher[T any](workers []*worker, handle func(*T)) *dispatcher[T] {
	return &dispatcher[T]{workers: workers, handle: handle, items: make([][]T, len(workers)), sizes: make([]int, len(workers))}
}

func (d *dispatcher[T]) add(w *worker, item T, size int) {
	d.items[w.index] = append(d.items[w.index], item)
	d.sizes[w.index] += size + taskOverheadBytes
}

// flush submits one task to each worker that has items.
func (d *dispatcher[T]) flush(ctx context.Context) error {
	for workerIndex, items := range d.items {
		if len(items) == 0 {
			continue
		}
		err := d.workers[workerIndex].submit(ctx, d.sizes[workerIndex], func() {
			for index := range items {
				d.handle(&items[index])
			}
		})
		if err != nil {
			return err
		}
		d.items[workerIndex], d.sizes[workerIndex] = make([]T, 0, len(items)), 0
	}
	d.workers[0].node.scheduler.runOnCaller()
	return nil
}
