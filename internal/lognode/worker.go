package lognode

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/logstore"
	"github.com/gunnarsen-visual/veclog/internal/wait"
)

const (
	tickInterval = 100 * time.Millisecond
	// ticksPerSlowTick sets the period of maintenance and of an undisturbed group's Raft clock.
	ticksPerSlowTick = 5
	// maxSubmittedBytes limits the network input that waits for one worker.
	maxSubmittedBytes = 32 << 20
	// taskOverheadBytes is charged per queued item in addition to its payload.
	taskOverheadBytes = 256
	// catchUpTimePerRound limits the delay that lagging followers add to a round.
	catchUpTimePerRound = 2 * time.Millisecond
)

// worker is the event loop of a set of groups. Each round runs the queued tasks, then collects the output
// of every affected group into one storage append and one send per peer.
type worker struct {
	node  *logNode
	index int

	mutex          sync.Mutex
	tasks          []func()
	wakeup         wait.Signal
	submittedBytes *semaphore.Weighted

	// The remaining fields belong to the worker's goroutine.
	groups map[logstore.GroupID]*group
	// tombstones holds the removed replicas. A group is in at most one of the two maps.
	tombstones   map[logstore.GroupID]*logstore.Group
	catchUpSteps []catchUpStep
	// now is the time at which the round began.
	now         time.Time
	tickCount   uint64
	dirtyGroups []*group
	updates     []logstore.Update
	responses   []storageResponses
	outgoing    map[*peer][]groupMessage
	// noticeDeadlines includes every group that holds a commit notice.
	noticeDeadlines  map[*group]time.Time
	noticeTimer      *time.Timer
	isNoticeTimerSet bool
	// These buffers are reused between calls.
	entryBuffer    []byte
	decodedRecords []positionedRecord
	writeIndexes   []int
}

// storageResponses holds the messages that Raft releases once an append is durable.
type storageResponses struct {
	group    *group
	messages []*raftpb.Message
}

// catchUpStep is a lagging follower's append response. Raft's flow control bounds their number.
type catchUpStep struct {
	group    *group
	response *raftpb.Message
}

func newWorker(node *logNode, index int) *worker {
	return &worker{
		node:            node,
		index:           index,
		wakeup:          wait.NewSignal(),
		submittedBytes:  semaphore.NewWeighted(maxSubmittedBytes),
		groups:          map[logstore.GroupID]*group{},
		tombstones:      map[logstore.GroupID]*logstore.Group{},
		noticeDeadlines: map[*group]time.Time{},
		noticeTimer:     time.NewTimer(0),
		outgoing:        map[*peer][]groupMessage{},
	}
}

// post queues a task without blocking. The caller must bound the number of its outstanding tasks.
func (w *worker) post(task func()) {
	w.mutex.Lock()
	w.tasks = append(w.tasks, task)
	w.mutex.Unlock()
	w.wakeup.Notify()
}

// submit queues a task that holds size bytes of network input. It blocks while the queue is full.
func (w *worker) submit(ctx context.Context, size int, task func()) error {
	weight := int64(min(size, maxSubmittedBytes))
	if err := w.submittedBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	w.post(func() {
		task()
		w.submittedBytes.Release(weight)
	})
	return nil
}

func (w *worker) run(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var tasks []func()
	for {
		tickDue, noticesDue := false, false
		select {
		case <-ctx.Done():
			return
		case <-w.wakeup:
		case <-ticker.C:
			tickDue = true
		case <-w.noticeTimer.C:
			noticesDue = true
		}
		w.mutex.Lock()
		tasks, w.tasks = w.tasks, tasks[:0]
		w.mutex.Unlock()
		w.now = time.Now()
		for _, task := range tasks {
			task()
		}
		clear(tasks)
		if tickDue {
			w.tickGroups()
		}
		if noticesDue {
			w.sendDueCommitNotices()
		}
		w.runCatchUpSteps()
		w.finishRound()
	}
}

// runCatchUpSteps spreads over many rounds the storage reads that Raft makes inside Step. After a node's
// restart, every group would otherwise read its follower's backlog in the same round.
func (w *worker) runCatchUpSteps() {
	if len(w.catchUpSteps) == 0 {
		return
	}
	count := 0
	for start := time.Now(); count < len(w.catchUpSteps) && (count == 0 || time.Since(start) < catchUpTimePerRound); count++ {
		if step := w.catchUpSteps[count]; !step.group.isClosed() {
			step.group.stepMessage(step.response)
		}
	}
	if w.catchUpSteps = slices.Delete(w.catchUpSteps, 0, count); len(w.catchUpSteps) > 0 {
		w.wakeup.Notify()
	}
}

func (w *worker) tickGroups() {
	w.tickCount++
	w.node.sampleStoreUsage()
	slow := w.tickCount%ticksPerSlowTick == 0
	for _, g := range w.groups {
		if g.collection.frozen.Load() {
			continue
		}
		g.tick(slow)
		if slow && !g.isClosed() {
			g.runMaintenance()
		}
	}
}

func (w *worker) finishRound() {
	for _, g := range w.dirtyGroups {
		g.processReady()
		g.dirty = false
	}
	w.dirtyGroups = resetSlice(w.dirtyGroups)
	for destination, messages := range w.outgoing {
		if len(messages) > 0 {
			destination.enqueueMessages(messages)
			w.node.metrics.sentMessages.Add(float64(len(messages)))
			w.outgoing[destination] = resetSlice(messages)
		}
	}
	w.flushUpdates()
}

func (w *worker) flushUpdates() {
	if len(w.updates) == 0 {
		return
	}
	var done func(error)
	if responses := w.responses; len(responses) > 0 {
		w.responses = make([]storageResponses, 0, len(responses))
		done = func(err error) {
			// A storage error stops the node, which must acknowledge nothing in the meantime.
			if err == nil {
				w.post(func() { deliverStorageResponses(responses) })
			}
		}
	}
	w.node.store.Append(w.updates, done)
	w.updates = resetSlice(w.updates)
}

func deliverStorageResponses(responses []storageResponses) {
	for _, response := range responses {
		response.group.handleStorageResponses(response.messages)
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
	return nil
}
