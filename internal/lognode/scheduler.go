package lognode

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

const (
	// maxBatchDuration is how long ready workers wait for a busy runner before another one starts.
	maxBatchDuration = time.Millisecond
	// recheckDelay bounds that wait if a round blocks and no further task arrives.
	recheckDelay = 10 * time.Millisecond
)

// scheduler runs the rounds of the ready workers in batches that share one output, and so one message per peer and one
// WAL append. A second goroutine starts only when a batch takes long (journal/peak-cpu.md).
type scheduler struct {
	host *group.Host
	// workers is parallel to host.Workers.
	workers []*worker
	// wakeups starts an idle runner. It has capacity for all of them.
	wakeups chan struct{}

	// mutex also guards the workers' tasks and isScheduled.
	mutex sync.Mutex
	// ready holds the workers that have tasks and are in no batch, in the order of their arrival.
	ready            []*worker
	busyRunnerCount  int
	latestBatchStart time.Time
	isRecheckPending bool
}

// worker is the task queue of a group.Worker.
type worker struct {
	*group.Worker
	submittedBytes *semaphore.Weighted

	tasks []func()
	// isScheduled is set while the worker is ready, or in a batch whose output is not flushed.
	isScheduled bool
}

func newScheduler(host *group.Host) *scheduler {
	s := &scheduler{host: host, wakeups: make(chan struct{}, len(host.Workers))}
	for _, w := range host.Workers {
		s.workers = append(s.workers, &worker{Worker: w, submittedBytes: semaphore.NewWeighted(maxSubmittedBytes)})
	}
	return s
}

// run runs rounds until ctx ends. No round runs after it has returned.
func (s *scheduler) run(ctx context.Context) {
	var runners sync.WaitGroup
	for range s.workers {
		runners.Go(func() {
			r := runner{scheduler: s}
			for {
				select {
				case <-s.wakeups:
					for ctx.Err() == nil && r.runBatch() {
					}
				case <-ctx.Done():
					return
				}
			}
		})
	}
	runners.Wait()
}

// queueTask must be followed by a call of startRounds.
func (s *scheduler) queueTask(target *group.Worker, task func()) {
	w := s.workers[target.GetIndex()]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.tasks = append(w.tasks, task); !w.isScheduled {
		w.isScheduled, s.ready = true, append(s.ready, w)
	}
}

// startRounds wakes a runner for the ready workers, unless a busy one will soon take them.
func (s *scheduler) startRounds() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startRoundsLocked(time.Now())
}

func (s *scheduler) startRoundsLocked(now time.Time) {
	if len(s.ready) == 0 || s.busyRunnerCount == len(s.workers) {
		return
	}
	if s.busyRunnerCount == 0 || now.Sub(s.latestBatchStart) >= maxBatchDuration {
		s.busyRunnerCount, s.latestBatchStart = s.busyRunnerCount+1, now
		s.wakeups <- struct{}{}
	}
	if !s.isRecheckPending {
		s.isRecheckPending = true
		time.AfterFunc(recheckDelay, s.recheckReadyWorkers)
	}
}

func (s *scheduler) recheckReadyWorkers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRecheckPending = false
	s.startRoundsLocked(time.Now())
}

// runner is the state of one goroutine that runs batches.
type runner struct {
	*scheduler
	output group.Output
	batch  []*worker
	tasks  []func()
}

// runBatch reports whether workers are still ready. Otherwise the runner has become idle.
func (r *runner) runBatch() (isBusy bool) {
	r.mutex.Lock()
	start := time.Now()
	r.latestBatchStart = start
	for now := start; len(r.ready) > 0 && now.Sub(start) < maxBatchDuration; now = time.Now() {
		w := r.ready[0]
		r.ready, r.batch = slices.Delete(r.ready, 0, 1), append(r.batch, w)
		r.tasks, w.tasks = w.tasks, r.tasks[:0]
		r.mutex.Unlock()
		w.RunRound(now, r.tasks, &r.output)
		clear(r.tasks)
		r.mutex.Lock()
	}
	r.startRoundsLocked(time.Now())
	r.mutex.Unlock()
	r.output.Flush(r.host)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, w := range r.batch {
		if w.isScheduled = len(w.tasks) > 0; w.isScheduled {
			r.ready = append(r.ready, w)
		}
	}
	if r.batch = r.batch[:0]; len(r.ready) == 0 {
		r.busyRunnerCount--
		return false
	}
	if len(r.ready) > 1 {
		r.startRoundsLocked(time.Now())
	}
	return true
}
