package lognode

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

// maxRoundCost is the expected work at which a round takes no further worker. Below it, one goroutine is
// cheaper than several, because the workers of a round share each message, WAL append and wake-up.
const maxRoundCost = 500 * time.Microsecond

// scheduler runs the workers that have tasks on as few goroutines as the load allows. A worker is in at most
// one round at a time, and its output is flushed before its next round.
type scheduler struct {
	host *group.Host
	// workers is parallel to host.Workers.
	workers []*worker
	// grants passes the right to run rounds to a helper goroutine. It has capacity for one per worker.
	grants  chan struct{}
	outputs sync.Pool
	runners sync.WaitGroup

	// mutex also guards the scheduling fields of the workers.
	mutex sync.Mutex
	// ready holds the workers that have tasks and are not in a round, in order of arrival.
	ready []*worker
	// runnerCount is the number of goroutines with the right to run rounds. It is positive if ready is not empty.
	runnerCount int
	// scheduledCost is the sum of the costs of the ready and running workers.
	scheduledCost time.Duration
	stopped       bool
}

// worker is the task queue of a group.Worker.
type worker struct {
	*group.Worker
	submittedBytes *semaphore.Weighted

	// scheduler.mutex guards the scheduling fields.
	tasks []func()
	// isScheduled is set while the worker is ready or in a round.
	isScheduled bool
	// cost is the moving average of lastDuration.
	cost time.Duration

	// The remaining fields belong to the goroutine that runs the worker's round.
	runningTasks []func()
	lastDuration time.Duration
}

func newScheduler(host *group.Host) *scheduler {
	s := &scheduler{host: host, grants: make(chan struct{}, len(host.Workers)), outputs: sync.Pool{New: func() any { return &group.Output{} }}}
	for _, w := range host.Workers {
		s.workers = append(s.workers, &worker{Worker: w, submittedBytes: semaphore.NewWeighted(maxSubmittedBytes)})
	}
	return s
}

// run serves the grants until ctx ends. No round runs after it has returned.
func (s *scheduler) run(ctx context.Context) {
	for range cap(s.grants) {
		go func() {
			for range s.grants {
				for s.runRound() {
				}
			}
		}()
	}
	<-ctx.Done()
	s.mutex.Lock()
	s.stopped = true
	s.mutex.Unlock()
	s.runners.Wait()
	close(s.grants)
}

// queueTask must be followed by a call of wakeHelper or runOnCaller.
func (s *scheduler) queueTask(target *group.Worker, task func()) {
	w := s.workers[target.GetIndex()]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.tasks = append(w.tasks, task)
	if !w.isScheduled {
		s.addReadyLocked(w)
	}
}

func (s *scheduler) addReadyLocked(w *worker) {
	w.isScheduled = true
	s.ready = append(s.ready, w)
	s.scheduledCost += w.cost
}

// addRunner reports whether the ready workers need another goroutine, which the caller must then provide.
// With force, it disregards the expected costs, in case a round is blocked on the disk.
func (s *scheduler) addRunner(force bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isNeeded := force || s.scheduledCost >= time.Duration(s.runnerCount)*maxRoundCost
	if s.stopped || !isNeeded || len(s.ready) == 0 || s.runnerCount == cap(s.grants) {
		return false
	}
	s.runnerCount++
	s.runners.Add(1)
	return true
}

func (s *scheduler) wakeHelper(force bool) {
	if s.addRunner(force) {
		s.grants <- struct{}{}
	}
}

// runOnCaller saves a wake-up by running at most one round on the calling goroutine. Under heavy load it
// wakes a helper instead, because the caller's stream receives nothing during the round.
func (s *scheduler) runOnCaller() {
	if s.addRunner(false) && (s.isHeavilyLoaded() || s.runRound()) {
		s.grants <- struct{}{}
	}
}

func (s *scheduler) isHeavilyLoaded() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.scheduledCost >= maxRoundCost/2
}

// runRound runs some ready workers, and reports whether the caller's right to run rounds continues.
func (s *scheduler) runRound() bool {
	output := s.outputs.Get().(*group.Output)
	defer s.outputs.Put(output)
	workers := s.takeReady(make([]*worker, 0, 8))
	s.wakeHelper(false)
	now := time.Now()
	for _, w := range workers {
		w.RunRound(now, w.runningTasks, output)
		clear(w.runningTasks)
		w.runningTasks, w.lastDuration = w.runningTasks[:0], time.Since(now)
		now = now.Add(w.lastDuration)
	}
	output.Flush(s.host)
	return s.finishRound(workers)
}

func (s *scheduler) takeReady(workers []*worker) []*worker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var cost time.Duration
	for _, w := range s.ready {
		if cost += w.cost; cost > maxRoundCost && len(workers) > 0 {
			break
		}
		w.runningTasks, w.tasks = w.tasks, w.runningTasks
		workers = append(workers, w)
	}
	s.ready = slices.Delete(s.ready, 0, len(workers))
	return workers
}

func (s *scheduler) finishRound(workers []*worker) (continues bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range workers {
		s.scheduledCost -= w.cost
		// The limit keeps one preemption from spreading the next rounds over several goroutines.
		w.cost += (min(w.lastDuration, 2*maxRoundCost) - w.cost) / 16
		if w.isScheduled = false; len(w.tasks) > 0 {
			s.addReadyLocked(w)
		}
	}
	if len(s.ready) > 0 && !s.stopped {
		return true
	}
	s.runnerCount--
	s.runners.Done()
	return false
}
