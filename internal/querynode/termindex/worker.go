package termindex

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A unit of work is about one posting. termWork and rowWork are the units of a term and of a row.
	termWork, rowWork = 8, 8
	// A worker reads the clock after each workPerCheck units, and returns its core to the scheduler after turnDuration.
	workPerCheck = 4096
	turnDuration = 2 * time.Millisecond
)

type acquireFunc = func(context.Context) (release func(), err error)

// worker runs one background job, in turns on the cores that it shares with reads.
type worker struct {
	ctx         context.Context
	acquireCore acquireFunc
	// release is nil without a core.
	release   func()
	turnStart time.Time
	work      int
}

// runWorker calls job once one of slots is free.
func (c *Collection) runWorker(slots *semaphore.Weighted, acquireCore acquireFunc, job func(*worker) error) error {
	if err := slots.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	w := &worker{ctx: c.ctx, acquireCore: acquireCore}
	defer w.releaseCore()
	return job(w)
}

// addWork returns an error once the collection has stopped.
func (w *worker) addWork(work int) error {
	if w.work += work; w.work < workPerCheck {
		return nil
	}
	return w.continueTurn()
}

func (w *worker) continueTurn() (err error) {
	if w.release == nil || time.Since(w.turnStart) >= turnDuration {
		w.releaseCore()
		if err = w.ctx.Err(); err == nil {
			w.release, err = w.acquireCore(w.ctx)
		}
		if w.turnStart = time.Now(); err != nil {
			return err
		}
	}
	w.work = 0
	return nil
}

// releaseCore precedes a wait. The next addWork can acquire a core again.
func (w *worker) releaseCore() {
	if w.release != nil {
		w.release()
		w.release = nil
	}
}

// task runs a function on request, on a goroutine that exists only meanwhile. The requests during one run share the next.
type task struct {
	collection *Collection
	run        func()
	// failure is nil unless the latest run has reported one.
	failure atomic.Pointer[failure]

	mutex     sync.Mutex
	isRunning bool
	// nextDone is nil unless a run is requested. It is closed when that run ends.
	nextDone chan struct{}
}

// request returns a channel that is closed after a run that starts later, unless the collection stops.
func (t *task) request() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nextDone == nil {
		t.nextDone = make(chan struct{})
	}
	if !t.isRunning {
		t.isRunning = t.collection.startGoroutine(t.serveRequests)
	}
	return t.nextDone
}

func (t *task) isActive() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isRunning
}

func (t *task) serveRequests() {
	for {
		t.mutex.Lock()
		done := t.nextDone
		t.nextDone, t.isRunning = nil, done != nil
		t.mutex.Unlock()
		if done == nil {
			return
		}
		t.run()
		close(done)
	}
}
