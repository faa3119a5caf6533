// Package scheduler shares a query node's cores among its reads, so that a costly read delays no cheap one.
//
// It is a multilevel feedback queue for each Class. A job descends one level whenever its run time has grown by
// levelGrowth, the jobs of one queue run in the order of their arrival, and the queues share the cores by weighted
// fair queueing. Preemption is cooperative: see Core.Yield. journal/search-preemption.md has the alternatives.
// costly_jobs.go refuses the costly jobs for which the cores do not suffice, and contention.go accounts for the other users of the cores.
package scheduler

import (
	"cmp"
	"container/list"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
)

const (
	// A time slice is how long a job keeps a core while another waits. A core idles while it passes to another thread, for
	// 0.7 ms on a virtual machine. Slices therefore grow with the cores, any of which can take a waiting job.
	minTimeSlice = time.Millisecond
	maxTimeSlice = 8 * time.Millisecond
	// A job leaves the first level after firstLevelRunTime.
	firstLevelRunTime = 4 * time.Millisecond
	levelGrowth       = 8
	// The run time of the second level, of the levels from firstCostlyLevel on, and of background jobs counts this many times.
	secondLevelCost, costlyLevelCost, backgroundCost = 4, 8, 128
	// maxPreemptedJobCount bounds the calls of Job.Run of one class that hold a thread and buffers, but no core.
	maxPreemptedJobCount = 64
	// A job is aborted only if the long jobs of its class take minAbortedSliceCount time slices, of which it repeats one.
	minAbortedSliceCount = 16
	// One core in inlineCoreDivisor may run a job at the normal priority.
	inlineCoreDivisor = 3
	// The mean run time moves by 1/runTimeWeightDivisor towards that of each job.
	runTimeWeightDivisor = 8
)

// Class names jobs that may wait for each other.
type Class struct {
	CollectionID uint64
	// Kind is defined by the caller.
	Kind         uint8
	IsBackground bool
}

// Scheduler grants a fixed number of cores.
type Scheduler struct {
	// Faults may be nil. It must be set before the first job.
	Faults *faults.Injector

	coreCount int
	timeSlice time.Duration
	// readThreadUsage is processors.ReadThreadUsage, except in tests.
	readThreadUsage func() (cpuTime time.Duration, majorFaultCount int64)

	mutex          sync.Mutex
	busyCoreCount  int
	inlineJobCount int
	// longCoreCount cores are granted to calls of Job.Run after the first level. No further one is once that has reached longCoreLimit.
	longCoreCount int
	longCoreLimit float64
	jobCount      uint64
	// classes has an entry for each class with an unfinished job.
	classes map[Class]*classState
	// runTimes sums those of the jobs that are not in the background, by collection ID.
	runTimes map[uint64]int64
	// waitingQueues are the queues that are not empty.
	waitingQueues []*queue
	// virtualTime is that of the latest queue to get a core.
	virtualTime time.Duration
	// idleThreads is a stack, so that the caches of the next thread are warm.
	idleThreads []chan *Core
	// cheapShare is the fraction of the recent calls of Job.Run that were not costly.
	cheapShare float64
}

type classState struct {
	levels   []*queue
	jobCount int
	// threadCount and meanRunTime describe the calls of Job.Run.
	threadCount int
	meanRunTime time.Duration
	// These describe the jobs with isLong. longThreadCount and meanLongRunTime exclude those with isAborted.
	longJobCount, longThreadCount int
	meanLongRunTime               time.Duration
}

type queue struct {
	// requests holds a *Core for each waiting request, in the order of their jobs.
	requests    list.List
	virtualTime time.Duration
	cost        time.Duration
}

// New returns a scheduler of coreCount cores.
func New(coreCount int) *Scheduler {
	return &Scheduler{
		coreCount: coreCount, timeSlice: min(time.Duration(max(coreCount-1, 1))*minTimeSlice, maxTimeSlice),
		classes: map[Class]*classState{}, runTimes: map[uint64]int64{}, readThreadUsage: processors.ReadThreadUsage, longCoreLimit: float64(coreCount),
	}
}

// GetCoreCount returns the argument of New.
func (s *Scheduler) GetCoreCount() int { return s.coreCount }

// CollectRunTimes returns the cumulative run times in nanoseconds, by collection ID. It deletes those that isHeld rejects.
func (s *Scheduler) CollectRunTimes(isHeld func(collectionID uint64) bool) map[uint64]int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.runTimes, func(collectionID uint64, _ int64) bool { return !isHeld(collectionID) })
	return maps.Clone(s.runTimes)
}

// Close ends the idle threads.
func (s *Scheduler) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, thread := range s.idleThreads {
		close(thread)
	}
	s.idleThreads = nil
}

// getQueueLocked returns the queue of the job's level.
func (j *Job) getQueueLocked() *queue {
	level := 0
	for limit := firstLevelRunTime; j.runTime-j.delay >= limit; limit *= levelGrowth {
		level++
	}
	if j.isCostly {
		level = max(level, firstCostlyLevel)
	}
	for len(j.state.levels) <= level {
		added := &queue{cost: 1}
		if j.class.IsBackground {
			added.cost = backgroundCost
		} else if len(j.state.levels) >= firstCostlyLevel {
			added.cost = costlyLevelCost
		} else if len(j.state.levels) > 0 {
			added.cost = secondLevelCost
		}
		j.state.levels = append(j.state.levels, added)
	}
	return j.state.levels[level]
}

