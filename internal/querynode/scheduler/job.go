package scheduler

import (
	"container/list"
	"context"
	"runtime"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/panics"
)

// yieldCheckInterval is the number of calls of Yield that share one reading of the clock.
const yieldCheckInterval = 4

// FaultReadStep is the fault injection point before a read takes or yields a core.
const FaultReadStep = "read.step"

// Job is one read. It uses either AcquireCore, any number of times and concurrently, or Run, once.
type Job struct {
	// IsRefusable permits ErrOverloaded. It must be set before the job is used.
	IsRefusable bool

	scheduler *Scheduler
	ctx       context.Context
	class     Class
	state     *classState
	sequence  uint64
	// The scheduler's mutex guards the remaining fields. runTime and waitTime are described at Usage.
	runTime, waitTime time.Duration
	// delay is the part of runTime for which the thread is known to have been without a core of the machine.
	delay time.Duration
	// The job holds coreCount cores, and last released one at releaseTime.
	coreCount   int
	releaseTime time.Time
	// isLong is set once work of Run has outlasted a time slice on a thread. isAborted is set from Core.Abort until work starts again.
	isLong, isAborted bool
	// isCostly is set by DeclareCostly, or once work of Run has passed costlyRunTime. hasRun is set by Run.
	isCostly, isRefused, hasRun bool
	isFinished                  bool
}

// Core is the right to compute on one core, or a request for it. Only one goroutine may use it.
type Core struct {
	// OnSliceEnd is nil, or is called before Yield may wait.
	OnSliceEnd func()
	// Abort is nil, or makes the work of Job.Run return soon. Yield calls it if the job is refused, or if the threads for the long
	// jobs of its class are taken. In the second case, Run calls work again when one of those is free.
	Abort func()

	job *Job
	// work is set in the request of Job.Run.
	work func(*Core)
	// outcome receives the grant, or the end of work.
	outcome    chan error
	yieldCount int
	waitCount  int
	// hasThread is set in the Core that work receives on a thread of the scheduler.
	hasThread bool
	// startCPUTime and startFaultCount are the thread's at the start of the time slice, or 0. delay is that of Job, for the time slice.
	startCPUTime, delay time.Duration
	startFaultCount     int64

	// The scheduler's mutex guards the changes of the remaining fields.
	queue *queue
	// element is nil unless the request is in queue.
	element   *list.Element
	isGranted bool
	isInline  bool
	// changeTime is the start of the current wait or time slice.
	changeTime time.Time
}

// StartJob returns a job that stops waiting for cores when ctx ends. The caller must call Finish.
func (s *Scheduler) StartJob(ctx context.Context, class Class) *Job {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.classes[class]
	if state == nil {
		state = &classState{}
		s.classes[class] = state
	}
	state.jobCount++
	s.jobCount++
	return &Job{scheduler: s, ctx: ctx, class: class, state: state, sequence: s.jobCount}
}

// Usage is what a job has taken.
type Usage struct {
	// RunTime is the time for which the job has held cores, summed over those cores.
	RunTime time.Duration
	// WaitTime is the time for which it has waited for a core while it held none.
	WaitTime time.Duration
}

// Finish ends the job. A further call only returns the usage again, so a caller can also defer it.
func (j *Job) Finish() Usage {
	s := j.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if j.isFinished {
		return Usage{j.runTime, j.waitTime}
	}
	j.isFinished = true
	if j.isLong {
		j.state.longJobCount--
	}
	if j.hasRun {
		s.recordJobCostLocked(j)
	}
	if j.state.jobCount--; j.state.jobCount == 0 {
		delete(s.classes, j.class)
	}
	return Usage{j.runTime, j.waitTime}
}

// AcquireCore fails if ctx ends first. Otherwise the caller must call Release.
func (j *Job) AcquireCore(ctx context.Context) (*Core, error) {
	j.injectFault()
	core := &Core{job: j, outcome: make(chan error, 1)}
	return core, core.waitForOutcome(ctx)
}

// Run calls work with a core, on a thread with a lowered priority unless most cores are idle. It fails without calling it
// if the job's context ends first, or its deadline is too near. It returns ErrOverloaded if it has refused the job, and aborted work.
// A panic of work continues on the caller's goroutine.
func (j *Job) Run(work func(*Core)) error {
	j.hasRun = true
	if j.isRefusedAtStart() {
		return ErrOverloaded
	}
	var caught *panics.Error
	err := j.runOrRepeat(func(core *Core) {
		if caught == nil {
			caught = panics.Catch(func() { work(core) })
		}
	})
	if caught != nil {
		panic(caught)
	}
	if err != nil || !j.isRefused {
		return err
	}
	return ErrOverloaded
}

