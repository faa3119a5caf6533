package lognode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

const (
	// maxSubmittedBytes limits the network input that waits for one worker.
	maxSubmittedBytes = 32 << 20
	// taskOverheadBytes is charged per queued item in addition to its payload.
	taskOverheadBytes = 256
)

// submit is queueTask for a task that holds size bytes of network input. It blocks while the queue is full.
func (s *scheduler) submit(ctx context.Context, w *worker, size int, task func()) error {
	weight := int64(min(size, maxSubmittedBytes))
	if !w.submittedBytes.TryAcquire(weight) {
		s.startRounds()
		if err := w.submittedBytes.Acquire(ctx, weight); err != nil {
			return err
		}
	}
	s.queueTask(w.Worker, func() {
		task()
		w.submittedBytes.Release(weight)
	})
	return nil
}

// dispatcher partitions the items of one network message by worker.
type dispatcher[T any] struct {
	scheduler *scheduler
	handle    func(*T)
	items     [][]T
	sizes     []int
}

func newDispatcher[T any](s *scheduler, handle func(*T)) *dispatcher[T] {
	return &dispatcher[T]{scheduler: s, handle: handle, items: make([][]T, len(s.workers)), sizes: make([]int, len(s.workers))}
}

func (d *dispatcher[T]) add(w *group.Worker, item T, size int) {
	d.items[w.GetIndex()] = append(d.items[w.GetIndex()], item)
	d.sizes[w.GetIndex()] += size + taskOverheadBytes
}

// flush submits one task to each worker that has items.
func (d *dispatcher[T]) flush(ctx context.Context) error {
	for workerIndex, items := range d.items {
		if len(items) == 0 {
			continue
		}
		err := d.scheduler.submit(ctx, d.scheduler.workers[workerIndex], d.sizes[workerIndex], func() {
			for index := range items {
				d.handle(&items[index])
			}
		})
		if err != nil {
			return err
		}
		d.items[workerIndex], d.sizes[workerIndex] = make([]T, 0, len(items)), 0
	}
	d.scheduler.startRounds()
	return nil
}