func (s *Scheduler) enqueueLocked(request *Core, now time.Time) {
	q := request.job.getQueueLocked()
	if q.requests.Len() == 0 {
		// A queue saves no credit while it is empty.
		q.virtualTime, s.waitingQueues = max(q.virtualTime, s.virtualTime), append(s.waitingQueues, q)
	}
	request.queue, request.changeTime = q, now
	isLater := func(element *list.Element) bool { return element.Value.(*Core).job.sequence > request.job.sequence }
	if last := q.requests.Back(); last == nil || !isLater(last) {
		request.element = q.requests.PushBack(request)
		return
	}
	next := q.requests.Front()
	for !isLater(next) {
		next = next.Next()
	}
	request.element = q.requests.InsertBefore(request, next)
}

func (s *Scheduler) dequeueLocked(request *Core) {
	q := request.queue
	if q.requests.Remove(request.element); q.requests.Len() == 0 {
		s.waitingQueues = slices.DeleteFunc(s.waitingQueues, func(other *queue) bool { return other == q })
	}
	request.element = nil
}

// findNextRequestLocked returns nil if no request can run.
func (s *Scheduler) findNextRequestLocked() (next *Core) {
	for _, q := range s.waitingQueues {
		// A tie goes to the queue that was empty last.
		if next != nil && q.virtualTime > next.queue.virtualTime {
			continue
		}
		// A request that lacks a thread must not block those that would free one.
		for element := q.requests.Front(); element != nil; element = element.Next() {
			if request := element.Value.(*Core); request.isWithinLongCoreLimitLocked() && (request.work == nil || request.job.canTakeThreadLocked()) {
				next = request
				break
			}
		}
	}
	return next
}

// getLongThreadLimit leaves the other threads of a class to the jobs that have not run yet, which may be cheap.
func (s *Scheduler) getLongThreadLimit() int { return max(s.coreCount, maxPreemptedJobCount) }

func (j *Job) canTakeThreadLocked() bool {
	return j.state.threadCount < j.scheduler.coreCount+maxPreemptedJobCount && (!j.isAborted || j.state.longThreadCount < j.scheduler.getLongThreadLimit())
}

// dispatchLocked grants the free cores.
func (s *Scheduler) dispatchLocked(now time.Time) {
	for s.busyCoreCount < s.coreCount {
		request := s.findNextRequestLocked()
		if request == nil {
			return
		}
		s.dequeueLocked(request)
		job := request.job
		if job.coreCount == 0 {
			job.waitTime += request.getWaitLocked(now)
		}
		if request.work != nil && job.isTooLateLocked(now) {
			request.outcome <- context.DeadlineExceeded
			continue
		}
		s.virtualTime = max(s.virtualTime, request.queue.virtualTime)
		if request.grantLocked(now); request.work == nil {
			request.outcome <- nil
		} else {
			if job.state.threadCount++; job.isAborted {
				job.isAborted, job.state.longThreadCount = false, job.state.longThreadCount+1
			}
			s.takeThreadLocked() <- request
		}
	}
}

// getWaitLocked returns for how long the request has waited since its job last held a core.
func (c *Core) getWaitLocked(now time.Time) time.Duration {
	return min(now.Sub(c.changeTime), now.Sub(c.job.releaseTime))
}

// isTooLateLocked reports whether the job would probably miss its deadline. Its own wait bounds the estimate, so that
// costly jobs of its class cannot fail one that starts at once.
func (j *Job) isTooLateLocked(now time.Time) bool {
	deadline, hasDeadline := j.ctx.Deadline()
	return hasDeadline && deadline.Sub(now) < min(j.state.meanRunTime, j.waitTime)
}

// releaseLocked charges the job for the use of core, which it may have lost.
func (s *Scheduler) releaseLocked(core *Core, now time.Time) {
	if core.isGranted {
		elapsed := now.Sub(core.changeTime)
		if core.job.runTime += elapsed; !core.job.class.IsBackground {
			s.runTimes[core.job.class.CollectionID] += int64(elapsed)
		}
		core.queue.virtualTime += elapsed * core.queue.cost
		core.isGranted, core.job.coreCount, core.job.releaseTime = false, core.job.coreCount-1, now
		core.job.delay, core.delay = core.job.delay+core.delay, 0
		if s.busyCoreCount--; core.isLimited() {
			s.longCoreCount--
		}
	}
}

// updateMean takes a mean of 0 for the first sample.
func updateMean(mean, sample time.Duration) time.Duration {
	mean = cmp.Or(mean, sample)
	return mean + (sample-mean)/runTimeWeightDivisor
}

func (s *Scheduler) takeThreadLocked() (thread chan *Core) {
	if last := len(s.idleThreads) - 1; last >= 0 {
		thread, s.idleThreads = s.idleThreads[last], s.idleThreads[:last]
		return thread
	}
	thread = make(chan *Core, 1)
	go s.runThread(thread)
	return thread
}

// runThread makes itself idle before it dispatches, so under load it takes the next job without sleeping.
func (s *Scheduler) runThread(thread chan *Core) {
	processors.LowerThreadPriority()
	for request := range thread {
		core := &Core{job: request.job, outcome: make(chan error, 1), hasThread: true, queue: request.queue, isGranted: true, changeTime: request.changeTime}
		core.startMeasurement()
		request.work(core)
		s.mutex.Lock()
		now, state := time.Now(), core.job.state
		s.releaseLocked(core, now)
		if state.threadCount--; core.job.isLong && !core.job.isAborted {
			state.longThreadCount--
		}
		if !core.job.isAborted && !core.job.isRefused {
			if state.meanRunTime = updateMean(state.meanRunTime, core.job.runTime); core.job.isLong {
				state.meanLongRunTime = updateMean(state.meanLongRunTime, core.job.runTime)
			}
		}
		if len(s.idleThreads) < s.coreCount+maxPreemptedJobCount {
			s.idleThreads = append(s.idleThreads, thread)
		} else {
			close(thread)
		}
		s.dispatchLocked(now)
		s.mutex.Unlock()
		request.outcome <- nil
	}
}