func (j *Job) runOrRepeat(work func(*Core)) error {
	core := &Core{job: j, outcome: make(chan error, 1)}
	if core.takeIdleCore() {
		defer core.Release()
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		core.startMeasurement()
		work(core)
		return nil
	}
	core.work = work
	if err := core.waitForOutcome(j.ctx); err != nil || !j.isAborted || j.isRefused {
		return err
	}
	// The thread has released the core of the first request.
	return (&Core{job: j, work: work, outcome: make(chan error, 1)}).waitForOutcome(j.ctx)
}

// takeIdleCore succeeds for the first few concurrent jobs. Waking a thread and being woken by it costs 40 us.
func (c *Core) takeIdleCore() bool {
	s := c.job.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.queue = c.job.getQueueLocked(); s.inlineJobCount >= s.coreCount/inlineCoreDivisor || s.busyCoreCount >= s.coreCount || !c.isWithinLongCoreLimitLocked() {
		return false
	}
	s.inlineJobCount, c.isInline = s.inlineJobCount+1, true
	c.grantLocked(time.Now())
	return true
}

// waitForOutcome gives up the core if c has one, and joins the job's queue.
func (c *Core) waitForOutcome(ctx context.Context) error {
	s := c.job.scheduler
	s.mutex.Lock()
	now := time.Now()
	s.releaseLocked(c, now)
	s.enqueueLocked(c, now)
	s.dispatchLocked(now)
	isWaiting := c.element != nil
	s.mutex.Unlock()
	if isWaiting {
		select {
		case err := <-c.outcome:
			return err
		case <-ctx.Done():
			if c.cancelRequest() {
				return ctx.Err()
			}
		}
	}
	return <-c.outcome
}

func (c *Core) cancelRequest() (wasWaiting bool) {
	s := c.job.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if wasWaiting = c.element != nil; wasWaiting {
		s.dequeueLocked(c)
	}
	return wasWaiting
}

// Yield lets other jobs run once the time slice has ended. If the job's context ends
// meanwhile, it returns without a core. It is cheap enough to call for each row that a filter evaluates.
func (c *Core) Yield() {
	c.job.injectFault()
	if c.yieldCount++; c.yieldCount%yieldCheckInterval == 0 && c.isGranted && c.hasUsedTimeSlice() {
		c.endTimeSlice()
	}
}

// injectFault spares the jobs without a collection, which build indexes.
func (j *Job) injectFault() {
	if injector := j.scheduler.Faults; injector != nil && j.class.CollectionID != 0 {
		_ = injector.Inject(j.ctx, FaultReadStep, "") // A step cannot fail, but it can wait or panic.
	}
}

// GetWaitCount counts the calls of RunBlocking, and those of Yield that may have waited.
func (c *Core) GetWaitCount() int { return c.waitCount }

func (c *Core) endTimeSlice() {
	c.waitCount++
	if c.OnSliceEnd != nil {
		c.OnSliceEnd()
	}
	if c.startCPUTime > 0 && !c.job.isAborted && !c.job.isRefused {
		c.recordSliceDelay()
	}
	switch {
	// Aborted work keeps its core, so that it frees its thread at once.
	case c.job.isAborted || c.job.isRefused:
	case c.hasThread && !c.job.isLong && !c.admitLongJob(), c.Abort != nil && !c.admitIfCostly():
		c.Abort()
	default:
		c.renewCore()
	}
}

// admitLongJob reports whether the job may keep its thread after its first time slice.
func (c *Core) admitLongJob() bool {
	s, job, state := c.job.scheduler, c.job, c.job.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Jobs that end soon free their threads anyway, and would lose much of their work.
	endsSoon := state.meanLongRunTime > 0 && state.meanLongRunTime < minAbortedSliceCount*s.timeSlice
	job.isLong, job.isAborted = true, c.Abort != nil && !endsSoon && state.longJobCount >= s.getLongThreadLimit()
	if state.longJobCount++; !job.isAborted {
		state.longThreadCount++
	}
	job.isRefused = job.isAborted && job.mayDiscardWorkLocked()
	return !job.isAborted
}

// RunBlocking lets other jobs use the core while call waits for a disk. If the job's context ends meanwhile, it may
// return without a core.
func (c *Core) RunBlocking(call func()) {
	c.waitCount++
	if c.OnSliceEnd != nil {
		c.OnSliceEnd()
	}
	s := c.job.scheduler
	s.mutex.Lock()
	s.releaseAndDispatchLocked(c)
	s.mutex.Unlock()
	call()
	c.renewCore()
}

func (c *Core) renewCore() {
	_ = c.waitForOutcome(c.job.ctx) // The caller checks that context.
	c.startMeasurement()
}

// Release returns the result of AcquireCore.
func (c *Core) Release() {
	s := c.job.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.isInline {
		s.inlineJobCount--
	}
	s.releaseAndDispatchLocked(c)
}

func (s *Scheduler) releaseAndDispatchLocked(core *Core) {
	now := time.Now()
	s.releaseLocked(core, now)
	s.dispatchLocked(now)
}
