package lognode

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

// scheduler runs the rounds of each worker on a goroutine of its own.
type scheduler struct {
	host *group.Host
	// workers is parallel to host.Workers.
	workers []*worker
}

// worker is the task queue of a group.Worker.
type worker struct {
	*group.Worker
	submittedBytes *semaphore.Weighted
	tasksQueued    wait.Signal

	mutex sync.Mutex
	tasks []func()
}

func newScheduler(host *group.Host) *scheduler {
	s := &scheduler{host: host}
	for _, w := range host.Workers {
		s.workers = append(s.workers, &worker{Worker: w, submittedBytes: semaphore.NewWeighted(maxSubmittedBytes), tasksQueued: wait.NewSignal()})
	}
	return s
}

// run runs rounds until ctx ends. No round runs after it has returned.
func (s *scheduler) run(ctx context.Context) {
	var runners sync.WaitGroup
	for _, w := range s.workers {
		runners.Go(func() { w.runRounds(ctx, s.host) })
	}
	runners.Wait()
}

func (w *worker) runRounds(ctx context.Context, host *group.Host) {
	var output group.Output
	var tasks []func()
	for w.tasksQueued.Wait(ctx) == nil {
		w.mutex.Lock()
		tasks, w.tasks = w.tasks, tasks[:0]
		w.mutex.Unlock()
		if len(tasks) > 0 {
			w.RunRound(time.Now(), tasks, &output)
			output.Flush(host)
			clear(tasks)
		}
	}
}

// queueTask must be followed by a call of startRounds.
func (s *scheduler) queueTask(target *group.Worker, task func()) {
	w := s.workers[target.GetIndex()]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tasks = append(w.tasks, task)
}

// startRounds wakes the workers that have tasks.
func (s *scheduler) startRounds() {
	for _, w := range s.workers {
		w.mutex.Lock()
		hasTasks := len(w.tasks) > 0
		w.mutex.Unlock()
		if hasTasks {
			w.tasksQueued.Notify()
		}
	}
}
